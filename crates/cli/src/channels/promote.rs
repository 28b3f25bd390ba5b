//! `patchswarm promote`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{
    Controls, Error, LoadedChannel, file_name_of, is_url, load_channel, load_manifest, unix_ms,
    without_password,
};
use patchswarm_trust::{
    Channel, ChannelGrant, Identity, Listed, Manifest, Object, UnlockKey, UrlError, Via, WebUrl,
};
use patchswarm_update::Release;

use super::file::{folder_of, take_turn, write};
use super::keys::{KeyArgs, Keys};
use super::listing::Past;
use super::{renewers, source, twins};
use crate::failure::Failure;
use crate::screen::print;
use crate::site;
use crate::standing::{Standing, ensure_no_origin_objects, is_confirmed_by_an_origin};
use crate::statement_files::{OutOfReach, ensure_stands, signed_at};
use crate::studio::real_path;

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
    #[command(flatten)]
    keys: KeyArgs,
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
    // Gains a promotion in a fresh checkout while the last one is still there. Off because a copy that was meant
    // as a second channel would give its release to the first one's players. Turn it on in a job that checks the
    // site out anew. See journal/bugs/an-origin-mixes-up-two-channels-of-one-name.md.
    /// This file is a copy that is to take the original's place, and is not meant as a second channel
    #[arg(long)]
    same_channel: bool,
    // Gains a site that is made again before its origins can start. Off because the lost site may have been alone
    // in holding a withdrawal. See journal/bugs/promote-trusts-its-own-missing-site.md.
    /// Make a lost site again though no origin confirms the release; nobody must have withdrawn it elsewhere
    #[arg(long)]
    origins_down: bool,
}

/// What a promotion has read, once it has its turn.
struct Promotion<'a> {
    args: &'a PromoteArgs,
    old: Option<LoadedChannel>,
    release: Release,
    standing: Standing,
    /// Those of the publisher's key and of the keys before it. The release's `--out` may lie beside any.
    key_folders: Vec<PathBuf>,
}

pub(crate) fn promote(args: &PromoteArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let publisher = files::read_key(&args.keys.publisher_key)?;
    let folder = folder_of(&args.channel)?;
    args.check_name()?;
    site::create(&folder)?;
    // Nothing is read before this, since the release may be named by the very channel that another command is writing.
    let _turn = take_turn(&args.channel)?;
    let promotion = args.read(&publisher)?;
    let (manifest, index) = (promotion.release.manifest(), promotion.release.index());
    let old = promotion.old.as_ref().map(|it| &it.channel);
    let mut keys = args.keys.settle((&args.channel, old), &index.product, &publisher)?;
    if !keys.lineage.has(manifest.publisher()) || !keys.lineage.has(manifest.signer()) {
        return Err(Failure::NotThePublisher(args.keys.publisher_key.clone()));
    }
    source::check(
        manifest,
        (&args.channel, promotion.old.as_ref()),
        (&args.keys, &keys),
        publisher.id(),
    )?;
    // Whatever would keep the channel from being signed must show before the release is published.
    let trial = Listed { patch: manifest.id(), place: Release::MANIFEST.into(), is_served: true };
    promotion.sign(vec![trial], &keys, &publisher)?;
    let is_in_its_place = promotion.check_for_a_twin()?;
    promotion.ensure_no_withdrawal_is_missed()?;

    let (releases, pasts) = promotion.list()?;
    let unchecked = promotion.sign(releases.clone(), &keys, &publisher)?;
    let new = LoadedChannel { channel: unchecked, location: args.channel.clone(), found_at: None };
    if !args.copy {
        let manifest_of = |patch| pasts.iter().find_map(|it| it.manifest(patch).cloned());
        site::check_objects(&new, manifest, &manifest_of, promotion.source())?;
    }
    // Copying and checking may have taken long.
    let place = new.place_of(new.channel.live());
    for place in [promotion.source(), &place].into_iter().filter(|it| !is_url(it)) {
        args.standing(
            &manifest.amended_by_any(&signed_at(place, manifest)?),
            &promotion.key_folders,
        )?;
    }
    keys.write_secret(&args.channel)?;
    let channel = promotion.sign(releases, &keys, &publisher)?;
    write(&args.channel, &channel)?;
    args.keys.note(&args.channel, &channel);
    keys.replaced.inspect(|it| renewers::note_replaced(*it, &args.keys.publisher_key));
    if is_in_its_place
        && let Err(error) = twins::note(&args.channel, &channel, &args.keys.publisher_key)
    {
        tracing::info!(%error, "the channel's place is not noted beside the key");
    }
    promotion.print(&channel, &place);
    pasts[0].warn_of_moved_origins(&promotion.at(&place), index.number);
    pasts[0].print_what_new_keys_need(&promotion.release, &args.channel);
    keys.print_what_is_left(&args.channel, old, &channel);
    args.warn_of_keys_in(&folder);
    Ok(())
}

