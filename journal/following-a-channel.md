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

## The delta back

A signed manifest cannot gain a delta. So `push` signs a second manifest of the old build, with a delta from the new one.

| way | against |
| --- | --- |
| The channel's live release becomes that manifest | Players who never left the old release would see a new one, and a release would have two ids. |
| A manifest that claims another's id | An id is the hash of what is signed, and everything relies on that. |
| **The channel names both** | One more field in the ledger. |

A sealed push stores none, since it would show what the seal hides. A step back over more than one release takes what the two builds share, as before.
