# A check of a beta deleted the live release that had been fetched beside it, and took its parts

Found as new. Severity S2. Mended.

**Found by.** A lead of an independent test of installs.

**How it showed.** A player of a beta fetched the live release with `--fetch-only`, to go back to it. The next check of the beta deleted that download. If the fetch had named fewer parts, the check also deleted the others from the beta.

**Cause.** The beta has a delta from the live build, and so passed for a fix of it, which takes over the download and its choice of parts.

**Fix.** A fetch of a release from which the game descends is noted without its build. Only a later release in its own channel then takes it over.

**Test.** `a_check_of_the_game_keeps_a_fetched_step_back` and `and_does_not_take_its_parts`, which both failed without the fix.

**Cost.** If the player then takes a hotfix of that release by its manifest, the download stays for up to 30 days.
