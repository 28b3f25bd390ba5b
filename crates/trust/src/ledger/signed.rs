//! A ledger's bytes and signatures, and the order of two ledgers.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::body::Body;
use super::builds::SignedBuild;
use super::channel::ChannelState;
use super::entries::{OpenPush, Servers};
use super::error::LedgerError;
use super::first_format;
use super::history::ChangeId;
use super::keys::{KeyRole, Keys};
use super::reader::{Reader, append};
use super::releases::KeptRelease;
use crate::domain::{Derive, GamePart, Message};
use crate::{Deadline, Digest, Game, Identity, PatchId, PeerId, Signature, Statement, Unlocking};

/// The first bytes of a ledger's file, and those that every version of it will have.
const FILE_LABEL: &[u8] = b"patchswarm ledger 2\n";
const ANY_VERSION: &[u8] = b"patchswarm ledger ";

/// See [`recent`]. A player meets its own ledger, the channel's, and those beside the manifest and the objects.
const RECENT_MAX: usize = 8;

/// The room that a new file gets for all but its history and releases. It grows if that is too little.
pub(super) const SHORT_PARTS_LEN: usize = 8 << 10;

/// A ledger whose signatures and limits have been checked. Cheap to clone.
///
/// It carries its own keys, so ask whether its [`game`](Self::game) is the pinned one.
#[derive(Clone)]
pub struct Ledger {
    checked: Arc<Checked>,
    renewal: Option<Renewal>,
}

/// The start of the hash of all that a ledger's signer has signed. A renewal leaves it as it is.
///
/// Stamps name this and not the [`ChangeId`], which a signer could copy from another ledger.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LedgerId(pub [u8; 16]);

/// What a peer announces of its ledger. Nothing in it is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerHead {
    /// Which ledger it is.
    pub id: LedgerId,
    /// Its change, by which a later ledger's holder can tell that it has nothing new.
    pub change: ChangeId,
    /// See [`Ledger::renewed_ms`].
    pub renewed_ms: u64,
    /// The length of its file.
    pub len: u32,
}

/// How one ledger stands to another, which is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// It is the held one, and has no later renewal.
    Same,
    /// It follows the held one, or has a later renewal of it.
    Later,
    /// The held one follows it.
    Earlier,
    /// Neither follows the other.
    Forked,
    /// It is of another game, or contradicts a handover. A [`Memory`](super::Memory) also says this
    /// of what a stopped key has signed.
    Foreign,
}

struct Checked {
    body: Body,
    hash: Digest,
    /// The whole file, exactly as it was first read. The body's long parts lie in it.
    file: Bytes,
    /// The length of the label, the body and the signature. A renewal follows them.
    signed_len: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Renewal {
    at_ms: u64,
    signature: Signature,
}

/// The ledgers that were last checked. A command meets a few ledgers in many files, and 5,000 releases take half a
/// millisecond to check, so the very bytes of one that is still held are not checked again.
fn recent() -> MutexGuard<'static, Vec<Weak<Checked>>> {
    static RECENT: Mutex<Vec<Weak<Checked>>> = Mutex::new(Vec::new());
    RECENT.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Checked {
    /// `file` begins with the label. `share` gives the same bytes, to keep.
    fn at_the_start_of(
        file: &[u8],
        share: impl FnOnce() -> Bytes,
    ) -> Result<Arc<Self>, LedgerError> {
        let held = Vec::from_iter(recent().iter().filter_map(Weak::upgrade));
        if let Some(held) = held.into_iter().find(|held| file.starts_with(held.signed())) {
            return Ok(held);
        }
        let file = share();
        let mut reader = Reader::at(&file, FILE_LABEL.len());
        let (body, hash) = match file.starts_with(FILE_LABEL) {
            true => (Body::read(&mut reader)?, labelled_hash(&reader.since(0))),
            false => {
                (first_format::read_body(&mut reader)?, body_hash(&reader.since(FILE_LABEL.len())))
            }
        };
        let signature = reader.value()?;
        let is_signed = body.signer.verify(&Message::game(GamePart::Ledger, &hash), &signature);
        if is_signed.is_err() || !body.game.is_valid() || !body.keys.is_signed(&body.game) {
            return Err(LedgerError::Signature);
        }
        body.check()?;
        let signed_len = reader.offset();
        let checked = Arc::new(Self { body, hash, file, signed_len });
        let mut recent = recent();
        recent.retain(|it| it.strong_count() > 0);
        recent.insert(0, Arc::downgrade(&checked));
        recent.truncate(RECENT_MAX);
        Ok(checked)
    }

    fn signed(&self) -> &[u8] {
        &self.file[..self.signed_len]
    }
}

impl Ledger {
    /// The most bytes that a valid ledger's file can have. 5,000 releases take about an eighth of it.
    pub const LEN_MAX: usize = 8 << 20;

