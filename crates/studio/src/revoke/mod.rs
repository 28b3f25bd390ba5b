//! `revoke`: stopping a granted key, an origin's key or the admission key for good.
//!
//! A first change stops the key, gives its job to a new one, and withdraws the releases that name it. Only once the
//! origins have that, a second gives each channel a release again. In one change, a restored store could bring back a
//! release that has been replaced. A last change frees a granted key's name.

mod place;
mod reissue;
mod successor;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files;
use patchswarm_trust::{
    ChannelState, Draft, Identity, KeyRole, Keys, Ledger, Manifest, Origin, PatchId, PeerId,
    Statement,
};

use self::place::Place;
use self::reissue::Kept;
use self::successor::Successors;
use crate::KeyError;
use crate::change::{Delivery, Outcome, Purpose, Request, change};
use crate::folders::Written;
use crate::paths::{ensure_local, folder_of};
use crate::placing::version_of;
use crate::subject::ensure_owns;
use crate::{Error, derived, roster};

const HELD_BACK_ADVICE: &str =
    "; players get no update until then, so if an origin stays off, add --origins-down";

/// A thief may have entered any number of releases. None that names the key is confirmed, withdrawn or not.
const WITHDRAWALS_MAX: usize = 5000;

/// What [`revoke`] takes.
#[derive(Clone, Debug, Default)]
pub struct RevokeOptions {
    /// A granted key's name, or a key's id.
    pub key: String,
    /// A channel or a manifest of the game. With none, the game is that of the settings.
    pub given: Option<PathBuf>,
    /// The game's settings, unless they are `./patchswarm.toml`.
    pub config: Option<PathBuf>,
    /// The file of the key that owns the game. New keys are written beside it.
    pub publisher_key: PathBuf,
    /// Origins at addresses that no ledger has.
    pub peers: Vec<Origin>,
    /// The ids of granted keys' releases that the studio trusts. No other of theirs gets the owner's signature.
    pub keep: Vec<String>,
    /// Signs the live releases again though some origin lacks the revocation.
    pub origins_down: bool,
}

/// What [`revoke`] has done.
#[derive(Debug, Default)]
pub struct Revoked {
    /// The keys that are now stopped.
    pub keys: Vec<PeerId>,
    /// The files of the keys that have taken their place.
    pub secrets: Vec<PathBuf>,
    /// The versions that this run has withdrawn.
    pub withdrawn: Vec<String>,
    /// The releases that this run has signed again.
    pub reissued: Vec<Reissued>,
    /// The live releases that a granted key has pushed, and that this run has not signed again.
    pub distrusted: Vec<Distrusted>,
    /// Where the ledger has been written.
    pub written: Written,
    /// Why the command has failed all the same. Running it again is safe.
    pub failure: Option<Error>,
}

/// A release under a new id.
#[derive(Debug, serde::Serialize)]
pub struct Reissued {
    /// The name of the file of the channel on which it is now live. A kept release may be on none.
    pub channel: Option<String>,
    /// The version's name, which stays.
    pub version: String,
    /// The new id.
    pub patch: PatchId,
}

/// A channel's live release that may be a thief's.
#[derive(Debug, serde::Serialize)]
pub struct Distrusted {
    /// The name of the channel's file.
    pub channel: String,
    /// The version's name.
    pub version: String,
    /// The id, for [`RevokeOptions::keep`].
    pub patch: PatchId,
    /// The version to which the channel has stepped back. With none, it gives players nothing.
    pub back_to: Option<String>,
}

/// Stops a key and every release that names it, and gives each channel a release under keys that stand.
///
/// The result has a failure until every origin has the change, and runs with the key that the ledger names.
pub fn revoke(options: &RevokeOptions) -> Result<Revoked, Error> {
    revoke_found(options, |known, manifests| find_keys(known, manifests, &options.key))
}

/// Ends a handover from the key in the file `previous`: revokes the origins' keys that its holder can work out.
///
/// Only releases from before ledgers name such keys. The result has no keys if the game has none of those.
/// [`RevokeOptions::key`] is not read.
pub fn revoke_derived_keys(previous: &Path, options: &RevokeOptions) -> Result<Revoked, Error> {
    let old = files::read_key(previous)?.id();
    let mut revoked = revoke_found(options, |known, all| Ok(derived::from_owner(known, all, old)))
        .unwrap_or_else(|error| Revoked { failure: Some(error), ..Revoked::default() });
    revoked.failure = revoked.failure.map(|cause| {
        let arguments = format!("{old} {}", options.game_arguments());
        KeyError::HandoverUnfinished { cause: cause.into(), arguments }.into()
    });
    Ok(revoked)
}

