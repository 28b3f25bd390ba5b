//! What it costs an origin that seeders call it with a withdrawal.

use patchswarm_net::{Config, Event, Lane, Network};
use patchswarm_protocol::wire::{self, Message};
use patchswarm_runtime::files;
use patchswarm_trust::Statement;

use crate::harness::{Launch, MIB, PATIENCE};
use crate::statements::{STATEMENT, stranger};
use crate::withdrawals::withdrawal;

/// With pauses that doubled, these would take over eight minutes.
const CALLS: usize = 10;

/// We stand in for the origin, and answer as one that has the withdrawal does.
/// See journal/bugs/seeders-keep-calling-after-a-withdrawal.md.
#[test]
#[should_panic(expected = "known issue: the seeder keeps calling")]
fn a_seeder_calls_less_often_once_the_origin_has_the_withdrawal() {
    let launch = Launch::new(MIB, "--open");
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let config = Config {
        secret: files::read_key(&launch.path("pub/origin-0.key")).unwrap().to_bytes(),
        listen: ([127, 0, 0, 1], launch.port).into(),
        ..stranger(wire::alpn(&manifest))
    };
    let file = withdrawal(&launch);
    let statement = Statement::from_file(&file).unwrap().remove(0);
    let answers = [Message::Statement(Box::new(statement)), Message::Receipt];
    launch.write(STATEMENT, file);
    let _seeder = launch.seed("patch", "");

    let take_calls = async {
        let (network, mut events) = Network::bind(config).await.unwrap();
        let mut calls = 0;
        while calls < CALLS {
            if let Event::Linked { link, .. } = events.recv().await.unwrap() {
                answers.iter().for_each(|it| network.send(link, Lane::Control, it.encode()));
                calls += 1;
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let all_came = runtime.block_on(async { tokio::time::timeout(PATIENCE, take_calls).await });
    assert!(all_came.is_err(), "known issue: the seeder keeps calling");
}
