//! Carries the publisher's statements from neighbour to neighbour, and acts on them.
//!
//! A peer sends the statement that it holds first on every new link, and a better one on all links
//! as soon as it has checked it. Statements are public, so no ticket is asked for. Whoever has sent
//! us one gets a receipt, but only once no power cut can make us forget it.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::wire::{Lane, Message};
use patchswarm_protocol::{Input, LinkId, Role, Time};
use patchswarm_trust::{Change, PeerId, Statement, StatementError};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, sleep};

use super::exchange::Exchange;
use super::lookout::Lookout;
use super::question::Question;
use super::{Driver, joined};
use crate::{Error, Options, Report};

/// For the peer's own dial to an origin, which nearly always makes a resumed download's question needless.
const HEAD_START: Duration = Duration::from_secs(1);

/// For so long after its last link has closed, a player does not count as reaching no peer. One that
/// has all that it needs may well have hung up. It does count if it lacked a part then, and has had
/// that from mirrors.
pub const WORD_LASTS: Duration = Duration::from_secs(60);

/// How long a neighbour has to answer a withdrawal with its own copy, before its link is closed.
const ANSWER_MAX: Duration = Duration::from_secs(2);

/// How often that is looked at.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// How many of its old neighbours a server calls with a withdrawal that it is started with.
const CALLS_MAX: usize = 16;

/// How often a server with a withdrawal calls the origins. One that comes back with an empty state
/// folder knows nobody to ask, and serves newcomers until it is told.
const CALL_ORIGINS_EVERY: Duration = Duration::from_secs(1);

/// The open links, strangers' too.
#[derive(Default)]
pub(super) struct Audience {
    origins: BTreeMap<LinkId, PeerId>,
    /// What a save waits for, unless an origin speaks first.
    question: JoinSet<Result<Exchange, Error>>,
    /// That question, until it is settled. An amendment may name other origins to put it to.
    unsettled: Option<Question>,
    /// A server's, for a statement beside its manifest.
    pub(super) lookout: JoinSet<(Lookout, Result<Vec<Statement>, Error>)>,
    last_closed_at: Option<Time>,
    /// How much had come from mirrors by then, unless the download was all here.
    mirror_bytes_then: Option<u64>,
    /// When each was last sent our statement.
    told_at: BTreeMap<LinkId, Time>,
    owed_receipts: BTreeSet<LinkId>,
    /// Those that have had one for the statement that we hold now.
    given_receipts: BTreeSet<LinkId>,
    /// Those that have sent the withdrawal themselves, and so need nothing more but a receipt.
    withdrawn: BTreeSet<LinkId>,
    /// Those that the machine has closed, and that can carry no receipt.
    closing: BTreeSet<LinkId>,
    /// Whether one of those brought the withdrawal. Its sender will call again.
    awaits_a_call: bool,
    /// Those that have sent a forged statement. Hundreds more may wait behind it, each with a signature to check.
    forgers: BTreeSet<LinkId>,
}

impl Audience {
    /// Waits for the question or the lookout to end, and returns what it has brought. Safe to cancel.
    pub(super) async fn answer(&mut self) -> Result<Vec<Statement>, Error> {
        tokio::select! {
            Some(answer) = self.question.join_next() => {
                let answer = joined(answer);
                if answer.as_ref().is_ok_and(Exchange::is_settled) {
                    self.settle();
                }
                Ok(answer.iter().flat_map(|it| it.manifest.statements().cloned()).collect())
            }
            Some(found) = self.lookout.join_next() => {
                let (lookout, found) = joined(found);
                if found.as_ref().is_ok_and(|it| it.iter().all(|it| matches!(it.change, Change::Servers { .. }))) {
                    self.lookout.spawn(lookout.watch());
                }
                found
            }
            else => pending().await,
        }
    }

    fn settle(&mut self) {
        (self.question, self.unsettled) = (JoinSet::new(), None);
    }

    fn forget(&mut self, link: LinkId) {
        self.told_at.remove(&link);
        self.origins.remove(&link);
        self.closing.remove(&link);
        self.forgers.remove(&link);
        for links in [&mut self.owed_receipts, &mut self.given_receipts, &mut self.withdrawn] {
            links.remove(&link);
        }
    }
}

