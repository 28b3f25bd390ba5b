# Hotfixes in the lab

[The swarm outlives a release](the-swarm-outlives-a-release.md). This page says how the lab runs and judges that, and what a hotfix in mid-launch costs.

## The options

**How the test bed publishes.** It could sign manifests itself and hand them to peers, which is quick and exact in time. It runs `push`, `promote` and `rollback` against nginx instead, with servers that `--follow` and players that
`update`, since the old stall lay in just those parts. A push takes 3 s, so the checker goes by when the channel's file changed, and not by the plan.

**How the checker names an object.** Records could carry each object's hash, at 64 more bytes a block. They keep the node's own numbers, and say which releases it came to hold. The checker
rebuilds the catalogue from that, and renumbers each record before any rule sees it. So the rules of promises 1 to 6 did not change, and a launch with one release costs what it did.

**The random family** adds hotfixes to a stress launch from a stream of its own, so the other families' draws stay.

## What the checker allows

- Either release of a rollout will do for a player. The share is tested elsewhere.
- A culprit's block of an object that no server carries any more needs no proof, since nobody has tags for it. The report counts these as `not_served`.
- A peer that starts with a stale release is linked to nobody for up to `6T` and 5 s. Later on [it is late](bugs/peers-with-no-common-release-stay-apart.md), and that counts.
- On real processes it sees a beta leak only as blocks. The simulator sees every message.

## What we had wrong

- The first 120 random launches found that an origin turned a player away for good if their only common release was withdrawn. Five of them did.
- A real rollback gives players a third manifest, the delta back. The simulator has none, and the checker first took it for a stranger's release.
