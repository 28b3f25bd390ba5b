# A bad sector or a damaged identity ended every run

Found as F14. Severity S2. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** One unreadable sector gave code 1 at every start, though a write would have mended it. A zeroed `identity.key` gave code 4, even on an open
patch.

**Cause.** Any failed read ended the peer, and the key had one copy.

**Fix.** A sector that fails three more tries reads as noise, and is fetched again like rot. It is an error again after four writes, or beyond 16,384 such
sectors. The key has a spare with a check. If both are lost, a peer of an open patch takes a new one.

**Test.** `a_bad_sector_is_damage_until_writes_have_failed_to_mend_it` in `crates/runtime/src/patch/sectors.rs`, and the tests in
`crates/runtime/src/state/identity.rs`.

**Cost.** A second secret file in the state folder, `identity-spare.key`.

**Independent check.** The fix let [failed reads spoil two files](read-errors-spoiled-a-state-folder.md), which is mended.
