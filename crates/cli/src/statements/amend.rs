//! `patchswarm amend`.

use std::collections::BTreeSet;
use std::path::Path;

use clap::Args;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::{Controls, Error, Exchange, LoadedChannel, without_password};
use patchswarm_trust::{Change, Manifest, Origin, StatementError};
use patchswarm_update::Release;

use super::add_missing;
use super::announce::announce;
use super::asking::Answers;
use super::choice::{label, others};
use super::earlier::Earlier;
use super::subject::{Purpose, StatementArgs, Subject, next_serial};
use crate::args::parse_origin;
use crate::failure::Failure;
use crate::payloads::{listed_mirror_urls, mirror_urls};
use crate::screen::print;
use crate::standing::Standing;
use crate::statement_files::noted_copies;
use crate::studio::{channels_in, folders_around, if_sound, unless_barred};
use crate::{own_out, site};

#[derive(Clone, Debug, Args)]
pub(crate) struct AmendArgs {
    #[command(flatten)]
    common: StatementArgs,
    /// Add an origin here; its origin-N.key is written beside the publisher's key
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_origin)]
    add_origin: Vec<String>,
    /// Give the origin with this number a new address
    #[arg(long, value_name = "N=HOST:PORT", value_parser = parse_move)]
    move_origin: Vec<(usize, String)>,
    /// Add a web mirror
    #[arg(long, value_name = "URL", value_parser = crate::args::parse_mirror)]
    add_mirror: Vec<String>,
    /// Stop using a web mirror
    #[arg(long, value_name = "URL")]
    remove_mirror: Vec<String>,
    /// Replace the deadline that paces the studio's servers, as for `release`, or end it with `none`
    #[arg(long, value_name = "WHEN", value_parser = crate::deadline::parse_amended)]
    #[arg(conflicts_with_all = ["add_origin", "move_origin", "add_mirror", "remove_mirror"])]
    deadline: Option<crate::deadline::Amended>,
    // Gains an amendment while an origin does not answer; nothing was measured. Off because one that is
    // built on a stale list undoes a later amendment. Turn it on to move a dead origin, with the latest
    // statement in hand. See journal/bugs/amend-built-on-a-stale-list.md.
    /// Go on though an origin does not answer; it must then hold no later statement than this command finds
    #[arg(long)]
    origins_down: bool,
    // Gains a new origin while another channel's release cannot be read. Off because a server has only one key.
    // See journal/bugs/a-betas-dead-web-server-blocks-a-new-origin.md.
    /// Add an origin without looking at other channels; none that is in use must have one at that address
    #[arg(long, requires = "add_origin")]
    address_is_free: bool,
}

pub(crate) fn amend(args: &AmendArgs) -> Result<(), Failure> {
    let mut left_behind = Vec::new();
    let mut outcome = amend_one(args, args.purpose(), &mut left_behind);
    let mut of_another_key = Vec::new();
    // Each is written even if nobody can be told, as when the origin that is moved has died.
    for left in left_behind {
        let (release, args) = match left {
            Ok(left) => left,
            Err(error) => {
                outcome = outcome.and(Err(Failure::NotMovedForAll(error)));
                continue;
            }
        };
        match amend_one(&args, Purpose::Move, &mut Vec::new()) {
            Err(Failure::Runtime(Error::Withdrawn(_))) => {}
            Err(Failure::NotThePublisher(_)) => of_another_key.push(release),
            Err(Failure::NotAsked(address)) => {
                outcome = outcome.and(Err(Failure::MovedInPart { release, address }));
            }
            next => outcome = outcome.and(next),
        }
    }
    outcome?;
    match of_another_key.is_empty() {
        true => Ok(()),
        false => Err(Failure::MoveNeedsOldKey(of_another_key.join(", "))),
    }
}

/// The name of each release that is still to be amended, and how.
type LeftBehind = Vec<Result<(String, AmendArgs), Error>>;

fn amend_one(
    args: &AmendArgs,
    purpose: Purpose,
    left_behind: &mut LeftBehind,
) -> Result<(), Failure> {
    args.common.act(purpose, |subject| {
        let answers = Answers::gather(subject)?;
        let old = &answers.exchange.manifest;
        let Some(deadline) = args.deadline else {
            return change_servers(args, subject, &answers, left_behind);
        };
        let new = subject.sign(old, Change::notice(next_serial(old), &deadline.0))?;
        announce(subject, (old, &new), subject.peers(&old.terms().origins)).map(drop)
    })
}

