//! `pry` and `relist`: attacks on what a link shares in a game's swarm.

use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::{Listed, Message};
use patchswarm_trust::Blend;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Tactic, flood};
use crate::pace::Pace;
use crate::stage::{Deed, Stage};

/// It asks about so many of the last objects, which are the newest release's own.
const NEWEST: u32 = 3;

/// Asks about the newest objects in every way, also if they are withdrawn or its ticket is not for them.
pub(super) struct Pry(pub(super) Pace);

impl Tactic for Pry {
    fn say(&mut self, _: &mut Stage, _: LinkId, mut message: Message) -> Option<Message> {
        listed_in(&mut message).into_iter().flatten().for_each(|it| it.is_traded = true);
        Some(message)
    }

    fn act(&mut self, stage: &mut Stage) {
        while self.0.is_due(stage.time())
            && let Some(id) = stage.target(|_| true)
        {
            self.0.spend(stage.time());
            let objects = stage.manifest.layout().generations();
            let object = objects.saturating_sub(stage.rng.random_range(1..=NEWEST));
            let question = match stage.rng.random_range(0..3) {
                0 => Some(("pry: requests", flood::request(stage, object).1)),
                1 => {
                    let (chain, index) = flood::newest_key(stage);
                    Some((
                        "pry: requests for pages",
                        Message::GetPages { chain, index, generations: vec![object] },
                    ))
                }
                _ => audit(stage, object),
            };
            question.into_iter().for_each(|it| stage.commit(id, it));
        }
    }
}

/// Of a blend of zeros, so that a holder's review has prints of the true bytes.
fn audit(stage: &mut Stage, object: u32) -> Option<(Deed, Message)> {
    let (mut blend, (vector, _)) =
        (Blend::new(&stage.manifest, object, None)?, stage.any_mix(object));
    blend.add(&vector, &vec![0; blend.range().len()], [1, 2]);
    let audit = Box::new(blend.audit(stage.rng.random()).0);
    Some(("pry: audits", Message::Audit { audit, hops_left: u8::MAX }))
}

/// Keeps changing its list of releases: it leaves some out, repeats some, and swaps their slots.
pub(super) struct Relist {
    pace: Pace,
    own: Vec<Listed>,
}

impl Relist {
    pub(super) fn new(pace: Pace) -> Self {
        Self { pace, own: Vec::new() }
    }
}

impl Tactic for Relist {
    fn say(&mut self, _: &mut Stage, _: LinkId, mut message: Message) -> Option<Message> {
        listed_in(&mut message).into_iter().for_each(|it| self.own.clone_from(it));
        Some(message)
    }

    fn act(&mut self, stage: &mut Stage) {
        while self.pace.is_due(stage.time())
            && let Some(id) = stage.target(|_| true)
        {
            self.pace.spend(stage.time());
            let mut releases = [&self.own[..], &self.own].concat();
            releases.shuffle(&mut stage.rng);
            releases.truncate(stage.rng.random_range(0..=releases.len()));
            for release in &mut releases {
                release.is_traded = stage.rng.random();
                release.slot = stage.variant(id, &[release.slot, release.slot ^ 1, u16::MAX]);
            }
            let payload = stage.rng.random_range(0..3);
            stage.commit(id, ("relist: another list", Message::Releases { releases, payload }));
        }
    }
}

fn listed_in(message: &mut Message) -> Option<&mut Vec<Listed>> {
    match message {
        Message::Hello(hello) => Some(&mut hello.releases),
        Message::Releases { releases, .. } => Some(releases),
        _ => None,
    }
}
