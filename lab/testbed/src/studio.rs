//! The studio of a launch on a channel. It keeps the game in a store, with the product's own commands.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use patchswarm_scenario::{PeerIndex, Plan, Release, RunFolder, Turn};
use patchswarm_trust::{GameGrant, Identity, Ledger, Manifest, PatchId, PeerId, Terms, Ticket};

use crate::install::{link_files, write_build};
use crate::net::Network;
use crate::sys;

const CHANNEL: &str = "live";
const CHANNEL_FILE: &str = "live.channel";

/// A folder that has this file is a server's `--store`.
const STORE_MARK: &str = "patchswarm-store";

/// A command has changed the store, but some origin has not confirmed that.
const PENDING: i32 = 7;

#[derive(Clone)]
pub(crate) struct Studio {
    folder: RunFolder,
    program: PathBuf,
    network: Arc<dyn Network>,
    /// The web server's machine, on which the commands run too.
    host: PeerIndex,
    /// What every push is told.
    terms: [String; 2],
}

/// How a [`Turn`] went.
pub(crate) struct Taken {
    /// When the store had it.
    pub(crate) at_us: u64,
    /// Whether every origin has given a receipt.
    pub(crate) is_confirmed: bool,
}

impl Studio {
    pub(crate) fn new(
        plan: &Plan,
        folder: &RunFolder,
        program: &Path,
        network: Arc<dyn Network>,
    ) -> Self {
        let terms = [
            format!("--key-interval={}us", plan.key_interval_us),
            format!("--max-skew={}us", plan.max_skew_us),
        ];
        Self {
            folder: folder.clone(),
            program: program.into(),
            network,
            host: plan.peers.len(),
            terms,
        }
    }

    /// What the launch's mirror serves.
    pub(crate) fn store(folder: &RunFolder) -> PathBuf {
        folder.root().join("store")
    }

    pub(crate) fn channel_url(&self) -> String {
        format!("{}/{CHANNEL_FILE}", self.url())
    }

    /// Writes every release's build, begins the game with the secrets in the run's `keys`, and pushes the first.
    pub(crate) fn begin(&self, plan: &Plan, terms: &Terms) -> Result<Manifest> {
        for release in 0..=plan.hotfixes.len() {
            write_build(plan.build_of(release), &self.build(release))?;
        }
        let origins = terms.origins.iter().map(|it| format!("--origin={}", it.address));
        let mut init =
            self.command(["init", "--store=store", "--product=lab", "--url", &self.url()]);
        run(init.args(origins))?;
        // Nothing runs yet, so the calls to the origins fail at once.
        run(&mut self.push(0))?;
        self.collect(0)
    }

    /// Runs the command for this turn, and returns when it has ended.
    pub(crate) fn take(&self, release: Release, turn: Turn) -> Result<Taken> {
        let (version, is_new) = (release.to_string(), !self.folder.manifest_of(release).exists());
        let mut command = match turn {
            Turn::Rollback => {
                self.command(["rollback", CHANNEL, "--reason=as planned", "--release", &version])
            }
            _ if is_new => self.push(release),
            _ => self.command(["promote", &version, "--to", CHANNEL]),
        };
        if let Turn::Rollout(percent) = turn {
            command.arg(format!("--percent={percent}"));
        }
        let is_confirmed = run(&mut command)?;
        let written = fs::metadata(Self::store(&self.folder).join(CHANNEL_FILE))?.modified()?;
        let age = SystemTime::now().duration_since(written).unwrap_or_default();
        let at_us = sys::now_us() - age.as_micros() as u64;
        self.collect(release)?;
        Ok(Taken { at_us, is_confirmed })
    }

    /// Gives a server the first release's objects, as if it had fetched them the day before.
    pub(crate) fn stock(&self, server_store: &Path) -> io::Result<()> {
        link_objects(&self.folder.objects(), &server_store.join("objects"))?;
        fs::write(server_store.join(STORE_MARK), [])
    }

    fn push(&self, release: Release) -> Command {
        let version = release.to_string();
        let mut command = self.command([
            "push",
            "--level=1",
            "--wait=60s",
            "--to",
            CHANNEL,
            "--version",
            &version,
        ]);
        command.args(&self.terms).arg(self.build(release));
        command
    }

    /// Puts the manifests that a push has just written, and their objects, where the checker and the attackers look.
    fn collect(&self, release: Release) -> Result<Manifest> {
        let store = Self::store(&self.folder);
        let stored =
            |id: PatchId| store.join(format!("releases/{:.16}/release.manifest", id.to_string()));
        let ledger = Ledger::from_bytes(&fs::read(store.join("ledger"))?)?;
        let path = self.folder.manifest_of(release);
        if !path.exists() {
            let entry = ledger.releases().find(|(_, it)| it.version == release.to_string());
            fs::copy(stored(entry.context("the ledger lacks the release")?.0), &path)?;
        }
        for (_, entry) in ledger.releases() {
            for way in entry.ways_back() {
                let folder = self.folder.ways_back_to(entry.version.parse()?);
                fs::create_dir_all(&folder)?;
                fs::copy(stored(way.manifest), folder.join(way.manifest.to_string()))?;
            }
        }
        for push in fs::read_dir(store.join("objects"))? {
            link_objects(&push?.path(), &self.folder.objects())?;
        }
        Ok(Manifest::from_bytes(&fs::read(path)?)?)
    }

    fn command<'a>(&self, args: impl IntoIterator<Item = &'a str>) -> Command {
        let mut command = Command::new(&self.program);
        command.args(args).arg("--json").current_dir(self.folder.root());
        command.env("NO_PROXY", "*").stdin(Stdio::null());
        self.network.place(self.host, &mut command);
        command
    }

    fn url(&self) -> String {
        format!("http://{}", self.network.public_address(self.host))
    }

    /// From the folder in which the commands run.
    fn build(&self, release: Release) -> PathBuf {
        std::path::absolute(self.folder.root().join(format!("builds/{release}")))
            .expect("it is not empty")
    }
}

/// Says whether every origin has confirmed what the command did.
fn run(command: &mut Command) -> Result<bool> {
    let output = command.output()?;
    let said = String::from_utf8_lossy(&output.stdout);
    let is_pending =
        output.status.code() == Some(PENDING) && command.get_args().any(|it| it == "rollback");
    ensure!(output.status.success() || is_pending, "the studio's command failed: {said}");
    let state = serde_json::from_str::<serde_json::Value>(&said).ok().map(|it| it["state"].clone());
    Ok(!is_pending && state.is_some_and(|it| it != "pending"))
}

/// A player's ticket admits to the channel, and a seeder's to the whole game.
pub(crate) fn ticket(
    manifest: &Manifest,
    peer: &PeerId,
    admission: &Identity,
    is_seeder: bool,
) -> Ticket {
    let game = manifest.game().expect("a pushed release names its game").id();
    let channels = Vec::from_iter((!is_seeder).then(|| GameGrant::channel_hash(CHANNEL_FILE)));
    let grant = GameGrant { game, is_seeder, channels, account: Vec::new(), expires_ms: None };
    Ticket::for_game(grant, peer, admission)
}

/// Gives the folder `to` each object that `from` has.
pub(crate) fn link_objects(from: &Path, to: &Path) -> io::Result<()> {
    for inner in fs::read_dir(from)?.flatten() {
        fs::create_dir_all(to.join(inner.file_name()))?;
        link_files(&inner.path(), &to.join(inner.file_name()))?;
    }
    Ok(())
}
