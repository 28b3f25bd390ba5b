# A change of release made a player forget its seeders

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** The origin died just after a promotion. A player that changed to the new release had no link, though the seeder that it had been using served that release too.

**Cause.** Remembered neighbours held for one patch only.

**Fix.** An update that knows no seeder of its release begins with those of the last release that ran in its state folder.

**Test.** `a_new_release_knows_the_seeders_of_the_last`.

**Cost.** A few dials to seeders that may have gone.
