//! How a connection becomes a link: what a stranger must show, and how little it gets until then.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_trust::{PeerId, Ticket};

use super::dialling::Want;
use super::history::Outcome;
use super::interest::Interest;
use super::priority::Priority;
use super::{Link, Mesh, Neighbour, listed, turn_away};
use crate::context::Context;
use crate::wire::{Address, CloseReason, Contact, Hello, Listed, Message};
use crate::{Event, Fault, LinkId, Output, Role};

/// Links that one key may have opened to us without a hello. Several honest dials get through
/// together when a path returns, and only the caller knows which of them it keeps.
const CALLS_PER_KEY: usize = 4;

/// Two peers that dial each other within this long of each other keep the same one of the links.
/// On long paths it is the time that their handshakes take.
const CROSSED_DIALS: Duration = Duration::from_secs(1);

/// A link that may be dead keeps a new one out for a key interval, but no longer than this. A question
/// about a withdrawal must get through to an origin within the time that it gives it.
const OLD_LINKS_GRACE: Duration = Duration::from_secs(5);

impl Mesh {
    pub(crate) fn opened(
        &mut self,
        cx: &mut Context,
        id: LinkId,
        peer: PeerId,
        seen_at: Option<SocketAddr>,
        dialled: bool,
    ) {
        if dialled {
            let price = self.dialler.got_through(cx, &peer);
            self.pay_for_answer(cx, price);
        }
        if let Some(address) = seen_at.filter(|_| dialled) {
            self.book.answered_from(&peer, address);
        }
        if let Some(why) = self.reason_to_refuse(cx, peer, dialled) {
            self.dialler.ended(&peer);
            return turn_away(cx, id, why);
        }
        let isolated = self.is_isolated(cx);
        let mut link =
            Link::new(cx.now, peer, Address { direct: seen_at, home: None }, dialled, isolated);
        link.said = (cx.reaches.listed(), cx.payload);
        self.links.insert(id, link);
        self.by_peer.insert((peer, id));
        self.strangers.insert(id);
        let hello = Hello {
            ticket: self.ticket.clone(),
            seeder: cx.role == Role::Seeder,
            isolated,
            payload: cx.payload,
            releases: cx.reaches.listed(),
            home: self.home,
        };
        cx.send(id, Message::Hello(hello));
        if dialled {
            self.reached_listed(cx, id, &peer);
        }
    }

    fn reason_to_refuse(
        &mut self,
        cx: &mut Context,
        peer: PeerId,
        dialled: bool,
    ) -> Option<CloseReason> {
        if peer == cx.id || cx.conduct.is_banned(cx.now, &peer) {
            return Some(CloseReason::Banned);
        }
        // Without a ticket yet, our hello would get us banned.
        let is_origin = |peer| cx.manifest.origin_index(peer).is_some();
        if self.ticket.is_none() && !is_origin(&cx.id) && !is_origin(&peer) {
            return Some(CloseReason::Rewiring);
        }
        let grace = cx.interval.min(OLD_LINKS_GRACE);
        // We dial again while a path is down, and all those dials get through when it returns.
        let got_through = |link: &Link| {
            let fresh = if link.role.is_some() { grace } else { grace / 2 };
            link.dialled && !link.is_given_up && cx.now - link.heard_at < fresh
        };
        if dialled && self.links_to(&peer).any(|(_, link)| got_through(link)) {
            return Some(CloseReason::Rewiring);
        }
        // It dialled us meanwhile, and has a hello on that link only. Changing would lose what is
        // under way there.
        let is_new = |link: &Link| {
            link.role.is_some() && !link.is_given_up && cx.now - link.opened_at < grace
        };
        let crossed = self.links_to(&peer).find(|(_, link)| dialled && is_new(link));
        if let Some(id) = crossed.map(|(id, _)| id) {
            let is_choice = !self.calls_as_stranded(&peer);
            let is_near = self.calls_as_near(&peer);
            self.update(id, |link| {
                link.is_near |= is_near && !link.chosen;
                link.chosen |= is_choice;
            });
            return Some(CloseReason::Rewiring);
        }
        if !dialled && !self.make_room_for_caller(cx, &peer) {
            return Some(CloseReason::Rewiring);
        }
        None
    }

    /// Anyone can have us call its friends as stranded. They must not pass for our own choice,
    /// whatever we have dialled them for.
    fn calls_as_stranded(&self, peer: &PeerId) -> bool {
        self.dialler.want_of(peer) == Some(Want::Stranded) || self.book.is_unasked(peer)
    }

