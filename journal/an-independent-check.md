# An independent check

A checker that shares its authors and its arithmetic with the system can share their mistakes. So `tools/independent-check`
was written from the documents alone, in Python, with its own GF(2^8), BLAKE3 tree and proof verifier. The lab's checker, and a few
lines of the system's code, were read only afterwards. To repeat it on the current build, in about ten minutes:

```sh
tools/independent-check/repeat          # five real launches, both checkers, tampering, the commands
tools/independent-check/check kept      # or judge any run that `patchswarm-lab run --keep` left
```

The latest round is at the end.

## What is promised, and what was checked

| promise | how |
| --- | --- |
| 1. No wrong file; a save is whole | Every output is hashed again, and the harness's earlier looks are compared |
| 2a-c, 2e, 6a. Only checked, good blocks are passed, mixed or sent | Every block is computed again from the patch, as sent and as received; vectors must lie in their inputs' span |
| 2d, 2g. Keys are true, paced, and disclosed after the arrival | Each is hashed down to its anchor, and timed against its origin's record |
| 3. No honest peer is shut out; every expulsion has a proof; bars lapse | Every proof is verified from [formats.md](../docs/spec/formats.md) |
| 4. Shut out everywhere in two intervals, and for good | Who could reach whom is worked out every 2 ms |
| 5. All finish; wrong clocks are refused, right ones served | Against the harness's true clock errors |
| 6b. Unchecked bytes are capped | By the peer's samples and by counting arrivals |
| [The commands](../docs/reference.md): exit codes, files left alone, repair | 52 expectations, careless and hostile |

Not checked: power loss (1c), the odds of a forgery (2f), relayed tags, the full-size launch (7), and the dashboard. The cap of 6b
is larger than these launches' whole patch, so they could not have broken it. Records are the peers' own, tested only against each other.

Four readings are stricter than [record.md](../lab/checker/README.md): the expulsion clock does not restart when the witness changes, a
suspension needs its proof within four intervals, an origin must doubt a wrong clock and excuses nothing by doubting a right one,
and a bar lasts at most 16 intervals.

## Results

`scenarios/independent.toml` has 33 peers on full links, three origins, eight attacks and all ten kinds of fault. It ran with seeds 1
to 3, beside `bad-origins` and `bad-disks`, on `d4d17ba` and again on `3df6875`, on a busy machine. No launch was repeated or left out,
but for one earlier trial, which also held. The second and third stricter readings were added between the two sets.

**Both checkers passed all ten launches.**

| | |
| --- | --- |
| blocks sent by honest peers, all good | 314,388 |
| bad blocks received; passed or sent on | 383; 0 |
| keys accepted, all true | 8,625 |
| expulsions, each with a valid proof; of honest peers | 4,805; 0 |
| injectors proved | 163 of 164; the other injected 0.17 s before its run ended |
| slowest shutting out, and slowest proof | 1.44 intervals |
| scored players saved | 162 of 162 |
| most unchecked at one peer | 6.3 MiB |

The checker can fail: it catches each of 20 alterations of a record under the right promise, and a bit flipped in any of a proof's 2,717 bytes.

Repeated on `2befbae`, all five launches held again (slowest 1.17 intervals), as did every expectation of the commands.

## Findings, as of `3df6875`

1. **`get` follows a link at `OUTPUT.partial`** when the patch is one file. It overwrites the link's target and exits 0. Mended in `dfcefab`.
2. **A thawed origin gets right clocks refused.** In `bad-origins` 7 peers, and then all 14, refused themselves for up to 0.3 s.
   record.md excuses this; 5f in [promises.md](../docs/spec/promises.md) does not. Not seen in the second round.
3. Honest peers cut honest peers 79 times, 78 of them as `stalled`. That is allowed.
4. commands.md says that a download is synced every ten seconds. In 35 s it was synced once, after 20 s.
5. record.md is not "enough to write another checker". The fields of `plan.json` and `timeline.json` had to be learnt from samples,
   as had that cuts count from the release and the timeline does not. An `anchor` is a list of numbers, not hexadecimal. Since added.
6. formats.md was enough for a verifier that agreed at the first try. It should say that an overlong `var` is accepted and that bytes
   after a proof are not, since verifiers must agree. It gives no wire form for a notice, a survey or an answer.

## Changes to the tests, reviewed

"Shown" means that an altered record of a real launch passed `patchswarm-lab check`.

