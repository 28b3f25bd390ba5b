//! Finds a link a new path after our outside address has changed.
//!
//! A neighbour's NAT drops what comes from the new address, so the neighbour cannot follow us by itself. We
//! call it through its home, as for a dial, and keep the link. Only the end that has moved does so, a few
//! times for each move, so no neighbour can have us spend probes. The link takes the path that is found only if
//! that answers a [challenge](crate::route), so nobody without its keys can redirect it.

use std::{
    convert::Infallible,
    future::pending,
    time::{Duration, Instant},
};

use tokio::time::sleep;

use crate::{host::Host, nat};

/// A ping's answer is awaited for two round trips and this.
const ANSWER_SLACK: Duration = Duration::from_millis(50);
/// How often the new path is tried. Together they outlast a lost challenge each way.
const TRIES: usize = 4;
/// How often the neighbour is called. A busy one can miss a meeting, and the link would then time out.
const MEETINGS: usize = 3;

pub(crate) async fn after_each_move(host: &Host, link: u64) -> Infallible {
    let mut moves = host.nat.moves.watch();
    while moves.changed().await.is_ok() {
        // Boxed, since most links never need it.
        let repair = Box::pin(repair(host, link));
        let mut next = moves.clone();
        tokio::select! {
            _ = repair => {}
            _ = next.changed() => {}
        }
    }
    pending().await
}

async fn repair(host: &Host, link: u64) -> Option<()> {
    let (peer, home) = host.neighbours().get(&link).map(|it| (it.peer, it.home))?;
    let delivered = || host.pacer_of(link).channel(link).map(|it| it.traffic().delivered_bytes);
    let before = delivered();
    let path = host.pacer_of(link).path(link).filter(|it| !it.is_tcp())?;
    let (round_trip, is_unanswered) =
        host.pacer_of(link).channel(link).map(|it| (it.round_trip(), it.is_unanswered()))?;
    let patience = 2 * round_trip + ANSWER_SLACK;
    // A neighbour that takes calls needs no more than this.
    host.pacer_of(link).try_path(link, &path, Instant::now());
    let home = home?;
    let meet = async {
        if !is_unanswered {
            sleep(patience).await;
        }
        for _ in 0..MEETINGS {
            let Some(path) = nat::meet_again(&host.nat, &peer, home).await else { continue };
            for _ in 0..TRIES {
                host.pacer_of(link).try_path(link, &path, Instant::now());
                sleep(patience).await;
            }
        }
        None
    };
    let answered = async {
        while delivered() == before {
            sleep(patience / 4).await;
        }
    };
    tokio::select! {
        biased;
        () = answered => Some(()),
        failed = meet => failed,
    }
}
