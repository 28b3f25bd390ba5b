//! What must exist before release: the patch, its manifest, and each peer's
//! folder, key and ticket.

mod command;

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use patchswarm_scenario::timeline::Bytes32;
use patchswarm_scenario::{Action, Peer, PeerIndex, Plan, Role, RunFolder, Stop};
use patchswarm_trust::{
    Identity, Layout, ListedSeeder, Manifest, Origin, PeerId, SeederList, Terms, Ticket,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::accounts::Accounts;
use crate::clock::Clock;
use crate::disk::{Disk, IDENTITY_FILE, unless_missing};
use crate::install::{self, Versions};
use crate::net::Network;
use crate::studio::{self, Studio};
use crate::{Programs, sys};

/// Room for one peer's record, log and state, beside a share of the patch's size.
const NOTES_BYTES: u64 = 2 << 20;
const NOTES_SHARE: u64 = 50;

/// A launch that is ready to start.
pub(crate) struct Stage<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) programs: &'a Programs,
    pub(crate) folder: RunFolder,
    pub(crate) network: Arc<dyn Network>,
    /// The key that each peer arrives with.
    pub(crate) ids: Vec<PeerId>,
    /// Present if players install a game.
    pub(crate) versions: Option<Versions>,
    /// Present in a launch on a channel.
    pub(crate) studio: Option<Studio>,
    /// The peers that run on this machine. A fleet's plan has a hundred times as many.
    here: Vec<PeerIndex>,
    identities: Vec<Identity>,
    publisher: Identity,
    admission: Identity,
    /// For each peer, whether the plan ever makes its clock wrong.
    shifted: Vec<bool>,
    /// For each peer, whether the plan rots its disk.
    rots: Vec<bool>,
    /// For each peer, whether the plan ever leaves it without an origin.
    stranded: Vec<bool>,
}

