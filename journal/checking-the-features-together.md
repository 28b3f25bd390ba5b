# Checking the features together

The packet loop, one swarm across releases, rollouts, `serve` and `prune` had each been tested mostly alone. An engineer who wrote none of them ran them together, as real processes on loopback,
against MinIO behind nginx, on four cores of a crowded machine. The scripts built on `tools/month` and were not kept, but each mended find has a test. Every event of every process was recorded with its time.

## The promises

| | promise | outcome |
| --- | --- | --- |
| 1 | Exit code 0 means the named build, byte for byte. A kill leaves whole files, and the player's saves. | held |
| 2 | Nobody installs a release once its rollback has returned, or one that the channel has left. | held |
| 3 | A sealed release or a closed channel reaches no other player's disk in the clear. | held |
| 4 | A command that has failed or was killed succeeds when it is run again. | held |
| 5 | `prune` may run beside pushes, rollbacks, downloads and itself. | held |
| 6 | No fault ends a server or expels an honest peer. | held |
| 7 | A ban and an expulsion outlast a hotfix, a rollback and old disks. | held |
| 8 | An amnesty lets framed players back in. | [broken, and mended](bugs/an-amnesty-left-the-bans.md) |
| 9 | `unban` lets an account's machines back in. | [broken, and mended](bugs/an-unbanned-account-stayed-out.md) |
| 10 | `--keep-current` installs each later release. | [broken, and mended](bugs/keep-current-ended-at-once.md) |
| 11 | Installs, partial downloads and servers' folders from 7b128498 carry on, after the changelog's `repair`. | held |

## Every run

| scene | what happened in it | runs |
| --- | --- | --- |
| Random faults | Eight players, two origins and two enrolled seeders, with a 29 MiB game. Hotfixes, rollouts and rollbacks followed each other, while some process was killed or paused every few seconds. The second and third run added prunes, a frozen store and origins' old disks. | Three passed, with 132 finished updates, 20 killed ones and 11 rollbacks. One lingering update exited with 11, as documented. A fourth got no processor time, and was stopped before it began. A fifth, after the last fix, passed with 28 updates. |
| Racing jobs | Each push, promotion and rollback raced two prunes, half of them all were killed, and each was run again. A slow player, a newcomer and a new seeder followed. | One. Every install was right. One prune exited with 7 in the origins' first seconds, and a later one succeeded. |
| Secrets | A private beta, two sealed releases of which one was rolled back, a player paused across a rollback, and a withdrawal. Disks were searched for a piece of each secret. | Two. The first ended on the script's own mistake, a dropped file without `--drop`. The second passed. |
| Bans | A forger, then a hotfix, old disks, a rollback, an amnesty, disks with the void proof, and the same key forging again. | Three. The first showed 8 and 9, the second only 9, and the third passed. |
| The dashboard | An amnesty, and a new forgery with no restart. | Two. The second ban took 53 s in the first, and the whole scene took 20 s after the fix. |
| `test-service bans` | With the new steps. | Five. The first two failed on 9, before its fix and with half of it. The third passed with that half, so the other half is a race. The last two passed, and the last certainly had both. |
| Outages | Every server came back with a disk from before a rollback while the store was frozen. The store also froze in mid-download, and a rollback met no origin. | One, which passed. |
| An upgrade | Whole, half-fetched and fetched installs, an origin and a seeder from 7b128498, then a hotfix, `init`, a rollback and a prune. | Two. The first left out `repair`, was told to run it, and showed 10. The second passed. |
| One busy origin | Ten players at once and 200 MiB, with a hotfix in mid-download, killed players, and a paused or killed origin. | Two. All 30 installs of the first were right. The second only looked for the slow players below, and was stopped once it had one. Its 19 installs were right. |

## What is not settled

- After the origin had been paused for 4 s, two players of ten made a new link, and then got 10 Mbit/s for 90 s while the others got 90. The first guess was the allowance's slow rate, but no `slowed` came. A second run had one such player, again on a new link, and a trace in the accounts showed that they slowed nobody.
  They had `--up-mbit 1`, and [a link that began on TCP](../crates/net/src/nat.rs) stays there and carries ten times that. This fits, but was not confirmed.
- The origin never had more than one loop, so shards were not tried. Nor were lossy or long paths, a reboot, or a full disk.

## Seen elsewhere, and not mended

- `server_memory::an_origin_that_begins_to_follow_keeps_its_withdrawals` failed once in 13 runs on a crowded machine: `update` installed the withdrawn release. By reading, an origin counts a withdrawal as kept once the release's own state has it,
  while the game's memory and the markers are written afterwards. A kill can fall between them. That guess was the wrong way round: [the bug's page](bugs/an-origin-that-began-to-follow-forgot-its-memory.md) has the cause and the fix.
- Three tests of `mid_launch` failed at a load near 1,000, with a link made again or more bytes than allowed. [The links were calls for a late key](holding-threads-up.md).
