//! The ledgers and the withdrawal of a launch. The plan says when each is made known.

use patchswarm_scenario::{Effect, Plan, PlannedLedger};
use patchswarm_trust::{
    ChangeId, ChannelState, Digest, Draft, Followed, Identity, Ledger, LedgerMark, Manifest,
    NamedStore, PatchId, ReleaseEntry, Statement,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::time::{MICROSECOND, Nanos, RELEASE_MS};

/// The channel that every peer follows.
const CHANNEL: &str = "live.channel";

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
    pub(crate) fn new(plan: &Plan, manifest: &Manifest, key: &Identity, rng: ChaCha8Rng) -> Self {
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
            publisher.sign_ledgers(plan, manifest, key, rng);
        }
        publisher
    }

    /// The manifest as a peer gets it that reads the channel under the ledger with this number.
    pub(crate) fn by_channel(&self, manifest: &Manifest, number: u32) -> Manifest {
        let (hints, manifest_at) = Default::default();
        let followed = Followed {
            name: CHANNEL.into(),
            location: CHANNEL.into(),
            hints,
            manifest_at,
            cohort: None,
        };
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
        manifest: &Manifest,
        key: &Identity,
        mut rng: ChaCha8Rng,
    ) {
        let patch = manifest.id();
        let game = manifest.game().expect("a plain patch is a game").clone();
        let mut first = Draft::new(game, ChangeId(rng.random()));
        first.set_channel(CHANNEL, ChannelState { live: Some(patch), ..ChannelState::default() });
        let direct = Some("https://store.test/game".to_string());
        let (address, url) = ("s3://store/game".into(), "https://cache.test/game".into());
        let store = NamedStore { address, url, direct, is_open: false, services: Vec::new() };
        first.keys_mut().store = plan.mirrors.iter().any(|it| it.honest()).then_some(store);
        for number in (0..OLDER_RELEASES).filter(|_| plan.seed.is_multiple_of(3)) {
            let entry = ReleaseEntry::new(number.to_string(), number.into(), key.id(), 0);
            first.set_release(PatchId(rng.random()), entry);
        }
        let mut last = first.sign(key, RELEASE_MS as u64).expect("the owner signs");
        for planned in &self.planned {
            let mut draft = Draft::after(&last, ChangeId(rng.random()));
            match planned.effect {
                Effect::None | Effect::Hotfix(..) => {}
                Effect::Withdraws => draft.withdraw(patch, self.withdrawal.clone()),
                Effect::Replaces => {
                    let (live, earlier) = (Some(PatchId(rng.random())), vec![patch]);
                    draft.set_channel(
                        CHANNEL,
                        ChannelState { live, earlier, ..ChannelState::default() },
                    );
                }
            }
            let next =
                draft.sign(key, RELEASE_MS as u64 + planned.at_us / 1000).expect("the owner signs");
            self.ledgers.push(std::mem::replace(&mut last, next));
        }
        self.ledgers.push(last);
    }
}