| commit | verdict |
| --- | --- |
| `f6c011a`, erased proofs | Stricter: every expulsion needs that peer's own proof. |
| `6a86566`, rollback | Right, and as strict. |
| `6a86566`, two NATs | **Weaker than needed.** Two peers that already have a direct link count as apart once no origin runs, so a proof that fails to cross it goes unnoticed. |
| `c8f2855`, clocks | **Weaker, and not true to 5e or 5f.** Shown: if origins doubt their right clocks and any three attackers exist, a clock 4 s off need never be refused; and an origin 20 s off need never doubt. Any wrong origin also excuses the start of any refusal anywhere, even out of its reach. |
| `981e654`, suspended until synced | Changes no checker code, and is right. But every first expulsion now meets its deadline as a suspension, and nothing bounds those. Shown: a peer that only suspends, and holds no proof, passes. |
| `5867e17`, random launches | **Weaker: a failing test was narrowed.** Seven of the old 400 seeds fail, and are now excused. Its conditions (5% attackers, one rejoin an interval, 2 s keys behind relays) are not in protocol.md, as it says they are. Beyond them, never expelling or never refusing passes as "late". Within them, 400 launches have 125 injectors, where there were 2,280. **Withdrawn** in `c8732cc`, which restores the old test exactly. |
| `0735d7b`, limits | Twenty suppliers in place of 30 still catch the rule's removal (80 MiB owed), and the precondition is stricter. The looser count of links was put back in `7f07515`. It broke removal 09c; `cadaf9d` and `acbcedd` mended that, and 09c is caught. |
| `acbcedd`, a wait for pages | What it asserts is unchanged. A reply may now take half an interval, where it was immediate. |
| `2b55a13`, many machines | Unchanged on one machine. Across machines a key may seem early by the measured clock error, and a block gets no such allowance. Sound. |
| `9c530de`, doubts and suspensions | Stricter. All three altered records above now fail, and the unaltered one passes. A proof still has 16 intervals to follow a suspension. |
| `d7322ef`, `fc5f589` | They change reports only, and no verdict. |

## The first round's last check, on `9d8ada8`

After the round's last fixes, an independent check ran `tools/independent-check/repeat` once. **Both checkers passed all five launches.**
All 20 alterations were caught, no proof with a flipped bit convicted, and all 52 expectations of the commands held.

| | |
| --- | --- |
| blocks sent by honest peers, all good | 158,614 |
| bad blocks received; passed or sent on | 175; 0 |
| keys accepted, all true | 4,312 |
| expulsions, each with a valid proof; of honest peers | 2,334; 0 |
| injectors proved | 79 of 79 |
| slowest shutting out; slowest first proof after an injection | 1.35 intervals; 1.5 |
| scored players saved | 81 of 81 |
| most unchecked at one peer | 6.2 MiB |

Finding 2 remains: in `bad-origins`, a wrong origin got right clocks refused 14 times, which both checkers excuse.

The random launches of seeds 0 to 399 were also simulated once. **Eight failed** (26, 183, 260, 261, 346, 372, 373 and 383), on 4a, 4c and 5e
only. The edits below were judged by reading them.

| change | verdict |
| --- | --- |
| `280c1a8`, dead dials | As strict. It follows `1a49620`, which cut a turn from 64 to 24 KB. The delay is now held to a millisecond, not to a window of 50, and the old upper limit stays. |
| `22db670`, a crashed peer, and its private address | As strict. The runtime still goes before the peer, the key and port are the same, and no assertion changed. |
| `6f9d136`, the time test's private address | As strict. No assertion changed. |
| `0e96253`, the fleet's outage | As strict in what it asserts, and closer to a power cut. It no longer chances on a resume while old peers are dying. Its wait has no limit, so a peer that outlived its share would hang the test. |
| `7f07515`, `SKIPPED` without `/dev/net/tun` | The same where the device works. **Weaker elsewhere:** a real launch with delay or loss (`home-routers`) failed there, and now passes with a notice. Any error in setting up the device is skipped too, even one that is the lab's own bug. That part is mended in `d36de53`. |
| `9c530de`, doubts and suspensions | Stricter: three new ways to fail, and the one expectation that changed gains a violation. One excuse is wider: an attacker's key that the harness never saw now counts as a vote. |
| `3353d15`, "not a file" | As strict. A folder is now a valid patch, so `/dev/null` takes its place, with the same exit code and words. |
| `603da31`, random launches | **Weaker, as it says.** The strict test keeps its seeds and assertions, but no longer runs by default. The system has not been mended, and the new test is no replacement. **Superseded:** `c522cc0` runs the strict test again, and removes the weaker. |

