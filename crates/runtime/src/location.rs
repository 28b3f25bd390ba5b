//! Reading a manifest, or a channel and the manifests that it names, from a file or from the web.

use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_mirror::{Miss, Wanted, without_password};
use patchswarm_protocol::statements::Meaning;
use patchswarm_trust::{
    ChannelFile, Cohort, EarlierChannel, Followed, Hint, Ledger, LedgerError, Manifest, Memory,
    PatchId, PeerId, Relation, WebUrl,
};

use crate::files::{self, FileContext, SMALL_FILE_MAX};
use crate::paths::{as_url, is_url};
use crate::read_place::read_place_telling;
use crate::seeder_list::with_list;
use crate::web::{failure_at, on_the_web};
use crate::{Controls, Error, Tell};

/// Eight tries span about 5 s, so a player that is offline soon hears so. A server that asks for
/// more time gets up to a minute and a half.
const SIGNED_FILE: Wanted = Wanted {
    len_max: SMALL_FILE_MAX as usize,
    begins_right: |bytes| {
        Manifest::looks_like_file(bytes)
            || ChannelFile::looks_like_file(bytes)
            || Ledger::looks_like_file(bytes)
    },
    is_whole: |bytes| {
        Manifest::from_bytes(bytes).is_ok()
            || Ledger::from_copy(bytes).is_ok()
            || EarlierChannel::from_bytes(bytes).is_ok()
    },
    is_last: |_| false,
    tries: 8,
    within: Duration::from_secs(90),
};

/// On whose word a manifest or a channel is believed. Each carries its own key, so whoever serves one could
/// substitute another game.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Trust {
    /// A local file is its own pin, and every URL is refused.
    #[default]
    LocalFiles,
    /// The game's id, or a key of its owner.
    Pinned(PeerId),
    /// Whatever the URL gives.
    Source,
}

impl Trust {
    /// A pin counts for more than `trusts_source`.
    pub fn new(pin: Option<PeerId>, trusts_source: bool) -> Self {
        let unpinned = if trusts_source { Self::Source } else { Self::LocalFiles };
        pin.map_or(unpinned, Self::Pinned)
    }

    /// The pin, if there is one.
    pub fn pin(self) -> Option<PeerId> {
        if let Self::Pinned(pin) = self { Some(pin) } else { None }
    }

    /// Fails if nothing would show whose files lie at this path or URL.
    pub fn admits(self, location: &Path) -> Result<(), Error> {
        match as_url(location) {
            Some(url) if self == Self::LocalFiles => Err(Error::UnpinnedUrl(without_password(url))),
            _ => Ok(()),
        }
    }
}

impl From<Option<PeerId>> for Trust {
    fn from(pin: Option<PeerId>) -> Self {
        Self::new(pin, false)
    }
}

impl From<PeerId> for Trust {
    fn from(pin: PeerId) -> Self {
        Self::Pinned(pin)
    }
}

/// A manifest, and what was seen on the way to it.
#[derive(Clone, Debug)]
pub struct Loaded {
    /// Under the ledger and the statements that lay beside it, and with the list of seeders.
    pub manifest: Manifest,
    /// Where a redirect or a link led, for [`Options::found_at`](crate::Options::found_at).
    pub found_at: Option<PathBuf>,
}

/// The manifest remembers the place, for [`Options::new`](crate::Options::new).
impl From<Loaded> for Manifest {
    fn from(Loaded { manifest, found_at }: Loaded) -> Self {
        manifest.led_to(found_at.as_deref())
    }
}

/// A channel's file, and where it came from. The channel may have expired.
#[derive(Clone, Debug)]
pub struct ChannelCopy {
    /// The channel's name in the ledger, which is that of its file.
    pub name: String,
    /// The ledger, and the hints of where its manifests lie.
    pub file: ChannelFile,
    /// The path or URL that was given.
    pub location: PathBuf,
    /// Where a redirect led from there, unless that link holds for the channel alone.
    pub found_at: Option<PathBuf>,
    /// The release that the file itself named, if it has come [under](Self::under) a ledger that names another.
    pub stale_live: Option<PatchId>,
    /// The install for which it was read, if it was for one.
    pub cohort: Option<Cohort>,
}

