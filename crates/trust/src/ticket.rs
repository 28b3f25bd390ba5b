//! Admission to a swarm. Tickets make identities scarce, so that an expulsion costs something.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::domain::{Kind, Message};
use crate::{Identity, Manifest, ParseError, PeerId, Signature, VerifyError};

const TEXT_PREFIX: &str = "patchswarm-ticket:";
const TEXT_SEEDER: &str = "seeder:";

/// Leave for one key to join one patch's swarm. It is no secret: only that key can use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Named so that a false ticket costs one signature check, however many origins there are.
    pub issuer: PeerId,
    /// Whether the studio vouches that the key is a seeder's, which buys it a place near the
    /// origins and a share of every player's dials.
    pub seeder: bool,
    /// Over the patch, the peer's key and `seeder`.
    pub signature: Signature,
}

impl Ticket {
    /// Admits `peer` as a player, provided that [`verify`](Self::verify) accepts `issuer`.
    pub fn issue(manifest: &Manifest, peer: &PeerId, issuer: &Identity) -> Self {
        Self::issue_as(manifest, peer, issuer, false)
    }

    /// The same, for a player or for a `seeder`.
    pub fn issue_as(manifest: &Manifest, peer: &PeerId, issuer: &Identity, seeder: bool) -> Self {
        Self {
            issuer: issuer.id(),
            seeder,
            // Sources rank their callers by these bytes.
            signature: issuer.sign_with_ed25519(&message(manifest, peer, seeder)),
        }
    }

    /// Accepts a ticket from the admission key or, if the patch is open, from any origin or from
    /// the peer itself.
    pub fn verify(&self, manifest: &Manifest, peer: &PeerId) -> Result<(), VerifyError> {
        let terms = manifest.terms();
        let is_origin = manifest.origin_index(&self.issuer).is_some();
        let may_issue = self.issuer == terms.admission
            || (terms.open && (is_origin || self.is_self_made(peer)));
        if !may_issue {
            return Err(VerifyError::TicketIssuer);
        }
        self.issuer
            .verify(&message(manifest, peer, self.seeder), &self.signature)
            .map_err(|_| VerifyError::TicketSignature)
    }

    /// Whether `peer` signed it for itself. It could then choose the signature, so that must not
    /// give it a rank.
    pub fn is_self_made(&self, peer: &PeerId) -> bool {
        self.issuer == *peer
    }

    /// Whether `peer` can be accused under this ticket. An origin never can.
    pub fn makes_answerable(&self, manifest: &Manifest, peer: &PeerId) -> bool {
        manifest.origin_index(peer).is_none() && self.verify(manifest, peer).is_ok()
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seeder = if self.seeder { TEXT_SEEDER } else { "" };
        write!(f, "{TEXT_PREFIX}{seeder}{}:{}", self.issuer, self.signature)
    }
}

impl FromStr for Ticket {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse = || {
            let text = crate::ids::trimmed(text).strip_prefix(TEXT_PREFIX)?;
            let (seeder, text) =
                text.strip_prefix(TEXT_SEEDER).map_or((false, text), |rest| (true, rest));
            let (issuer, signature) = text.split_once(':')?;
            Some(Self { issuer: issuer.parse().ok()?, seeder, signature: signature.parse().ok()? })
        };
        parse().ok_or(ParseError { expected: "the line that `patchswarm ticket` printed" })
    }
}

fn message(manifest: &Manifest, peer: &PeerId, seeder: bool) -> Message {
    Message::new(Kind::Ticket, manifest.id()).field(peer.0).field([u8::from(seeder)])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{ADMISSION, ORIGINS, PUBLISHER, Patch, STRANGER, UPLOADER, identity};

    #[test]
    fn origins_and_the_peer_itself_admit_only_to_an_open_patch() {
        let closed = Patch::typical();
        let peer = identity(UPLOADER).id();
        for (patch, open) in [(&closed, false), (&closed.twin(), true)] {
            let admits = |issuer| {
                let ticket = Ticket::issue(&patch.manifest, &peer, &identity(issuer));
                ticket.verify(&patch.manifest, &peer).is_ok()
            };
            assert!(admits(ADMISSION));
            assert_eq!(ORIGINS.map(admits), [open; 2]);
            assert_eq!(admits(UPLOADER), open);
            assert_eq!([PUBLISHER, STRANGER].map(admits), [false; 2]);
        }
    }

    #[test]
    fn a_ticket_serves_one_peer_and_one_patch() {
        let patch = Patch::typical();
        let peer = identity(UPLOADER).id();
        let ticket = Ticket::issue(&patch.manifest, &peer, &identity(ADMISSION));
        let refused = Err(VerifyError::TicketSignature);
        assert_eq!(ticket.verify(&patch.manifest, &identity(STRANGER).id()), refused);
        assert_eq!(ticket.verify(&patch.twin().manifest, &peer), refused);

        let home_made = Ticket::issue(&patch.manifest, &peer, &identity(UPLOADER));
        assert_eq!(
            Ticket { issuer: ticket.issuer, ..home_made }.verify(&patch.manifest, &peer),
            refused
        );
    }

    #[test]
    fn only_the_issuer_decides_who_is_a_seeder() {
        let (manifest, peer) = (Patch::typical().manifest, identity(UPLOADER).id());
        for seeder in [false, true] {
            let ticket = Ticket::issue_as(&manifest, &peer, &identity(ADMISSION), seeder);
            assert_eq!(ticket.verify(&manifest, &peer), Ok(()));
            let edited = Ticket { seeder: !seeder, ..ticket };
            assert_eq!(edited.verify(&manifest, &peer), Err(VerifyError::TicketSignature));
        }
    }

    #[test]
    fn text_round_trips() {
        for seeder in [false, true] {
            let ticket = Ticket { issuer: PeerId([1; 32]), seeder, signature: Signature([2; 64]) };
            let line = format!("{ticket}\n");
            assert!(line[..line.len() - 3].parse::<Ticket>().is_err());
            assert_eq!(line.parse(), Ok(ticket));
        }
    }
}
