# With no store, `promote` does not compare a release with the one that it replaces

Found as new. Severity S1. Open.

**Found by.** Reading, while [the same bug](a-beta-takes-a-file-from-live-players.md) was mended for a store.

**Promises.** None.

**Family.** Mistakes in a release.

**How it showed.** A release was made beside a hotfix that had added a file. `promote MANIFEST --channel FILE` put it in the hotfix's place with exit 0.

**Cause.** `release` compares a build only with the releases in `--keys` and `--base`, and only a store's `promote` has the guard.

**Still open.** With no store, a promotion can delete or reset players' files, or replace the game with a tool, if its release was not made from the live one. Give the live channel to `release --base`. The expected failure is `with_no_store_a_beta_takes_no_file_from_the_players`.
