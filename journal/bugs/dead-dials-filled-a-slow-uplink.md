# Dials to dead addresses filled a slow uplink

Found as new. Severity S2. Mended.

**Found by.** A review of the design, in a sweep of simulated launches.

**How it showed.** In stress launch 77000911, nine players never finished. Their only supplier dialled 261 times in 10 s.

**Cause.** A dial that nobody answered sent five calls of 1,200 bytes, ahead of all blocks and evidence.

**Fix.** The call that carries the cookie is padded, and not the first. The first repeat is padded too, since a peer of another version answers no shorter call, and neither does one whose limit is spent on forged calls.

**Test.** `dials_to_dead_addresses_leave_the_only_supplier_room_for_blocks` in `lab/sim/tests/full_lines.rs`, and `a_caller_that_nobody_answers_gives_up_after_five_calls`.

**Cost.** Those two kinds of peer answer 0.4 s later. A callee that gives a cookie and is then silent is called four more times, and not five.
