//! Answers the studio's calls. Anyone can make one, so callers that have no key of a game get only what is left over.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use patchswarm_net::{Event, Lane, Network};
use patchswarm_trust::{Digest, Game, KeyRole, Ledger, PeerId};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::wire::{self, Ask, Inbox, LedgerCopy, Reply, Request};
use crate::keeper::Handed;
use crate::workers::joined;
use crate::{GameKeeper, Keepers, Lack, Offer, OriginReport, Receipt};

/// Each may hold a ledger in memory. The oldest link of its kind makes room for a new one, and a studio's command
/// that loses its link dials again.
const STUDIO_LINKS_MAX: usize = 32;
const STRANGER_LINKS_MAX: usize = 4;

/// A link that asks nothing for this long is closed.
const IDLE_MAX: Duration = Duration::from_secs(600);

/// How long an answer waits for the sources and the disk.
const SETTLE_MAX: Duration = Duration::from_secs(3);
const SETTLE_CHECK: Duration = Duration::from_millis(2);

struct Caller {
    is_studio: bool,
    inbox: Inbox,
    requests: mpsc::Sender<Request>,
}

/// One link, for the task that answers it.
struct Session {
    network: Network,
    keepers: Keepers,
    link: u64,
    caller: PeerId,
    is_studio: bool,
    offered: Option<Ledger>,
    /// The base of the next delta.
    shared: Option<Ledger>,
}

/// From now on the port takes the calls. They are answered while the result is polled.
pub(super) fn open(port: &Network, keepers: Keepers) -> impl Future<Output = ()> + use<> {
    let (network, mut events) = port.join_for_others(wire::PROTOCOL.into(), wire::FRAME_MAX);
    let mut callers = BTreeMap::<u64, Caller>::new();
    async move {
        while let Some(event) = events.recv().await {
            match event {
                Event::Linked { link, peer, .. } => {
                    let session = Session::new(&network, &keepers, link, PeerId(peer));
                    make_room(&mut callers, session.is_studio, &network);
                    let (requests, asked) = mpsc::channel(1);
                    let inbox = Inbox::new(wire::REQUEST_LEN_MAX);
                    callers.insert(link, Caller { is_studio: session.is_studio, inbox, requests });
                    tokio::spawn(session.run(asked));
                }
                Event::Frame { link, bytes, .. } => {
                    let is_in_order = callers.get_mut(&link).is_none_or(|it| it.take(&bytes));
                    if !is_in_order {
                        callers.remove(&link);
                        network.close(link);
                    }
                }
                Event::Closed { link } => _ = callers.remove(&link),
                _ => {}
            }
        }
    }
}

fn make_room(callers: &mut BTreeMap<u64, Caller>, is_studio: bool, network: &Network) {
    let max = if is_studio { STUDIO_LINKS_MAX } else { STRANGER_LINKS_MAX };
    let alike =
        Vec::from_iter(callers.iter().filter(|it| it.1.is_studio == is_studio).map(|it| *it.0));
    if alike.len() >= max {
        callers.remove(&alike[0]);
        network.close(alike[0]);
    }
}

impl Caller {
    /// False if the caller has broken the rules.
    fn take(&mut self, frame: &[u8]) -> bool {
        self.inbox
            .take(frame)
            .is_ok_and(|whole| whole.is_none_or(|it| self.requests.try_send(it).is_ok()))
    }
}

impl Session {
    fn new(network: &Network, keepers: &Keepers, link: u64, caller: PeerId) -> Self {
        let has_a_key = |keeper: &GameKeeper| {
            let memory = keeper.memory();
            [KeyRole::Push, KeyRole::Renew]
                .iter()
                .any(|&it| memory.keys_with(it).any(|key| key == caller))
        };
        let is_studio = keepers.all().iter().any(has_a_key);
        if is_studio {
            network.trust(link);
            network.favour(link, true);
        }
        let (network, keepers) = (network.clone(), keepers.clone());
        Self { network, keepers, link, caller, is_studio, offered: None, shared: None }
    }

    async fn run(mut self, mut asked: mpsc::Receiver<Request>) {
        // A stranger's replies take their turns among the blocks.
        let lane = if self.is_studio { Lane::Evidence } else { Lane::Bulk };
        while let Ok(Some(request)) = timeout(IDLE_MAX, asked.recv()).await
            && let Some(reply) = self.answer(request).await
        {
            wire::send(&self.network, self.link, lane, &reply).await;
        }
        self.network.close(self.link);
    }

