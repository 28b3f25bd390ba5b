//! How honest peers treated each other: promises 3a to 3e, and 2b as the receivers saw it.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_scenario::PeerIndex;

use super::{Swarm, judge_each};
use crate::Promise;
use crate::spans::{Span, Spans, Time, seconds};
use crate::summary::{Conduct, Name};
use crate::violation::Breaches;

/// The longest ban that the protocol has, in key intervals. A longer one is a lasting ban, and so
/// an expulsion without evidence.
const BAN_INTERVALS_MAX: Time = 16;

/// So are bans that keep coming: those that take up more than half of this many key intervals.
const BANS_WINDOW_INTERVALS: Time = 4 * BAN_INTERVALS_MAX;

/// Returns how many honest peers were expelled.
pub(crate) fn judge_expulsions(swarm: &Swarm, out: &mut Breaches) -> usize {
    let wronged = judge_each(&swarm.honest, out, |&(peer, summary), out| {
        let (conduct, mut wronged) = (&summary.conduct, Vec::new());
        for (name, expulsion) in conduct.expulsions.iter() {
            let time = expulsion.first();
            if is_honest_at(swarm, name, time) {
                wronged.push(name);
                let what = format!("shut out {}, who was honest", swarm.label(name));
                out.add(Promise::HonestStay, peer, time, what);
            }
        }
        for &name in conduct.proofs.iter().filter(|&&name| is_honest_at(swarm, name, swarm.end)) {
            let what = format!("holds a valid proof against honest {}", swarm.label(name));
            out.add(Promise::NoProofFrames, peer, swarm.end, what);
        }
        judge_bans(swarm, peer, conduct, out);
        wronged
    });
    BTreeSet::from_iter(wronged.into_iter().flatten()).len()
}

/// Compares each honest receiver's account with its honest sender's, wherever the two ran.
/// Returns how many bad blocks honest peers sent, by whichever account has more.
pub(crate) fn judge_transfers(swarm: &Swarm, out: &mut Breaches) -> u64 {
    let mut bad_from = BTreeMap::<PeerIndex, u64>::new();
    for (receiver, peer) in swarm.honest() {
        for (&name, got) in &peer.conduct.neighbours {
            let Some(sender) = swarm.honest_owner(name) else { continue };
            let receiver_name = &swarm.plan.peers[receiver].name;
            if let Some(time) = got.first_bad {
                *bad_from.entry(sender).or_default() += u64::from(got.received_bad);
                let what = format!("{receiver_name} received a bad block from it");
                out.add(Promise::SendsOnlyGood, sender, time, what);
            }
            // Otherwise a peer could leave a request out of its record, to excuse a drop.
            if got.received_unasked > 0 {
                let (count, who) = (got.received_unasked, swarm.label(name));
                let what = format!("recorded no request for {count} blocks from honest {who}");
                out.add(Promise::Record, receiver, swarm.end, what);
            }
            let senders_view = &swarm.peers[&sender].conduct.neighbours;
            let sent = peer.life.names.iter().filter_map(|name| senders_view.get(name));
            let (sent, received) = (sent.map(|gave| gave.sent).sum::<u32>(), got.received);
            if received > sent {
                let what = format!("recorded {sent} blocks to {receiver_name}, who got {received}");
                out.add(Promise::Record, sender, swarm.end, what);
            }
        }
    }
    let seen_from = |sender| bad_from.get(&sender).copied().unwrap_or(0);
    swarm.honest().map(|(index, peer)| peer.conduct.blocks.sent_bad.max(seen_from(index))).sum()
}

fn judge_bans(swarm: &Swarm, peer: PeerIndex, conduct: &Conduct, out: &mut Breaches) {
    let (longest, window) =
        (BAN_INTERVALS_MAX * swarm.key_interval(), BANS_WINDOW_INTERVALS * swarm.key_interval());
    for (&name, dealings) in &conduct.neighbours {
        let on_honest = dealings.bans.iter().filter(|ban| is_honest_at(swarm, name, ban.from));
        let banned: Spans = on_honest.clone().copied().collect();
        for ban in on_honest {
            let in_all = banned.total_within(Span::new(ban.until - window, ban.until));
            let how_long = match ban.len() {
                len if len > longest => format!("{} s", seconds(len)),
                _ if in_all > window / 2 => {
                    format!("{} s in {} s", seconds(in_all), seconds(window))
                }
                _ => continue,
            };
            let what = format!("banned honest {} for {how_long}", swarm.label(name));
            out.add(Promise::BansLapse, peer, ban.from, what);
        }
    }
}

/// An attacker that has not yet turned counts as honest (3d).
fn is_honest_at(swarm: &Swarm, name: Name, time: Time) -> bool {
    swarm.honest_owner(name).is_some()
        || swarm.attack_of(name).is_some_and(|attack| time < attack.from_us as Time)
}
