//! A manifest as the publisher's latest statement has changed it.
//!
//! The manifest names the keys of spare origins from the start, and a statement only gives one an
//! address. So a peer that has missed the statement still accepts what that origin signs, and so
//! does anyone who checks a proof with the manifest alone.

use std::cmp::Reverse;
use std::path::Path;
use std::sync::Arc;

use super::body::{Salt, Signed};
use super::{Amendment, Manifest};
use crate::domain::Derive;
use crate::{
    Change, Digest, Identity, KeyRole, Memory, Notice, Origin, PeerId, SeederList, SeederListError,
    Statement, StatementError, Terms, TermsError,
};

impl Manifest {
    /// The same patch under this statement, or unchanged if it holds as good a one of that kind.
    ///
    /// A withdrawal leaves the list of servers in force: they must still be found, to be told of it
    /// and to tell others.
    pub fn amended(&self, statement: &Statement) -> Result<Self, StatementError> {
        let is_rival = |it: &&Statement| it.change.is_of_the_kind_of(&statement.change);
        if !statement.outranks(self.statements().find(is_rival)) {
            return Ok(self.clone());
        }
        self.check_statement(statement)?;
        if let Change::Servers { origins, mirrors, .. } = &statement.change {
            self.terms_with(origins, mirrors)?;
        }
        let others = self.statements().filter(|it| !is_rival(it));
        Ok(self.clone().restated(others.chain([statement]).cloned().collect()))
    }

    /// The manifest's own terms, with these servers. Fails if they do not fit it.
    pub fn terms_with(&self, origins: &[String], mirrors: &[String]) -> Result<Terms, TermsError> {
        let published = &self.signed.body.terms;
        if !(published.origins.len()..=self.origin_keys().count()).contains(&origins.len()) {
            return Err(TermsError::OriginCount(origins.len()));
        }
        let origin = |(key, address): (_, &String)| Origin { key, address: address.clone() };
        let origins = self.origin_keys().zip(origins).map(origin).collect();
        let terms = Terms { origins, mirrors: mirrors.to_vec(), ..published.clone() };
        terms.check().map(|()| terms)
    }

    /// Works out the terms anew, from these checked `statements` and then from the ledger. The memory
    /// and the statements end with the same knowledge of a withdrawal.
    pub(super) fn restated(mut self, mut statements: Vec<Statement>) -> Self {
        let patch = self.id();
        let withdrawal = statements.iter().find(|it| it.withdrawal_reason().is_some());
        match (withdrawal, self.memory().map(|memory| memory.withdrawal(patch))) {
            (None, Some(Some(remembered))) => statements.push(remembered.clone()),
            (Some(withdrawal), Some(None)) => {
                let memory = self.memory.as_mut().expect("it has just been read");
                Arc::make_mut(memory).keep_withdrawal(patch, withdrawal);
            }
            _ => {}
        }
        statements.sort_by_key(|it| (it.change.serial().map(Reverse), it.signature.0));
        let ledger = self.ledger();
        let listed = ledger.and_then(|it| it.servers(patch)).map(|it| (&it.origins, &it.mirrors));
        let stated = statements.iter().filter_map(|it| match &it.change {
            Change::Servers { origins, mirrors, .. } => Some((origins, mirrors)),
            _ => None,
        });
        let mut lists = listed.into_iter().chain(stated);
        let terms = lists.find_map(|(origins, mirrors)| self.terms_with(origins, mirrors).ok());
        drop(lists);
        let mut terms = terms.unwrap_or_else(|| self.signed.body.terms.clone());
        let stated = || statements.iter().find_map(|it| it.change.as_notice());
        let deadline = ledger.and_then(|it| it.deadline(patch)).or_else(stated);
        terms.deadline = deadline.unwrap_or(terms.deadline);
        let is_amended = !statements.is_empty() || terms != self.signed.body.terms;
        Self { amendment: is_amended.then(|| Arc::new(Amendment { statements, terms })), ..self }
    }

    fn check_statement(&self, statement: &Statement) -> Result<(), StatementError> {
        match statement.withdrawal_reason() {
            Some(_) if self.is_withdrawn_by(statement) => Ok(()),
            Some(_) => Err(StatementError::Signature),
            None => statement.verify(self.id(), self.publisher()),
        }
    }

    /// The same patch, as one to which a redirect or a link has led at this path or URL.
    pub fn led_to(mut self, place: Option<&Path>) -> Self {
        self.found_at = place.map(Arc::from);
        self
    }

    /// That path or URL, beside which statements may lie.
    pub fn found_at(&self) -> Option<&Path> {
        self.found_at.as_deref()
    }

