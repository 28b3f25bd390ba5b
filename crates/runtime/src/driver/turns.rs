//! The one event loop.

use std::pin::pin;
use std::time::Duration;

use patchswarm_protocol::Time;
use tokio::time::Instant;

use crate::Error;

/// A state machine with all that feeds it.
pub(super) trait Turns {
    /// Does all that is ready. Returns the machine's time and its next deadline, unless it has ended.
    async fn turn(&mut self) -> Result<Option<(Time, Time)>, Error>;

    /// Waits for anything that needs a turn. Safe to cancel.
    async fn wait(&mut self) -> Result<(), Error>;

    /// The timer runs on the system's clock and deadlines on the peer's, which a test may shift.
    /// If it fires early, the turn finds nothing due and it is set again.
    async fn take_turns(&mut self) -> Result<(), Error> {
        let (mut timer, mut set_for) = (pin!(tokio::time::sleep(Duration::ZERO)), None);
        while let Some((now, deadline)) = self.turn().await? {
            // A timer that is too early costs one empty turn, which is less than moving it each time.
            if set_for.is_none_or(|earlier| deadline < earlier) {
                timer.as_mut().reset(Instant::now() + (deadline - now));
                set_for = Some(deadline);
            }
            tokio::select! {
                result = self.wait() => result?,
                () = &mut timer => set_for = None,
            }
        }
        Ok(())
    }
}
