# `--repair` calls a sound large copy damaged

Found as new. Severity S1. Mended.

**Found by.** An independent test of the core.

**How it showed.** With `--repair`, a sound file of over 256 MiB that was read-only or had a second name ended its server with 5.

**Cause.** A large copy is not hashed first, and leave to write it was asked at once.

**Fix.** A copy that could not be repaired is hashed, and refused only if it is wrong.

**Test.** `a_sound_copy_that_could_not_be_repaired_is_served_in_spite_of_repair`.

**Cost.** Such a server starts only after that hash.
