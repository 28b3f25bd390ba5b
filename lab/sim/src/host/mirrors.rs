//! A process's use of web mirrors. The planner is the product's; a fetch is a flow that takes
//! whatever the swarm leaves of the downlink, from a server that is never the bottleneck.

use std::collections::BTreeMap;

use patchswarm_mirror::{Action, Fetch, Planner, View};
use patchswarm_protocol::statements::Heard;
use patchswarm_protocol::{Input, Node, Time};
use patchswarm_scenario::{AttackKind, PeerIndex, Plan};
use patchswarm_trust::Generation;

use crate::launch::Launch;
use crate::time::{MILLISECOND, Nanos, SECOND};

const STEP: Nanos = 50 * MILLISECOND;

/// As in the product's client.
const STALL: Nanos = 10 * SECOND;

/// What is left of a TCP packet after its headers.
const PAYLOAD_SHARE: f64 = 0.956;

pub(super) struct Mirrors {
    host: PeerIndex,
    planner: Planner,
    flows: BTreeMap<Fetch, Flow>,
    pub(super) step_at: Nanos,
    swarm_bytes: u64,
    pub(super) received_bytes: u64,
}

struct Flow {
    /// The mirror's place in the plan's list.
    mirror: usize,
    bytes_left: f64,
    /// When bytes last came or, until then, when they first can.
    moved_at: Nanos,
}

impl Mirrors {
    /// `None` if the launch has no mirror. On a channel, mirrors serve no blocks. `now` is the true time and the peer's.
    pub(super) fn new(launch: &Launch, host: PeerIndex, now: (Nanos, Time)) -> Option<Self> {
        launch.plan.mirrors.first().filter(|_| !launch.plan.channel)?;
        let mut planner = Planner::new(&launch.manifest, now.1, now.0 ^ host as u64);
        planner.set_mirrors(&launch.manifest.terms().mirrors);
        let flows = BTreeMap::new();
        Some(Self { host, planner, flows, step_at: now.0, swarm_bytes: 0, received_bytes: 0 })
    }

    /// Moves the flows on by one step, and plans again.
    pub(super) fn step(
        &mut self,
        launch: &Launch,
        node: &Node,
        now: (Nanos, Time),
        swarm_bytes: u64,
    ) -> Vec<Input> {
        self.step_at = now.0 + STEP;
        // The node sees what has arrived before the next plan is made.
        let actions = self.planner.plan(now.1, &View::of(node, false));
        let mut inputs = Vec::new();
        for action in actions {
            match action {
                Action::Start(fetch) => self.start(launch, fetch, now.0),
                Action::Abort(fetch) => _ = self.flows.remove(&fetch),
                Action::Reserve(generation, reserved) => {
                    inputs.push(Input::Reserve { generation, reserved });
                }
            }
        }
        let capacity = launch.plan.peers[self.host].down_mbit * 1e6 / 8.0 * STEP as f64 / 1e9;
        let taken = swarm_bytes - std::mem::replace(&mut self.swarm_bytes, swarm_bytes);
        self.deliver(&launch.plan, (capacity * PAYLOAD_SHARE - taken as f64).max(0.0), now.0);

        let has_ended =
            |_: &_, flow: &mut Flow| flow.bytes_left <= 0.0 || flow.moved_at + STALL < now.0;
        for (fetch, flow) in self.flows.extract_if(.., has_ended) {
            let is_good = flow.bytes_left <= 0.0 && launch.plan.mirrors[flow.mirror].honest();
            self.planner.finished(now.1, &fetch, is_good);
            let index = fetch.generation;
            let generation =
                Generation::check(&launch.manifest, index, launch.object(index).into());
            inputs.extend(is_good.then(|| Input::Statements(Heard::Used(fetch.url.clone()))));
            inputs.extend(generation.filter(|_| is_good).map(Input::Import));
        }
        inputs
    }

    fn start(&mut self, launch: &Launch, fetch: Fetch, now: Nanos) {
        let urls = &launch.manifest.terms().mirrors;
        let mirror = urls.iter().position(|url| *url == fetch.url).expect("it is the manifest's");
        let sites = (&launch.plan.peers[self.host].site, &launch.plan.mirrors[mirror].site);
        let rtt_ms = launch.plan.link_between(sites.0, sites.1).map_or(0.0, |link| link.rtt_ms);
        let bytes_left = launch.scale.real.file_len(fetch.generation) as f64;
        self.flows
            .insert(fetch, Flow { mirror, bytes_left, moved_at: now + (rtt_ms * 1e6) as Nanos });
    }

    fn deliver(&mut self, plan: &Plan, mut room: f64, now: Nanos) {
        let is_moving = |flow: &&mut Flow| {
            let attack = plan.mirrors[flow.mirror].attack.map(|attack| attack.kind);
            (flow.moved_at <= now && attack != Some(AttackKind::Withhold))
                && plan.uncut(self.host, plan.peers.len() + flow.mirror, now / 1000)
        };
        let mut moving: Vec<_> = self.flows.values_mut().filter(is_moving).collect();
        // The shortest first, so that what it leaves of its share goes to the others.
        moving.sort_by(|a, b| b.bytes_left.total_cmp(&a.bytes_left));
        while let Some(flow) = moving.pop() {
            let bytes = flow.bytes_left.min(room / (moving.len() + 1) as f64);
            (flow.bytes_left, flow.moved_at, room) = (flow.bytes_left - bytes, now, room - bytes);
            self.received_bytes += bytes as u64;
        }
    }
}
