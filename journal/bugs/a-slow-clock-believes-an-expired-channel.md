# A slow clock believes an expired channel

Found as B57. Severity S1. Mended.

**Found by.** An independent review of the known bugs, which reproduced it on real processes.

**How it showed.** A cache kept an expired channel. A player whose clock was an hour behind ended with 0 on the old release, with the origin up.

**Cause.** An update that had nothing to change asked nobody.

**Fix.** It asks the origins, and heeds their channel, their time and any withdrawal. It needs no answer.

**Test.** `a_game_that_seems_up_to_date_asks_an_origin_and_needs_none`, `a_game_is_kept_soon_if_nobody_answers`.

**Cost.** Each such run makes a handshake with an origin, and takes up to 3.5 s longer if none answers. `status` still calls no peer.
