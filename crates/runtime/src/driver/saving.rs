//! Runs saves, and the first check of a seeder's file, off the loop, and calls them off.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use patchswarm_protocol::statements::{Act, Cleared};
use patchswarm_protocol::{Node, Stored};
use patchswarm_trust::{Generation, Numbering};
use tokio::task::JoinHandle;

use super::chore::off_thread;
use super::joined;
use crate::patch::{Attempt, Custody, Found, GiveUp, Patch, Verified};
use crate::statements::Asker;
use crate::{EarlyHashes, Error};

/// So many of the generations that a source lacks are read again each second, in turn. The node
/// does that itself only until a block has come, and the rest may never come.
const READ_AGAIN_MAX: usize = 2;

/// Telling rot from an edit takes a look at every file, for which the loop waits. So its answer holds for all
/// the damage that is found within this time. Each batch of writes asks again.
const VERDICT_LASTS: Duration = Duration::from_secs(5);

pub(super) struct Saving {
    custody: Custody,
    asker: Asker,
    /// An output that was found at the start, and is yet to be announced.
    found: Option<Verified>,
    /// A repair on request has not been cleared yet, and nothing may touch the patch.
    pub(super) awaits_clearance: bool,
    clearance: Option<Background<Option<Cleared>>>,
    save: Option<Background<Attempt>>,
    first_check: Option<Background<Option<Vec<u32>>>>,
    source_tick: Option<Background<Vec<Generation>>>,
    place_check: Option<Background<()>>,
    early_hashing: Option<Background<()>>,
    /// How long the save's hashing is expected to go on after the last byte.
    pub(super) hashing_time: Duration,
    /// Where the next tick goes on reading.
    read_again_from: u32,
    /// Whether the machine waits for an answer.
    asked: bool,
    /// Whether an origin's or a seeder's file is being repaired.
    repairing: bool,
    /// When its damage was last found to be rot.
    allowed_at: Option<Instant>,
}

pub(super) enum Finished {
    Saved(Verified),
    /// A repair on request may begin.
    MayOverwrite(Cleared),
    /// An origin's or a seeder's file is whole again.
    Repaired,
    /// Its first check has ended, and found these rotten.
    Checked(Vec<u32>),
    /// Its file has these after all.
    Readable(Vec<Generation>),
    Damaged(Vec<u32>),
    /// An update has put these to use, and wants their room.
    ToFree(Vec<u32>),
    /// A download is still where it was begun, or has no early hash due.
    Nothing,
}

/// Work on a thread of its own. Dropping this calls it off, and its result is never seen.
struct Background<T> {
    called_off: Arc<AtomicBool>,
    task: JoinHandle<Result<T, Error>>,
}

impl Saving {
    pub(super) fn new(custody: Custody, stored: Stored, found: Found, asker: Asker) -> Self {
        let first_check = match custody.clone() {
            Custody::Source(source) if stored == Stored::Everything && source.is_unconfirmed() => {
                Some(Background::start(move |give_up| source.confirm(give_up)))
            }
            _ => None,
        };
        let repairing = matches!(custody, Custody::Source(_)) && stored != Stored::Everything;
        let clearance = matches!(found, Found::ToOverwrite).then(|| {
            let asker = asker.clone();
            Background::start(move |give_up| Ok(asker.ask(Act::Save, give_up)))
        });
        Self {
            hashing_time: custody.patch().expect_the_end(custody.patch().wanted_bytes()),
            early_hashing: None,
            custody,
            asker,
            found: if let Found::Output(verified) = found { Some(verified) } else { None },
            awaits_clearance: clearance.is_some(),
            clearance,
            save: None,
            first_check,
            source_tick: None,
            place_check: None,
            read_again_from: 0,
            asked: false,
            repairing,
            allowed_at: None,
        }
    }

    pub(super) fn patch(&self) -> &Patch {
        self.custody.patch()
    }

    /// The machine wants the patch saved.
    pub(super) fn ask(&mut self) {
        self.asked = true;
        if self.found.is_none() && self.save.is_none() {
            self.start();
        }
    }