/// Voids the game's expulsions since this Unix time. [`RevokeOptions::key`] is not read.
///
/// The result has a failure until every origin has the change.
pub fn amnesty(since_ms: u64, options: &RevokeOptions) -> Result<Revoked, Error> {
    ensure_local(&options.publisher_key)?;
    let owner = files::read_key(&options.publisher_key)?;
    let (mut place, _) = Place::open(options, &owner)?;
    let request = Request { peers: &options.peers, ..Request::new(&owner, Delivery::AtOnce) };
    let mut changed = change(place.home(), &request, |draft, _| {
        ensure_owns(draft, &owner).map(|()| draft.pardon_since(since_ms))
    })?;
    let failure = changed.unpublished.take().or_else(|| changed.lack_of_receipts());
    let mut done = Revoked { failure, ..Revoked::default() };
    place.finish(options, &mut done).map(|()| done)
}

impl RevokeOptions {
    /// The arguments that give another command the same game and key.
    pub fn game_arguments(&self) -> String {
        let given = self.given.iter().map(|it| format!("{} ", it.display()));
        let config = self.config.iter().map(|it| format!("--config {} ", it.display()));
        given
            .chain(config)
            .chain([format!("--publisher-key {}", self.publisher_key.display())])
            .collect()
    }
}

fn revoke_found(
    options: &RevokeOptions,
    find: impl Fn(&Draft, &[Manifest]) -> Result<Vec<PeerId>, Error>,
) -> Result<Revoked, Error> {
    ensure_local(&options.publisher_key)?;
    let owner = files::read_key(&options.publisher_key)?;
    let (mut place, known) = Place::open(options, &owner)?;
    ensure_owns(&known, &owner)?;
    let mut manifests = place.manifests(&known)?;
    let keys = find(&known, &manifests.all())?;
    if keys.is_empty() {
        return Ok(Revoked::default());
    }
    let kept = Kept::find(&known, &options.keep)?;
    let successors = Successors::beside(&folder_of(&options.publisher_key));

    // The machine of a revoked origin must learn of it too.
    let named = manifests.all().into_iter().flat_map(|it| it.terms().origins.clone());
    let named = known.keys().running_origins().chain(named);
    let mut retired = Vec::from_iter(named.filter(|it| keys.contains(&it.key)));
    retired.sort_by(|a, b| a.address.cmp(&b.address));
    retired.dedup();
    let request = Request {
        origins: &retired,
        peers: &options.peers,
        purpose: Purpose::Revocation,
        ..Request::new(&owner, Delivery::AtOnce)
    };
    let mut stopped = change(place.home(), &request, |draft, _| {
        ensure_owns(draft, &owner)?;
        manifests.complete(draft)?;
        manifests.all().iter().take(1).for_each(|it| roster::begin(draft, it));
        // Nobody knows since when the thief has been framing honest peers.
        let of_releases = Vec::from_iter(manifests.all().iter().flat_map(Manifest::origin_keys));
        let mut origins = draft.keys().origins.iter().map(|it| it.key).chain(of_releases);
        if origins.any(|it| keys.contains(&it) && !draft.keys().revoked.contains(&it)) {
            draft.pardon_since(0);
        }
        keys.iter().try_for_each(|key| successors.replace(draft, *key))?;
        // A release whose manifest is lost cannot be shown not to name a server's key. Its signer is in the ledger.
        let is_a_servers = keys.iter().any(|it| !draft.keys().grants.contains_key(it));
        let unknown = Vec::from_iter(manifests.lost().filter(|_| is_a_servers));
        withdraw_all(draft, &manifests.all(), &unknown, &owner)
    })?;
    let mut revoked = Revoked {
        secrets: successors.put_in_place(&keys, &stopped.ledger)?,
        keys,
        withdrawn: std::mem::take(&mut stopped.value),
        failure: stopped.unpublished.take().or_else(|| stopped.lack_of_receipts()),
        ..Revoked::default()
    };
    let is_known_at = |origin: &Origin| {
        let mut there = stopped.receipts.iter().filter(|it| it.origin.address == origin.address);
        there.any(|it| it.outcome == Outcome::Receipt)
    };
    let may_go_on = options.origins_down || stopped.unconfirmed().all(is_known_at);
    let has_step_two = !awaiting(&stopped.ledger).is_empty()
        || !awaiting_rollouts(&stopped.ledger).is_empty()
        || !kept.is_empty();
    if may_go_on && has_step_two {
        place.reissue(&stopped.ledger, &kept, &request, &mut revoked)?;
    } else if has_step_two && let Some(Error::NotConfirmed { advice, .. }) = &mut revoked.failure {
        advice.push_str(HELD_BACK_ADVICE);
    }
    if revoked.failure.is_none() {
        free_the_names(&mut place, &stopped.ledger, &revoked.keys, &request)?;
    }
    place.finish(options, &mut revoked).map(|()| revoked)
}

