//! What the mesh knows of one connection.

use std::sync::Arc;
use std::time::Duration;

use patchswarm_trust::{PeerId, Ticket};

use super::gossip::Scope;
use super::interest::Interest;
use super::priority::Priority;
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::{Address, Contact, Listed};
use crate::{Role, Time};

pub(super) struct Link {
    pub(super) peer: PeerId,
    pub(super) address: Address,
    pub(super) dialled: bool,
    /// We dialled it, and it is what it was introduced as. Only such links are safe from eviction.
    pub(super) chosen: bool,
    /// We dialled it for being near, so it is not one of our random links.
    pub(super) is_near: bool,
    /// We have last said that no origin answers us.
    pub(super) said_isolated: bool,
    /// An origin's relay is its only path.
    pub(super) relayed: bool,
    /// It is behind our own router.
    pub(super) is_local: bool,
    /// As the transport last reported it.
    pub(super) round_trip: Duration,
    /// The least that it has reported, which is the path's own without queues. Zero until then.
    pub(super) shortest_trip: Duration,
    /// It is in another region, as the other parts were last told.
    pub(super) is_far: bool,
    /// It says that no origin answers it.
    pub(super) isolated: bool,
    /// Goes with each of its blocks, since a proof needs it. Origins have none.
    pub(super) ticket: Option<Arc<Ticket>>,
    /// Its ticket does not cover the release by our ledger, and we are fetching its own.
    pub(super) awaits_ledger: bool,
    /// Known once its ticket has been accepted.
    pub(super) role: Option<Role>,
    pub(super) interest: Interest,
    /// The releases and the payload in our hello, until the neighbour is let in.
    pub(super) said: (Vec<Listed>, u8),
    pub(super) whole: bool,
    /// How many neighbours it last said were waiting for its blocks.
    pub(super) takers: u8,
    pub(super) opened_at: Time,
    /// How much longer its key has held a place than it has used one, on this link and before.
    pub(super) idle: Duration,
    /// The same for every link, except at a source.
    pub(super) priority: Priority,
    /// See [`super::Rank::choice`].
    pub(super) choice: Option<u16>,
    /// Its place in [the line](super::line). The lowest is first.
    pub(super) number: u64,
    pub(super) heard_at: Time,
    /// It is to an origin, whose key has not come, and has been silent since we noticed that.
    pub(super) is_given_up: bool,
    /// When it last gave us a block or a stamp, and when it last took a block.
    pub(super) gave_at: Time,
    pub(super) took_at: Time,
    /// When it last sent us a seal, and so took us for its way to an origin.
    pub(super) sealed_at: Time,
    /// Introductions are taken only when asked for, so that nobody can flood the address book.
    pub(super) may_introduce: bool,
    /// Then only its near contacts are taken. A neighbour must not get to name our random ones too.
    pub(super) was_asked_for_near: bool,
    pub(super) has_introduced: bool,
    pub(super) introductions: Allowance,
    /// The fingerprints of the contacts that we have lately introduced to it, and when.
    pub(super) named: Vec<(u64, Time)>,
    /// The stranded peers that we have told it of, and the pace of those that it tells us of.
    pub(super) told_of: Vec<PeerId>,
    pub(super) stranded_news: Allowance,
}

impl Link {
    pub(super) fn new(
        now: Time,
        peer: PeerId,
        address: Address,
        dialled: bool,
        said_isolated: bool,
    ) -> Self {
        Self {
            peer,
            address,
            dialled,
            chosen: dialled,
            is_near: false,
            said_isolated,
            relayed: false,
            is_local: false,
            round_trip: Duration::ZERO,
            shortest_trip: Duration::ZERO,
            is_far: false,
            isolated: false,
            ticket: None,
            awaits_ledger: false,
            role: None,
            interest: Interest::default(),
            said: Default::default(),
            whole: false,
            takers: u8::MAX,
            opened_at: now,
            idle: Duration::ZERO,
            priority: Priority::default(),
            choice: None,
            number: u64::MAX,
            heard_at: now,
            is_given_up: false,
            gave_at: now,
            took_at: now,
            sealed_at: now,
            may_introduce: dialled,
            was_asked_for_near: false,
            has_introduced: false,
            introductions: Allowance::default(),
            named: Vec::new(),
            told_of: Vec::new(),
            stranded_news: Allowance::default(),
        }
    }

    /// Whether we dialled the peer, if only to find that it had called us meanwhile.
    pub(super) fn is_ours(&self) -> bool {
        self.dialled || self.chosen
    }

    /// A neighbour speaks at least once an interval.
    pub(super) fn is_live(&self, cx: &Context) -> bool {
        cx.now - self.heard_at < cx.interval * 5 / 4 + cx.workload.grace()
    }

    /// A neighbour behind a relay is taken to be where the origins are.
    pub(super) fn scope(&self, cx: &Context) -> Scope {
        let origins = cx.manifest.terms().origins.first();
        let seen_at = self.address.direct.or_else(|| origins?.address.parse().ok());
        seen_at.map_or(Scope::Public, Scope::of)
    }

    pub(super) fn contact(&self) -> Option<Contact> {
        let role = self.role.filter(|&role| role != Role::Origin)?;
        Some(Contact { peer: self.peer, address: self.address, seeder: role == Role::Seeder })
    }
}
