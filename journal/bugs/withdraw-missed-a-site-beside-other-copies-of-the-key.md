# `withdraw` missed a site beside other copies of the key

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** `withdraw` told the origins and exited with 0, but left a site's yes, in two cases. The release's folder was read-only, and a backup of its keys alone lay beside it. Or that folder was gone, and the site had been filled with another release's copy of the key.

**Cause.** Any writable folder with the release's note made a read-only one pass for a backup. And the note beside the key was read only beside the key that was given.

**Fix.** Only a folder with `public/` can be the writable original. The note is read beside every copy of the key in the folders around, as other notes are.

**Cost.** A site that is gone must be taken out of each such note, which the error names.

**Test.** `a_backup_of_the_keys_alone_makes_no_backup_of_a_read_only_original` and `a_later_copy_of_the_key_finds_a_site_that_was_noted_beside_an_earlier_one`, which were seen to fail without the fix.
