# One of the lab's attackers sent bad blocks while the checker counted it as honest

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** With every attack in the draw, about one stress launch in ninety broke 3a: a `burn` attacker was expelled before the time at which
its plan has it turn.

**Cause.** The fault was the lab's. That attacker called nobody before its time, but sent its bad block to any peer that had been given its address
and called it. So it was rightly expelled.

**Fix.** It sends no bad block before its time. The fourteen launches then kept 3a. No rule of the checker and no scenario changed.

**Test.** `an_attacker_with_many_tickets_sends_no_bad_block_before_its_time` in `lab/sim/tests/attackers.rs`.

**Cost.** None.

**Independent check.** A second developer read the fix and undid it, and the test then failed. The fix changes only the attacker, and the test still requires its expulsion.
