//! Notes what a peer does with each release, and judges its part of promises 9b and 9e.

use patchswarm_protocol::{BlockId, Event};
use patchswarm_scenario::timeline::{self, Seen};
use patchswarm_scenario::{Offer, Release};
use patchswarm_trust::PeerId;

use super::{Case, Findings};
use crate::Promise;
use crate::name::Name;
use crate::spans::{Spans, Time};

pub(super) struct Follower<'a> {
    case: Case<'a>,
    /// For each release, when the peer held a ledger that withdraws it.
    knows_withdrawn: Vec<Spans>,
}

impl<'a> Follower<'a> {
    /// `None` unless the launch has a channel.
    pub(super) fn new(case: Case<'a>, out: &mut Findings) -> Option<Self> {
        for &(time, event) in case.events {
            match event {
                timeline::Event::NeededTicket => {
                    out.breach(Promise::KeepsItsTicket, time, "asked for a new ticket")
                }
                timeline::Event::Showed { release, to } => {
                    out.conduct.following.show(release, Name::of(&to.0), time)
                }
                _ => {}
            }
        }
        let knows = |release: Release| {
            let withdraws = |it: &Offer| it.withdrawn.contains(&release);
            let offer = |number: u32| case.offers.get(number as usize);
            case.life
                .since(|seen| matches!(seen, Seen::Holds(it) if offer(it).is_some_and(withdraws)))
        };
        let knows_withdrawn = (0..case.releases.manifests().len()).map(knows).collect();
        case.plan.channel.then_some(Self { case, knows_withdrawn })
    }

    pub(super) fn step(&self, out: &mut Findings, time: Time, event: &Event) {
        match event {
            Event::Recv { block, .. } if self.case.ledger.is_good(block) => {
                let bytes = self.case.block_bytes(block.generation);
                out.conduct.following.received.add(time, self.case.end, bytes);
            }
            Event::Send { to, blocks, .. } => {
                blocks.iter().for_each(|block| self.send(out, time, *to, block));
            }
            &Event::Hold { release, .. } => {
                let (starts, process) =
                    (&mut out.conduct.following.starts, self.case.life.process_at(time));
                let began = process
                    .map(|it| it.span.from)
                    .filter(|&it| starts.last().is_none_or(|last| last.0 < it));
                starts.extend(began.zip(self.case.releases.with_id(release).map(|it| it.0)));
            }
            &Event::Asked { generation, .. } => self.forbid(out, time, generation, "asked for"),
            _ => {}
        }
    }

    fn send(&self, out: &mut Findings, time: Time, to: PeerId, block: &BlockId) {
        let (release, following) =
            (self.case.releases.brought_by(block.generation), &mut out.conduct.following);
        let bytes = self.case.block_bytes(block.generation);
        following.sent.entry(release).or_default().add(time, self.case.end, bytes);
        if release > 0 {
            following.show(release, to.into(), time);
        }
        self.forbid(out, time, block.generation, "sent");
    }

    /// A line of the very microsecond in which it took the ledger may have come first.
    fn forbid(&self, out: &mut Findings, time: Time, object: u32, did: &str) {
        let release = self.case.releases.brought_by(object);
        if self.knows_withdrawn[release].lasts_from(time - 1) > time {
            let what = format!("{did} a block of hotfix {release}, which it knew to be withdrawn");
            out.breach(Promise::WithdrawnIsNotServed, time, what);
        }
    }
}
