# A path under 1,500 bytes stalled each new link

Found as new. Severity S3. Mended.

**Found by.** A trial of troubles from other programs' public reports.

**How it showed.** On a line of 1,492 bytes, 8 MiB took 6.5 to 7.5 s where a clean line took 2.3. A path that dropped offloaded batches cost a player 12 s, and then its UDP.

**Cause.** A link began at the largest size, and gave that up only after three round trips that each ended in a timer. The system's refusal of a packet was thrown away. Nothing suspected batches.

**Fix.** A link [starts small and probes](../real-lines.md#the-size-of-packets). It falls back after three telling losses or a refusal, and treats batches in the same way.

**Test.** `a_path_that_is_narrow_or_drops_batches_loses_nothing_but_probes`, `a_path_that_shrinks_or_drops_batches_costs_a_few_round_trips` and `a_packet_that_the_system_refuses_shrinks_the_next_ones`.

**Cost.** One padded packet for each link that sends a block.
