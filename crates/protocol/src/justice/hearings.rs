//! A holder's side of an inquiry: whose sketches it looks at, and whose excerpts it then takes.
//!
//! Each costs a reading of the generation, and a sketch cannot be checked for less. So a neighbour
//! may have only a few that have convicted nobody, and hanging up does not clear them.

use std::collections::BTreeMap;

use patchswarm_trust::PeerId;

use crate::Time;
use crate::context::Context;

/// Inquiries of one neighbour's that have convicted nobody yet, and for how many intervals they count.
pub(super) const OPEN_MAX: (usize, u32) = (8, 8);

/// Peers whose inquiries we remember. It is far more than our links, since those who hang up count too.
const ACCUSERS_MAX: usize = 8192;

#[derive(Default)]
pub(crate) struct Hearings(BTreeMap<PeerId, Vec<Hearing>>);

struct Hearing {
    signer: PeerId,
    salt: [u8; 8],
    at: Time,
    has_excerpt: bool,
}

impl Hearings {
    /// An accuser that has had no answer yet asks again. With a new salt it has lost its first sketch.
    pub(crate) fn is_repeat(
        &self,
        cx: &Context,
        (accuser, signer): (PeerId, PeerId),
        salt: [u8; 8],
    ) -> bool {
        let mut hearings = self.0.get(&accuser).into_iter().flatten();
        hearings.any(|it| (it.signer, it.salt) == (signer, salt) && cx.now - it.at < cx.interval)
    }

    /// Whether to look at this accuser's sketch.
    pub(crate) fn open(
        &mut self,
        cx: &Context,
        (accuser, signer): (PeerId, PeerId),
        salt: [u8; 8],
        is_convicted: impl Fn(&PeerId) -> bool,
    ) -> bool {
        let counts =
            |it: &Hearing| cx.now - it.at < cx.interval * OPEN_MAX.1 && !is_convicted(&it.signer);
        if self.0.len() >= ACCUSERS_MAX && !self.0.contains_key(&accuser) {
            self.0.retain(|_, hearings| hearings.iter().any(counts));
            if self.0.len() >= ACCUSERS_MAX {
                self.0.pop_first();
            }
        }
        let hearings = self.0.entry(accuser).or_default();
        hearings.retain(counts);
        let may = hearings.len() < OPEN_MAX.0;
        hearings.extend(may.then_some(Hearing { signer, salt, at: cx.now, has_excerpt: false }));
        may
    }

    /// Whether to look at its excerpt. Each sketch pays for one.
    pub(crate) fn take_excerpt(&mut self, (accuser, signer): (PeerId, PeerId)) -> bool {
        let mut hearings = self.0.get_mut(&accuser).into_iter().flatten();
        let hearing = hearings.find(|it| it.signer == signer && !it.has_excerpt);
        hearing.map(|it| it.has_excerpt = true).is_some()
    }
}
