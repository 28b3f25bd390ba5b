//! `patchswarm withdraw` and `patchswarm amend`: the publisher's word during a launch.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use clap::Args;
use patchswarm_protocol::wire::Contact;
use patchswarm_runtime::files::{self, Lock, Readers};
use patchswarm_runtime::{
    Error, Exchange, is_url, load_manifest, load_manifest_as_published, read_with_servers,
    servers_location, statement_location, without_password,
};
use patchswarm_trust::{Change, Identity, Manifest, Notice, Origin, Statement, StatementError};
use patchswarm_update::Release;

use crate::args::{parse_contact, parse_origin};
use crate::earlier::Earlier;
use crate::failure::Failure;
use crate::log;
use crate::payloads::{listed_mirror_urls, mirror_urls};
use crate::screen::print;
use crate::statement_files::{
    amended_in, saying_yes, second_copy, statements_in, write_statements,
};

/// Time for two commands that wait in vain for an origin.
const TURN_WAIT_MAX: Duration = Duration::from_secs(30);
const TURN_LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Debug, Args)]
pub(crate) struct StatementArgs {
    /// The patch's manifest; the statement is written beside it, as MANIFEST.statement
    manifest: PathBuf,
    /// The publisher.key that signed the manifest
    #[arg(long, value_name = "FILE")]
    publisher_key: PathBuf,
    /// A seeder or player to tell besides the origins; may be repeated
    #[arg(long = "peer", value_name = "KEY@ADDR", value_parser = parse_contact)]
    contacts: Vec<Contact>,
    /// Another of the release's secrets, beside which its public folder may lie.
    #[arg(skip)]
    pub(crate) other_key: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub(crate) struct WithdrawArgs {
    #[command(flatten)]
    common: StatementArgs,
    /// One line that players are shown
    #[arg(long, value_name = "TEXT", default_value = "no reason was given")]
    reason: String,
}

#[derive(Debug, Args)]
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
}

pub(crate) fn withdraw(mut args: WithdrawArgs) -> Result<(), Failure> {
    log::install_for_warnings();
    args.common.look_past_a_channel();
    let _turn = args.common.take_turn();
    let (manifest, publisher) = args.common.open_at_any_cost()?;
    let change = Change::withdrawal(manifest.id(), &args.reason);
    let peers = args.common.peers(&manifest.terms().origins);
    let withdrawn = sign(&manifest, &publisher, change)?;
    let exchange = args.common.announce((&manifest, &withdrawn), &publisher, peers);
    if manifest.index().is_some() {
        print(
            "to promote another release on each channel that lists this one, even after a rollback; \
             until then, or until it expires, such a channel vouches for it",
        );
    }
    let exchange = exchange?;
    let silent = Vec::from_iter(exchange.uninformed_origins().map(|it| it.address.as_str()));
    match silent.is_empty() {
        true => Ok(()),
        false => {
            Err(other_version(&exchange, &exchange.manifest.terms().origins).unwrap_or_else(|| {
                Failure::NotAllTold(silent.join(", "), args.common.statement_path(&manifest))
            }))
        }
    }
}

