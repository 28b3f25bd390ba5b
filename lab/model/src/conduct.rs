//! What a peer does with its links.

use patchswarm_scenario::AttackKind;

/// Nothing that a turned attacker uploads is counted as useful, though some of it would be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Conduct {
    /// Also an attacker that has not turned yet.
    Honest,
    /// Fills its uplink with bad blocks until it is shut out.
    Injects,
    /// Fills its uplink with junk, and goes on downloading. Each link to it lasts an interval.
    Pesters,
    /// Holds places in the mesh and sends nothing, until each victim gives up on it.
    Stalls,
}

impl Conduct {
    pub(crate) fn of(kind: AttackKind) -> Self {
        use AttackKind::*;
        match kind {
            Corrupt | WrongCoefficients | StaleKey | Rejoin | OnOff | Mixed | Bury | Drip
            | Misdate => Self::Injects,
            Frame | Flood | TimeLie | Useless | Nag | FeignFull | Pry | Relist => Self::Pesters,
            Withhold | Eclipse | TagPollution | Squat | Tease | Pad | Stonewall | Shuffle => {
                Self::Stalls
            }
            // The model gives each attacker one ticket.
            Hoard | HoardAll | Inquire | Redial | Reflect | Burn | Leech => Self::Stalls,
        }
    }

    pub(crate) fn sends(self) -> bool {
        self != Self::Stalls
    }
}
