//! Counts the copies of a patch that thirty players fetch through one router. This needs root.
//!
//! Usage: `party PATCHSWARM PATCH_MIB ROUTER_MBIT [together|late|leave|slack]`
//!
//! With `late`, half of them come when a third of the patch could have. With `leave`, five are
//! killed then. With `slack`, five fetch next to nothing, as hostile housemates might.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use patchswarm_scenario::Plan;
use patchswarm_testbed::net::{KernelNet, Network};

const GUESTS: usize = 30;
const ODD_GUESTS: usize = 5;
const WAIT_MAX: Duration = Duration::from_secs(300);

/// Four others keep the home's uplink full.
const SCENARIO: &str = "name = 'party'\nseed = 1\npatch_mib = 0\nkey_interval_s = 1
    max_skew_s = 1\ndeadline_s = 1
    link = [{ sites = ['main', 'main'], rtt_ms = 20 }]
    group = [
        { name = 'origin', role = 'origin', count = 1, up_mbit = 300, down_mbit = 300 },
        { name = 'home', role = 'player', count = 1, up_mbit = 5, down_mbit = ROUTER, nat = 'cone' },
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

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let program = fs::canonicalize(args.next().context("name the patchswarm program")?)?;
    let patch_bytes = args.next().context("give the patch's MiB")?.parse::<usize>()? << 20;
    let router_mbit: f64 = args.next().context("give the router's Mbit/s")?.parse()?;
    let story = args.next().unwrap_or("together".into());
    let (late, leaving, slack) = match story.as_str() {
        "together" => (0, 0, 0),
        "late" => (GUESTS / 2, 0, 0),
        "leave" => (0, ODD_GUESTS, 0),
        "slack" => (0, 0, ODD_GUESTS),
        _ => bail!("{story} is not one of together, late, leave and slack"),
    };
    let scenario = SCENARIO.replace("ROUTER", &router_mbit.to_string()).parse()?;
    let net = KernelNet::build(&Plan::draw(&scenario))?;
    let folder = tempfile::tempdir()?;
    let folder = folder.path();
    let patch: Vec<u8> = (0..patch_bytes as u32 / 4).flat_map(u32::to_le_bytes).collect();
    fs::write(folder.join("patch"), &patch)?;
    let start = |peer, line: &str| {
        let mut command = Command::new(&program);
        command.current_dir(folder).args(line.split(' ')).stdout(Stdio::null()).stderr(if std::env::var("T_DBG").is_ok() { Stdio::inherit() } else { Stdio::null() });
        net.place(peer, &mut command);
        command.spawn().map(Running)
    };
    let origin = net.public_address(ORIGIN);
    let publish = format!("publish patch --origin {origin} --out . --open --key-interval 500ms");
    ensure!(start(ORIGIN, &publish)?.0.wait()?.success(), "publish failed");
    let _origin = start(ORIGIN, "origin patch.manifest patch --key origin-0.key")?;
    let get = |peer, output: String| {
        sleep(Duration::from_millis(50));
        start(peer, &format!("get patch.manifest --linger 10m --output {output}"))
    };
    let _others: Vec<_> = OTHERS.iter().map(|&it| get(it, format!("other-{it}"))).collect::<Result<_, _>>()?;

    let began = Instant::now();
    let guest = |it| get(HOME, format!("{it}{}", if it < slack { " --down-mbit 0.2" } else { "" }));
    let mut guests: Vec<_> = (0..GUESTS - late).map(guest).collect::<Result<_, _>>()?;
    let third = Duration::try_from_secs_f64(patch_bytes as f64 * 8e-6 / router_mbit / 3.0)?;
    sleep(third.saturating_sub(began.elapsed()));
    guests.drain(..leaving);
    let _late: Vec<_> = (GUESTS - late..GUESTS).map(guest).collect::<Result<_, _>>()?;

    let outputs = Vec::from_iter((leaving + slack..GUESTS).map(|it| folder.join(it.to_string())));
    while !outputs.iter().all(|it| Path::exists(it)) {
        ensure!(began.elapsed() < WAIT_MAX, "not all saved in {WAIT_MAX:?}");
        sleep(Duration::from_millis(100));
    }
    let (copies, time) = (received(&net)? / patch_bytes as f64, began.elapsed());
    for output in outputs {
        ensure!(fs::read(&output)? == patch, "{} is wrong", output.display());
    }
    println!("{story}: {copies:.2} copies came through the router, and all saved in {time:.1?}");
    Ok(())
}

/// Bytes that have come in through the router, headers included.
fn received(net: &KernelNet) -> Result<f64> {
    let devices = net.on(HOME, || fs::read_to_string("/proc/thread-self/net/dev"))?;
    let counts = devices.lines().find_map(|line| line.trim().strip_prefix("eth0:"));
    Ok(counts.and_then(|it| it.split_whitespace().next()).context("no eth0")?.parse()?)
}