impl PromoteArgs {
    /// Players take a manifest in the place of a channel unless its name says that it is one. A channel
    /// that exists cannot change the name that launchers have.
    fn check_name(&self) -> Result<(), Failure> {
        if !file_name_of(&self.channel).ends_with(Channel::SUFFIX) {
            let failure = Failure::NoSuffix(self.channel.clone());
            if !self.channel_exists()? {
                return Err(failure);
            }
            tracing::warn!("{failure}");
        }
        Ok(())
    }

    fn channel_exists(&self) -> Result<bool, Error> {
        Ok(files::if_present(self.channel.metadata()).to("read", &self.channel)?.is_some())
    }

    fn read(&self, publisher: &Identity) -> Result<Promotion<'_>, Failure> {
        // Over plain HTTP the key must be pinned. Elsewhere a rollback may be to an earlier key's release.
        let manifest = match load_manifest(&self.manifest, None) {
            Err(Error::UnpinnedUrl(_)) => load_manifest(&self.manifest, Some(publisher.id()))?,
            loaded => loaded?,
        };
        let key_folders =
            Vec::from_iter(self.keys.files(publisher.id())?.iter().map(|it| it.with_file_name("")));
        let standing = self.standing(&manifest, &key_folders)?;
        let release = Release::maybe_sealed(manifest, None)?;
        let load = || load_channel(&self.channel, None, &Controls::default());
        let old = self.channel_exists()?.then(load).transpose()?;
        let offered = &release.index().product;
        match old.as_ref().map(|it| &it.channel.grant().product).filter(|it| *it != offered) {
            Some(held) => {
                Err(Failure::OtherChannel { held: held.clone(), offered: offered.clone() })
            }
            None => Ok(Promotion { args: self, old, release, standing, key_folders }),
        }
    }

    /// Fails if the release is withdrawn. What `withdraw` wrote may lie only beside a key, or only in one
    /// site's copy.
    fn standing(&self, manifest: &Manifest, keys: &[PathBuf]) -> Result<Standing, Error> {
        let copy = site::copy_of(manifest, &self.channel);
        let real = if manifest.via().is_none() { real_path(&self.manifest)? } else { None };
        let out = real.as_ref().and_then(|it| it.ancestors().nth(2));
        let known = Standing::of(manifest).at(&[copy])?.around(keys, out)?;
        ensure_stands(&known.manifest).map(|()| known)
    }

    /// Only the studio knows whether it uploads the channel's whole folder.
    fn warn_of_keys_in(&self, site: &Path) {
        if let (Ok(site), Ok(key)) = (site.canonicalize(), self.keys.publisher_key.canonicalize())
            && key.starts_with(site)
        {
            tracing::warn!(
                "{} lies inside the channel's folder, so uploading or serving all of that would give it away; \
                 keep each --out outside the site",
                self.keys.publisher_key.display()
            );
        }
    }

    fn key_folder(&self) -> PathBuf {
        self.keys.publisher_key.with_file_name("")
    }
}

