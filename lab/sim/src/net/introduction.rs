//! What introducers and peers send each other to arrange a meeting.

use patchswarm_protocol::LinkId;
use patchswarm_scenario::PeerIndex;
use patchswarm_trust::PeerId;

pub(super) enum Signal {
    Offer {
        number: LinkId,
        callee: PeerId,
        home: u32,
        may_scan: bool,
        stand_ins: Vec<PeerIndex>,
    },
    Permit {
        number: LinkId,
        home: u32,
        way: Way,
    },
    /// The same two for a link whose caller has a new port. The numbers are the receiver's and the sender's.
    Repair {
        links: [LinkId; 2],
        may_scan: bool,
    },
    Repaired {
        link: LinkId,
        way: Way,
    },
}

#[derive(Clone, Copy)]
pub(super) enum Way {
    Punch,
    /// The probe that hits, if any does.
    Scan(Option<usize>),
    /// It would take a scan or a relay, which the introducer cannot give.
    Closed,
    /// It would take a scan, and one end has no room for that now.
    Busy,
    Relay,
}
