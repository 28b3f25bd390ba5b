# Checking objects, tripwires and channels on real processes

[The check of every promise](checking-the-yes.md) was widened and run again, by a tester who had written none of the product.
**No run showed lost data, a wrong answer, a bad block that passed or an honest peer shut out. Seven of the last ten broke another row, and a history with a channel found a hang, which is mended.**

## What a history now adds

No rule was dropped, and no limit changed.

- A tripwire's verdict is recorded under the key that is still to come. So neither judge would have seen a good block pass on a tripwire. Both now refuse a pass before its key is out. The lab's checker still passed 400 random launches.
- A seeder and two attackers have tickets for all releases, and the judge verifies the proofs against those.
- The judge tries every key against a page of short ids. No history has enough culprits at once to make one.
- With `--channel`, origins, seeders and players are given only a channel. A hotfix with `--base` comes every 4 to 28 s, and one is withdrawn and rolled back. Some players use `--quick`, and all have edited a `--keep` file.
  The faults and attackers are the usual ones. Such a history is judged by files, exits, events and proofs, but not by single blocks or the deadline for expulsion. `--tamper` caught all nine alterations of 88392.

## The ten

They ran at `88a6d2bc` in the quick profile, five at a time with three cores each. Builds and simulations shared those cores, at a load of 75 to 130, so **the cores were full**.
They judged 1,046 saves and commits, and computed 816,977 blocks again. Of the 50 players who were held back, 43 ended with 11. The other seven were a `get` that could reach nobody who knew, and saved.

| seed | launch | cores busy | slowest expulsion, T (with an origin, in all) | broken |
| --- | --- | --- | --- | --- |
| 88403 | folder | 97% | 0.73, 1.34 | none |
| 88404 | open file | 98% | 3.95, 3.95 | 4a 4c |
| 88405 | release | 95% | 1.12, 1.16 | 3b 5a E2 |
| 88406 | folder | 98% | 1.57, 1.57 | none |
| 88407 | file | 97% | 0.82, 2.05 | 4c 5f |
| 88408 | open release | 97% | 0.79, 1.06 | none |
| 88409 | folder | 97% | 1.39, 2.23 | 4c |
| 88410 | file | 99% | 2.17, 2.17 | 4c |
| 88411 | release | 89% | 1.03, 1.03 | 3b 4b 5f |
| 88412 | open folder | 90% | 0.86, 1.55 | 5f |

The load explains few of these. All but 5a and 5f were [mended later](a-seeders-lock.md#what-the-histories-showed).

- **4a and 4c.** Each late peer that we read, eight in all, was a `get --repair` on an edited output. It stayed off the network for 4 to 9 s, and shut the culprits out within 0.3 s of coming on.
  Before it overwrites, it asks about a withdrawal, with no peer running. It seems to wait there for silent origins: with its origin up, on the same cores, it started in 0.1 s. That question is older than these changes.
- **3b.** Two updates were asked for a proof just as their peer ended, with its upload budget spent. They then committed for 5 s with no peer.
- **4b.** An update's disk was full, so it kept a suspension only in memory, warned, and did not report it. It exited with 8, and its next peer linked to that culprit for under 0.1 s.
- **5a.** An update had its download, and waited 19 s for a yes while the origins were in turn paused, cut off and restarted. It finished later.
- **5f.** A seeder woke from a sleep of 5 s, and was refused for 0.06 s. In the other two an origin's clock had just been wrong, and the refusal lasted 0.1 s at most.
- **E2.** An update gave no `progress` for 3.0 s around `withdrawn`, as in the last check.

## The other runs

All had full cores, at a load of 105 to 210.

| seed | what | broken |
| --- | --- | --- |
| 88009 | 30 s of faults, before the judge was changed | none; slowest expulsion 0.49T |
| 88009 | `scripts/test-history`, in the dev profile | none that it counts; 5a once otherwise, which was not traced |
| 88401 | a file, at `1f93fcd3` | none; 1.70T. A first start failed on a slip in the recorder |
| 88402 | a release, likewise | X9: after failed calls on its disk, an update saved, warned, and did not linger; 1.31T |
| 88391 | a channel, twice | Both were the recorder's slips. It gave followers `--record`, which they refuse, and was stopped. Then it put the objects where no origin looks, which broke 5a and H9. X6 broke since a second process had no input, and so stopped; it now has one |
| 88392 | an open channel, 60 s of faults | none |
| 88393 | a channel | **5a: two players of 60 hung for good** |
| 88394 | a channel | none |
| 88395 | a channel, after the fix, in the dev profile | X9 twice, by 0.7 s or less. The recorder lagged by up to 1.1 s, and may have read `saved` late |

**The hang.** After `needs_ticket`, the launcher's `set_ticket` was accepted. But the watcher of `--ticket` put the old file's ticket back, now and then before the update had looked. The wait also never read the channel again.
An update now keeps every ticket that it is given, and reads the channel while it waits. The tester wrote that fix. `a_ticket_that_was_sent_outlasts_the_stale_file_and_a_second_promotion` fails without it.

**Not run:** `situate`, `repeat`, a crowd, and `--tamper` on an ordinary history, but for its two new alterations, which were caught.

## Which rows are weaker

- **3a** now admits a chance of 1 in 20 million that a short id suspends an honest peer. The plan asked for short ids, and any such ids have that chance.
- **O8** lets an origin use about 2 GB for 150 GB. The plan asked for 4 GiB with the page cache, where the whole patch had to fit before.
- **U6:** rot is now found after the download, so the disk that was worked out may not do. That follows from hashing the game once, which the plan asked for.
- **1a, K1, U8, U18 and X9** give way to `--quick`, `--keep`, `--all-releases`, channels and freed objects, all of which it asked for.

## Are the tests as strict?

We read the changes since `b72c93a3` to the checker, the attackers, the generators, the scenarios, the scripts, and the tests of `protocol`, `net` and `pacing`. Two are looser, and stay so:

- `most_of_a_patch_waits_for_the_mac_however_fast_it_comes` is gone, since a fast download no longer waits, by design. Its successor asks for 85% over many intervals. Simulated, `pile-up` had 96.1% and `launch-100` 97.4%.
- The flaw `skips-a-check` also blinds the tripwires, so it is easier to catch. The checker's rule is the same. But no broken build now shows that a skipped MAC is found while tripwires work. We did not build the old flaw.

These are as strict:

- `suspended_by_ids` tries every key of the launch, honest ones too, and an id that fits none is a breach.
- The tie in 8c lets a commit pass only if the record has it before the first hearing, in the same microsecond.
- No pinned seed was dropped. Where an expected failure came to hold, that launch stays as a test that passes, and the failure has another stream or setting.
