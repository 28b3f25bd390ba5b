//! Dials the addresses of one name together, each a little after the last, as in RFC 8305.

use std::net::SocketAddr;

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::{
    Address,
    nat::{HEAD_START, Nat, RACED_MAX},
};

/// The first dial that succeeds. An address that has answered our signals goes next, and at once.
pub(super) async fn first<T, F: Future<Output = Option<T>>>(
    nat: &Nat,
    mut waiting: Vec<Address>,
    dial: impl Fn(Address) -> F,
) -> Option<T> {
    if let [only] = waiting[..] {
        return dial(only).await;
    }
    // Players do not all begin at one address, nor does a player at every dial.
    waiting.shuffle(&mut rand::rng());
    let (mut running, mut starts_left) = (FuturesUnordered::new(), RACED_MAX);
    while starts_left > 0 && !waiting.is_empty() {
        let addresses: Vec<SocketAddr> = waiting.iter().filter_map(|it| it.direct).collect();
        let is_idle = running.is_empty();
        let pause = async {
            if !is_idle {
                sleep(HEAD_START).await;
            }
        };
        let answering = tokio::select! {
            biased;
            at = nat.introducers.answering_among(&addresses) => Some(at),
            () = pause => None,
            Some(ended) = running.next() => match ended {
                Some(opened) => return Some(opened),
                None => None,
            },
        };
        let next = waiting.iter().position(|it| it.direct == answering).unwrap_or(0);
        running.push(dial(waiting.remove(next)));
        starts_left -= 1;
    }
    running.filter_map(std::future::ready).next().await
}
