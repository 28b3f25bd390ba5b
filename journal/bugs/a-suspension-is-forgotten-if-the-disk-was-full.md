# A suspension was forgotten if the disk was full from the first start

Found as B106. Severity S2. Mended.

**Found by.** A reading of the known faults, and then an independent test.

**How it showed.** A seeder whose disk was full throughout its first run learnt of a culprit. After a restart with no origin in reach, it gave that culprit the whole patch.

**Cause.** The spare room for the list of culprits was taken only at the peer's start. Each later start also gave it back before taking it again.

**Fix.** The room is taken with the identity, in the file `patchswarm-reserve`, which becomes the first patch's list. Each start takes as much again for the next patch, and gives none back.
A disk that had no 128 KiB at any of those times, or that copies on write, still cannot keep the list. The peer then does not report `suspended`, and learns of the culprit again from its first honest neighbour.

**Test.** `a_suspension_is_kept_on_a_disk_that_filled_before_the_first_start` in `crates/cli/tests/commands/witnesses.rs`.

**Cost.** 128 KiB more in each state folder.
