//! `squat`: holds what is scarce, and uses none of it. It says that no origin answers it, for the
//! places that are kept for such peers, and keeps asking for blocks without letting one come of it.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS};
use patchswarm_protocol::wire::{Message, Request, Status};
use patchswarm_protocol::{LinkId, Output, Time};

use super::Tactic;
use crate::pace::Pace;
use crate::stage::Stage;

/// It takes one real block in this many intervals, so that its link never looks idle.
const BLOCK_EVERY: u32 = 3;

/// It claims to wait this much longer than its victims do. An absurd claim would earn it less.
const LAG: f64 = 1.4;

/// The time from an answer to the next request, and from a request to its cancellation.
const PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// Asks at once for blocks that are new in a direction that is none.
    Prompt,
    /// Asks for real blocks, and cancels once they have been mixed.
    Cancel,
    /// Asks for real blocks, hangs up at the first, and calls again as a newcomer.
    HangUp,
}

const VARIANTS: [Way; 3] = [Way::Prompt, Way::Cancel, Way::HangUp];

pub(super) struct Squat {
    pace: Pace,
    claim_ms: u32,
    seats: BTreeMap<LinkId, Seat>,
}

#[derive(Default)]
struct Seat {
    fed_at: Time,
    ask_at: Option<Time>,
    cancel_at: Option<Time>,
}

impl Squat {
    pub(super) fn new(pace: Pace) -> Self {
        Self { pace, claim_ms: 0, seats: BTreeMap::new() }
    }
}

impl Tactic for Squat {
    fn hear(&mut self, stage: &mut Stage, id: LinkId, message: Message) -> Option<Message> {
        match message {
            Message::Block(_) if stage.variant(id, &VARIANTS) == Way::HangUp => {
                call_again(stage, id)
            }
            Message::Block(_) | Message::Shortfall { .. } => {
                self.seats.entry(id).or_default().ask_at.get_or_insert(stage.time() + PAUSE);
            }
            Message::Status(Status { expected_wait_ms: ms, .. }) | Message::ExpectedWait(ms) => {
                self.seats.entry(id).or_default().ask_at.get_or_insert(stage.time());
                if !stage.links[&id].has_all {
                    self.claim_ms = (f64::from(ms) * LAG) as u32;
                }
                return Some(message);
            }
            _ => return Some(message),
        }
        None
    }

    fn say(&mut self, stage: &mut Stage, _: LinkId, mut message: Message) -> Option<Message> {
        match &mut message {
            Message::Hello(hello) => {
                hello.isolated = true;
                stage.count("squat: false claim to be isolated");
            }
            Message::Status(Status { expected_wait_ms: ms, .. }) | Message::ExpectedWait(ms) => {
                *ms = self.claim_ms;
            }
            Message::HaveAll => return None,
            _ => {}
        }
        Some(message)
    }

    fn act(&mut self, stage: &mut Stage) {
        let now = stage.time();
        self.seats.retain(|id, _| stage.links.contains_key(id));
        for (&id, seat) in &mut self.seats {
            if seat.cancel_at.take_if(|at| *at <= now).is_some() {
                stage.commit(id, ("squat: request cancelled", Message::Cancel));
            }
            if seat.ask_at.is_some_and(|at| at <= now)
                && self.pace.take(now)
                && let Some(generation) = stage.any_generation()
            {
                seat.ask_at = None;
                let mut request =
                    Request { generation, blocks: GENERATION_BLOCKS as u8, gaps: Vec::new() };
                if stage.variant(id, &VARIANTS) == Way::HangUp {
                    stage.count("squat: request made before hanging up");
                } else if now - seat.fed_at > stage.interval() * BLOCK_EVERY {
                    (seat.fed_at, request.blocks) = (now, 1);
                } else if stage.variant(id, &VARIANTS) == Way::Cancel {
                    seat.cancel_at = Some(now + PAUSE);
                } else {
                    request.gaps.push(Coefficients([0; 32]));
                    stage.count("squat: request for nothing");
                }
                stage.send(id, Message::Request(request));
            }
        }
    }
}

fn call_again(stage: &mut Stage, id: LinkId) {
    let peer = stage.links[&id].peer;
    stage.close(id);
    let contact = stage.coven.lore().contact(&peer);
    stage.outputs.extend(match stage.manifest.origin_index(&peer) {
        Some(index) => Some(Output::DialOrigin(index)),
        None => contact.map(|contact| Output::Dial(peer, contact.address)),
    });
}
