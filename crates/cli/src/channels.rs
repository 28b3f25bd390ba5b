//! `patchswarm promote` and `patchswarm renew`: writing a channel.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use clap::Args;
use patchswarm_runtime::files::{self, FileContext, Lock, Readers};
use patchswarm_runtime::{
    Controls, Error, LoadedChannel, file_name_of, is_url, load_channel, load_manifest, unix_ms,
    without_password,
};
use patchswarm_trust::{
    Channel, ChannelGrant, Identity, Lineage, Listed, Manifest, PeerId, UrlError, Via, WebUrl,
};
use patchswarm_update::Release;

use crate::failure::Failure;
use crate::screen::print;
use crate::site;
use crate::statement_files::amended_in;

/// Another command holds the channel's folder for as long as it reads the channel's releases.
const TURN_WAIT_MAX: Duration = Duration::from_secs(120);
const TURN_LOOK_EVERY: Duration = Duration::from_millis(20);

/// How many releases stay listed whose manifests cannot be read.
const UNREAD_MAX: usize = 64;

/// An expiry bounds a withdrawal only if it comes.
const VALID: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(366 * 86_400));
const VALID_AT_FIRST: Duration = Duration::from_secs(7 * 86_400);

#[derive(Debug, Args)]
pub(crate) struct PromoteArgs {
    /// The manifest of the release that is to be live, or a channel on which it is live
    manifest: PathBuf,
    /// The channel's file, such as www/live.channel; it must keep its name on the web server
    #[arg(long, value_name = "FILE")]
    channel: PathBuf,
    /// The publisher.key that signs the channel
    #[arg(long, value_name = "FILE")]
    publisher_key: PathBuf,
    /// The manifest's URL [default: its path from the channel's folder]
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    url: Option<String>,
    // Gains an upload in the right order, with nothing to lay out. Off because a release that lies on the
    // web server already would take its disk twice. Turn it on when the manifest is still in `release`'s
    // --out. See journal/a-studios-month.md.
    /// First copy the release into the channel's folder, where all releases share their objects
    #[arg(long, conflicts_with = "url")]
    copy: bool,
    /// How long the channel holds, from now and from each renewal [default: the same as before, or 7d]
    #[arg(long, value_name = "TIME", value_parser = parse_valid)]
    valid: Option<Duration>,
    /// How many earlier releases the servers that follow the channel keep serving
    #[arg(long, value_name = "N", default_value_t = 2)]
    earlier: usize,
    /// The key that may renew the channel, which is made if need be [default: the same as before, or
    /// renewal.key beside the publisher's key]
    #[arg(long, value_name = "FILE")]
    renewal_key: Option<PathBuf>,
    /// The publisher's key until now, which hands over to --publisher-key for good
    #[arg(long, value_name = "FILE")]
    previous_key: Option<PathBuf>,
    /// Take the publisher's changes of key from this other channel of the game
    #[arg(long, value_name = "CHANNEL")]
    handovers_from: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub(crate) struct RenewArgs {
    /// The channel's file
    channel: PathBuf,
    /// The renewal.key that `promote` wrote
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

pub(crate) fn promote(args: &PromoteArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let publisher = files::read_key(&args.publisher_key)?;
    // Over plain HTTP the key must be pinned. Elsewhere a rollback may be to an earlier key's release.
    let pinned = is_url(&args.manifest).then(|| publisher.id());
    let manifest = match load_manifest(&args.manifest, None) {
        Err(Error::UnpinnedUrl(_)) => load_manifest(&args.manifest, pinned)?,
        loaded => loaded?,
    };
    // What `withdraw` wrote may not have been uploaded yet.
    let keys = args.publisher_key.with_file_name("");
    if let Some(reason) = withdrawal(&manifest, &keys) {
        return Err(Error::Withdrawn(reason).into());
    }
    let release = Release::maybe_sealed(manifest.clone(), None)?;
    let (product, number) = (&release.index().product, release.index().number);

    files::create_folder(&folder_of(&args.channel)?)?;
    let _turn = take_turn(&args.channel)?;
    let is_there = files::if_present(args.channel.metadata()).to("read", &args.channel)?.is_some();
    let old =
        is_there.then(|| load_channel(&args.channel, None, &Controls::default())).transpose()?;
    let before = old.as_ref().map(|it| it.channel.grant());
    if let Some(other) = before.map(|it| &it.product).filter(|it| *it != product) {
        return Err(Failure::OtherChannel { held: other.clone(), offered: product.clone() });
    }
    let lineage = args.lineage(old.as_ref().map(|it| &it.channel), product, &publisher)?;
    let is_ours = |signer: &PeerId| lineage.keys().any(|key| key == *signer);
    if ![manifest.publisher(), manifest.signer()].iter().all(is_ours) {
        return Err(Failure::NotThePublisher(args.publisher_key.clone()));
    }
    let live = Listed { patch: manifest.id(), place: args.place(&manifest)?, is_served: true };
    let earlier =
        old.as_ref().map_or(Vec::new(), |it| still_needed(it, &release, args.earlier, &keys));
    let mut releases = [vec![live], earlier].concat();
    // Its bases may have been only on the channel from which it comes.
    if let Some(Via { channel, location, .. }) = manifest.via().cloned() {
        let from = LoadedChannel { channel, location, found_at: None };
        for base in still_needed(&from, &release, 0, &keys) {
            if releases.iter().all(|it| it.patch != base.patch) {
                releases.push(Listed { place: args.way_to(&from.place_of(&base))?, ..base });
            }
        }
    }
    let (renewer, new_key) = args.renewer(before)?;
    let valid = args.valid.or(before.map(|it| Duration::from_millis(it.valid_ms)));
    let grant = ChannelGrant {
        product: product.clone(),
        name: file_name_of(&args.channel),
        serial: (old.as_ref())
            .map_or(Ok(unix_ms()), |it| it.channel.serial_after(&lineage, unix_ms()))
            .map_err(|reason| Failure::Channel { path: args.channel.clone(), reason })?,
        highest_number: before.map_or(0, |it| it.highest_number).max(number),
        releases,
        renewer,
        valid_ms: valid.unwrap_or(VALID_AT_FIRST).as_millis() as u64,
    };
    let channel = Channel::sign(lineage, grant, &publisher, unix_ms());
    let channel =
        channel.map_err(|reason| Failure::Channel { path: args.channel.clone(), reason })?;
    if let Some((path, key)) = new_key {
        files::write_new(&path, key.to_text().as_bytes(), Readers::OwnerOnly)?;
        print(format_args!("secret     {}", path.display()));
    }
    write(&args.channel, &channel)?;
    print(format_args!("live       {} ({})", manifest.id(), release.index().version));
    print(format_args!("at         {}", without_password(&channel.live().place)));
    for Listed { place, is_served, .. } in &channel.grant().releases[1..] {
        let label = if *is_served { "earlier   " } else { "base      " };
        print(format_args!("{label} {}", without_password(place)));
    }
    print(format_args!("publisher  {}", channel.publisher()));
    let written = LoadedChannel { channel, location: args.channel.clone(), found_at: None };
    site::warn_of_missing_objects(&written, &manifest);
    Ok(())
}

pub(crate) fn renew(RenewArgs { channel: path, key }: &RenewArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let (renewer, _turn) = (files::read_key(key)?, take_turn(path)?);
    let old = load_channel(path, None, &Controls::default())?;
    let renewed = |now_ms| {
        let channel = old.channel.renewed(&renewer, now_ms);
        channel.map_err(|reason| Failure::Channel { path: key.clone(), reason })
    };
    renewed(0)?;
    // A renewal is a yes. The release may well lie on another machine, which is no reason to give none.
    match old.load(old.channel.live(), &Controls::default()) {
        Ok(live) if live.withdrawal().is_some() => {
            return Err(Failure::LiveIsWithdrawn(path.clone()));
        }
        Ok(_) => {}
        Err(damaged @ Error::Statement { .. }) => return Err(damaged.into()),
        Err(error) => tracing::warn!(%error, "cannot tell whether the live release is withdrawn"),
    }
    write(path, &renewed(unix_ms())?)
}

impl PromoteArgs {
    /// The publisher's keys, ending in the one that is to sign.
    fn lineage(
        &self,
        old: Option<&Channel>,
        product: &str,
        publisher: &Identity,
    ) -> Result<Lineage, Failure> {
        let load = |path: &PathBuf| load_channel(path, None, &Controls::default());
        let other = self.handovers_from.as_ref().map(load).transpose()?.map(|it| it.channel);
        let previous = self.previous_key.as_deref().map(files::read_key).transpose()?;
        let first = || Lineage::new(previous.as_ref().unwrap_or(publisher).id());
        let mut lineage = other.as_ref().or(old).map_or_else(first, |it| it.lineage().clone());
        if let Some(held) = other.map(|it| it.grant().product.clone()).filter(|it| it != product) {
            return Err(Failure::OtherChannel { held, offered: product.into() });
        }
        let is_due = |it: &Identity| it.id() == lineage.present() && it.id() != publisher.id();
        if let Some(previous) = previous.filter(is_due) {
            lineage.hand_over(product, &previous, publisher.id());
        }
        let lost = old.map(Channel::publisher).filter(|old| lineage.keys().all(|key| key != *old));
        match lost.or(Some(lineage.present()).filter(|&key| key != publisher.id())) {
            Some(key) => Err(Failure::NotTheChannelsKey { path: self.publisher_key.clone(), key }),
            None => Ok(lineage),
        }
    }

    /// Where the channel is to say that the manifest is. With `--copy`, this puts it there.
    fn place(&self, manifest: &Manifest) -> Result<String, Failure> {
        if self.copy {
            return self.way_to(&site::copy(&self.manifest, manifest, &self.channel)?);
        }
        let path = manifest.via().map_or(&self.manifest, |via| &via.manifest_at[0]);
        self.url.clone().map_or_else(|| self.way_to(path), Ok)
    }

    fn way_to(&self, path: &Path) -> Result<String, Failure> {
        let place = match is_url(path) {
            true => path.to_str().map(String::from),
            false => path_from(&folder_of(&self.channel)?, path)?,
        };
        if place.as_ref().is_some_and(|it| it.starts_with("../")) {
            tracing::warn!(
                "the release lies outside the channel's folder; lay them out in the same way on the \
                 web server, or give --url"
            );
        }
        place.ok_or_else(|| Failure::NoPathFromChannel(path.into()))
    }

    /// Also gives the key and its path if that is yet to be written.
    fn renewer(
        &self,
        before: Option<&ChannelGrant>,
    ) -> Result<(PeerId, Option<(PathBuf, Identity)>), Error> {
        let path = match (&self.renewal_key, before) {
            (Some(path), _) => path.clone(),
            (None, Some(before)) => return Ok((before.renewer, None)),
            (None, None) => self.publisher_key.with_file_name("renewal.key"),
        };
        match files::read_key(&path) {
            Err(Error::NoKeyOrTicketFile(_)) => {
                let key = Identity::generate(&mut rand::rng());
                Ok((key.id(), Some((path, key))))
            }
            key => Ok((key?.id(), None)),
        }
    }
}

/// The reason, if a withdrawal lies beside the manifest or in this folder of keys. A damaged file there
/// may be another release's, and must not hold up a rollback.
fn withdrawal(manifest: &Manifest, keys: &Path) -> Option<String> {
    amended_in(keys, manifest).as_ref().unwrap_or(manifest).withdrawal().map(String::from)
}

/// The old channel's releases that stay listed: the last few that are not withdrawn, to be served, and
/// the first to have had each of their objects, since its folder may hold the only copy.
fn still_needed(
    old: &LoadedChannel,
    live: &Release,
    served_max: usize,
    keys: &Path,
) -> Vec<Listed> {
    let objects = |it: &Manifest| {
        Vec::from_iter((0..it.layout().generations()).filter_map(|at| Some(it.object(at)?.hash)))
    };
    let (own, live) = ((live.index().number, live.manifest().id()), live.manifest());
    let mut used = objects(live);
    let mut first_in = BTreeMap::from_iter(used.iter().map(|&object| (object, own)));
    let (mut served, mut unread) = (BTreeSet::new(), Vec::new());
    let earlier = || old.channel.grant().releases.iter().filter(|it| it.patch != live.id());
    for listed in earlier() {
        let release = match old.load(listed, &Controls::default()) {
            Err(error @ Error::Channel { .. }) => {
                tracing::warn!(%error, "an earlier release has been overwritten, and is no longer listed");
                continue;
            }
            loaded => loaded.ok().and_then(|it| Release::maybe_sealed(it, None).ok()),
        };
        let is_withdrawn =
            release.as_ref().is_some_and(|it| withdrawal(it.manifest(), keys).is_some());
        let is_served = listed.is_served && !is_withdrawn && served.len() < served_max;
        served.extend(is_served.then_some(listed.patch));
        let Some(release) = release else {
            unread.push(listed.patch);
            continue;
        };
        for object in objects(release.manifest()) {
            let own = (release.index().number, listed.patch);
            first_in.entry(object).and_modify(|first| *first = own.min(*first)).or_insert(own);
            used.extend(is_served.then_some(object));
        }
    }
    let mut bases = BTreeSet::from_iter(used.iter().filter_map(|it| Some(first_in.get(it)?.1)));
    // One that cannot be read from here may be a base all the same.
    bases.extend(unread.into_iter().take(UNREAD_MAX));
    let marked = earlier().map(|it| Listed { is_served: served.contains(&it.patch), ..it.clone() });
    marked.filter(|it| it.is_served || bases.contains(&it.patch)).collect()
}

/// The way from a folder to a file, with `/` between the names. It goes through the links that were
/// named, as a web server would, unless that leads to another file.
fn path_from(folder: &Path, file: &Path) -> Result<Option<String>, Error> {
    let real = |path: &Path| path.canonicalize().to("read", path);
    let named = |path: &Path| std::path::absolute(path).to("find", path);
    let between = |folder: PathBuf, file: PathBuf| {
        let shared = folder.components().zip(file.components()).take_while(|(a, b)| a == b).count();
        let up = folder.components().skip(shared).map(|_| Some(".."));
        let down = file.components().skip(shared).map(|it| match it {
            Component::Normal(name) => name.to_str(),
            _ => None,
        });
        Some(up.chain(down).collect::<Option<Vec<_>>>()?.join("/"))
    };
    let leads_there = |way: &String| real(&folder.join(way)).ok() == real(file).ok();
    let by_name = between(named(folder)?, named(file)?).filter(leads_there);
    Ok(by_name.or(between(real(folder)?, real(file)?)))
}

/// Waits for any other command that writes a channel there, since each builds on what the last wrote.
fn take_turn(channel: &Path) -> Result<Lock, Failure> {
    let (folder, began) = (folder_of(&behind_links(channel))?, Instant::now());
    loop {
        match Lock::on_folder(&folder)? {
            Some(lock) => return Ok(lock),
            None if began.elapsed() < TURN_WAIT_MAX => sleep(TURN_LOOK_EVERY),
            None => return Err(Failure::ChannelInUse(folder)),
        }
    }
}

fn folder_of(channel: &Path) -> Result<PathBuf, Failure> {
    match channel.parent().filter(|it| !it.as_os_str().is_empty()) {
        _ if is_url(channel) => Err(Failure::ChannelOnTheWeb),
        folder => Ok(folder.unwrap_or(".".as_ref()).into()),
    }
}

/// A web server may read the file to which a link leads.
fn behind_links(channel: &Path) -> PathBuf {
    channel.canonicalize().unwrap_or_else(|_| channel.into())
}

fn write(path: &Path, channel: &Channel) -> Result<(), Failure> {
    files::write_durably(behind_links(path), &channel.to_bytes(), Readers::Everyone)?;
    let expiry = SystemTime::UNIX_EPOCH + Duration::from_millis(channel.expires_ms());
    print(format_args!("public     {}", path.display()));
    print(format_args!("serial     {}", channel.grant().serial));
    print(format_args!("expires    {}", humantime::format_rfc3339_seconds(expiry)));
    Ok(())
}

/// A URL that ends in a slash is the public folder's.
fn parse_url(text: &str) -> Result<String, UrlError> {
    let url = WebUrl::parse(text.trim())?;
    Ok(if url.file_name().is_empty() { url.inside(Release::MANIFEST) } else { url }.to_string())
}

fn parse_valid(text: &str) -> Result<Duration, &'static str> {
    let time = humantime::parse_duration(text).ok().filter(|it| (VALID.0..=VALID.1).contains(it));
    time.ok_or("give a time from 1s to 366d, such as 7d")
}