/// Reads and checks manifests and channels. Every method blocks, and a fetch from the web ends in
/// [`Error::Stopped`] once the controls are stopped.
#[derive(Clone, Copy)]
pub struct Loader<'a> {
    trust: Trust,
    controls: &'a Controls,
    tell: Tell<'a>,
    memory: Option<&'a Memory>,
    cohort: Option<Cohort>,
    product_of: fn(&Manifest) -> Option<String>,
}

/// Reads and checks the manifest at a path or an `http://` or `https://` URL, as [`Loader::manifest`] does.
///
/// A manifest carries its own key, so whoever serves it could substitute another patch. A URL
/// therefore needs the game or its publisher to be `pinned`, or else [`Trust::Source`].
pub fn load_manifest(location: &Path, pinned: impl Into<Trust>) -> Result<Manifest, Error> {
    Loader::new(pinned, &Controls::default()).manifest(location).map(Manifest::from)
}

/// The same, but a fetch from the web ends in [`Error::Stopped`] once `controls` are stopped.
/// Meanwhile it will `tell` of itself with [`Report::Fetching`](crate::Report::Fetching), which must not block.
pub fn load_manifest_unless_stopped(
    location: &Path,
    pinned: impl Into<Trust>,
    controls: &Controls,
    tell: Tell,
) -> Result<Loaded, Error> {
    Loader::new(pinned, controls).telling(tell).manifest(location)
}

/// The manifest as it was published, whatever lies beside it. That is not enough to fetch or serve it.
pub fn load_manifest_as_published(
    location: &Path,
    pinned: impl Into<Trust>,
) -> Result<Manifest, Error> {
    let controls = Controls::default();
    let loader = Loader::new(pinned, &controls);
    let (loaded, _) = loader.alone(location)?;
    loader.check_pin(&loaded.manifest).map(|()| loaded.manifest)
}

/// Fails unless the pinned key or game, if there is one, speaks for this manifest.
///
/// A granted key's release no longer passes once the ledger has dropped it. The error then says why it was dropped.
pub fn check_pin(manifest: &Manifest, pin: Option<PeerId>) -> Result<(), Error> {
    let Some(pinned) = pin.filter(|it| !manifest.matches_pin(*it)) else { return Ok(()) };
    let (patch, signer) = (manifest.id(), manifest.publisher());
    let ledger = manifest.ledger().filter(|it| it.game().is_pinned_by(pinned));
    let is_stopped = ledger.and(manifest.memory()).is_some_and(|it| it.is_stopped(signer));
    Err(match ledger.and_then(|it| it.withdrawal(patch)?.reason_for(patch)) {
        Some(reason) => Error::Withdrawn(reason.into()),
        None if is_stopped => Error::StoppedKey(signer),
        None => Error::WrongPublisher { signer, pinned },
    })
}

/// The last name in a path, or in a URL's path.
pub fn file_name_of(location: &Path) -> String {
    match as_url(location).map(WebUrl::parse) {
        Some(url) => url.map(|url| url.file_name().into()).unwrap_or_default(),
        None => location.file_name().unwrap_or_default().to_string_lossy().into(),
    }
}

/// The path or URL to which a `hint` leads from the `channel`'s own.
pub fn resolve_hint(channel: &Path, hint: &str) -> PathBuf {
    match as_url(channel).map(WebUrl::parse) {
        _ if is_url(hint.as_ref()) => hint.into(),
        Some(Ok(url)) => url.beside(hint).to_string().into(),
        _ => channel.with_file_name(PathBuf::from_iter(hint.split('/'))),
    }
}

impl ChannelCopy {
    /// The game's ledger.
    pub fn ledger(&self) -> &Ledger {
        &self.file.ledger
    }

    /// The release that its reader is to have.
    pub fn live(&self) -> Result<PatchId, Error> {
        let missing = || refusal(&self.location, LedgerError::NoSuchChannel(self.name.clone()));
        let channel = self.ledger().channel(&self.name).ok_or_else(missing)?;
        let none = if channel.has_ended { Error::ChannelEnded } else { Error::NoRelease };
        channel.release_for(self.cohort).ok_or_else(|| none(shown(&self.location)))
    }

    /// The path or URL of the manifest of one of the game's releases.
    pub fn place_of(&self, patch: PatchId) -> PathBuf {
        let own = self.found_at.as_ref().unwrap_or(&self.location);
        resolve_hint(own, &Hint::locate(&self.file.hints, patch))
    }