    /// Only players ask to save, but a repaired file needs trimming and syncing too. The machine
    /// is answered as if it had asked, and so learns of any damage that it has not come across.
    pub(super) fn tick(&mut self, node: &Node, numbering: &Numbering) {
        let source = match self.custody.clone() {
            Custody::Download(download) => {
                if download.can_be_replaced() && self.place_check.is_none() {
                    self.place_check = Some(Background::start(move |_| download.ensure_in_place()));
                }
                return;
            }
            Custody::Objects(_) => return,
            Custody::Source(source) => source,
        };
        if self.source_tick.is_none() && self.repairing {
            let lacking = node.importable().filter_map(|(number, _)| numbering.generation(number));
            let (later, earlier): (Vec<_>, Vec<_>) =
                lacking.partition(|&generation| generation >= self.read_again_from);
            let next = Vec::from_iter(later.into_iter().chain(earlier).take(READ_AGAIN_MAX));
            self.read_again_from = next.last().map_or(0, |last| last + 1);
            self.source_tick = Some(Background::start(move |give_up| source.tick(&next, give_up)));
        }
        if self.repairing
            && node.progress_of(numbering.release()).verified_bytes == self.patch().layout.size()
        {
            self.repairing = false;
            self.ask();
        }
    }

    /// This generation has been decoded, or found on the disk.
    pub(super) fn note_whole(&self, generation: u32) {
        self.patch().early.with(|hashes, now| hashes.finish(generation as usize, now));
    }

    /// For a player that has yet to save, about once a second.
    pub(super) fn expect_the_end(&mut self, missing_bytes: u64) {
        let patch = self.patch().clone();
        self.hashing_time = patch.expect_the_end(missing_bytes);
        let is_idle = self.save.is_none() && self.early_hashing.is_none() && !self.awaits_clearance;
        if is_idle && patch.wanted_bytes() >= EarlyHashes::SIZE_MIN {
            self.early_hashing = Some(Background::start(move |give_up| {
                patch.hash_early(give_up);
                Ok(())
            }));
        }
    }

    /// Whether the machine is owed an answer, which the caller must now give.
    pub(super) fn take_question(&mut self) -> bool {
        std::mem::take(&mut self.asked)
    }

