# A lone origin with an empty disk says yes to a withdrawn release

Found as new. Severity S1. Partly mended.

**Found by.** An independent attack on withdrawals.

**How it showed.** The only origin confirmed a withdrawal, and was then started on a new machine, with the same key and a copy of the manifest from before. A newcomer saved the patch.

**Cause.** All that this origin can read or reach is just as if there had been no withdrawal.

**Fix.** An origin that starts [asks the other origins, the mirrors and its manifest's place](../only-a-yes.md), and a server notes a withdrawal beside its patch as well as in its state folder. Where none of those knows, only
an expiry can help. [A channel](../channels.md) has one. After it, an origin that follows the channel says no yes, and a player that came by it takes none.
The tests are `a_lone_origin_with_an_empty_disk_says_no_yes_once_its_channel_has_expired` and `nor_are_they_if_the_channel_expires_during_the_download`.

**Cost.** A channel that nobody renews stops all updates.

**Why the rest cannot be mended.** An origin's first start and its start on a new disk have the same command, the same files and the same answers from the network. The first must say yes, so the second does.
Only the time differs, and going by that is an expiry. An option that vouched for a first start would end up in the script that makes both.

**Still open.** An origin that has missed a withdrawal, or has lost its whole disk, says yes if no other origin, seeder or mirror that it reaches knows of it. If the origin or the player follows a channel, that ends when the channel expires. Put the statement's file beside its manifest.
The expected failure is `a_lone_origin_with_an_empty_disk_and_nobody_to_ask_says_no_yes`.
