# Compose kept the old join token and certificate

Found as new. Severity S1. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** After both were replaced by a rename, a seeder enrolled with the stolen token.

**Cause.** The recipe mounted single files, and such a mount keeps the file that it began with.

**Fix.** It mounts one folder for the origins and one for the seeders.

**Test.** The scene in `tools/month/compose.py`.

**Cost.** The recipe has two more commands.
