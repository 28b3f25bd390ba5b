//! A proof as an entry of the journal of floods.

use patchswarm_coding::Coefficients;
use patchswarm_trust::{
    BatchSignature, Date, Digest, Object, Opening, PeerId, Proof, Signature, Ticket,
};
use serde::{Deserialize, Deserializer, Serialize};

/// A [`Proof`] with its object and its date last, since the entries that earlier programs wrote end before them.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Flooded {
    signer: PeerId,
    ticket: Ticket,
    generation: u32,
    coefficients: Coefficients,
    signature: (Signature, Vec<Digest>),
    column: u32,
    payload: Opening,
    file: Opening,
    #[serde(deserialize_with = "unless_at_the_end")]
    of_a_game: (Option<Object>, Option<Date>),
}

/// An entry's hash has been checked, so only its end can make this fail.
fn unless_at_the_end<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<(Option<Object>, Option<Date>), D::Error> {
    Ok(Deserialize::deserialize(deserializer).unwrap_or_default())
}

impl From<Proof> for Flooded {
    fn from(proof: Proof) -> Self {
        let Proof {
            signer,
            ticket,
            generation,
            object,
            coefficients,
            signature,
            column,
            payload,
            file,
        } = proof;
        let BatchSignature { of_root, path, date } = signature;
        let (signature, of_a_game) = ((of_root, path), (object, date));
        Self {
            signer,
            ticket,
            generation,
            coefficients,
            signature,
            column,
            payload,
            file,
            of_a_game,
        }
    }
}

impl From<Flooded> for Proof {
    fn from(entry: Flooded) -> Self {
        let Flooded {
            signer,
            ticket,
            generation,
            coefficients,
            signature,
            column,
            payload,
            file,
            of_a_game,
        } = entry;
        let ((of_root, path), (object, date)) = (signature, of_a_game);
        let signature = BatchSignature { of_root, path, date };
        Self { signer, ticket, generation, object, coefficients, signature, column, payload, file }
    }
}

impl Flooded {
    pub(super) fn date(&self) -> Option<Date> {
        self.of_a_game.1
    }
}
