//! A manifest as the publisher's latest statement has changed it.
//!
//! The manifest names the keys of spare origins from the start, and a statement only gives one an
//! address. So a peer that has missed the statement still accepts what that origin signs, and so
//! does anyone who checks a proof with the manifest alone.

use std::sync::Arc;

use super::{Amendment, Manifest};
use crate::domain::Derive;
use crate::{Change, Digest, Identity, Origin, PeerId, Statement, StatementError, TermsError};

impl Manifest {
    /// The same patch under this statement, or unchanged if the one in force is not outranked.
    pub fn amended(&self, statement: &Statement) -> Result<Self, StatementError> {
        if !statement.outranks(self.statement()) {
            return Ok(self.clone());
        }
        statement.verify(self.id(), self.publisher())?;
        let mut terms = self.terms().clone();
        if let Change::Servers { origins, mirrors, .. } = &statement.change {
            let known = self.0.body.terms.origins.len()..=self.origin_keys().count();
            if !known.contains(&origins.len()) {
                return Err(TermsError::OriginCount(origins.len()).into());
            }
            let origin = |(key, address): (_, &String)| Origin { key, address: address.clone() };
            terms.origins = self.origin_keys().zip(origins).map(origin).collect();
            terms.mirrors.clone_from(mirrors);
            terms.check()?;
        }
        let amendment = Amendment { statement: statement.clone(), terms };
        Ok(Self(self.0.clone(), Some(Arc::new(amendment))))
    }

    /// The statement in force, if there is one. It is no part of [`to_bytes`](Self::to_bytes).
    pub fn statement(&self) -> Option<&Statement> {
        self.1.as_ref().map(|amendment| &amendment.statement)
    }

    /// The publisher's reason, if it has withdrawn the patch.
    pub fn withdrawal(&self) -> Option<&str> {
        match &self.statement()?.change {
            Change::Withdrawal { reason } => Some(reason),
            Change::Servers { .. } => None,
        }
    }

    /// The secret key of the spare origin with this index, which only the publisher can work out.
    pub fn spare_origin(&self, publisher: &Identity, index: u8) -> Option<Identity> {
        let key = spare_key(publisher, self.terms().admission, self.file_hash(), index);
        (self.origin_key(index) == Ok(key.id())).then_some(key)
    }

    /// Those that the manifest lists, and then the spare ones.
    pub(super) fn origin_keys(&self) -> impl Iterator<Item = PeerId> {
        let listed = self.0.body.terms.origins.iter().map(|origin| origin.key);
        listed.chain(self.0.body.spare_origins.iter().copied())
    }
}

/// Each launch has its own admission key or file, and so its own spare origins.
pub(super) fn spare_key(
    publisher: &Identity,
    admission: PeerId,
    file: Digest,
    index: u8,
) -> Identity {
    let fields = [&publisher.to_bytes()[..], &admission.0, &file.0, &[index]];
    Identity::from_bytes(&Derive::SpareOrigin.hash(&fields))
}

impl Statement {
    /// Signs a change.
    pub fn issue(manifest: &Manifest, publisher: &Identity, change: Change) -> Self {
        Self { signature: publisher.sign(&change.message(manifest.id())), change }
    }
}
