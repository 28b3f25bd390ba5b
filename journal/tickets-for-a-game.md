# Tickets for a game

## The problem

A player's ticket named one release. At each promotion every player in mid-download asked the account service for another, all within a second or so.
A ticket that names the game ends that, but by itself it would admit every player to every private beta, and a closed account for ever.

## What a ticket says

It names the game, a role, up to eight channels, an account of up to 32 bytes, and an expiry. Two checks are kept apart:

| check | depends on | used by |
| --- | --- | --- |
| `verify`: the admission key signed it for this peer | the manifest alone | proofs, accusations, surveys |
| `covers`: a channel of the ticket serves the release, and the release came out before the expiry | the ledger | a hello |

A proof therefore outlasts the expiry, a change of channels, and the revocation of its issuer. No clock is read: the expiry is compared with the release's date in the ledger.
Comparing it with the time would stop a download whose account service is down, and would refuse honest players for a wrong clock.

## When two peers hold different ledgers

A seeder may not have heard that the release has been promoted to the caller's channel. These options were reasoned through, and only the last was built.

| option | why not |
| --- | --- |
| Treat the ticket as invalid, which is a fault | An honest player is banned for being ahead. |
| Admit whoever cannot be judged, as with no ledger | A seeder that has just started opens the beta. |
| Admit the link, and hold back only blocks | Tag pages and the answers to audits are made of the release's bytes too, and every later message would need the check. |
| Keep the hello, and admit the link once the ledger has come | The caller's first messages have been dropped by then, and are not sent twice. |
| Keep the caller a stranger while its ledger is fetched, and have it call again | Chosen. It costs one more handshake, once for each stale peer, since that peer then has the ledger. |

A caller that only claims a later ledger gets what any silent stranger gets. A link that has been admitted is not judged again.

The holder itself refuses to start only if it can be sure. A manifest that came by no channel may have an old ledger beside it, so there the origin decides.

## Defaults

`ticket` with a channel gives a ticket for that channel alone, and with a manifest the old kind. All channels as the default would have opened betas that were shut before.

The default expiry is a week after the next midnight. Servers rank a ticket by its signature, so an expiry counted from the moment of asking would give a cheat a new rank at every request.
The price of the week is that a closed account can still join the releases of that week, and is expelled from each anew. `--this-release` avoids that, and brings back the rush on the account service.

## What the longer ticket broke

Each unchecked block has a label on the disk with its signer's ticket, so that a restart frees no polluter. A label had 304 bytes, of which 5 were spare, and a game's grant takes up to 142.
With such a ticket the label was cut short, and the evidence was lost at a restart.

Longer labels in the same place would have made every stored unfinished generation unreadable. So the first 304 bytes of each label stay where they were, and the other 144 lie in a second table behind them.
That table is written only for a game's ticket, which costs such a block one more small write. The copies of waiting blocks, which follow the labels, have moved, so those of an earlier program are fetched again.

The longer labels also showed a gap in the updater. It skipped weighing a game's parts together if the disk had three times the game's size, which left out the peer's own files.
A tiny game on a nearly full disk then got its first part and had no room for the second, as a seed of the model of installs found. The shortcut now counts those files.