    /// The same site and hints, with another state of the game.
    pub fn under(&self, ledger: &Ledger) -> Self {
        let file = ChannelFile { ledger: ledger.clone(), hints: self.file.hints.clone() };
        let live = |ledger: &Ledger| ledger.channel(&self.name)?.release_for(self.cohort);
        let own = self.stale_live.or(live(self.ledger()));
        Self { file, stale_live: own.filter(|own| Some(*own) != live(ledger)), ..self.clone() }
    }

    /// The channel by which a manifest came, under that manifest's ledger. A redirect is not remembered.
    pub fn of(manifest: &Manifest) -> Option<Self> {
        let Followed { name, location, hints, cohort, .. } = manifest.followed()?.clone();
        let file = ChannelFile { ledger: manifest.ledger()?.clone(), hints };
        Some(Self { name, file, location, found_at: None, stale_live: None, cohort })
    }
}

impl<'a> Loader<'a> {
    /// A loader that knows nothing of the game but its pin.
    pub fn new(trust: impl Into<Trust>, controls: &'a Controls) -> Self {
        let (trust, product_of) = (trust.into(), |_: &_| None);
        Self { trust, controls, tell: &drop, memory: None, cohort: None, product_of }
    }

    /// A channel then gives the release that is for this install, which need not be the live one.
    pub fn choosing_for(self, cohort: Option<Cohort>) -> Self {
        Self { cohort, ..self }
    }

    /// A slow fetch will `tell` of itself with [`Report::Fetching`](crate::Report::Fetching), which must not block.
    pub fn telling(self, tell: Tell<'a>) -> Self {
        Self { tell, ..self }
    }

    /// What is loaded comes under this memory, if it is of the same game. A channel whose file has an earlier
    /// ledger then goes by the remembered one.
    pub fn remembering(self, memory: impl Into<Option<&'a Memory>>) -> Self {
        Self { memory: memory.into(), ..self }
    }

    /// A release from before ledgers shows its game only by the product in its index, which `product_of` reads.
    pub fn reading_products(self, product_of: fn(&Manifest) -> Option<String>) -> Self {
        Self { product_of, ..self }
    }

    /// The manifest at this path or URL, or the live release of the channel there, which
    /// [remembers](Manifest::followed) the channel. It comes under the [ledger or statements](crate::statement_location)
    /// beside the manifest and beside the file to which that redirects or links, and with the list of seeders.
    pub fn manifest(&self, location: &Path) -> Result<Loaded, Error> {
        let (loaded, channel) = self.alone(location)?;
        let manifest = match channel {
            Some(channel) => with_list(location, self.controls, || self.live(&channel, &loaded)),
            None => with_list(location, self.controls, || self.bare(location, &loaded)),
        }?;
        Ok(Loaded { manifest, ..loaded })
    }

    /// The channel at this path or URL, and none of its releases.
    pub fn channel(&self, location: &Path) -> Result<ChannelCopy, Error> {
        let (bytes, found_at) = self.read(location)?;
        self.channel_from(&bytes, location, found_at)
    }

    /// The same, for a file that the caller has read.
    pub fn channel_from(
        &self,
        bytes: &[u8],
        location: &Path,
        found_at: Option<PathBuf>,
    ) -> Result<ChannelCopy, Error> {
        self.check_channel(bytes, location, found_at).map(|copy| self.remembered(copy))
    }

    /// One of the game's releases, found by this channel. It comes as that of [`Self::manifest`] does.
    pub fn release(&self, channel: &ChannelCopy, patch: PatchId) -> Result<Manifest, Error> {
        let loaded = self.release_alone(channel, patch)?;
        with_list(&channel.location, self.controls, || self.amended(&channel.location, &loaded))
    }

    /// The release that this channel names.
    pub fn live_release(&self, channel: &ChannelCopy) -> Result<Manifest, Error> {
        let loaded = self.live_alone(channel)?;
        with_list(&channel.location, self.controls, || self.live(channel, &loaded))
    }

    /// What lies at the direct URL that this ledger names, if it can be had. It confirms nothing.
    pub fn stored_ledger(&self, known: &Ledger) -> Option<Ledger> {
        let url = known.keys().store.as_ref()?.direct_ledger()?;
        let (bytes, _) = Self { trust: Trust::Source, ..*self }.read(url.as_ref()).ok()?;
        Ledger::from_copy(&bytes).ok()
    }

