//! Futures that run in the packet loop.

use std::time::{Duration, Instant};

use patchswarm_net::{Event, Lane};
use tokio::{task::spawn_blocking, time::timeout};

use crate::peer::{PATIENCE, Peer, config, pattern};

#[tokio::test]
async fn an_owner_that_is_always_due_holds_up_no_packet_and_no_other_owner() {
    let (mut busy, mut other) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let (link, _) = other.link(&mut busy).await;
    let Peer { network, mut events } = busy;
    let own = network.clone();
    let echo = network.run_in_loop(async move |mut alarm| {
        loop {
            match events.try_recv() {
                Some(Event::Frame { link, lane, bytes }) => return own.send(link, lane, bytes),
                _ => alarm.at(Instant::now()).await,
            }
        }
    });
    let due = Instant::now() + Duration::from_millis(100);
    let send_later = async {
        network.run_in_loop(async move |mut alarm| alarm.at(due).await).await;
        assert!(due <= Instant::now());
        other.network.send(link, Lane::Control, pattern(100));
    };
    timeout(PATIENCE, async { tokio::join!(echo, send_later) }).await.unwrap();
    assert_eq!(other.frame().await, (Lane::Control, pattern(100)));
}

#[tokio::test]
async fn links_open_and_carry_frames_while_an_owner_awaits_the_disk() {
    let (mut stalled, mut other) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let (network, (finish, disk)) = (stalled.network.clone(), std::sync::mpsc::channel());
    let owner = network.run_in_loop(async |_| spawn_blocking(move || disk.recv()).await.unwrap());
    let trade = async {
        let (link, _) = other.link(&mut stalled).await;
        other.network.send(link, Lane::Bulk, pattern(1_000));
        finish.send(stalled.frame().await).unwrap();
    };
    assert_eq!(tokio::join!(owner, trade).0, Ok((Lane::Bulk, pattern(1_000))));
}

#[tokio::test]
async fn an_owners_panic_comes_out_at_its_caller_and_spares_the_port() {
    let (mut shared, mut other) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let network = shared.network.clone();
    let caller = async move { network.run_in_loop(async |_| panic!("a broken invariant")).await };
    let panic = tokio::spawn(caller).await.unwrap_err().into_panic();
    assert_eq!(panic.downcast_ref(), Some(&"a broken invariant"));
    other.link(&mut shared).await;
}
