//! What the service's requests and duties share.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use patchswarm_monitor::{Monitor, ServiceStatus, Trouble};
use patchswarm_runtime::service::read_token;
use patchswarm_runtime::{Controls, SharedProofs, files};
use patchswarm_server::NamedGame;
use patchswarm_store::{ServiceSettings, Settings, kbit_of};
use patchswarm_trust::{GameGrant, Identity, Ledger, PatchId, PeerId, SeederList, Ticket};
use serde::{Deserialize, Serialize};

use crate::bars::Bars;
use crate::clock::Clock;
use crate::fleet::{Fleet, Headcount};
use crate::list_changes::ListChanges;
use crate::login::Login;
use crate::note::Note;
use crate::records::{AccountId, Records, Rules};
use crate::refusal::Refusal;
use crate::roll::{Lately, Roll};
use crate::tally::Tally;
use crate::{Error, lock};

/// A failure at the records is a trouble for this long, unless a later request succeeds.
const FAILURE_LIFE: Duration = Duration::from_secs(30);

/// Shorter tokens could be guessed.
const TOKEN_LEN_MIN: usize = 16;

pub(crate) struct Service {
    pub(crate) settings: Settings,
    pub(crate) own: ServiceSettings,
    /// Names this server's file in the records.
    pub(crate) id: PeerId,
    pub(crate) secrets: Secrets,
    pub(crate) game: NamedGame,
    pub(crate) convictions: SharedProofs,
    pub(crate) bars: Bars,
    pub(crate) list_changes: Mutex<ListChanges>,
    /// Holds [`State::roll`], so that a restart counts nobody twice.
    pub(crate) roll_note: Note,
    pub(crate) records: Records,
    pub(crate) login: Option<Login>,
    pub(crate) monitor: Monitor,
    /// Those of the origin beside it.
    pub(crate) controls: Controls,
    pub(crate) state: Mutex<State>,
    pub(crate) began_at: Instant,
    pub(crate) clock: Clock,
}

pub(crate) struct Secrets {
    pub(crate) admission: Identity,
    /// The tokens' files are read at each use, so that one can be replaced with no restart.
    pub(crate) operator: PathBuf,
    pub(crate) join: PathBuf,
}

#[derive(Default)]
pub(crate) struct State {
    /// What this server has heard itself.
    pub(crate) own: View,
    /// What the others have, together.
    pub(crate) others: View,
    pub(crate) headcount: Headcount,
    /// When the last read of all those began.
    pub(crate) others_read_at: Option<Instant>,
    /// Whether the last write of its own view has failed.
    pub(crate) is_unshared: bool,
    /// The service's list, as it was last found in the game's store.
    pub(crate) published: Option<Arc<SeederList>>,
    pub(crate) are_records_public: bool,
    pub(crate) roll: Roll,
    /// Those in which any seeder has enrolled. A player can name no other.
    pub(crate) regions: BTreeSet<String>,
    failed_use: Option<(String, Instant)>,
    /// With the duty that has each.
    troubles: BTreeMap<(Trouble, &'static str), String>,
    /// How many requests for a ticket have been answered in each way.
    pub(crate) tickets: BTreeMap<&'static str, u64>,
}

/// A server's file in the records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct View {
    pub(crate) fleet: Fleet,
    pub(crate) tally: Tally,
    /// It is filled in only for the file, and does not add up.
    #[serde(default)]
    pub(crate) lately: Lately,
}

impl Secrets {
    pub(crate) fn read(folder: &Path) -> Result<Self, Error> {
        let admission = files::read_key(&folder.join("admission.key"))?;
        let [operator, join] = ServiceSettings::TOKEN_FILES.map(|it| folder.join(it));
        read_strong_token(&operator).and(read_strong_token(&join))?;
        Ok(Self { admission, operator, join })
    }
}

pub(crate) fn read_strong_token(path: &Path) -> Result<String, Error> {
    let token = read_token(path)?;
    (token.len() >= TOKEN_LEN_MIN).then_some(token).ok_or_else(|| Error::WeakToken(path.into()))
}

impl State {
    pub(crate) fn with(roll: Roll) -> Self {
        Self { roll, ..Self::default() }
    }

    pub(crate) fn count_heads(&mut self, now_ms: u64) {
        self.headcount = Headcount::of(&self.own.fleet, &self.others.fleet, now_ms);
    }
}

impl View {
    pub(crate) fn add(&mut self, other: &Self) {
        self.fleet.merge(&other.fleet);
        self.tally.add(&other.tally);
    }
}

impl Service {
    /// The ledger, if this server's tickets are of any use under it.
    pub(crate) fn ledger(&self) -> Result<Ledger, Refusal> {
        let unread = || {
            Refusal::unavailable("ledger_unread", "this server has yet to read the game's ledger")
        };
        let ledger = self.game.ledger().ok_or_else(unread)?;
        match ledger.keys().admission == Some(self.secrets.admission.id()) {
            true => Ok(ledger),
            false => Err(Refusal::unavailable(
                "stale_key",
                "this server's admission key is not the game's",
            )),
        }
    }

    /// The rules, if this server is sure of them.
    pub(crate) fn rules(&self) -> Result<Arc<Rules>, Refusal> {
        self.records.fresh_rules().ok_or_else(Refusal::records_down)
    }

    /// The Unix time in milliseconds, by the time servers if they find this machine's clock wrong.
    pub(crate) fn now_ms(&self) -> u64 {
        self.clock.now_ms()
    }

