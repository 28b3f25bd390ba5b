//! How a question ends once everyone in reach has had its say. Only this file makes a [`Cleared`].

use std::time::Duration;

use patchswarm_trust::{GrantMark, PatchId};

use super::Hearing;
use crate::statements::{Act, Meaning, Order, Place, SLEEP, Statements, Why};
use crate::{Event, Output};

/// The user is told of no wait that is shorter, such as for an origin that has just started.
const UNTOLD_MAX: Duration = Duration::from_secs(3);

/// For so long after its last neighbour spoke, a player is not alone. One that has all that it needs
/// may well have hung up.
const COMPANY_LASTS: Duration = Duration::from_secs(60);

/// Nobody in reach knew of a withdrawal just now. A save, an overwrite and a commit each take one.
#[derive(Debug)]
pub struct Cleared {
    is_confirmed: bool,
    origins_time_ms: Option<u64>,
    is_replaced: bool,
    is_latest: bool,
    has_expired: bool,
    followed: Vec<GrantMark>,
    wall_ms: u64,
}

impl Cleared {
    /// Whether there was a yes. A commit has none only if the launcher has chosen to go on without.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// If that yes was an origin's, the Unix time of it. No clock of a player that is behind makes this earlier.
    pub fn origins_time_ms(&self) -> Option<u64> {
        self.origins_time_ms
    }

    /// Whether an origin has said that it serves this release only as an earlier one.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }

    /// Whether an origin follows the channel by which the release came, and has no later grant of it.
    pub fn is_latest(&self) -> bool {
        self.is_latest
    }

    /// Whether the channel by which the release came has expired. Only a save is cleared in spite of that.
    pub fn has_expired(&self) -> bool {
        self.has_expired
    }

    /// Whether an origin follows a channel with this name, on which another release than this is live.
    pub fn knows_a_channel_without(&self, name: &str, live: PatchId) -> bool {
        self.followed.iter().any(|it| it.is_named(name) && !it.has_live(live))
    }

    /// Whether the machine may have slept since, by this Unix time. It must then ask again.
    pub fn is_stale(&self, wall_ms: u64) -> bool {
        Duration::from_millis(wall_ms.saturating_sub(self.wall_ms)) > SLEEP
    }

    /// For tests that have nobody to ask.
    #[cfg(feature = "testing")]
    pub fn unasked() -> Self {
        Self {
            is_confirmed: false,
            origins_time_ms: None,
            is_replaced: false,
            is_latest: false,
            has_expired: false,
            followed: Vec::new(),
            wall_ms: u64::MAX,
        }
    }
}

impl Statements {
    /// Nobody has shown a withdrawal. Says whether that ends the question.
    pub(super) fn judge(&mut self, hearing: &mut Hearing, act: Act) -> bool {
        let meanings = self.places.meanings(&self.cx, hearing.began_at);
        let damaged = meanings.iter().find(|(_, it)| it.is_damaged()).map(|(place, _)| place);
        let forbidden = self.cx.channel_forbids(self.says.latest_wall_ms(&self.cx));
        let is_behind = self.says.is_behind(&self.cx, hearing.since);
        let needs_yes = match act {
            Act::Save => false,
            _ if forbidden.is_some() => true,
            _ if self.goes_on_unconfirmed => false,
            Act::Commit => true,
            Act::Keep => is_behind,
        };
        let lacks_yes = forbidden
            .or(is_behind.then_some(Why::StaleChannel))
            .or_else(|| self.lack_of_a_yes(hearing, &meanings));
        let (is_alone, cx) = (self.is_alone(), &mut self.cx);
        match (lacks_yes, damaged) {
            (Some(why), _) if needs_yes => {
                hearing.again_at.get_or_insert(cx.now + hearing.pause);
                if cx.now - hearing.asked_at >= UNTOLD_MAX && hearing.told.replace(why) != Some(why)
                {
                    cx.order(Order::Unconfirmed(why));
                }
                return false;
            }
            // It is not signed, so it stops nobody who has a path to other peers.
            (Some(_), Some(place)) if is_alone => cx.order(Order::Halt(place.clone())),
            _ => {
                let is_confirmed = lacks_yes.is_none();
                cx.outputs.push_back(Output::Event(Event::Cleared { act, is_confirmed }));
                let is_by_an_origin = is_confirmed && self.says.yes >= Some(hearing.since);
                let is_replaced = self.says.replaced >= Some(hearing.since);
                let is_latest = forbidden.is_none()
                    && self.says.have_marked_the_channel(cx, hearing.since)
                    && !self.says.may_be_behind(cx, hearing.since);
                cx.order(Order::Cleared(Cleared {
                    is_confirmed,
                    origins_time_ms: is_by_an_origin.then(|| self.says.latest_wall_ms(cx)),
                    is_replaced,
                    is_latest,
                    has_expired: forbidden == Some(Why::Expired),
                    followed: self.says.marks(hearing.since).copied().collect(),
                    wall_ms: cx.wall_ms,
                }));
            }
        }
        true
    }

    /// Any origin's answer goes before what the places say.
    fn lack_of_a_yes(&self, hearing: &Hearing, meanings: &[(Place, Meaning)]) -> Option<Why> {
        let (says, since) = (&self.says, Some(hearing.since));
        let any_says = |meaning| meanings.iter().any(|&(_, it)| it == meaning);
        let is_unread_channel = |(place, meaning): &(Place, Meaning)| {
            matches!(place, Place::Channel { .. }) && !meaning.is_final()
        };
        let has_answered = |(place, meaning): &(Place, Meaning)| {
            place.may_say_yes(&self.cx.manifest) && *meaning != Meaning::Silence
        };
        match () {
            // An origin that does not follow the channel cannot tell which release is live.
            () if says.yes >= since => (!says.have_marked_the_channel(&self.cx, hearing.since)
                && meanings.iter().any(is_unread_channel))
            .then_some(Why::StaleChannel),
            () if says.unsure >= since => Some(Why::OriginUnsure),
            () if says.not_served >= since => Some(Why::NotServed),
            () if meanings.iter().any(|(_, it)| it.is_damaged()) => Some(Why::Damaged),
            () if any_says(Meaning::Yes) => None,
            () if any_says(Meaning::OldYes) => Some(Why::Cached),
            () if meanings.iter().any(has_answered) => Some(Why::NotCurrent),
            () => Some(Why::NoAnswer),
        }
    }

    fn is_alone(&self) -> bool {
        self.links.heard_at.is_none_or(|at| {
            self.cx.now - at > COMPANY_LASTS
                || (self.links.is_empty() && self.places.used_at > Some(at))
        })
    }
}
