# A channel records its own history

## The problem

The ledger held what was live, and a list of earlier ids. Commands worked out the rest from release numbers, which are the
runners' clocks at the time of each push. Independent tests of the store and of a studio's month showed a dozen ways in which
that is wrong in plain use, most with exit 0. They have one shape: **a beta is pushed before a hotfix, and promoted after it.**
The beta then has the lower number and is the later release. Our random test of a game's life missed them all, since its model
allows a rollback to reach any release that the channel has ever had.

## What a channel records

Each release that it has left has one of three exits: replaced, abandoned, or only rolled out. The replaced ones are a stack.
Promoting one of them pops the stack down to it, and a rollback takes its top. `last_rollback` is what a second run means.

| option | why not |
| --- | --- |
| Compare numbers, as before. | It skips the hotfix, and takes a withdrawal for a rollback. |
| A log of every change, read backwards. | Every player fetches the ledger. A log grows with each nightly rollout, and any cut brings back the loss after 32. |
| One list with exits, cut to 64 replaced and 32 others (chosen). | At most 3.2 kB a channel, against 1 kB. The 65th rollback in a row is refused. |

A promotion of the release that is live already changes nothing, so a `rollback` after it may be the last one again or a new one.
One guess withdraws a good release for ever, and the other leaves a bad one live. The command refuses, and asks for `--release`.
So does the first one on a ledger of the first format whose channel has just left a withdrawn release.

The model in `crates/trust/tests/model/channel.rs` visits every history of six orders over four releases, and every pair of
branches of two orders each.

## The order of commands

A command's **turn** is the number of changes that its first one follows. The ledger has that already, it only rises, and a fold
makes it higher than either branch's. A channel, a release and an open push each keep one.

- Numbering a push above all open ones would have mended the skewed clock. It does not order a push against a promotion, and
  `--number` defeats it. Numbers are still drawn so, since players compare them across channels.
- A count of promotions in each open push would have mended the retry, but not that of a push which has committed and is waiting
  for an origin. So the release keeps the turn.
- A failed push first left the ledger, like a finished one. Its retry then undid a hotfix just as a killed one's did. It now keeps
  its turn and protects no files, unless it was refused, since then the same command cannot succeed as it is.
- Two branches' turns cannot be compared. A push that only one knows yields to whatever the other did to its channel.

The grace of `prune` needs a time and not an order. A departure is dated no earlier than the ledger. A runner that is eight days
behind, in a game that has been quiet for as long, still defeats that: no signature in the ledger then shows the true time.

## Which channel is the players'?

We tried to read it from the ledger, and cannot. "`beta` had 1.0 and has 2.0, `live` has 1.0" and "`live` had 1.0 and has 2.0,
`beta` has 1.0" differ only in the names, and need opposite answers. The earliest live release, the former rule, picks an old beta,
a private one or a pre-load. A setting would be one more thing to forget. So it is the channel called `live`, as everywhere in the
manual. A game without one gets a default only where all its channels agree.

A second delta back goes only to the players' release, and not even there if that has moved twice as far from the two channels'
last common release as the new one has. That is a channel which keeps an old version of the game.

## The guard in `promote`

It compares two indexes, and reads no object. A file may go if the new release lists it as dropped, since then some push has named
it. That made a trap: a beta that merely *follows* a hotfix lists the hotfix's missing file as dropped, with nobody having named it.
So a push follows a later release only if its build has caught up with that one. A forced tool lists the whole game as dropped, so
the test for another game leaves that list out.

## The end of a channel

Deleting the entry would leave its file in the store and in caches, naming the last release for ever, and a fold could bring it back.
An ended channel keeps its entry and its history, and names nothing. It costs one more file to write at each change.