    /// The same patch with this list of seeders, if the game's owner, a key that it has granted or the admission key
    /// has made it.
    pub fn with_seeders(&self, list: impl Into<Arc<SeederList>>) -> Result<Self, SeederListError> {
        let list = list.into();
        let is_granted =
            |memory: &Memory| memory.keys_with(KeyRole::ListSeeders).any(|it| it == list.signer());
        let is_signers = (self.ledger().is_none() && list.signer() == self.publisher())
            || list.signer() == self.terms().admission;
        if !is_signers && !self.memory().is_some_and(is_granted) {
            return Err(SeederListError::Signer);
        }
        Ok(Self { seeders: Some(list), ..self.clone() })
    }

    /// The same patch with the list that an `earlier` state of it has.
    pub fn with_seeders_of(&self, earlier: &Self) -> Self {
        Self { seeders: earlier.seeders.clone().or(self.seeders.clone()), ..self.clone() }
    }

    /// That list, unless it is empty.
    pub fn seeders(&self) -> Option<&SeederList> {
        self.seeders.as_deref().filter(|it| !it.regions().is_empty())
    }

    /// Whether that list bars this account.
    pub(crate) fn bars(&self, account: &[u8]) -> bool {
        self.seeders.as_ref().is_some_and(|it| it.bars(account))
    }

    /// Fails if peers could not reach all of these origins from one socket. To be asked before a new
    /// list is announced.
    pub fn check_family(&self) -> Result<(), TermsError> {
        let first = self.published_origins().first().or(self.terms().origins.first());
        first.map_or(Ok(()), |first| self.terms().check_family(first))
    }

    /// Whether the publisher made this statement for this patch, whatever has outranked it since.
    pub fn is_signed(&self, statement: &Statement) -> bool {
        self.check_statement(statement).is_ok()
    }

    /// The same, under each of these that is valid. The rest may be left over from another patch.
    pub fn amended_by_any<'a>(&self, statements: impl IntoIterator<Item = &'a Statement>) -> Self {
        let amend = |manifest: Self, statement| manifest.amended(statement).unwrap_or(manifest);
        statements.into_iter().fold(self.clone(), amend)
    }

    /// The withdrawal, or else the list of servers.
    pub fn statement(&self) -> Option<&Statement> {
        self.statements().find(|it| !matches!(it.change, Change::Other { .. }))
    }

    /// The best of each kind: any withdrawal, and then the latest first, since a peer's first receipt
    /// vouches only for the first that it was sent. They are no part of [`to_bytes`](Self::to_bytes).
    pub fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.amendment.iter().flat_map(|it| &it.statements)
    }

    /// What the best statement of this kind says.
    pub fn notice<N: Notice>(&self) -> Option<N> {
        self.statements().find_map(|it| it.change.as_notice())
    }

    /// The serial for a new statement of any kind. It goes by the Unix time too, so that it outranks
    /// one that nobody could show the publisher.
    pub fn next_serial(&self, now_s: u64) -> u64 {
        let held = self.statements().filter_map(|it| it.change.serial());
        held.map(|serial| serial.saturating_add(1)).fold(now_s, u64::max)
    }

    /// The origins that the manifest itself lists, whatever a statement has said since.
    pub fn published_origins(&self) -> &[Origin] {
        &self.signed.body.terms.origins
    }

    /// The same for mirrors.
    pub fn published_mirrors(&self) -> &[String] {
        &self.signed.body.terms.mirrors
    }

    /// The publisher's reason, if it has withdrawn the patch.
    pub fn withdrawal(&self) -> Option<&str> {
        self.statement()?.reason_for(self.id())
    }

    /// The secret key of the spare origin with this index, which only the publisher can work out.
    pub fn spare_origin(&self, publisher: &Identity, index: u8) -> Option<Identity> {
        // Earlier programs left the salt out.
        let salts = [Signed::read(&self.signed.head).ok()?.salt, Salt::default()];
        let key =
            |salt| spare_key(publisher, self.terms().admission, self.file_hash(), index, salt);
        salts.into_iter().map(key).find(|it| self.origin_key(index) == Ok(it.id()))
    }

    /// The keys of the origins that the manifest lists, and then of the spare ones.
    pub fn origin_keys(&self) -> impl Iterator<Item = PeerId> {
        let listed = self.signed.body.terms.origins.iter().map(|origin| origin.key);
        listed.chain(self.signed.body.spare_origins.iter().copied())
    }
}

/// Each launch has its own salt, so a key that has leaked is no spare origin of the same build released again.
pub(super) fn spare_key(
    publisher: &Identity,
    admission: PeerId,
    file: Digest,
    index: u8,
    salt: Salt,
) -> Identity {
    let salt = if salt == Salt::default() { &[][..] } else { &salt };
    let fields = [&publisher.to_bytes()[..], &admission.0, &file.0, &[index], salt];
    Identity::from_bytes(&Derive::SpareOrigin.hash(&fields))
}

impl Statement {
    /// Signs a change.
    pub fn issue(manifest: &Manifest, publisher: &Identity, change: Change) -> Self {
        Self { signature: publisher.sign(&change.message(manifest.id())), change }
    }
}