What the documents then said of `603da31` (now superseded) was true in the main: the strict test was known to fail, in 2% of launches. They left out three things:

- "Late" is too kind. The weaker test drops 4a, 4c and 5e whole. It would pass a peer that never expels or is never refused, one that
  uploads while refused, and an origin that never doubts its wrong clock.
- Both tests run 25 seeds for each core, so 400 only with 16 cores or more. On one core the strict test stops short of its first failure.
- testing.md and protocol.md name only missed deadlines. Over 10,000 seeds a few launches also broke 3b, 4b, 5a, 5f and 5g, as
  [the journal](what-the-simulator-found.md) says. The weaker test passes because none of those is among its seeds.

## The second round

Another checker, who wrote none of the code, reviewed all that changed from `76abcf0` to `70619e9`, and ran each launch below once on the latter.
The promises are those of the first table. What it leaves out is still unchecked, as are the round's new figures: the limits on remote
peers, on useless names and on notices, and an origin's pace under load.

### Real launches

**Both checkers passed all six.** All 20 alterations were caught, no proof with a flipped bit convicted, and all 52 expectations of the commands held.
The sixth is new, and its seed was drawn before it first ran: two tiers reach no origin, twelve culprits turn at once while every relay is down,
and four more just before both origins are killed.

```sh
patchswarm-lab run tools/independent-check/relays.toml --keep kept && tools/independent-check/check kept
```

| | `repeat`, five launches | `relays` |
| --- | --- | --- |
| blocks sent by honest peers, all good | 154,021 | 33,615 |
| bad blocks received; passed or sent on | 186; 0 | 77; 0 |
| keys accepted, all true | 4,224 | 854 |
| expulsions, each with a valid proof; of honest peers | 2,457; 0 | 475; 0 |
| injectors proved | 83 of 83 | 16 of 16 |
| slowest shutting out, in intervals | 1.19 | 1.13 |
| slowest first proof after an injection, with no excuses | 1.14 | 4.41, across the outages |
| scored players saved | 81 of 81 | 13 of 13 |
| most unchecked at one peer, MiB | 4.8 | 5.5 |

### Seeds that nobody had seen

The test's 400 random launches all pass, but they are the ones that the mending looked at. On fresh seeds
(`patchswarm-lab sim --random 1600 --seed 700000`) **the round gained little, and more players failed to finish:**

| of 1,600 launches | `76abcf0` | `70619e9` |
| --- | --- | --- |
| broke a promise | 27 | 23 |
| in which a player never saved; such players, of 22,343 | 1; 1 | 4; 11 |
| passed on a bad block, or expelled an honest peer | 0 | 0 |

The rest expelled or refused late, or let a suspension lapse. Four against one is too few to prove a trend.

### Findings, as of `70619e9`

1. **One attacker can erase a remote peer's contacts** (seed 701582, seven peers; breaks 5a). A remote peer now asks for names every T/3. A full
   book drops the entry that was tried most, which is an honest one that a partition hid. After 8 s the player dialled no honest peer again, and in all it made 3,621 dials to invented ones.
2. **New keys outrank an honest supplier that was once late** (seed 700953, where 7 of 9 never saved; breaks 5a). In 100 s a relay sent 391 requests for its last
   generation to 149 links of attackers that kept rejoining, and left an honest offer standing. `next_offer` puts any stall last, and a stranger has none. That rule is old.
   Seeds 700211 and 700275, which also have such attackers, were not traced.
3. **Two attacks were disarmed by accident.** Attackers learn a true proof only if it is pushed to them, and since `837b67b` proofs are not pushed down the routes. In simulations
   of `independent.toml` the framer got 29, 26 and 14 proofs before, and now none. So `frame` seldom has one to alter, nor `withhold` one to tout. With attackers changed to ask for
   proofs, they got one in 24 of 100 random launches, not 3, and seeds 0 to 399 still passed.
4. **A neighbour can still fill a downlink and keep its link.** The first rule on useless lists knew only the lab's own flooder: 127 names, or a `Holding`, went free. `c3c2b25` mended those. A proof or a suspect against
   a known culprit is still free. One flooder that replayed a proof among 36 slow players took the score from 1.40-1.48, with the lab's flooder, to 1.68-1.75 (three seeds). No promise broke.
