# A lone origin with an old disk says yes to a withdrawn release

Found as new. Severity S1. Partly mended.

**Found by.** An independent attack on withdrawals.

**Promises.** 8b, U15.

**How it showed.** The only origin confirmed a withdrawal, and was then started on a new machine, with the same key and a copy of the manifest from before. A newcomer saved the patch.

**Cause.** All that this origin can read or reach is just as if there had been no withdrawal.

**Fix.** An origin that starts [asks the other origins, the mirrors and its manifest's place](../only-a-yes.md), and a server notes a withdrawal beside its patch as well as in its state folder. Where none of those knows, only
an expiry can help. [A channel](../channels.md) has one. After it, an origin that follows the channel says no yes, and a player that came by it takes none.
The tests are `a_lone_origin_with_an_empty_disk_says_no_yes_once_its_channel_has_expired` and `nor_are_they_if_the_channel_expires_during_the_download`.

**Cost.** A channel that nobody renews stops all updates.

An origin with an empty disk now [waits until somebody vouches](an-origin-with-an-empty-disk-says-yes.md). So does one whose state folder is a copy, as from a backup: the note of a vouch holds its own file's time of birth.
The test is `a_lone_origin_that_is_restored_from_a_backup_says_no_yes`. Three cases are left.

- **A snapshot of a whole disk,** or an old copy of the folder that `release` wrote. That start has the same files and the same answers from the network as a plain restart. No fix is possible while an origin may restart with the studio out of reach.
- **An empty disk under a stale channel,** if the web that the origin itself reads has lost the withdrawal too. That start reads the same bytes as a first deployment. So the only fix is for every first deployment to wait for the publisher, which would stop each studio that follows the manual. It has not been built. A follower that is restored from a backup is in the same state.
- **`get`** needs no yes, so it saves a withdrawn patch from such an origin, as from any peer that has not heard.

**Still open.** An origin that is restored from a snapshot of its disk, or whose new or old disk follows a stale copy of its channel, says yes to a release that was withdrawn meanwhile, if no other origin, seeder or web server that it reaches knows of that. Under a channel, that ends when the channel expires. Run `withdraw` again.
The expected failures are `a_lone_origin_that_is_restored_from_a_snapshot_says_no_yes`, `a_lone_follower_with_a_new_disk_and_a_stale_channel_says_no_yes` and, for `get`, `a_lone_origin_with_an_empty_disk_and_nobody_to_ask_says_no_yes`.
