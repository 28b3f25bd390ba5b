//! Who can exchange packets with whom, and when.

use std::collections::BTreeSet;

use crate::{Action, Link, Nat, Peer, PeerIndex, Plan, Role};

/// What it takes to open a direct path between two peers' routers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Crossing {
    /// A few probes, or none.
    Punch,
    /// A scan of a symmetric NAT's ports.
    Scan,
    /// There is no direct path.
    Relay,
}

impl Peer {
    /// Whether a stranger's packets reach it.
    pub fn takes_calls(&self) -> bool {
        self.nat == Nat::None || self.port_mapping.is_some()
    }

    /// How it meets `other`, as `docs/guide/networks.md` says, if both have UDP.
    pub fn crossing_to(&self, other: &Self) -> Crossing {
        let one_router = self.address.is_some() && self.address == other.address;
        if self.takes_calls() || other.takes_calls() || one_router || (self.ipv6 && other.ipv6) {
            return Crossing::Punch;
        }
        match (self.nat, other.nat) {
            (Nat::Cone, Nat::Cone) => Crossing::Punch,
            (Nat::Symmetric, Nat::Symmetric) => Crossing::Relay,
            _ => Crossing::Scan,
        }
    }

    /// Whether it is behind a symmetric NAT with no way round. Two such peers never meet. The bound
    /// lets all other pairs trade, even some that cannot, so that it is never too kind.
    pub(crate) fn is_only_symmetric(&self) -> bool {
        self.nat == Nat::Symmetric && self.port_mapping.is_none() && !self.ipv6
    }
}

impl Plan {
    /// The keys in use that need a router in front of the peer.
    pub fn router_keys(&self) -> Vec<&'static str> {
        let any = |has: fn(&Peer) -> bool| self.peers.iter().any(has);
        let keys = [
            ("port_mapping", any(|peer| peer.port_mapping.is_some())),
            ("ipv6", any(|peer| peer.ipv6)),
            ("udp_blocked", any(|peer| peer.udp_blocked)),
            ("line", any(|peer| !peer.line.is_clean())),
        ];
        keys.into_iter().filter_map(|(key, is_used)| is_used.then_some(key)).collect()
    }

    /// Whether no cut separates `a` from `b` at that time, whatever their NATs.
    pub fn uncut(&self, a: PeerIndex, b: PeerIndex, at_us: u64) -> bool {
        !self.cuts.iter().any(|cut| cut.active(at_us) && cut.separates(a, b))
    }

    /// Whether `a` and `b` can connect without a third party carrying their
    /// packets: no cut separates them, and they are not both behind symmetric NATs.
    pub fn reachable(&self, a: PeerIndex, b: PeerIndex, at_us: u64) -> bool {
        let symmetric = |peer: PeerIndex| self.peers[peer].is_only_symmetric();
        !(symmetric(a) && symmetric(b)) && self.uncut(a, b, at_us)
    }

    /// The delay and loss between `a` and `b`, if there is any.
    pub fn link(&self, a: PeerIndex, b: PeerIndex) -> Option<&Link> {
        self.link_between(&self.peers[a].site, &self.peers[b].site)
    }

    /// The same for two sites.
    pub fn link_between(&self, a: &String, b: &String) -> Option<&Link> {
        self.links.iter().find(|link| {
            let [x, y] = &link.sites;
            (x, y) == (a, b) || (x, y) == (b, a)
        })
    }

    /// Whether there is a moment, from its arrival on, at which `peer` can
    /// reach no running origin.
    pub fn loses_all_origins(&self, peer: PeerIndex) -> bool {
        let is_origin = |i: PeerIndex| self.peers[i].role == Role::Origin;
        let mut running = BTreeSet::new();
        self.steps.chunk_by(|a, b| a.at_us == b.at_us).any(|instant| {
            for step in instant {
                match step.action {
                    Action::Start(i) | Action::Resume(i) if is_origin(i) => _ = running.insert(i),
                    Action::Stop(i, _) | Action::Pause(i) | Action::Freeze(i) => {
                        running.remove(&i);
                    }
                    _ => {}
                }
            }
            let at_us = instant[0].at_us;
            at_us >= self.peers[peer].arrive_us
                && !running.iter().any(|&origin| self.uncut(peer, origin, at_us))
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::{Crossing, Plan, example, micros};

    fn plan(rest: &str) -> Plan {
        Plan::draw(&example(rest).parse().unwrap())
    }

    #[test]
    fn a_partition_leaves_each_side_whole_and_heals() {
        let plan = plan("[[fault]]\nat_s = 5\nfor_s = 5\nkind = 'partition'\ngroup = 'home'");
        for (at_s, joined) in [(4.9, true), (5.0, false), (9.9, false), (10.0, true)] {
            assert_eq!(plan.reachable(0, 1, micros(at_s)), joined);
            assert_eq!(plan.reachable(1, 0, micros(at_s)), joined);
            assert!(plan.reachable(1, 2, micros(at_s)));
        }
        assert!(plan.loses_all_origins(1));
    }

    #[test]
    fn an_unlink_cuts_only_its_victims_from_one_group() {
        let plan = plan(
            "[[fault]]\nat_s = 0\nkind = 'unlink'\ngroup = 'home'\ncount = 1\nfrom = 'origin'",
        );
        let victim = *plan.cuts[0].side.first().unwrap();
        for player in 1..=10 {
            assert_eq!(plan.reachable(0, player, 0), player != victim);
            assert_eq!(plan.loses_all_origins(player), player == victim);
            assert!(plan.reachable(victim, player, 0));
        }
    }

    #[test]
    fn a_mapped_port_helps_by_itself_and_ipv6_only_if_both_have_it() {
        let peer = |keys: &str| plan(keys).peers[1].clone();
        let (cone, carrier) = (peer("nat = 'cone'"), peer("nat = 'symmetric'"));
        let mapped = peer("nat = 'cone'\nport_mapping = 'pcp'");
        let ipv6 = peer("nat = 'symmetric'\nipv6 = true");
        let crossings = [&cone, &mapped, &ipv6].map(|other| carrier.crossing_to(other));
        assert_eq!(crossings, [Crossing::Scan, Crossing::Punch, Crossing::Relay]);
        assert_eq!(ipv6.crossing_to(&ipv6), Crossing::Punch);
    }

    #[test]
    fn symmetric_nats_never_meet() {
        let plan = plan("nat = 'symmetric'");
        assert!(plan.reachable(0, 1, 0) && plan.uncut(1, 2, 0) && !plan.reachable(1, 2, 0));
    }
}
