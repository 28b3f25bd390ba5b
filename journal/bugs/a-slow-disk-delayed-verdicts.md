# A player whose disk was slower than its line expelled a polluter late

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the swarm's promises.

**How it showed.** With a disk of 2.5 MB/s, a bad block waited 13 s in memory, and the swarm shut its sender out after 2.65 intervals, in 3 runs of 3.
No bad block passed.

**Cause.** A block is judged only once it is written. The queue for the disk was bounded in bytes, not in time, and was always full when the disk was
the bottleneck.

**Fix.** While a queue stands, what is requested and what waits are together held to what the disk took in the last eighth of an interval,
and 2 MiB more. A disk that stops altogether still holds up the blocks that wait for it, as it does the rest of that player.

**Test.** `crates/protocol/tests/rules/slow_disks.rs`, which fails without the fix. The tester's script now has the polluter shut out after 0.5
intervals, with the disk as busy as before.

**Cost.** A player whose disk pauses has less buffered when it resumes. At first the limit held for a whole interval after any queue, which an independent tester found to cost
17 to 37% beside many slow senders. It now ends with the queue: `a_disk_that_has_caught_up_holds_back_no_slow_sender`.

**Independent check.** An independent tester reran the first case once, and the polluter was shut out after 0.72 intervals. With many slow senders, a
disk that pauses now and then cost 17 to 30% of the download's speed (3 of 3), and blocks of 1 MiB cost 37% with no fault in two runs of four.
That was before the limit ended with the queue. Two of those cases then gave 22.2 Mbit/s of 25 and 39.7 of 42, against 23.1 and 39.9 with no such limit.
