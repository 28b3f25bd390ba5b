//! Which steps can run: those whose generations have come, once the rounds before theirs have ended.

use std::collections::{BTreeMap, VecDeque};

use patchswarm_trust::Layout;

use super::step::Step;

pub(super) struct Queue<'a> {
    /// In the order of their rounds.
    steps: &'a [&'a Step],
    /// For each step, how many things it still waits for.
    awaited: Vec<usize>,
    /// The steps that wait for each generation.
    waiting: BTreeMap<u32, Vec<usize>>,
    ready: VecDeque<&'a Step>,
    ended: usize,
}

impl<'a> Queue<'a> {
    pub(super) fn new(steps: &'a [&'a Step], layout: &Layout) -> Self {
        let (mut awaited, mut waiting) = (vec![1; steps.len()], BTreeMap::<_, Vec<_>>::new());
        for (number, step) in steps.iter().enumerate() {
            for generation in step.body.iter().flat_map(|body| body.generations(layout)) {
                waiting.entry(generation).or_default().push(number);
                awaited[number] += 1;
            }
        }
        let mut queue = Self { steps, awaited, waiting, ready: VecDeque::new(), ended: 0 };
        queue.begin_round();
        queue
    }

    pub(super) fn generations_to_come(&self) -> Vec<u32> {
        self.waiting.keys().copied().collect()
    }

    pub(super) fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The bytes of the steps that are ready, and of those that an earlier round holds up.
    pub(super) fn bytes_held_up(&self) -> u64 {
        let round = self.steps.get(self.ended).map_or(0, |it| it.round);
        let later = &self.steps[self.steps.partition_point(|it| it.round <= round)..];
        self.ready.iter().chain(later).map(|step| step.written_bytes()).sum()
    }

    pub(super) fn next_ready(&mut self) -> Option<&'a Step> {
        self.ready.pop_front()
    }

    pub(super) fn note_arrival(&mut self, generation: u32) {
        self.waiting.remove(&generation).into_iter().flatten().for_each(|it| self.count_down(it));
    }

    pub(super) fn note_end(&mut self, step: &Step) {
        self.ended += 1;
        if self.steps.get(self.ended).is_some_and(|next| next.round > step.round) {
            self.begin_round();
        }
    }

    fn begin_round(&mut self) {
        let round = self.steps[self.ended..].chunk_by(|a, b| a.round == b.round).next();
        (0..round.map_or(0, <[_]>::len)).for_each(|place| self.count_down(self.ended + place));
    }

    fn count_down(&mut self, number: usize) {
        self.awaited[number] -= 1;
        self.ready.extend((self.awaited[number] == 0).then_some(self.steps[number]));
    }
}
