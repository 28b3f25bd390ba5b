//! Two players behind one router, which no scenario can describe. This needs root.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use patchswarm_scenario::Plan;
use patchswarm_testbed::net::{KernelNet, NO_NAMESPACES, Network};

const PATCH_BYTES: usize = 32 << 20;

/// The home's uplink is far too slow to carry what the two trade, and the others keep it full.
const SCENARIO: &str = "name = 'household'\nseed = 1\npatch_mib = 0\nkey_interval_s = 1
    max_skew_s = 1\ndeadline_s = 1
    link = [{ sites = ['main', 'main'], rtt_ms = 20 }]
    group = [
        { name = 'origin', role = 'origin', count = 1, up_mbit = 100, down_mbit = 100 },
        { name = 'home', role = 'player', count = 1, up_mbit = 3, down_mbit = 30, nat = 'cone' },
        { name = 'other', role = 'player', count = 4, up_mbit = 2, down_mbit = 6 },
    ]";
const ORIGIN: usize = 0;
const HOME: usize = 1;
const OTHERS: [usize; 4] = [2, 3, 4, 5];

/// Killed when dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn patchswarm(folder: &Path, line: &str) -> Command {
    let lab = Path::new(env!("CARGO_BIN_EXE_patchswarm-lab"));
    let mut command = Command::new(lab.with_file_name("patchswarm"));
    command.current_dir(folder).args(line.split(' ')).stdout(Stdio::null()).stderr(Stdio::null());
    command
}

/// `None` if this machine does not let us build one. Any other failure is the lab's own.
#[expect(clippy::explicit_write, reason = "the test harness would hide `eprintln`")]
fn network() -> Option<KernelNet> {
    let why = match KernelNet::build(&Plan::draw(&SCENARIO.parse().unwrap())) {
        Ok(net) => return Some(net),
        Err(error) => format!("{error:#}"),
    };
    assert!(NO_NAMESPACES.iter().any(|reason| why.contains(reason)), "{why}");
    writeln!(std::io::stderr(), "SKIPPED: {why}").unwrap();
    None
}

/// Bytes that have come in through the router, headers included.
fn received(net: &KernelNet) -> f64 {
    let devices = net.on(HOME, || fs::read_to_string("/proc/thread-self/net/dev")).unwrap();
    let counts = devices.lines().find_map(|line| line.trim().strip_prefix("eth0:")).unwrap();
    counts.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
fn two_players_behind_one_router_fetch_the_patch_about_once() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let Some(net) = network() else { return };
    let patch: Vec<u8> = (0..PATCH_BYTES as u32 / 4).flat_map(u32::to_le_bytes).collect();
    fs::write(folder.join("patch"), &patch).unwrap();
    let origin = net.public_address(ORIGIN);
    let publish = format!("publish patch --origin {origin} --out . --open --key-interval 500ms");
    assert!(patchswarm(folder, &publish).status().unwrap().success());

    let start = |peer, line: &str| {
        let mut command = patchswarm(folder, line);
        net.place(peer, &mut command);
        Running(command.spawn().unwrap())
    };
    let _origin = start(ORIGIN, "origin patch.manifest patch --key origin-0.key");
    let get =
        |peer, name: &str| start(peer, &format!("get patch.manifest --output {name} --linger 2s"));
    let _others = OTHERS.map(|peer| get(peer, &format!("other-{peer}")));
    for (mut player, name) in ["ann", "bob"].map(|name| (get(HOME, name), name)) {
        assert!(player.0.wait().unwrap().success());
        assert!(fs::read(folder.join(name)).unwrap() == patch);
    }
    // Headers, keys and tags make one copy 1.08 patches, and two 2.16.
    let copies = received(&net) / PATCH_BYTES as f64;
    println!("{copies:.2} patches came through the router");
    assert!(copies < 1.5, "{copies}");
}
