# `get` took the player's link for rot, and deleted it

Found as F18. Severity S2. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** With `saves` replaced by a link, a plain `get` put an empty folder there.

**Cause.** The fingerprint covered only plain files.

**Fix.** Anything of the wrong kind in a listed place changes the fingerprint. Under `--repair` it is set aside, and not deleted.

**Test.** `a_link_in_a_folders_place_is_an_edit` in `crates/runtime/src/patch/tests/repairs.rs`.

**Cost.** None.
