//! The studio's part in a launch on a channel, and whom the launch must then wait for.

use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use patchswarm_scenario::timeline::{Event, Seen};
use patchswarm_scenario::{Effect, Offer, PeerIndex, Plan, PlannedLedger, Release};

use super::Launch;
use crate::studio::Taken;
use crate::sys;

/// The launch goes on for so many key intervals after the last turn, for those whom a rollout reaches.
const SETTLING_INTERVALS: u64 = 6;

pub(super) struct Turns {
    planned: Vec<PlannedLedger>,
    offers: Vec<Offer>,
    /// One command runs at a time.
    running: Option<JoinHandle<Result<Taken>>>,
}

impl Turns {
    pub(super) fn of(plan: &Plan) -> Self {
        Self { planned: plan.later_ledgers(), offers: plan.offers(), running: None }
    }
}

impl Launch<'_> {
    /// Notes the end of the studio's command, and begins the next if that is due. A fleet's other machines only hear of it.
    pub(super) fn take_turns(&mut self) -> Result<()> {
        let Some(studio) = &self.stage.studio else { return Ok(()) };
        if !studio.is_here() {
            while let Some(us) = studio.bulletin.ledger_after_us(self.timeline.ledgers_us.len()) {
                let at_us = self.timeline.release_us + us;
                self.note_turn(Taken { at_us, is_confirmed: false })?;
            }
            return Ok(());
        }
        if let Some(command) = self.turns.running.take_if(|it| it.is_finished() || self.over) {
            let taken = command.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            let taken = taken.context("cannot take a hotfix's turn")?;
            studio.bulletin.post_ledger(taken.at_us - self.timeline.release_us);
            self.note_turn(taken)?;
        }
        let next = self.turns.planned.get(self.timeline.ledgers_us.len());
        if let Some(&PlannedLedger { at_us, effect: Effect::Hotfix(release, turn), .. }) = next
            && self.timeline.release_us + at_us <= sys::now_us()
            && !self.over
        {
            let studio = studio.clone();
            self.turns
                .running
                .get_or_insert_with(|| thread::spawn(move || studio.take(release, turn)));
        }
        Ok(())
    }

    /// What the channel offers now.
    pub(super) fn offer(&self) -> &Offer {
        &self.turns.offers[self.timeline.ledgers_us.len()]
    }

    /// The launch cannot end before this, unless its deadline comes.
    pub(super) fn settled_us(&self) -> u64 {
        let settling_us = SETTLING_INTERVALS * self.stage.plan.key_interval_us;
        match self.timeline.ledgers_us.len() < self.turns.planned.len() {
            true => u64::MAX,
            false => self.timeline.ledgers_us.last().map_or(0, |at_us| at_us + settling_us),
        }
    }

    /// Follows a player's report that it has saved this `version`, which only a release on a channel has as a number.
    pub(super) fn note_version(&mut self, peer: PeerIndex, version: Option<&str>) {
        let release = version.and_then(|it| it.parse::<Release>().ok());
        self.slots[peer].release = Some(release.filter(|_| self.stage.plan.channel).unwrap_or(0));
        self.reconsider(peer);
    }

    fn note_turn(&mut self, Taken { at_us, is_confirmed }: Taken) -> Result<()> {
        self.timeline.ledgers_us.push(at_us);
        let seen = Seen::Receipt(self.timeline.ledgers_us.len() as u32);
        for origin in self.stage.plan.origins().filter(|_| is_confirmed) {
            self.note(origin, Event::Statements { seen })?;
        }
        self.stage.plan.scored().for_each(|peer| self.reconsider(peer));
        Ok(())
    }

    /// The launch waits for a scored player that lacks what the channel offers it.
    fn reconsider(&mut self, peer: PeerIndex) {
        let (slot, planned) = (&self.slots[peer], &self.stage.plan.peers[peer]);
        match slot.release {
            Some(release) if self.offer().names(release, planned) => self.stop_awaiting(peer),
            _ if planned.scored && !slot.gone => _ = self.awaited.insert(peer),
            _ => {}
        }
    }
}
