//! A player as its seeder sees it. It takes blocks, stamps, keys, pages and the whole log of
//! culprits from this seeder alone, which is more than a real one does.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use patchswarm_protocol::wire::{LIST_MAX, Message, Request, Status};
use patchswarm_trust::{Block, ChainId, Digest, LOG_PAGE_LEN, LogId};
use rand::RngExt;
use tokio::time::{sleep, sleep_until};

use super::Shared;
use crate::caller::Caller;
use crate::evidence::Culprits;
use crate::forwarder::status;
use crate::load::{INTERVAL, PAGES_PER_PLAYER};
use crate::tally::Seen;

/// A player asks for more when it has fewer blocks on request as came in this long, or fewer than this.
const CREDIT: (Duration, usize) = (Duration::from_millis(450), 4);

/// It asks for this many at once, as a real one does until its download is about to end.
const REQUEST_BLOCKS: u8 = 8;

/// All players seal this long before a key, and so at once.
const SEAL_LEAD: Duration = Duration::from_millis(400);

/// Pages of the log that a player asks for at once.
const LOG_WINDOW: usize = 32;

/// What a hostile player does to take up the seeder's memory.
#[derive(Clone, Copy)]
pub(super) enum Abuse {
    /// Asks for all the blocks that it may, and stops reading.
    HoardsBlocks,
    /// The same for tag pages.
    HoardsPages,
    /// Asks for all those blocks, and reads just fast enough to keep its link.
    Sips,
    /// Sends long frames as slowly as it may.
    Dribbles,
}

impl Abuse {
    pub(super) const ALL: [Self; 4] =
        [Self::HoardsBlocks, Self::HoardsPages, Self::Sips, Self::Dribbles];

    /// Bits a second.
    const TRICKLE: u64 = 100_000;
}

pub(super) struct Player {
    number: usize,
    caller: Caller,
    shared: Arc<Shared>,
    abuse: Option<Abuse>,
    /// On all its links.
    blocks_taken: u32,
    session: Session,
}

/// What lasts as long as one link.
#[derive(Default)]
struct Session {
    admitted: bool,
    owed: usize,
    delivered: VecDeque<Instant>,
    seals: BTreeMap<[u8; 32], Instant>,
    /// The first key that is still secret.
    key: Option<(ChainId, u32)>,
    pages: BTreeMap<(u32, u32), Instant>,
    /// The log's length, how much of it has been asked for, and how many answers are owed.
    log: Option<(LogId, u32)>,
    log_asked: u32,
    log_owed: usize,
    /// By their positions in the log.
    listed: Culprits,
}

impl Player {
    pub(super) fn new(
        number: usize,
        caller: Caller,
        shared: Arc<Shared>,
        abuse: Option<Abuse>,
    ) -> Self {
        Self { number, caller, shared, abuse, blocks_taken: 0, session: Session::default() }
    }

    pub(super) async fn run(mut self) {
        let began = Instant::now();
        let mut has_joined = false;
        loop {
            self.session = Session::default();
            self.caller.dial();
            let mut seal_at = Instant::now() + INTERVAL;
            loop {
                if let Some(abuse) =
                    self.abuse.filter(|_| self.is_hostile() && self.session.admitted)
                {
                    break self.misbehave(abuse).await;
                }
                let message = tokio::select! {
                    () = sleep_until(seal_at.into()) => {
                        let late = seal_at.elapsed();
                        self.note(|seen| seen.own_lateness.push(late));
                        seal_at = Instant::now() + INTERVAL;
                        self.seal();
                        continue;
                    }
                    message = self.caller.next() => message,
                };
                let Some(message) = message else { break self.lose() };
                if matches!(message, Message::HaveAll) && !std::mem::replace(&mut has_joined, true)
                {
                    self.note(|seen| seen.joins.push(began.elapsed()));
                }
                if self.hear(message) {
                    seal_at = Instant::now() + INTERVAL - SEAL_LEAD;
                }
            }
            let pause = INTERVAL.mul_f64(rand::rng().random_range(0.25..0.75));
            sleep(pause).await;
        }
    }

    fn is_hostile(&self) -> bool {
        self.abuse.is_some() && *self.shared.has_turned.borrow()
    }

    /// Only what honest players see is counted.
    fn note(&self, change: impl FnOnce(&mut Seen)) {
        if !self.is_hostile() {
            self.shared.tally.note(change);
        }
    }

    fn lose(&self) {
        self.note(|seen| match self.session.admitted {
            true => seen.lose_link(&self.caller.ending, self.session.seals.len()),
            false => seen.dials_failed += 1,
        });
    }

