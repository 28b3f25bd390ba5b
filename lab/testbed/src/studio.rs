//! The studio of a launch on a channel. It keeps the game in a store, with the product's own commands.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use patchswarm_scenario::{PeerIndex, Plan, Release, RunFolder, Turn};
use patchswarm_trust::{GameGrant, Identity, Ledger, Manifest, PatchId, PeerId, Terms, Ticket};

use crate::accounts::Accounts;
use crate::bulletin::Bulletin;
use crate::install::{link_files, write_build};
use crate::net::Network;
use crate::sys;

const CHANNEL: &str = "live";
const CHANNEL_FILE: &str = "live.channel";

/// A folder that has this file is a server's `--store`.
const STORE_MARK: &str = "patchswarm-store";

/// A command has changed the store, but some origin has not confirmed that.
const PENDING: i32 = 7;

/// How often the store is looked at while a command runs.
const COLLECT_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct Studio {
    folder: RunFolder,
    program: PathBuf,
    network: Arc<dyn Network>,
    /// The web server's machine, on which the commands run too.
    host: PeerIndex,
    /// What every push is told.
    terms: [String; 2],
    /// Present if the origins run the service.
    pub(crate) accounts: Option<Accounts>,
    pub(crate) bulletin: Bulletin,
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
            accounts: plan.service.then(|| Accounts::in_folder(&folder.root().join("keys"))),
            bulletin: Bulletin::new(folder.root()),
        }
    }

    /// What the launch's mirror serves.
    pub(crate) fn store(folder: &RunFolder) -> PathBuf {
        folder.root().join("store")
    }

    /// Whether this machine has the store, and runs the commands.
    pub(crate) fn is_here(&self) -> bool {
        self.network.is_here(self.host)
    }

    pub(crate) fn service_url(&self, origin: PeerIndex) -> String {
        format!("https://{}", self.network.service_address(origin))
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
        if let Some(accounts) = &self.accounts {
            init.args(
                accounts.create(plan.origins().map(|it| *self.network.service_address(it).ip()))?,
            );
            init.args(plan.origins().map(|it| format!("--service={}", self.service_url(it))));
            init.arg("--records=records");
        }
        run(init.args(origins))?;
        self.accounts
            .iter()
            .flat_map(Accounts::shared_files)
            .try_for_each(|it| self.bulletin.post_file(&it))?;
        // Nothing runs yet, so the calls to the origins fail at once.
        run(&mut self.push(0))?;
        self.collect()?;
        Ok(Manifest::from_bytes(&fs::read(self.folder.manifest())?)?)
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
        let running = thread::spawn(move || run(&mut command));
        // A release is in the ledger before its channel names it, so every attacker has it in time.
        while !running.is_finished() {
            self.collect()?;
            thread::sleep(COLLECT_EVERY);
        }
        let is_confirmed =
            running.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        self.collect()?;
        let at_us = sys::written_us(&Self::store(&self.folder).join(CHANNEL_FILE))?;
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

    /// Puts the manifests that are new in the ledger where the checker and the attackers look.
    fn collect(&self) -> Result<()> {
        let ledger = Ledger::from_bytes(&fs::read(Self::store(&self.folder).join("ledger"))?)?;
        for (id, entry) in ledger.releases() {
            let Ok(release) = entry.version.parse() else { continue };
            self.keep(id, &self.folder.manifest_of(release))?;
            for way in entry.ways_back() {
                let folder = self.folder.ways_back_to(release);
                fs::create_dir_all(&folder)?;
                self.keep(way.manifest, &folder.join(way.manifest.to_string()))?;
            }
        }
        Ok(())
    }

    /// Copies a manifest of the store to `path`, after its objects, and posts all that is new.
    fn keep(&self, id: PatchId, path: &Path) -> Result<()> {
        if path.exists() {
            return Ok(());
        }
        let store = Self::store(&self.folder);
        let bytes =
            fs::read(store.join(format!("releases/{:.16}/release.manifest", id.to_string())))?;
        let pushes = fs::read_dir(store.join("objects"))?.collect::<io::Result<Vec<_>>>()?;
        for object in Manifest::from_bytes(&bytes)?.objects() {
            let kept = self.folder.objects().join(object.path());
            if !kept.exists() {
                let stored =
                    pushes.iter().map(|it| it.path().join(object.path())).find(|it| it.exists());
                fs::create_dir_all(kept.parent().expect("it is in a folder"))?;
                fs::hard_link(stored.context("the store lacks an object")?, &kept)?;
                self.bulletin.post_file(&kept)?;
            }
        }
        fs::write(path, bytes)?;
        self.bulletin.post_file(path)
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
