//! `promote`: making a release the live one of a channel in a folder.

mod advice;
mod hints;
mod in_a_store;
mod keys;

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_runtime::{file_name_of, files, is_url, unix_ms};
use patchswarm_trust::{
    ChannelFile, ChannelState, Draft, Hint, Identity, Ledger, Manifest, PatchId,
};
use patchswarm_update::Release;

pub use self::advice::Advice;
use self::hints::Past;
use self::keys::Renewer;
use crate::KeyError;
use crate::change::{self, Changed, Delivery, Heard, OriginOutcome, Request};
use crate::folders::{FolderList, Folders, LOCK_WAIT, Target, Wanted, Written};
use crate::given::{Channel, Given, Located, is_a_channels_name, shown};
use crate::guard::Guard;
use crate::paths::{ensure_local, folder_of};
use crate::placing::{self, Placing};
use crate::release::bases::UNLOCK_KEY;
use crate::subject::ensure_may_sign;
use crate::{Error, OutOfReach, roster, site};

/// The shortest and the longest validity of a channel. An expiry bounds a withdrawal only if it comes.
pub const VALID: std::ops::RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(366 * 86_400);
const VALID_AT_FIRST: Duration = Duration::from_secs(7 * 86_400);

/// What [`promote`] takes.
#[derive(Clone, Debug, Default)]
pub struct PromoteOptions {
    /// The path or URL of the release's manifest, or of a channel on which it is live.
    pub manifest: PathBuf,
    /// The file of the channel to change or begin.
    pub channel: PathBuf,
    /// The file of the key that signs.
    pub publisher_key: PathBuf,
    /// Replaces the game's renewal keys with this one, which is made if need be.
    pub renewal_key: Option<PathBuf>,
    /// The game's key until now, which hands over to `publisher_key` for good.
    /// [`revoke_derived_keys`](crate::revoke_derived_keys) ends the handover.
    pub previous_key: Option<PathBuf>,
    /// Another channel of the game, whose ledger is folded in.
    pub handovers_from: Option<PathBuf>,
    /// The manifest's URL. By default the channel has its path from the channel's folder.
    pub url: Option<String>,
    /// First copies the release into the channel's folder.
    pub copy: bool,
    /// For how long the channel holds. By default that stays as it was, or is seven days.
    pub valid: Option<Duration>,
    /// How many earlier releases the servers go on serving.
    pub earlier: usize,
    /// Says that the channel is the one of its name, though that was last promoted on another machine or in
    /// another folder.
    pub same_channel: bool,
    /// Goes on though a site is missing, and no origin is sure of the ledger.
    pub origins_down: bool,
    /// The settings of a game in a store, unless they are `./patchswarm.toml`.
    pub config: Option<PathBuf>,
    /// For such a game, how long an origin may take to fetch the release.
    pub wait: Duration,
    /// What the channel's players are meant to lose.
    pub losses: crate::named::Losses,
}

/// What [`promote`] has done.
#[derive(Debug)]
pub struct Promotion {
    /// The release, under the new ledger.
    pub release: Release,
    /// The new ledger.
    pub ledger: Ledger,
    /// The channel's name in it.
    pub channel: String,
    /// Where the channel's releases lie, the live one first, and then the other served ones and their bases.
    pub hints: Vec<Hint>,
    /// The renewal key's file, if that has been made.
    pub secret: Option<PathBuf>,
    /// The files that have been written.
    pub written: Written,
    /// The origins that do not go by the new ledger yet. Until none is left, the promotion is pending.
    pub pending: Vec<OriginOutcome>,
    /// What is left for the studio to do.
    pub advice: Vec<Advice>,
    /// Why some other copy of the ledger could not be written.
    pub failure: Option<Error>,
}

/// What a promotion has read, once it has the lock.
struct Promoter<'a> {
    options: &'a PromoteOptions,
    key: Identity,
    name: String,
    /// The channel from which the release comes.
    source: Option<Channel>,
    release: Release,
    /// The path or URL of the release's manifest.
    location: PathBuf,
    /// The folders that may hold the release's notes.
    outs: Vec<PathBuf>,
    /// A site that is not there, and may hold the release's withdrawal. It may be the channel's own.
    missing_site: Option<OutOfReach>,
    target: Target,
}

/// What one attempt at the change has come to.
struct Placed {
    past: Past,
    renewer: Renewer,
}

