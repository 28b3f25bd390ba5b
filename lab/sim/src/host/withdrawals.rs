//! Brings the plan's withdrawals and ledgers to a peer, and writes down for the checker what goes into its
//! process and what comes out.

use patchswarm_protocol::statements::{Answer, Heard};
use patchswarm_protocol::wire::{Message, StampReply};
use patchswarm_protocol::{Input, LinkId, Output};
use patchswarm_scenario::timeline::{Event, Seen};
use patchswarm_scenario::{PeerIndex, Plan, Role};
use patchswarm_trust::{ChangeId, Ledger, LedgerHead, LedgerId};

use super::Host;
use super::pending::Watch;
use super::process::Process;
use crate::time::{Agenda, MICROSECOND, Nanos, SECOND, nanos};

/// The publisher hangs up after this long, and calls again unless it has its receipt.
const CALL_TIME: Nanos = SECOND;

/// A liar stays for this long, and never sends the ledger that it has announced.
const LIARS_STAY: Nanos = 10 * SECOND;

/// The calls that a host is to get from the publisher, and from forgers.
pub(super) struct Visits {
    agenda: Agenda<Visit>,
    /// The publisher's, while it waits for a receipt.
    link: Option<LinkId>,
    has_synced: bool,
    /// Whether the checker needs to hear of all this.
    is_watched: bool,
}

enum Visit {
    Forger,
    /// Announces a ledger that does not exist, and a forged withdrawal that would need it.
    Liar,
    HangUp(LinkId),
    /// Brings the withdrawal to the node. Says whether the publisher is trying again.
    Publisher(bool),
    /// Brings the ledger with this number to the keeper.
    Desk(u32),
}

impl Visits {
    pub(super) fn new(plan: &Plan, host: PeerIndex) -> Self {
        let (mut agenda, peer) = (Agenda::new(), &plan.peers[host]);
        let place = || plan.origins().position(|origin| origin == host);
        let is_told = |origins: Option<usize>| {
            peer.role == Role::Origin && origins.is_none_or(|it| place() < Some(it))
        };
        for withdrawal in &plan.withdrawals {
            let at = nanos(withdrawal.at_s);
            if withdrawal.forged {
                agenda.add(at, Visit::Forger);
                agenda.add(at + MICROSECOND, Visit::Liar);
            } else if is_told(withdrawal.origins) {
                agenda.add(at, Visit::Publisher(false));
            }
        }
        for (number, ledger) in
            (1..).zip(plan.later_ledgers()).filter(|(_, it)| is_told(it.origins))
        {
            agenda.add(ledger.at_us * MICROSECOND, Visit::Desk(number));
        }
        let is_changed = plan.channel || !plan.withdrawals.is_empty() || !plan.changes.is_empty();
        let is_keeping = || peer.role == Role::Origin && plan.has_ledger();
        let is_watched = peer.honest() && (peer.commits || is_changed || is_keeping());
        Self { agenda, link: None, has_synced: false, is_watched }
    }

    pub(super) fn next_at(&self) -> Nanos {
        self.agenda.next_at()
    }
}

impl Host {
    /// Like a challenge, the call meets nothing on its way.
    pub(super) fn visit(&mut self) {
        let Some((_, visit)) = self.visits.agenda.pop() else { return };
        let publisher = &self.launch.publisher;
        // The network never gives out a number this high, and no challenge has it.
        let (link, peer) = (LinkId(u64::MAX / 2 - self.now), publisher.stranger.id());
        let call = |statement| {
            let linked = Input::Linked { link, peer, seen_at: None, dialled: false };
            [linked, Input::Message(link, Message::Statement(Box::new(statement)))]
        };
        let is_running = self.process.as_ref().is_some_and(|process| process.halt.is_none());
        let mut inputs = Vec::new();
        match visit {
            Visit::Forger => inputs
                .extend(call(publisher.forgery.clone()).into_iter().chain([Input::Closed(link)])),
            Visit::Liar => {
                let (id, change, len) =
                    (LedgerId([1; 16]), ChangeId([1; 16]), Ledger::LEN_MAX as u32);
                let head =
                    Message::LedgerHead(LedgerHead { id, change, renewed_ms: 0, len }.into());
                let [linked, forgery] = call(publisher.forgery.clone());
                inputs.extend([linked, Input::Message(link, head), forgery]);
                self.visits.agenda.add(self.now + LIARS_STAY, Visit::HangUp(link));
            }
            Visit::HangUp(link) => inputs.push(Input::Closed(link)),
            Visit::Desk(number) => return self.visit_desk(number),
            Visit::Publisher(is_again) => {
                inputs.extend(self.visits.link.take().map(Input::Closed));
                self.visits.has_synced &= is_again;
                if !self.visits.has_synced {
                    self.visits.agenda.add(self.now + CALL_TIME, Visit::Publisher(true));
                    self.visits.link = is_running.then_some(link);
                    inputs.extend(
                        call(publisher.withdrawal.clone()).into_iter().filter(|_| is_running),
                    );
                }
            }
        }
        match &mut self.process {
            Some(_) if is_running => self.give(inputs),
            Some(halted) => halted.net.inputs.extend(inputs),
            None => {}
        }
    }

