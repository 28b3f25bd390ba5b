# A thawed peer threw its stamps away, and asked for no new one

Found as new. Severity S3. Mended.

**Found by.** A developer, in fresh stress launches with wrong origins (seed 33001537).

**How it showed.** A player thawed, and its clock was then stepped 16 s ahead. It was linked to a right origin, but was refused only after 3.7 s, where 3.2 s are allowed.

**Cause.** Keys that come faster than a peer's clocks allow void its stamps, and the seals that are on their way. The specification says that it then seals again at once, but it did so only after a step. Here the keys came just after that seal,
so it had no time to judge by until its next regular one.

**Fix.** Such keys bring a new seal too.

**Test.** `a_peer_seals_again_at_once_when_keys_show_that_it_was_frozen` in `crates/protocol/tests/rules/clocks.rs`, which fails without the fix.

**Cost.** A seal more after a freeze.
