//! Measures what `--net kernel` really imposes, with plain UDP and TCP senders.
//!
//!     cargo run --release -p patchswarm-testbed --example measure_links [SCENARIO]
//!
//! Given a scenario, it times the setting up of that network instead.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::socket::{setsockopt, sockopt};
use patchswarm_scenario::{Plan, Scenario};
use patchswarm_testbed::net::{KernelNet, Network};

const WARM_UP: Duration = Duration::from_secs(1);
const TRIAL: Duration = Duration::from_secs(3);

/// The smallest packet that a path must carry, and the Ethernet, IP and UDP headers that come with it.
const PAYLOAD: usize = 1200;
const HEADERS: usize = 42;

fn main() -> Result<()> {
    if let Some(path) = std::env::args().nth(1) {
        let plan = Plan::draw(&Scenario::load(path.as_ref())?);
        let start = Instant::now();
        let _net = KernelNet::build(&plan)?;
        println!("{} peers set up in {:.1?}", plan.peers.len(), start.elapsed());
        return Ok(());
    }
    for (up, down, rtt_ms, loss) in [
        (0.5, 100.0, 0, 0.0),
        (30.0, 200.0, 0, 0.0),
        (400.0, 60.0, 0, 0.0),
        (1000.0, 1000.0, 0, 0.0),
        (400.0, 400.0, 80, 0.0),
        (100.0, 400.0, 80, 1.0),
    ] {
        println!("up {up}, down {down}, rtt {rtt_ms} ms, loss {loss}%");
        let net = pair(up, down, rtt_ms, loss)?;
        let mbit = f64::min(up, down);
        for (batch, load) in [(1, 0.5), (1, 1.5), (10, 1.5)] {
            print!("  UDP at {load} of the rate, {batch:2} a send: ");
            udp(&net, mbit, batch, load)?;
        }
        println!("  TCP: {:.3} of the rate as payload", tcp_mbit(&net)? / mbit);
    }
    Ok(())
}

fn pair(up: f64, down: f64, rtt_ms: u32, loss: f64) -> Result<KernelNet> {
    let scenario = format!(
        "name = 'pair'\nseed = 1\npatch_mib = 0\nkey_interval_s = 1\nmax_skew_s = 1\ndeadline_s = 1
        group = [{{ name = 'a', role = 'origin', count = 2, up_mbit = {up}, down_mbit = {down} }}]
        link = [{{ sites = ['main', 'main'], rtt_ms = {rtt_ms}, loss_percent = {loss} }}]"
    );
    KernelNet::build(&Plan::draw(&scenario.parse()?))
}

/// Offers `load` times the link's rate, in offloaded batches of `batch` packets.
fn udp(net: &KernelNet, mbit: f64, batch: usize, load: f64) -> Result<()> {
    let bind = |peer| net.on(peer, || UdpSocket::bind(net.listen_address(peer)));
    let (sender, receiver) = (bind(0)?, bind(1)?);
    sender.connect(net.public_address(1))?;
    setsockopt(&sender, sockopt::UdpGsoSegment, &(PAYLOAD as i32))?;
    setsockopt(&receiver, sockopt::RcvBuf, &(4 << 20))?;
    receiver.set_read_timeout(Some(WARM_UP))?;
    let packets_per_s = mbit * 1e6 / 8.0 / (PAYLOAD + HEADERS) as f64;
    let start = Instant::now();
    let sending = thread::spawn(move || -> std::io::Result<usize> {
        let (mut packets, mut sent) = (vec![0; PAYLOAD * batch], 0);
        while start.elapsed() < WARM_UP + TRIAL {
            let due = Duration::from_secs_f64(sent as f64 / packets_per_s / load);
            thread::sleep(due.saturating_sub(start.elapsed()));
            let stamp = (start.elapsed().as_nanos() as u64).to_le_bytes();
            packets.chunks_mut(PAYLOAD).for_each(|packet| packet[..8].copy_from_slice(&stamp));
            sender.send(&packets)?;
            sent += batch;
        }
        Ok(sent)
    });

    let (mut stamp, mut newest, mut received, mut overtaken) = ([0; 8], 0, 0, 0);
    let mut delays = Vec::new();
    while receiver.recv(&mut stamp).is_ok() {
        let (sent_ns, now) = (u64::from_le_bytes(stamp), start.elapsed());
        received += 1;
        overtaken += usize::from(sent_ns < newest);
        newest = newest.max(sent_ns);
        if (WARM_UP..WARM_UP + TRIAL).contains(&now) {
            delays.push(now - Duration::from_nanos(sent_ns));
        }
    }
    let sent = sending.join().expect("the sender does not panic")?;
    delays.sort();
    println!(
        "{:.3} of the rate, {:.1}% lost, {:.3}% out of order, median delay {:.1?}",
        delays.len() as f64 / TRIAL.as_secs_f64() / packets_per_s,
        100.0 - 100.0 * received as f64 / sent as f64,
        100.0 * overtaken as f64 / received as f64,
        delays.get(delays.len() / 2).copied().unwrap_or_default(),
    );
    Ok(())
}

fn tcp_mbit(net: &KernelNet) -> Result<f64> {
    let listener = net.on(1, || TcpListener::bind(net.listen_address(1)))?;
    let mut sender = net.on(0, || TcpStream::connect(net.public_address(1)))?;
    let (mut receiver, _) = listener.accept()?;
    thread::spawn(move || while sender.write_all(&[0; 1 << 16]).is_ok() {});
    let (start, mut buffer, mut bytes) = (Instant::now(), [0; 1 << 16], 0);
    while start.elapsed() < WARM_UP + TRIAL {
        let len = receiver.read(&mut buffer)?;
        bytes += if start.elapsed() > WARM_UP { len } else { 0 };
    }
    Ok(bytes as f64 * 8e-6 / TRIAL.as_secs_f64())
}
