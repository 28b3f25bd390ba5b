# A release whose manifest the store has lost cannot be withdrawn

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store.

**How it showed.** After a restore, `withdraw` exited with 5, while the origin confirmed the release and players installed it by the CDN's manifest.

**Cause.** The command looked the name up in the store alone, and needed the manifest in order to know whom to call.

**Fix.** Without a manifest it calls the roster, and looks the name up in what the origins hold too. A release that no ledger lists is withdrawn by its whole id.

**Test.** `a_release_that_a_restored_store_has_never_had_is_withdrawn_by_its_name` and `a_pruned_release_is_withdrawn_by_its_whole_id`.

**Cost.** A mistyped name is refused only after the origins have been asked. A mistyped id of 64 digits cannot be told from a pruned release's, and gets a warning.