impl Promotion<'_> {
    /// The path or URL of the release's manifest.
    fn source(&self) -> &Path {
        self.release.manifest().via().map_or(&self.args.manifest, |via| &via.manifest_at[0])
    }

    /// Fails if this changes the live release in a file that may be meant as another channel. To sign the same
    /// one again leaves that question open. Says whether it is settled.
    fn check_for_a_twin(&self) -> Result<bool, Failure> {
        let (args, id) = (self.args, self.release.manifest().id());
        let Some(old) = self.old.as_ref().filter(|_| !args.same_channel) else { return Ok(true) };
        let twin = twins::twin_of(&args.channel, &old.channel, &args.keys.publisher_key);
        if old.channel.live().patch == id {
            return Ok(matches!(twin, Ok(None)));
        }
        twin?.map_or(Ok(true), |other| {
            Err(Failure::CopiedChannel { path: args.channel.clone(), other })
        })
    }

    /// A copy that is out of reach may hold one. But a withdrawal succeeds only once every origin has it, so
    /// an origin's yes stands in for that copy. What the channel serves already needs none: its servers have
    /// been told too, and a dead staging share must not hold up a rollback.
    ///
    /// Folders that are all in reach may still be from before a withdrawal, so the origins are heard then too.
    fn ensure_no_withdrawal_is_missed(&self) -> Result<(), Failure> {
        let Standing { manifest, unread } = &self.standing;
        // This very site may have been lost, and be about to be made again before any origin can start.
        let own = real_path(&self.args.channel.with_file_name("."))?;
        let site = |copy: &OutOfReach| copy.folder.ancestors().nth(2)?.canonicalize().ok();
        let other = unread.iter().find(|it| own.is_none() || site(it) != own);
        let Some(copy) = other.or(unread.first()) else {
            let is_live =
                self.old.as_ref().is_some_and(|it| it.channel.live().patch == manifest.id());
            return Ok(if is_live { Ok(()) } else { ensure_no_origin_objects(manifest) }?);
        };
        let is_served = self.old.as_ref().is_some_and(|it| it.channel.serves(manifest.id()));
        match is_confirmed_by_an_origin(manifest)? {
            true => Ok(()),
            false if is_served || other.is_none() && self.args.origins_down => {
                print(format_args!("unchecked  {}, which is out of reach", copy.folder.display()));
                Ok(())
            }
            false if other.is_none() => Err(Failure::SiteLost(copy.folder.clone())),
            false => Err(Failure::CopyUnread(copy.clone())),
        }
    }

    /// The releases of the new channel, and what was read of them. With `--copy`, this puts the live one in its place.
    fn list(&self) -> Result<(Vec<Listed>, Vec<Past>), Failure> {
        let (args, manifest) = (self.args, self.release.manifest());
        let place = match &args.url {
            _ if args.copy => self.way_to(&site::copy(
                &args.manifest,
                (&self.release, &self.standing.manifest),
                &args.channel,
                &self.key_folders,
            )?)?,
            Some(url) => url.clone(),
            None => self.way_to(self.source())?,
        };
        let objects = args.channel.with_file_name(Release::OBJECTS);
        let is_beside = |object: &Object| site::has(&objects, object);
        let read = |channel: &LoadedChannel| Past::read(channel, manifest.id(), &args.key_folder());
        let mut pasts = vec![self.old.as_ref().map(read).unwrap_or_default()];
        let mut releases = vec![Listed { patch: manifest.id(), place, is_served: true }];
        releases.extend(pasts[0].still_listed(&self.release, args.earlier, &is_beside));
        // Its bases may have been only on the channel from which it comes.
        if let Some(Via { channel, location, .. }) = manifest.via().cloned() {
            let from = LoadedChannel { channel, location, found_at: None };
            pasts.push(read(&from));
            for base in pasts[1].bases_of(&self.release, &is_beside) {
                if releases.iter().all(|it| it.patch != base.patch) {
                    match self.way_to(&from.place_of(&base)) {
                        Err(Failure::SecretInPlace) => tracing::warn!(
                            "the base {:.16} is not listed, since its URL has a login or a query; promote it first, with --url",
                            base.patch
                        ),
                        place => releases.push(Listed { place: place?, ..base }),
                    }
                }
            }
        }
        Ok((releases, pasts))
    }

    /// Everyone can read a channel, so a URL that may hold a secret gets into it only by `--url`.
    fn way_to(&self, path: &Path) -> Result<String, Failure> {
        let place = match is_url(path) {
            true => path.to_str().map(String::from),
            false => crate::ways::path_from(&folder_of(&self.args.channel)?, path)?,
        };
        let place = place.ok_or_else(|| Failure::NoPathFromChannel(path.into()))?;
        let mut listed = self.old.iter().flat_map(|it| &it.channel.grant().releases);
        if may_hold_a_secret(&place) && listed.all(|it| it.place != place) {
            return Err(Failure::SecretInPlace);
        } else if place.starts_with("../") {
            tracing::warn!(
                "the release lies outside the channel's folder; lay them out in the same way on the \
                 web server, or give --url"
            );
        }
        Ok(place)
    }

    fn sign(
        &self,
        releases: Vec<Listed>,
        keys: &Keys,
        publisher: &Identity,
    ) -> Result<Channel, Failure> {
        let refusal = |reason| Failure::Channel { path: self.args.channel.clone(), reason };
        let (old, index, now_ms) =
            (self.old.as_ref().map(|it| &it.channel), self.release.index(), unix_ms());
        let inherited =
            old.map(|it| Duration::from_millis(it.grant().valid_ms).clamp(VALID.0, VALID.1));
        let grant = ChannelGrant {
            id: Some(old.map_or_else(rand::random, Channel::next_id)),
            product: index.product.clone(),
            name: file_name_of(&self.args.channel),
            serial: old
                .map_or(Ok(now_ms), |it| it.serial_after(&keys.lineage, now_ms))
                .map_err(refusal)?
                .max(keys.serial_min),
            highest_number: old.map_or(0, |it| it.grant().highest_number).max(index.number),
            releases,
            renewer: keys.renewer,
            valid_ms: self.args.valid.or(inherited).unwrap_or(VALID_AT_FIRST).as_millis() as u64,
        };
        Channel::sign(keys.lineage.clone(), grant, publisher, now_ms).map_err(refusal)
    }

    /// The release's manifest, under any further statements at its `place` in the channel.
    fn at(&self, place: &Path) -> Manifest {
        let manifest = self.release.manifest();
        let there = (!is_url(place)).then(|| signed_at(place, manifest).ok()).flatten();
        manifest.amended_by_any(there.iter().flatten())
    }

    /// The live release's manifest is at `place`.
    fn print(&self, channel: &Channel, place: &Path) {
        let manifest = self.release.manifest();
        print(format_args!("live       {} ({})", manifest.id(), self.release.index().version));
        if self.at(place).notice::<UnlockKey>().is_some() {
            print("unlocked   everyone can read it");
        } else if self.release.is_sealed() {
            print("sealed     until `unlock`");
        }
        print(format_args!("at         {}", without_password(&channel.live().place)));
        let releases = &channel.grant().releases;
        for Listed { place, is_served, .. } in &releases[1..] {
            let label = if *is_served { "earlier   " } else { "base      " };
            print(format_args!("{label} {}", without_password(place)));
        }
        print(format_args!("publisher  {}", channel.publisher()));
        if releases.iter().any(|it| may_hold_a_secret(&it.place)) {
            tracing::warn!(
                "whoever can read this channel can read the login or the query in those URLs"
            );
        }
    }
}

fn may_hold_a_secret(place: &str) -> bool {
    WebUrl::parse(place).is_ok_and(|it| it.has_login_or_query())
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
