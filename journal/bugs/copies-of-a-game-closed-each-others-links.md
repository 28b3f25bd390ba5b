# Two copies of one game closed each other's links, and crawled

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** A game's folder was copied, and both copies were updated at once. After 100 s they had 8 to 20 MiB of 32, and four copies had 3 to
8. Without the state folder they took 15 s.

**Cause.** The identity lies inside the game and was copied with it. A peer keeps one link for a key, the newer.

**Fix.** Such a state folder notes its computer's name and its path. Found elsewhere, it makes a new identity, both when its key is asked for and when
an update starts without a ticket for the old one. A folder that an older program has used has no such note, so on an open patch it becomes a new peer
once; a second tester found that gap.

**Test.** `a_copy_of_a_game_is_another_peer_and_the_game_itself_stays_the_same` in `crates/cli/tests/commands/updates.rs`.

**Cost.** A game that is merely moved, or whose computer is renamed, also becomes a new peer, and its launcher must ask for a new ticket. Clones with
the same name and path, or that are given the same ticket, are still one peer. So are copies with tickets that an older program installed.
A seeder's state folder is no part of a game, and is not looked at in this way: its ticket names its key, and it may well be moved. A tester ran two seeders on copies of one, and they closed each other's links about four times a second.
No page promised otherwise, and [the operator's guide](../../docs/guide/deploying.md#systemd) now warns of it.

**Independent check.** An independent tester updated two copies at once in 14 s, and a game that was copied and moved in mid-download resumed as two new peers. But
copies of a game that was installed before this fix keep one identity at every later update (3 of 3).
After the second fix, two copies of such a game on an open patch became two peers and stayed so, also when their keys were asked for first, or an update with nothing to do came first (3 pairs of 3).
