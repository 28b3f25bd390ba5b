//! What a launcher asks before it updates.

use std::sync::Arc;

use patchswarm_runtime::{self as runtime, Controls, Manifest};
use patchswarm_trust::PatchId;
use serde::Serialize;

use crate::channel::Channel;
use crate::install::{Choice, Disk, Pace, Profile, cost, recorded};
use crate::locking::InstallLock;
use crate::origins::{self, ensure_unexpired, is_superseded};
use crate::{Condition, Error, Options, Target, updater};

/// The first may show that the channel has gone on, and the second is then about its new release.
const QUESTIONS_MAX: u32 = 2;

/// See [`status`]. As JSON, it is what `patchswarm status --json` prints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "event", rename = "status")]
pub struct Status {
    /// What the folder holds, or was last being brought to.
    pub installed: Option<Named>,
    /// What its files say.
    pub condition: Option<Condition>,
    /// The release that the channel gives this install, or the manifest's.
    pub latest: Named,
    /// The publisher's reason, if that release is known to be withdrawn.
    pub withdrawn: Option<String>,
    /// Whether that release is sealed, as far as is known. It can be fetched, but not installed.
    pub sealed: bool,
    /// Its parts, in their order. A sealed one shows none.
    pub parts: Vec<PartStatus>,
    /// Whether the game is that release, has just the chosen parts, is ready, and knows of any new key. It is
    /// false if the release is withdrawn, and during a rollout in which the install has yet to draw its lot.
    pub up_to_date: bool,
    /// Whether an origin has just confirmed that `latest` stands, and that its channel names it. Otherwise all of
    /// this may rest on a stale copy.
    pub confirmed: bool,
    /// What an update has yet to fetch.
    pub download_bytes: u64,
    /// The disk that it needs, besides what is taken now.
    pub disk_bytes: u64,
}

/// One part of a release, for a launcher to offer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PartStatus {
    /// What [`Options::parts`] calls it.
    pub name: String,
    /// Its size once it is installed.
    pub bytes: u64,
    /// Whether an update with these options would leave the game with it.
    pub chosen: bool,
}

/// A release, for a program and for a player.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Named {
    /// Its manifest's id, which a ticket names.
    pub release: PatchId,
    /// See [`Index::version`](crate::format::Index::version).
    pub version: String,
}

impl Target {
    /// Loads the manifest, lets `adjust` complete the options, and gives their [`status`]. It blocks, and writes nothing.
    pub fn status(
        &self,
        controls: &Controls,
        adjust: impl FnOnce(&mut Options) -> Result<(), Error>,
    ) -> Result<Status, Error> {
        status(&self.load_latest(controls, adjust)?, controls)
    }
}

/// What an update with these options would take. It writes nothing, so it may run beside an update, and it asks
/// the origins, which takes a few seconds if none answers. A channel or a release that the update would refuse is an error.
/// Read the manifest with [`load_manifest_for_status`](crate::load_manifest_for_status), which writes nothing either.
/// `controls` can stop it while it hashes a game.
pub fn status(options: &Options, controls: &Controls) -> Result<Status, Error> {
    options.peer.check()?;
    let mut options = options.clone();
    let channel =
        Channel::new(Arc::new(InstallLock::new(&options.install)), options.seed()?).in_a_hurry();
    options.peer.manifest = channel.first(&options.peer, controls)?;
    let mut weighed = weigh(&options, controls);
    let mut questions = 0;
    loop {
        // A manifest that is refused may be a stranger's, whose addresses must not be called.
        if weighed.as_ref().is_err_and(|error| !error.may_come_of_a_stale_ledger()) {
            return weighed.map_err(Error::told_as_in_use);
        }
        let answer = origins::ask(&options.peer, controls)?;
        let (confirmed, heard) = (answer.is_confirmed(), answer.manifest);
        channel.hear(&heard);
        // A question about a withdrawn release ends at once, and a cache may hide what has taken its place.
        while heard.withdrawal().is_some()
            && !channel.has_gone_on(&heard)
            && channel.ask(&options.peer, controls)
        {}
        let heard = channel.current(&heard);
        let successor = match is_superseded(&heard).then(|| channel.load(&heard, controls)) {
            // A withdrawal can be told, though the site lacks what has replaced the release.
            Some(Err(_)) if heard.withdrawal().is_some() => None,
            loaded => loaded.transpose()?,
        };
        let has_gone_on = successor.is_some();
        if has_gone_on || heard.memory() != options.peer.manifest.memory() {
            options.peer.manifest = successor.unwrap_or(heard);
            weighed = weigh(&options, controls);
        }
        questions += 1;
        if !has_gone_on || questions == QUESTIONS_MAX {
            let status = weighed.map_err(Error::told_as_in_use)?;
            return Ok(Status { confirmed, ..status });
        }
    }
}

/// Whether an update would draw the install's lot, and a rollout may then take it.
fn may_be_drawn(manifest: &Manifest) -> bool {
    manifest.cohort().is_some_and(|it| it.seed.is_none())
        && manifest.channel_state().is_some_and(|it| it.percent > 0)
}

/// The same with no question, by the ledger that the manifest has.
pub(crate) fn weigh(options: &Options, controls: &Controls) -> Result<Status, Error> {
    let Options { install, peer, parts, .. } = options;
    updater::check_meant(options)?;
    ensure_unexpired(peer, controls)?;
    let disk = Disk::existing(install)?;
    let profile = disk.as_ref().map(Profile::read).transpose()?.unwrap_or_default();
    let manifest =
        &runtime::amended_manifest(&peer.state, &profile.vet(disk.as_ref(), options.request())?)?;
    let mut choice = disk.as_ref().map(Choice::read).transpose()?.unwrap_or_default();
    let (release, (found, build)) = (choice.open(manifest)?, recorded(install)?.unzip());
    let wishes = options.wishes();
    let pace = Pace::new(controls.clone(), Arc::new(drop));
    if let Some(disk) = &disk {
        choice = choice.once_finished(disk, &release, &pace)?;
    }
    let chosen = choice.parts(disk.as_ref(), &release, parts.as_ref(), controls)?;
    let (release, whole) = (release.with_parts(&chosen), release.whole());
    let up_to_date = build.as_ref() == Some(&release.index().build)
        && found.as_ref().is_some_and(|it| it.ready && it.release == manifest.id());
    let part = |(name, number): (&String, u8)| {
        let paths = whole.part_of.iter().filter(|(_, it)| **it == number);
        let bytes = paths.filter_map(|(path, _)| Some(whole.build.find(path)?.size())).sum();
        PartStatus { name: name.clone(), bytes, chosen: chosen.contains(&number) }
    };
    let (download_bytes, disk_bytes) = match up_to_date {
        true => (0, 0),
        false => cost(&release, (&chosen, &wishes), install, &pace)?,
    };
    Ok(Status {
        condition: found.as_ref().map(|it| it.condition),
        installed: found.map(|it| Named { release: it.release, version: it.version }),
        latest: Named { release: manifest.id(), version: release.index().version.clone() },
        withdrawn: manifest.withdrawal().map(String::from),
        sealed: release.is_sealed(),
        parts: whole.parts.iter().zip(1..=u8::MAX).map(part).collect(),
        up_to_date: up_to_date
            && manifest.withdrawal().is_none()
            && !may_be_drawn(manifest)
            && !manifest.game().is_some_and(|it| profile.lacks_a_handover_of(it)),
        confirmed: false,
        download_bytes,
        disk_bytes,
    })
}
