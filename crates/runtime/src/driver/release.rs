//! One release that a node holds, and what it has for the release's peer.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use futures_util::future::select_all;
use patchswarm_mirror::LazyClient;
use patchswarm_protocol::statements::{Cleared, Heard, Place};
use patchswarm_protocol::store::Home;
use patchswarm_protocol::{Role, Stored, Time};
use patchswarm_trust::{Manifest, Numbering, PatchId};
use tokio::sync::watch;

use super::chore::off_thread;
use super::leaving::Leaving;
use super::notes::Notes;
use super::saving::{Finished, Saving};
use super::stalls::Stalls;
use crate::controls::Wishes;
use crate::opened::{OpenedRelease, Reply};
use crate::report::{Reports, Speedometer};
use crate::statements::{Asker, Lookups, Question};
use crate::{Controls, Ending, Error, Report, Totals};

/// How far the driver has come with the machine's statements.
#[derive(Default)]
pub(super) enum Stage {
    #[default]
    Running,
    /// Another thread waits for the answer to its question.
    Asked(Sender<Cleared>),
    /// The patch is withdrawn, and the user has yet to be told. Not even a stop comes before that.
    Withdrawing,
    Withdrawn,
    /// A player has told its neighbours too.
    Leaving,
}

/// Whether a player's save must be confirmed, and whether the last answer was.
pub(super) struct Confirmation {
    pub(super) is_needed: bool,
    pub(super) is_given: bool,
}

impl Confirmation {
    pub(super) fn new(options: &crate::Options, is_given: bool) -> Self {
        Self { is_needed: options.needs_confirmation, is_given }
    }
}

pub(super) struct Release {
    /// Under its latest ledger and statements.
    pub(super) manifest: Manifest,
    pub(super) numbering: Arc<Numbering>,
    pub(super) lookups: Lookups,
    /// Those that have yet to [start](super::Driver::start_looks). The machine has one at most for each place.
    pub(super) waiting_looks: VecDeque<Place>,
    /// Where its objects lie. A player has none for a release that it has never fetched.
    pub(super) home: Option<Home>,
    /// A player's node goes on holding a release after its peer has ended.
    pub(super) peer: Option<Box<Tenant>>,
    /// When the node heard of its withdrawal.
    pub(super) withdrawn_at: Option<Time>,
    /// What has come for a peer while it had none. The next one for this release gets it.
    pub(super) missed: Missed,
}

#[derive(Default)]
pub(super) struct Missed {
    pub(super) unkept: Option<Manifest>,
    pub(super) superseded: Option<Report>,
}

/// What a node has of a running [`Peer`](crate::Peer).
pub(super) struct Tenant {
    pub(super) saving: Saving,
    pub(super) notes: Notes,
    pub(super) asker: Asker,
    pub(super) confirmation: Confirmation,
    pub(super) stage: Stage,
    pub(super) stalls: Stalls,
    pub(super) speedometer: Speedometer,
    /// What the node has done while this release led.
    pub(super) totals: Totals,
    pub(super) controls: Controls,
    wishes: watch::Receiver<Wishes>,
    /// See [`crate::Options::is_a_lone_player`].
    pub(super) is_a_lone_player: bool,
    /// A resumed download has yet to find all that it had.
    pub(super) is_recounting: bool,
    pub(super) linger: Duration,
    /// A save or a check that has ended since the last turn.
    pub(super) finished: Option<Finished>,
    /// When the output was saved.
    pub(super) saved_at: Option<Time>,
    pub(super) leaving: Leaving,
    /// It ends with this at the end of the turn.
    pub(super) failure: Option<Error>,
    /// Held back until the end of the turn.
    pub(super) news: Vec<Report>,
    pub(super) reports: Reports,
    reply: Reply,
}

/// Why a release needs a turn.
pub(super) enum Stir {
    Heard(Box<Heard>),
    Question(Question),
    Wishes,
    /// Its peer has whatever has come of a chore.
    Chore,
}

impl Release {
    pub(super) fn new(manifest: Manifest, numbering: Arc<Numbering>, client: LazyClient) -> Self {
        let (waiting_looks, home, peer, withdrawn_at, missed) = Default::default();
        let lookups = Lookups::new(client, manifest.clone());
        Self { manifest, numbering, lookups, waiting_looks, home, peer, withdrawn_at, missed }
    }

    pub(super) fn id(&self) -> PatchId {
        self.manifest.id()
    }

    pub(super) fn stands(&self) -> bool {
        self.withdrawn_at.is_none()
    }

