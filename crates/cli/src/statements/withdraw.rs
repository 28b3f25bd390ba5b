//! `patchswarm withdraw`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use clap::Args;
use patchswarm_protocol::statements::Meaning;
use patchswarm_runtime::{
    Controls, Error, Miss, exchange_statements, load_manifest, load_manifest_unless_stopped,
    read_place, statement_location, without_password,
};
use patchswarm_trust::{Change, Manifest, Origin, Statement, WebUrl};

use super::add_missing;
use super::announce::{Announced, announce, as_peers, ask_all, print_former, read_one, urls};
use super::asking::other_version;
use super::subject::{Purpose, StatementArgs, Subject};
use crate::failure::Failure;
use crate::screen::print;

/// A rollback may be waiting for this command. A mirror that takes longer counts as one that may still say yes.
const READ_BACK_MAX: Duration = Duration::from_secs(20);
/// For a copy on a mirror that has answered. It takes several requests, one after another.
const SLOW_COPY_MAX: Duration = READ_BACK_MAX.saturating_mul(8);

#[derive(Debug, Args)]
pub(crate) struct WithdrawArgs {
    #[command(flatten)]
    common: StatementArgs,
    /// One line that players are shown
    #[arg(long, value_name = "TEXT", default_value = "no reason was given")]
    reason: String,
}

pub(crate) fn withdraw(args: &WithdrawArgs) -> Result<(), Failure> {
    args.common.act(Purpose::Withdraw, |subject| {
        let manifest = &subject.manifest;
        let withdrawn = subject.sign(manifest, Change::withdrawal(manifest.id(), &args.reason))?;
        let moved = moved_since(manifest);
        let peers = subject.peers(&[&manifest.terms().origins[..], &moved].concat());
        let announced = announce(subject, (manifest, &withdrawn), peers);
        let latest = announced.as_ref().map_or(&withdrawn, |it| &it.exchange.manifest);
        let unaware = read_back(subject, latest);
        if manifest.index().is_some() {
            print("to promote another release on each channel that lists this one, even after a rollback");
        }
        let Announced { exchange, mut unwritten } = announced?;
        let file = statement_location(&subject.own_place());
        let silent = Vec::from_iter(exchange.uninformed_origins().map(|it| it.address.as_str()));
        let unmoved = tell_at_both_places(subject, &exchange.manifest, &moved)?;
        if !silent.is_empty() {
            let mismatch = other_version(&exchange, &exchange.manifest.terms().origins);
            let peers = as_peers(exchange.uninformed_origins());
            Err(mismatch.unwrap_or_else(|| Failure::NotAllTold(silent.join(", "), file, peers)))
        } else if !unmoved.is_empty() {
            let addresses = Vec::from_iter(unmoved.iter().map(|it| it.address.as_str()));
            Err(Failure::NotAllTold(addresses.join(", "), file, as_peers(unmoved.iter())))
        } else if !unaware.is_empty() {
            Err(Failure::WebStillConfirms(unaware.join(", "), file))
        } else if let Some(copy) = unwritten.pop() {
            Err(Failure::CopyOutOfReach(copy))
        } else {
            Ok(())
        }
    })
}

/// Where the live release of its channel has moved this one's origins since. A release that an earlier run has
/// withdrawn cannot be amended, so it keeps the address of an origin that was dead then.
fn moved_since(release: &Manifest) -> Vec<Origin> {
    let via = release
        .via()
        .filter(|it| release.withdrawal().is_some() && it.channel.live().patch != release.id());
    let Some(Ok(live)) = via.map(|it| load_manifest(&it.location, Some(it.channel.publisher())))
    else {
        return Vec::new();
    };
    let last_move = |of: &Manifest| {
        let serial = |it: &Statement| match it.change {
            Change::Servers { serial, .. } => Some(serial),
            _ => None,
        };
        of.statements().filter_map(serial).max()
    };
    let has_moved = |(now, before): &(&Origin, &Origin)| {
        now != before
            && release.terms().origins.contains(before)
            && last_move(&live) > last_move(release)
    };
    live.terms()
        .origins
        .iter()
        .zip(live.published_origins())
        .filter(has_moved)
        .map(|it| it.0.clone())
        .collect()
}

