# A power cut during a seeder's repair left it needing `--repair`

Found as new. Severity S2. Mended.

**Found by.** A developer, while [cutting the power at each step](../each-call.md) of a repair.

**How it showed.** After some cuts the seeder exited with 5 at every start, saying that its file does not match. Nothing was lost.

**Cause.** A repair's claim was synced, but the record of each pause in the writing replaced it unsynced, for up to 5 s. The cut then left `file.json` empty. By reading, a
state folder on another disk could also keep a modification time that the file itself had lost.

**Fix.** In a repair that nobody asked for, the file is synced with its times at each pause, and then the record, before it replaces the claim. That is done off the loop.

**Test.** `no_record_of_a_seeders_repair_gets_its_name_before_it_is_synced` in `crates/cli/tests/commands/get_faults.rs`. `tools/each-call/run` makes the real cuts.

**Cost.** A few more syncs at each pause of such a repair, for which its next write waits, and so does a stop.

**Independent check.** An independent tester ran `tools/each-call/run` with both kinds of power cut on a seeder's repair of a file and of a folder. All 370 trials
met their fault, and none was broken.
