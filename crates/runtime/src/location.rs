//! Reading a manifest, or a channel and the manifests that it names, from a file or from the web.

use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_mirror::{Miss, Wanted, without_password};
use patchswarm_protocol::statements::{Meaning, Reading};
use patchswarm_trust::{Channel, ChannelError, Listed, Manifest, PeerId, Via, WebUrl};

use crate::files::{self, FileContext, SMALL_FILE_MAX};
use crate::paths::{as_url, is_url};
use crate::read_place::read_place_telling;
use crate::seeder_list::with_list;
use crate::web::{failure_at, on_the_web};
use crate::{Controls, Error, Tell};

/// Eight tries span about 5 s, so a player that is offline soon hears so. A server that asks for
/// more time gets up to a minute and a half.
const MANIFEST_OR_CHANNEL: Wanted = Wanted {
    len_max: SMALL_FILE_MAX as usize,
    begins_right: |bytes| Manifest::looks_like_file(bytes) || Channel::looks_like_file(bytes),
    is_whole: |bytes| Manifest::from_bytes(bytes).is_ok() || Channel::from_bytes(bytes).is_ok(),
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
    /// Under the statements that lay beside it, and with the list of seeders.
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

/// A channel, and where it came from. It may have expired.
#[derive(Clone, Debug)]
pub struct LoadedChannel {
    /// Its name is that of its file.
    pub channel: Channel,
    /// The path or URL that was given.
    pub location: PathBuf,
    /// Where a redirect led from there, unless that link holds for the channel alone.
    pub found_at: Option<PathBuf>,
}

/// Reads and checks the manifest at a path or an `http://` or `https://` URL, blocking meanwhile.
/// If the publisher's [statement](crate::statement_location) lies beside it, or beside the file to which
/// it redirects or links, that is applied. A channel there gives its live release, which
/// [remembers](Manifest::via) the channel.
///
/// A manifest carries its own key, so whoever serves it could substitute another patch. Over plain
/// HTTP that is anyone on the path, and so there the publisher must be `pinned`.
pub fn load_manifest(location: &Path, pinned: impl Into<Trust>) -> Result<Manifest, Error> {
    load_manifest_unless_stopped(location, pinned, &Controls::default(), &drop).map(Manifest::from)
}

/// The same, but a fetch from the web ends in [`Error::Stopped`] once `controls` are stopped.
/// Meanwhile it will `tell` of itself with [`Report::Fetching`], which must not block.
pub fn load_manifest_unless_stopped(
    location: &Path,
    pinned: impl Into<Trust>,
    controls: &Controls,
    tell: Tell,
) -> Result<Loaded, Error> {
    with_statements(load_alone(location, pinned.into(), controls, tell)?, location, controls, tell)
}

fn with_statements(
    loaded: Loaded,
    location: &Path,
    controls: &Controls,
    tell: Tell,
) -> Result<Loaded, Error> {
    let manifest =
        with_list(location, controls, || amended(loaded.clone(), location, controls, tell))?;
    Ok(Loaded { manifest, ..loaded })
}

fn amended(
    Loaded { mut manifest, found_at }: Loaded,
    location: &Path,
    controls: &Controls,
    tell: Tell,
) -> Result<Manifest, Error> {
    let given = manifest.via().map_or_else(|| vec![location.into()], |via| via.manifest_at.clone());
    // A name such as `latest.manifest` often leads to the release's own folder.
    for beside in given.iter().chain(&found_at) {
        let Reading { statements, meaning } =
            read_place_telling(beside, &manifest, controls, tell)?;
        if meaning == Meaning::Foreign {
            tracing::warn!(
                "ignoring a statement beside the manifest: it is damaged, or another patch's"
            );
        }
        manifest = manifest.amended_by_any(&statements);
    }
    Ok(manifest)
}

/// The manifest as it was published, whatever lies beside it. That is not enough to fetch or serve it.
pub fn load_manifest_as_published(
    location: &Path,
    pinned: impl Into<Trust>,
) -> Result<Manifest, Error> {
    load_alone(location, pinned.into(), &Controls::default(), &drop).map(|it| it.manifest)
}

/// Reads and checks a channel as [`load_manifest`] would, and none of its releases.
pub fn load_channel(
    location: &Path,
    pinned: Option<PeerId>,
    controls: &Controls,
) -> Result<LoadedChannel, Error> {
    let (bytes, found_at) = read(location, pinned.is_some(), controls, &drop)?;
    LoadedChannel::check(&bytes, location, found_at, pinned)?.past_a_signed_link(controls, &drop)
}

/// The last name in a path, or in a URL's path.
pub fn file_name_of(location: &Path) -> String {
    match as_url(location).map(WebUrl::parse) {
        Some(url) => url.map(|url| url.file_name().into()).unwrap_or_default(),
        None => location.file_name().unwrap_or_default().to_string_lossy().into(),
    }
}

impl LoadedChannel {
    fn check(
        bytes: &[u8],
        location: &Path,
        found_at: Option<PathBuf>,
        pinned: Option<PeerId>,
    ) -> Result<Self, Error> {
        let channel = Channel::from_bytes(bytes).map_err(|reason| refusal(location, reason))?;
        if let Some(pinned) = pinned.filter(|&pinned| !channel.has_key(pinned)) {
            return Err(Error::WrongPublisher { signer: channel.publisher(), pinned });
        } else if channel.grant().name != file_name_of(location) {
            return Err(refusal(location, ChannelError::Misplaced(channel.grant().name.clone())));
        }
        // A web server shows no link, and a place must mean the same with one as without.
        Ok(Self { channel, location: location.into(), found_at: found_at.filter(|it| is_url(it)) })
    }

    /// A redirect may lead to a link that holds for one file. The releases are then looked for beside the URL that
    /// was given, but only if the live manifest's leads to such a link too. A site that serves it itself may be one
    /// that the studio has left, and that misses withdrawals.
    fn past_a_signed_link(self, controls: &Controls, tell: Tell) -> Result<Self, Error> {
        let live = self.channel.live();
        let Some(link) = self.found_at.as_deref().filter(|_| !is_url(live.place.as_ref())) else {
            return Ok(self);
        };
        let unredirected = Self { found_at: None, ..self.clone() };
        let own = unredirected.place_of(live);
        let is_for_one_file = || {
            Ok(locate(&self.place_of(live), controls, tell)?.is_none()
                && locate(&own, controls, tell)?.is_some_and(|it| is_such_a_link(&own, &it, link)))
        };
        match is_for_one_file() {
            Ok(true) => Ok(unredirected),
            // Most redirects are no such links, and a manifest that is out of reach must not hide their channel.
            Err(Error::Fetch { .. }) if !adds_a_query(&self.location, link) => Ok(self),
            other => other.map(|_| self),
        }
    }

    /// The path or URL of one of its releases' manifests.
    pub fn place_of(&self, Listed { place, .. }: &Listed) -> PathBuf {
        let own = self.found_at.as_ref().unwrap_or(&self.location);
        match as_url(own).map(WebUrl::parse) {
            _ if is_url(place.as_ref()) => place.into(),
            Some(Ok(url)) => url.beside(place).to_string().into(),
            _ => own.with_file_name(PathBuf::from_iter(place.split('/'))),
        }
    }

    /// That release's manifest, under the statements beside it.
    pub fn load(&self, listed: &Listed, controls: &Controls) -> Result<Manifest, Error> {
        let loaded = self.load_alone(listed, controls, &drop)?;
        with_statements(loaded, &self.location, controls, &drop).map(|it| it.manifest)
    }

    fn load_alone(
        &self,
        listed: &Listed,
        controls: &Controls,
        tell: Tell,
    ) -> Result<Loaded, Error> {
        let place = self.place_of(listed);
        // The channel has its hash, which is as good as a pin.
        let (bytes, found_at) = read(&place, true, controls, tell)?;
        let manifest = parse(&bytes, &place)?;
        if manifest.id() != listed.patch {
            return Err(refusal(&place, ChannelError::OtherRelease));
        }
        let manifest_at = std::iter::once(place).chain(found_at).collect();
        let via =
            Via { channel: self.channel.clone(), location: self.location.clone(), manifest_at };
        Ok(Loaded { manifest: manifest.found_via(via), found_at: None })
    }
}

fn load_alone(
    location: &Path,
    trust: Trust,
    controls: &Controls,
    tell: Tell,
) -> Result<Loaded, Error> {
    let pinned = trust.pin();
    let (bytes, found_at) = read(location, trust != Trust::LocalFiles, controls, tell)?;
    let is_named_so = file_name_of(location).ends_with(Channel::SUFFIX);
    if is_named_so && Manifest::looks_like_file(&bytes) {
        // It has no serial and no expiry, so whoever could put one there could freeze players.
        return Err(refusal(location, ChannelError::NotAChannel));
    } else if is_named_so || Channel::looks_like_file(&bytes) {
        let loaded = LoadedChannel::check(&bytes, location, found_at, pinned)?
            .past_a_signed_link(controls, tell)?;
        return loaded.load_alone(loaded.channel.live(), controls, tell);
    }
    let manifest = parse(&bytes, location)?;
    match pinned.filter(|&pinned| pinned != manifest.publisher()) {
        Some(pinned) => Err(Error::WrongPublisher { signer: manifest.publisher(), pinned }),
        None => Ok(Loaded { manifest, found_at }),
    }
}

/// Where this URL leads. `None` if the file is refused or absent there.
fn locate(location: &Path, controls: &Controls, tell: Tell) -> Result<Option<PathBuf>, Error> {
    let url = &location.to_string_lossy();
    let nothing = Wanted { len_max: 0, ..MANIFEST_OR_CHANNEL };
    on_the_web(url, controls, tell, async |client, throttle| {
        match client.get_fresh(url, &nothing, throttle).await {
            Ok(file) => Ok(Some(file.moved_to.map_or_else(|| location.into(), PathBuf::from))),
            Err(error) if error.miss() == Miss::NoAnswer => Err(failure_at(url)(error)),
            Err(_) => Ok(None),
        }
    })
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

fn parse(bytes: &[u8], location: &Path) -> Result<Manifest, Error> {
    Manifest::from_bytes(bytes).map_err(|reason| Error::Manifest { path: shown(location), reason })
}

fn refusal(location: &Path, reason: ChannelError) -> Error {
    Error::Channel { path: shown(location), reason }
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

/// Also returns the path or URL at which the file lay, if that is another.
fn read(
    location: &Path,
    is_pinned: bool,
    controls: &Controls,
    tell: Tell,
) -> Result<(Vec<u8>, Option<PathBuf>), Error> {
    let Some(url) = as_url(location) else {
        return Ok((files::read_small(location)?, behind_link(location)?));
    };
    if !is_pinned {
        return Err(Error::UnpinnedUrl(without_password(url)));
    }
    let file = on_the_web(url, controls, tell, async |client, throttle| {
        client.get_fresh(url, &MANIFEST_OR_CHANNEL, throttle).await.map_err(failure_at(url))
    })?;
    Ok((file.bytes, file.moved_to.map(PathBuf::from)))
}
