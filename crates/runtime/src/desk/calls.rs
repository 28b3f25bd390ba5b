//! The studio's calls to the desks of a game's origins.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use patchswarm_net::Network;
use patchswarm_trust::{Digest, Game, Identity, Ledger, Origin};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use super::delta::Delta;
use super::line::{self, Link, Reach, Unanswered};
use super::wire::{Ask, LedgerCopy, Reply, Request};
use crate::{Error, Lack, Offer, OriginReport, Receipt};

/// An origin that is still saving an offer is asked again for this long. A save takes several syncs, and on a busy disk
/// each can take seconds.
const SAVING_MAX: Duration = Duration::from_secs(20);

/// Links to a game's origins. Every method blocks, and asks all the origins at once; not for asynchronous code.
///
/// An origin that is down is waited for once: for about 0.3 s if its machine refuses the call, and for 3.5 s if
/// nothing answers. It is still dialled after that, and is asked as soon as it has answered.
pub struct OriginCalls {
    game: Game,
    secret: [u8; 32],
    calls: Vec<Call>,
    /// Only a drop takes it.
    runtime: Option<Runtime>,
}

/// What has come of asking one origin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer<T> {
    /// Its answer.
    Given(T),
    /// It was not reached, or has not answered.
    Silent,
    /// It speaks another version of the protocol.
    OtherVersion,
    /// It knows nothing of this game.
    OtherGame,
}

struct Call {
    game: Game,
    origin: Origin,
    network: Network,
    reach: watch::Receiver<Reach>,
    /// Has a closed link dialled again.
    wanted: Arc<Notify>,
    /// It has once let a request go unanswered, so a new link to it is not waited for.
    has_hung: bool,
    /// The link that gave the last report.
    reported_on: Option<Arc<Link>>,
    /// The last ledger that was sent, and on which link.
    offered: Option<(Arc<Link>, Bytes)>,
    /// The base of the next delta, and the link whose other end has it.
    shared: Option<(Arc<Link>, Ledger)>,
}

impl<T> Answer<T> {
    /// The answer, if there is one.
    pub fn given(&self) -> Option<&T> {
        match self {
            Self::Given(answer) => Some(answer),
            Self::Silent | Self::OtherVersion | Self::OtherGame => None,
        }
    }
}

impl OriginCalls {
    /// Begins to dial, and returns at once. The `caller` is the key that signs the command, by which a desk lets it
    /// go ahead of strangers. One key may be given at several addresses.
    pub fn open(game: &Game, origins: &[Origin], caller: Option<&Identity>) -> Result<Self, Error> {
        let runtime = patchswarm_net::build_runtime(Builder::new_multi_thread().worker_threads(1));
        let mut calls = Self {
            game: game.clone(),
            secret: caller.map_or_else(rand::random, Identity::to_bytes),
            calls: Vec::new(),
            runtime: Some(runtime.map_err(Error::System)?),
        };
        calls.add(origins).map(|()| calls)
    }

    /// Begins to dial those of these that are new.
    pub fn add(&mut self, origins: &[Origin]) -> Result<(), Error> {
        for origin in origins {
            if self.calls.iter().all(|it| it.origin != *origin) {
                let call = self.dial(origin.clone())?;
                self.calls.push(call);
            }
        }
        Ok(())
    }

    /// Waits so long at most for every origin to answer the dial, as for one that may be starting just now.
    pub fn wait_for_all(&mut self, time: Duration) {
        self.for_each(move |mut call| async move {
            let has_answered = |reach: &Reach| {
                if matches!(reach, Reach::Dialling) {
                    call.wanted.notify_one();
                }
                matches!(reach, Reach::Linked(_) | Reach::OtherVersion)
            };
            tokio::time::timeout(time, call.reach.wait_for(has_answered)).await.ok();
            (call, ())
        });
    }