    /// Nor may those that were named as near pass for random ones.
    fn calls_as_near(&self, peer: &PeerId) -> bool {
        let want = self.dialler.want_of(peer);
        want == Some(Want::Near) || (want != Some(Want::Seeder) && self.book.is_only_near(peer))
    }

    /// Returns the neighbour if it is let in. It `has_news` if it has announced a ledger that we lack.
    pub(crate) fn hello(
        &mut self,
        cx: &mut Context,
        id: LinkId,
        hello: &Hello,
        has_news: bool,
    ) -> Option<Neighbour> {
        let peer = self.links.get(&id).filter(|link| !link.awaits_ledger)?.peer;
        let Some((role, ticket)) = credentials(cx, id, &peer, hello) else {
            self.cut(cx, id, Fault::NoTicket);
            return None;
        };
        if !self.is_covered(cx, id, (ticket.as_ref(), &hello.releases), has_news) {
            return None;
        }
        // Or attackers who introduce each other as seeders would get those dials as well.
        let misnamed = role == Role::Player && self.book.get(&peer).is_some_and(|it| it.seeder);
        let is_stranded = self.calls_as_stranded(&peer);
        self.update(id, |link| {
            link.priority = ticket.as_ref().map(|it| priority(cx, &peer, it)).unwrap_or_default();
            link.choice = ticket.as_ref().and_then(|it| listed::our_place_for(cx, it));
            link.ticket = ticket.map(Arc::new);
            link.chosen &= !misnamed && !is_stranded;
            link.isolated = hello.isolated;
            link.interest = Interest::new(cx, hello.payload, &hello.releases);
            link.address.home = hello.home;
        });
        if !self.settle_duplicate(cx, id) {
            return None;
        }

        let Link { address, dialled, .. } = self.links[&id];
        let link = self.links.get_mut(&id)?;
        (link.idle, link.number) = (cx.conduct.idle(cx.now, &peer), self.line.number_for(&peer));
        let room = self.find_place(cx, id, role);
        if role != Role::Origin {
            // A hoarder that is turned away again is not worth a kilobyte.
            let is_sent_on = !room && self.links[&id].idle < cx.interval * 4;
            if !dialled && (is_sent_on || (room && cx.role == Role::Origin)) {
                self.introduce(cx, id);
            }
            self.met(cx, id, Contact { peer, address, seeder: role == Role::Seeder }, dialled);
        }
        if !room {
            self.close(cx, id, CloseReason::Full);
            return None;
        }
        let ends_solitude = self.admitted().next().is_none();
        let link = self.links.get_mut(&id)?;
        if ends_solitude && self.book.try_gossip_again(peer) {
            link.has_introduced = true;
        }
        link.role = Some(role);
        cx.reaches.linked(
            id,
            (peer, link.ticket.clone()),
            hello.releases.clone(),
            std::mem::take(&mut link.said),
        );
        self.strangers.remove(&id);
        if self.is_first_in_line(id) {
            self.line.spared = Some(id);
        }
        let is_near = dialled && role == Role::Player && self.calls_as_near(&peer);
        self.update(id, |link| link.is_near = is_near);
        self.dialler.linked(cx, &peer);
        self.origins.record(cx.now, &peer, Outcome::Linked);
        if role != Role::Origin {
            cx.conduct.let_in(cx.now, peer);
        }
        if role != Role::Origin && self.is_isolated(cx) {
            self.update(id, |link| link.may_introduce = true);
            cx.send(id, Message::GetPeers);
        } else if self.links[&id].is_local && cx.role == Role::Player {
            self.ask_for_near(cx, id);
        }
        self.tell_public_address(cx, id);
        cx.report(Event::Linked { peer });
        self.neighbour(id)
    }

    /// Whether a true ticket covers a release that we share, by our ledger. If not that is no fault, since ledgers change. A
    /// peer that may know better stays a stranger while we fetch its ledger, for as long as any stranger may wait.
    fn is_covered(
        &mut self,
        cx: &mut Context,
        id: LinkId,
        (ticket, releases): (Option<&Ticket>, &[Listed]),
        has_news: bool,
    ) -> bool {
        match cx.reaches.covers(&cx.manifest, &self.links[&id].peer, ticket, releases) {
            Some(true) => return true,
            Some(false) if has_news => self.update(id, |link| link.awaits_ledger = true),
            Some(false) => self.close(cx, id, CloseReason::NoTicket),
            None => self.close(cx, id, CloseReason::Rewiring),
        }
        false
    }

