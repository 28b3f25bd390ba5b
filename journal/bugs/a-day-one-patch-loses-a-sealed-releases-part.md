# A day-one patch gives every player a sealed release's new part

Found as new. Severity S3. Mended.

**Found by.** A review of the fixes to `release`.

**How it showed.** A sealed release added a language as a part. An open release on the old base had that file in no part, with exit 0.

**Cause.** The parts of a sealed release are not inherited, since their names are secret. Only the manual said to type them again.

**Fix.** `release` refuses a build that has files of such a part and lacks the part.

If the sealed release only moves files between parts, a hotfix and a day-one patch may be the same bytes. So `release` asks which is meant, once the build has changed a file that the sealed one changes.

**Test.** `a_day_one_patch_does_not_give_everybody_the_sealed_releases_new_part` and `a_day_one_patch_leaves_a_file_out_of_the_part_that_its_sealed_release_took_it_from`.

**Cost.** Such a hotfix needs its `--part`s, or the base as its `--keys`.
