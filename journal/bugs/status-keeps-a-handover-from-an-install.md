# `status` keeps a handover from an install

Found as new. Severity S1. Mended.

**Found by.** A lead of an independent test of keys and handovers.

**How it showed.** A handover left the same release live, so `status` called the game up to date. A launcher that then ran no `update` never noted the handover, and went on accepting the old key.

**Cause.** Only `update` writes an install's notes.

**Fix.** `up_to_date` is false, with nothing to fetch, until the install has noted the channel's key.

**Test.** `status_asks_for_an_update_until_the_install_has_noted_a_handover`.

**Cost.** One more run of `update` after each handover.