/// Makes a release the live one of a channel. Players and servers follow once they can read the channel's file.
pub fn promote(options: &PromoteOptions) -> Result<Promotion, Error> {
    let (promoter, mut folders) = match Promoter::open(options)? {
        ControlFlow::Continue(opened) => opened,
        ControlFlow::Break(in_a_store) => return Ok(in_a_store),
    };
    let manifest = promoter.release.manifest();
    let request = Request {
        origins: &manifest.terms().origins,
        ..Request::new(&promoter.key, Delivery::OnceUploaded)
    };
    let changed =
        change::change(&mut folders, &request, |draft, heard| promoter.edit(draft, heard))?;
    let pending = changed
        .unconfirmed()
        .filter_map(|origin| changed.receipts.iter().find(|it| it.origin == *origin));
    let pending = pending.cloned().collect();
    let Changed { value: Placed { past, renewer }, ledger, unpublished, .. } = changed;
    let release = Release::maybe_sealed(manifest.with_confirmed_ledger(&ledger).0, None)?;
    let channels = Vec::from_iter(folders.copies().filter_map(|it| it.channel().cloned()));
    let mut advice = advice::about_origins(&release, &past, &channels, &promoter.name);
    advice.extend(renewer.advice());
    if options.previous_key.is_some()
        && files::may_exist(&patchswarm_runtime::seeder_list_location(&options.channel))
    {
        advice.push(Advice::SignSeedersAgain);
    }
    advice::warn_of_a_key_on_the_site(&options.publisher_key, &folder_of(&options.channel));
    Ok(Promotion {
        release,
        ledger,
        channel: promoter.name,
        hints: promoter.target.hints.take(),
        secret: renewer.made,
        written: folders.into_written(),
        pending,
        advice,
        failure: unpublished,
    })
}

impl<'a> Promoter<'a> {
    /// Breaks with the outcome if the game has a named store, in which the whole promotion then takes place.
    fn open(options: &'a PromoteOptions) -> Result<ControlFlow<Promotion, (Self, Folders)>, Error> {
        options.check_paths()?;
        let key = files::read_key(&options.publisher_key)?;
        let previous = options.previous_key.as_deref().map(files::read_key).transpose()?;
        let list = options.lock_the_folders()?;
        // Nothing is read before this, since the release may be named by a channel that another command was writing.
        let given = Given::read(&options.manifest)?;
        let Located { manifest, location } = given.live()?;
        let release = Release::maybe_sealed(manifest.clone(), None)?;
        let old = read_target(&options.channel)?;
        let other = options.handovers_from.as_deref().map(Channel::read).transpose()?;
        let wanted = Wanted {
            keys: [&key].into_iter().chain(&previous).map(Identity::id).collect(),
            product: release.index().product.clone(),
            channels: old.iter().chain(given.channel()).chain(&other).cloned().collect(),
            releases: vec![Located { manifest, location: location.clone() }],
            at_any_cost: false,
        };
        if let Some(held) =
            wanted.channels.iter().map(|it| it.game().product()).find(|it| *it != wanted.product)
        {
            return Err(Error::OtherProduct { held: held.into(), offered: wanted.product });
        }
        let mut folders = Folders::open(list, wanted)?;
        folders.set_config(options.config.clone());
        if let Some(store) = folders.named_store()? {
            let (manifest, outs) = (release.manifest(), &folders.list().paths());
            let source =
                site::Source { manifest, location: &location, given: &options.manifest, outs };
            return in_a_store::promote(store, &release, &source, options, &key)
                .map(ControlFlow::Break);
        } else if let Some(previous) = &previous {
            if old.as_ref().is_some_and(|it| !it.game().has_owner(previous.id())) {
                return Err(Error::NoHandover(options.previous_key.clone().unwrap_or_default()));
            }
            keys::hand_over(&mut folders, previous, &key, &given, options)?;
        }
        if let Some(old) = old.filter(|it| {
            !it.game().is_related_to(folders.game()) && it.game().id() != folders.game().id()
        }) {
            return Err(match &options.previous_key {
                Some(path) => Error::NoHandover(path.clone()),
                None => Error::NotTheOwner {
                    path: options.publisher_key.clone(),
                    key: old.game().owner(),
                },
            });
        }
        let target = Target { path: options.channel.clone(), hints: Default::default() };
        folders.set_target(target.clone());
        ensure_may_sign(&folders.draft()?, &key, &options.publisher_key)?;
        let (name, source, outs) =
            (file_name_of(&options.channel), given.channel().cloned(), folders.list().paths());
        let missing_site = folders
            .missing_site_of(release.manifest())
            .filter(|_| !folders.target_site_serves(release.manifest().id()));
        let promoter =
            Self { options, key, name, source, release, location, outs, missing_site, target };
        Ok(ControlFlow::Continue((promoter, folders)))
    }

