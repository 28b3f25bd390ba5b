# Players whose only source was one slow line missed the random launches' deadline

Found as thin-source. Severity S3. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** Eight random launches, about one in 1,600, ended with players that had not saved.

**Cause.** Seven of them have many players behind NATs that reach no origin or seeder. Nobody introduced them to each other, so a slow public player sent each of them a whole copy. The eighth, seed 908269,
has no cut: returning attackers take most of one slow origin, which is [another bug](returning-attackers-crowd-out-blocks.md).

**Fix.** While no origin answers it, a player registers with up to four public players that it has dialled, as it does with seeders, and they put its calls through (`crates/net/src/nat/stand_ins.rs`). A player's permit is
trusted no more than a seeder's: it allows no scan, names one address, and is one of 16 in 30 s. It allows no relay either. The simulator models this. Seeds 2004827, 3004884, 5007684, 5203089, 6009546, 7002316 and 7401954 now hold.

**Test.** `with_no_seeder_either_a_public_player_introduces_those_behind_cones` in `crates/net/tests/links/nat.rs`, and `players_behind_one_slow_relay_finish_by_the_deadline` in `lab/sim/tests/launches.rs`.

**Cost.** Every player answers the signals of a rendezvous, for up to 1,024 registered peers. A player behind a symmetric NAT still needs a whole copy from public peers, since to meet another takes a scan,
and a scan on a player's word could be aimed at a third party.

**Independent check.** Read only. A player's `Busy` needs no reply from the callee, so it may outrun a seeder's offer of a relay and end that call, which was not tried.
