# Late packets were taken for lost

Found as new. Severity S3. Mended.

**Found by.** A trial of troubles from other programs' public reports.

**How it showed.** With one packet in five 5 ms late, and none lost, a player got 18 to 25 Mbit/s of 100. TCP got 95 to 97.

**Cause.** Three later packets always declared a loss. The receiver counted every gap as an overflow of its downlink, and often never named the late packet in an acknowledgement.

**Fix.** Both ends [learn the reordering](../real-lines.md#reordering), and a cut of the window is undone if its packets turn up.

**Test.** `late_packets_are_soon_neither_sent_again_nor_missed` and `a_cut_is_undone_only_if_most_of_its_packets_turn_up`.

**Cost.** On a path that has reordered in the last 10 s, a real loss is repaired later, by the lateness and up to 10 ms.
