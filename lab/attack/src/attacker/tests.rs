//! An attacker against one scripted victim, which takes every offer and never objects.

use std::sync::Arc;

use std::time::Duration;

use patchswarm_protocol::wire::{CloseReason, Request};
use patchswarm_trust::{Block, Proof};

use super::*;
use crate::fixture::{Launch, VICTIM};
use crate::patch::Patch;

const STEP: Duration = Duration::from_millis(10);

struct Duel {
    launch: Launch,
    attacker: Attacker,
    patch: Patch,
    id: PeerId,
    now: Now,
    /// Blocks that the victim has had, each with its time and whether it was bad.
    blocks: Vec<(Time, bool)>,
}

impl Duel {
    fn new(kind: AttackKind, from_s: u64, per_s: Option<f64>) -> Self {
        let mut launch = Launch::new(256);
        let from = Time::from_start(Duration::from_secs(from_s));
        let (plot, settings) = (Plot { from, per_s, ..launch.plot(kind) }, launch.settings());
        let (id, now) = (settings.identity.id(), Now::default());
        let patch = Patch::new(plot.patch.clone(), launch.manifest.layout());
        let mut attacker = Attacker::new(settings, now, plot);
        let Settings { identity, ticket, .. } = launch.settings();
        let peer = identity.id();
        attacker.handle(now, Input::Linked { link: VICTIM, peer, seen_at: None, dialled: false });
        let hello =
            Message::Hello(Hello { ticket, seeder: false, isolated: false, ..Hello::default() });
        attacker.handle(now, Input::Message(VICTIM, hello));
        Self { launch, attacker, patch, id, now, blocks: Vec::new() }
    }

    fn tell(&mut self, message: Message) {
        self.attacker.handle(self.now, Input::Message(VICTIM, message));
    }

    fn ask(&mut self, blocks: u8) {
        self.tell(Message::Request(Request { generation: 0, blocks, gaps: Vec::new() }));
    }

    /// What the attacker says in one step is answered in the next, and a key comes every second.
    fn run(&mut self, seconds: u32) {
        for index in 1..=seconds {
            self.tell(Message::Key(self.launch.chain.key(index).release()));
            for _ in 0..100 {
                self.now.monotonic = self.now.monotonic + STEP;
                self.attacker.handle(self.now, Input::Woke);
                for output in std::iter::from_fn(|| self.attacker.poll()).collect::<Vec<_>>() {
                    self.answer(output);
                }
            }
        }
    }

    fn answer(&mut self, output: Output) {
        match output {
            Output::Send(_, Message::HaveAll) => self.ask(8),
            Output::Send(_, Message::Shortfall { blocks, .. }) => self.ask(blocks),
            Output::Send(_, Message::Block(block)) => {
                let is_bad = self.is_bad(&block);
                self.blocks.push((self.now.monotonic, is_bad));
                self.attacker.handle(self.now, Input::BlockLeft(VICTIM));
                self.ask(1);
            }
            _ => {}
        }
    }

    fn is_bad(&mut self, block: &Block) -> bool {
        let header = self.attacker.stage.header(&self.id, block).unwrap();
        let bytes = self.patch.generation(block.generation);
        Proof::build(&self.launch.manifest, &header, &block.payload, bytes).is_some()
    }

    fn bad_times(&self) -> Vec<Duration> {
        self.blocks.iter().filter(|(_, is_bad)| *is_bad).map(|(at, _)| at.since_start()).collect()
    }
}

#[test]
fn injectors_wait_for_their_time_and_then_keep_their_rate_among_good_blocks() {
    for kind in [AttackKind::Corrupt, AttackKind::WrongCoefficients, AttackKind::StaleKey] {
        let mut duel = Duel::new(kind, 2, Some(3.0));
        duel.run(42);
        let bad = duel.bad_times();
        assert!(bad[0] >= Duration::from_secs(2), "{kind}");
        // Forty seconds' worth, but for turns that still wait for an interval's edge.
        assert!((114..=122).contains(&bad.len()), "{kind} sent {}", bad.len());
        assert!(duel.blocks.len() > bad.len(), "{kind}");
    }
}

#[test]
fn forgeries_come_at_both_edges_of_the_interval_and_never_between() {
    let mut duel = Duel::new(AttackKind::StaleKey, 0, Some(1.0));
    duel.run(30);
    let phases: Vec<u32> = duel.bad_times().iter().map(Duration::subsec_millis).collect();
    assert!(phases.iter().all(|phase| !(130..900).contains(phase)), "{phases:?}");
    assert!(phases.iter().any(|&phase| phase < 130) && phases.iter().any(|&phase| phase >= 900));
}

#[test]
fn attacks_that_leave_no_proof_sign_nothing_wrong() {
    for kind in [AttackKind::Useless, AttackKind::Withhold, AttackKind::Eclipse] {
        let mut duel = Duel::new(kind, 0, Some(2.0));
        duel.run(10);
        assert!(duel.bad_times().is_empty() && !duel.attacker.deeds().is_empty(), "{kind}");
    }
}

#[test]
fn only_rejoin_gives_up_its_identity() {
    for (kind, gives_up) in [(AttackKind::Rejoin, true), (AttackKind::Corrupt, false)] {
        let mut duel = Duel::new(kind, 0, None);
        assert!(!duel.attacker.wants_new_identity());
        duel.tell(Message::Goodbye(CloseReason::Expelled));
        assert_eq!(duel.attacker.wants_new_identity(), gives_up);
    }
}

#[test]
fn a_true_proof_against_a_colluder_is_neither_kept_nor_passed_on() {
    for is_colluder in [true, false] {
        let mut duel = Duel::new(AttackKind::Corrupt, 100, None);
        let Settings { identity: culprit, ticket, .. } = duel.launch.settings();
        if is_colluder {
            duel.attacker.stage.coven.share(Note::Member(culprit.id()));
        }
        let manifest = duel.launch.manifest.clone();
        let (block, header) =
            Block::sign(&manifest, &culprit, 0, Default::default(), vec![1; 256].into());
        let header = header.with_ticket(ticket.map(Arc::new));
        let conviction = Proof::build(&manifest, &header, &block.payload, duel.patch.generation(0));
        duel.tell(Message::Proof(Box::new(conviction.unwrap().proof().clone())));
        assert_eq!(duel.attacker.node().has_expelled(&culprit.id()), !is_colluder);
    }
}
