//! Visits every short history of one channel, and every pair of branches, beside a model that keeps whole lists.
//!
//! The model knows no numbers and no clocks. Its `line` is the releases that players were taken through, in order.

use std::collections::BTreeSet;

use patchswarm_trust::{
    ChangeId, ChannelState, Copies, Draft, Game, Identity, Ledger, OpenPush, PatchId,
};

const RELEASES: u8 = 4;
const CHANNEL: &str = "live.channel";

#[derive(Clone, Copy, Debug)]
enum Order {
    Promote(u8),
    RollOut(u8),
    /// Withdraws the live release.
    RollBack,
}

#[derive(Clone, Debug, Default)]
struct Model {
    line: Vec<u8>,
    rollout: Option<u8>,
    withdrawn: BTreeSet<u8>,
    had: BTreeSet<u8>,
}

fn id(release: u8) -> PatchId {
    PatchId([release; 32])
}

impl Model {
    /// Returns whether a command would accept the order.
    fn obey(&mut self, order: Order) -> bool {
        match order {
            Order::Promote(it) | Order::RollOut(it) if self.withdrawn.contains(&it) => {
                return false;
            }
            Order::RollOut(it) if self.line.last().is_none_or(|live| *live == it) => return false,
            Order::RollBack if self.line.len() < 2 => return false,
            Order::Promote(it) => {
                self.line.truncate(self.line.iter().take_while(|was| **was != it).count());
                self.line.push(it);
                self.rollout = None;
            }
            Order::RollOut(it) => self.rollout = Some(it),
            Order::RollBack => {
                self.withdrawn.extend(self.line.pop());
                self.rollout.take_if(|it| self.line.last() == Some(it));
            }
        }
        self.had.extend(self.line.last().into_iter().chain(&self.rollout));
        true
    }
}

fn obey(state: &mut ChannelState, order: Order) {
    match order {
        Order::Promote(it) => state.give_to_all(id(it)),
        Order::RollOut(it) => state.give_to_some(id(it), 5),
        Order::RollBack => {
            let (bad, good) = (state.live.unwrap(), state.past.returns().next().unwrap());
            state.replace_live(good);
            state.note_rollback(bad);
        }
    }
}

/// Every state that at most `depth` orders lead to.
fn visit(
    model: &Model,
    state: &ChannelState,
    depth: u8,
    see: &mut dyn FnMut(&Model, &ChannelState),
) {
    see(model, state);
    let orders = (0..RELEASES).flat_map(|it| [Order::Promote(it), Order::RollOut(it)]);
    for order in orders.chain([Order::RollBack]).filter(|_| depth > 0) {
        let (mut model, mut state) = (model.clone(), state.clone());
        if model.obey(order) {
            obey(&mut state, order);
            let is_noted = state.last_rollback.is_some_and(|it| !it.is_in_doubt);
            assert_eq!(is_noted, matches!(order, Order::RollBack), "{order:?}, {model:?}");
            visit(&model, &state, depth - 1, see);
        }
    }
}

#[test]
fn a_rollback_retraces_the_players_own_steps() {
    visit(&Model::default(), &ChannelState::default(), 6, &mut |model, state| {
        let line = Vec::from_iter(state.live.into_iter().chain(state.past.returns()));
        assert_eq!(line, Vec::from_iter(model.line.iter().rev().copied().map(id)), "{model:?}");
        assert_eq!(state.next, model.rollout.map(id), "{model:?}");
        assert!(
            model.had.iter().all(|it| state.names(id(*it)) || state.has_left(id(*it))),
            "{model:?}"
        );
    });
}

#[test]
fn no_number_of_rollouts_or_rollbacks_pushes_the_way_back_out() {
    let mut state = ChannelState::default();
    [Order::Promote(0), Order::Promote(1)].into_iter().for_each(|it| obey(&mut state, it));
    for release in (2..=254).step_by(2) {
        for order in [Order::RollOut(release), Order::Promote(release + 1), Order::RollBack] {
            obey(&mut state, order);
        }
    }
    assert_eq!((state.live, Vec::from_iter(state.past.returns())), (Some(id(1)), vec![id(0)]));
}

fn owner() -> Identity {
    Identity::from_bytes(&[1; 32])
}

fn signed(mut draft: Draft, state: &ChannelState) -> Ledger {
    if draft.channel(CHANNEL) != Some(state) {
        draft.set_channel(CHANNEL, ChannelState { turn: draft.turn(), ..state.clone() });
    }
    draft.sign(&owner(), 0).unwrap()
}

#[test]
fn a_fold_forgets_no_release_and_undoes_no_step_back() {
    let (mut model, mut state) = (Model::default(), ChannelState::default());
    for order in [Order::Promote(0), Order::Promote(1)] {
        model.obey(order);
        obey(&mut state, order);
    }
    let game = Game::new(owner().id(), "game");
    let common = signed(Draft::new(game.clone(), ChangeId([0; 16])), &state);
    let [mut ours, mut theirs] = [Vec::new(), Vec::new()];
    visit(&model, &state, 2, &mut |model, state| {
        let mut draft = Draft::after(&common, ChangeId([1; 16]));
        draft.open_push(OpenPush { channel: Some(CHANNEL.into()), turn: 9, ..OpenPush::default() });
        ours.push((model.clone(), signed(draft, state)));
        theirs.push((model.clone(), signed(Draft::after(&common, ChangeId([2; 16])), state)));
    });
    for (ours, theirs) in ours.iter().flat_map(|ours| theirs.iter().map(move |it| (ours, it))) {
        let stored = &[ours.1.clone(), theirs.1.clone()];
        let copies = Copies { game: &game, signer: owner().id(), stored, held: &[] };
        let folded = Draft::merging(copies, ChangeId([3; 16]));
        let (state, story) = (folded.channel(CHANNEL).unwrap(), (&ours.0, &theirs.0));
        for release in ours.0.had.union(&theirs.0.had) {
            assert!(state.names(id(*release)) || state.has_left(id(*release)), "{story:?}");
        }
        for release in ours.0.withdrawn.union(&theirs.0.withdrawn) {
            assert!(!state.may_return_to(id(*release)), "{story:?}");
        }
        assert!(state.live == Some(id(0)) || state.may_return_to(id(0)), "{story:?}");
        let choice = |it: &ChannelState| (it.live, it.next);
        let is_as_the_push_left_it = choice(state) == choice(ours.1.channel(CHANNEL).unwrap());
        let (_, push) = folded.open_pushes().next().unwrap();
        assert!(is_as_the_push_left_it || push.turn < state.turn, "{story:?}");
    }
}