/// A statement replaces whole lists, so it must build on the latest, wherever that was made.
fn change_servers(
    args: &AmendArgs,
    subject: &Subject,
    answers: &Answers,
    left_behind: &mut LeftBehind,
) -> Result<(), Failure> {
    let Answers { exchange: before, asked, unmoved } = answers;
    let old = &before.manifest;
    let mut earlier = Earlier::read(&subject.key_file, old);
    let mut new = subject.sign(old, args.change(before, &earlier)?)?;
    // Channels share releases, so this very move may have been made by way of another, while the old machine
    // still runs. That statement is only spread again, which can undo no other.
    let is_named = |origin: &Origin| {
        let index = old.origin_index(&origin.key).map(usize::from);
        args.move_origin.iter().any(|it| Some(it.0) == index)
    };
    // So it is if a run that failed has added this very origin, which is started only once one has succeeded.
    let is_added = |origin: &Origin| {
        args.add_origin.contains(&origin.address)
            && old.published_origins().iter().all(|it| it.key != origin.key)
    };
    let has_answered = |it: &Origin| {
        before.answered.contains(&it.key)
            || is_added(it)
            || is_named(it) && unmoved.iter().any(|at| at.key == it.key)
    };
    let is_a_repeat = (!unmoved.is_empty() || old.terms().origins.iter().any(is_added))
        && (&new.terms().origins, &new.terms().mirrors)
            == (&old.terms().origins, &old.terms().mirrors)
        && old.terms().origins.iter().all(has_answered);
    new.check_family().map_err(StatementError::from)?;
    if !args.address_is_free {
        ensure_free(subject, &new.terms().origins[old.terms().origins.len()..])?;
    }
    if is_a_repeat {
        new = old.clone();
    } else if !args.origins_down {
        // One receipt confirms an amendment, so any one origin may be alone in holding the latest.
        answers.ensure_from_all(Failure::NotAsked)?;
    }
    earlier.note(old, unmoved, &new);

    let (old, origins) = (&old.terms().origins, &new.terms().origins);
    for (index, origin) in origins.iter().enumerate() {
        if index >= old.len() || is_a_repeat && is_added(origin) {
            write_origins_key(subject, &new, index)?;
        }
    }
    // An origin that is to move may not have done so yet, and one that is added has had no key.
    // If this amendment does not move it, a machine at a former address cannot confirm for it.
    let running = origins.iter().zip(old).map(|(new, old)| {
        let answered =
            asked.iter().rfind(|it| it.key == new.key && before.answered.contains(&it.key));
        answered
            .or(unmoved.iter().find(|it| it.key == new.key && (new != old || is_a_repeat)))
            .unwrap_or(new)
            .clone()
    });
    let peers = subject.peers(&running.collect::<Vec<_>>());
    *left_behind =
        args.for_earlier_releases(&subject.manifest.amended_by_any(before.manifest.statements()));
    announce(subject, (&before.manifest, &new), peers).map(drop)
}

fn write_origins_key(subject: &Subject, amended: &Manifest, index: usize) -> Result<(), Failure> {
    let key =
        amended.spare_origin(&subject.publisher, index as u8).expect("the statement was accepted");
    let path = subject.key_file.with_file_name(format!("origin-{index}.key"));
    let is_ours = || files::read_key(&path).is_ok_and(|found| found.id() == key.id());
    if files::is_taken(&path)? && !is_ours() {
        return Err(Failure::OriginKeyTaken(path));
    }
    let text = key.to_text_derived_from(subject.publisher.id());
    files::write_durably(&path, text.as_bytes(), Readers::OwnerOnly)?;
    print(format_args!("secret     {}", path.display()));
    Ok(())
}

/// Fails if another channel on any of the studio's sites has an origin where one is to be `added`. Each release
/// has its own keys for those, and the server there could run with only one of the two.
fn ensure_free(subject: &Subject, added: &[Origin]) -> Result<(), Failure> {
    if added.is_empty() {
        return Ok(());
    }
    let mut places = subject.copies()?.complete()?.places;
    places.retain(|it| it.ends_with(site::place_of(&subject.manifest)));
    for out in folders_around(&subject.key_file.with_file_name(""))? {
        let copies = unless_barred(noted_copies(&out))?.into_iter().filter(|it| it.is_dir());
        places
            .extend(copies.filter_map(|it| Some(it.canonicalize().ok()?.join(Release::MANIFEST))));
    }
    let given = subject.manifest.via().and_then(|it| it.location.parent());
    let sites =
        BTreeSet::from_iter(places.iter().filter_map(|it| it.ancestors().nth(3)).chain(given));
    let channels = sites.into_iter().map(channels_in).collect::<Result<Vec<_>, _>>()?;
    for other in channels.into_iter().flatten() {
        let channel = other.channel.grant().name.clone();
        let live = match live_of(&other, &subject.key_file.with_file_name("")) {
            Ok(Some(live)) => live,
            Err(error @ Error::Fetch { .. }) => {
                return Err(Failure::AddressUnsure { error, channel });
            }
            Ok(None) => continue,
            Err(error) => return Err(error.into()),
        };
        let clashes =
            |it: &&Origin| added.iter().any(|new| new.address == it.address && new.key != it.key);
        if let Some(taken) =
            live.terms().origins.iter().find(clashes).filter(|_| live.withdrawal().is_none())
        {
            return Err(Failure::AddressTaken { address: taken.address.clone(), channel });
        }
    }
    Ok(())
}

