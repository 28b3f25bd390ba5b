//! Real seeders and players below the origin, on links that the kernel shapes. They show how long a
//! mass conviction takes to reach the foot of the routes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use patchswarm_scenario::{Plan, Role};
use patchswarm_testbed::net::{KernelNet, Network};
use serde_json::Value;

use crate::load::CULPRITS;
use crate::process::{Launcher, Process};
use crate::stage::Stage;
use crate::tally::Waits;

const ORIGIN: usize = 0;

pub(crate) struct Tree {
    plan: Plan,
    net: KernelNet,
}

/// The peers below the origin.
pub(crate) struct Peers {
    groups: Vec<String>,
    /// Each peer's place in `groups`, and when it had shut out the last culprit.
    listed: mpsc::Receiver<(usize, Instant)>,
    _processes: Vec<Process>,
}

impl Tree {
    /// Like [`KernelNet::build`], it must be called before any thread is started.
    pub(crate) fn build() -> Result<Self> {
        let plan = Plan::draw(&include_str!("tree.toml").parse()?);
        let net = KernelNet::build(&plan)?;
        (0..plan.cuts.len()).try_for_each(|cut| net.set_cut(cut, true))?;
        Ok(Self { plan, net })
    }

    pub(crate) fn patch_bytes(&self) -> u64 {
        self.plan.patch_bytes
    }

    pub(crate) fn origin_address(&self) -> SocketAddr {
        self.net.public_address(ORIGIN).into()
    }

    /// How many of the origin's places the tree takes.
    pub(crate) fn roots(&self) -> usize {
        self.tier_below(ORIGIN).count()
    }

    /// Runs `work` on the origin's machine, where the threads and processes that it starts stay.
    pub(crate) fn at_origin<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        self.net.on(ORIGIN, || Ok(work()))?
    }

    /// Each peer is given the addresses of all that it can reach.
    pub(crate) fn start(&self, launcher: &Launcher, stage: &Stage) -> Result<Peers> {
        let below = || self.plan.peers.iter().enumerate().skip(1);
        let enrol = |(index, peer): (usize, &patchswarm_scenario::Peer)| {
            Ok((index, launcher.enrol(stage, &peer.name, peer.role == Role::Seeder)?))
        };
        let ids: BTreeMap<_, _> = below().map(enrol).collect::<Result<_>>()?;
        let ((sender, listed), mut processes) = (mpsc::channel(), Vec::new());
        for (index, peer) in below() {
            let (name, listen) = (&peer.name, self.net.listen_address(index));
            let verb = match peer.role {
                Role::Seeder => "seed patch.manifest patch.bin".to_string(),
                _ => format!("get patch.manifest --output {name}.bin --linger 1h"),
            };
            let line = format!("{verb} --json --ticket {name}.ticket --listen {listen}");
            let mut command = launcher.command(name, None, &line);
            for (&other, id) in ids.iter().filter(|&(&other, _)| self.reaches(index, other)) {
                command.arg(format!("--peer={id}@{}", self.net.public_address(other)));
            }
            self.net.place(index, command.stdout(Stdio::piped()));
            let mut process = launcher.start(name, command)?;
            let (reports, sender) =
                (process.child.stdout.take().context("no pipe")?, sender.clone());
            std::thread::spawn(move || read_reports(reports, |at| _ = sender.send((index, at))));
            processes.push(process);
        }
        let groups = self.plan.peers.iter().map(|peer| peer.group.clone()).collect();
        Ok(Peers { groups, listed, _processes: processes })
    }

    fn tier_below(&self, peer: usize) -> impl Iterator<Item = usize> {
        (peer + 1..self.plan.peers.len()).filter(move |&other| self.reaches(peer, other))
    }

    fn reaches(&self, peer: usize, other: usize) -> bool {
        peer != other && self.plan.uncut(peer, other, 0)
    }
}

impl Peers {
    /// For each group, from the key until a peer had shut out every culprit.
    pub(crate) fn waits(&self, key_at: Instant) -> BTreeMap<String, Waits> {
        let listed: BTreeMap<_, _> = self.listed.try_iter().collect();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (peer, group) in self.groups.iter().enumerate().skip(1) {
            let wait = listed.get(&peer).map_or(Duration::MAX, |&at| at - key_at);
            groups.entry(group.clone()).or_default().push(wait);
        }
        groups.into_iter().map(|(group, waits)| (group, Waits::of(waits))).collect()
    }
}

/// Calls `listed` when the peer has reported the last culprit.
fn read_reports(reports: impl Read, listed: impl Fn(Instant)) {
    let mut culprits = BTreeSet::new();
    for line in BufReader::new(reports).lines().map_while(Result::ok) {
        let (report, before) = (serde_json::from_str(&line).unwrap_or(Value::Null), culprits.len());
        let named = report["culprits"].as_array().into_iter().flatten().chain([&report["culprit"]]);
        culprits.extend(named.filter_map(Value::as_str).map(String::from));
        if before < CULPRITS && culprits.len() == CULPRITS {
            listed(Instant::now());
        }
    }
}