    /// The unchecked bytes of a manifest, a ledger or a channel of any format. Also returns the path or URL at
    /// which the file lay, if that is another.
    pub fn read(&self, location: &Path) -> Result<(Vec<u8>, Option<PathBuf>), Error> {
        self.trust.admits(location)?;
        let Some(url) = as_url(location) else {
            return Ok((files::read_small(location)?, behind_link(location)?));
        };
        let file = on_the_web(url, self.controls, self.tell, async |client, throttle| {
            client.get_fresh(url, &SIGNED_FILE, throttle).await.map_err(failure_at(url))
        })?;
        Ok((file.bytes, file.moved_to.map(PathBuf::from)))
    }

    /// Reads nothing beside the manifest. A bare one has yet to be checked against the pin.
    fn alone(&self, location: &Path) -> Result<(Loaded, Option<ChannelCopy>), Error> {
        let (bytes, found_at) = self.read(location)?;
        if !file_name_of(location).ends_with(ChannelFile::SUFFIX)
            && !ChannelFile::looks_like_file(&bytes)
        {
            let manifest = self.parse(&bytes, location)?;
            let manifest = self.memory.map_or(manifest.clone(), |it| manifest.with_memory(it));
            return Ok((Loaded { manifest, found_at }, None));
        }
        let mut latest = self.channel_from(&bytes, location, found_at)?;
        let mut live = self.live_alone(&latest);
        // A cache's copy may name no release, or one that is gone.
        let names_none = |it: &Error| matches!(it, Error::NoRelease(_) | Error::ChannelEnded(_));
        if live.as_ref().is_err_and(|it| is_missing(it) || names_none(it))
            && let Some(stored) =
                self.stored_ledger(latest.ledger()).filter(|it| it.follows(latest.ledger()))
        {
            latest = latest.under(&stored);
            live = self.live_alone(&latest);
        }
        let withdrawn = latest.stale_live.filter(|it| latest.ledger().withdrawal(*it).is_some());
        let loaded = match (live, withdrawn) {
            // That the site's release is withdrawn is the more useful answer.
            (Err(Error::OlderChannel(_)), Some(withdrawn)) => {
                self.release_alone(&latest, withdrawn)
            }
            (loaded, _) => loaded,
        };
        Ok((loaded?, Some(latest)))
    }

    fn live_alone(&self, channel: &ChannelCopy) -> Result<Loaded, Error> {
        let given = channel.live()?;
        let mut loaded = self.release_alone(channel, given);
        // A way back is only a cheaper way to the live release.
        let cohort = channel.cohort.map(|it| Cohort { holds: None, ..it });
        let direct = ChannelCopy { cohort, ..channel.clone() };
        if loaded.as_ref().is_err_and(|it| !matches!(it, Error::Stopped)) && direct.live()? != given
        {
            loaded = self.release_alone(&direct, direct.live()?);
        }
        loaded.map_err(|error| {
            // Only a later copy of the file can say where that release lies.
            match channel.stale_live.is_some() && is_missing(&error) {
                true => Error::OlderChannel(shown(&channel.location)),
                false => error,
            }
        })
    }

    /// The ledger beside a manifest may be later than the channel's file, and name another release.
    fn live(&self, channel: &ChannelCopy, loaded: &Loaded) -> Result<Manifest, Error> {
        let manifest = self.amended(&channel.location, loaded)?;
        let later = manifest.ledger().filter(|it| it.follows(channel.ledger()));
        let Some(later) = later.map(|ledger| channel.under(ledger)) else { return Ok(manifest) };
        let Some(live) = later.live().ok().filter(|live| *live != manifest.id()) else {
            return Ok(manifest);
        };
        let successor = self.remembering(manifest.memory()).release_alone(&later, live);
        match successor.and_then(|loaded| self.amended(&channel.location, &loaded)) {
            // The successor may still be on its way to the site. Whoever acts on this one is told that it is replaced.
            Err(error) if is_missing(&error) => Ok(manifest),
            successor => successor,
        }
    }

