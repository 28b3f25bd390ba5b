//! A peer's signature on a request to the studio's service.

use crate::domain::Message;
use crate::{Identity, PeerId, Signature};

impl Identity {
    /// Signs the body of a request.
    pub fn sign_request(&self, body: &[u8]) -> Signature {
        self.sign(&Message::request(body))
    }
}

impl PeerId {
    /// Whether this key has signed that body.
    pub fn has_signed_request(&self, body: &[u8], signature: &Signature) -> bool {
        self.verify(&Message::request(body), signature).is_ok()
    }
}
