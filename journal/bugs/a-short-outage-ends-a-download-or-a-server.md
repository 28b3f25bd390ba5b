# A short outage of a volume ended a download or a server

Found as new. Severity S2. Partly mended.

**Family.** Updates that stop or wait.

**Found by.** An independent test of the servers.

**Promises.** 5d, F13.

**How it showed.** A share answered every call with an error for 1 to 3 s. A player that was writing to it, and a seeder of a release on it, both exited with 1 at once. Promise F13 gives it 10 s.

**Cause.** Only a read of an open file waited.

**Fix.** Any read or write of a job waits, with the opening of its file (`crates/runtime/src/patch/patient.rs`).

**Test.** `a_download_waits_for_a_volume_that_takes_no_writes` and `a_server_waits_for_a_volume_on_which_no_object_opens`. Both were seen to fail without the fix.

**Cost.** A disk that has really failed is reported 10 s later.

**Still open.** An outage still ends the run with 1 if it meets a sync, a save, a repair's write, or an update's work on the game. The next run goes on from there. A failed sync may have lost data, so it cannot simply be repeated. The expected failure is `a_download_waits_for_a_volume_that_takes_no_sync`.
