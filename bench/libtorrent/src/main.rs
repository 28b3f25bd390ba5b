//! Lends the lab's plan, bound, patch and links to another program, so that a
//! rival is measured on exactly what `patchswarm-lab run --net kernel` would use.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::{self, Command};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use patchswarm_scenario::{Bound, Plan, Scenario};
use patchswarm_testbed::net::{KernelNet, Network};
use serde_json::json;

/// Builds a scenario's links, writes `patch.bin` and `stage.json`, and runs a command.
#[derive(Parser)]
struct Args {
    /// A scenario file; see scenarios/README.md
    scenario: PathBuf,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    // Gains a comparison of plain downloads. Off because the brief's launch has attackers. Turn it
    // on to compare speeds alone. journal/earlier-measurements.md has the figures with and without.
    /// Make the attackers honest
    #[arg(long)]
    no_attacks: bool,
    /// Where to write the two files
    #[arg(long, value_name = "DIR")]
    folder: PathBuf,
    /// The links last for as long as this runs
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut scenario = Scenario::load(&args.scenario)?;
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    let plan = Plan::draw(&if args.no_attacks { scenario.without_attacks() } else { scenario });
    let network = KernelNet::build(&plan)?;

    // Namespaces have no names, so the command enters them through our descriptors.
    let open = |peer| network.on(peer, || File::open("/proc/thread-self/ns/net"));
    let namespaces: Vec<File> = (0..plan.peers.len()).map(open).collect::<Result<_>>()?;
    let machines = namespaces.iter().enumerate().map(|(peer, namespace)| {
        json!({
            "namespace": format!("/proc/{}/fd/{}", process::id(), namespace.as_raw_fd()),
            "listen": network.listen_address(peer),
            "public": network.public_address(peer),
        })
    });
    let machines: Vec<_> = machines.collect();
    let stage = json!({ "plan": plan, "bound": Bound::of(&plan), "machines": machines });
    fs::write(args.folder.join("stage.json"), stage.to_string())
        .with_context(|| format!("cannot write in {}", args.folder.display()))?;
    std::io::copy(&mut plan.patch().reader(), &mut File::create(args.folder.join("patch.bin"))?)?;

    let status = Command::new(&args.command[0]).args(&args.command[1..]).status();
    let status = status.with_context(|| format!("cannot run {}", args.command[0]))?;
    ensure!(status.success(), "{} ended with {status}", args.command[0]);
    Ok(())
}