    /// Says whether the message brought a new key.
    fn hear(&mut self, message: Message) -> bool {
        match message {
            Message::HaveAll => {
                self.session.admitted = true;
                self.seal();
                self.ask_for_blocks();
            }
            Message::Block(block) => self.take(&block),
            Message::GetVoucher { period, .. } => self.caller.vouch(self.blocks_taken, period),
            Message::Shortfall { blocks, .. } => {
                self.session.owed -= usize::from(blocks);
                self.ask_for_blocks();
            }
            Message::Stamp(reply) => {
                let sound =
                    reply.stamp.verify(&self.shared.stage.manifest, &reply.seal, &reply.path);
                let wait = self.session.seals.remove(&reply.seal.0).map(|at| at.elapsed());
                self.note(|seen| {
                    seen.stamps.extend(wait);
                    seen.unsound += u64::from(sound.is_err());
                });
                self.session.key.get_or_insert((reply.stamp.chain, reply.stamp.index));
            }
            Message::Key(key) if self.session.key.is_some_and(|(_, next)| key.index >= next) => {
                self.session.key = Some((key.chain, key.index + 1));
                self.ask_for_pages(key.chain, key.index + 1);
                return true;
            }
            Message::Pages(pages) => {
                let asked = |id: patchswarm_trust::PageId| (id.index, id.generation);
                let times = pages.iter().filter_map(|it| self.session.pages.remove(&asked(it.id)));
                let waits: Vec<_> = times.map(|at| at.elapsed()).collect();
                self.note(|seen| seen.pages.extend(waits));
            }
            Message::LogLengths(lengths) => {
                self.session.log = lengths.first().copied();
                self.read_log();
            }
            Message::Log(part) => {
                let session = &mut self.session;
                session.log_owed -=
                    usize::from(part.from < session.log_asked && session.log_owed > 0);
                if part.from <= session.log_asked {
                    session.log_asked = session.log_asked.max(part.end());
                }
                // A few new entries come in place of the news that the log is longer.
                session.log = session.log.max(Some((part.log, part.end())));
                if session.listed.insert_all(part.from as usize..part.end() as usize) {
                    self.note(|seen| seen.all_listed.extend(self.shared.docket.since_key()));
                }
                self.read_log();
            }
            _ => {}
        }
        false
    }

    fn seal(&mut self) {
        if !self.session.admitted {
            return;
        }
        let seal = rand::rng().random();
        let dropped = std::mem::replace(&mut self.session.seals, [(seal, Instant::now())].into());
        self.caller.send(&Message::Seal(Digest(seal)));
        self.say_status();
        self.note(|seen| {
            seen.seals += 1;
            seen.stamps.extend(dropped.values().map(|_| Duration::MAX));
        });
    }

    fn say_status(&self) {
        let status = Status { distance: Some(5), expected_wait_ms: 3_600_000, ..status() };
        self.caller.send(&Message::Status(status));
    }

    fn take(&mut self, block: &Block) {
        let is_good = self.shared.is_good(block);
        self.note(|seen| {
            seen.unsound += u64::from(!is_good);
            *seen.block_bytes.entry(self.number).or_default() += block.payload.len() as u64;
        });
        self.blocks_taken += 1;
        self.session.owed -= 1;
        self.session.delivered.push_back(Instant::now());
        self.ask_for_blocks();
    }

    fn ask_for_blocks(&mut self) {
        self.session.delivered.retain(|at| at.elapsed() < CREDIT.0);
        let credit = CREDIT.1.max(self.session.delivered.len());
        while self.session.owed < credit {
            self.request(REQUEST_BLOCKS);
        }
    }

    fn request(&mut self, blocks: u8) {
        let generation = rand::rng().random_range(0..self.generations());
        self.session.owed += usize::from(blocks);
        self.caller.send(&Message::Request(Request { generation, blocks, gaps: Vec::new() }));
    }

    fn ask_for_pages(&mut self, chain: ChainId, index: u32) {
        let all = self.generations() as usize;
        let drawn = rand::seq::index::sample(&mut rand::rng(), all, all.min(PAGES_PER_PLAYER as _));
        let generations: Vec<_> = drawn.into_iter().map(|it| it as u32).collect();
        self.session.pages.extend(generations.iter().map(|&it| ((index, it), Instant::now())));
        self.note(|seen| seen.pages_asked += generations.len() as u64);
        self.caller.send(&Message::GetPages { chain, index, generations });
    }

    fn read_log(&mut self) {
        let Session { log, log_asked, log_owed, .. } = &mut self.session;
        while let Some((log, len)) = *log
            && *log_asked < len
            && *log_owed < LOG_WINDOW
        {
            self.caller.send(&Message::GetLog(log, *log_asked));
            *log_asked = len.min((*log_asked / LOG_PAGE_LEN + 1) * LOG_PAGE_LEN);
            *log_owed += 1;
        }
    }

    /// Keeps the link for as long as the seeder lets it.
    async fn misbehave(&mut self, abuse: Abuse) {
        match abuse {
            Abuse::HoardsBlocks => (0..200).for_each(|_| self.request(32)),
            Abuse::HoardsPages => {}
            Abuse::Sips => {
                self.caller.limit(None, Some(Abuse::TRICKLE));
                (0..200).for_each(|_| self.request(32));
            }
            Abuse::Dribbles => {
                self.caller.limit(Some(Abuse::TRICKLE), None);
                self.caller.send_long_frames();
            }
        }
        while self.caller.is_linked() {
            self.say_status();
            if let (Abuse::HoardsPages, Some((chain, index))) = (abuse, &mut self.session.key) {
                let all = Vec::from_iter(0..self.shared.stage.manifest.layout().generations());
                for generations in all.chunks(LIST_MAX).map(Vec::from) {
                    let (chain, index) = (*chain, *index);
                    self.caller.send(&Message::GetPages { chain, index, generations });
                }
                *index += 1;
            }
            let reads = async {
                while matches!(abuse, Abuse::Sips) && self.caller.next().await.is_some() {}
                std::future::pending::<()>().await;
            };
            tokio::time::timeout(INTERVAL, reads).await.ok();
        }
        self.caller.limit(None, None);
    }

    fn generations(&self) -> u32 {
        self.shared.stage.manifest.layout().generations()
    }
}
