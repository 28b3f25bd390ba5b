# On an open patch, proofs filled disks without limit

Found as K19i. Severity S2. Partly mended.

**Family.** Forgers that go free.

**Found by.** An independent review. An independent tester of the fixes then found what the first one had cost.

**Promises.** 4a, 4b, 4g.

**How it showed.** By reading: a new key costs nothing there, and each culprit's proof was kept for good. Once the disk was bounded, an independent check
found that the names in memory were not.

**Cause.** Nothing bounded them.

**Fix.** A peer keeps 65,536 proofs of an open patch on disk. An origin lists only those on its disk, so its log ends there too. Once a peer knows of so many
culprits, it remembers only the newest 1,024 of those that no log lists, with their proofs. They are not in the
tally that neighbours compare, so forgetting one unsettles nothing.

At first they were not announced either. So a stranger who handed out 70,000 proofs against its own keys, which took two minutes, ended swarm-wide expulsion for good. Now each is named
once to every neighbour, at up to 32 in an interval, and the newest 32 to each new neighbour. A peer remembers the last 4,096 that it has named, so no proof goes round for ever.

The tester's case was run twice afterwards. The first run ran out of time on an overloaded machine. In the second, all three honest peers knew the polluter within 0.02 s. But none wrote its proof, and a seeder that was
restarted linked to it again and took one block.

Now the ones that are named are also written to disk and reported as expulsions, and the last 16,384 of them stay shut out over a restart. Their files have names of their own, so that they
never take the place of a proof that is kept for good, and no log lists them. One that comes when the interval's 32 are used up is no longer passed over, but waits for up to eight intervals.
The neighbours that sent them take turns, so a flood holds up only what comes the same way.
In one more run of the tester's case, all three peers knew the polluter within 0.06 s, wrote its proof and reported it, and the restarted seeder did not link to it.

We did not make logs drop their oldest entries. A log that never ends lets the tester's flood of 600 proofs a second go on for ever: 19 KB/s of entries to every player, and 1.6 MB/s of proofs to every seeder.

**Test.** `an_open_patch_keeps_only_so_many_proofs_on_disk` and `late_proofs_are_kept_apart_and_no_journal_brings_back_one_that_was_dropped` in `crates/runtime/src/driver/proofs/tests.rs`. All of
`crates/protocol/tests/rules/late_culprits.rs`, above all `a_later_culprit_is_reported_and_stays_out_over_a_restart`. Six of them fail if later proofs are not stored and neighbours take no turns.

**Cost.** Two promises conflict. Where keys are free, no bounded disk can remember every culprit, and no line can carry all their proofs. Two hops from its witness, a proof against a real polluter
looks like one against a throwaway key. On an open patch a culprit can return under a new key anyway. The later proofs take up to 50 MB more of the disk, 64 small synced files in an interval during a flood, and two more seconds of one core at a start.

**What cannot be mended.** The tester's flood is 600 proofs a second, or 13 Mbit/s, and one machine can make 7,000. A slow line carries neither, and nothing tells a peer which of them to leave out.
A throwaway key can even call and inject a block, and is then as real a polluter as any.

**Still open.** With `--open`, expulsions are no longer complete once a patch has had 65,536 culprits, which one attacker can arrange in minutes. A further polluter stays out only until 16,384 newer ones have come, and a newcomer is told of only the newest 32. If its proof travels amid a flood of others, only those who caught it may shut it out. No bounded disk or line can hold every proof. A patch with tickets has no such limit.
The expected failure is `nor_does_it_hide_one_that_comes_the_same_way`.

**Independent check.** Real peers that were handed 70,000 proofs against throwaway keys, in two minutes, stayed at about 100 MiB or less. In both runs that followed it up, a polluter that two peers then caught was still
linked to the origin twelve intervals later, left no proof on any disk, and was let in again by a seeder that restarted.
With the naming, every honest peer knew a later polluter within 0.02 s, in two runs of two. But a flood of 100,000 proofs now has honest peers ban each other as useless
for 4 to 8 s, 5 to 10 times in each of three runs, and not once in a run from before the naming.
An independent tester reran the flood of 70,000 proofs once. All three honest peers knew a later polluter within 0.1 s, wrote its proof and reported
it, and a restarted seeder kept it out.