/// Another channel's web server may be gone for good. The studio's own folders then stand in for it.
fn live_of(other: &LoadedChannel, keys: &Path) -> Result<Option<Manifest>, Error> {
    let live = other.channel.live();
    match if_sound(other.load(live, &Controls::default())) {
        Err(error @ Error::Fetch { .. }) => {
            let own = own_out::manifest(keys, live.patch)?.ok_or(error)?;
            Ok(Some(Standing::of(&own).around(&[keys.into()], None)?.manifest))
        }
        loaded => loaded,
    }
}

impl AmendArgs {
    fn purpose(&self) -> Purpose<'static> {
        match self.common.release.is_none() && !self.move_origin.is_empty() {
            true => Purpose::Move,
            false => Purpose::Amend,
        }
    }

    /// An origin moves with all that it serves, and a rollback must find it. So these are the same moves
    /// for each other release that the channel of the `live` one serves.
    fn for_earlier_releases(&self, live: &Manifest) -> LeftBehind {
        let is_for_all = self.purpose() == Purpose::Move;
        let Some(channel) = live.channel().filter(|_| is_for_all) else { return Vec::new() };
        let args = |earlier: Manifest| {
            let mut args = self.clone();
            (args.add_origin, args.add_mirror, args.remove_mirror) = Default::default();
            args.common.release = Some(earlier.id().to_string());
            let there = |(index, address): &(usize, String)| {
                let key = live.terms().origins.get(*index)?.key;
                Some((earlier.origin_index(&key)?.into(), address.clone()))
            };
            args.move_origin = self.move_origin.iter().filter_map(there).collect();
            (label(&earlier), args)
        };
        let served =
            channel.grant().releases[1..].iter().zip(others(live)).filter(|it| it.0.is_served);
        let read = served.filter_map(|(listed, manifest)| {
            if matches!(manifest, Ok(None)) {
                tracing::warn!(
                    "the earlier release {:.16} is not where the channel says, and keeps the old address",
                    listed.patch
                );
            }
            manifest.transpose()
        });
        let has_no_move = |(_, it): &(_, Self)| it.move_origin.is_empty();
        read.map(|it| it.map(args)).filter(|it| !it.as_ref().is_ok_and(has_no_move)).collect()
    }

    /// A peer still holds `earlier` if it has missed the last amendment, which may have been this one.
    fn change(&self, before: &Exchange, noted: &Earlier) -> Result<Change, Failure> {
        let (old, earlier) = (&before.manifest, None::<&patchswarm_trust::Statement>);
        let mut origins: Vec<_> = old.terms().origins.iter().map(|it| it.address.clone()).collect();
        for (index, address) in &self.move_origin {
            let missing = || Failure::NoSuchServer(format!("origin {index}"));
            origins.get_mut(*index).ok_or_else(missing)?.clone_from(address);
        }
        let mut mirrors = old.terms().mirrors.clone();
        for url in &listed_mirror_urls(old, &self.remove_mirror) {
            let was_listed = old.published_mirrors().contains(url)
                || noted.mirrors().any(|it| without_password(it) == without_password(url))
                || earlier.is_some_and(|it| matches!(&it.change, Change::Servers { mirrors, .. } if mirrors.contains(url)));
            if !was_listed && !old.terms().mirrors.contains(url) {
                // With no peer to show the earlier list, nothing says that the last run was not this one.
                if !before.answered.is_empty() || old.statement().is_none() {
                    return Err(Failure::NoSuchServer(format!("mirror {url}")));
                }
                tracing::warn!(
                    "{} is not listed: it has been removed already, or is misspelt",
                    without_password(url)
                );
            }
            mirrors.retain(|it| it != url);
        }
        add_missing(&mut origins, &self.add_origin);
        add_missing(&mut mirrors, &mirror_urls(old, &self.add_mirror));

        Ok(Change::Servers { serial: next_serial(old), origins, mirrors })
    }
}

fn parse_move(text: &str) -> Result<(usize, String), &'static str> {
    let parse =
        |(index, address): (&str, &str)| Some((index.parse().ok()?, parse_origin(address).ok()?));
    text.split_once('=').and_then(parse).ok_or("give the N of origin-N.key, then =, then HOST:PORT")
}
