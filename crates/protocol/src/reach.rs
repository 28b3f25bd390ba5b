//! Which releases each link shares, and so which objects it may hear of, and by what names.
//!
//! All that a node sends and receives passes through here. In any swarm but a game's, nothing is changed or held back.

use std::sync::Arc;

use patchswarm_pacing::{FlatMap, SlimMap};
use patchswarm_trust::{Catalogue, Manifest, Numbering, PatchId, PeerId, Ticket, VerifyError};

use crate::wire::{Listed, Message};
use crate::{LinkId, Time};

/// A release that we hold.
pub(crate) struct Own {
    pub(crate) numbering: Arc<Numbering>,
    /// Under its latest ledger.
    pub(crate) manifest: Manifest,
    /// See [`Listed::ticket`].
    pub(crate) ticket: Option<Ticket>,
}

/// The objects that may be traded on one link.
#[derive(Clone, Default)]
pub(crate) enum Reach {
    #[default]
    All,
    Releases(Arc<[Arc<Numbering>]>),
}

pub(crate) struct Reaches {
    pub(crate) catalogue: Catalogue,
    /// The lead is first. Empty unless the swarm is a game's.
    pub(crate) own: Vec<Own>,
    links: FlatMap<LinkId, Link>,
}

struct Link {
    peer: PeerId,
    /// From its hello. Origins have none, and need none.
    ticket: Option<Arc<Ticket>>,
    theirs: Vec<Listed>,
    /// What it has last been told, and our payload.
    told: (Vec<Listed>, u8),
    /// Those of our releases that its tickets have covered. A later ledger takes none away while the link lasts.
    admitted: Vec<PatchId>,
    common: Vec<Common>,
    /// Since when it has not shared our lead, and since when no release at all.
    lacks_since: [Option<Time>; 2],
}

/// A release that both ends have held, and that the neighbour is admitted to.
struct Common {
    numbering: Arc<Numbering>,
    their_slot: u16,
    /// Both still hold it, so pages and evidence may go.
    is_shared: bool,
    /// Neither knows of its withdrawal either, so blocks may.
    is_traded: bool,
}

/// What a link's [review](Reaches::review) has changed.
pub(crate) struct Change {
    /// To be sent.
    pub(crate) news: Option<Message>,
    /// The objects that the neighbour has not heard our ranks in.
    pub(crate) gained: Vec<u32>,
    pub(crate) reach: Reach,
}

impl Reach {
    pub(crate) fn contains(&self, number: u32) -> bool {
        match self {
            Self::All => true,
            Self::Releases(releases) => releases.iter().any(|it| it.generation(number).is_some()),
        }
    }
}

impl Own {
    fn listed(&self, is_admitted: bool) -> Listed {
        Listed {
            tag: self.manifest.id().tag(),
            slot: self.numbering.slot(),
            is_traded: is_admitted && !self.manifest.is_stopped(),
            ticket: self.ticket.clone(),
        }
    }

    /// Whether a peer with this verified ticket and this list may have the release.
    fn admits(&self, peer: &PeerId, ticket: &Ticket, theirs: &[Listed]) -> bool {
        let beside = find(theirs, self.manifest.id()).and_then(|it| it.ticket.as_ref());
        ticket.covers(&self.manifest).is_ok()
            || beside.is_some_and(|it| it.admits(&self.manifest, peer).is_ok())
    }

    /// Whether this ticket fails only because no channel serves the release any more. Its holder may not know that yet.
    fn has_left(&self, ticket: &Ticket) -> bool {
        let (release, Some(ledger)) = (self.manifest.id(), self.manifest.ledger()) else {
            return false;
        };
        ticket.covers(&self.manifest) == Err(VerifyError::TicketChannel)
            && (self.manifest.is_stopped() || ledger.release(release).is_some())
            && ledger.channels().all(|(_, it)| !it.serves(release))
    }
}

impl Reaches {
    pub(crate) fn new(first: &Manifest) -> Self {
        Self { catalogue: Catalogue::new(first), own: Vec::new(), links: SlimMap::new() }
    }