    /// The publisher calls again until it has its receipt.
    fn visit_desk(&mut self, number: u32) {
        let mut process = self.process.take_if(|it| it.halt.is_none());
        if !process.as_mut().is_some_and(|it| self.call_desk(it, number)) {
            self.visits.agenda.add(self.now + CALL_TIME, Visit::Desk(number));
        }
        self.process = process.or(self.process.take());
    }

    /// An attacker that has turned wants the patch installed, so it takes no withdrawal and no later
    /// ledger, and goes on serving.
    pub(super) fn hides(&self, input: &Input) -> bool {
        matches!(
            input,
            Input::Message(_, Message::Statement(_) | Message::LedgerHead(_))
                | Input::StatementsOf(_, Heard::Answer(_, Answer::File { .. }))
        ) && self.peer().attack.is_some_and(|attack| attack.from_us * MICROSECOND <= self.now)
    }

    pub(super) fn see(&mut self, seen: Seen) {
        if self.visits.is_watched {
            self.witness(Event::Statements { seen });
        }
    }

    pub(super) fn see_held(&mut self, ledger: Option<&Ledger>) {
        if let Some(number) = ledger.and_then(|it| self.launch.publisher.number_of(it.mark())) {
            self.see(Seen::Holds(number));
        }
    }

    pub(super) fn note_heard(&mut self, process: &mut Process) {
        if !std::mem::replace(&mut process.statements.watch.has_heard, true) {
            self.see(Seen::Heard);
        }
    }

    pub(super) fn watch_input(&mut self, process: &mut Process, input: &Input) {
        match input {
            _ if !self.visits.is_watched => {}
            Input::Message(_, Message::Statement(it))
                if **it == self.launch.publisher.withdrawal =>
            {
                self.note_heard(process);
            }
            Input::StatementsOf(_, Heard::Keeper { memory, .. }) => {
                self.see_held(memory.ledger());
                if memory.withdrawal(self.launch.manifest.id()).is_some() {
                    self.note_heard(process);
                }
            }
            Input::Message(_, Message::Stamp(reply)) => self.watch_stamp(process, reply),
            _ => {}
        }
    }

    /// A stamp is a confirmation if it speaks for its own origin.
    fn watch_stamp(&mut self, process: &Process, StampReply { seal, path, stamp }: &StampReply) {
        if let Some(sent_at) = process.statements.watch.seals.get(seal)
            && stamp.verify(&self.launch.manifest, seal, path).is_ok()
            && let Some(word) = process.program.node().and_then(|it| stamp.word.on(it.lead()))
            && word.speaks_for >> stamp.chain.origin & 1 == 1
        {
            let origin = Some(self.launch.map.origin_host(stamp.chain.origin));
            let ledger = stamp.word.ledger.and_then(|it| self.launch.publisher.number_of(it));
            let age_us = self.now / MICROSECOND - sent_at / MICROSECOND;
            self.see(Seen::Confirmation { origin, ledger, age_us });
        }
    }

    pub(super) fn watch_output(&mut self, process: &mut Process, output: &Output) {
        let Watch { has_heard, seals, .. } = &mut process.statements.watch;
        match output {
            _ if !self.visits.is_watched => {}
            Output::Send(link, Message::Receipt) if self.visits.link == Some(*link) => {
                self.visits.has_synced = true;
                self.see(Seen::Synced);
            }
            Output::Send(_, Message::Statement(_) | Message::Receipt) => {}
            Output::Send(
                _,
                Message::LedgerHead(_) | Message::GetLedger { .. } | Message::LedgerPart(_),
            ) => {}
            Output::Send(..) | Output::SendProof(..) | Output::SendUrgentProof(..)
                if *has_heard =>
            {
                self.see(Seen::Spoke);
            }
            Output::Dial(..) | Output::DialOrigin(_) if *has_heard => self.see(Seen::Dialled),
            Output::Send(_, Message::Seal(seal)) => _ = seals.entry(*seal).or_insert(self.now),
            _ => {}
        }
    }
}
