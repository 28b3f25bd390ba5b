//! A node's [`Statements`], one for each release that it holds. All see every link, and only the lead's trades ledgers.

use std::collections::VecDeque;
use std::time::Duration;

use patchswarm_trust::{Manifest, PatchId, ReleaseWord, Stamp, Word};
use rand::RngExt;

use super::ledger::Candidate;
use super::{Fate, Heard, Order, Place, Statements};
use crate::reach::Reaches;
use crate::{Event, Input, LinkId, Now, Output, Settings, Time};

pub(crate) struct Releases {
    /// The lead's is first.
    machines: Vec<Statements>,
    /// The driver names no release when it speaks of this one.
    first: PatchId,
    /// See [`Input::AwaitSuccessor`].
    patience: Duration,
    /// Since when every release has been withdrawn.
    idle_since: Option<Time>,
    has_stopped: bool,
    /// Whether any manifest has changed since the node last asked.
    has_changed: bool,
    outputs: VecDeque<Output>,
}

impl Releases {
    pub(crate) fn new(settings: &Settings, now: Now) -> Self {
        let (manifest, places) = (Manifest::clone(&settings.manifest), settings.places.clone());
        let (peer, start) =
            ((settings.role, settings.identity.id()), (settings.contacts.clone(), settings.seed));
        let (patience, idle_since, has_stopped, has_changed, outputs) = Default::default();
        let (first, machines) =
            (manifest.id(), vec![Statements::of_peer(manifest, places, peer, start, now)]);
        let mut releases =
            Self { machines, first, patience, idle_since, has_stopped, has_changed, outputs };
        releases.settle();
        releases
    }

    /// Takes an input, and returns whatever of it is still for the node.
    pub(crate) fn take(&mut self, now: Now, input: Input) -> Option<Input> {
        let (release, heard) = match input {
            Input::Statements(heard) => (self.first, heard),
            Input::StatementsOf(release, heard) => (release, heard),
            input => {
                if let Input::AwaitSuccessor(patience) = input {
                    self.patience = patience;
                }
                let fate = self
                    .machines
                    .iter_mut()
                    .map(|it| it.see(now, &input))
                    .fold(Fate::Passed, Fate::max);
                self.settle();
                return fate.applied_to(input);
            }
        };
        // A keeper is the whole game's.
        if let Heard::Keeper { ref memory, is_sure } = heard {
            self.machines
                .iter_mut()
                .for_each(|it| it.hear(now, Heard::Keeper { memory: memory.clone(), is_sure }));
        } else if let Some(machine) = self.machine(release) {
            machine.hear(now, heard);
        }
        self.settle();
        None
    }

    /// Holds this release too. Its manifest may be under a later ledger than ours, or an earlier.
    pub(crate) fn hold(
        &mut self,
        now: Now,
        manifest: &Manifest,
        places: Vec<Place>,
        reaches: &Reaches,
    ) {
        let release = manifest.id();
        if self.machine(release).is_none() {
            let lead = &mut self.machines[0];
            let (peer, start) = (
                lead.cx.peer.expect("it is a node's"),
                (lead.cx.contacts.clone(), lead.cx.rng.random()),
            );
            let mut new = Statements::of_peer(manifest.clone(), places, peer, start, now);
            (new.cx.leads, new.cx.goes_on) = (false, true);
            (new.cx.uplink, new.cx.clock_policy, new.cx.better_time) =
                (lead.cx.uplink, lead.cx.clock_policy, lead.cx.better_time);
            if let Some((memory, is_sure)) =
                lead.cx.manifest.memory().zip(lead.cx.ledgers.keeper_is_sure)
            {
                new.obey_keeper(memory, is_sure);
            }
            new.inherit_links(lead, |link| reaches.is_held_back_by(link, release));
            lead.cx.checked.extend(trusted(&lead.cx.manifest));
            self.machines.push(new);
        }
        for machine in &mut self.machines {
            trusted(manifest).into_iter().for_each(|it| machine.consider(it));
        }
        self.settle();
    }

    /// Makes a release that is held the lead.
    pub(crate) fn lead_with(&mut self, release: PatchId) {
        let Some(at) = self.machines.iter().position(|it| it.cx.manifest.id() == release) else {
            return;
        };
        let announced = self.machines[0].cx.head();
        self.machines[0].cx.leads = false;
        self.machines[..=at].rotate_right(1);
        let lead = &mut self.machines[0];
        lead.cx.leads = true;
        if lead.cx.head() != announced {
            lead.links.announce_ledger(&mut lead.cx);
        }
        self.settle();
    }

    /// Says whether it was held. The lead stays.
    pub(crate) fn let_go(&mut self, release: PatchId) -> bool {
        let gone = self.machines.extract_if(1.., |it| it.cx.manifest.id() == release).count();
        self.settle();
        gone > 0
    }

