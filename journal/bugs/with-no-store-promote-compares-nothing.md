# With no store, `promote` does not compare a release with the one that it replaces

Found as new. Severity S1. Mended.

**Found by.** Reading, while [the same bug](a-beta-takes-a-file-from-live-players.md) was mended for a store.

**Promises.** None.

**How it showed.** A release was made beside a hotfix that had added a file. `promote MANIFEST --channel FILE` put it in the hotfix's place with exit 0.

**Cause.** `release` compares a build only with the releases in `--keys` and `--base`, and only a store's `promote` has the guard.

**Fix.** Both kinds of `promote` use one guard. With no store it reads the replaced release by the channel's hints, and opens a sealed one with the `unlock.key` of the game's folders. A manifest that cannot be read is an error, unless the promotion is forced.

**Test.** `with_no_store_a_beta_takes_no_file_from_the_players`.

**Cost.** One more read of a manifest. A fresh checkout that has no file of the channel has no hints, and so compares nothing.