    fn is_plain(&self) -> bool {
        self.own.is_empty()
    }

    /// For a hello, which goes before the neighbour's ticket is seen.
    pub(crate) fn listed(&self) -> Vec<Listed> {
        self.own.iter().map(|it| it.listed(true)).collect()
    }

    /// Whether a verified ticket lets its holder in, for any release that it has in common with us. `None` if it has none.
    pub(crate) fn covers(
        &self,
        lead: &Manifest,
        peer: &PeerId,
        ticket: Option<&Ticket>,
        theirs: &[Listed],
    ) -> Option<bool> {
        // A barred account is refused even if it shares no release with us.
        let by_lead = ticket.map_or(Ok(()), |it| it.covers(lead));
        if self.is_plain() || by_lead == Err(VerifyError::TicketBarred) {
            return Some(by_lead.is_ok());
        }
        let mut common =
            self.own.iter().filter(|it| find(theirs, it.manifest.id()).is_some()).peekable();
        common.peek()?;
        Some(
            common.any(|own| {
                ticket.is_none_or(|it| own.admits(peer, it, theirs) || own.has_left(it))
            }),
        )
    }

    /// The neighbour has been let in. It was `told` this in our hello. A review must follow.
    pub(crate) fn linked(
        &mut self,
        id: LinkId,
        (peer, ticket): (PeerId, Option<Arc<Ticket>>),
        theirs: Vec<Listed>,
        told: (Vec<Listed>, u8),
    ) {
        if !self.is_plain() {
            let (admitted, common, lacks_since) = Default::default();
            self.links
                .insert(id, Link { peer, ticket, theirs, told, admitted, common, lacks_since });
        }
    }

    pub(crate) fn unlinked(&mut self, id: LinkId) {
        self.links.remove(&id);
    }

    /// Returns the releases of ours that are new in the neighbour's list. A review must follow.
    pub(crate) fn heard(&mut self, id: LinkId, theirs: Vec<Listed>) -> Vec<PatchId> {
        let Some(link) = self.links.get_mut(&id) else { return Vec::new() };
        let former = std::mem::replace(&mut link.theirs, theirs);
        let is_new =
            |it: &PatchId| find(&former, *it).is_none() && find(&link.theirs, *it).is_some();
        self.own.iter().map(|it| it.manifest.id()).filter(is_new).collect()
    }

    /// Works out anew what the link shares, after either end's releases or our ledger have changed.
    pub(crate) fn review(&mut self, now: Time, id: LinkId, payload: u8) -> Option<Change> {
        let (link, mut gained, mut ours) = (self.links.get_mut(&id)?, Vec::new(), Vec::new());
        link.common.iter_mut().for_each(|it| (it.is_shared, it.is_traded) = (false, false));
        for own in &self.own {
            let release = own.manifest.id();
            if !link.admitted.contains(&release)
                && link.ticket.as_ref().is_none_or(|it| own.admits(&link.peer, it, &link.theirs))
            {
                link.admitted.push(release);
            }
            let is_admitted = link.admitted.contains(&release);
            let listed = own.listed(is_admitted);
            if let Some(theirs) = find(&link.theirs, release).filter(|_| is_admitted) {
                let (numbering, is_traded) =
                    (own.numbering.clone(), listed.is_traded && theirs.is_traded);
                let is_new = |&it: &u32| link.name(it, |_| true).is_none();
                if link.common.iter().all(|it| it.numbering.release() != release) {
                    gained.extend(numbering.numbers().filter(is_new));
                }
                link.common.retain(|it| it.numbering.release() != release);
                link.common.push(Common {
                    numbering,
                    their_slot: theirs.slot,
                    is_shared: true,
                    is_traded,
                });
            }
            ours.push(listed);
        }
        // The lowest slots make the shortest names.
        link.common.sort_by_key(|it| it.their_slot);
        let shared =
            || link.common.iter().filter(|it| it.is_shared).map(|it| it.numbering.release());
        let lacks = [shared().all(|it| it != self.own[0].manifest.id()), shared().next().is_none()];
        link.lacks_since = [0, 1].map(|at| lacks[at].then(|| link.lacks_since[at].unwrap_or(now)));
        let told = (ours, payload);
        let news =
            (link.told != told).then(|| Message::Releases { releases: told.0.clone(), payload });
        link.told = told;
        let traded = link.common.iter().filter(|it| it.is_traded).map(|it| it.numbering.clone());
        Some(Change { news, gained, reach: Reach::Releases(traded.collect()) })
    }

