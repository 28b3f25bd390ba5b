//! The ledgers and the withdrawal of a launch. The plan says when each is made known.

use patchswarm_scenario::{Effect, Offer, Plan, PlannedLedger, Turn};
use patchswarm_trust::{
    ChangeId, ChannelState, Cohort, Digest, Draft, Followed, Game, GameGrant, Identity, Ledger,
    LedgerMark, Manifest, NamedStore, PatchId, ReleaseEntry, Statement,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::releases::Releases;
use crate::time::{MICROSECOND, Nanos, RELEASE_MS};

/// The channel that every peer follows, but for testers.
pub(crate) const LIVE: &str = "live.channel";
pub(crate) const BETA: &str = "beta.channel";

/// One launch in three has so many older releases, which make a ledger of three parts on a link.
const OLDER_RELEASES: u32 = 400;

pub(crate) struct Publisher {
    /// By their numbers. A plain launch has none.
    pub(crate) ledgers: Vec<Ledger>,
    /// Those after the first.
    pub(crate) planned: Vec<PlannedLedger>,
    pub(crate) withdrawal: Statement,
    /// A withdrawal that the stranger has signed.
    pub(crate) forgery: Statement,
    /// Whoever brings either to a peer calls under this key, which has no ticket.
    pub(crate) stranger: Identity,
}

impl Publisher {
    pub(crate) fn new(
        plan: &Plan,
        (manifest, releases): (&Manifest, &Releases),
        key: &Identity,
        rng: ChaCha8Rng,
    ) -> Self {
        let stranger = Identity::from_bytes(&Digest::of(b"a stranger").0);
        let withdraw =
            |key| Statement::withdrawal(manifest.id(), key, "as planned").expect("a plain reason");
        let mut publisher = Self {
            ledgers: Vec::new(),
            planned: plan.later_ledgers(),
            withdrawal: withdraw(key),
            forgery: withdraw(&stranger),
            stranger,
        };
        if plan.has_ledger() {
            publisher.sign_ledgers(plan, (manifest, releases), key, rng);
        }
        publisher
    }

    /// The manifest as a peer gets it that reads the channel under the ledger with this number.
    pub(crate) fn by_channel(
        &self,
        manifest: &Manifest,
        number: u32,
        (name, cohort): (&str, Option<Cohort>),
    ) -> Manifest {
        let (hints, manifest_at) = Default::default();
        let followed =
            Followed { name: name.into(), location: name.into(), hints, manifest_at, cohort };
        manifest.with_ledger(&self.ledgers[number as usize]).0.following(followed)
    }

    /// The number of the ledger that the store has at this time.
    pub(crate) fn stored_at(&self, time: Nanos) -> u32 {
        let is_stored = |it: &PlannedLedger| it.store_us.is_some_and(|us| us * MICROSECOND <= time);
        self.planned.iter().rposition(is_stored).map_or(0, |place| place as u32 + 1)
    }

    /// The number of the latest ledger that has been signed by this time, and still names the release.
    pub(crate) fn last_harmless_at(&self, time: Nanos) -> u32 {
        let is_harmless =
            |it: &&PlannedLedger| it.effect == Effect::None && it.at_us * MICROSECOND <= time;
        self.planned.iter().take_while(is_harmless).count() as u32
    }

    pub(crate) fn number_of(&self, mark: LedgerMark) -> Option<u32> {
        self.ledgers.iter().position(|it| it.mark() == mark).map(|number| number as u32)
    }

    fn sign_ledgers(
        &mut self,
        plan: &Plan,
        (manifest, releases): (&Manifest, &Releases),
        key: &Identity,
        mut rng: ChaCha8Rng,
    ) {
        let patch = manifest.id();
        let game = manifest.game().expect("a plain patch is a game").clone();
        let mut first = Draft::new(game, ChangeId(rng.random()));
        first.set_channel(LIVE, ChannelState { live: Some(patch), ..ChannelState::default() });
        let direct = Some("https://store.test/game".to_string());
        let (address, url) = ("s3://store/game".into(), "https://cache.test/game".into());
        let store = NamedStore {
            address,
            url,
            direct,
            access: patchswarm_trust::Access::Tickets,
            services: Vec::new(),
        };
        first.keys_mut().store = plan.mirrors.iter().any(|it| it.honest()).then_some(store);
        for number in (0..OLDER_RELEASES).filter(|_| plan.seed.is_multiple_of(3)) {
            let entry = ReleaseEntry::new(number.to_string(), number.into(), key.id(), 0);
            first.set_release(PatchId(rng.random()), entry);
        }
        let offers = plan.offers();
        if plan.channel {
            offer(&mut first, &offers[0], releases, (key, RELEASE_MS as u64));
        }
        let mut last = first.sign(key, RELEASE_MS as u64).expect("the owner signs");
        for (planned, offered) in self.planned.iter().zip(&offers[1..]) {
            let mut draft = Draft::after(&last, ChangeId(rng.random()));
            let now_ms = RELEASE_MS as u64 + planned.at_us / 1000;
            match planned.effect {
                Effect::None => {}
                Effect::Hotfix(release, turn) => {
                    if turn == Turn::Rollback {
                        let withdrawal =
                            Statement::withdrawal(releases.id(release), key, "as planned");
                        draft.withdraw(releases.id(release), withdrawal.expect("a plain reason"));
                    }
                    offer(&mut draft, offered, releases, (key, now_ms));
                }
                Effect::Withdraws => draft.withdraw(patch, self.withdrawal.clone()),
                Effect::Replaces => {
                    let (live, earlier) = (Some(PatchId(rng.random())), vec![patch]);
                    draft.set_channel(
                        LIVE,
                        ChannelState { live, earlier, ..ChannelState::default() },
                    );
                }
            }
            let next = draft.sign(key, now_ms).expect("the owner signs");
            self.ledgers.push(std::mem::replace(&mut last, next));
        }
        self.ledgers.push(last);
    }
}

/// Sets both channels, and enters any release that is new.
fn offer(draft: &mut Draft, offer: &Offer, releases: &Releases, (key, now_ms): (&Identity, u64)) {
    let live = ChannelState {
        live: Some(releases.id(offer.live)),
        next: offer.rollout.map(|(release, _)| releases.id(release)),
        percent: offer.rollout.map_or(0, |(_, percent)| percent),
        earlier: offer.earlier.iter().map(|&it| releases.id(it)).collect(),
        promoted_ms: now_ms,
        ..ChannelState::default()
    };
    let mut beta = live.clone();
    if let Some(release) = offer.beta {
        beta.earlier.splice(..0, beta.live.replace(releases.id(release)));
    }
    for patch in beta.named().filter(|&it| draft.release(it).is_none()).collect::<Vec<_>>() {
        let number = releases.with_id(patch).expect("it is the launch's");
        draft.set_release(
            patch,
            ReleaseEntry::new(format!("v{number}"), number as u64, key.id(), now_ms),
        );
    }
    draft.set_channel(LIVE, live);
    draft.set_channel(BETA, beta);
}

/// A seeder's ticket admits to every channel.
pub(crate) fn grant(game: &Game, is_seeder: bool, is_tester: bool) -> GameGrant {
    let names = [LIVE].into_iter().chain(is_tester.then_some(BETA)).filter(|_| !is_seeder);
    let channels = names.map(GameGrant::channel_hash).collect();
    GameGrant { game: game.id(), is_seeder, channels, account: Vec::new(), expires_ms: None }
}
