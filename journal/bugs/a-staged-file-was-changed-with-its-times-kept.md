# A new file that was changed with its times kept was called ready

Found as new. Severity S1. Mended.

**Found by.** An independent tester, while attacking the fix of [a quarantined file](a-quarantined-file-was-installed-as-zeros.md).

**How it showed.** After the last check a program wrote to a staged file, or replaced it, and put its modification time back, as some virus scanners do. `update` installed it and called the game ready.

**Cause.** The commit compared only the length and the modification time.

**Fix.** While the file is in the stage, its identity and its change time count too. They are compared before the first change to the game, and again just before the file's own move. A file in which they differ is hashed again.
The move itself sets the change time. So the file is [hashed again in its place](a-write-just-before-a-files-move-was-called-ready.md).

**Test.** `a_staged_file_that_is_changed_with_its_times_kept_is_never_called_ready` in `crates/update/src/install/tests/meddling.rs`. It was run without the fix, and failed.

**Cost.** One more look at each new file. One whose mode the commit sets, as a program's, is hashed twice more, and the second time while the game is not ready.
On a disk that does not keep a file's identity or change time steady, that may be so for every new file.

**Independent check.** An independent tester found that on exFAT every new file was now hashed twice more, since setting its mode moved its change time. No mode is set on such a disk any more; no test shows that.
A write that keeps the times, in the instant between the look at a staged file and its move, was still installed in 2 of 8 tries.
An independent tester reran the first cases, which held, and meddled with 32 more updates. A write with its times kept still got in twice, between the
last look at the file and its move; and on exFAT through FUSE new files were hashed once more than before.
That write is [now caught](a-write-just-before-a-files-move-was-called-ready.md).
