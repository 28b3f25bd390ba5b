//! Writing a statement wherever the patch lies, and giving it to the swarm.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use patchswarm_protocol::statements::Meaning;
use patchswarm_runtime::{
    Controls, Error, Exchange, is_url, read_place, servers_location, statement_location,
    without_password,
};
use patchswarm_trust::{Manifest, Origin};
use patchswarm_update::Release;

use super::add_missing;
use super::asking::other_version;
use super::earlier::Earlier;
use super::subject::Subject;
use crate::failure::Failure;
use crate::screen::print;
use crate::statement_files::{OutOfReach, current, second_copy, write_statements};

/// For a look at the mirrors that only chooses the words of the advice.
const ADVICE_WAIT_MAX: Duration = Duration::from_secs(5);

pub(super) struct Announced {
    pub(super) exchange: Exchange,
    /// The copies that were out of reach when the statement was written. One may be back by now.
    pub(super) unwritten: Vec<OutOfReach>,
}

/// The files come first: with them, the statement takes effect even if nobody answers now. The peers
/// are told though a file cannot be written, and the command then fails.
pub(super) fn announce(
    subject: &Subject,
    (old, manifest): (&Manifest, &Manifest),
    mut peers: Vec<Origin>,
) -> Result<Announced, Failure> {
    let mut written = write_everywhere(subject, manifest);
    if let Err(withdrawn @ Error::Withdrawn(_)) = written {
        return Err(withdrawn.into());
    }
    let earlier = Earlier::read(&subject.key_file, manifest);
    let (mut exchange, mut unmoved) = earlier.exchange(manifest, &peers)?;
    // A receipt from a machine that an origin has left is not that origin's.
    while manifest.withdrawal().is_some()
        && exchange.manifest.terms().origins.iter().any(|it| !peers.contains(it))
    {
        peers = subject.peers(&exchange.manifest.terms().origins);
        (exchange, unmoved) = earlier.exchange(&exchange.manifest, &peers)?;
    }
    let Exchange { manifest: latest, answered, informed, .. } = &exchange;
    if !latest.statements().eq(manifest.statements()) {
        written = write_everywhere(subject, latest);
    }
    let is_in_force = latest.statements().any(|it| Some(it) == manifest.statements().next());
    if !is_in_force || latest.withdrawal() != manifest.withdrawal() {
        return Err(Failure::Outranked);
    }
    tell_the_rest(&exchange, (&peers, &unmoved), &earlier)?;
    let unwritten = written.map_err(Failure::Unwritten)?;
    let path = statement_location(&subject.own_place());
    print_uploads(subject, &path, &urls(subject, old, latest), latest);
    if latest.index().is_some() {
        print("to run this again on any channel whose copy of this release is not named above");
    }
    match (informed.is_empty(), answered.is_empty()) {
        (false, _) => match earlier.unread.filter(|_| latest.withdrawal().is_some()) {
            Some(error) if exchange.uninformed_origins().next().is_none() => {
                Err(Failure::FormersUnknown(error))
            }
            _ => Ok(Announced { exchange, unwritten }),
        },
        (true, _) if !unmoved.is_empty() => Err(Failure::OnlyFormerTold),
        (true, false) => Err(Failure::NobodySaved),
        (true, true) => Err(other_version(&exchange, &peers)
            .unwrap_or_else(|| Failure::NobodyTold(path, as_peers(latest.terms().origins.iter())))),
    }
}

/// The options with which these origins are called at other addresses.
pub(super) fn as_peers<'a>(origins: impl Iterator<Item = &'a Origin>) -> String {
    let peers = origins
        .map(|it| format!("--peer {}@IP:PORT for the one that was at {}", it.key, it.address));
    Vec::from_iter(peers).join(", or ")
}

/// Tries every place, names each, and returns the first failure. It stops at a withdrawal in its way.
/// Otherwise it returns the copies that are out of reach.
fn write_everywhere(subject: &Subject, manifest: &Manifest) -> Result<Vec<OutOfReach>, Error> {
    let (current, mut outcome) = (current(manifest, &subject.publisher), Ok(()));
    let mut write = |place: &PathBuf| {
        match write_statements(place, manifest, current.as_ref()) {
            Ok(()) => print(format_args!("public     {}", statement_location(place).display())),
            Err(withdrawn @ Error::Withdrawn(_)) => return Err(withdrawn),
            Err(error) => {
                print(format_args!("unwritten  {error}"));
                if outcome.is_ok() {
                    outcome = Err(error);
                }
            }
        }
        Ok(())
    };
    write(&subject.own_place())?;
    // Looked for only now, so that a `promote --copy` beside us has either noted its copy, or sees ours.
    let mut copies = subject.copies()?;
    copies.out_of_reach.append(&mut copies.maybe_gone);
    copies.places.iter().filter(|it| !copies.read_only.contains(it)).try_for_each(write)?;
    for place in &copies.read_only {
        print(format_args!(
            "read-only  {}, taken for a backup",
            statement_location(place).display()
        ));
    }
    for OutOfReach { folder, .. } in &copies.out_of_reach {
        print(format_args!("not found  {}, where `promote --copy` once put it", folder.display()));
    }
    outcome.and(copies.complete()).map(|it| it.out_of_reach)
}