impl Driver {
    /// Sees each input before the machine does, and returns what the machine is to have.
    pub(super) fn screen(&mut self, input: Input) -> Option<Input> {
        // Its statement would have come first on this lane.
        if let Input::Message(link, message) = &input
            && message.lane() == Lane::Control
            && self.audience.origins.contains_key(link)
        {
            self.audience.settle();
        }
        match &input {
            Input::Linked { link, peer, .. } => {
                if self.links.manifest().origin_index(peer).is_some() {
                    self.audience.origins.insert(*link, *peer);
                }
                self.tell(*link);
            }
            Input::Closed(link) => {
                self.audience.last_closed_at = Some(self.at.now.monotonic);
                self.audience.forget(*link);
                if self.role == Role::Player && self.audience.told_at.is_empty() {
                    let had = self.machine.node().progress();
                    let lacks = had.verified_bytes + had.checked_bytes + had.unchecked_bytes
                        < self.saving.patch().wanted_bytes();
                    self.audience.mirror_bytes_then =
                        lacks.then(|| self.mirrors.throttle.mirror_bytes());
                }
            }
            Input::Message(link, _) if self.audience.forgers.contains(link) => return None,
            Input::Message(link, Message::Statement(statement)) => {
                if self.adopt(statement).is_err() {
                    self.audience.forgers.insert(*link);
                    return Some(Input::Garbage(*link)).filter(|_| !self.is_withdrawn());
                }
                if !self.audience.given_receipts.contains(link) {
                    self.audience.owed_receipts.insert(*link);
                }
                if matches!(statement.change, Change::Withdrawal { .. }) {
                    self.audience.withdrawn.insert(*link);
                    self.audience.awaits_a_call |= self.audience.closing.contains(link);
                }
            }
            _ => {}
        }
        Some(input).filter(|_| !self.is_withdrawn())
    }

    /// Does nothing unless the statement outranks ours of its kind. Even after a withdrawal we must
    /// know where the origins are, to tell them.
    pub(super) fn adopt(&mut self, statement: &Statement) -> Result<(), StatementError> {
        let manifest = self.links.manifest().amended(statement)?;
        if manifest.statements().eq(self.links.manifest().statements()) {
            return Ok(());
        }
        self.links.set_manifest(manifest.clone());
        self.keeper.statements.keep(manifest.clone());
        self.audience.given_receipts.clear();
        self.audience.told_at.clone().into_keys().for_each(|link| self.tell(link));
        self.mirrors.set_urls(&manifest.terms().mirrors);
        if let Change::Servers { serial, origins, mirrors } = statement.change.clone()
            && !self.is_withdrawn()
        {
            let unsettled = self.audience.unsettled.as_mut().filter(|_| self.saved_at.is_none());
            if let Some(question) = unsettled.and_then(|it| it.follow(&manifest)) {
                self.audience.question.spawn(question.ask());
            }
            self.machine.handle(self.at.now, Input::Amended(Arc::new(manifest)));
            self.news.push(Report::Amended { serial, origins, mirrors });
        }
        Ok(())
    }

    /// A download that is resumed may be whole already, and so be saved with no word from anyone. Any
    /// mirror may have supplied it.
    pub(super) fn ask_before_saving(&mut self, options: &Options) {
        let question = Question::new(self.links.manifest(), options);
        self.audience.unsettled = Some(question.clone());
        self.audience.question.spawn(async {
            sleep(HEAD_START).await;
            question.ask().await
        });
        self.mirrors.await_every_word();
    }

    pub(super) fn may_save(&self) -> bool {
        self.audience.question.is_empty() && !self.mirrors.enquiries.hold_the_save()
    }

