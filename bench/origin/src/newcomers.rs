//! Players who show a ticket, are introduced, and hear that there is no room.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use patchswarm_protocol::wire::Message;
use tokio::time::{interval, sleep, timeout};

use crate::caller::Caller;
use crate::load::{INTERVAL, JOINS_PER_S};
use crate::stage::Stage;
use crate::tally::Tally;

/// A newcomer that is still not introduced after this many dials counts as lost.
const DIALS_MAX: u32 = 4;

/// Arrivals do not wait for each other, so a slow origin gets no less load.
pub(crate) async fn arrive(stage: Arc<Stage>, tally: Tally, lighter: u8) {
    let mut arrivals = interval(Duration::from_secs_f64(f64::from(lighter) / JOINS_PER_S));
    loop {
        arrivals.tick().await;
        let (stage, tally) = (stage.clone(), tally.clone());
        tokio::spawn(async move {
            match Caller::new(&stage, false).await {
                Ok(caller) => join(caller, tally).await,
                Err(_) => tally.note(|phase| phase.joins_lost += 1),
            }
        });
    }
}

/// Sockets are made beforehand, so that all can dial in the same instant.
pub(crate) async fn crowd(stage: &Arc<Stage>, size: usize) -> Result<Vec<Caller>> {
    let mut crowd = Vec::new();
    for _ in 0..size {
        crowd.push(Caller::new(stage, false).await?);
    }
    Ok(crowd)
}

pub(crate) async fn join(mut caller: Caller, tally: Tally) {
    let began = Instant::now();
    for _ in 0..DIALS_MAX {
        caller.dial();
        let introduction = async {
            while !matches!(caller.next().await?, Message::Peers(_)) {}
            Some(())
        };
        if let Ok(Some(())) = timeout(INTERVAL, introduction).await {
            tally.note(|phase| phase.joins.push(began.elapsed()));
            return caller.leave().await;
        }
        tally.note(|phase| phase.dials_failed += 1);
        // As a peer without neighbours does.
        sleep(INTERVAL / 2).await;
    }
    tally.note(|phase| phase.joins_lost += 1);
}
