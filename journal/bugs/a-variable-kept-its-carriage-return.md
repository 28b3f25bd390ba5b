# A variable kept its carriage return

Found as new. Severity S3. Mended.

**Found by.** Troubles from other tools' public reports, tried on the real programs.

**How it showed.** `PATCHSWARM_UP_MBIT` with a trailing space exited with 2, and `PATCHSWARM_STATE` from a file saved on Windows made a folder with a carriage return in its name.

**Cause.** Only lists were trimmed.

**Fix.** Every variable of ours is trimmed at the start.

**Test.** `white_space_around_a_variable_changes_nothing`.

**Cost.** A path that ends with a space must be given on the command line.
