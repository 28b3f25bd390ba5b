# A player that was short of processor time never emptied its socket, and blamed the firewall

Found as new. Severity S3. Mended.

**Found by.** A review, in launches on real processes with limits on processor time.

**How it showed.** Such players all but stopped uploading, lost hundreds of links, and reported `udp_blocked` on loopback.

**Cause.** A player read 32 datagrams in each turn of its loop. Without the time for many turns, seconds of packets stood in its socket, and [everything waited behind them](../a-starved-player.md).
Its probe of an origin then ran out of time by UDP, and got through by TCP.

**Fix.** It reads up to 1,024 in a turn, as servers did already. A probe during which one of our own timers was late does not blame UDP.

**Test.** `what_has_gathered_is_all_read_before_other_tasks_have_a_turn` and `udp_is_not_blamed_by_a_machine_that_is_too_busy_to_shake_hands`.

**Cost.** A player whose UDP is really blocked is not told so while it is also that busy.
