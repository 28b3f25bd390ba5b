//! The runtime's part in the publisher's statements: the disk, the web, and the questions that go
//! before a save and a commit.

use std::sync::Arc;

use patchswarm_protocol::Input;
use patchswarm_protocol::statements::{self, Answer, Heard, Order, Place};
use patchswarm_scenario::AttackKind;
use patchswarm_scenario::timeline::{Act, Ending, Seen};
use patchswarm_trust::{Ledger, PatchId, Statement};
use rand::RngExt;

use super::Host;
use super::pending::{Due, Statements};
use super::process::Process;
use crate::time::{MICROSECOND, MILLISECOND, NEVER, Nanos, SECOND};

/// How long a statement takes to be synced.
pub(super) const SYNC_TIME: std::ops::Range<Nanos> = 5 * MILLISECOND..300 * MILLISECOND;
/// From a save to the question before the commit.
const UNPACK_TIME: std::ops::Range<Nanos> = 0..4 * SECOND;
/// A request that gets no answer fails after this long.
const FETCH_MAX: Nanos = 3 * SECOND;
/// A connection, TLS and the request.
const FETCH_ROUND_TRIPS: f64 = 3.0;

impl Host {
    pub(super) fn ask(&mut self, process: &mut Process, act: Act) {
        self.see(Seen::Question(act));
        process.statements.question = Some(act);
        let act = if act == Act::Save { statements::Act::Save } else { statements::Act::Commit };
        let lead = process.program.node().expect("only a node saves").lead();
        process.net.inputs.push_back(Input::StatementsOf(lead, Heard::Question(act)));
    }

    pub(super) fn unpack(&mut self, process: &mut Process) {
        process.statements.agenda.add(self.now + self.rng.random_range(UNPACK_TIME), Due::Unpacked);
    }

    pub(super) fn obey_order(&mut self, process: &mut Process, release: PatchId, order: Order) {
        let node = process.program.node().expect("only a node has statements");
        let (leads, has_stopped) = (node.lead() == release, node.is_withdrawn());
        let Statements { agenda, question, ending, keeping, .. } = &mut process.statements;
        match order {
            Order::Fetch(place) => {
                let (time, answer) = self.fetch(&place);
                agenda
                    .add(self.now + time, Due::Fetched(release, place, Box::new(answer), self.now));
            }
            Order::LookUp(origin) => {
                let (map, index) =
                    (&self.launch.map, self.launch.manifest.origin_index(&origin.key));
                let found = Vec::from_iter(index.map(|it| map.address(map.origin_host(it))));
                process
                    .net
                    .inputs
                    .push_back(Input::StatementsOf(release, Heard::Addresses(origin, found)));
            }
            Order::Keep(manifest) => {
                if let Some((keeping, withdrawal)) = keeping.as_mut().zip(manifest.statement()) {
                    keeping.keeper.keep_withdrawal(manifest.id(), withdrawal);
                }
                agenda.add(self.now + self.rng.random_range(SYNC_TIME), Due::Synced(manifest));
                self.sync_keeper(process);
            }
            Order::Offer { ledger, .. } => self.offer_to_keeper(process, &ledger),
            Order::Superseded(_) => self.state.is_superseded |= leads,
            Order::Cleared(cleared) => match question.take_if(|_| leads) {
                Some(Act::Save) => self.end_save(process),
                Some(Act::Commit) => {
                    self.state.committed = true;
                    self.see_held(cleared.manifest().ledger());
                    self.see(Seen::Did(Act::Commit));
                    self.linger(process);
                }
                None => {}
            },
            Order::Leave if self.peer().honest() && has_stopped => {
                *ending = Some(Ending::WITHDRAWN)
            }
            Order::Halt(_) => *ending = Some(Ending::Exited(1)),
            Order::Changed(manifest) if self.launch.plan.channel => {
                self.note_ledger(process, &manifest)
            }
            Order::Withdrawn if self.launch.plan.channel && leads => {
                self.look_for_a_successor(process)
            }
            // A player that lingers stays until it has passed the withdrawal on.
            Order::Changed(manifest) if manifest.withdrawal().is_some() => process.exit_at = NEVER,
            Order::Changed(_)
            | Order::Doubtful(_)
            | Order::Withdrawn
            | Order::Leave
            | Order::Unconfirmed(_)
            | Order::Exchanged(_) => {}
        }
    }

