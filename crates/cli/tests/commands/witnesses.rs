//! What a peer knows of a polluter outlasts the peer.

use std::fs;
use std::net::SocketAddr;

use patchswarm_coding::Coefficients;
use patchswarm_net::{Address, Config, Event, Lane, Network};
use patchswarm_protocol::wire::{self, Hello, Message};
use patchswarm_runtime::files;
use patchswarm_trust::{Block, Identity, PeerId, Ticket};
use rustix::process::Signal;

use crate::evidence::{convict_and_list, convict_in_release, keep_proof};
use crate::harness::{Launch, MIB, PATIENCE};
use crate::statements::stranger;
use crate::update_faults::{can_run, under};
use crate::updates::{MANIFEST, origin};

/// Links to the peer at this `KEY@ADDRESS`, pushes one bad block, and waits to be cut off.
pub(crate) fn pollute(launch: &Launch, contact: &str) -> PeerId {
    let manifest = files::read_manifest(&launch.path(MANIFEST)).unwrap();
    let admission = files::read_key(&launch.path("pub2/admission.key")).unwrap();
    let cheat = Identity::generate(&mut rand::rng());
    let ticket = Some(Ticket::issue(&manifest, &cheat.id(), &admission));
    let releases = wire::Listed::only(&manifest);
    let hello = Hello { ticket, releases, isolated: true, ..Hello::default() };
    let payload = vec![7; manifest.layout().block_len_of(0)].into();
    let (block, _) = Block::sign(&manifest, &cheat, 0, Coefficients::unit(0), payload);
    let (hello, mut block) = (Message::Hello(hello), Some(Message::Block(block)));

    let (key, at) = contact.split_once('@').unwrap();
    let (key, at): (PeerId, SocketAddr) = (key.parse().unwrap(), at.parse().unwrap());
    let config = Config { secret: cheat.to_bytes(), ..stranger(wire::alpn(&manifest)) };
    let attack = async {
        let (network, mut events) = Network::bind(config).await.unwrap();
        network.dial(key.0, Address { direct: Some(at), home: None });
        loop {
            match events.recv().await.unwrap() {
                Event::Linked { link, .. } => network.send(link, Lane::Control, hello.encode()),
                // A status shows that the hello has been read, which a block could overtake.
                Event::Frame { link, lane, bytes }
                    if matches!(
                        Message::decode(wire::Lane::Control, &bytes),
                        Ok(Message::Status(_))
                    ) && lane == Lane::Control =>
                {
                    block.take().inspect(|it| network.send(link, Lane::Bulk, it.encode()));
                }
                Event::Closed { .. } => return,
                _ => {}
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(PATIENCE, attack).await }).unwrap();
    cheat.id()
}

#[test]
fn an_update_stays_past_its_linger_until_an_origin_has_its_proof() {
    const LINGER_S: usize = 5;
    let launch = Launch::new(MIB, "");
    fs::create_dir(launch.path("build")).unwrap();
    launch.copy("patch", "build/pak");
    let terms = format!("--origin 127.0.0.1:{} --key-interval 20s --open", launch.port);
    launch.succeed(&format!("release build --out pub2 {terms}"));
    let mut origin = origin(&launch, "");
    let mut player =
        launch.start(&format!("update {MANIFEST} --install game --linger {LINGER_S}s"));
    let contact = player.contact();
    player.expect("saved");

    origin.signal(Signal::STOP);
    let culprit = pollute(&launch, contact.trim_start_matches("--peer ")).to_string();
    assert_eq!(player.expect("expelled")["culprit"], culprit);
    // There is one a second.
    (0..=LINGER_S).for_each(|_| _ = player.expect("progress"));
    assert_eq!(origin.signal(Signal::CONT).expect("expelled")["culprit"], culprit);
    player.expect_success();
}

#[test]
fn a_suspension_is_kept_on_a_disk_that_filled_before_the_first_start() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let launch = Launch::new(MIB, "--open");
    let culprit = convict_and_list(&launch);
    let _origin = launch.origin();
    fs::create_dir(launch.path("disk")).unwrap();
    let script = "mount -t tmpfs -o size=2m none disk; \"$1\" identity --state disk/state > key
        cat /dev/zero > disk/filler; exec \"$@\"";
    let line = "seed pub/patch.manifest patch --state disk/state --json --listen 127.0.0.1:0";
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"];
    // It says so only once that is synced.
    assert_eq!(under(&unshare, &launch.command(line)).expect("suspended")["culprits"][0], culprit);
}

#[test]
fn an_update_with_nothing_to_fetch_hands_over_the_proof_of_an_earlier_run() {
    let launch = Launch::new(MIB, "");
    fs::create_dir(launch.path("build")).unwrap();
    launch.copy("patch", "build/pak");
    let terms = format!("--origin 127.0.0.1:{} --key-interval 20s --open", launch.port);
    launch.succeed(&format!("release build --out pub2 {terms}"));
    let mut origin = origin(&launch, "");
    let update = format!("update {MANIFEST} --install game");
    launch.succeed(&update);
    convict_in_release(&launch, "pub2", "game/.patchswarm/state");
    launch.succeed(&update);
    origin.expect("expelled");
}

#[test]
fn so_does_a_get_that_has_saved() {
    let launch = Launch::new(MIB, "--open");
    let mut origin = launch.origin();
    let get = "get pub/patch.manifest --output copy --state state";
    launch.succeed(get);
    let cheat = Identity::generate(&mut rand::rng());
    keep_proof(&launch, &cheat, "state");
    launch.succeed(get);
    assert_eq!(origin.expect("expelled")["culprit"], cheat.id().to_string());
}

#[test]
fn an_update_to_a_hotfix_hands_over_the_last_releases_proof() {
    let launch = crate::promotions::releases(2);
    let mut origin = crate::channels::origin(&launch, "r1/public", "--also r2/public");
    let update = |number: u8| format!("update r{number}/public/release.manifest --install game");
    launch.succeed(&update(1));
    convict_in_release(&launch, "r1", "game/.patchswarm/state");
    launch.succeed(&update(2));
    origin.expect("expelled");
}