    /// The same for one that a granted key has signed. The owner then has room to follow whatever its thief signs.
    pub const GRANTED_LEN_MAX: usize = 2 << 20;

    /// Whether these bytes begin as a ledger's file does, and so are not a web server's own page.
    pub fn looks_like_file(bytes: &[u8]) -> bool {
        bytes.starts_with(ANY_VERSION)
    }

    /// Reads and checks a ledger's file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, LedgerError> {
        Self::read(bytes, || Bytes::copy_from_slice(bytes))
    }

    /// The same with no copy, since the ledger keeps these bytes.
    pub fn from_shared(bytes: &Bytes) -> Result<Self, LedgerError> {
        Self::read(bytes, || bytes.clone())
    }

    fn read(bytes: &[u8], share: impl FnOnce() -> Bytes) -> Result<Self, LedgerError> {
        if !bytes.starts_with(FILE_LABEL) && !bytes.starts_with(first_format::FILE_LABEL) {
            let is_newer = Self::looks_like_file(bytes) && bytes.len() > FILE_LABEL.len();
            return Err(if is_newer { LedgerError::Newer } else { LedgerError::Malformed });
        } else if bytes.len() > Self::LEN_MAX {
            return Err(LedgerError::TooLong);
        }
        let checked = Checked::at_the_start_of(bytes, share)?;
        let (renewal, []) = take::<Option<Renewal>>(&bytes[checked.signed_len..])? else {
            return Err(LedgerError::Malformed);
        };
        if bytes.len() > checked.body.len_max() {
            return Err(LedgerError::TooLong);
        }
        let ledger = Self { checked, renewal };
        let is_renewed = |it: Renewal| {
            let message = ledger.renewal_message(it.at_ms);
            ledger.renewers().any(|key| key.verify(&message, &it.signature).is_ok())
        };
        renewal.is_none_or(is_renewed).then_some(ledger).ok_or(LedgerError::Signature)
    }

    pub(super) fn sign(body: Body, signer: &Identity) -> Result<Self, LedgerError> {
        body.check()?;
        let long_parts = body.history.byte_len() + body.entries.releases.byte_len();
        let mut file = Vec::with_capacity(long_parts + SHORT_PARTS_LEN);
        file.extend_from_slice(FILE_LABEL);
        body.write(&mut file);
        let hash = labelled_hash(&file);
        append(&mut file, &signer.sign(&Message::game(GamePart::Ledger, &hash)));
        let (signed_len, renewal) = (file.len(), None);
        // A renewal must still fit.
        if signed_len + size_of::<Renewal>() * 2 > body.len_max() {
            return Err(LedgerError::TooLong);
        }
        append(&mut file, &renewal);
        Ok(Self { checked: Checked { body, hash, file: file.into(), signed_len }.into(), renewal })
    }

