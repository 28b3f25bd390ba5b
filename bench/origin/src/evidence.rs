//! A forwarder's part in a mass conviction. It names the culprits whose victims are below it, hands
//! over the proofs that the origin asks for, and then wants every other proof from the origin.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use patchswarm_protocol::wire::{LIST_MAX, Message};
use patchswarm_trust::{LOG_PAGE_LEN, PeerId, Proof};
use rand::seq::{IteratorRandom, SliceRandom};

use crate::caller::Caller;
use crate::load::{ACCUSING, BATCH_GAP, CULPRITS, FORWARDERS, ROUND_TRIP_MIN, VICTIMS};
use crate::tally::Tally;

/// Proofs that a peer asks of one neighbour at once.
const WINDOW: usize = 32;

pub(crate) struct Docket {
    proofs: Vec<Proof>,
    /// Forwarders keep their own books by these numbers. With a set of keys each, the generator
    /// would spend more on the log than the origin does, and read its stamps late.
    numbers: HashMap<PeerId, usize>,
    /// For each forwarder, the culprits that it has proofs for.
    known: Vec<Vec<PeerId>>,
    opened_at: OnceLock<Instant>,
}

impl Docket {
    pub(crate) fn new(proofs: Vec<Proof>, forwarders: usize) -> Self {
        let (mut known, mut rng) = (vec![Vec::new(); forwarders], rand::rng());
        for proof in &proofs {
            (0..forwarders)
                .sample(&mut rng, (VICTIMS * forwarders).div_ceil(FORWARDERS))
                .into_iter()
                .for_each(|forwarder| known[forwarder].push(proof.signer));
        }
        known.iter_mut().for_each(|culprits| culprits.shuffle(&mut rng));
        let numbers = proofs.iter().map(|proof| proof.signer).zip(0..).collect();
        Self { proofs, numbers, known, opened_at: OnceLock::new() }
    }

    /// When the key that showed the culprits up was first heard.
    pub(crate) fn key_at(&self) -> Option<Instant> {
        self.opened_at.get().copied()
    }

    pub(crate) fn since_key(&self) -> Option<Duration> {
        self.key_at().map(|at| at.elapsed())
    }
}

/// Some of the docket's culprits.
#[derive(Default)]
pub(crate) struct Culprits {
    by_number: Vec<bool>,
    count: usize,
}

impl Culprits {
    fn contains(&self, number: usize) -> bool {
        self.by_number.get(number) == Some(&true)
    }

    /// Says whether these were the last that it lacked.
    pub(crate) fn insert_all(&mut self, numbers: impl Iterator<Item = usize>) -> bool {
        numbers.filter(|&number| self.insert(number)).count() > 0 && self.count == CULPRITS
    }

    /// Says whether it is news.
    fn insert(&mut self, number: usize) -> bool {
        self.by_number.resize(CULPRITS, false);
        let news = !std::mem::replace(&mut self.by_number[number], true);
        self.count += usize::from(news);
        news
    }
}

#[derive(Default)]
pub(crate) struct Evidence {
    forwarder: usize,
    docket: Option<Arc<Docket>>,
    /// How many of its own culprits it has named.
    announced: usize,
    /// Culprits that the origin's log has named.
    listed: Culprits,
    /// Those, and the ones that it has a proof for.
    shut_out: Culprits,
    /// What the origin has asked for, and when.
    asked: VecDeque<(PeerId, Instant)>,
    wanted: VecDeque<PeerId>,
    owed: usize,
    /// How much of the origin's log it has asked for.
    read: u32,
}

impl Evidence {
    pub(crate) fn new(forwarder: usize) -> Self {
        Self { forwarder, ..Self::default() }
    }

    pub(crate) fn open(&mut self, docket: &Arc<Docket>) {
        docket.opened_at.get_or_init(Instant::now);
        for culprit in &docket.known[self.forwarder] {
            self.shut_out.insert(docket.numbers[culprit]);
        }
        self.docket = Some(docket.clone());
    }

    pub(crate) fn tick(&mut self, caller: &Caller, tally: &Tally) {
        let Some(docket) = &self.docket else { return };
        let due = self.asked.partition_point(|(_, at)| at.elapsed() >= ROUND_TRIP_MIN);
        for proof in self.asked.drain(..due).map(|(it, _)| &docket.proofs[docket.numbers[&it]]) {
            caller.send(&Message::Proof(Box::new(proof.clone())));
            tally.note(|phase| phase.proofs_given += 1);
        }
        let own = &docket.known[self.forwarder];
        let step = (own.len() as f64 * BATCH_GAP.div_duration_f64(ACCUSING)).ceil() as usize;
        let news = own
            .iter()
            .skip(self.announced)
            .take(step)
            .filter(|it| !self.listed.contains(docket.numbers[it]));
        for part in news.copied().collect::<Vec<_>>().chunks(LIST_MAX) {
            caller.send(&Message::HaveProofs(part.to_vec()));
        }
        self.announced += step;
        let wanted: Vec<_> =
            self.wanted.drain(..self.wanted.len().min(WINDOW - self.owed)).collect();
        if !wanted.is_empty() {
            self.owed += wanted.len();
            caller.send(&Message::GetProofs(wanted));
        }
    }

    pub(crate) fn hear(&mut self, caller: &Caller, message: Message, tally: &Tally) {
        let Some(docket) = &self.docket else { return };
        let before = self.shut_out.count;
        match message {
            Message::GetProofs(culprits) => {
                self.asked.extend(culprits.into_iter().map(|culprit| (culprit, Instant::now())));
            }
            Message::LogLengths(lengths) => {
                for (log, len) in lengths {
                    while self.read < len {
                        caller.send(&Message::GetLog(log, self.read));
                        self.read = len.min((self.read / LOG_PAGE_LEN + 1) * LOG_PAGE_LEN);
                    }
                }
            }
            Message::HaveProofs(culprits) => {
                let news =
                    culprits.into_iter().filter(|it| !self.shut_out.contains(docket.numbers[it]));
                news.for_each(|culprit| self.wanted.push_front(culprit));
            }
            Message::Proof(proof) => {
                self.owed = self.owed.saturating_sub(1);
                self.shut_out.insert(docket.numbers[&proof.signer]);
                tally.note(|phase| phase.proofs_taken += 1);
            }
            Message::Log(part) => {
                self.read = self.read.max(part.end());
                for culprit in part.culprits {
                    let number = docket.numbers[&culprit];
                    self.listed.insert(number);
                    self.wanted.extend(self.shut_out.insert(number).then_some(culprit));
                }
            }
            _ => {}
        }
        if before < self.shut_out.count && self.shut_out.count == docket.proofs.len() {
            tally.note(|phase| phase.all_listed.extend(docket.since_key()));
        }
    }
}
