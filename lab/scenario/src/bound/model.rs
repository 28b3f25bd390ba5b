//! A plan as rates on a grid of time slices. Times are seconds, amounts Mbit.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::{Action, PeerIndex, Plan, Role, Stop, seconds};

/// The reference's grid.
pub(super) const SLICES: usize = 360;

pub(super) struct Model<'a> {
    pub(super) plan: &'a Plan,
    pub(super) patch_mbit: f64,
    pub(super) slice_s: f64,
    pub(super) group_sizes: Vec<usize>,
    /// For each peer, the spans in which it runs with a clock in bounds.
    pub(super) spans_us: Vec<Vec<Range<u64>>>,
    /// One for each distinct set of active cuts, and which of them each slice has.
    maps: Vec<ZoneMap>,
    map_of_slice: Vec<usize>,
    /// By slice and zone, all the honest uplink that can be reached.
    heard_mbit: Vec<Vec<f64>>,
    /// For each peer, the last wipe before it could have finished.
    pub(super) useful_from_s: Vec<f64>,
}

/// Peers sorted into zones, whose members all reach the same peers.
pub(super) struct ZoneMap {
    pub(super) zone_of: Vec<usize>,
    /// For each zone, those that it reaches.
    pub(super) reaches: Vec<Vec<usize>>,
}

impl<'a> Model<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        let mut model = Self {
            plan,
            patch_mbit: plan.patch_bytes as f64 * 8e-6,
            slice_s: seconds(plan.deadline_us) / SLICES as f64,
            group_sizes: plan.peers.chunk_by(|a, b| a.group == b.group).map(<[_]>::len).collect(),
            spans_us: serving_spans(plan),
            maps: Vec::new(),
            map_of_slice: Vec::new(),
            heard_mbit: Vec::new(),
            useful_from_s: vec![0.0; plan.peers.len()],
        };
        let mut known = BTreeMap::new();
        for slice in 0..SLICES as u64 {
            let at_us = plan.deadline_us * slice / SLICES as u64;
            let active: Vec<_> = plan.cuts.iter().map(|cut| cut.active(at_us)).collect();
            model.map_of_slice.push(*known.entry(active).or_insert_with(|| {
                model.maps.push(ZoneMap::new(plan, at_us));
                model.maps.len() - 1
            }));
        }
        let supply = model.supply(|_| f64::INFINITY);
        let heard = |(slice, supply): (usize, &Vec<f64>)| {
            let reaches = model.map(slice).reaches.iter();
            reaches.map(|zones| zones.iter().map(|&zone| supply[zone]).sum()).collect()
        };
        model.heard_mbit = supply.iter().enumerate().map(heard).collect();
        for step in &plan.steps {
            if let Action::Stop(peer, Stop::Wipe) = step.action
                && model.finish_alone_s(peer) > seconds(step.at_us)
            {
                model.useful_from_s[peer] = seconds(step.at_us);
            }
        }
        model
    }

    pub(super) fn map(&self, slice: usize) -> &ZoneMap {
        &self.maps[self.map_of_slice[slice]]
    }

    /// `s` for each scored peer.
    pub(super) fn solo_times(&self) -> Vec<Option<f64>> {
        // Nobody can finish before origins and seeders have uploaded one copy.
        let sources = self.supply(|peer| match self.plan.peers[peer].role {
            Role::Player => 0.0,
            Role::Origin | Role::Seeder | Role::Mirror => f64::INFINITY,
        });
        let first_copy_s = self.time_to_fill(sources.iter().map(|zones| zones.iter().sum()));
        let solo = |(index, peer): (PeerIndex, &crate::Peer)| {
            let finish_s = || self.finish_alone_s(index).max(first_copy_s);
            peer.scored.then(|| finish_s() - seconds(peer.arrive_us))
        };
        self.plan.peers.iter().enumerate().map(solo).collect()
    }

    /// By slice and zone, what honest peers can upload if each leaves at `gone_s`.
    pub(super) fn supply(&self, gone_s: impl Fn(PeerIndex) -> f64) -> Vec<Vec<f64>> {
        let mut supply: Vec<_> =
            (0..SLICES).map(|slice| vec![0.0; self.map(slice).reaches.len()]).collect();
        for (index, peer) in self.plan.peers.iter().enumerate() {
            let turns_s = peer.attack.map_or(f64::INFINITY, |attack| seconds(attack.from_us));
            for (slice, on_s) in self.time_on(index, 0.0..turns_s.min(gone_s(index))) {
                supply[slice][self.map(slice).zone_of[index]] += on_s * peer.up_mbit;
            }
        }
        supply
    }

    /// What `peer` could usefully download until `due_s`, as (slice, amount).
    /// A slice appears once for each span that touches it.
    pub(super) fn intake(&self, peer: PeerIndex, due_s: f64) -> impl Iterator<Item = (usize, f64)> {
        self.time_on(peer, self.useful_from_s[peer]..due_s).map(move |(slice, on_s)| {
            let heard = self.heard_mbit[slice][self.map(slice).zone_of[peer]] / self.slice_s;
            (slice, on_s * self.plan.peers[peer].down_mbit.min(heard))
        })
    }

    pub(super) fn slice_of(&self, at_s: f64) -> usize {
        ((at_s / self.slice_s) as usize).min(SLICES)
    }

    /// The share of this slice in which `peer` serves.
    pub(super) fn share_on(&self, peer: PeerIndex, slice: usize) -> f64 {
        let start = slice as f64 * self.slice_s;
        let overlap_s = |span: &Range<u64>| {
            (seconds(span.end).min(start + self.slice_s) - seconds(span.start).max(start)).max(0.0)
        };
        self.spans_us[peer].iter().map(overlap_s).sum::<f64>() / self.slice_s
    }

    /// How long `peer` serves within `window`, as (slice, seconds).
    fn time_on(&self, peer: PeerIndex, window: Range<f64>) -> impl Iterator<Item = (usize, f64)> {
        self.spans_us[peer].iter().flat_map(move |span| {
            let from = seconds(span.start).max(window.start);
            let until = seconds(span.end).min(window.end);
            (self.slice_of(from)..SLICES).map_while(move |slice| {
                let start = slice as f64 * self.slice_s;
                let on_s = until.min(start + self.slice_s) - from.max(start);
                (start < until && from < until).then_some((slice, on_s.max(0.0)))
            })
        })
    }

    fn finish_alone_s(&self, peer: PeerIndex) -> f64 {
        let mut by_slice = [0.0; SLICES];
        for (slice, mbit) in self.intake(peer, f64::INFINITY) {
            by_slice[slice] += mbit;
        }
        self.time_to_fill(by_slice.into_iter())
    }

    fn time_to_fill(&self, by_slice: impl Iterator<Item = f64>) -> f64 {
        let mut missing = self.patch_mbit;
        for (slice, mbit) in by_slice.enumerate() {
            if mbit > 0.0 && mbit >= missing {
                return (slice as f64 + missing / mbit) * self.slice_s;
            }
            missing -= mbit;
        }
        f64::INFINITY
    }
}

