# On an open patch, proofs filled disks without limit

Found as K19i. Severity S2. Partly mended.

**Found by.** An independent review. An independent tester of the fixes then found what the first one had cost.

**How it showed.** By reading: a new key costs nothing there, and each culprit's proof was kept for good. Once the disk was bounded, an independent check
found that the names in memory were not.

**Cause.** Nothing bounded them.

**Fix.** A peer keeps 65,536 proofs of an open patch on disk. An origin lists only those on its disk, so its log ends there too. Once a peer knows of so many
culprits, it remembers only the newest 1,024 of those that no log lists, with their proofs. They are not in the
tally that neighbours compare, so forgetting one unsettles nothing.

At first they were not announced either. So a stranger who handed out 70,000 proofs against its own keys, which took two minutes, ended swarm-wide expulsion for good. Now each is named
once to every neighbour, at up to 32 in an interval, and the newest 32 to each new neighbour. A peer remembers the last 4,096 that it has named, so no proof goes round for ever.

The tester's case was run twice afterwards. The first run ran out of time on an overloaded machine. In the second, all three honest peers knew the polluter within 0.02 s. None wrote its proof, and a seeder that was
restarted linked to it again and took one block.

**Test.** `an_open_patch_keeps_only_so_many_proofs_on_disk` in `crates/runtime/src/driver/proofs/tests.rs`. `an_open_patch_keeps_only_so_many_culprits_in_memory`
and the tests after it, above all `a_later_culprit_is_named_once_to_every_neighbour_and_to_new_ones`, in `crates/protocol/tests/rules/limits.rs`.

**Cost.** Two promises conflict. Where keys are free, no bounded disk can remember every culprit, and no line can carry all their proofs. Two hops from its witness, a proof against a real polluter
looks like one against a throwaway key. On an open patch a culprit can return under a new key anyway.

**Still open.** Once an open patch has had 65,536 culprits, which one attacker can arrange in minutes, later proofs are not written to disk or reported as expulsions, so a peer that restarts must hear of them again. And a polluter that comes during a flood of them is shut out only by those
who catch it. Left to try: logs that drop their oldest entries, which would help once a flood has ended. The expected failure is `so_is_one_that_comes_in_a_flood_of_throwaway_keys`.

**Independent check.** Real peers that were handed 70,000 proofs against throwaway keys, in two minutes, stayed at about 100 MiB or less. In both runs that followed it up, a polluter that two peers then caught was still
linked to the origin twelve intervals later, left no proof on any disk, and was let in again by a seeder that restarted.
With the naming, every honest peer knew a later polluter within 0.02 s, in two runs of two. But a flood of 100,000 proofs now has honest peers ban each other as useless
for 4 to 8 s, 5 to 10 times in each of three runs, and not once in a run from before the naming.