    /// Those who waited for this have had their messages dropped meanwhile, so they must link again.
    pub(crate) fn ledger_changed(&mut self, cx: &mut Context) {
        let waiting = self.strangers.iter().copied().filter(|id| self.links[id].awaits_ledger);
        for id in Vec::from_iter(waiting) {
            self.close(cx, id, CloseReason::Rewiring);
        }
    }

    pub(crate) fn ticket(&mut self, cx: &mut Context, ticket: Ticket) {
        let is_wanted = self.ticket.as_ref().is_none_or(|ours| ours.is_self_made(&cx.id));
        if is_wanted && !ticket.is_self_made(&cx.id) && ticket.verify(&cx.manifest, &cx.id).is_ok()
        {
            cx.outputs.push_back(Output::KeepTicket(ticket.clone()));
            self.ticket = Some(ticket);
        }
    }

    /// A newcomer to an open patch that no origin answers admits itself, until one does.
    pub(super) fn make_own_ticket(&mut self, cx: &Context) {
        if self.ticket.is_none() && cx.manifest.terms().open && self.is_isolated(cx) {
            self.ticket =
                Some(Ticket::issue(&cx.manifest, &cx.id, &cx.identity).naming(&cx.manifest));
        }
    }

    /// Keeps one link to a peer, and says whether that is the new one.
    fn settle_duplicate(&mut self, cx: &mut Context, new: LinkId) -> bool {
        let Link { peer, dialled, .. } = self.links[&new];
        let Some((old, link)) = self.links_to(&peer).find(|(_, link)| link.role.is_some()) else {
            return true;
        };
        // Otherwise the peer has restarted, or has given the old link up.
        let crossed = link.dialled != dialled
            && cx.now - link.opened_at < CROSSED_DIALS.max(self.dialler.patience);
        let keep_new = !crossed || dialled == (cx.id < peer);
        self.close(cx, if keep_new { old } else { new }, CloseReason::Rewiring);
        keep_new
    }

    /// Whether a caller may wait for its ticket to be seen. Half as many may wait as there may be
    /// neighbours, which leaves the transport room for both.
    ///
    /// Keys cost nothing, so it is the oldest that gives way. A ticket follows its handshake within
    /// a round trip: strangers cannot hold the places by waiting, and would have to replace all of
    /// them in that time.
    fn make_room_for_caller(&mut self, cx: &mut Context, peer: &PeerId) -> bool {
        let waiting: Vec<_> = self.waiting().collect();
        if waiting.iter().filter(|(_, link)| link.peer == *peer).count() >= CALLS_PER_KEY {
            return false;
        }
        if waiting.len() >= cx.role.links_max() / 2
            && let Some(&(oldest, _)) = waiting.iter().min_by_key(|(_, link)| link.opened_at)
        {
            self.close(cx, oldest, CloseReason::Rewiring);
        }
        true
    }
}

fn priority(cx: &Context, peer: &PeerId, ticket: &Ticket) -> Priority {
    match cx.is_source() {
        true if ticket.is_self_made(peer) => Priority::LAST,
        true => Priority::of(ticket, &cx.id),
        false => Priority::default(),
    }
}

/// The peer's role and ticket, if it may come in. An origin of an open patch hands a ticket to
/// whoever comes without, or with one of its own making.
fn credentials(
    cx: &mut Context,
    id: LinkId,
    peer: &PeerId,
    hello: &Hello,
) -> Option<(Role, Option<Ticket>)> {
    if cx.manifest.origin_index(peer).is_some() {
        return Some((Role::Origin, None));
    }
    let open = cx.manifest.terms().open;
    let issues = cx.role == Role::Origin && open;
    let ticket = match hello.ticket.as_ref().filter(|it| !(issues && it.is_self_made(peer))) {
        Some(ticket) => Some(ticket.clone().naming(&cx.manifest))
            .filter(|it| it.verify(&cx.manifest, peer).is_ok())?,
        None if issues => {
            let ticket = Ticket::issue(&cx.manifest, peer, &cx.identity).naming(&cx.manifest);
            cx.send(id, Message::Ticket(ticket.clone()));
            ticket
        }
        None => return None,
    };
    let role =
        if hello.seeder && (ticket.is_for_seeder() || open) { Role::Seeder } else { Role::Player };
    Some((role, Some(ticket)))
}
