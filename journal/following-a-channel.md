# Following a channel on real processes

[The protocol](the-swarm-outlives-a-release.md) lets one node hold several releases. This page has the choices that the runtime, the servers and `update` made to use it.

## One node under several peers

A `Peer` was one release: its files, its reports, its end and its node. Servers and `update` are built on that, with their restarts and their crash sweeps.

| way | for | against |
| --- | --- | --- |
| A `Peer` that is told to change its release | One handle. | Every owner's rules for starting, failing and cleaning up would be written twice. |
| Start a new node, and hand it the old one's links and blocks | Owners stay as they are. | Requests, unchecked blocks and audits are in flight, and all would need a form to be handed over in. |
| **A `Peer` for each release, which joins a running node** | Owners stay as they are, and nothing is handed over. A first start and a change take one path. | A node outlasts the peer that founded it. |

We took the third. `Swarms` finds the node by the swarm's id. A player's node trades on between two peers, while `update` loads the next manifest and plans.
A server with `--also` keeps a node for each release, since each has its own port for `/health` and no channel to follow.

## A lingering update only fetches

After `saved` the game may be running. Windows refuses to replace its files, and Linux would swap them under it. Only the launcher knows when that is safe.
So a lingering update fetches the next release in the background, which is all that the swarm needs of it, and installs on `install`. `--keep-current` is for machines on which nobody plays.

Exiting at `superseded` would have been simpler, but the launch would lose its best uploaders just as everyone needs the hotfix.

Players that had saved when a hotfix came, in `hotfix-30` with `linger_s = 60` and the hotfix at 70 s, as real processes on two cores of a crowded machine.
The target is 1.15 times the line's time and two key intervals. [The lab's page](hotfixes-in-the-lab.md) has the launch as a whole.

| hotfix | seed | followed | the last had installed it after | of the target | served afterwards |
| --- | --- | --- | --- | --- | --- |
| 0.1% | 1 | 8 of 8 | 6.5 s | 0.65 | 35 MB |
| 0.1% | 2 | 8 of 8 | 8.2 s | 0.82 | 29 MB |
| 5% | 1 | 9 of 9 | 16.4 s | **1.48** | 16 MB |

The miss is the origins' lines, of 10 Mbit/s each: the seeders too had the hotfix only after 14.6 s. An origin might serve first what nobody else has, which we have not tried.

## The delta back

A signed manifest cannot gain a delta. So `push` signs a second manifest of the old build, with a delta from the new one.

| way | against |
| --- | --- |
| The channel's live release becomes that manifest | Players who never left the old release would see a new one, and a release would have two ids. |
| A manifest that claims another's id | An id is the hash of what is signed, and everything relies on that. |
| **The channel names both** | One more field in the ledger. |

A sealed push stores none, since it would show what the seal hides. A step back over more than one release takes what the two builds share, as before.

For a game of 240 MB, whose program had changed and whose pak had 40 edits, in one run each:

| | before | with the delta back |
| --- | --- | --- |
| the update | 11.2 MB | 11.2 MB |
| its rollback | 32.9 MB | 8.2 MB |
| the push adds to the store | 38.8 MB | 47.1 MB |
| the push takes, in processor time | 63 s | 100 s |

Origins copy the delta only once the rollback is signed, so a player that is quicker takes it from a mirror.

## What is not carried over

- A player that is killed, and starts again on another release, keeps its whole objects. It loses the blocks of unfinished ones, and its place in the servers' queues, since labels and notes are filed by release.
- A promotion with `--earlier 0` stops a server's old release after 5 s at most. If the new one has not joined by then, [the node ends](bugs/dropping-the-last-release-restarted-a-servers-node.md), and its links are made again.
- A disk error in one of a server's releases ends their shared node, and all of them start again.
