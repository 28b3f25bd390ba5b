# A folder of small files did not finish from a mirror that failed now and then

Found as new. Severity S2. Mended.

**Found by.** An independent tester of `get` and `update`.

**How it showed.** Of 4,096 files of 2 KiB, from a mirror that failed one request in a hundred, a sixteenth had come after 150 s. With no failures and a round trip of 30 ms,
`--deadline 30s` was met after 139 s.

**Cause.** The files of a generation were fetched one after another, and one failure threw away all that had come, and doubled the mirror's rest.
Such a generation also took over 5 s, so it [never got company](a-slow-mirror-kept-one-connection.md).

**Fix.** Four files of a generation are fetched at once. Once one has come, a request whose failure may pass is repeated, with growing pauses, for 5 s.
The mirror is still named in `mirror_failed`.

**Test.** `small_files_come_from_a_mirror_that_fails_one_request_in_twenty_and_it_is_named` and `a_small_file_does_not_wait_for_the_one_before_it` in `crates/cli/tests/commands/web_faults.rs`.

**Cost.** A player may have 32 connections to its mirrors, where it had 8. A mirror that dies in the middle of such a generation is named 5 s later, or 10 s if it hangs.

**Independent check.** The first cases now end after 5 s and 14 s, but an independent tester found that the fix brought two faults. From an nginx that allows an address
three connections or fewer, a folder that took 23 to 50 s was not half done after 100 s (6 of 6); and files of 500 bytes come at 1.55 Mbit/s under `--down-mbit 1`.