5. Anyone can say that it is remote, and so take the 16 places that are kept for those who are. This was only read, not tried.

No way was found to panic a peer, or to grow its memory without bound, with `Holding`, `AskNotices`, `Hello.remote` or `Status.suspended`. That too rests on reading.

### Changes to the tests

| change | verdict |
| --- | --- |
| `c522cc0`, random launches | Stricter. The strict test runs by default, and its generator, seeds, assertions and checker are unchanged. But see above for fresh seeds. |
| `8cdc3c6`, the simulator's handshakes | **Kinder than the real thing, to no measurable gain.** The challenge's limits match `crates/net`, though it costs no bytes and is never lost. Every simulated answer waits for the uplink, and a real one only under `--up-mbit`. With answers modelled as without that option, 23 of the fresh seeds fail, as before. Of the test's own, 242 failed in an earlier trial. |
| `837b67b`, a notice lapses | **The rule changed, and the test with it.** The old test had a suspension lapse with no origin in reach, and its new sibling asserts the opposite. With an origin it is as strict. This favours 4b over 3b: a peer that is cut off shuts a culprit out on an origin's word, with no proof, for as long as it runs. Only a culprit can be named. protocol.md states the new rule. |
| `837b67b`, the attackers | **Weaker, unnoticed:** finding 3. Their own edits are stricter: they also lie in `ExpectedWait` and `Hello.remote`. |
| `7ec6b74`, catching up | As strict. A new test gets a real block's cost, and keeps its assertions. |
| `32017dc`, naps | It follows new constants, and adds a case. |
| `d36de53`, no TUN device | Stricter: only a missing or forbidden device skips a launch. |
| `bench/origin` | The same load and target. Harder: proofs take a round trip, and may go to a real disk. Easier: relays have threads of their own, which takes the generator's delay out of the figures. The wait for a first stamp is reported, and not judged. |
| the checker, the scenarios | No verdict, and no scenario, changed. |

### After the last fixes, on `d0abf4b`

A checker who wrote none of the code ran `tools/independent-check/repeat` once. To save time it was built without link-time optimisation
(`CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`). `relays` was not run again.

**Both checkers passed all five launches.** Honest peers sent 153,482 blocks, all good. Of 181 bad blocks received, none was passed or sent on.
All 79 injectors were proved, and shut out within 1.07 intervals. No honest peer was expelled, and 81 of 81 scored players saved.
All 20 alterations were caught, and all 52 expectations of the commands held.

**Of the 1,600 simulated launches above, 20 still break a promise**, against 23: four now pass, and 701434 is new. One player never saves, against 11.
None passed on a bad block or expelled an honest peer. The fixes were made for these seeds, so they are no longer fresh.

| finding | now |
| --- | --- |
| 1, the address book | Mended: 701582 passes. A contact that a dial has reached goes only if all four in the sample are such. One that only ever dialled in is not protected. |
| 2, `next_offer` | Mended: 700953 and 700211 pass. The new rule acts only after a failed check, so new keys that merely stall do not set it off. **700275 still breaks 3b and 5a:** among attackers that keep rejoining, a player on 1.8 Mbit/s never saves. It is not traced. |
| 3, the attackers | Mended for `frame`, and stricter than `70619e9`: the change only adds requests for proofs. In the real launches framers replayed a true proof 129 times, in four launches; before, 16 times, in one. Attackers ask only origins, so those that reach none gain nothing. `withhold` draws on the same proofs, but is not in these launches. |
| 4 and 5 | Open. |

The commit changes no checker, scenario or seed. It adds no test either, and the three seeds are outside the default 400, so nothing guards these fixes.

## After the leftovers, the first key and the clocks

The check was made again on `d9b6dca` and `9f25856`, on real processes, with new cases for what had changed.

