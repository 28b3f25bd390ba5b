//! What a peer's loop is started with.

use std::sync::Arc;

use patchswarm_net::Network;
use patchswarm_protocol::{Machine, Now, Settings};

use crate::clock::Clock;
use crate::patch::{Custody, Found};
use crate::record::Record;
use crate::state::{Kept, State};

/// Makes the state machine that the peer runs.
pub(crate) type Build = Box<dyn FnOnce(Settings, Now, &Network) -> Box<dyn Machine> + Send>;

/// All that a peer has on disk, opened and checked.
pub(crate) struct Opened {
    pub(crate) settings: Settings,
    pub(crate) state: Arc<State>,
    pub(crate) kept: Kept,
    pub(crate) custody: Custody,
    pub(crate) found: Found,
    /// Whether an output that was found has been confirmed since.
    pub(crate) is_confirmed: bool,
    pub(crate) clock: Clock,
    pub(crate) record: Record,
}