impl<'a> Stage<'a> {
    /// Touches no file.
    pub(crate) fn new(
        plan: &'a Plan,
        programs: &'a Programs,
        folder: RunFolder,
        network: Arc<dyn Network>,
    ) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(plan.seed);
        let [publisher, admission] = [(); 2].map(|()| Identity::generate(&mut rng));
        let identities: Vec<_> = plan.peers.iter().map(|_| Identity::generate(&mut rng)).collect();
        let mut shifted = struck(plan, |a| matches!(a, Action::Freeze(_) | Action::StepClock(..)));
        for (shifted, peer) in shifted.iter_mut().zip(&plan.peers) {
            *shifted |= peer.clock_offset_us != 0;
        }
        let stranded = |peer| network.is_here(peer) && plan.loses_all_origins(peer);
        Self {
            plan,
            programs,
            studio: plan
                .channel
                .then(|| Studio::new(plan, &folder, &programs.peer, network.clone())),
            folder,
            ids: identities.iter().map(Identity::id).collect(),
            versions: plan.has_installs().then(|| Versions::of(plan)),
            shifted,
            rots: struck(plan, |action| matches!(action, Action::Rot(..))),
            stranded: (0..plan.peers.len()).map(stranded).collect(),
            here: (0..plan.peers.len()).filter(|&peer| network.is_here(peer)).collect(),
            network,
            publisher,
            admission,
            identities,
        }
    }

    /// Writes all that this machine's peers need.
    pub(crate) fn set(&self) -> Result<()> {
        let manifest = match &self.studio {
            Some(studio) if !studio.is_here() => {
                Manifest::from_bytes(&fs::read(self.folder.manifest())?)?
            }
            _ => self.publish(&self.publisher, self.admission.id())?,
        };
        fs::write(self.folder.manifest(), manifest.to_bytes())?;
        self.list_seeders()?;
        fs::write(self.admission_key(), self.admission.to_text())?;
        fs::create_dir(self.coven())?;
        for peer in self.peers_here() {
            let identity = &self.identities[peer];
            let seeder = self.plan.peers[peer].role == Role::Seeder;
            let issue = if self.plan.channel { studio::ticket } else { Ticket::issue_as };
            let ticket = issue(&manifest, &identity.id(), &self.admission, seeder);
            self.furnish(peer, identity, &ticket)?;
        }
        Ok(())
    }

    /// The peers that run on this machine.
    pub(crate) fn peers_here(&self) -> impl Iterator<Item = PeerIndex> {
        self.here.iter().copied()
    }

    /// When the service's ticket reached a player's disk, if it has.
    pub(crate) fn ticket_came_us(&self, peer: PeerIndex) -> io::Result<Option<u64>> {
        let ticket = self.folder.state(&self.plan.peers[peer]).join("ticket");
        Ok(unless_missing(sys::written_us(&ticket))?.filter(|_| self.plan.service))
    }

    /// What faults can do to `peer`'s files.
    pub(crate) fn disk(&self, peer: PeerIndex) -> Disk {
        let planned = &self.plan.peers[peer];
        Disk {
            home: self.folder.peer(planned),
            state: self.folder.state(planned),
            output: self.folder.output(planned),
            source: is_source(planned).then(|| self.source(peer)),
        }
    }

    /// `peer`'s clocks as they are on its arrival.
    pub(crate) fn clock(&self, peer: PeerIndex) -> Result<Clock> {
        Ok(Clock::new(self.clock_file(peer), self.plan.peers[peer].clock_offset_us)?)
    }

    /// The key that `peer` would start with now. A rejoining attacker changes its own.
    pub(crate) fn current_id(&self, peer: PeerIndex) -> PeerId {
        let text = fs::read_to_string(self.identity_file(peer)).unwrap_or_default();
        Identity::from_text(&text).map_or(self.ids[peer], |identity| identity.id())
    }

    /// The secret of a key that some peer arrived with.
    pub(crate) fn identity_of(&self, key: &Bytes32) -> Option<&Identity> {
        self.ids.iter().position(|id| id.0 == key.0).map(|peer| &self.identities[peer])
    }

    /// Where `peer`'s standard error goes.
    pub(crate) fn log(&self, peer: PeerIndex) -> PathBuf {
        self.file(peer, "log")
    }

    fn list_seeders(&self) -> Result<()> {
        let listed = |peer: PeerIndex| ListedSeeder {
            key: self.ids[peer],
            address: self.network.public_address(peer).into(),
        };
        let list = SeederList::sign(self.plan.listed_seeders(listed), &self.publisher)?;
        if list.count() > 0 && !self.plan.service {
            let mut path = self.folder.manifest().into_os_string();
            path.push(SeederList::SUFFIX);
            fs::write(path, list.to_bytes())?;
        }
        Ok(())
    }

    fn publish(&self, publisher: &Identity, admission: PeerId) -> Result<Manifest> {
        let plan = self.plan;
        let origin = |peer: PeerIndex| Origin {
            key: self.ids[peer],
            address: self.network.public_address(peer).to_string(),
        };
        let terms = Terms {
            origins: plan.origins().map(origin).collect(),
            mirrors: crate::mirrors::urls(plan, &*self.network),
            admission,
            open: false,
            key_interval: Duration::from_micros(plan.key_interval_us),
            max_skew: Duration::from_micros(plan.max_skew_us),
            deadline: None,
            game: None,
            spare_origins: Vec::new(),
        };
        if plan.has_installs() {
            let origins = plan
                .origins()
                .enumerate()
                .map(|(place, it)| (format!("origin-{place}"), &self.identities[it]));
            let keys = origins
                .chain([("publisher".into(), publisher), ("admission".into(), &self.admission)]);
            fs::create_dir(self.keys())?;
            for (name, key) in keys {
                fs::write(self.keys().join(format!("{name}.key")), key.to_checked_text())?;
            }
            return match &self.studio {
                Some(studio) => studio.begin(plan, &terms),
                None => install::release(
                    (plan, &self.folder),
                    &self.programs.peer,
                    &terms,
                    &self.keys(),
                ),
            };
        }
        let mut patch = BufWriter::with_capacity(1 << 20, File::create(self.folder.patch())?);
        io::copy(&mut plan.patch().reader(), &mut patch).context("cannot write the patch")?;
        patch.flush()?;
        let layout = Layout::new(plan.patch_bytes, Layout::default_block_len(plan.patch_bytes))?;
        Ok(Manifest::publish(File::open(self.folder.patch())?, layout, terms, publisher)?)
    }

    fn furnish(&self, peer: PeerIndex, identity: &Identity, ticket: &Ticket) -> Result<()> {
        let planned = &self.plan.peers[peer];
        fs::create_dir_all(self.folder.peer(planned))?;
        fs::create_dir_all(self.folder.state(planned))?;
        fs::write(self.identity_file(peer), identity.to_text())?;
        match self.accounts_for(peer) {
            Some(accounts) => fs::write(self.file(peer, "login"), accounts.token(&planned.name)?)?,
            None => fs::write(self.file(peer, "ticket"), ticket.to_string())?,
        }
        if let Some(studio) = self.studio.as_ref().filter(|_| is_source(planned)) {
            studio.stock(&self.source(peer))?;
        } else if is_source(planned) && self.rots[peer] {
            fs::copy(self.folder.patch(), self.source(peer))?;
        } else if planned.role == Role::Seeder && !planned.honest() {
            // Attackers run as players, so one that seeds starts with its download done.
            match self.plan.has_installs() {
                true => studio::link_objects(&self.objects(), &self.folder.output(planned))?,
                false => _ = fs::copy(self.folder.patch(), self.folder.output(planned))?,
            }
        } else if self.plan.has_installs() && planned.role == Role::Player && planned.honest() {
            install::furnish(&self.folder, planned)?;
        }
        Ok(())
    }

    /// The file that an origin or seeder serves. All share one, unless it is to rot. On a channel each has a store.
    fn source(&self, peer: PeerIndex) -> PathBuf {
        match (self.rots[peer], self.plan.is_update()) {
            // `serve` keeps its peer's state in a folder of that name beside its releases.
            _ if self.plan.service => self.folder.state(&self.plan.peers[peer]).with_file_name(""),
            _ if self.plan.channel => self.file(peer, "store"),
            (true, _) => self.file(peer, "patch.bin"),
            (false, true) => install::public_folder(&self.folder),
            (false, false) => self.folder.patch(),
        }
    }

    /// Present if `peer` deals with the service. A hostile seeder cannot enrol, and has its ticket from the lab.
    fn accounts_for(&self, peer: PeerIndex) -> Option<&Accounts> {
        let planned = &self.plan.peers[peer];
        let accounts = self.studio.as_ref()?.accounts.as_ref();
        accounts.filter(|_| planned.role == Role::Player || planned.honest())
    }

    /// The folder with the objects of a release, or of them all.
    fn objects(&self) -> PathBuf {
        match self.plan.channel {
            true => self.folder.objects(),
            false => install::public_folder(&self.folder).join("objects"),
        }
    }

    fn keys(&self) -> PathBuf {
        self.folder.root().join("keys")
    }

    fn identity_file(&self, peer: PeerIndex) -> PathBuf {
        self.folder.state(&self.plan.peers[peer]).join(IDENTITY_FILE)
    }

    /// A release's origin has it from the studio's folder, so that it needs no `vouch` after a wipe.
    fn origin_key(&self, peer: PeerIndex) -> PathBuf {
        match self.plan.origins().position(|it| it == peer).filter(|_| self.plan.has_installs()) {
            Some(place) if self.plan.channel => self.keys().join(format!("origin-{place}.key")),
            Some(place) => {
                install::public_folder(&self.folder).with_file_name(format!("origin-{place}.key"))
            }
            None => self.identity_file(peer),
        }
    }

    fn clock_file(&self, peer: PeerIndex) -> Option<PathBuf> {
        (self.shifted[peer] && self.network.is_here(peer)).then(|| self.file(peer, "clock-shift"))
    }

    fn admission_key(&self) -> PathBuf {
        self.folder.root().join("admission.key")
    }

    fn coven(&self) -> PathBuf {
        self.folder.root().join("coven")
    }

    fn file(&self, peer: PeerIndex, name: &str) -> PathBuf {
        self.folder.peer(&self.plan.peers[peer]).join(name)
    }
}