    /// Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<Finished, Error> {
        if let Some(verified) = self.found.take() {
            return Ok(Finished::Saved(verified));
        }
        let selected = self.custody.patch().selected.as_ref();
        let finished = tokio::select! {
                    Some(generations) = async { Some(selected?.to_free().await) } => Some(Finished::ToFree(generations)),
                    readable = Background::result(&mut self.source_tick) => Some(Finished::Readable(readable?)),
                    checked = Background::result(&mut self.place_check) => Some(checked.map(|()| Finished::Nothing)?),
                    hashed = Background::result(&mut self.early_hashing) => Some(hashed.map(|()| Finished::Nothing)?),
                    cleared = Background::result(&mut self.clearance) => cleared?.map(Finished::MayOverwrite),
                    attempt = Background::result(&mut self.save) => match attempt? {
                        Attempt::Saved(verified) => Some(Finished::Saved(verified)),
                        Attempt::Matched => Some(Finished::Repaired),
                        Attempt::Damaged(generations) => Some(Finished::Damaged(generations)),
                        Attempt::Abandoned => None,
                    },
        rotten = Background::result(&mut self.first_check) => rotten?.map(Finished::Checked),
                };
        Ok(finished.expect("work gives up only once its result can no longer be seen"))
    }

    /// Whether a save may be announced. If the file was written to since it was hashed, the
    /// output is taken away and the save starts over.
    pub(super) async fn stands(&mut self, verified: Verified) -> Result<bool, Error> {
        let stands = match self.custody.clone() {
            Custody::Download(download) => off_thread(move || download.hand_over(verified)).await?,
            Custody::Objects(download) => off_thread(move || download.hand_over(verified)).await?,
            Custody::Source(_) => true,
        };
        if !stands {
            self.take_back().await?;
            self.start();
        }
        Ok(stands)
    }

    /// The loop waits for this, so that a stop finds it either done or not begun.
    pub(super) async fn begin_overwriting(&mut self, cleared: Cleared) -> Result<(), Error> {
        if let Custody::Download(download) = self.custody.clone() {
            off_thread(move || download.begin_overwriting(cleared)).await?;
        }
        self.awaits_clearance = false;
        Ok(())
    }

    /// The loop waits, folder sync included: it is rare, and no repair may be written before it.
    pub(super) async fn unsave(&mut self) -> Result<(), Error> {
        (self.found, self.save, self.asked) = (None, None, false);
        self.take_back().await
    }

    async fn take_back(&self) -> Result<(), Error> {
        match self.custody.clone() {
            Custody::Download(download) => off_thread(move || download.unsave()).await?,
            Custody::Objects(download) => off_thread(move || download.unsave()).await?,
            Custody::Source(source) => off_thread(move || source.unsave()).await,
        }
        Ok(())
    }

    /// The machine has found damage. Says whether it may write repairs, which it will do next
    /// unless the patch is a player's saved output.
    pub(super) async fn allow_repair(&mut self) -> Result<bool, Error> {
        match self.custody.clone() {
            Custody::Download(download) => {
                return Ok(off_thread(move || !download.is_handed_over()).await);
            }
            Custody::Objects(download) => {
                return Ok(off_thread(move || !download.is_handed_over()).await);
            }
            Custody::Source(source) => {
                // The machine sends no `Unsave` for a save that it never asked for.
                self.unsave().await?;
                if !self.repairing || self.allowed_at.is_none_or(|it| it.elapsed() > VERDICT_LASTS)
                {
                    off_thread(move || source.allow_repair()).await?;
                    self.allowed_at = Some(Instant::now());
                }
            }
        }
        self.repairing = true;
        Ok(true)
    }

    /// The loop waits, since the next object takes this one's room.
    pub(super) async fn free(&self, generation: u32) {
        if let Custody::Objects(download) = &self.custody {
            off_thread(download.free(generation)).await;
        }
    }

    pub(super) fn give_up(&mut self) {
        (self.save, self.first_check, self.source_tick, self.clearance) = (None, None, None, None);
        self.early_hashing = None;
        if let Custody::Source(source) = &self.custody {
            source.step_aside();
        }
    }

    /// To be called once no job runs any more, or the node goes on with other releases.
    pub(super) fn close(&self, discard: bool, is_withdrawn: bool) -> Result<(), Error> {
        match &self.custody {
            Custody::Download(download) if discard => download.cancel(),
            Custody::Download(download) if is_withdrawn => download.put_back(),
            Custody::Objects(download) if discard => download.cancel(),
            Custody::Download(_) => Ok(()),
            Custody::Objects(download) => {
                download.make_way();
                Ok(())
            }
            Custody::Source(source) => {
                source.close();
                Ok(())
            }
        }
    }

    fn start(&mut self) {
        self.early_hashing = None;
        let (custody, asker) = (self.custody.clone(), self.asker.clone());
        self.save = Some(Background::start(move |give_up| match custody {
            Custody::Download(download) => {
                download.save(give_up, &|| Ok(asker.ask(Act::Save, give_up)))
            }
            Custody::Objects(download) => {
                download.save(give_up, &|| Ok(asker.ask(Act::Save, give_up)))
            }
            Custody::Source(source) => source.save(give_up),
        }));
    }
}

impl<T: Send + 'static> Background<T> {
    fn start(work: impl FnOnce(GiveUp) -> Result<T, Error> + Send + 'static) -> Self {
        let called_off = Arc::new(AtomicBool::new(false));
        let flag = called_off.clone();
        let task = tokio::task::spawn_blocking(move || work(&|| flag.load(Ordering::SeqCst)));
        Self { called_off, task }
    }

    /// Waits for the work in `slot`, if there is any, and empties it.
    async fn result(slot: &mut Option<Self>) -> Result<T, Error> {
        let Some(background) = slot else { return pending().await };
        let result = joined((&mut background.task).await);
        *slot = None;
        result
    }
}

impl<T> Drop for Background<T> {
    fn drop(&mut self) {
        self.called_off.store(true, Ordering::SeqCst);
    }
}
