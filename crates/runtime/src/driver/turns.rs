//! The one event loop.

use std::pin::Pin;

use patchswarm_net::Alarm;
use patchswarm_protocol::Time;
use tokio::time::{Instant, Sleep};

use crate::Error;

/// A state machine with all that feeds it.
pub(super) trait Turns {
    /// Does all that is ready. Returns the machine's time and its next deadline, unless it has ended.
    async fn turn(&mut self) -> Result<Option<(Time, Time)>, Error>;

    /// Waits for anything that needs a turn. Safe to cancel.
    async fn wait(&mut self) -> Result<(), Error>;

    /// Whether its next input must not wait for the end of the loop's period.
    fn is_impatient(&self) -> bool {
        false
    }

    /// The timer runs on the system's clock and deadlines on the peer's, which a test may shift.
    /// If it fires early, the turn finds nothing due and it is set again.
    async fn take_turns(&mut self, mut timer: Timer) -> Result<(), Error> {
        while let Some((now, deadline)) = self.turn().await? {
            if let Timer::Loop(alarm) = &mut timer {
                alarm.set_impatient(self.is_impatient());
            }
            tokio::select! {
                biased;
                () = timer.until(Instant::now() + (deadline - now)) => {}
                result = self.wait() => result?,
            }
        }
        Ok(())
    }
}

pub(crate) enum Timer {
    /// For a machine that runs in the packet loop.
    Loop(Alarm),
    /// For one with a thread of its own.
    Runtime(Pin<Box<Sleep>>),
}

impl Timer {
    pub(crate) fn of_runtime() -> Self {
        Self::Runtime(Box::pin(tokio::time::sleep_until(Instant::now())))
    }

    /// Never ends when it is first polled, so that a machine that is always due starves nothing else.
    async fn until(&mut self, time: Instant) {
        match self {
            Self::Loop(alarm) => alarm.at(time.into()).await,
            Self::Runtime(sleep) => {
                // A timer that is too early costs one empty turn, which is less than moving it each time.
                if sleep.is_elapsed() || time < sleep.deadline() {
                    sleep.as_mut().reset(time);
                }
                if sleep.is_elapsed() {
                    tokio::task::yield_now().await;
                }
                sleep.await;
            }
        }
    }
}
