//! True suspects against throwaway keys must not keep a forwarder's real ones from a holder.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::Message;

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

const INJECTOR: Name = 50;

/// Two real nodes. The forwarder knows the holder as ORIGIN, and the holder knows it as TAKER.
struct Pair {
    forwarder: Rig,
    holder: Rig,
}

impl Pair {
    fn new() -> Self {
        let mut forwarder = keyed_player(1);
        forwarder.say(ORIGIN, Message::HaveAll);
        let mut holder = Rig::new(&Launch::of_generations(1), Role::Seeder);
        holder.link(TAKER);
        holder.referee.guilty.extend((INJECTOR..200).map(id));
        Self { forwarder, holder }
    }

    /// Delivers all evidence between the two, with no delay.
    fn pump(&mut self) {
        let evidence = |it: &Message| {
            use Message::*;
            matches!(
                it,
                Inquiry { .. }
                    | WrongChunk { .. }
                    | Excerpt(_)
                    | Suspect(_)
                    | Proof(_)
                    | UrgentProof(_)
                    | HaveProofs(_)
                    | GetProofs(_)
                    | HaveSuspect(_)
                    | GetSuspect(_)
            )
            .then(|| it.clone())
        };
        loop {
            let (up, down) =
                (self.forwarder.take(ORIGIN, evidence), self.holder.take(TAKER, evidence));
            if up.is_empty() && down.is_empty() {
                return;
            }
            up.into_iter().for_each(|it| self.holder.say(TAKER, it));
            down.into_iter().for_each(|it| self.forwarder.say(ORIGIN, it));
        }
    }

    fn tenth(&mut self) {
        self.pump();
        self.forwarder.wait(INTERVAL / 10);
        self.holder.wait(INTERVAL / 10);
        for stamp in self.forwarder.stamp_seals(ORIGIN) {
            self.forwarder.say(ORIGIN, stamp);
        }
        self.pump();
    }

    /// Tenths of an interval from a bad block at the forwarder to the expulsion there.
    fn tenths_from_injection(&mut self, before_first_key: impl Fn(&mut Self)) -> u32 {
        self.forwarder.link_holder(INJECTOR);
        assert_eq!(self.forwarder.upload(INJECTOR, 1, Flaw::Bit(0)), 1);
        let mut tenths = 0;
        while !self.forwarder.has_expelled(INJECTOR) && tenths < 200 {
            self.tenth();
            tenths += 1;
            if tenths == 10 {
                before_first_key(self);
            }
            if tenths % 10 == 0 {
                let key = self.forwarder.disclose();
                self.forwarder.say(ORIGIN, key);
            }
            self.forwarder.serve_pages(ORIGIN);
        }
        tenths
    }

    fn accuse(&mut self, accuser: Name, signer: Name) {
        let block = self.forwarder.mix(signer, 0, Flaw::Bit(0));
        let suspect = self.forwarder.launch.suspect(signer, block, false);
        self.forwarder.say(accuser, Message::Suspect(Box::new(suspect)));
    }
}

/// Tenths of an interval from an honest child's first true suspect to the conviction.
fn tenths_to_convict(decoys: Name) -> u32 {
    let mut pair = Pair::new();
    pair.forwarder.link(ATTACKER);
    pair.forwarder.link(HONEST);
    // One burst, within a round trip to the holder. The attacker then leaves.
    (100..100 + decoys).for_each(|decoy| pair.accuse(ATTACKER, decoy));
    pair.forwarder.hang_up(ATTACKER);
    // The decoys' cases lapse.
    (0..25).for_each(|_| pair.tenth());
    for tenths in 0..200 {
        if pair.holder.has_expelled(INJECTOR) {
            return tenths;
        }
        if tenths % 5 == 0 {
            pair.accuse(HONEST, INJECTOR);
        }
        pair.tenth();
    }
    u32::MAX
}

#[test]
fn a_forwarded_suspect_convicts_at_once() {
    assert!(tenths_to_convict(0) <= 2);
    assert!(tenths_to_convict(16) <= 2);
}

#[test]
fn decoy_suspects_do_not_make_a_holder_deaf_to_an_honest_forwarder() {
    let tenths = tenths_to_convict(24);
    assert!(tenths <= 10, "the injector was convicted after {tenths} tenths of an interval");
}

#[test]
fn nor_do_they_delay_the_forwarders_own_case() {
    for decoys in [0, 24] {
        let mut pair = Pair::new();
        pair.forwarder.link(ATTACKER);
        (100..100 + decoys).for_each(|decoy| pair.accuse(ATTACKER, decoy));
        pair.forwarder.hang_up(ATTACKER);
        (0..25).for_each(|_| pair.tenth());
        let tenths = pair.tenths_from_injection(|_| {});
        assert!(tenths <= 20, "{decoys} decoys: {tenths} tenths from injection");
    }
}

/// Just before the key, a colluder accuses `first` and then decoys.
fn own_case_after_burst(first: Option<Name>, decoys: Name) -> u32 {
    let mut pair = Pair::new();
    pair.forwarder.link(ATTACKER);
    pair.tenths_from_injection(|pair| {
        first.into_iter().chain(100..100 + decoys).for_each(|it| pair.accuse(ATTACKER, it));
        pair.pump();
    })
}

#[test]
fn a_burst_just_before_the_key_does_not_save_an_injector() {
    let bursts = [(None, 0), (None, 16), (None, 24), (Some(INJECTOR), 16), (Some(INJECTOR), 23)];
    let tenths = bursts.map(|(first, decoys)| own_case_after_burst(first, decoys));
    assert!(tenths.iter().all(|&it| it <= 20), "{tenths:?}");
}
