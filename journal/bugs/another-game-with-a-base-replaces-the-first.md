# Another game that was made with a base replaces the first

Found as new. Severity S1. Mended.

**Found by.** An independent test of the updater.

**How it showed.** One key signed two games that shared only an engine's libraries, with no `--product`. A second release of one replaced the other without `--replace`.

**Cause.** A release's old build counted as a forerunner of the installed game if most of its paths were there. Libraries and licences made up that count.

**Fix.** An old build counts only if [the installed release descends from it too](an-editor-with-a-base-deletes-the-game.md).

**Test.** `a_base_that_shares_only_libraries_and_a_licence_makes_nothing_the_games_kin`.

**Cost.** None besides that page's.
