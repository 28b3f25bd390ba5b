# Players that are short of processor time collect proofs at full speed

Found as B16, B87. Severity S2. Partly mended.

**Family.** Late expulsions under load.

**Found by.** [A run of 50,000 real players](../fifty-thousand.md#50000-peers-do-not-fit-on-2048-cores) on machines that were too few.

**Promises.** 3b, 4a.

**How it showed.** Downloads fell to a seventh of their speed for three minutes. Expulsions took up to 7.7 key intervals, and proofs that were owed took up to 23.

**Cause.** Inferred from sixteen peers' records. A player collected the proofs that nobody waits for, one after another, while neither its downlink nor the giver's uplink was full (`justice/proofs/collecting.rs`).
Without processor time no line is ever full, so collecting took the little that there was.
In the simulator, starved players also read each message up to 11 s late, and banned its sender for the silence.

**Fix.** A peer counts as starved when a timer is late, or when most neighbours' statuses are seconds old as it reads them. It then collects [only eagerly](../proofs-on-a-busy-line.md).
That time does not count as a sender's silence, unless no block at all has come for a minute. Forty simulated players that were starved for 90 s had cut 264 honest links. In two runs with the fix they cut one and five, and all finished. Since [the node has deadlines](../less-to-do.md), they cut none under 16 salts; we did not trace which change did that.

**Test.** `culprits_without_end_take_little_of_a_starved_processor`, `silence_is_excused_for_a_minute_while_our_own_timers_are_late` and `starved_players_keep_all_their_honest_links_and_finish`.

**Cost.** A staller keeps its link for longer beside a starved player, or one whose neighbours mostly collude. Its requests are still cancelled after 5 s.

**Still open.** While most players lack processor time, expulsions and proofs are late by many key intervals. With [more time for each peer](../fifty-thousand-on-a-slower-clock.md), 50,000 real players did not collapse.
An overloaded peer now [sheds load](../overload-costs-only-time.md), but origins that share a full machine with their players still expel late. The expected failure is `starved_players_expel_in_time`.