    fn edit(&self, draft: &mut Draft, heard: &Heard) -> Result<Placed, Error> {
        let (options, manifest, now_ms) = (self.options, self.release.manifest(), unix_ms());
        let site = placing::site_of(&folder_of(&options.channel))?;
        self.ensure_chosen_by_the_studio(draft)?;
        placing::ensure_stands(draft, manifest.id())?;
        if roster::names_a_revoked_key(draft, manifest) {
            return Err(Error::Key(KeyError::StoppedRelease(self.release.index().version.clone())));
        }
        let before = draft.channel(&self.name).cloned();
        if before.as_ref().and_then(|it| it.site).is_some_and(|it| it != site)
            && !options.same_channel
        {
            return Err(Error::CopiedChannel(options.channel.clone()));
        }
        if let Some(site) = &self.missing_site
            && !(heard.has_sure_origin() || options.origins_down)
        {
            return Err(Error::SiteLost(site.clone()));
        }
        let old = read_target(&options.channel)?;
        before.iter().try_for_each(|it| self.ensure_no_loss(draft, it, old.as_ref()))?;
        let past = Past::read(old.as_ref(), before.as_ref(), draft, manifest.id());
        let inherited = before.and_then(|it| it.valid_ms).map(Duration::from_millis);
        let valid = options
            .valid
            .or(inherited)
            .unwrap_or(VALID_AT_FIRST)
            .clamp(*VALID.start(), *VALID.end());
        let placing = Placing {
            earlier: options.earlier,
            valid: Some(valid),
            site: Some(site),
            // A second site's first file leaves the other site's servers what they serve.
            can_serve_too: &|patch| {
                (old.is_none() && options.same_channel) || past.can_be_served_with(patch, manifest)
            },
        };
        if self.key.id() == draft.game().owner() && draft.release(manifest.id()).is_none() {
            crate::derived::enter_new(draft, std::slice::from_ref(manifest), &self.outs)?;
        }
        placing::enter(draft, &self.release, now_ms);
        placing::put(draft, &self.name, manifest.id(), &placing, now_ms)?;
        if self.key.id() == draft.game().owner() {
            roster::take(draft, manifest);
        }
        let mut renewer = Renewer::choose(draft, options)?;
        // Whatever would keep the ledger from being signed must show before the release is published.
        draft.clone().sign(&self.key, now_ms)?;
        self.lay_out(draft, &past, old.as_ref())?;
        renewer.write_secret()?;
        Ok(Placed { past, renewer })
    }

    /// Compares the release with those of the channel's `state`, to which its `old` file leads.
    fn ensure_no_loss(
        &self,
        draft: &Draft,
        state: &ChannelState,
        old: Option<&Channel>,
    ) -> Result<(), Error> {
        let release = &self.opened(draft, self.release.manifest().clone())?;
        // A pre-load's key may be in a safe. What its channel had before the pre-load's base is then out of date.
        let bases = draft.releases().filter(|it| release.is_sealed_and_built_on(it.0));
        let base_turn = bases.map(|it| it.1.turn).max();
        let read = |patch| {
            let is_out_of_date = draft.release(patch).is_some_and(|it| Some(it.turn) < base_turn);
            let channel = old.or(self.source.as_ref()).filter(|_| !is_out_of_date);
            let Some(channel) = channel else { return Ok(None) };
            channel.release_if_there(patch)?.map(|it| self.opened(draft, it.manifest)).transpose()
        };
        Guard { read: &read, release, losses: &self.options.losses }.check(draft, state, None)
    }

    /// A sealed release stays so unless it has been unlocked, or its key is in one of the game's folders.
    fn opened(&self, draft: &Draft, manifest: Manifest) -> Result<Release, Error> {
        let mut release =
            Release::maybe_sealed(manifest.clone(), draft.unlock(manifest.id()).map(|it| it.key))?;
        for path in self.outs.iter().map(|it| it.join(UNLOCK_KEY)) {
            if release.is_sealed() && files::is_file(&path)? {
                release =
                    Release::maybe_sealed(manifest.clone(), Some(files::read_unlock_key(&path)?))?;
            }
        }
        Ok(release)
    }