/// The URLs beside which players may look for a statement, with any passwords. One that has heard of no
/// amendment, or not of this one, asks mirrors that have been removed since.
pub(super) fn urls(subject: &Subject, old: &Manifest, new: &Manifest) -> Vec<String> {
    let own = subject.location.to_str().filter(|_| is_url(&subject.location));
    let mut urls = Vec::from_iter(own.map(String::from));
    for mirrors in [&new.terms().mirrors[..], &old.terms().mirrors, new.published_mirrors()] {
        add_missing(&mut urls, mirrors);
    }
    for removed in Earlier::read(&subject.key_file, new).mirrors() {
        if urls.iter().all(|it| it != removed && without_password(it) != removed) {
            urls.push(removed.into());
        }
    }
    // A mirror is usually a copy of the whole public folder, from which players get the manifest too.
    let manifests = urls.iter().filter_map(|it| it.strip_suffix(Release::patch_name(new)));
    let manifests = Vec::from_iter(manifests.map(|it| format!("{it}{}", Release::MANIFEST)));
    add_missing(&mut urls, &manifests);
    urls
}

fn print_uploads(subject: &Subject, path: &Path, urls: &[String], latest: &Manifest) {
    let upload = |file: &Path, copy: PathBuf| {
        print(format_args!("to upload  {} as {}", file.display(), copy.display()));
    };
    if latest.withdrawal().is_some() && latest.statements().nth(1).is_some() {
        print(format_args!("to servers {} too", servers_location(path).display()));
        if is_url(&subject.location) {
            let url = without_password(&subject.location.to_string_lossy());
            upload(&servers_location(path), servers_location(&statement_location(url.as_ref())));
        }
    }
    // The releases on one mirror share these names.
    let found = if latest.index().is_some() {
        ask_all(urls, ADVICE_WAIT_MAX, &|url, controls| read_one(url, latest, controls))
    } else {
        Vec::new()
    };
    let mut copies = BTreeSet::new();
    for (at, url) in urls.iter().enumerate() {
        let place = statement_location(without_password(url).as_ref());
        copies.extend(second_copy(&place, latest));
        match found.get(at) {
            Some(Meaning::Foreign) => print(format_args!(
                "another's  {}; replace it only if players no longer fetch that release",
                place.display()
            )),
            _ => upload(path, place),
        }
    }
    copies.into_iter().for_each(|place| upload(path, place));
}

/// What a player would make of what lies beside this URL.
pub(super) fn read_one(url: &str, manifest: &Manifest, controls: &Controls) -> Option<Meaning> {
    Some(read_place(url.as_ref(), manifest, controls).ok()?.meaning)
}

/// All are asked at once. One that has not answered `within` that time is silent.
pub(super) fn ask_all(
    urls: &[String],
    within: Duration,
    ask: &(dyn Fn(&str, &Controls) -> Option<Meaning> + Sync),
) -> Vec<Meaning> {
    let (controls, (running, all_done)) = (&Controls::default(), mpsc::channel::<()>());
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(urls.iter().map(|url| {
            let running = running.clone();
            let ask = move || {
                let _until_done = running;
                ask(url, controls)
            };
            std::thread::Builder::new().spawn_scoped(scope, ask).ok()
        }));
        drop(running);
        all_done.recv_timeout(within).ok();
        controls.stop();
        let answers = threads.into_iter().map(|it| it?.join().ok()?);
        answers.map(|it| it.unwrap_or(Meaning::Silence)).collect()
    })
}

/// Prints who has been told, and takes a withdrawal to the machines that origins have left.
fn tell_the_rest(
    exchange: &Exchange,
    (peers, unmoved): (&[Origin], &[Origin]),
    earlier: &Earlier,
) -> Result<(), Failure> {
    let Exchange { manifest: latest, answered, informed, .. } = exchange;
    let mut named = BTreeSet::new();
    for key in peers.iter().map(|it| &it.key).filter(|it| named.insert(**it)) {
        // A receipt names a key, which --peer may have given a second address.
        let mut addresses =
            Vec::from_iter(peers.iter().filter(|it| it.key == *key).map(|it| &*it.address));
        addresses.dedup();
        let address = addresses.join(" or ");
        let outcome = match (informed.contains(key), answered.contains(key)) {
            (true, _) => "told      ",
            (false, true) => "not saved ",
            (false, false) if exchange.other_version.contains(key) => "mismatch  ",
            (false, false) => "no answer ",
        };
        print(format_args!("{outcome} {address}"));
    }
    unmoved.iter().for_each(|it| print_former(&it.address, true));
    if latest.withdrawal().is_some() {
        // The others have been called there already.
        let origins = latest.terms().origins.iter().filter(|it| answered.contains(&it.key));
        for (address, is_told) in earlier.tell_formers(latest, &Vec::from_iter(origins.cloned()))? {
            print_former(&address, is_told);
        }
    }
    Ok(())
}

/// Of an address from which an origin has been moved.
pub(super) fn print_former(address: &str, is_told: bool) {
    match is_told {
        true => print(format_args!("told       {address}, from which that origin has been moved")),
        false => print(format_args!("still yes  {address}, if an origin was left running there")),
    }
}
