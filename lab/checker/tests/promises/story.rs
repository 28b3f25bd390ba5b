//! The launch that every test starts from, and the steps that it is made of.

use patchswarm_protocol::{Arrival, BlockId, Event, Fault, Gate, Kept, Verdict};
use patchswarm_scenario::PeerIndex;
use patchswarm_scenario::timeline::Moment;
use patchswarm_trust::Digest;

use crate::launch::{ANN, BOB, EVE, HONEST, Launch, ORIGIN, SEEDER, id};

impl Launch {
    /// Ann gets two good blocks from the origin and, at 0.5 s, a bad one from Eve. She passes a
    /// mix of the good ones to Bob, everyone expels Eve, and both players save.
    pub(crate) fn clean() -> Self {
        let mut launch = Self::peaceful();
        launch.inject(ANN, 0.5, 2);
        launch.check(ANN, 1.02, 2, launch.mac(1), Verdict::Fail);
        let fault = Some(Fault::FailedCheck);
        launch.say(ANN, 1.02, Event::Unlinked { peer: id(EVE), fault, banned_ms: 5000 });
        launch.all_expel([1.2, 1.3, 1.4, 1.5]);
        launch
    }

    /// The same without Eve's block.
    pub(crate) fn peaceful() -> Self {
        let mut launch = Self::empty();
        (ORIGIN..=EVE).for_each(|peer| launch.start(peer, 0.0));
        launch.say(ORIGIN, 0.0, Event::Whole { generation: 0 });
        launch.say(SEEDER, 0.0, Event::Whole { generation: 0 });
        for index in 1..=2 {
            let (chain, secret) = (launch.chain.id(), launch.secret(index));
            launch.say(ORIGIN, index.into(), Event::Disclose { chain, index, secret });
            launch.say(ANN, f64::from(index) + 0.01, Event::AcceptKey { chain, index, secret });
        }
        for (arrival, weights) in [(0, [1, 2]), (1, [0, 1])] {
            launch.transfer((ORIGIN, &[]), (ANN, arrival), 0.2, launch.good(&weights));
            launch.check(ANN, 1.02, arrival, launch.mac(1), Verdict::Pass);
        }
        launch.transfer((ANN, &[0, 1]), (BOB, 0), 1.2, launch.good(&[1, 3]));
        launch.check(BOB, 2.02, 0, launch.mac(2), Verdict::Pass);
        launch.transfer((SEEDER, &[]), (BOB, 1), 7.0, launch.good(&[9]));
        launch.check(BOB, 7.1, 1, Gate::Hash, Verdict::Pass);
        for (player, time) in [(ANN, 8.0), (BOB, 9.0)] {
            launch.save(player, time, true);
            launch.look(player, 10.0, Moment::End, Some(true));
        }
        launch
    }

    /// Eve's block reaches Ann at 3 s, and nobody has done anything about it.
    pub(crate) fn ignored() -> Self {
        let mut launch = Self::peaceful();
        launch.inject(ANN, 3.0, 2);
        launch
    }

    pub(crate) fn secret(&self, index: u32) -> Digest {
        Digest(self.chain.key(index).release().secret)
    }

    pub(crate) fn mac(&self, index: u32) -> Gate {
        Gate::Mac { chain: self.chain.id(), index }
    }

    /// A block that arrives at `time`, having left a little earlier.
    pub(crate) fn transfer(
        &mut self,
        (from, inputs): (PeerIndex, &[Arrival]),
        (to, arrival): (PeerIndex, Arrival),
        time: f64,
        block: BlockId,
    ) {
        let (peer, generation) = (id(from), block.generation);
        self.say(to, time - 0.15, Event::Asked { peer, generation, blocks: 1 });
        let blocks = vec![block.clone()];
        self.say(from, time - 0.1, Event::Send { to: id(to), inputs: inputs.to_vec(), blocks });
        self.say(
            to,
            time + 0.005,
            Event::Recv { from: id(from), arrival, age_us: 5000, block, kept: Kept::Slot },
        );
    }

    pub(crate) fn inject(&mut self, victim: PeerIndex, time: f64, arrival: Arrival) {
        self.transfer((EVE, &[]), (victim, arrival), time, self.bad(EVE, &[0, 0, 1]).0);
    }

    pub(crate) fn check(
        &mut self,
        peer: PeerIndex,
        time: f64,
        n: u64,
        gate: Gate,
        verdict: Verdict,
    ) {
        self.say(peer, time, Event::Check { arrivals: vec![n], gate, verdict });
    }

    /// Expels `culprit` and keeps a proof that verifies.
    pub(crate) fn expel(&mut self, peer: PeerIndex, time: f64, culprit: PeerIndex) {
        self.say(peer, time, Event::Expelled { culprit: id(culprit) });
        let (_, proof) = self.bad(culprit, &[0, 0, 1]);
        self.records[peer].proofs.push(proof);
    }

    /// The origin, the seeder, Ann and Bob expel Eve at these times.
    pub(crate) fn all_expel(&mut self, times: [f64; 4]) {
        HONEST.into_iter().zip(times).for_each(|(peer, time)| self.expel(peer, time, EVE));
    }

    pub(crate) fn erase_proofs(&mut self, peer: PeerIndex) {
        let record = &mut self.records[peer];
        record.erased_proofs.append(&mut record.proofs);
    }

    /// Moves a peer's expulsion of Eve.
    pub(crate) fn expel_later(&mut self, peer: PeerIndex, time: f64) {
        self.unsay(peer, |event| matches!(event, Event::Expelled { .. }));
        self.expel(peer, time, EVE);
    }

    pub(crate) fn save(&mut self, player: PeerIndex, time: f64, right: bool) {
        self.say(player, time, Event::Saved { received_bytes: self.plan.patch_bytes * 5 / 4 });
        self.look(player, time + 0.01, Moment::Saved, Some(right));
    }
}