    /// Asks each what it holds. A ledger among the `known` is in the report too, but is not sent.
    pub fn reports(&mut self, known: &[Ledger]) -> Vec<(Origin, Answer<OriginReport>)> {
        let known = known.iter().map(|it| (it.fingerprint(), it.clone()));
        let known = Arc::new(Vec::from_iter(known));
        self.for_each(|mut call| {
            let (known, game) = (known.clone(), call.game.clone());
            async move {
                let request = |call: &mut Call, link: &Arc<Link>| {
                    call.reported_on = Some(link.clone());
                    Some(Ask::Report { known: known.iter().map(|it| it.0).collect() })
                };
                let answer = call.ask(request, |reply| read_report(reply, &game, &known)).await;
                call.reported_on.take_if(|_| answer.given().is_none());
                let held = answer.given().and_then(|it| it.ledgers.first().cloned());
                call.shared = call.reported_on.clone().zip(held);
                (call, answer)
            }
        })
    }

    /// Gives each the ledger. An origin reads its sources once more before it answers. Call this again to learn
    /// whether an upload has come through.
    pub fn offer(&mut self, ledger: &Ledger, offer: Offer) -> Vec<(Origin, Answer<Receipt>)> {
        let (bytes, ledger) = (ledger.to_shared(), ledger.clone());
        self.ask_for_receipts(SAVING_MAX, move |call, link| {
            let last = call.offered.replace((link.clone(), bytes.clone()));
            if last.is_some_and(|last| Arc::ptr_eq(&last.0, link) && last.1 == bytes) {
                return Some(Ask::Offer { ledger: None, offer });
            }
            let base = call.shared.replace((link.clone(), ledger.clone()));
            let base = base.filter(|it| Arc::ptr_eq(&it.0, link));
            Some(match base.and_then(|it| Delta::between(&it.1, &bytes)) {
                Some(delta) => Ask::OfferDelta { delta, offer },
                None => Ask::Offer { ledger: Some(bytes.clone()), offer },
            })
        })
    }

    /// The owner's word that this is the latest ledger, or that there is none, which makes an origin sure. Read it
    /// after [`reports`](Self::reports). It goes only over the links that gave those, since an origin that has
    /// restarted meanwhile may have lost a change that came after the read.
    pub fn attest(&mut self, ledger: Option<&Ledger>) -> Vec<(Origin, Answer<Receipt>)> {
        let ledger = ledger.map(Ledger::to_shared);
        // An offer may follow, and a withdrawal must not wait for another origin's disk.
        self.ask_for_receipts(Duration::ZERO, move |call, link| {
            let has_reported = call.reported_on.as_ref().is_some_and(|it| Arc::ptr_eq(it, link));
            has_reported.then(|| Ask::Attest { ledger: ledger.clone() })
        })
    }

    fn dial(&self, origin: Origin) -> Result<Call, Error> {
        let config = line::config(&origin, self.secret);
        let (network, events) = self.runtime().block_on(Network::bind(config))?;
        let ((sender, reach), wanted) = (watch::channel(Reach::Dialling), Arc::<Notify>::default());
        let linking =
            line::keep_linked(origin.clone(), network.clone(), events, sender, wanted.clone());
        self.runtime().spawn(linking);
        let (game, has_hung, reported_on, offered) = (self.game.clone(), false, None, None);
        Ok(Call {
            game,
            origin,
            network,
            reach,
            wanted,
            has_hung,
            reported_on,
            offered,
            shared: None,
        })
    }

    fn ask_for_receipts(
        &mut self,
        saving_max: Duration,
        request: impl Fn(&mut Call, &Arc<Link>) -> Option<Ask> + Clone + Send + Sync + 'static,
    ) -> Vec<(Origin, Answer<Receipt>)> {
        let read = |reply| match reply {
            Reply::Receipt(receipt) => Some(receipt),
            Reply::Report { .. } | Reply::OtherGame => None,
        };
        self.for_each(|mut call| {
            let (request, began) = (request.clone(), Instant::now());
            async move {
                // The origin waits for its disk before each answer, which paces this loop.
                loop {
                    let answer = call.ask(&request, read).await;
                    let lack = answer.given().and_then(|it| it.lack.as_ref());
                    if lack != Some(&Lack::StillSaving) || began.elapsed() >= saving_max {
                        return (call, answer);
                    }
                }
            }
        })
    }

