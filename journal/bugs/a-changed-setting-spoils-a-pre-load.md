# A changed setting spoiled a pre-load

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs.

**How it showed.** A player who had changed one setting pre-loaded 7 KiB, and fetched 7 MiB after the unlock.

**Cause.** A delta's segment read the kept file together with a pak.

**Fix.** `release` counts on no player having a kept file.

**Test.** `changed_settings_spoil_no_part_of_a_preload`.

**Cost.** Each delta holds the kept files whole. Releases that were made before are as they were.