    /// Fails while a wrong clock may have yet to be found out. With no release, nobody needs the time.
    pub(crate) fn check_clock(&self) -> Result<(), Refusal> {
        let is_checked = self.clock.is_checked() || self.game.channel_urls().is_empty();
        let unchecked = || {
            Refusal::unavailable("clock_unchecked", "this server has yet to ask its time servers")
        };
        is_checked.then_some(()).ok_or_else(unchecked)
    }

    /// Between two lists, while no ban comes.
    pub(crate) fn list_round(&self) -> Duration {
        lock(&self.state).headcount.beat() * 2 / 3
    }

    /// The release in whose figures this one belongs. A way back is a delta to the release that has it.
    pub(crate) fn counted_as(&self, patch: PatchId) -> PatchId {
        let Some(ledger) = self.game.ledger() else { return patch };
        let live_with_it =
            ledger.channels().find(|(_, it)| it.ways_back.iter().any(|it| it.manifest == patch));
        let owner =
            || ledger.releases().find(|(_, it)| it.ways_back().any(|it| it.manifest == patch));
        live_with_it.and_then(|it| it.1.live).or_else(|| owner().map(|it| it.0)).unwrap_or(patch)
    }

    pub(crate) fn notes(&self) -> [&Note; 3] {
        [&self.records.copy, &self.bars.note, &self.roll_note]
    }

    pub(crate) fn note_the_roll(&self) {
        let changed = lock(&self.state).roll.if_changed();
        changed.into_iter().for_each(|it| self.roll_note.set(it.to_bytes()));
    }

    /// A player's ticket is for one channel, and a seeder's, with none, for all.
    pub(crate) fn ticket(
        &self,
        ledger: &Ledger,
        peer: &PeerId,
        account: AccountId,
        channel: Option<&str>,
        expires_ms: u64,
    ) -> String {
        let grant = GameGrant {
            game: ledger.game().id(),
            is_seeder: channel.is_none(),
            channels: channel.into_iter().map(GameGrant::channel_hash).collect(),
            account: account.0,
            expires_ms: Some(expires_ms),
        };
        Ticket::for_game(grant, peer, &self.secrets.admission).to_string()
    }

    /// The grant in a ticket that this game's admission key has given the `peer`.
    pub(crate) fn grant_in(
        &self,
        ticket: &Ticket,
        peer: &PeerId,
        ledger: &Ledger,
    ) -> Option<GameGrant> {
        ticket
            .game_grant(self.secrets.admission.id(), peer)
            .filter(|it| it.game == ledger.game().id())
            .cloned()
    }

    /// All servers' view, without the seeders that are banned.
    pub(crate) fn view(&self) -> View {
        let (rules, state) = (self.records.rules(), lock(&self.state));
        let mut view = state.own.clone();
        view.add(&state.others);
        drop(state);
        view.fleet.0.retain(|key, _| {
            rules.as_ref().is_none_or(|it| !it.is_banned(&AccountId::of_seeder(key)))
        });
        view.fleet.forget_the_old(self.now_ms());
        view
    }

    pub(crate) fn configured_kbit(&self) -> u32 {
        self.own.least_mbit.and_then(|it| kbit_of(it).ok()).unwrap_or(0)
    }

    /// Records that can be read may still refuse or delay a request's write.
    pub(crate) fn note_use_of_records(&self, failure: Option<&String>) {
        lock(&self.state).failed_use = failure.map(|it| (it.clone(), Instant::now()));
    }

    /// Why the latest request at the records has failed, if that was just now.
    pub(crate) fn failed_use_of_records(&self) -> Option<String> {
        lock(&self.state)
            .failed_use
            .clone()
            .filter(|it| it.1.elapsed() < FAILURE_LIFE)
            .map(|it| it.0)
    }

    /// Says what one duty finds wrong, or that nothing is. The log has each change.
    pub(crate) fn note(&self, trouble: (Trouble, &'static str), text: Option<String>) {
        let mut state = lock(&self.state);
        match (state.troubles.remove(&trouble), &text) {
            (None, Some(text)) => tracing::warn!("{text}"),
            (Some(was), None) => tracing::info!(was, "a trouble of the service has ended"),
            _ => {}
        }
        state.troubles.extend(text.map(|it| (trouble, it)));
    }

    /// Gives the monitor the latest figures, and the origin the least speed.
    pub(crate) fn report(&self) {
        // This notes when the origin has started.
        self.clock.is_checked();
        let (view, rules, configured) = (self.view(), self.records.rules(), self.configured_kbit());
        let least_kbit = rules.as_ref().map_or(configured, |it| it.least_kbit(configured));
        self.controls.set_least_speed(least_kbit);
        let (fleet, releases) = (view.fleet.by_region(self.now_ms()), view.tally.outcomes());
        let banned = rules.map_or(0, |it| it.bans().len() as u64);
        let mut state = lock(&self.state);
        state.regions.extend(view.fleet.0.into_values().map(|it| it.region));
        let (tickets, mut troubles) = (state.tickets.clone(), BTreeMap::<_, String>::new());
        for ((trouble, _), text) in &state.troubles {
            let all = troubles.entry(*trouble).or_default();
            *all = format!("{all} {text}").trim_start().into();
        }
        drop(state);
        self.monitor.note_service(ServiceStatus {
            fleet,
            releases,
            least_kbit,
            banned,
            tickets,
            troubles,
        });
    }
}
