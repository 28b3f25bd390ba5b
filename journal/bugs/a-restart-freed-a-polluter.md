# A polluter went free if the player that had its bad block was restarted

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the swarm's promises, first by chance in two launches under random faults.

**How it showed.** A polluter sent one bad block and stayed connected. Its receiver was stopped or killed before the next key, and started again. The polluter was never
shut out, in five runs of five, and the player took some 700 more blocks from it. No bad block passed. Both checkers excused it.

**Cause.** The payload outlasted the process, but its label held only the coefficients. Nobody answered for it, so it was thrown away when its generation failed the hash.

**Fix.** A label also holds the signer, the signature and the ticket. After a restart these are verified as a stranger's would be, and the block goes back into the quarantine.

- It counts as arriving at that moment, so no key that was public by then can clear it. It is never mixed even if it is cleared, so nothing from the disk has a new way to pass.
- A label that is torn, stale or forged fails the signature, and then nobody answers for the block, as before.
- Labels are cleared when a generation is whole, and generations that have any are inspected first. Otherwise hashing 40 GB would take longer than the deadline.

With that alone, the tester's script still failed in 5 runs of 20. Those bad blocks added nothing, so they had no slot. Nor has a block that has failed and awaits its proof.
So whatever waits in memory is now copied to a shelf after the labels, and its place is emptied when it has its verdict or its proof.

Both checkers now take a restarted witness for a witness. What is left is [a disk that loses the block](the-only-copy-of-a-bad-block-is-lost.md).

**Test.** `crates/protocol/tests/rules/restarted_witnesses.rs`, and `a_restart_excuses_no_block_that_waited_on_disk` in `lab/checker/tests/promises/excuses.rs`.
The tester's script now has the polluter shut out 0.2 to 0.8 s after its block, in 10 runs of 10 with SIGKILL and 10 of 10 with SIGTERM. In twelve simulated launches
in which 8 of 12 players crash every 1.7 s, 29 of 41 injectors were expelled before, and 41 of 41 now.

**Cost.** A label has 304 bytes, not 40: 46 MB for a 40 GB patch, not 6 MB. The shelf can grow to 96 blocks and 32 MiB, and neither is given back after the save. Each generation
costs one more read and write of its labels, and each block in memory two writes. After a restart every unfinished block is checked again. In those twelve launches the median wait
was 17.1 s before and 17.2 s now. We did not measure real disks. Older labels are ignored, so an upgrade fetches unfinished generations again. The record's `recv` has a new field, `kept`.

Whole generations are now counted later after a restart. In one history on overloaded cores, the first `progress` of seven restarts had fewer verified bytes than before, which the judge
reports as X3. In the three that we followed, every byte was counted again a second or two later. That is [mended](a-resumed-download-seemed-to-start-again.md).

**Independent check.** In 18 launches of real processes whose players were stopped or killed up to five times, all 64 polluters that had sent a bad block were shut out, where the programs from
before the fix let 9 of 10 go free. In 16 more, with labels, shelves and slots damaged, forged or rolled back before 512 restarts, all 80 players saved the right bytes,
and no honest peer was banned or expelled.