    /// The ledger beside a manifest may show that the pinned key or game speaks for it.
    fn bare(&self, location: &Path, loaded: &Loaded) -> Result<Manifest, Error> {
        let amended = self.amended(location, loaded);
        self.check_pin(amended.as_ref().unwrap_or(&loaded.manifest))?;
        let manifest = amended?;
        match manifest.ledger().and_then(|ledger| ledger.channel(&file_name_of(location))) {
            Some(_) => Err(Error::NotAChannel(shown(location))),
            None => Ok(manifest),
        }
    }

    fn check_pin(&self, manifest: &Manifest) -> Result<(), Error> {
        check_pin(manifest, self.trust.pin())
    }

    fn amended(&self, location: &Path, loaded: &Loaded) -> Result<Manifest, Error> {
        let mut manifest = loaded.manifest.clone();
        let given =
            manifest.followed().map_or_else(|| vec![location.into()], |it| it.manifest_at.clone());
        // A name such as `latest.manifest` often leads to the release's own folder.
        for beside in given.iter().chain(&loaded.found_at) {
            let reading = read_place_telling(beside, &manifest, self.controls, self.tell)?;
            if reading.meaning == Meaning::Foreign {
                tracing::warn!(
                    "ignoring a statement beside the manifest: it is damaged, or another patch's"
                );
            }
            manifest = reading.applied_to(&manifest);
        }
        Ok(manifest)
    }

    fn check_channel(
        &self,
        bytes: &[u8],
        location: &Path,
        found_at: Option<PathBuf>,
    ) -> Result<ChannelCopy, Error> {
        // A manifest never expires or goes on, so whoever could put one there could freeze players.
        if Manifest::looks_like_file(bytes) {
            return Err(Error::NotAChannel(shown(location)));
        }
        let file = ChannelFile::from_bytes(bytes).map_err(|reason| refusal(location, reason))?;
        let (name, ledger) = (file_name_of(location), &file.ledger);
        let is_stopped = |memory: &Memory| {
            memory.game().is_related_to(ledger.game())
                && memory.relation_of(ledger) == Relation::Foreign
        };
        if let Some(pinned) = self.trust.pin().filter(|pin| !ledger.game().is_pinned_by(*pin)) {
            return Err(Error::WrongPublisher { signer: ledger.game().owner(), pinned });
        } else if self.memory.is_some_and(is_stopped) {
            return Err(Error::StoppedKey(ledger.signer()));
        } else if ledger.channel(&name).is_none() {
            return Err(refusal(location, LedgerError::NoSuchChannel(name)));
        }
        // A web server shows no link, and a hint must mean the same with one as without.
        let found_at = found_at.filter(|it| is_url(it));
        self.past_a_signed_link(ChannelCopy {
            name,
            file,
            location: location.into(),
            found_at,
            stale_live: None,
            cohort: self.cohort,
        })
    }

    /// At a fork the site's side is loaded, since only that is sure to be there. The memory's side stays in force
    /// until an origin confirms the other.
    fn remembered(&self, copy: ChannelCopy) -> ChannelCopy {
        let is_later = |held: &&Ledger| copy.ledger().relation_to(held) == Relation::Earlier;
        let later = self.memory.and_then(Memory::ledger).filter(is_later);
        later.map(|held| copy.under(held)).unwrap_or(copy)
    }

    /// A redirect may lead to a link that holds for one file. The releases are then looked for beside the URL that
    /// was given, but only if the live manifest's leads to such a link too. A site that serves it itself may be one
    /// that the studio has left, and that misses withdrawals.
    fn past_a_signed_link(&self, copy: ChannelCopy) -> Result<ChannelCopy, Error> {
        let is_relative = |live: &PatchId| !is_url(Hint::locate(&copy.file.hints, *live).as_ref());
        let Some((link, live)) = copy.found_at.as_deref().zip(copy.live().ok().filter(is_relative))
        else {
            return Ok(copy);
        };
        let unredirected = ChannelCopy { found_at: None, ..copy.clone() };
        let own = unredirected.place_of(live);
        let is_for_one_file = || {
            Ok(self.locate(&copy.place_of(live))?.is_none()
                && self.locate(&own)?.is_some_and(|it| is_such_a_link(&own, &it, link)))
        };
        match is_for_one_file() {
            Ok(true) => Ok(unredirected),
            // Most redirects are no such links, and a manifest that is out of reach must not hide their channel.
            Err(Error::Fetch { .. }) if !adds_a_query(&copy.location, link) => Ok(copy),
            other => other.map(|_| copy),
        }
    }

