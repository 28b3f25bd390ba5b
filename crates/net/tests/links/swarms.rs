//! Swarms that come and go on one port.

use patchswarm_net::{Config, Event, Found};

use crate::peer::{FRAME_MAX, Peer, config};

#[tokio::test]
async fn a_swarm_that_leaves_gives_its_places_back() {
    let port = Peer::start(config(1)).await;
    let mut callers = Vec::new();
    // More than the port has places.
    for number in 2..2 + 2 * config(1).links_max as u8 {
        let (network, events) = port.network.join(vec![number], None);
        let mut swarm = Peer { network, events };
        let mut caller = Peer::start(Config { alpn: vec![number], ..config(number) }).await;
        let (link, _) = caller.link(&mut swarm).await;
        swarm.network.leave();
        drop(swarm);
        caller.expect(Event::Closed { link }).await;
        callers.push(caller);
    }
}

#[tokio::test]
async fn a_port_outlasts_more_swarms_than_it_has_numbers() {
    let port = Peer::start(config(1)).await;
    (0..70_000).for_each(|_| port.network.join(b"gone".into(), None).0.leave());
    let (network, events) = port.network.join(b"last".into(), None);
    let mut caller = Peer::start(Config { alpn: b"last".into(), ..config(2) }).await;
    caller.link(&mut Peer { network, events }).await;
}

#[tokio::test]
async fn calls_for_an_absent_swarm_go_to_whoever_answers_for_others() {
    let mut own = Peer::start(config(1)).await;
    let (network, events) = own.network.join_for_others(b"te".into(), FRAME_MAX);
    let mut others = Peer { network, events };
    Peer::start(config(2)).await.link(&mut own).await;

    let mut caller = Peer::start(Config { alpn: b"tea".into(), ..config(3) }).await;
    let (_, link) = caller.link(&mut others).await;
    assert_eq!(others.network.alpn_of(link).unwrap(), b"tea");
    let found = caller.network.probe(own.network.id(), own.network.local_addr()).await;
    assert_eq!(found, Found::Stranger);

    let mut stranger = Peer::start(Config { alpn: b"coffee".into(), ..config(4) }).await;
    stranger.dial(&own);
    stranger.expect(Event::DialFailed { peer: own.network.id() }).await;
}
