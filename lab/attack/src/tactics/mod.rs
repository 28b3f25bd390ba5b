//! The attacks. Each is one or more tactics, which see only links to honest peers.

mod eclipse;
mod false_inquiry;
mod false_proof;
mod false_suspect;
mod feign_full;
mod flood;
mod frame;
mod inject;
mod misdate;
mod nag;
mod on_off;
mod pad;
mod pry;
mod redial;
mod spoil;
mod squat;
mod stale_key;
mod tag_pollution;
mod tease;
mod time_lie;
mod turns;
mod useless;
mod withhold;

use patchswarm_protocol::wire::{Message, Status};
use patchswarm_protocol::{LinkId, Time};
use patchswarm_scenario::AttackKind;
use rand::seq::IndexedRandom;

use crate::Plot;
use crate::pace::{Pace, UNCLOCKED_PER_S};
use crate::stage::Stage;

/// A few more neighbours than an honest peer keeps.
const LINKS_MAX: usize = 32;

/// For attacks that live on the number of their links.
const CROWD_LINKS_MAX: usize = 128;

/// A `mixed` attacker does this many things that leave no proof, and then also injects.
const MIXED_TACTICS: usize = 3;

/// Key intervals before it injects, since that soon ends all else.
const MIXED_INJECTS_AFTER: u32 = 8;

/// One way to misbehave. By default it changes nothing.
pub(crate) trait Tactic: Send {
    /// A message has come. What is returned goes on to the honest node.
    fn hear(&mut self, _stage: &mut Stage, _id: LinkId, message: Message) -> Option<Message> {
        Some(message)
    }

    /// An honest message is about to leave. What is returned leaves instead.
    fn say(&mut self, _stage: &mut Stage, _id: LinkId, message: Message) -> Option<Message> {
        Some(message)
    }

    /// A victim waits for a block of this generation, and the uplink has room.
    fn serve(&mut self, _stage: &mut Stage, _id: LinkId, _generation: u32) -> Service {
        Service::Honest
    }

    /// A chance to act unasked, after every input.
    fn act(&mut self, _stage: &mut Stage) {}
}

/// What becomes of a request for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Service {
    /// Send a good block.
    Honest,
    /// The tactic has answered it, or never will.
    Done,
    /// Keep it waiting.
    Later,
}

/// All that one attacker does.
pub(crate) struct Tactics {
    /// Each with the time at which it starts.
    all: Vec<(Time, Box<dyn Tactic>)>,
    poses_as_seeder: bool,
    links_max: usize,
}

impl Tactics {
    pub(crate) fn plan(plot: &Plot, stage: &mut Stage) -> Self {
        use AttackKind::*;
        let now = stage.time();
        let parts: Vec<(Time, AttackKind)> = match plot.kind {
            Eclipse => vec![(now, Eclipse), (now, Withhold)],
            Mixed => {
                let injectors = [Corrupt, WrongCoefficients, StaleKey];
                let injector = injectors.choose(&mut stage.rng).copied().unwrap_or(Corrupt);
                let others = [TagPollution, Frame, Flood, Useless, Withhold, Eclipse, TimeLie];
                let others = others.sample(&mut stage.rng, MIXED_TACTICS).map(|&kind| (now, kind));
                let later = now + stage.interval() * MIXED_INJECTS_AFTER;
                [(later, injector)].into_iter().chain(others).collect()
            }
            kind => vec![(now, kind)],
        };
        let per_s = plot.per_s.map(|per_s| per_s / parts.len() as f64);
        let crowds = parts.iter().any(|(_, kind)| matches!(kind, Flood | Eclipse | Squat | Tease));
        Self {
            all: parts.iter().map(|&(at, kind)| (at, build(kind, at, per_s, stage))).collect(),
            // These go on downloading: for blocks to misquote, or to take others' bandwidth.
            poses_as_seeder: !matches!(
                plot.kind,
                Frame | Flood | TimeLie | Nag | Squat | Tease | Pry | Relist
            ),
            links_max: if crowds { CROWD_LINKS_MAX } else { LINKS_MAX },
        }
    }

    /// Whether the attacker claims the whole patch, and serves it itself.
    pub(crate) fn poses_as_seeder(&self) -> bool {
        self.poses_as_seeder
    }