impl ZoneMap {
    fn new(plan: &Plan, at_us: u64) -> Self {
        let active: Vec<_> = plan.cuts.iter().filter(|cut| cut.active(at_us)).collect();
        let (mut zones, mut samples) = (BTreeMap::new(), Vec::new());
        let mut zone = |peer: PeerIndex| {
            let sides: Vec<_> = active.iter().map(|cut| cut.sides_of(peer)).collect();
            *zones.entry((plan.peers[peer].is_only_symmetric(), sides)).or_insert_with(|| {
                samples.push(peer);
                samples.len() - 1
            })
        };
        let zone_of = (0..plan.peers.len()).map(&mut zone).collect();
        let reached_by = |&a: &PeerIndex| {
            (0..samples.len()).filter(|&zone| plan.reachable(a, samples[zone], at_us)).collect()
        };
        Self { zone_of, reaches: samples.iter().map(reached_by).collect() }
    }
}

fn serving_spans(plan: &Plan) -> Vec<Vec<Range<u64>>> {
    let mut spans = vec![Vec::<Range<u64>>::new(); plan.peers.len()];
    let mut running = vec![false; plan.peers.len()];
    let mut frozen_at_us = vec![None; plan.peers.len()];
    let mut error_us: Vec<_> = plan.peers.iter().map(|peer| peer.clock_offset_us).collect();
    for step in &plan.steps {
        let Some(peer) = step.action.peer() else { continue };
        match step.action {
            Action::Start(_) | Action::Resume(_) => {
                running[peer] = true;
                let frozen_us = frozen_at_us[peer].take().map_or(0, |at_us| step.at_us - at_us);
                error_us[peer] -= frozen_us as i64;
            }
            Action::Stop(..) | Action::Pause(_) => running[peer] = false,
            Action::Freeze(_) => (running[peer], frozen_at_us[peer]) = (false, Some(step.at_us)),
            Action::StepClock(_, by_us) => error_us[peer] += by_us,
            _ => {}
        }
        let serves = running[peer] && (plan.correct_clocks || plan.clock_in_bounds(error_us[peer]));
        match spans[peer].last_mut().filter(|span| span.end == plan.deadline_us) {
            Some(open) if !serves => open.end = step.at_us,
            None if serves => spans[peer].push(step.at_us..plan.deadline_us),
            _ => {}
        }
    }
    spans
}
