//! What the studio and an origin's desk say to each other, and how that crosses a link.
//!
//! A caller sends one request, and waits for its reply. Either may hold ledgers, so each is cut into frames.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use patchswarm_net::{Lane, Network};
use patchswarm_trust::{Digest, Game, Ledger, PatchId, Statement};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::delta::Delta;
use crate::{Offer, Receipt};

/// The name of such a call. Any change to these messages needs a new number.
pub(super) const PROTOCOL: &[u8] = b"patchswarm/desk/2";

/// Each frame has so many bytes of a message, after one that says whether it is the last.
const PIECE_LEN: usize = 16 << 10;

pub(super) const FRAME_MAX: [usize; 3] = [PIECE_LEN + 1; 3];

/// Room for one ledger.
pub(super) const REQUEST_LEN_MAX: usize = Ledger::LEN_MAX + PIECE_LEN;

/// Room for an origin's ledger, its forks and the last read of each source.
pub(super) const REPLY_LEN_MAX: usize = 32 * Ledger::LEN_MAX;

/// A sender waits while its lane holds this many bytes, so that a caller who reads nothing pins no more.
const QUEUED_MAX: usize = 256 << 10;
const ROOM_CHECK: Duration = Duration::from_millis(2);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Request {
    /// Its id is not enough, since an origin that has only a release from before ledgers may not know the first owner.
    pub(super) game: Game,
    pub(super) ask: Ask,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Ask {
    /// For all that the origin holds, but for the ledgers with these [fingerprints](Ledger::fingerprint).
    Report { known: Vec<Digest> },
    /// With no bytes, the ledger that this link has last offered.
    Offer { ledger: Option<Bytes>, offer: Offer },
    /// With no bytes, the game has no ledger yet.
    Attest { ledger: Option<Bytes> },
    /// An offer whose base is the ledger that this link has last offered, or last reported as held.
    OfferDelta { delta: Delta, offer: Offer },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    Report {
        ledgers: Vec<LedgerCopy>,
        withdrawals: Vec<(PatchId, Statement)>,
        is_sure: bool,
        sources: Vec<String>,
        channels: Vec<String>,
        served: BTreeSet<PatchId>,
    },
    Receipt(Receipt),
    OtherGame,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum LedgerCopy {
    Known(Digest),
    Whole(Bytes),
}

/// Returns once all of it is queued, or the link has closed.
pub(super) async fn send(network: &Network, link: u64, lane: Lane, message: &impl Serialize) {
    let bytes = postcard::to_stdvec(message).expect("a message is plain data");
    let mut pieces = bytes.chunks(PIECE_LEN).peekable();
    while let Some(piece) = pieces.next() {
        while network.queued(link, lane) > QUEUED_MAX {
            tokio::time::sleep(ROOM_CHECK).await;
        }
        let is_last = u8::from(pieces.peek().is_none());
        network.send(link, lane, [&[is_last], piece].concat().into());
    }
}

/// The frames are no message, or too long a one.
#[derive(Debug)]
pub(super) struct Malformed;

/// A message as far as it has come.
pub(super) struct Inbox {
    bytes: Vec<u8>,
    len_max: usize,
}

impl Inbox {
    pub(super) fn new(len_max: usize) -> Self {
        Self { bytes: Vec::new(), len_max }
    }

    /// Gives the message once its last frame has come.
    pub(super) fn take<T: DeserializeOwned>(
        &mut self,
        frame: &[u8],
    ) -> Result<Option<T>, Malformed> {
        let (&is_last, piece) = frame.split_first().ok_or(Malformed)?;
        if is_last > 1 || self.bytes.len() + piece.len() > self.len_max {
            return Err(Malformed);
        }
        self.bytes.extend_from_slice(piece);
        let whole = (is_last == 1).then(|| std::mem::take(&mut self.bytes));
        whole.map(|it| postcard::from_bytes(&it).map_err(|_| Malformed)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_message_past_the_limit_is_refused_at_its_first_byte_too_many() {
        let mut inbox = Inbox::new(10);
        assert!(matches!(inbox.take::<Request>(&[0; 11]), Ok(None)));
        assert!(inbox.take::<Request>(&[0; 2]).is_err());
    }

    #[test]
    fn a_mutated_request_is_read_or_refused() {
        let ask = Ask::Offer { ledger: Some(vec![7; 40].into()), offer: Offer::Now };
        let request = Request { game: Game::new(patchswarm_trust::PeerId([1; 32]), "sky"), ask };
        let sound = [vec![1], postcard::to_stdvec(&request).unwrap()].concat();
        let read = |frame: &[u8]| Inbox::new(200).take::<Request>(frame);
        assert!(matches!(read(&sound), Ok(Some(Request { ask: Ask::Offer { .. }, .. }))));
        let (mut rng, mut refused) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..10_000 {
            let mut frame = sound.clone();
            (0..3).for_each(|_| frame[rng.random_range(0..sound.len())] = rng.random());
            refused += u32::from(read(&frame[..rng.random_range(0..=frame.len())]).is_err());
        }
        assert!(refused > 9_000, "{refused}");
    }
}
