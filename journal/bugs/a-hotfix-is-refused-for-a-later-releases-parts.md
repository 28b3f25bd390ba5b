# A hotfix is refused for a sealed release's parts

Found as new. Severity S3. Mended.

**Found by.** An independent test of `release`, on real processes.

**How it showed.** A sealed release took a file out of a part. The hotfix, with its base's parts, was said to move it in.

**Cause.** Parts were compared with a release that no player has.

**Fix.** An open hotfix is not compared with a sealed release beside it.

**Test.** `a_hotfix_keeps_a_file_in_the_part_that_a_sealed_release_took_it_from`.

**Cost.** Beside an open beta the refusal stays, since its players could lose the file.
