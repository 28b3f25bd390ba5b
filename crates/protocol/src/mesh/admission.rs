//! Strangers: what one must show to become a neighbour, and how little it gets until then.

use patchswarm_trust::{PeerId, Ticket};

use super::Mesh;
use crate::context::Context;
use crate::wire::{Farewell, Hello, Message};
use crate::{LinkId, Role};

/// Links that one key may have opened to us without a hello. Several honest dials get through
/// together when a path returns, and only the caller knows which of them it keeps.
const CALLS_PER_KEY: usize = 4;

impl Mesh {
    /// Whether a caller may wait for its ticket to be seen. Half as many may wait as there may be
    /// neighbours, which leaves the transport room for both.
    ///
    /// Keys cost nothing, so it is the oldest that gives way. A ticket follows its handshake within
    /// a round trip: strangers cannot hold the places by waiting, and would have to replace all of
    /// them in that time.
    pub(super) fn make_room_for_caller(&mut self, cx: &mut Context, peer: &PeerId) -> bool {
        let waiting = self.links.iter().filter(|(_, link)| link.role.is_none() && !link.dialled);
        if waiting.clone().filter(|(_, link)| link.peer == *peer).count() >= CALLS_PER_KEY {
            return false;
        }
        if waiting.clone().count() >= cx.role.links_max() / 2
            && let Some((&oldest, _)) = waiting.min_by_key(|(_, link)| link.opened_at)
        {
            self.close(cx, oldest, Farewell::Rewiring);
        }
        true
    }
}

/// The peer's role and ticket, if it may come in. An origin of an open patch hands a ticket to
/// whoever comes without.
pub(super) fn credentials(
    cx: &mut Context,
    id: LinkId,
    peer: &PeerId,
    hello: &Hello,
) -> Option<(Role, Option<Ticket>)> {
    if cx.manifest.origin_index(peer).is_some() {
        return Some((Role::Origin, None));
    }
    let open = cx.manifest.terms().open;
    let ticket = match &hello.ticket {
        Some(ticket) => ticket.verify(&cx.manifest, peer).ok().map(|()| ticket.clone())?,
        None if cx.role == Role::Origin && open => {
            let ticket = Ticket::issue(&cx.manifest, peer, &cx.identity);
            cx.send(id, Message::Ticket(ticket.clone()));
            ticket
        }
        None => return None,
    };
    let role = if hello.seeder && (ticket.seeder || open) { Role::Seeder } else { Role::Player };
    Some((role, Some(ticket)))
}