    /// The node's numbers for these of its generations.
    pub(super) fn numbers(&self, generations: impl IntoIterator<Item = u32>) -> Vec<u32> {
        generations.into_iter().filter_map(|it| self.numbering.number(it)).collect()
    }

    /// Waits until any of them needs a turn, and says which. Safe to cancel.
    pub(super) async fn first_stirred(all: &mut [Self]) -> (usize, Stir) {
        if let [only] = all {
            return (0, only.stirred().await);
        }
        let (stir, at, _) = select_all(all.iter_mut().map(|it| Box::pin(it.stirred()))).await;
        (at, stir)
    }

    async fn stirred(&mut self) -> Stir {
        let (stands, peer) = (self.stands(), self.peer.as_deref_mut());
        let of_the_peer = async move {
            let Some(peer) = peer else { return pending().await };
            let done = tokio::select! {
                question = peer.asker.question() => return Stir::Question(question),
                Ok(()) = peer.wishes.changed() => return Stir::Wishes,
                result = peer.saving.finished(), if stands => result.map(|it| peer.finished = Some(it)),
                result = peer.notes.finished() => result,
            };
            done.unwrap_or_else(|error| peer.fail(error));
            Stir::Chore
        };
        tokio::select! {
            heard = self.lookups.next() => Stir::Heard(heard.into()),
            stir = of_the_peer => stir,
        }
    }
}

impl Tenant {
    /// `waited` is the wait before the node's run, and when that began.
    pub(super) fn new(opened: OpenedRelease, waited: (Duration, Time), now: Time) -> Box<Self> {
        let OpenedRelease {
            options,
            state,
            custody,
            found,
            stored,
            is_confirmed,
            controls,
            reports,
            reply,
            ..
        } = opened;
        let (mut notes, asker) = (
            Notes::new(state, custody.patch(), waited, now),
            options.asker.clone().unwrap_or_default(),
        );
        notes.statements.keeps_the_memory = options.keeper.is_none();
        let rotten = custody.rotten_at_start();
        Box::new(Self {
            totals: Totals { generations_damaged: rotten.len() as u64, ..Totals::default() },
            news: rotten.iter().map(|&generation| Report::Damaged { generation }).collect(),
            saving: Saving::new(custody, stored, found, asker.clone()),
            notes,
            asker,
            confirmation: Confirmation::new(&options, is_confirmed),
            stage: Stage::default(),
            stalls: Stalls::new(now),
            speedometer: Speedometer::since(now),
            wishes: controls.watch(),
            controls,
            is_a_lone_player: options.is_a_lone_player(),
            is_recounting: options.part.role() == Role::Player
                && stored == Stored::Unknown
                && options.selected.is_none(),
            linger: if options.asker.is_some() { Duration::MAX } else { options.part.linger() },
            finished: None,
            saved_at: None,
            leaving: Leaving::default(),
            failure: None,
            reports,
            reply,
        })
    }

    pub(super) fn fail(&mut self, error: Error) {
        self.failure.get_or_insert(error);
    }

    /// This generation has been decoded, or found on the disk.
    pub(super) fn note_whole(&mut self, generation: u32) {
        self.saving.note_whole(generation);
        let is_selected =
            self.saving.patch().selected.as_ref().is_some_and(|it| it.has(generation));
        self.news.extend(is_selected.then_some(Report::Decoded { generation }));
    }

    pub(super) fn flush(&mut self) {
        self.reports.tell_of_set_aside(self.saving.patch().aside.take_untold());
        self.news.drain(..).for_each(|report| self.reports.send(report));
    }

    /// Closes its files, and tells the peer how it has ended. A player's ends in any `withdrawal`.
    pub(super) async fn end(self: Box<Self>, withdrawal: Option<String>, role: Role) {
        let Self { saving, notes, controls, saved_at, failure, reports, reply, .. } = *self;
        let (discard, is_withdrawn) = (controls.is_cancelled(), withdrawal.is_some());
        let close = move || {
            reports.tell_of_set_aside(saving.patch().aside.take_untold());
            drop(notes);
            failure.map_or(Ok(()), Err).map(|()| saving.close(discard, is_withdrawn))
        };
        let ending = if saved_at.is_some() { Ending::Saved } else { Ending::Stopped };
        reply.give(off_thread(close).await.and_then(|closed| {
            match withdrawal.filter(|_| role == Role::Player) {
                Some(reason) => Err(Error::Withdrawn(reason)),
                None => closed.map(|()| ending),
            }
        }));
    }
}