/// An exchange ends with a key's first receipt, so each of the `moved` origins is called apart at its new
/// address and at the one that the release lists. Returns those that have not confirmed at the new one.
fn tell_at_both_places(
    subject: &Subject,
    withdrawn: &Manifest,
    moved: &[Origin],
) -> Result<Vec<Origin>, Failure> {
    if moved.is_empty() {
        return Ok(Vec::new());
    }
    let mut left = withdrawn.terms().origins.clone();
    left.retain(|listed| moved.iter().any(|it| it.key == listed.key && it != listed));
    let informed = exchange_statements(withdrawn, &left)?.informed;
    left.iter().for_each(|it| print_former(&it.address, informed.contains(&it.key)));
    let informed = exchange_statements(withdrawn, &subject.peers(moved))?.informed;
    Ok(moved.iter().filter(|it| !informed.contains(&it.key)).cloned().collect())
}

/// Reads each place on the web as a player would, if the web may confirm this release. Returns those that
/// still do, or may. One that is silent is let off only if it is no longer listed.
fn read_back(subject: &Subject, withdrawn: &Manifest) -> Vec<String> {
    if !withdrawn.terms().web_confirms {
        return Vec::new();
    }
    let (mut unaware, mirrors) = (Vec::new(), &withdrawn.terms().mirrors);
    let urls = urls(subject, &subject.manifest, withdrawn);
    let mut copies = site_copies(&urls, &subject.manifest);
    copies.retain(|it| !urls.contains(it));
    let all = [urls, copies.clone()].concat();
    let ask = |url: &str, controls: &Controls| match copies.iter().any(|it| it == url) {
        true => read_copy(url, withdrawn, controls),
        false => read_one(url, withdrawn, controls),
    };
    let mut meanings = BTreeMap::from_iter(all.iter().zip(ask_all(&all, READ_BACK_MAX, &ask)));
    let answered =
        Vec::from_iter(all.iter().filter(|it| meanings[it] != Meaning::Silence).cloned());
    let mut slow = site_copies(&answered, &subject.manifest);
    slow.retain(|it| meanings.get(it) == Some(&Meaning::Silence));
    meanings.extend(slow.iter().zip(ask_all(&slow, SLOW_COPY_MAX, &ask)));
    for (url, meaning) in meanings {
        let shown = statement_location(without_password(url).as_ref()).display().to_string();
        match meaning {
            Meaning::Foreign => {
                print(format_args!("still yes  {shown}"));
                unaware.push(shown);
            }
            Meaning::Silence | Meaning::Refused => {
                print(format_args!("still yes  {shown}, for all we know: it cannot be read"));
                let is_listed = mirrors.contains(url)
                    || site_copies(mirrors, &subject.manifest).contains(url)
                    || subject.location == Path::new(url);
                unaware.extend(is_listed.then_some(shown));
            }
            _ => {}
        }
    }
    unaware
}

/// Where the release's manifest is if these URLs lie in an upload of a channel's folder.
fn site_copies(urls: &[String], release: &Manifest) -> Vec<String> {
    let listed = release.channel().into_iter().flat_map(|it| &it.grant().releases);
    let listed = listed.filter(|it| it.patch == release.id() && WebUrl::parse(&it.place).is_err());
    let places =
        Vec::from_iter(listed.map(|it| it.place.clone()).chain([crate::site::place_of(release)]));
    let mut copies = Vec::new();
    for url in urls.iter().filter_map(|it| WebUrl::parse(it).ok()) {
        add_missing(
            &mut copies,
            &Vec::from_iter(places.iter().map(|it| url.beside(it).to_string())),
        );
    }
    copies
}

/// A channel says yes by itself, so a manifest that one may name must have the withdrawal beside it.
fn read_copy(url: &str, withdrawn: &Manifest, controls: &Controls) -> Option<Meaning> {
    let reading = read_place(url.as_ref(), withdrawn, controls).ok()?;
    let is_there = || {
        let pin = Some(withdrawn.publisher());
        match load_manifest_unless_stopped(url.as_ref(), pin, controls, &drop) {
            Err(Error::Stopped) => None,
            Err(Error::Fetch { reason, .. }) if reason.miss() == Miss::NoAnswer => None,
            Err(Error::Statement { .. }) => Some(true),
            loaded => Some(loaded.is_ok_and(|it| it.manifest.id() == withdrawn.id())),
        }
    };
    let is_aware =
        reading.statements.iter().any(|it| matches!(it.change, Change::Withdrawal { .. }));
    Some(match reading.meaning {
        _ if is_aware => Meaning::Nothing,
        Meaning::Silence => reading.meaning,
        _ if is_there()? => Meaning::Foreign,
        _ => Meaning::Nothing,
    })
}