pub(crate) fn amend(mut args: AmendArgs) -> Result<(), Failure> {
    if let Some(deadline) = args.deadline {
        return args.common.give_notice(|_| Ok(deadline.0));
    }
    log::install_for_warnings();
    args.common.look_past_a_channel();
    let _turn = args.common.take_turn();
    let (manifest, publisher) = args.common.open()?;
    let mut earlier = Earlier::read(&args.common.publisher_key, &manifest);
    // A statement replaces whole lists, so it must build on the latest, wherever that was made.
    let mut asked = args.common.peers(&manifest.terms().origins);
    let (mut before, mut unmoved) = earlier.exchange(&manifest, &asked)?;
    // That list may name origins that ours did not, and one of them may hold a later one still.
    while (before.manifest.terms().origins.iter())
        .any(|it| !before.answered.contains(&it.key) && !asked.contains(it))
    {
        asked = args.common.peers(&before.manifest.terms().origins);
        (before, unmoved) = earlier.exchange(&before.manifest, &asked)?;
    }
    let old = &before.manifest;
    if let Some(reason) = old.withdrawal() {
        return Err(Error::Withdrawn(reason.into()).into());
    }
    let new = sign(old, &publisher, args.change(&before, &earlier)?)?;
    new.check_family().map_err(StatementError::from)?;
    // One receipt confirms an amendment, so any one origin may be alone in holding the latest.
    let silent = old.terms().origins.iter().find(|it| !before.answered.contains(&it.key));
    if let Some(silent) = silent.filter(|_| !args.origins_down) {
        let unasked = || Failure::NotAsked(silent.address.clone());
        return Err(other_version(&before, &old.terms().origins).unwrap_or_else(unasked));
    }
    earlier.note(old, &unmoved, &new);

    let (old, origins) = (&old.terms().origins, &new.terms().origins);
    for index in old.len()..origins.len() {
        let key = new.spare_origin(&publisher, index as u8).expect("the statement was accepted");
        let path = args.common.publisher_key.with_file_name(format!("origin-{index}.key"));
        let is_ours = || files::read_key(&path).is_ok_and(|found| found.id() == key.id());
        if path.symlink_metadata().is_ok() && !is_ours() {
            return Err(Failure::OriginKeyTaken(path));
        }
        files::write_durably(&path, key.to_text().as_bytes(), Readers::OwnerOnly)?;
        print(format_args!("secret     {}", path.display()));
    }
    // An origin that is to move may not have done so yet, and one that is added has had no key.
    // If this amendment does not move it, a machine at a former address cannot confirm for it.
    let running = origins.iter().zip(old).map(|(new, old)| {
        let answered =
            asked.iter().rfind(|it| it.key == new.key && before.answered.contains(&it.key));
        answered
            .or(unmoved.iter().find(|it| it.key == new.key && new != old))
            .unwrap_or(new)
            .clone()
    });
    let peers = args.common.peers(&running.collect::<Vec<_>>());
    let replaced = args.common.announce((&before.manifest, &new), &publisher, peers)?.replaced;
    match replaced.is_some_and(|it| it.outranks(before.manifest.statement())) {
        true => Err(Failure::ReplacedAnother),
        false => Ok(()),
    }
}

/// Names those of these `peers` that could not be told for that reason, if there are any.
fn other_version(exchange: &Exchange, peers: &[Origin]) -> Option<Failure> {
    let others = peers.iter().filter(|it| exchange.other_version.contains(&it.key));
    let addresses = Vec::from_iter(others.map(|it| it.address.as_str()));
    (!addresses.is_empty()).then(|| Failure::OtherVersion(addresses.join(", ")))
}