| case | result |
| --- | --- |
| 380 restarts, most with the labels file forged, stale, swapped or cut short (`meddle.py`), among polluters | No bad block was sent, and every player saved the right file |
| The only origin killed every 7 s, among stale-key forgers | No block passed under a public key |
| Freezes, clock steps, liars and clocks 0.49 s off | No right clock was refused |
| An honest player at the address of returning attackers | **4a and 4c broken, by up to 30 intervals.** [The rule was changed](the-last-percent.md#two-gains-that-did-harm) |

It accepted every change to a test but one, which was not landed: the checker would have excused any vote after an origin's freeze, however short.

After the last fix (`5ea43b8`) we reran its scripts ourselves. `repeat` held, and so did three launches with a shared address, expelling in at most 1.05 intervals.
Nobody independent has read that fix, and the lab's scenarios still give no two peers one address.

## After the sketches, the waits and the last blocks, on `690c2a8`

An independent check ran `tools/independent-check/repeat` once, built without link-time optimisation, and five new launches under `--net kernel`.
Each ran once, on a busy machine, and both checkers judged it. They agreed on every verdict. The new scenarios are not in the repository.

| launch, seed | what it tries | result | saved | bad blocks received | slowest shutting out |
| --- | --- | --- | --- | --- | --- |
| `repeat`, five | as above | held | 81 of 81 | 167 | 1.26 T |
| `holders`, 13252239 | Uplinks of 0.6 and 0.8 Mbit/s, seven injectors at a block in 10 s, and holders that crash, pause and rot without end | **5a broken** | 0 of 14 | 7 | 1.50 T |
| `holders-2`, 13252239 | The same, with ten rounds of rot and one more seeder, which stays sound | held | 14 of 14 | 7 | 0.33 T |
| `returns`, 11521789 | Three `rejoin` attackers, newcomers, NATs, 110 ms, 1.5% loss, and steps and freezes of players' and origins' clocks | held | 17 of 17 | 468 | 1.11 T |
| `endings`, 14192315 | 43 rots and kills, after 67 to 99% of a patch's worth of blocks, and injectors that turn then | held | 32 of 32 | 29 | 1.00 T |
| `endings-2`, 11543285 | 24 more, after 88 to 107%, with keys 5 s apart | held | 30 of 30 | 77 | 0.20 T |

**No wrong file was saved, no bad block was passed or sent on, and no honest peer was expelled.** All 20 alterations were caught, and all 52
expectations of the commands held.

**`holders` could not be won.** Its rot destroyed generation 1 at all five sources, as their files show, when only 15 blocks of it had been sent,
and 32 are needed. The lab still gave it a bound of 51 s, which ignores rot. `holders-2` is milder, and nobody else has yet read it.

Four returning keys were never expelled, because all their blocks were dropped unjudged, as 4e allows. Two are in `repeat` and two in `returns`,
where 122 of the 468 bad blocks went that way.

Not tried: an honest peer at an attacker's address, power loss, panics on real processes, the limits on noise and inquiries, and any large launch.
Holders failed on a schedule, so not always during an inquiry, and the record does not show which proofs came from a sketch.

| change to the tests | verdict |
| --- | --- |
| `decoys.rs`, `hash_gate.rs` | Stricter: three new tests. The loop that was moved keeps its limits and its timing. |
| `lossy.rs`, `quic.rs`, counting panics | As strict, with the same seeds and load. Only panics on the test's own thread count, so these tests must keep a runtime of one thread. |
| the simulator's queues, 10 to 14 ms and 70 to 80 ms | They follow the same changes in `crates/net`. No seed, limit or verdict changed. |
| the checker, the scenarios | No change, but for three new scenarios, which this check did not run. |

## After the log of culprits and standing credit, on `f96c58f`

An independent check read the checker against the promises, and read the tests that were changed or removed since `5455195`. It ran little.

**The checker no longer believes a peer's reason for a drop (4e), and the findable path follows its wording.** It is used for promise 4 alone,
and the first 400 stress launches excused no pair by it. The check found three excuses that the promises do not allow.

| excuse | outcome |
| --- | --- |
| A peer that recorded `verified` was taken to hold the proof, even if it never wrote one. | Mended. `scripts/break-builds keeps-no-proof` is such a build, and is now caught in 3 launches of 3. |
| Two peers behind NATs count as unlinked once no origin or third peer joins them, though their own link is open. A hand-written launch in which one withheld a proof for 6.5 intervals passed. | Not mended, and as old as the checker. It is now listed in [the record's limits](../lab/checker/README.md#where-the-checker-asks-for-less). |
| A requested bad block is excused if rot struck the disk while it waited. | Listed there too. |

**The stress family had changed.** It now skips launches in which a player's only carrier is a player whose disk rots, because promise 1f stops that carrier
from mending a saved patch. That redrew 25 of seeds 0 to 1,999, and seed 700953, which a regression test names and so no longer tested. Of the 25 old
launches, 24 still hold. Seed 762 breaks 5a, for the reason given: the carrier's patch rots 0.7 s after it is saved. `--rotting-carriers` draws the old
launches, and the tests run 700953 and the six below 400 again. Eleven other seeds gave the same plans and deadlines as the old program.
No file in `scenarios/faults` was altered.

These tests had become weaker when they were ported. The product passes the stricter form of each.

| test | what had been lost |
| --- | --- |
| `malformed_streams_close_the_link` | Its repeated streams ended in half-sent frames, which close a link anyway. So did its oversized frames, as they had before. |
| `sending_no_status_is_no_way_round_the_wait` | The rig sent a status for it. |
| `a_punched_link_is_used_at_once`, and the two beside it | The rig prompted the request with a new status. |
| `a_neighbour_that_has_a_case_is_not_sent_another` | That neighbour never asked, so it would have been sent nothing in any case. |
| the simulator's `lost_packets_are_sent_again` | Blocks may now pass each other, and nothing checked the order of the other two lanes. |
| the `tease` attack's false queue | It had shrunk from 350 ms to 140 ms, to stay under a leap that victims ignore. It now climbs to 350 ms by steps, and `false-queues` held on real processes. |

One change is a weaker rule, and was left. New keys are now made to wait after six returning culprits where two at one address were enough, and
a new key at another address waits too. The other removed tests were about offers, notices, rations or chunk headers, which no longer exist.
`flood`, `squat` and `tease` still reach their victims: in the simulated fault tests they took or delivered 964, 3,657 and 108 blocks, against 1,104, 1,012 and 122 before.
No attack yet lies about the rate that a receiver allows its senders.

Two later changes loosened a test's limit along with a constant of the product. A home router may now hold 3,104 mappings in `scans.rs`, where the limits
were 2,048 and 1,568. A player with a full downlink may ask 8 strangers in `scarce_things.rs`, where the limit was 4; that test is now exact, and has a control.

## After updates, mirrors and withdrawals, on `a1cb076` and `e7457a1`

An independent check added `tools/independent-check/check --files BIN`, which `repeat` now runs. It uses real processes on loopback and compares the bytes on disk itself.

| what is promised | what was tried | on `e7457a1` |
| --- | --- | --- |
| 1f: a saved file stays as the player leaves it, and wrong bytes are not served | Files edited, replaced, cut, grown and deleted under lingering players, who are then killed and restarted | held |
| 1f: a server does not overwrite a replaced file | Seeders, running and stopped, below and above 256 MiB, and a restarted origin | held |
| 1g: no torn file, no lost save, and no early "ready" | 96 kills of `update`, staged and in place, with edits and a newer release between them (240 more on `8197a90`) | held |
| 1f: `update` sets an edited file aside | Edits, replacements and links during an update; a mod in a large archive | **one case broken**, and since mended |
| [A bad mirror costs only time](../docs/guide/cdn.md) | Seven kinds of lie, alone and beside a true mirror | held |
| [A withdrawal stops everyone and deletes nothing](../docs/spec/games.md#confirmations) | With the origin down, players paused, killed or late, another patch's statement replayed, and in the middle of a rewrite; also an added origin | held |

**It found three ways in which `update` lost a player's data.**

1. It chose to rewrite an archive in place before the download, and never looked again. A file that the player put there meanwhile was overwritten, as was
   a backup by hard link, and a file outside the install behind a new link. Mended in `b390093`.
2. An edit made while the stage was read back was overwritten by the commit. Mended in `b390093`.
3. A mod of 4 KiB in an archive of 260 MiB was overwritten with no report, though there was room for a copy. Mended in `664e904`, which changes only the updater.
   On that commit every case of `updates.py` held, with 96 more kills, as did the mirror and withdrawal of a release, and `faults/updates` by the lab's checker.

The steps of `repeat` ran once on `e7457a1`, built with `--profile quick`, one launch at a time under `--net kernel`. **Both checkers passed all five launches.**
All 81 scored players saved. Of 193 bad blocks received, none was passed or sent on. All 65 injectors were proved, and shut out within 1.21 intervals.
No honest peer was expelled, though honest links were cut as `useless` 22 times. All 22 alterations of a record were caught, all 58 expectations of the commands held, and so did 128 of the 129 new ones.

On `a1cb076`, on an overloaded machine, both checkers passed `independent`, `relays` and `bad-mirrors` (seed 2027), and `launch-100` at 80 MiB (seed 7). The lab's checker alone passed `faults/updates`,
`launch-100` at 48 MiB (seeds 11 to 16) and `update-100` (21 to 26). The late proof (3b) that others had seen in those two scenarios did not recur, so it is still unexplained.

Not checked: power cuts, Windows, pinning, HTTPS and proxies, `--also`, playing mode, upload budgets and a shared address. The independent checker cannot read a release's manifest, so it judged no update's blocks.

| change to the tests, judged by reading | verdict |
| --- | --- |
| `d6a38ae`, the test router waits until its mappings are gone | As strict. Only the set-up waits. That this was the cause of the failure is an inference. |
| `979749f`, one neighbour's share | Stricter: it counts every request, and has a control. |
| `6d1c606`, flooders at the relays | Stricter. |
| `664e904`, a large file repaired in place | The old test asserted what 1f forbids. Its two replacements keep its limit of one generation, and are as strict. **One limit went:** `bench/updates/large_pak.py` no longer repairs within 1 GB of disk, since a repair now needs room for a whole copy. |
| `commands.py`, a changed output | It expected an edited file to be repaired, which 1f now forbids. Rot now keeps the file's time, and an edit must need `--repair`. The check made this change itself, and nobody else has read it. |

## After the new packets, batch signatures and one governor, on `efefe89`

An independent check ran eleven launches of real processes on 8-core machines, built with `--profile quick`. Each seed was drawn at random and ran once.
**Both checkers passed all eleven.** No wrong file was saved, no bad block was passed or sent on, no honest peer was expelled, and no peer panicked.

| | the five of `repeat` | five more | `power-cuts`, on six machines |
| --- | --- | --- | --- |
| blocks sent by honest peers, all good | 154,769 | 142,166 | 472,315 |
| bad blocks received | 133 | 104 | 198 |
| injectors proved | 71 of 71 | 24 of 24 | 57 of 57 |
| slowest shutting out, in intervals | 1.29 | 1.07 | 1.08 |
| scored players saved | 81 of 81 | 77 of 77 | 132 of 132 |
| most unchecked at one peer, MiB | 6.4 | 8.9 | 14.9 |

The seeds of `repeat` were 18351449, 13675627, 17207792, 16804710 and 12622480, in its order. The five more were `relays` (12198411), `false-queues` (16713275), `pests` (12931514),
and `tools/independent-check/rough-homes.toml` (18484893 and 12137598), which has NATs, up to 140 ms and up to 2% loss.

In `power-cuts` (19318343), four machines lost power six times in all, one of them with an origin, and the harness found a saved file whole after a cut 79 times. Two files that we had not synced came back empty,
so the cuts were real. A firewall cut two machines off for 14 s, and one machine's processes were stopped for 7 s. For the second checker we joined the six machines' records on one clock.
The launch was stopped at 170 s, when everyone had saved.

All 22 alterations of a record were caught, no proof with a flipped bit convicted, and all 129 expectations about files, updates and mirrors held.
**The first run of `commands.py` failed:** a download did not finish in 30 s, and its logs were not kept. Under load that happened again in 23 of 574 runs, and in each the origin had exited at its start because another program
had its port. We had reserved a range of ports, and the kernel seems then to give many programs the port just after it. The script now waits for its origin, and says so if it has none; nobody else has read that change.
All 58 expectations held in each of the 68 full runs whose origin started.

Not checked: the odds of a forgery (2f), the cap of 6b at 50 MB/s, a power cut during an update, a real reboot, a shared address, the endpoints and metrics, Windows, and any large launch.

| change to the tests since `3e9d9da`, judged by reading | verdict |
| --- | --- |
| `c1fdcc6`, a call counts once it is answered | **Weaker on real processes.** A build that hung up on a suspended caller without a word, and fetched no proof, would owe nothing for that call. One answered call in the run is enough, even at a peer that has the proof already. The simulator still notes every call, and the owner's question is unchanged. No test requires the goodbye, and the report does not count unanswered calls. |
| `07f83e8`, a longer route | **Weaker, along with the rule.** A route that grew by 15 ms had to be learnt to the millisecond. The test now takes one of 60 ms, and lets 20 ms of it pass for a queue. The other limits in the pacer's tests are unchanged. |
| `bc511ea`, the hostile tests | As strict or stricter. Malformed packets must now close the link sooner than a timeout would, and the limit on half-sent frames is exact. That test asks for 80 frames, where it asked for 100. |
| `bc511ea`, the flooder | It has the same abuses, but **its half-sent frames are weaker.** They leave in one burst and are never sent again, so a slow link loses most of their bytes. The victim still reserves and counts the whole length. |
| `3ba83fb`, rot in the simulator | As strict: every rot changes a byte. It draws fewer random numbers, so a seed that a regression test names now rots other bytes than when it failed. |
| `d970d3f`, shares | The tests were replaced along with the rule. What a lie can earn is still bounded. |
| `e09be83`, the log's first line | As strict, but for the line's place, which nothing promises. |
| `4a237b8`, `a9a4f36`, the checker | They add words to a breach, and excuse none. |
| the rules' tests and their removals | As strict or stricter, and every removal applies. Removal 05b now takes out only the origin's later check, so none takes out the hash at its first reading, which has a test. |
| `scripts/flaws` | `lapses-early` seemed to match nothing in the source, but it edits what `lapses-late` writes. A test now plants every flaw in order. |

No seed, limit or workload changed in `lab/sim/tests`, `lab/cli/tests` or `scenarios/faults`.

## After a game's swarm, the packet loop and `serve`, on `19dabec0`

An independent check read every test, checker rule and promise that changed since `f5d789a9`. It ran no launch.
No existing seed or workload changed, and no limit was loosened, in `lab/sim/tests`, `lab/cli/tests` or `scenarios/faults`, and the checker judges a plain patch as before.

| change | verdict |
| --- | --- |
| A culprit is planted after a game's first promotion, in `server_memory.rs` and `long_run.rs` | **It was weaker, along with the rule:** a first ledger pardoned everyone. `0de7d334` mended that, and restored both tests. |
| `random_launches_with_hotfixes_are_safe_and_seldom_late`, which is new | **Laxer than the other families.** Any three launches may break 4a, 4c or 5e, by any margin and for any cause, and that is three of four on one core. [Their bug](bugs/peers-with-no-common-release-stay-apart.md) has no test that is expected to fail. |
| The checker's new excuses, in a launch on a channel | **Two were wider than stated.** A bad block of a delta back never made a witness for 4a, which `644252b0` mended. 8g still ends at the first hotfix, even a beta that the player does not follow, and the checker's README now says so. |
| `a_seeder_fetches_a_hotfix_over_its_links...`, which is new | **Weaker: a failing test was narrowed.** With `--earlier 0` at once, a server's node restarted in one run of five. The test now promotes first and drops later. The system is not mended, and no test shows the gap. |
| The scene `fleet`, which is new, starts its seeders 25 at a time | **Weaker: a failing test was lightened.** 200 at once did not settle on an overloaded machine, for a cause that was not traced. The game is now an eighth of the size, and keys come a fifth as often. |
| Starved players' links | Stricter: none may be cut, where 24 could. The lateness that remains is the expected failure. |
| The simulator's check of a save costs the drive nothing | Sound: the save has already paid for those reads. |
| The simulator's naps | Stricter: inputs now wait as they do on real processes. |
| `nap.rs`, `lending.rs`, `wide.rs` | Their tests went with their code. Those of `Rhythm` and of the shards take their place. |
| A silent holder is a player, and a lagging launch has 40% from sources | The set-ups follow changed rules, and the assertions are the same. |
| A fast taker's mixes | As strict: it counts exactly 768 blocks, in place of a least number of mixes. |
| The gauges of memory and panics, the paused peer, the padding's tags, the kernels, the list of seeders | As strict or stricter. |
| The scene `fleet` hides the CDN's objects from the start | Stricter in what it asserts. It no longer shows that its players use seeders while a CDN is there. |

It also read a proof's date, lapse and amnesty, a link's reach and the names of objects, `prune` beside a push, the login's checks, and the serialised types that changed.
**It found one loss of data**, since mended: [an earlier program's journal of proofs was cut off](bugs/an-earlier-programs-journal-of-proofs-was-cut-off.md).
It found no way for a closed, sealed or withdrawn release's blocks to be served, or for `prune` to delete what a push needs. Three limits remain:

- A proof's age is that of its signer's ledger. So the first change to a ledger that has stood for 90 days voids even yesterday's proofs.
- An amnesty goes by the same date, and misses a framed player whose ledger was older than the last change before its start.
- A login's key set with no usable key counts as a failed read. So emptying it, with no new key, retires none.
