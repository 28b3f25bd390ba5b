//! With `PROBE=FILE`, writes what each host's line carried in each step of time.

use std::io::{BufWriter, Write};
use std::sync::{LazyLock, Mutex};

use patchswarm_scenario::{Bound, Plan};

use super::Host;
use super::process::Process;
use crate::time::{MICROSECOND, NEVER, Nanos};

static OUT: LazyLock<Option<Mutex<BufWriter<std::fs::File>>>> = LazyLock::new(|| {
    let file = std::fs::File::create(std::env::var("PROBE").ok()?).ok()?;
    Some(Mutex::new(BufWriter::new(file)))
});

fn write(line: String) {
    OUT.as_ref().map(|out| writeln!(out.lock().unwrap(), "{line}"));
}

fn step(plan: &Plan) -> Nanos {
    (plan.key_interval_us / 10).max(100_000) * MICROSECOND
}

pub(crate) fn finish(plan: &Plan, bound: &Bound, block_len: usize) {
    write(format!(
        "H {} {} {block_len} {}",
        step(plan) as f64 / 1e9,
        plan.patch_bytes,
        bound.common_s
    ));
    for (i, p) in plan.peers.iter().enumerate() {
        write(format!(
            "P {i} {} {:?} {} {} {} {} {} {} {} {} {:?} {}",
            p.group,
            p.role,
            p.up_mbit,
            p.down_mbit,
            p.arrive_us as f64 / 1e6,
            p.linger_us.map_or(1e9, |us| us as f64 / 1e6),
            p.attack.map_or(1e9, |it| it.from_us as f64 / 1e6),
            u8::from(p.scored),
            bound.peers_s[i].unwrap_or(0.0),
            p.site,
            p.nat,
            u8::from(p.is_only_symmetric()),
        ));
    }
    OUT.as_ref().map(|out| out.lock().unwrap().flush());
}

pub(super) fn next_at(plan: &Plan, now: Nanos) -> Nanos {
    if OUT.is_some() { (now / step(plan) + 1) * step(plan) } else { NEVER }
}

impl Host {
    pub(super) fn probe(&self, process: &mut Process) {
        process.probe_at = next_at(&self.launch.plan, self.now);
        let counts = process.net.take_counts(self.now).map(|it| it.to_string()).join(" ");
        let Some(node) = process.program.node() else { return };
        let (missing, has_stock, standing, takers) = node.probe();
        let hosts = takers.into_iter().filter_map(|link| process.net.host_at(link));
        write(format!(
            "S {} {} {counts} {missing} {} {standing} {} {} {} {} {}",
            self.index,
            self.now as f64 / 1e9,
            u8::from(has_stock),
            node.progress().unchecked_bytes,
            node.progress().links,
            u8::from(self.state.saved),
            hosts.map(|it| format!("{it},")).collect::<String>() + "-1",
            {
                let [a, b, c] = process.net.probe();
                let line = self.peer().down_mbit * 125e3;
                format!(
                    "{} gov={:.2} line={:.2} slack={c:.2}",
                    node.probe_more(),
                    a / line,
                    b / line
                )
            },
        ));
    }
}