    pub(super) fn step_statements(&mut self, process: &mut Process) {
        let (release, heard) = match process.statements.agenda.pop().map(|(_, due)| due) {
            Some(Due::Synced(manifest)) => {
                let number =
                    manifest.ledger().and_then(|it| self.launch.publisher.number_of(it.mark()));
                match self.launch.plan.channel {
                    true => self.state.ledger = self.state.ledger.max(number.unwrap_or(0)),
                    false => self.state.manifest = Some(Arc::new(manifest.clone())),
                }
                (manifest.id(), Heard::Kept(manifest))
            }
            Some(Due::Fetched(release, place, answer, asked_at)) => {
                self.watch_the_store(process, &place, &answer, asked_at);
                if *answer == file_of(&self.launch.publisher.withdrawal) {
                    self.note_heard(process);
                }
                (release, Heard::Answer(place, *answer))
            }
            Some(Due::ChannelRead(Some(ledger))) => return self.go_by(process, ledger),
            Some(Due::ChannelRead(None)) => return self.look_for_a_successor(process),
            Some(Due::Loaded) => return self.follow(process),
            Some(Due::Copy) => return self.copy_from_the_store(process),
            // A hotfix has come between.
            Some(Due::Unpacked) if !self.state.saved => return,
            Some(Due::Unpacked) => return self.ask(process, Act::Commit),
            Some(Due::ReadSource) => return self.read_source(process),
            Some(Due::SourceRead(number)) => return self.take_read(process, number),
            Some(Due::KeeperSynced(keeper)) => return self.keeper_synced(process, *keeper),
            None => return,
        };
        // It counts as heard from now on, and the runtime too puts it at the head of a turn.
        process.net.inputs.push_front(Input::StatementsOf(release, heard));
        process.naps.until = self.now;
    }

    fn watch_the_store(
        &mut self,
        process: &mut Process,
        place: &Place,
        answer: &Answer,
        asked_at: Nanos,
    ) {
        let (Place::Store(_), Answer::File { bytes, .. }) = (place, answer) else { return };
        let stored = Ledger::from_bytes(bytes).expect("the store has a ledger");
        let ledger = self.launch.publisher.number_of(stored.mark());
        let age_us = self.now / MICROSECOND - asked_at / MICROSECOND;
        self.see(Seen::Confirmation { origin: None, ledger, age_us });
        if stored.withdrawal(self.launch.manifest.id()).is_some() {
            self.note_heard(process);
        }
    }

    /// How long a request to the game's site takes, unless that is out of reach. It lies with the store.
    pub(super) fn web_time(&self) -> Option<Nanos> {
        let (plan, host) = (&self.launch.plan, self.launch.stores_host());
        let site = host.map_or(&plan.peers[0].site, |it| &plan.mirrors[it - plan.peers.len()].site);
        let is_in_reach = host.is_none_or(|it| plan.uncut(self.index, it, self.now / MICROSECOND));
        is_in_reach.then(|| self.request_time(site))
    }

    fn request_time(&self, site: &String) -> Nanos {
        let link = self.launch.plan.link_between(&self.peer().site, site);
        (FETCH_ROUND_TRIPS * link.map_or(0.0, |it| it.rtt_ms).max(2.0) * MILLISECOND as f64)
            as Nanos
    }

    fn stored_ledger(&self, time: Nanos) -> Answer {
        let publisher = &self.launch.publisher;
        let bytes = publisher.ledgers[publisher.stored_at(self.now + time) as usize].to_bytes();
        Answer::File { bytes, second: Vec::new() }
    }

    /// How long a request takes, and what it brings. A corrupt mirror has a page for every URL.
    fn fetch(&self, place: &Place) -> (Nanos, Answer) {
        if let Place::Channel { .. } = place {
            return self
                .web_time()
                .map_or((FETCH_MAX, Answer::Silent), |it| (it, self.stored_ledger(it)));
        }
        let (plan, urls) = (&self.launch.plan, &self.launch.manifest.terms().mirrors);
        let is_it = |url: &String| matches!(place, Place::Mirror(it) if it == url);
        let store = self.launch.stores_host().filter(|_| matches!(place, Place::Store(_)));
        let index =
            store.map(|host| host - plan.peers.len()).or_else(|| urls.iter().position(is_it));
        let index = index.expect("peers are given no other place");
        let mirror = &plan.mirrors[index];
        let time = self.request_time(&mirror.site);
        let read_us = (self.now + time) / MICROSECOND;
        let is_withdrawn = plan.upload_us().is_some_and(|at_us| at_us <= read_us);
        let answer = match mirror.attack.map(|attack| attack.kind) {
            _ if !plan.uncut(self.index, plan.peers.len() + index, read_us) => Answer::Silent,
            Some(AttackKind::Withhold) => Answer::Silent,
            Some(_) => Answer::Refused,
            None if store.is_some() => self.stored_ledger(time),
            None if is_withdrawn => file_of(&self.launch.publisher.withdrawal),
            None => Answer::Absent,
        };
        (if answer == Answer::Silent { FETCH_MAX } else { time }, answer)
    }
}

fn file_of(statement: &Statement) -> Answer {
    Answer::File { bytes: Statement::to_file([statement]), second: Vec::new() }
}
