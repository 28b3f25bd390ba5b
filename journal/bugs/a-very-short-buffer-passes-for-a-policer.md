# A very short buffer passes for a policer

Found as new. Severity S3. Open.

**Family.** Bandwidth.

**Found by.** Trials of [queues that drop](../queues-that-drop.md).

**Promises.** None.

**How it showed.** Behind 5 ms of buffer that another download kept full, a player sometimes turned to TCP. A server's BBR then made a game lose 15% of its packets.

**Cause.** Links that open behind such a queue take it for the path's own delay. They then see loss with no queue, which starts [the race with TCP](../real-lines.md#what-stands-in-the-way). Its verdict cannot tell a rate that was taken from the household from one that was idle.

**Test.** No expected failure has been written yet.

**Still open.** Behind a buffer of about 5 ms that another download keeps full, a player may take the loss for a policer and turn to TCP, which then takes more than its share of the line.