    pub(crate) fn links_max(&self) -> usize {
        self.links_max
    }

    pub(crate) fn hear(&mut self, stage: &mut Stage, id: LinkId, it: Message) -> Option<Message> {
        self.started(stage.time()).try_fold(it, |it, tactic| tactic.hear(stage, id, it))
    }

    pub(crate) fn say(&mut self, stage: &mut Stage, id: LinkId, it: Message) -> Option<Message> {
        self.started(stage.time()).try_fold(it, |it, tactic| tactic.say(stage, id, it))
    }

    pub(crate) fn serve(&mut self, stage: &mut Stage, id: LinkId, generation: u32) -> Service {
        let mut services = self.started(stage.time()).map(|it| it.serve(stage, id, generation));
        services.find(|&service| service != Service::Honest).unwrap_or(Service::Honest)
    }

    pub(crate) fn act(&mut self, stage: &mut Stage) {
        self.started(stage.time()).for_each(|tactic| tactic.act(stage));
    }

    fn started(&mut self, now: Time) -> impl Iterator<Item = &mut Box<dyn Tactic>> {
        self.all.iter_mut().filter(move |(start, _)| now >= *start).map(|(_, tactic)| tactic)
    }
}

fn build(kind: AttackKind, start: Time, per_s: Option<f64>, stage: &mut Stage) -> Box<dyn Tactic> {
    // Two intervals can pass between the edges that `stale-key` aims at.
    let pace = Pace::new(start, per_s, stage.interval() * 2);
    let unclocked = Pace::new(start, per_s.or(Some(UNCLOCKED_PER_S)), stage.interval());
    match kind {
        AttackKind::Corrupt | AttackKind::Rejoin => {
            Box::new(inject::Inject::new(spoil::payload, pace))
        }
        AttackKind::WrongCoefficients => Box::new(inject::Inject::new(spoil::coefficients, pace)),
        AttackKind::StaleKey => Box::new(stale_key::StaleKey::new(pace, stage)),
        AttackKind::TagPollution => Box::new(tag_pollution::TagPollution::new(unclocked, stage)),
        AttackKind::Frame => Box::new(frame::Frame::new(unclocked)),
        AttackKind::Flood => Box::new(flood::Flood::new(per_s, stage)),
        AttackKind::Useless => Box::new(useless::Useless::new(pace)),
        AttackKind::Withhold => Box::new(withhold::Withhold::new(pace)),
        AttackKind::Eclipse => Box::new(eclipse::Eclipse::new(pace)),
        AttackKind::TimeLie => Box::new(time_lie::TimeLie::new(pace)),
        AttackKind::OnOff => Box::new(on_off::OnOff::new(pace, stage)),
        AttackKind::Nag => Box::new(nag::Nag::new(unclocked)),
        AttackKind::Squat => Box::new(squat::Squat::new(pace)),
        AttackKind::Tease => Box::new(tease::Tease::new(pace)),
        AttackKind::Pad => Box::new(pad::Pad::new(pace)),
        AttackKind::Stonewall => Box::new(redial::Redial::new(redial::stonewall)),
        AttackKind::Bury => Box::new(redial::Redial::new(redial::bury)),
        AttackKind::Shuffle => Box::new(turns::Shuffle::default()),
        AttackKind::Drip => Box::new(turns::Drip::default()),
        AttackKind::FeignFull => {
            let per_s = per_s.or(Some(feign_full::CALLS_PER_S));
            Box::new(feign_full::FeignFull(Pace::new(start, per_s, stage.interval())))
        }
        AttackKind::Pry => Box::new(pry::Pry(unclocked)),
        AttackKind::Relist => Box::new(pry::Relist::new(unclocked)),
        AttackKind::Misdate => Box::new(inject::Inject::new(misdate::spoil, pace)),
        AttackKind::Mixed => unreachable!("`mixed` is taken apart first"),
        _ => unreachable!("`{kind}` is a `Sybil`'s attack"),
    }
}

/// Claims to be next to an origin, so that victims seal and fetch tags through us.
fn lure_seals(status: &mut Status) {
    status.distance = Some(1);
}