    /// The ledger as a file.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.after(&[])
    }

    /// The same, with no copy unless its renewal is new.
    pub fn to_shared(&self) -> Bytes {
        let Checked { file, signed_len, .. } = &*self.checked;
        if file[*signed_len..] == self.tail() { file.clone() } else { self.to_bytes().into() }
    }

    /// `head`, and then that file, with room for a short tail. A ledger may have megabytes, so they are copied once.
    pub(super) fn after(&self, head: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(head.len() + self.checked.signed_len + SHORT_PARTS_LEN);
        [head, self.checked.signed(), &self.tail()].iter().for_each(|it| bytes.extend(*it));
        bytes
    }

    /// At most `len` bytes of that file, from `offset` on.
    pub fn bytes_from(&self, offset: usize, len: usize) -> Vec<u8> {
        self.checked.signed().iter().chain(&self.tail()).skip(offset).take(len).copied().collect()
    }

    /// Tells this ledger's file from every other, and takes no time to compute.
    pub fn fingerprint(&self) -> Digest {
        let signature = self.checked.signed().last_chunk::<64>().expect("it ends so");
        Digest::of(&[&self.checked.hash.0[..], signature, &self.tail()].concat())
    }

    /// What follows the signature.
    fn tail(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.renewal).expect("plain data")
    }

    /// Which ledger this is.
    pub fn id(&self) -> LedgerId {
        LedgerId(*self.checked.hash.0.first_chunk().expect("a hash has 32 bytes"))
    }

    /// The change that made this ledger.
    pub fn change(&self) -> ChangeId {
        self.body().change
    }

    /// What to announce.
    pub fn head(&self) -> LedgerHead {
        let len = (self.checked.signed_len + self.tail().len()) as u32;
        LedgerHead { id: self.id(), change: self.change(), renewed_ms: self.renewed_ms(), len }
    }

    /// Whether the ledger with this `head` could be later than this one, or have forked from it.
    pub fn may_lack(&self, head: &LedgerHead) -> bool {
        match head.id == self.id() {
            true => head.renewed_ms > self.renewed_ms(),
            false => !self.body().history.contains(&head.change),
        }
    }

    /// The game, with all its handovers.
    pub fn game(&self) -> &Game {
        &self.body().game
    }

    /// What only the owner may change.
    pub fn keys(&self) -> &Keys {
        &self.body().keys.keys
    }

    /// The last change of the [`keys`](Self::keys).
    pub fn keys_set_by(&self) -> ChangeId {
        self.body().keys.set_by
    }

    /// The owner, or a granted key.
    pub fn signer(&self) -> PeerId {
        self.body().signer
    }

    /// The Unix time of the signature, in milliseconds, by the signer's clock.
    pub fn signed_ms(&self) -> u64 {
        self.body().signed_ms
    }

    /// The date of the ledger that was in force at this Unix time, or an earlier one. It is 0 if none is known.
    pub fn date_at(&self, unix_ms: u64) -> u64 {
        let signed_ms = self.signed_ms();
        if signed_ms <= unix_ms { signed_ms } else { self.body().earlier_dates.at(unix_ms) }
    }

    /// How many changes have led to this ledger, its own included.
    pub fn change_count(&self) -> usize {
        self.body().history.len() + 1
    }

    /// Whether `change` has made this ledger, or one that it follows.
    pub fn has_seen(&self, change: ChangeId) -> bool {
        change == self.change() || self.body().history.contains(&change)
    }

    /// The channel whose file has this name, such as `live.channel`.
    pub fn channel(&self, name: &str) -> Option<&ChannelState> {
        self.body().entries.channels.get(name)
    }

    /// Every channel, in the order of their names.
    pub fn channels(&self) -> impl Iterator<Item = (&str, &ChannelState)> {
        self.body().entries.channels.iter().map(|(name, state)| (name.as_str(), state))
    }

    /// The release, if the studio keeps it.
    pub fn release(&self, patch: PatchId) -> Option<KeptRelease<'_>> {
        self.body().entries.releases.get(patch)
    }

    /// Every kept release, in the order of their ids.
    pub fn releases(&self) -> impl Iterator<Item = (PatchId, KeptRelease<'_>)> {
        self.body().entries.releases.iter()
    }

    /// The servers that have replaced those in the release's manifest.
    pub fn servers(&self, patch: PatchId) -> Option<&Servers> {
        self.body().entries.servers.get(&patch)
    }

    /// The deadline that has replaced the manifest's. `Some(None)` has ended that.
    pub fn deadline(&self, patch: PatchId) -> Option<Option<Deadline>> {
        self.body().entries.deadlines.get(&patch).copied()
    }

    /// The key of a sealed release, once that is unlocked.
    pub fn unlock(&self, patch: PatchId) -> Option<Unlocking> {
        self.body().entries.unlocks.get(&patch).copied()
    }

    /// The pushes that have not committed, each by the change that began it.
    pub fn open_pushes(&self) -> impl Iterator<Item = (ChangeId, &OpenPush)> {
        self.body().entries.pushes.iter().map(|(push, entry)| (*push, entry))
    }

    /// The signed withdrawal of a release. Being listed here, it holds whatever becomes of its signer.
    pub fn withdrawal(&self, patch: PatchId) -> Option<&Statement> {
        self.body().withdrawals.get(&patch)
    }

    /// Every withdrawal.
    pub fn withdrawals(&self) -> impl Iterator<Item = (PatchId, &Statement)> {
        self.body().withdrawals.iter().map(|(patch, statement)| (*patch, statement))
    }

    /// Whether this release's build is withdrawn for good, under this id or another.
    pub fn has_withdrawn_the_build_of(&self, release: &impl SignedBuild) -> bool {
        self.body().withdrawn_builds.has(release)
    }

    /// Whether the ledger keeps this release, has amended it or has withdrawn it.
    pub fn mentions(&self, patch: PatchId) -> bool {
        self.release(patch).is_some()
            || self.withdrawal(patch).is_some()
            || self.servers(patch).is_some()
            || self.deadline(patch).is_some()
            || self.unlock(patch).is_some()
    }

    /// Whether `key` is the owner's, or has been granted this role.
    pub fn allows(&self, key: PeerId, role: KeyRole) -> bool {
        self.body().allows(key, role)
    }

    /// Whether this is the `earlier` ledger, or lists it in its history and keeps all its stops.
    pub fn follows(&self, earlier: &Self) -> bool {
        let (ours, theirs) = (self.body(), earlier.body());
        self.id() == earlier.id()
            || (ours.history.contains(&theirs.change)
                // Without this, a signer could make two ledgers that follow each other.
                && ours.history.len() > theirs.history.len()
                && ours.game.continues(&theirs.game)
                && ours.keys.version >= theirs.keys.version
                && ours.keys.keys.keep_the_stops_of(&theirs.keys.keys)
                && ours.withdrawn_builds.has_all_of(&theirs.withdrawn_builds)
                && theirs.withdrawals.keys().all(|patch| ours.withdrawals.contains_key(patch)))
    }

    /// Whether this ledger comes directly after the `earlier` one, and changes nothing.
    pub fn repeats(&self, earlier: &Self) -> bool {
        let (ours, theirs) = (self.body(), earlier.body());
        ours.history.len() == earlier.change_count()
            && self.follows(earlier)
            && (&ours.game, &ours.keys) == (&theirs.game, &theirs.keys)
            && ours.withdrawn_builds == theirs.withdrawn_builds
            && (&ours.withdrawals, &ours.entries) == (&theirs.withdrawals, &theirs.entries)
    }

    /// How this ledger stands to the `held` one.
    pub fn relation_to(&self, held: &Self) -> Relation {
        match () {
            () if self.id() == held.id() && self.renewed_ms() <= held.renewed_ms() => {
                Relation::Same
            }
            () if self.follows(held) => Relation::Later,
            () if held.follows(self) => Relation::Earlier,
            () if self.game().is_related_to(held.game()) => Relation::Forked,
            () => Relation::Foreign,
        }
    }

    /// The Unix time, in milliseconds, at which the ledger was last signed or renewed.
    pub fn renewed_ms(&self) -> u64 {
        self.renewal.map_or(0, |it| it.at_ms).max(self.signed_ms())
    }

    /// The Unix time, in milliseconds, from which this channel says nothing, if there is one.
    pub fn expires_ms(&self, channel: &str) -> Option<u64> {
        Some(self.renewed_ms().saturating_add(self.channel(channel)?.valid_ms?))
    }

    /// Whether that time has come.
    pub fn has_expired(&self, channel: &str, now_ms: u64) -> bool {
        self.expires_ms(channel).is_some_and(|expires_ms| now_ms >= expires_ms)
    }

    /// The same ledger, holding from this Unix time on. No expiry is brought forward.
    pub fn renewed(&self, key: &Identity, now_ms: u64) -> Result<Self, LedgerError> {
        if self.renewers().all(|renewer| renewer != key.id()) {
            return Err(LedgerError::NotTheRenewer);
        }
        let at_ms = now_ms.max(self.renewed_ms());
        let renewal = Renewal { at_ms, signature: key.sign(&self.renewal_message(at_ms)) };
        Ok(Self { checked: self.checked.clone(), renewal: Some(renewal) })
    }

    fn renewers(&self) -> impl Iterator<Item = PeerId> {
        self.keys().with_role(KeyRole::Renew).chain([self.game().owner()])
    }

    fn renewal_message(&self, at_ms: u64) -> Message {
        Message::game(GamePart::Renewal, &(self.checked.hash, at_ms))
    }

    pub(super) fn body(&self) -> &Body {
        &self.checked.body
    }
}

impl Body {
    fn len_max(&self) -> usize {
        if self.signer == self.game.owner() { Ledger::LEN_MAX } else { Ledger::GRANTED_LEN_MAX }
    }
}

/// The first format's signature leaves the label out.
fn body_hash(body: &[u8]) -> Digest {
    Digest(Derive::LedgerBody.hash(&[body]))
}

/// With the label, so that nobody can have a signed body read in another format.
fn labelled_hash(label_and_body: &[u8]) -> Digest {
    Digest(Derive::LedgerFile.hash(&[label_and_body]))
}

pub(super) fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), LedgerError> {
    postcard::take_from_bytes(bytes).map_err(|_| LedgerError::Malformed)
}

impl PartialEq for Ledger {
    fn eq(&self, other: &Self) -> bool {
        self.checked.hash == other.checked.hash && self.renewal == other.renewal
    }
}

impl Eq for Ledger {}

impl fmt::Debug for Ledger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Ledger({}, {} changes)", self.id(), self.change_count())
    }
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "LedgerId({self})")
    }
}
