# A player without UDP never links over a long round trip

Found as new. Severity S2. Mended.

**Found by.** An independent test of the transport.

**How it showed.** With no UDP and a round trip of 1.3 s, a player opened no link in 100 s, and said that the origin was down. UDP works at 2.4 s.

**Cause.** Three callers each gave the question about a port's owner 2.5 s, though it takes two round trips. A tunnel's five round trips had 5 s.

**Fix.** One limit for a round trip, 2.5 s, from which the others follow. The question applies it to each of its steps, and its callers' limits are gone. A dead address still costs only one step.

**Test.** `a_player_without_udp_links_over_a_round_trip_of_a_second_and_a_half`.

**Cost.** A dial to a source that names its key and then falls silent takes 7.5 s to fail, and no longer under 5.
