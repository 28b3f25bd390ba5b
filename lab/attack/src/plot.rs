//! An attacker's orders.

use std::sync::Arc;

use patchswarm_protocol::Time;
use patchswarm_protocol::store::Disk;
use patchswarm_scenario::AttackKind;

use crate::Coven;

/// What an attacker is to do, and what it knows.
#[derive(Clone)]
pub struct Plot {
    /// The attack.
    pub kind: AttackKind,
    /// It behaves honestly until then.
    pub from: Time,
    /// Bad blocks or messages a second; `None` is as many as it can.
    pub per_s: Option<f64>,
    /// Decides its choices, together with its key.
    pub seed: u64,
    /// The true patch. Only ever read.
    pub patch: Arc<dyn Disk>,
    /// Its colluders.
    pub coven: Arc<dyn Coven>,
}
