# Newcomers' blocks held up their first stamps

Found as new. Severity S3. Mended.

**Found by.** A review of the design, and a developer's trace of stress launch 44001082 under stream 44001093.

**How it showed.** Under four salts of 24, a newcomer's clock that was 73 s ahead was refused late. In the traced run its first stamp took half a second to come through a slow forwarder.

**Cause.** Every newcomer asked each new neighbour for blocks at once, which filled the lines that its seal and its stamp had to cross.

**Fix.** A player with no link to an origin, which is offered a route, asks for no blocks until it has a stamp. No salt of the 24 is then late.

**Test.** `a_newcomer_behind_forwarders_asks_for_blocks_once_it_has_a_stamp_or_has_waited_in_vain` in `crates/protocol/tests/rules/first_route.rs`.

**Cost.** Such a player begins a round trip to the origin later. If the route is a lie, or the origins have just gone, it begins up to two key intervals later.