impl AmendArgs {
    /// A peer still holds `earlier` if it has missed the last amendment, which may have been this one.
    fn change(&self, before: &Exchange, noted: &Earlier) -> Result<Change, Failure> {
        let (old, earlier) = (&before.manifest, before.replaced.as_ref());
        let mut origins: Vec<_> = old.terms().origins.iter().map(|it| it.address.clone()).collect();
        for (index, address) in &self.move_origin {
            let missing = || Failure::NoSuchServer(format!("origin {index}"));
            origins.get_mut(*index).ok_or_else(missing)?.clone_from(address);
        }
        let mut mirrors = old.terms().mirrors.clone();
        for url in &listed_mirror_urls(old, &self.remove_mirror) {
            let was_listed = old.published_mirrors().contains(url)
                || noted.mirrors().any(|it| it == without_password(url))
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

impl StatementArgs {
    /// Signs the notice that `make` gives for the manifest, writes it beside that, and tells the swarm.
    pub(crate) fn give_notice<N: Notice>(
        mut self,
        make: impl FnOnce(&Manifest) -> Result<N, Failure>,
    ) -> Result<(), Failure> {
        log::install_for_warnings();
        let given = self.manifest.clone();
        self.look_past_a_channel();
        let _turn = self.take_turn();
        let (mut old, publisher) = self.open()?;
        // A key cannot be taken back, and only an origin may know of a withdrawal from another machine.
        if old.withdrawal().is_none() {
            let earlier = Earlier::read(&self.publisher_key, &old);
            old = earlier.exchange(&old, &self.peers(&old.terms().origins))?.0.manifest;
        }
        if let Some(reason) = old.withdrawal() {
            return Err(Error::Withdrawn(reason.into()).into());
        }
        let new = sign(&old, &publisher, Change::notice(next_serial(&old), &make(&old)?))?;
        let told = self.announce((&old, &new), &publisher, self.peers(&old.terms().origins));
        if self.manifest == given && !is_url(&given) && new.index().is_some() {
            print(
                "to run this again on any channel that has a copy of this release; new servers look only there",
            );
        }
        told.map(drop)
    }

    /// A statement belongs beside the manifest that a channel names. Any failure is met again.
    fn look_past_a_channel(&mut self) {
        // A pipe can be read only once.
        let is_a_file = self.publisher_key.is_file();
        let key = is_a_file.then(|| files::read_key(&self.publisher_key).ok()).flatten();
        if (is_url(&self.manifest) || self.manifest.is_file())
            && let Ok(manifest) = load_manifest_as_published(&self.manifest, key.map(|it| it.id()))
            && let Some(via) = manifest.via()
        {
            self.manifest.clone_from(&via.manifest_at[0]);
            print(format_args!(
                "release    {}",
                without_password(&self.manifest.to_string_lossy())
            ));
        }
    }

    /// Waits for any other command that uses this key's folder, since each builds on what the last
    /// one wrote. Without the lock it goes on: nothing may keep a patch from being withdrawn.
    fn take_turn(&self) -> Option<Lock> {
        let key = std::path::absolute(&self.publisher_key).ok()?;
        let began = Instant::now();
        loop {
            match Lock::on_folder(key.parent()?).ok()? {
                None if began.elapsed() < TURN_WAIT_MAX => sleep(TURN_LOOK_EVERY),
                lock => return lock,
            }
        }
    }

    fn open(&self) -> Result<(Manifest, Identity), Failure> {
        let publisher = files::read_key(&self.publisher_key)?;
        let manifest =
            load_manifest(&self.manifest, Some(publisher.id())).map_err(|error| match error {
                Error::WrongPublisher { .. } => {
                    Failure::NotThePublisher(self.publisher_key.clone())
                }
                error => error.into(),
            })?;
        // What the last command wrote may not have been uploaded yet.
        let folder = self.publisher_key.with_file_name("");
        Ok((amended_in(&folder, &manifest)?, publisher))
    }

    /// A withdrawal builds on no earlier statement, so one that is damaged is moved out of its way.
    /// One that cannot be read may be sound, and another release's, so it is only passed over.
    fn open_at_any_cost(&self) -> Result<(Manifest, Identity), Failure> {
        let is_statement =
            |path: &Path| is_url(path) || path.extension().is_some_and(|it| it == "statement");
        loop {
            match self.open() {
                Err(Failure::Runtime(Error::File { path, .. })) if is_statement(&path) => {
                    print(format_args!("unreadable {}", path.display()));
                    return self.open_past_damage();
                }
                Err(Failure::Runtime(Error::Statement { path, .. })) if is_statement(&path) => {
                    let aside = files::with_suffix(&path, ".damaged");
                    if is_url(&path) || std::fs::rename(&path, &aside).is_err() {
                        print(format_args!("damaged    {}", path.display()));
                        return self.open_past_damage();
                    }
                    print(format_args!("damaged    {}", aside.display()));
                }
                opened => return opened,
            }
        }
    }

    /// Those statements that can be read still say where the origins are.
    fn open_past_damage(&self) -> Result<(Manifest, Identity), Failure> {
        let publisher = files::read_key(&self.publisher_key)?;
        let mut manifest = load_manifest(&self.manifest, Some(publisher.id()))
            .or_else(|_| load_manifest_as_published(&self.manifest, publisher.id()))?;
        for path in statements_in(&self.publisher_key.with_file_name(""), &manifest) {
            manifest = manifest.amended_by_any(&read_with_servers(path).unwrap_or_default());
        }
        Ok((manifest, publisher))
    }

    /// For a manifest on the web it lies beside the key, which may have signed many of one name.
    fn statement_path(&self, manifest: &Manifest) -> PathBuf {
        statement_location(&match is_url(&self.manifest) {
            true => self.publisher_key.with_file_name(format!("{:.16}", manifest.id())),
            false => self.manifest.clone(),
        })
    }

    /// The URLs beside which players may look for a statement. One that has heard of no amendment,
    /// or not of this one, asks mirrors that have been removed since.
    fn urls(&self, old: &Manifest, new: &Manifest, earlier: &Earlier) -> Vec<String> {
        let own = self.manifest.to_str().filter(|_| is_url(&self.manifest));
        let mut urls = Vec::from_iter(own.map(String::from));
        for mirrors in [&new.terms().mirrors[..], &old.terms().mirrors, new.published_mirrors()] {
            add_missing(&mut urls, mirrors);
        }
        urls.iter_mut().for_each(|url| *url = without_password(url));
        add_missing(&mut urls, &Vec::from_iter(earlier.mirrors().map(String::from)));
        // A mirror is usually a copy of the whole public folder, from which players get the manifest too.
        let manifests = urls.iter().filter_map(|it| it.strip_suffix(Release::patch_name(new)));
        let manifests = Vec::from_iter(manifests.map(|it| format!("{it}{}", Release::MANIFEST)));
        add_missing(&mut urls, &manifests);
        urls
    }

    fn peers(&self, origins: &[Origin]) -> Vec<Origin> {
        let others = self.contacts.iter().filter_map(|contact| {
            Some(Origin { key: contact.peer, address: contact.address.direct?.to_string() })
        });
        origins.iter().cloned().chain(others).collect()
    }

    /// The file comes first: with it, the statement takes effect even if nobody answers now. But
    /// the peers are told though it cannot be written.
    fn announce(
        &self,
        (old, manifest): (&Manifest, &Manifest),
        publisher: &Identity,
        mut peers: Vec<Origin>,
    ) -> Result<Exchange, Failure> {
        let path = self.statement_path(manifest);
        let keys = Vec::from_iter(self.other_key.iter().chain([&self.publisher_key]));
        let copies = saying_yes(&self.manifest, &keys, manifest, &path);
        let write = |manifest: &Manifest| {
            for copy in &copies {
                if let Err(error) = write_statements(copy, manifest, publisher) {
                    print(format_args!("unwritten  {error}"));
                }
            }
            write_statements(&path, manifest, publisher)
        };
        let mut written = write(manifest);
        if let Err(Error::Withdrawn(reason)) = written {
            return Err(Error::Withdrawn(reason).into());
        }
        match &written {
            Ok(()) => print(format_args!("public     {}", path.display())),
            Err(error) => print(format_args!("unwritten  {error}")),
        }

        let earlier = Earlier::read(&self.publisher_key, manifest);
        let (mut exchange, mut unmoved) = earlier.exchange(manifest, &peers)?;
        // A receipt from a machine that an origin has left is not that origin's.
        while manifest.withdrawal().is_some()
            && exchange.manifest.terms().origins.iter().any(|it| !peers.contains(it))
        {
            peers = self.peers(&exchange.manifest.terms().origins);
            (exchange, unmoved) = earlier.exchange(&exchange.manifest, &peers)?;
        }
        let Exchange { manifest: latest, answered, informed, .. } = &exchange;
        if !latest.statements().eq(manifest.statements()) {
            written = write(latest);
        }
        let is_in_force = latest.statements().any(|it| Some(it) == manifest.statements().next());
        if !is_in_force || latest.withdrawal() != manifest.withdrawal() {
            return Err(Failure::Outranked);
        }
        tell_the_rest(&exchange, (&peers, &unmoved), &earlier)?;
        if let Err(error) = written {
            for url in
                self.urls(old, latest, &earlier).iter().filter(|_| latest.withdrawal().is_some())
            {
                print(format_args!("still yes  {}", statement_location(url.as_ref()).display()));
            }
            if informed.is_empty() {
                return Err(error.into());
            }
            tracing::warn!(%error, "the swarm has been told, but there is no file to upload; run this again where it can be written");
            return Ok(exchange);
        }
        self.print_uploads(&path, &self.urls(old, latest, &earlier), latest);
        match (informed.is_empty(), answered.is_empty()) {
            (false, _) => Ok(exchange),
            (true, _) if !unmoved.is_empty() => Err(Failure::OnlyFormerTold),
            (true, false) => Err(Failure::NobodySaved),
            (true, true) => {
                Err(other_version(&exchange, &peers).unwrap_or(Failure::NobodyTold(path)))
            }
        }
    }

    fn print_uploads(&self, path: &Path, urls: &[String], latest: &Manifest) {
        let upload = |file: &Path, copy: PathBuf| {
            print(format_args!("to upload  {} as {}", file.display(), copy.display()));
        };
        if latest.withdrawal().is_some() && latest.statements().nth(1).is_some() {
            print(format_args!("to servers {} too", servers_location(path).display()));
            if is_url(&self.manifest) {
                let url = without_password(&self.manifest.to_string_lossy());
                upload(
                    &servers_location(path),
                    servers_location(&statement_location(url.as_ref())),
                );
            }
        }
        let places = Vec::from_iter(urls.iter().map(|url| statement_location(url.as_ref())));
        let copies = BTreeSet::from_iter(places.iter().filter_map(|it| second_copy(it, latest)));
        places.into_iter().chain(copies).for_each(|place| upload(path, place));
        if latest.withdrawal().is_some() && latest.index().is_some() {
            print(format_args!(
                "still yes  each of those URLs until then, and any other copy of the public folder on the \
                 web, to players who reach no origin"
            ));
        }
    }
}

/// Prints who has been told, and takes a withdrawal to the machines that origins have left.
fn tell_the_rest(
    exchange: &Exchange,
    (peers, unmoved): (&[Origin], &[Origin]),
    earlier: &Earlier,
) -> Result<(), Failure> {
    let Exchange { manifest: latest, answered, informed, .. } = exchange;
    for Origin { key, address } in peers {
        let outcome = match (informed.contains(key), answered.contains(key)) {
            (true, _) => "told      ",
            (false, true) => "not saved ",
            (false, false) if exchange.other_version.contains(key) => "mismatch  ",
            (false, false) => "no answer ",
        };
        print(format_args!("{outcome} {address}"));
    }
    for Origin { address, .. } in unmoved {
        print(format_args!("told       {address}, from which that origin has been moved"));
    }
    if latest.withdrawal().is_some() {
        // The others have been called there already.
        let origins = latest.terms().origins.iter().filter(|it| answered.contains(&it.key));
        for (address, is_told) in earlier.tell_formers(latest, &Vec::from_iter(origins.cloned()))? {
            match is_told {
                true => print(format_args!(
                    "told       {address}, from which that origin has been moved"
                )),
                false => {
                    print(format_args!("still yes  {address}, if an origin was left running there"))
                }
            }
        }
    }
    Ok(())
}

fn next_serial(manifest: &Manifest) -> u64 {
    manifest.next_serial(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs())
}

fn sign(manifest: &Manifest, publisher: &Identity, change: Change) -> Result<Manifest, Failure> {
    Ok(manifest.amended(&Statement::issue(manifest, publisher, change))?)
}

/// So that running a command again adds nothing twice.
fn add_missing(list: &mut Vec<String>, more: &[String]) {
    for item in more {
        if !list.contains(item) {
            list.push(item.clone());
        }
    }
}

fn parse_move(text: &str) -> Result<(usize, String), &'static str> {
    let parse =
        |(index, address): (&str, &str)| Some((index.parse().ok()?, parse_origin(address).ok()?));
    text.split_once('=').and_then(parse).ok_or("give the N of origin-N.key, then =, then HOST:PORT")
}