    /// For a player that reaches no peer, a damaged statement on the web may be the only sign of a
    /// withdrawal. It is not signed, so it stops nobody who has a neighbour.
    pub(super) fn check_statements_on_the_web(&mut self) -> Result<(), Error> {
        let Audience { told_at, last_closed_at, mirror_bytes_then, .. } = &self.audience;
        let is_word_old = last_closed_at.is_none_or(|at| at + WORD_LASTS < self.at.now.monotonic)
            || mirror_bytes_then.is_some_and(|then| then < self.mirrors.throttle.mirror_bytes());
        let is_alone = told_at.is_empty() && is_word_old;
        match self.role == Role::Player && is_alone {
            true => self.mirrors.enquiries.take_damage().map_or(Ok(()), Err),
            false => Ok(()),
        }
    }

    /// To be called at every turn.
    pub(super) fn give_receipts(&mut self) {
        if !self.keeper.statements.are_synced() {
            return;
        }
        for link in std::mem::take(&mut self.audience.owed_receipts) {
            self.links.send(link, &Message::Receipt);
            self.audience.given_receipts.insert(link);
        }
        std::mem::take(&mut self.audience.withdrawn)
            .into_iter()
            .for_each(|it| self.links.close(it));
    }

    pub(super) fn hang_up(&mut self, link: LinkId) {
        if self.audience.told_at.contains_key(&link) {
            self.audience.closing.insert(link);
        }
        self.links.close(link);
    }

    pub(super) fn is_withdrawn(&self) -> bool {
        self.links.manifest().withdrawal().is_some()
    }

    /// Takes the place of the usual loop once the patch is withdrawn. A player stays until its
    /// neighbours know. An origin or a seeder stays until it is stopped, to tell whoever calls.
    pub(super) async fn spread_withdrawal(&mut self, reason: String) -> Result<(), Error> {
        let mut untold = Some(Report::Withdrawn { reason });
        self.saving.give_up();
        self.mirrors.stop();
        // A server that was started with the withdrawal may be the only one to know.
        if self.role != Role::Player && self.audience.told_at.is_empty() {
            for contact in self.machine.node().contacts().into_iter().take(CALLS_MAX) {
                self.links.dial(contact.peer, contact.address);
            }
        }
        let (since, mut looks) = (self.at.now.monotonic, tokio::time::interval(LOOK_EVERY));
        let mut calls = tokio::time::interval(CALL_ORIGINS_EVERY);
        calls.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.give_receipts();
            self.links.flush();
            // Like a save, it is declared once no power cut can undo it, unless the disk has failed.
            self.news.extend(untold.take_if(|_| !self.keeper.statements.is_writing()));
            self.news.drain(..).for_each(|report| self.reports.send(report));
            let is_done = (self.audience.told_at.is_empty() && !self.audience.awaits_a_call)
                || self.at.now.monotonic - since > ANSWER_MAX;
            let may_end = self.controls.is_stopped() || (self.role == Role::Player && is_done);
            if may_end && untold.is_none() {
                return Ok(());
            }
            tokio::select! {
                input = self.links.next() => drop(self.screen(input)),
                result = self.keeper.finished() => result?,
                _ = calls.tick(), if self.role != Role::Player => self.call_origins(),
                _ = looks.tick() => {
                    self.at = self.clock.read();
                    let now = self.at.now.monotonic;
                    self.keeper.statements.tick(now);
                    // A slow disk of ours is not the fault of those who wait for a receipt.
                    let owed = &self.audience.owed_receipts;
                    let is_writing = self.keeper.statements.is_writing();
                    let is_overdue = |link: &LinkId, at: &mut Time| {
                        now - *at > ANSWER_MAX && !(is_writing && owed.contains(link))
                    };
                    for (link, _) in self.audience.told_at.extract_if(.., is_overdue) {
                        self.links.close(link);
                    }
                }
            }
        }
    }

    fn call_origins(&mut self) {
        for (index, origin) in (0..).zip(self.links.manifest().terms().origins.clone()) {
            let is_linked = self.audience.origins.values().any(|&key| key == origin.key);
            if !is_linked && origin.key != self.peer {
                self.links.dial_origin(index);
            }
        }
    }

    fn tell(&mut self, link: LinkId) {
        self.audience.told_at.insert(link, self.at.now.monotonic);
        for statement in self.links.manifest().clone().statements().cloned() {
            self.links.send(link, &Message::Statement(Box::new(statement)));
        }
    }
}
