# A secret key in an env file is released

Found as new. Severity S1. Mended.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** The publisher's key lay in the build: in `.env`, under a comment, or in a tar. `release` signed it, and players got the key.

**Cause.** Only the start of each file was looked at.

**Fix.** `release` and `publish` search every file for a key's prefix and its 64 digits, in UTF-8 and UTF-16. They do so between their two passes of hashing, so what was searched is what is signed.

**Test.** `a_secret_key_anywhere_in_a_file_is_neither_released_nor_published`, and `a_key_is_found_in_any_encoding_and_across_reads_but_a_part_of_one_is_not` for the search itself.

**Cost.** The build is read once more. A key inside a compressed archive is not found.