    /// Where this URL leads. `None` if the file is refused or absent there.
    fn locate(&self, location: &Path) -> Result<Option<PathBuf>, Error> {
        let url = &location.to_string_lossy();
        let nothing = Wanted { len_max: 0, ..SIGNED_FILE };
        on_the_web(url, self.controls, self.tell, async |client, throttle| {
            match client.get_fresh(url, &nothing, throttle).await {
                Ok(file) => Ok(Some(file.moved_to.map_or_else(|| location.into(), PathBuf::from))),
                Err(error) if error.miss() == Miss::NoAnswer => Err(failure_at(url)(error)),
                Err(_) => Ok(None),
            }
        })
    }

    fn release_alone(&self, channel: &ChannelCopy, patch: PatchId) -> Result<Loaded, Error> {
        let (place, ledger) = (channel.place_of(patch), channel.ledger());
        // The ledger has the manifest's hash, which is as good as a pin.
        let (bytes, found_at) = Self { trust: Trust::Source, ..*self }.read(&place)?;
        let manifest = self.parse(&bytes, &place)?;
        if manifest.id() != patch {
            return Err(Error::OtherRelease(shown(&place)));
        }
        let held = self.memory.filter(|it| it.game().is_related_to(ledger.game()));
        let mut memory = held.cloned().unwrap_or_else(|| Memory::of(ledger));
        memory.take(ledger);
        let manifest = manifest.with_memory(&memory).with_ledger(ledger).0;
        if manifest.ledger().is_none() {
            return Err(Error::OtherGame(shown(&channel.location)));
        }
        let followed = Followed {
            name: channel.name.clone(),
            location: channel.location.clone(),
            hints: channel.file.hints.clone(),
            manifest_at: std::iter::once(place).chain(found_at).collect(),
            cohort: channel.cohort,
        };
        Ok(Loaded { manifest: manifest.following(followed), found_at: None })
    }

    fn parse(&self, bytes: &[u8], location: &Path) -> Result<Manifest, Error> {
        let manifest = Manifest::from_bytes(bytes)
            .map_err(|reason| Error::Manifest { path: shown(location), reason })?;
        let product = manifest.game().is_none().then(|| (self.product_of)(&manifest)).flatten();
        Ok(product.map(|product| manifest.of_product(&product)).unwrap_or(manifest))
    }
}

/// Whether a file is known not to be where it was looked for.
fn is_missing(error: &Error) -> bool {
    match error {
        Error::File { reason, .. } => reason.kind() == std::io::ErrorKind::NotFound,
        Error::Fetch { .. } => !error.is_an_outage(),
        _ => false,
    }
}

fn adds_a_query(from: &Path, to: &Path) -> bool {
    let query = |it| as_url(it).and_then(|it| it.split_once('?')).map(|it| it.1);
    query(to).is_some_and(|added| Some(added) != query(from))
}

/// Whether a redirect gives a token, in a query or in a path on the site of the channel's `link`. One that only
/// changes the scheme or the host does not.
fn is_such_a_link(from: &Path, to: &Path, link: &Path) -> bool {
    let site_and_path = |it| as_url(it).and_then(|it| it.split_once("://")?.1.split_once('/'));
    let [from_at, to_at, link_at] = [from, to, link].map(|it| site_and_path(it).unzip());
    adds_a_query(from, to) || (to_at.0 == link_at.0 && to_at.1 != from_at.1)
}

fn refusal(location: &Path, reason: LedgerError) -> Error {
    Error::Ledger { path: shown(location), reason }
}

fn shown(location: &Path) -> PathBuf {
    as_url(location).map_or_else(|| location.into(), |url| without_password(url).into())
}

/// Where a link leads, or one on the way, which may be pointed elsewhere while we run. One to a
/// pipe, such as `/dev/stdin`, leads nowhere.
fn behind_link(path: &Path) -> Result<Option<PathBuf>, Error> {
    let found = files::if_present(path.symlink_metadata()).to("read", path)?;
    match found.is_some_and(|it| it.is_symlink()) {
        true => files::if_present(path.canonicalize()).to("read", path),
        false if path.ancestors().any(Path::is_symlink) => Ok(path.canonicalize().ok()),
        false => Ok(None),
    }
}
