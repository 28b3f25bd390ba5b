# The ledger: its format, and what the model changed

This replaces the designs in [channels](channels.md), [statements](statements.md), [only a yes](only-a-yes.md) and [who says yes](who-says-yes.md), as far as they concern amendments, channels and confirmations.

## The problem

Nobody held a game's state. Eleven signed formats, 25 kinds of note and about 24 rules of thumb guessed it from the files nearby. A round of special cases took the list of wrong answers only from 22 to 16.
Of the 295 bug pages of the worst severity, 193 mention withdrawals, channels, handovers, vouching, amendments or renewals. For the same reason a studio could not ship from an empty runner, or to a bucket.

## The designs

All three were modelled before any was built, in small Python models with ideal signatures.

| | a mergeable set of facts, with origins as witnesses | the store alone, with leases | one document, swapped in a store, and kept by origins |
| --- | --- | --- | --- |
| the store is down | updates go on | they stop | they go on, unless every origin reboots |
| the store is restored, and an origin missed a withdrawal | right | a wrong confirmation, in the model | right |
| ways for an origin to become sure | four | one | one |

A log that is appended at a majority was turned down too: with two origins, one that is down blocks every change, and Paxos assumes that disks never go back. We built the third column. [The rules](../docs/spec/games.md#the-ledger) are its result.

## Choices in the format

| question | options | choice, and why |
| --- | --- | --- |
| What does a stamp name? | the change's random id; a hash of the content | The hash. The first plan was the id, but a granted key can sign other content under the same id, and an honest stamp would confirm that. Histories keep the random id, which a command knows before it signs. |
| Where do manifests' URLs go? | in the ledger; beside it, unsigned | Beside it. Each site has its own layout, a URL may hold a token, and the ledger goes to every peer. The hash of the manifest makes a signature needless. The encrypted channels on links could then go. |
| Are channels' names hashed? | hashed; plain | Plain, so that `list` needs nothing but the ledger. The price is that a secret file name no longer hides a beta; a secret folder still does. |
| What expires? | the ledger; each channel | Each channel, counted from the ledger's last signature or renewal. One renewal then serves all channels, and a beta's short validity does not end the live channel. A store's channels do not expire by default, since nothing there would renew them. |
| How is an entry removed? | tombstones; by the history | By the history: if a branch lacks an entry whose change it has seen, it has removed it. So pruning will shrink the ledger. |
| Are origins' addresses the game's or the release's? | one list; both | Both. With one list, an old entry would override the new address in a later manifest. The roster says whom commands call and what `push` names, and an amendment replaces one manifest's lists. |
| Must there be a ledger? | always; from the first change | From the first change, so a plain launch sends nothing more than before. |
| How is a withdrawal held? | an id and a reason; the signed statement | The statement. It still spreads by itself, and a peer that learns of it from a fork can pass it on. |
| Can a granted key bring back old keys? | | No: the owner's section has a version, which `follows` compares. Two ledgers could also be made to list each other, so a later one must have the longer history. |
| When does a ticket expire? | by a clock; by the release's date | By the date at which the release was entered. A download that has begun then finishes while the ticket service is down, and no peer's clock matters. |

## The model, on the product's code

The Python model left out several channels, handovers, added origins and imports. The new one is a test: it calls the real `Draft`, `Keeper` and `Manifest::stands`, and models only the routine and the network. Ledgers and keepers are numbered, and each
result is remembered. The 19 scenes have about 0.9 million states, and take about 20 processor-seconds in a test build. Ten further tests each take out one rule or the one assumption, and must find a story that breaks a promise.

Sixteen scenes held at the first run. **All three with an added origin broke,** and each mend uncovered the next story:

1. The addition reaches only the new origin, and the store is restored. A withdrawal then awaits only the old origin, and the new one goes on confirming. *Mend:* the new origin gets its key only once the others have given receipts for its addition.
2. The addition is confirmed, the store is restored, and a withdrawal is signed without it. A third command folds the two, the old origin gives the withdrawal its receipt, and the new origin is never asked. *Mend:* an origin whose ledger has an origin that the change lacks gives no receipt.
3. A withdrawal is confirmed, an origin is added, and the store is restored to before both. The new origin's empty disk agrees with it. *Mend:* an origin confirms only under a ledger that gives it an address. Without this rule the model breaks, and it also keeps a spare key from confirming anything.

A wrong guess: the first test of "commands fold nothing" found no break, because the check that a new release can be got out still folded. The model was wrong there, and not the design.

The model leaves out expiry, rollouts, pruning, a withdrawal that travels alone, and a thief who hands over. Unit tests cover the last, and the first two.

## Formats that are settled for later work

- **Rollouts:** a channel has `next` and `percent`, and `ChannelState::release_for` draws the cohort.
- **A delta back** is a manifest of its own, since the earlier release's is signed already. It is listed under the release that it leads to, so withdrawing or pruning the later release keeps it.
- **Pruning:** manifests name each object's folder, the ledger lists open pushes with their bases, and each release has the time at which it left its last channel.
- **Servers that enrol themselves:** a granted key may sign the list of seeders, and a ticket for the game has a role, an account and an expiry.
- **A swarm that outlives a release:** tickets name the game, and the owner's section has amnesties, which void the expulsions of a span of time. A block's signature still covers the patch's id. It must come to cover its object's hash, length and block size, with a proof in a further format; nothing in the ledger depends on that.

## Known weak spots

- A granted key's ledger may have a quarter of the owner's size, so the owner can follow its thief. One that the thief has filled with withdrawals is then too long for any granted key.
- Readers cannot tell which entries a granted key has changed, so its thief can amend and unlock too.

## Revoking

`revoke` withdraws first, and signs the live releases again only once the origins have that. Its withdrawals have a fixed reason, by which a later run knows what is left to do. Any other withdrawal replaces such a one, also in a fold, and `withdraw` takes in [Whose release is signed again](whose-release-is-signed-again.md) has since changed which releases those are.
a build's later ids. Without both, a build that was withdrawn for a fault during a revocation came back. A reissue keeps the salt, so a sealed release keeps its key, and running twice gives one id. A granted key cannot seal, since the seal's key follows from the signer's.

## The signer's clock

A trial with runners whose clocks were wrong found two faults. One push from a runner that was two hours behind moved every channel's expiry into the past, since all count from the ledger's signature. Refusing such a command, as `renew` does, would let one runner
that is ahead block even a withdrawal. So a command now signs the later of its own time and the last ledger's, and stopping a key clears that. A runner that was ten days ahead dated its release after every ticket's expiry; the date is now the earlier of the entry's and the promotion's, so promoting again mends it.

## Fuzzing

The target `ledger` lets a granted key sign any body, and asks that no stop is lost, no key changes, and the owner can still sign a ledger that follows. It found nothing in 3.6 million inputs (180 s).

## What it costs a launch

7b128498 and the ledger's program ran by turns on an idle machine of 32 cores, built with `--profile quick`, with the time servers' rule too:

```sh
TMPDIR=/dev/shm target/quick/patchswarm-lab run scenarios/launch-100.toml --net kernel --seed 9811
```

| launch | build | slowest 1%, s | median, s | score | MiB |
| --- | --- | --- | --- | --- | --- |
| `launch-100`, seeds 9811 to 9813 | 7b128498 | 41.5, 42.3, 43.6 | 40.4, 40.3, 39.9 | 1.163, 1.181, 1.219 | 50, 49, 49 |
| | 22a2335d | 42.3, 44.3, 42.0 | 40.3, 40.2, 40.0 | 1.182, 1.237, 1.175 | 52, 52, 50 |
| `update-100`, seeds 9812 to 9814 | 7b128498 | 21.1, 20.4, 20.4 | 3.6, 3.3, 2.8 | 1.177, 1.141, 1.142 | 49, 51, 49 |
| | 2cd5c319 | 20.6, 20.6, 20.6 | 3.0, 2.8, 3.0 | 1.153, 1.151, 1.149 | 52, 50, 51 |

No promise broke, and the medians of the scores differ by less than the runs do. Neither launch has a ledger, since nobody changes anything; [the swarm's page](ledgers-in-the-swarm.md) times one that does.

The first try at `update-100` did not start. The test bed wrote keys with no check, which `release` now refuses. With seed 9811, 7b128498 did not start either, since it took the build for a folder of only the changed files. The test bed now gives checked keys and `--force`.
