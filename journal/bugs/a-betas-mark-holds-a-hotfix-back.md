# An open beta's `--keep` holds a hotfix back

Found as new. Severity S1. Mended.

**Found by.** A review of the fixes to `release`.

**How it showed.** A beta marked `servers.ini` as kept. A hotfix with the beta in `--keys` mended that file, and no existing player got the change. Nor did they from any release after it.

**Cause.** A mark passed on by its path, and nothing told whose it had been.

**Fix.** A release signs which marks it has [only borrowed](a-day-one-patch-resets-kept-settings.md). Once such a file changes, in that release or a later one, the studio is asked.

**Test.** `a_betas_mark_never_holds_back_a_later_fix_on_the_live_branch` and `a_betas_mark_does_not_hold_the_bases_fix_back_from_players_who_skipped_the_base`.

**Cost.** None besides that page's.
