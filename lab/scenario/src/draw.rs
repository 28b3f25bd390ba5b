//! Makes a scenario's random choices.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::schedule::schedule;
use crate::{ArriveShape, Attack, Group, Peer, Plan, Role, Scenario, micros, signed_micros};

impl Plan {
    /// Makes the choices of a valid scenario from its seed.
    pub fn draw(scenario: &Scenario) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        let members = scenario.groups.iter().flat_map(|g| (0..g.count).map(move |i| (g, i)));
        let (mirrors, peers): (Vec<_>, Vec<_>) = members.partition(|(g, _)| g.role == Role::Mirror);
        let draw = |members: Vec<_>, rng: &mut _| {
            members.into_iter().map(|(group, number)| Peer::draw(group, number, rng)).collect()
        };
        // Adding a mirror changes nobody's arrival or fate.
        let (mirrors, peers) = (draw(mirrors, &mut rng.clone()), draw(peers, &mut rng));
        let mut plan = Self {
            name: scenario.name.clone(),
            seed: scenario.seed,
            patch_bytes: (scenario.patch_mib * f64::from(1 << 20)).round() as u64,
            key_interval_us: micros(scenario.key_interval_s),
            max_skew_us: micros(scenario.max_skew_s),
            deadline_us: micros(scenario.deadline_s),
            warm_up_us: scenario.warm_up_s.map(micros),
            due_us: scenario.due_s.map(micros),
            buffer_us: micros(scenario.buffer_ms / 1e3),
            peers,
            mirrors,
            links: scenario.links.clone(),
            cuts: Vec::new(),
            starvations: Vec::new(),
            seeder_list: scenario.seeder_list || scenario.service,
            time_service: false,
            time_faults: scenario.time_faults.clone(),
            correct_clocks: scenario.correct_clocks,
            withdrawals: scenario.withdrawals.clone(),
            changes: scenario.changes.clone(),
            channel: scenario.has_channel(),
            service: scenario.service,
            hotfixes: scenario.hotfixes.clone(),
            steps: Vec::new(),
        };
        schedule(&mut plan, &scenario.faults, &mut rng);
        plan.time_service = scenario.time_service.unwrap_or_else(|| plan.needs_time_servers());
        plan
    }
}

impl Peer {
    fn draw(group: &Group, number: usize, rng: &mut ChaCha8Rng) -> Self {
        let uniform: f64 = rng.random();
        let share = match group.arrive_shape {
            ArriveShape::Uniform => uniform,
            ArriveShape::Front => 1.0 - (1.0 - uniform).sqrt(),
        };
        let [first, last] = group.arrive_s;
        Self {
            name: format!("{}-{number}", group.name),
            group: group.name.clone(),
            role: group.role,
            up_mbit: group.up_mbit,
            down_mbit: group.down_mbit,
            site: group.site.clone(),
            nat: group.nat,
            port_mapping: group.port_mapping,
            ipv6: group.ipv6,
            udp_blocked: group.udp_blocked,
            line: group.line,
            address: group.address.clone(),
            arrive_us: micros(first + share * (last - first)),
            changed_percent: group.changed_percent,
            linger_us: group.linger_s.map(micros),
            commits: group.commits,
            beta: group.beta,
            upload_copies: group.upload_copies,
            goal_us: group.goal_s.map(micros),
            min_mbit: group.min_mbit,
            disk_mb_s: group.disk_mb_s,
            hashes_last: group.hashes_last,
            clock_offset_us: signed_micros(group.clock_offset_s),
            attack: group.attack.map(|kind| Attack {
                kind,
                from_us: micros(group.attack_from_s.unwrap_or(0.0)),
                per_s: group.attack_per_s,
                tickets: group.tickets.unwrap_or(1),
            }),
            scored: false,
        }
    }
}