    /// A release that comes from another channel must still be live there. One that a retired key has signed, or that
    /// such a key has put on that channel, may be a thief's.
    fn ensure_chosen_by_the_studio(&self, draft: &Draft) -> Result<(), Error> {
        let manifest = self.release.manifest();
        let is_kept = draft.release(manifest.id()).is_some();
        if !draft.game().has_owner(manifest.publisher()) && !is_kept {
            return Err(Error::NotThePublisher(self.options.publisher_key.clone()));
        }
        let Some(source) = &self.source else {
            let is_unproven =
                is_url(&self.location) && draft.is_stopped(manifest.publisher()) && !is_kept;
            return if is_unproven {
                Err(Error::RetiredSource(shown(&self.location)))
            } else {
                Ok(())
            };
        };
        match draft.channel(&source.name).and_then(|it| it.live) {
            Some(live) if live == manifest.id() => Ok(()),
            live if live.is_none() && draft.is_stopped(source.game().owner()) => {
                Err(Error::RetiredSource(shown(&source.location)))
            }
            _ if !draft.game().is_related_to(source.game()) => {
                Err(Error::NotThePublisher(self.options.publisher_key.clone()))
            }
            _ => Err(Error::OldCopy(shown(&source.location))),
        }
    }

    /// Copies the release or checks that it is in its place, and sets the hints that lead to it.
    fn lay_out(&self, draft: &Draft, past: &Past, old: Option<&Channel>) -> Result<(), Error> {
        let (options, manifest) = (self.options, self.release.manifest());
        let location = match &options.url {
            _ if options.copy => {
                let is_sealed = self.release.is_sealed() && draft.unlock(manifest.id()).is_none();
                let from = site::Source {
                    manifest,
                    location: &self.location,
                    given: &options.manifest,
                    outs: &self.outs,
                };
                site::copy(&from, &folder_of(&options.channel), is_sealed)?;
                Hint::default_location(manifest.id())
            }
            Some(url) => url.clone(),
            None => hints::hint_for(&self.location, &options.channel, old)?,
        };
        let state = draft.channel(&self.name).expect("the release has been put on it");
        let mut hints = vec![Hint { patch: manifest.id(), location }];
        hints.extend(past.still_listed(&self.release, state, &options.channel));
        // The release's bases may have been only on the channel from which it comes.
        let from = self
            .source
            .as_ref()
            .map(|it| (it, Past::read(Some(it), it.state().ok().as_ref(), draft, manifest.id())));
        if let Some((source, theirs)) = &from {
            theirs.add_bases(&mut hints, &self.release, source, &options.channel)?;
        }
        hints.truncate(patchswarm_trust::LISTED_MAX);
        if !options.copy {
            let pasts = || [past].into_iter().chain(from.iter().map(|it| &it.1));
            let manifest_of = |patch: PatchId| pasts().find_map(|it| it.manifest(patch).cloned());
            site::check_objects(&options.channel, &hints, manifest, &manifest_of, &self.location)?;
        }
        if hints.iter().any(|it| hints::may_hold_a_secret(&it.location)) {
            tracing::warn!(
                "whoever can read this channel can read the login or the query in its URLs"
            );
        }
        self.target.hints.replace(hints);
        Ok(())
    }
}

impl PromoteOptions {
    fn check_paths(&self) -> Result<(), Error> {
        let keys = [&self.renewal_key, &self.previous_key].into_iter().flatten();
        [&self.channel, &self.publisher_key]
            .into_iter()
            .chain(keys)
            .try_for_each(|it| ensure_local(it))?;
        // A channel that exists cannot change the name that launchers have.
        if !is_a_channels_name(&self.channel) {
            let failure = Error::NoSuffix(self.channel.clone());
            if !files::exists(&self.channel)? {
                return Err(failure);
            }
            tracing::warn!("{failure}");
        }
        Ok(ChannelFile::check_name(&file_name_of(&self.channel))?)
    }

    fn lock_the_folders(&self) -> Result<FolderList, Error> {
        let keys = Vec::from_iter(
            [&self.publisher_key].into_iter().chain(&self.previous_key).map(PathBuf::as_path),
        );
        let named = [&self.channel, &self.manifest].into_iter().chain(&self.handovers_from);
        let mut list = FolderList::find(&keys, &Vec::from_iter(named.map(PathBuf::as_path)))?;
        list.add_site(&folder_of(&self.channel))?;
        list.lock(LOCK_WAIT).map_or(Ok(list), |it| Err(Error::FolderInUse(it)))
    }
}

fn read_target(channel: &Path) -> Result<Option<Channel>, Error> {
    files::exists(channel)?.then(|| Channel::read(channel)).transpose()
}
