# Checking the tests that changed with vouchers, real lines and repaired paths

A fault test may be replaced only by one as strict, and somebody who did not write the change checks that. This is that check, from commit `cba9dacb` on. It went by the diff, and not by the authors' lists:
every changed or deleted test, expected failure, scenario, rule of the checker, model of the simulator and promise. Twelve names of tests are gone, and each has a successor.

## What had become weaker

| what | how | now |
| --- | --- | --- |
| The model of a game's life | Any revocation could take every channel back to any earlier release. So a revocation that undid a confirmed promotion of the owner's would have passed. | Only a channel that may name a granted key's release can step back. The 14 pinned lives and 48 fresh ones hold. |
| Four launches with wrong clocks | They left an expected failure for a passing test, which no longer ran them without their lists of seeders. | They run both ways, and hold. They are still cut short, and have 4 salts where the expected failure had 16. |
| The fuzzed node's cap on unchecked blocks | The old cap was wrong, since it forgot refetched blocks. The new one grew with every block ever asked for, even if none came. | It grows only with blocks that have answered a request. It is still no fixed cap: the rules' tests and the checker guard that part of 6b. |

## Promise N2 and addresses that nobody has proved

A home with no IPv6 [passes on a player's IPv6 address unproved](repairing-paths.md#ipv6-under-origins-that-have-none). A liar who is called can so have a bystander sent three probes, 198 bytes, for a reply of 76.
That is within the measure that N2 has always had for hearsay and for a seeder's offers, which is three times the liar's bytes. Three things were wrong all the same:

- A reply in a tunnel was not padded. About 32 bytes drew the same probes, which is six times. It is now padded to 76.
- No test counted the probes. `an_unproved_address_gets_under_three_times_what_its_claimant_has_sent` does.
- The manual gave the bystander 100 kbit/s at most, but each home has that ration for itself. N2's row also left out the knocks, which go to any public IPv4 address that a peer names.

N2 cannot be whole again without giving up such meetings, since one of two firewalled homes must send first. A reply of 198 bytes would end the amplification, but would still hide the liar's address. We did not build that.

## Promise 1d and early hashes

By its words, rot "even in a part already hashed" never reaches the output. Another program's write is still always found. A medium that changes by itself never was, once that part had been read, and no program could find it.
But [that window has grown](after-the-last-byte.md#what-promise-1d-demands): from one pass by all threads to one by a single thread, plus a quarter and 4 s. The list of promises said nothing of either, and now does.
The simulator cannot show the difference, since its watch sees all rot.

## What stands

- The checker's rule for clocks is stricter than it was, but in one corner: an origin that loses its time servers during a wait gets the round trip to another origin for all of that wait.
- Rule 7 has a fourth exception, for strangers' first unrequested blocks. Promise 4e allows it, and the checker's rule for such drops has not changed.
- The flood of audits is now bounded in time, and no longer in reads. Its old bounds hold only at 3 ms a read, but a new test holds the share of time at 2, 8 and 32 ms.
- A player whose line loses TCP too may now leave UDP for a race, and must be back within 5 s.
- The simulator's handshakes now wait each for itself, as the transport's do. [Its troubled lines](../lab/sim/README.md#troubled-lines) flatter the product: TCP costs nothing, a NAT that tracks strangers does nothing,
  and ECN's marks do not wait in the queue. A launch that holds there says little about those three.
- Writing off unvouched blocks at a link's end lets a key that keeps calling again take 1.5 patches, by the rule's arithmetic. Promise B4 now says so.
- `kestrel-1k-whole` has gained NATs, a list of seeders and two last players, so its earlier figures are of another launch.

## Fuzzing, and the patches that break the product

`ledger`, `formats`, `channel`, `signals` and `relay` ran for 170 s each, and `player` and `origin` for 410 s, on a busy machine and with new seeds for vouchers, predecessors and tunnelled requests.
They found nothing. The last two ran only about 50,000 inputs each, which says little.

No patch of `scripts/remove-rules` and no flaw of `scripts/break-builds` was stale. The tests caught all 18 removals that lie in changed files. The checker caught all 12 flaws that we ran: those that lie in changed files, and those of the clocks.

## Two faults that the check came across

- A plain `scripts/test` did not build, since `cargo test --bins` compiles the tests of the modules that the loop's skeleton borrows.
- `nor_does_it_keep_a_player_behind_its_pace` failed once peers aimed up to 4.5 s early. A download counted as late halfway to the mirrors' schedule, and that was now further off, so a seemingly full downlink was believed for longer.
  Lateness goes by the slack again. The test is unchanged.