/// The most disk space that a run of `plan` can take on this machine.
pub(crate) fn disk_needed(plan: &Plan, network: &dyn Network) -> u64 {
    let rots = struck(plan, |action| matches!(action, Action::Rot(..)));
    let here = || (0..plan.peers.len()).filter(|&peer| network.is_here(peer));
    let own_copies = here().filter(|&peer| !is_source(&plan.peers[peer]) || rots[peer]).count();
    let (mut snapshots, mut snapshots_max) = (0, 0);
    for step in plan.steps.iter().filter(|s| s.action.peer().is_some_and(|p| network.is_here(p))) {
        match step.action {
            Action::Snapshot(..) => snapshots += 1,
            Action::Stop(_, Stop::Rollback(_)) => snapshots -= 1,
            _ => {}
        }
        snapshots_max = snapshots.max(snapshots_max);
    }
    let notes = here().count() as u64 * (NOTES_BYTES + plan.patch_bytes / NOTES_SHARE);
    // A player of an update holds its download beside the new files, and the builds are kept too.
    let downloads = here().map(|peer| plan.peers[peer].changed_percent.unwrap_or(100.0) / 100.0);
    let extra = downloads.sum::<f64>() as usize
        + 3
        + 2 * (plan.older_versions().len() + plan.hotfixes.len());
    (1 + own_copies + snapshots_max + if plan.has_installs() { extra } else { 0 }) as u64
        * plan.patch_bytes
        + notes
}

/// Whether `peer` runs `origin` or `seed`, on a patch that it did not download.
fn is_source(peer: &Peer) -> bool {
    peer.role != Role::Player && peer.honest()
}

/// For each peer, whether any of its steps is of the `wanted` kind.
fn struck(plan: &Plan, wanted: impl Fn(Action) -> bool) -> Vec<bool> {
    let mut struck = vec![false; plan.peers.len()];
    for peer in plan.steps.iter().filter(|s| wanted(s.action)).filter_map(|s| s.action.peer()) {
        struck[peer] = true;
    }
    struck
}