    /// `None` for a request that no program of ours makes.
    async fn answer(&mut self, Request { game, ask }: Request) -> Option<Reply> {
        let Some(keeper) = self.keepers.find(&game) else { return Some(Reply::OtherGame) };
        let (caller, game) = (self.caller, &game);
        let ledger = match ask {
            Ask::OfferDelta { delta, offer } => {
                let base = self.shared.clone()?;
                let bytes = joined(spawn_blocking(move || delta.apply(&base)).await)?;
                Some(self.take_offer(&keeper, game, Some(bytes), offer).await?)
            }
            Ask::Report { known } => return Some(self.report(&keeper, game, &known)),
            Ask::Offer { ledger, offer } => {
                Some(self.take_offer(&keeper, game, ledger, offer).await?)
            }
            Ask::Attest { ledger } => {
                let ledger = match ledger {
                    Some(bytes) => Some(check(bytes).await?),
                    None => None,
                };
                // It counts only once the sources have been read, and the origin may just have started.
                self.settle(&keeper, || keeper.is_sure() || keeper.awaits_attestation()).await;
                keeper.take_attestation(&Handed { caller, game, ledger: ledger.as_ref() });
                ledger
            }
        };
        Some(Reply::Receipt(self.receipt(&keeper, game, ledger.as_ref()).await))
    }

    async fn take_offer(
        &mut self,
        keeper: &GameKeeper,
        game: &Game,
        bytes: Option<Bytes>,
        offer: Offer,
    ) -> Option<Ledger> {
        if let Some(bytes) = bytes {
            self.offered = Some(check(bytes).await?);
            self.shared.clone_from(&self.offered);
        }
        let ledger = self.offered.clone()?;
        keeper.take_from_the_studio(
            &Handed { caller: self.caller, game, ledger: Some(&ledger) },
            offer,
        );
        Some(ledger)
    }

    fn report(&mut self, keeper: &GameKeeper, game: &Game, known: &[Digest]) -> Reply {
        let OriginReport { ledgers, withdrawals, is_sure, sources, channels, served } =
            self.report_for_this_caller(keeper, game);
        self.shared = ledgers.first().cloned();
        let copy = |ledger: Ledger| match ledger.fingerprint() {
            print if known.contains(&print) => LedgerCopy::Known(print),
            _ => LedgerCopy::Whole(ledger.to_shared()),
        };
        let ledgers = ledgers.into_iter().map(copy).collect();
        Reply::Report { ledgers, withdrawals, is_sure, sources, channels, served }
    }

    /// The URL of a private beta is a secret.
    fn report_for_this_caller(&self, keeper: &GameKeeper, game: &Game) -> OriginReport {
        let report = keeper.report();
        let is_a_new_owner = game.owner() == self.caller
            && game.continues(keeper.memory().game())
            && game.is_valid();
        match self.is_studio || is_a_new_owner {
            true => report,
            false => OriginReport { sources: Vec::new(), channels: Vec::new(), ..report },
        }
    }

    async fn receipt(&self, keeper: &GameKeeper, game: &Game, ledger: Option<&Ledger>) -> Receipt {
        if self.is_studio {
            keeper.retry_saving().await;
        }
        self.settle(keeper, || keeper.lack(ledger).is_none()).await;
        let mut lack = keeper.lack(ledger);
        let has_the_withdrawals = ledger.is_some_and(|it| keeper.has_saved_the_withdrawals_of(it));
        let OriginReport { is_sure, sources, channels, served, .. } =
            self.report_for_this_caller(keeper, game);
        if let Some(Lack::NotInSource(names) | Lack::NotUploaded(names)) = &mut lack {
            *names = sources;
        }
        Receipt { lack, is_sure, has_the_withdrawals, channels, served }
    }

    /// Has the sources read out of turn, and waits for them and the disk unless the answer `is_ready` sooner.
    async fn settle(&self, keeper: &GameKeeper, is_ready: impl Fn() -> bool) {
        let (round, began) = (self.keepers.ask_for_reads(), Instant::now());
        while !is_ready() && !keeper.has_settled(round) && began.elapsed() < SETTLE_MAX {
            sleep(SETTLE_CHECK).await;
        }
    }
}

/// Off the network's threads, since a ledger may have megabytes.
async fn check(bytes: Bytes) -> Option<Ledger> {
    joined(spawn_blocking(move || Ledger::from_shared(&bytes).ok()).await)
}