    /// Lends each call to a task of its own. The outcomes are in the order of the origins.
    fn for_each<T: Send + 'static, Work: Future<Output = (Call, T)> + Send + 'static>(
        &mut self,
        work: impl Fn(Call) -> Work,
    ) -> Vec<(Origin, T)> {
        let calls = std::mem::take(&mut self.calls);
        let tasks = Vec::from_iter(calls.into_iter().map(|it| self.runtime().spawn(work(it))));
        let finish = |task| {
            let (call, outcome) = crate::workers::joined(self.runtime().block_on(task));
            let Call { origin, .. } = &call;
            ((origin.clone(), outcome), call)
        };
        let (outcomes, calls) = tasks.into_iter().map(finish).unzip();
        self.calls = calls;
        outcomes
    }

    fn runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("only a drop takes it")
    }
}

impl Call {
    /// A link that turns out to be closed is dialled once more, since the origin may have restarted.
    async fn ask<T>(
        &mut self,
        request: impl Fn(&mut Self, &Arc<Link>) -> Option<Ask>,
        read: impl FnOnce(Reply) -> Option<T>,
    ) -> Answer<T> {
        let mut closed = None;
        for _ in 0..2 {
            let is_settled = |reach: &Reach| match reach {
                Reach::Dialling => {
                    self.wanted.notify_one();
                    self.has_hung
                }
                Reach::Linked(link) => closed.as_ref().is_none_or(|it| !Arc::ptr_eq(it, link)),
                Reach::Down | Reach::OtherVersion => true,
            };
            let reach = self.reach.wait_for(is_settled).await.map(|it| it.clone());
            let link = match reach {
                Ok(Reach::Linked(link)) => link,
                Ok(Reach::OtherVersion) => return Answer::OtherVersion,
                Ok(Reach::Dialling | Reach::Down) | Err(_) => break,
            };
            let Some(ask) = request(self, &link) else { break };
            match link.exchange(&Request { game: self.game.clone(), ask }).await {
                Ok(Reply::OtherGame) => return Answer::OtherGame,
                Ok(reply) => return read(reply).map_or(Answer::Silent, Answer::Given),
                Err(Unanswered::Closed) => closed = Some(link),
                Err(Unanswered::Silent) => {
                    self.has_hung = true;
                    break;
                }
            }
        }
        Answer::Silent
    }
}

/// `None` unless every ledger in it is sound, and of this game.
fn read_report(reply: Reply, game: &Game, known: &[(Digest, Ledger)]) -> Option<OriginReport> {
    let Reply::Report { ledgers, withdrawals, is_sure, sources, channels, served } = reply else {
        return None;
    };
    let read = |copy| match copy {
        LedgerCopy::Known(digest) => known.iter().find(|it| it.0 == digest).map(|it| it.1.clone()),
        LedgerCopy::Whole(bytes) => Ledger::from_shared(&bytes)
            .ok()
            .filter(|it| it.game().id() == game.id() || it.game().is_related_to(game)),
    };
    let ledgers = ledgers.into_iter().map(read).collect::<Option<_>>()?;
    Some(OriginReport { ledgers, withdrawals, is_sure, sources, channels, served })
}

impl Drop for OriginCalls {
    /// The origins are told, so that their desks have room for the next command.
    fn drop(&mut self) {
        let Some(runtime) = self.runtime.take() else { return };
        let linked =
            self.calls.drain(..).filter(|it| matches!(*it.reach.borrow(), Reach::Linked(_)));
        runtime.block_on(async {
            JoinSet::from_iter(linked.map(|it| async move { it.network.shutdown().await }))
                .join_all()
                .await
        });
        // A name that is still being looked up is of no more use.
        runtime.shutdown_background();
    }
}

impl std::fmt::Debug for OriginCalls {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("OriginCalls").field("game", &self.game).finish_non_exhaustive()
    }
}
