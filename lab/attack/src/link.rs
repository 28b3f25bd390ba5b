//! An attacker's own view of a connection.

use std::collections::VecDeque;

use patchswarm_coding::Coefficients;
use patchswarm_protocol::Time;
use patchswarm_protocol::wire::Tally;
use patchswarm_trust::PeerId;

use crate::Abuse;
use crate::vouching::Takings;

/// Who is at the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Colluder,
    Origin,
    /// An honest player or seeder.
    Victim,
}

/// Who made a block that is on its way out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Maker {
    Node,
    Attacker,
}

pub(crate) struct Link {
    pub(crate) peer: PeerId,
    pub(crate) side: Side,
    pub(crate) since: Time,
    /// Chooses among an attack's variants. A link keeps to one, so a variant that is punished
    /// cannot hide one that goes unnoticed.
    pub(crate) whim: u32,
    /// The honest node has dropped the link, and the attacker keeps it up alone.
    pub(crate) adopted: bool,
    pub(crate) hello_sent: bool,
    pub(crate) hello_heard: bool,
    pub(crate) has_all: bool,
    /// Their sum of culprits, which we echo so as to seem up to date.
    pub(crate) tally: Tally,
    pub(crate) status_sent: Time,
    pub(crate) claimed_all: bool,
    /// The generation of each block that they asked for and still wait for.
    pub(crate) wanted: VecDeque<u32>,
    pub(crate) leaving: VecDeque<Maker>,
    /// The generation and vector of the last block that we made for them.
    pub(crate) last_block: Option<(u32, Coefficients)>,
    /// Waits for the driver.
    pub(crate) abuse: Option<Abuse>,
    /// Counted only where the attacker leeches.
    pub(crate) takings: Takings,
}

impl Link {
    pub(crate) fn new(peer: PeerId, side: Side, since: Time, whim: u32) -> Self {
        Self {
            peer,
            side,
            since,
            whim,
            adopted: false,
            takings: Takings::default(),
            hello_sent: false,
            hello_heard: false,
            has_all: false,
            tally: Tally::default(),
            status_sent: since,
            claimed_all: false,
            wanted: VecDeque::new(),
            leaving: VecDeque::new(),
            last_block: None,
            abuse: None,
        }
    }

    /// Whether an honest peer is there, and ready for more than a greeting.
    pub(crate) fn is_target(&self) -> bool {
        self.side != Side::Colluder && self.hello_sent && self.hello_heard
    }

    /// Whether another block can follow without piling up. Two keep the link busy.
    pub(crate) fn has_room(&self) -> bool {
        self.leaving.len() < 2
    }
}
