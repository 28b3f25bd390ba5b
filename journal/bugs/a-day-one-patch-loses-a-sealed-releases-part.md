# A day-one patch gives every player a sealed release's new part

Found as new. Severity S3. Partly mended.

**Found by.** A review of the fixes to `release`.

**How it showed.** A sealed release added a language as a part. An open release on the old base had that file in no part, with exit 0.

**Cause.** The parts of a sealed release are not inherited, since their names are secret. Only the manual said to type them again.

**Fix.** `release` refuses a build that has files of such a part and lacks the part.

**Test.** `a_day_one_patch_does_not_give_everybody_the_sealed_releases_new_part`.

**Cost.** None.

**Still open.** If a sealed release adds no file and moves one between parts, an open release on the old base has the old parts, as a hotfix must. Give a day-one patch the sealed release as its base, or its `--part`s.
The expected failure is `a_day_one_patch_leaves_a_file_out_of_the_part_that_its_sealed_release_took_it_from`.