    /// The links that lack our lead and for which `is_over` holds. It is told since when, and since when they lack all.
    pub(crate) fn estranged(
        &self,
        is_over: impl Fn(LinkId, Time, Option<Time>) -> bool,
    ) -> Vec<LinkId> {
        let is_over =
            |id, [lead, all]: [Option<Time>; 2]| lead.is_some_and(|at| is_over(id, at, all));
        self.links
            .iter()
            .filter(|(id, it)| is_over(**id, it.lacks_since))
            .map(|(&id, _)| id)
            .collect()
    }

    /// Whether blocks of this object may go on the link.
    pub(crate) fn trades(&self, id: LinkId, number: u32) -> bool {
        self.is_plain() || self.name(id, number, |it| it.is_traded).is_some()
    }

    /// Whether its pages and its evidence may.
    pub(crate) fn shares(&self, id: LinkId, number: u32) -> bool {
        self.is_plain() || self.name(id, number, |it| it.is_shared).is_some()
    }

    /// Whether the neighbour says that it holds this release, and knows of no withdrawal.
    pub(crate) fn is_traded_by(&self, id: LinkId, release: PatchId) -> bool {
        let listed = || find(&self.links.get(&id)?.theirs, release);
        self.is_plain() || listed().is_some_and(|it| it.is_traded)
    }

    /// Whether it says that it holds this release, but does not trade it. A withdrawal may then be on its way.
    pub(crate) fn is_held_back_by(&self, id: LinkId, release: PatchId) -> bool {
        self.links.get(&id).and_then(|it| find(&it.theirs, release)).is_some_and(|it| !it.is_traded)
    }

    /// What the neighbour calls this object.
    pub(crate) fn name_on(&self, id: LinkId, number: u32) -> Option<u32> {
        if self.is_plain() { Some(number) } else { self.name(id, number, |_| true) }
    }

    /// The object that the neighbour calls so.
    pub(crate) fn number_sent(&self, id: LinkId, name: u32) -> Option<u32> {
        let (slot, generation) = Numbering::parts_of(name);
        let common = || self.links.get(&id)?.common.iter().find(|it| it.their_slot == slot);
        if self.is_plain() { Some(name) } else { common()?.numbering.number(generation) }
    }

    /// Puts the neighbour's names for our numbers. Says whether the message may go.
    pub(crate) fn export(&self, id: LinkId, message: &mut Message) -> bool {
        let is_bookkeeping = message.is_bookkeeping();
        self.is_plain()
            || message.rename(|it| self.name(id, it, |it| is_bookkeeping || it.is_shared))
    }

    /// Puts our numbers for the names. Says whether the message is to be heeded.
    pub(crate) fn import(&self, id: LinkId, message: &mut Message) -> bool {
        let is_bookkeeping = message.is_bookkeeping();
        let may_name = |&it: &u32| is_bookkeeping || self.shares(id, it);
        self.is_plain() || message.rename(|it| self.catalogue.number_of(it).filter(may_name))
    }

    fn name(&self, id: LinkId, number: u32, counts: impl Fn(&Common) -> bool) -> Option<u32> {
        self.links.get(&id)?.name(number, counts)
    }
}

impl Link {
    fn name(&self, number: u32, counts: impl Fn(&Common) -> bool) -> Option<u32> {
        self.common
            .iter()
            .filter(|it| counts(it))
            .find_map(|it| it.numbering.name(it.their_slot, number))
    }
}

fn find(list: &[Listed], release: PatchId) -> Option<&Listed> {
    list.iter().find(|it| it.tag == release.tag())
}
