//! Keeps each link's packets in order while several threads send.
//!
//! The other end takes a packet that has been overtaken for a lost one. So a link is lent to one
//! thread from when its packets are written until they have been sent.

use std::collections::BTreeMap;

use super::{Outgoing, Pacer};

#[derive(Default)]
pub(super) struct Loans(BTreeMap<u64, Loan>);

#[derive(Default)]
struct Loan {
    /// What other threads have written meanwhile. It is all small, since only Control gets turns.
    later: Vec<Outgoing>,
    /// Whether the link has missed a turn.
    was_wanted: bool,
}

impl Loans {
    /// Whether the link can take a turn of Evidence or Bulk.
    pub(super) fn is_free(&mut self, link: u64) -> bool {
        self.0.get_mut(&link).map(|loan| loan.was_wanted = true).is_none()
    }

    /// Leaves in `out` what this thread may send, and lends it those links.
    pub(super) fn lend(&mut self, out: &mut Vec<Outgoing>) {
        for outgoing in Vec::from_iter(out.extract_if(.., |it| self.0.contains_key(&it.link))) {
            self.0.entry(outgoing.link).or_default().later.push(outgoing);
        }
        out.iter().for_each(|it| _ = self.0.entry(it.link).or_default());
    }
}

impl Pacer {
    /// Takes back the `links` whose packets have been sent, and fills the empty `out` with any that must
    /// follow those. Returns whether to pump again at once.
    pub(crate) fn on_sent(&mut self, links: &[u64], out: &mut Vec<Outgoing>) -> bool {
        let mut was_wanted = false;
        for mut loan in links.iter().filter_map(|link| self.loans.0.remove(link)) {
            was_wanted |= loan.was_wanted;
            out.append(&mut loan.later);
        }
        self.loans.lend(out);
        was_wanted
    }

    /// Whether two more threads would each find a link to serve.
    pub(crate) fn has_work_for_two(&self) -> bool {
        self.ready_links() >= self.loans.0.len() + 2
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use bytes::Bytes;
    use patchswarm_pacing::Lane;

    use super::*;
    use crate::{
        channel::{Channel, PathFacts},
        event::Reporter,
        pacer::{Shared, Task},
        path::Path,
        room::Room,
        route::Route,
        wire::DATAGRAM_MAX,
    };

    #[test]
    fn what_is_written_for_a_lent_link_is_left_for_the_thread_that_has_it() {
        let (reporter, (meter, bell, throttle)) = (Reporter::new(), Default::default());
        let (_events, now) = (reporter.join(Vec::new()), Instant::now());
        let mut pacer = Pacer::new(Shared { meter, bell, throttle, reporter }, 16, 1 << 20, now);
        pacer.assume_uplink(1_000_000_000);
        let now = now + Duration::from_millis(30);
        for link in [0, 2] {
            let path = PathFacts { round_trip: Duration::from_secs(1), packet_max: DATAGRAM_MAX };
            let channel = Channel::new(&[[link as u8; 32]; 2], false, [1 << 16; 3], path, now);
            let route = Route::new(Path::udp(([192, 0, 2, 1], 1).into()));
            pacer.add(link, (channel, route, Room::new(1 << 16)), []).unwrap();
        }
        let pump = |pacer: &mut Pacer, frames: &[(u64, Lane)]| {
            let (frame, mut out) = ([Bytes::from(vec![0; 500]), Bytes::new()], Vec::new());
            frames.iter().for_each(|&(link, lane)| pacer.send(link, lane, frame.clone()));
            pacer.pump(Task::Helper, now, &mut out);
            Vec::from_iter(out.iter().map(|it| it.link))
        };
        assert_eq!(pump(&mut pacer, &[]), [0, 2], "each begins with a note");
        let mut later = Vec::new();
        assert!(!pacer.on_sent(&[2], &mut later) && later.is_empty());

        let sent = pump(&mut pacer, &[(0, Lane::Control), (0, Lane::Bulk), (2, Lane::Bulk)]);
        assert_eq!(sent, [2, 2], "a first block brings a probe along");
        assert!(pacer.on_sent(&[0], &mut later), "its block has missed a turn");
        assert_eq!((later.len(), pump(&mut pacer, &[]).len()), (1, 0));
        assert!(pacer.on_sent(&[0], &mut Vec::new()));
        assert_eq!(pump(&mut pacer, &[]), [0, 0]);
    }
}