/// Until now the studio may have had to run the command again by the name, so `grant` has refused that.
fn free_the_names(
    place: &mut Place,
    ledger: &Ledger,
    keys: &[PeerId],
    request: &Request,
) -> Result<(), Error> {
    let known = ledger.keys();
    if keys.iter().all(|it| !known.grants.contains_key(it) || known.has_ended(*it)) {
        return Ok(());
    }
    let changed = change(place.home(), request, |draft, _| {
        let granted = draft.keys_mut().grants.iter_mut().filter(|(key, _)| keys.contains(key));
        granted.for_each(|(_, it)| it.role = KeyRole::Ended);
        Ok(())
    });
    changed.map(drop)
}

/// A retired owner's key stands for the origins' keys that follow from it. A slip of the hand must not pass for a revocation.
fn find_keys(known: &Draft, manifests: &[Manifest], given: &str) -> Result<Vec<PeerId>, Error> {
    let keys = known.keys();
    let named = granted_as(keys, given);
    let key = match given.parse::<PeerId>() {
        _ if !named.is_empty() => return Ok(named),
        Ok(key) => key,
        Err(_) => return Err(Error::Key(KeyError::NoSuchKey(given.chars().take(200).collect()))),
    };
    let is_known = keys.grants.contains_key(&key)
        || keys.revoked.contains(&key)
        || keys.has_server_key(key)
        || manifests.iter().any(|it| keys_of(it).any(|it| it == key));
    let derived = derived::from_owner(known, manifests, key);
    match known.game().has_owner(key) {
        true if key != known.game().owner() && !derived.is_empty() => Ok(derived),
        true => Err(Error::Key(KeyError::RevokingTheOwner)),
        false if is_known => Ok(vec![key]),
        false => Err(Error::Key(KeyError::NoSuchKey(given.into()))),
    }
}

/// A name stands for its present grant. Once that has been revoked, the command is being run again. Only with neither
/// does it mean a grant that a handover has ended. Several of one kind share a name only after a fork.
fn granted_as(keys: &Keys, name: &str) -> Vec<PeerId> {
    let named = keys.grants.iter().filter(|(_, it)| it.name == name).map(|(key, _)| *key);
    let rank =
        |key: &PeerId| (keys.has_ended(*key), keys.has_ended(*key) && !keys.revoked.contains(key));
    let best = named.clone().map(|it| rank(&it)).min();
    let (meant, others): (Vec<_>, Vec<_>) = named.partition(|it| Some(rank(it)) == best);
    for key in others.iter().filter(|it| !keys.revoked.contains(it)) {
        tracing::warn!(
            "an earlier key had this name too, and its releases stay; to stop those, revoke {key}"
        );
    }
    meant
}

fn keys_of(manifest: &Manifest) -> impl Iterator<Item = PeerId> {
    manifest.origin_keys().chain([manifest.terms().admission, manifest.publisher()])
}

/// Withdraws the releases that name a revoked key and the `unknown` ones, the live ones first, and returns their versions.
fn withdraw_all(
    draft: &mut Draft,
    manifests: &[Manifest],
    unknown: &[PatchId],
    owner: &Identity,
) -> Result<Vec<String>, Error> {
    let is_revoked = |key| key != owner.id() && draft.keys().revoked.contains(&key);
    let naming =
        manifests.iter().filter(|it| roster::names_a_revoked_key(draft, it)).map(Manifest::id);
    let signed = draft.releases().filter(|(_, it)| is_revoked(it.signer)).map(|it| it.0);
    let standing = naming
        .chain(signed)
        .chain(unknown.iter().copied())
        .filter(|it| draft.withdrawal(*it).is_none());
    let mut patches = Vec::from_iter(BTreeSet::from_iter(standing));
    let named = BTreeSet::from_iter(draft.channels().flat_map(|(_, it)| it.named()));
    patches.sort_by_key(|it| (!named.contains(it), draft.release(*it).map(|it| it.number)));
    let withdraw = |patch: PatchId| {
        draft.withdraw(patch, Statement::withdrawal(patch, owner, Draft::REISSUE_REASON)?);
        Ok(version_of(draft, patch))
    };
    patches.into_iter().take(WITHDRAWALS_MAX).map(withdraw).collect()
}

/// The channels whose live release a revocation has withdrawn, each with that release.
fn awaiting(ledger: &Ledger) -> Vec<(String, PatchId)> {
    awaiting_among(ledger, |it| it.live)
}

/// The same for the releases that are being rolled out.
fn awaiting_rollouts(ledger: &Ledger) -> Vec<(String, PatchId)> {
    awaiting_among(ledger, |it| it.next)
}

fn awaiting_among(
    ledger: &Ledger,
    release: fn(&ChannelState) -> Option<PatchId>,
) -> Vec<(String, PatchId)> {
    let lives = ledger.channels().filter_map(|(name, it)| Some((name.to_owned(), release(it)?)));
    let reason = |patch| ledger.withdrawal(patch).and_then(|it| it.reason_for(patch));
    lives.filter(|(_, patch)| reason(*patch) == Some(Draft::REISSUE_REASON)).collect()
}