    /// The lead's comes first. Each is under the latest ledger so far, and any withdrawal.
    pub(crate) fn manifests(&self) -> impl ExactSizeIterator<Item = &Manifest> {
        self.machines.iter().map(Statements::manifest)
    }

    pub(crate) fn lead(&mut self) -> &mut Statements {
        &mut self.machines[0]
    }

    /// Whether the node does nothing more but tell others of its withdrawals.
    pub(crate) fn has_stopped(&self) -> bool {
        self.has_stopped
    }

    pub(crate) fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub(crate) fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Whether a question about any release awaits its answer.
    pub(crate) fn is_hearing(&self) -> bool {
        self.machines.iter().any(|it| it.hearing.is_some())
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.machines.iter().map(Statements::wake_at).fold(self.machines[0].wake_at(), Time::min)
    }

    /// For an origin's next [stamp](Stamp::word).
    pub(crate) fn word(&self, reaches: &Reaches) -> Word {
        let word =
            |it: &Statements| it.word(|link| reaches.is_traded_by(link, it.cx.manifest.id()));
        let lead = &self.machines[0];
        if !lead.cx.manifest.has_game_swarm() {
            return word(lead);
        }
        let ledger = lead.cx.mark();
        let on_release = |it: &Statements| {
            let Word { speaks_for, is_replaced, ledger: its, .. } = word(it);
            let stands = its == ledger && !it.is_withdrawn();
            ReleaseWord {
                release: it.cx.manifest.id().tag(),
                speaks_for: speaks_for * u16::from(stands),
                is_replaced,
            }
        };
        Word { ledger, releases: self.machines.iter().map(on_release).collect(), ..Word::default() }
    }

    pub(crate) fn stamped(&mut self, stamp: &Stamp, drawn_at: Time) {
        self.machines.iter_mut().for_each(|it| it.stamped(stamp, drawn_at));
    }

    pub(crate) fn set_better_time(&mut self, time: Option<(u64, Time)>) {
        self.machines.iter_mut().for_each(|it| it.set_better_time(time));
    }

    pub(crate) fn take_wish_for_a_stamp(&mut self) -> bool {
        self.machines.iter_mut().fold(false, |any, it| it.take_wish_for_a_stamp() | any)
    }

    pub(crate) fn hung_up(&mut self, link: LinkId) {
        self.machines.iter_mut().for_each(|it| it.hung_up(link));
    }

    /// The neighbour has come to hold this release.
    pub(crate) fn joined(&mut self, link: LinkId, release: PatchId) {
        self.machine(release).into_iter().for_each(|it| it.repeat_withdrawal(link));
        self.settle();
    }

    /// Hands round the ledgers that any machine has checked, gathers their outputs, and decides whether the node goes on.
    pub(crate) fn settle(&mut self) {
        let mut checked = Vec::new();
        for (by, machine) in self.machines.iter_mut().enumerate() {
            checked.extend(machine.cx.checked.drain(..).map(|it| (by, it)));
        }
        for (at, machine) in self.machines.iter_mut().enumerate() {
            checked
                .iter()
                .filter(|(by, _)| *by != at)
                .for_each(|(_, it)| machine.consider(it.clone()));
            machine.cx.checked.clear();
        }
        self.gather();
        let (now, standing) =
            (self.machines[0].cx.now, self.machines.iter().filter(|it| !it.is_withdrawn()).count());
        self.idle_since = (standing == 0).then(|| self.idle_since.unwrap_or(now));
        if !self.has_stopped && self.idle_since.is_some_and(|at| now - at >= self.patience) {
            self.has_stopped = true;
            self.outputs.push_back(Output::Event(Event::Withdrawn));
        }
        for machine in &mut self.machines {
            let has_others = standing > usize::from(!machine.is_withdrawn());
            machine.cx.goes_on = !self.has_stopped && (has_others || !self.patience.is_zero());
        }
    }

    fn gather(&mut self) {
        for machine in &mut self.machines {
            let release = machine.cx.manifest.id();
            while let Some(output) = machine.poll() {
                self.has_changed |= matches!(output, Output::Statements(Order::Changed(_)));
                self.outputs.extend(match output {
                    Output::Statements(order) if release != self.first => {
                        Some(Output::StatementsOf(release, order))
                    }
                    Output::Event(Event::Withdrawn) => machine
                        .cx
                        .manifest
                        .has_game_swarm()
                        .then_some(Output::Event(Event::ReleaseWithdrawn { release })),
                    output => Some(output),
                });
            }
        }
    }

    fn machine(&mut self, release: PatchId) -> Option<&mut Statements> {
        self.machines.iter_mut().find(|it| it.cx.manifest.id() == release)
    }
}

/// The ledger of a manifest that the driver has given us.
fn trusted(manifest: &Manifest) -> Option<Candidate> {
    manifest.ledger().map(|it| Candidate { ledger: it.clone(), is_trusted: true })
}
