//! The machines of one game's life: two of the studio's, its store behind a CDN, two origins, and players.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use patchswarm_runtime::files::read_key;
use serde_json::Value;

use super::CHANNELS;
use super::model::Order;
use crate::harness::{Launch, PATIENCE, Process, free_port};
use crate::updates::assert_holds;
use crate::web::{reply, scripted};

pub(super) const ORIGINS: usize = 2;
/// The studio machine that pushes with a granted key.
pub(super) const GRANTED_MACHINE: usize = 1;
/// The store's files that change. A restore puts back these, and leaves the objects.
const COPIES: [&str; 4] = ["ledger", "live.channel", "beta.channel", "objects.statement"];

type Backup = BTreeMap<&'static str, Vec<u8>>;

/// With what an origin starts.
#[derive(Clone, Copy, Debug)]
pub(super) enum Disk {
    Own,
    Empty,
    /// The number picks one of its backups.
    Backup(u32),
}

/// How a command has ended. It has no code if it was killed.
pub(super) struct Ended {
    pub(super) code: Option<i32>,
    pub(super) said: Value,
    /// The versions that were pushed with the keys that it has revoked.
    pub(super) of_revoked_keys: Vec<u32>,
}

/// The versions that an install held before and after an update.
#[derive(Clone, Copy, Debug)]
pub(super) struct Updated {
    pub(super) code: Option<i32>,
    pub(super) before: Option<u32>,
    pub(super) after: Option<u32>,
    pub(super) is_confirmed: bool,
    /// Whether it has refused a channel that a revoked key has signed.
    pub(super) has_met_a_revoked_key: bool,
}

pub(super) struct Stage {
    seed: u64,
    origins: [Mutex<Origin>; ORIGINS],
    launch: Launch,
    url: String,
    pin: String,
    web: Arc<Mutex<Web>>,
    backups: Vec<Backup>,
    story: Mutex<Vec<String>>,
    /// The number of the second machine's key.
    granted: AtomicU32,
    /// The ids of the keys that had been drawn when a revocation ran.
    maybe_revoked: Mutex<Vec<String>>,
    /// Each version that a granted key has tried to push, with that key's id and the release's, if that was printed.
    of_granted_keys: Mutex<Vec<(u32, Value, Value)>>,
}

#[derive(Default)]
struct Web {
    /// What the CDN gives in place of the store's files, without saying that it is old.
    stale: Option<Backup>,
    is_direct_url_down: bool,
}

struct Origin {
    port: u16,
    process: Option<Child>,
    backups: u32,
}

impl Stage {
    pub(super) fn new(seed: u64) -> Self {
        let (launch, web) = (Launch::new(40_000, ""), Arc::new(Mutex::new(Web::default())));
        let (store, state) = (launch.path("store"), web.clone());
        let url = scripted(move |path, caller| {
            let path = path.split('?').next().unwrap();
            let (site, name) = path[1..].split_once('/').unwrap_or_default();
            let web = state.lock().unwrap();
            let found = match &web.stale {
                _ if site == "direct" && web.is_direct_url_down => return reply(caller, 503, b""),
                Some(stale) if site == "cdn" && COPIES.contains(&name) => stale.get(name).cloned(),
                _ => fs::read(store.join(name)).ok(),
            };
            drop(web);
            reply(caller, if found.is_some() { 200 } else { 404 }, &found.unwrap_or_default());
        });
        let ports = [(); ORIGINS].map(|()| free_port());
        let addresses = ports.map(|port| format!("127.0.0.1:{port}")).join(" ");
        let said = launch.succeed(&format!(
            "init --store {} --product sky --url {url}/cdn --direct {url}/direct --open --json \
             --origin {addresses}",
            launch.path("store").display()
        ));
        let pin = serde_json::from_str::<Value>(&said).unwrap()["game"].as_str().unwrap().into();
        launch.succeed("grant ci --out ci-0.key");
        for machine in 0..2 {
            fs::create_dir_all(launch.path(&format!("machine-{machine}/keys"))).unwrap();
            for file in ["patchswarm.toml", "keys/publisher.key"] {
                launch.copy(file, &format!("machine-{machine}/{file}"));
            }
        }
        let origins = ports.map(|port| Mutex::new(Origin { port, process: None, backups: 0 }));
        Self {
            seed,
            origins,
            launch,
            url,
            pin,
            web,
            backups: Vec::new(),
            story: Mutex::default(),
            granted: AtomicU32::new(0),
            maybe_revoked: Mutex::default(),
            of_granted_keys: Mutex::default(),
        }
    }

    pub(super) fn note(&self, line: String) {
        self.story.lock().unwrap().push(line);
    }

    pub(super) fn command(
        &self,
        machine: usize,
        order: &Order,
        killed_after: Option<Duration>,
    ) -> Ended {
        self.command_waiting(machine, order, killed_after, "3s")
    }

    /// With an odd seed, a key that has just been granted signs the release.
    pub(super) fn push_patiently(&self, order: &Order) {
        let machine = (self.seed % 2) as usize;
        if machine == GRANTED_MACHINE {
            self.launch.succeed("grant last --out ci-1000.key");
            self.granted.store(1000, Ordering::Relaxed);
        }
        assert_eq!(self.command_waiting(machine, order, None, "60s").said["state"], "live");
    }

    fn command_waiting(
        &self,
        machine: usize,
        order: &Order,
        killed_after: Option<Duration>,
        wait: &str,
    ) -> Ended {
        let granted = self.granted.load(Ordering::Relaxed);
        // Each machine writes files of its own, since both may grant at once.
        let new_key = (granted / 2 + 1) * 2 + machine as u32;
        let line = match order {
            Order::Push { version, channel } => {
                fs::create_dir(self.launch.path(&format!("v{version}"))).unwrap();
                self.launch.write(&format!("v{version}/pak"), &self.launch.bytes);
                self.launch.write(&format!("v{version}/version"), version.to_string());
                format!("push ../v{version} --to {channel} --version v{version} --wait {wait}")
            }
            Order::Promote { version, channel } => {
                format!("promote v{version} --to {channel} --wait {wait}")
            }
            Order::Withdraw { version } => format!("withdraw v{version}"),
            Order::Rollback { channel } => format!("rollback {channel}"),
            Order::Repair => "repair".into(),
            Order::Revoke { keep } => {
                let pushed = self.of_granted_keys.lock().unwrap();
                let kept =
                    pushed.iter().filter(|it| Some(it.0) == *keep).find_map(|it| it.2.as_str());
                kept.map_or("revoke ci".into(), |it| format!("revoke ci --keep {it}"))
            }
            Order::Grant => format!("grant ci --out ../ci-{new_key}.key"),
        };
        let may_be_granted =
            matches!(order, Order::Push { .. } | Order::Promote { .. } | Order::Rollback { .. });
        let is_granted = machine == GRANTED_MACHINE && may_be_granted;
        let line =
            if is_granted { format!("{line} --publisher-key ../ci-{granted}.key") } else { line };
        let mut command = self.launch.command(&format!("{line} --json"));
        let folder = self.launch.path(&format!("machine-{machine}"));
        command.current_dir(&folder).env("TMPDIR", &folder);
        self.note_keys_if_revoking(order);
        let mut process = Process::spawn(command);
        if let Some(after) = killed_after {
            std::thread::sleep(after);
            process.kill();
        }
        let (code, errors) = process.end();
        self.note_keys_if_revoking(order);
        let said = process.seen.last().cloned().unwrap_or_default();
        self.note(format!("  {line}: {code:?} {} {}", said["state"], errors.trim()));
        assert!(!errors.contains("Usage:"), "{line}: {errors}");
        assert!(code != Some(4) || is_granted, "the owner's key was refused");
        if matches!(order, Order::Grant) && code == Some(0) {
            self.granted.store(new_key, Ordering::Relaxed);
        }
        let mut pushed = self.of_granted_keys.lock().unwrap();
        if let (Order::Push { version, .. }, true) = (order, is_granted) {
            let key = read_key(&self.launch.path(&format!("ci-{granted}.key"))).unwrap().id();
            pushed.push((*version, key.to_string().into(), said["patch"].clone()));
        }
        let is_revoked = |key| said["keys"].as_array().is_some_and(|it| it.contains(key));
        let of_revoked_keys = pushed.iter().filter(|it| is_revoked(&it.1)).map(|it| it.0).collect();
        Ended { code, said, of_revoked_keys }
    }

    /// The other machine may grant a key while the revocation runs, so this is called before and after it.
    fn note_keys_if_revoking(&self, order: &Order) {
        if matches!(order, Order::Revoke { .. }) {
            let files =
                (0..=self.granted.load(Ordering::Relaxed) + 3).map(|it| format!("ci-{it}.key"));
            let keys = files.filter_map(|it| read_key(&self.launch.path(&it)).ok());
            self.maybe_revoked.lock().unwrap().extend(keys.map(|it| it.id().to_string()));
        }
    }

    fn names_a_revoked_key(&self, errors: &str) -> bool {
        let is_named =
            |key| errors.contains(&format!("{key}, which has been handed over or revoked"));
        self.maybe_revoked.lock().unwrap().iter().any(is_named)
    }

    pub(super) fn update(&self, install: &str, channel: &str) -> Updated {
        self.update_waiting(install, channel, "2s")
    }

    pub(super) fn update_patiently(&self, install: &str, channel: &str) -> Updated {
        self.update_waiting(install, channel, "60s")
    }

    fn update_waiting(&self, install: &str, channel: &str, wait: &str) -> Updated {
        let Self { url, pin, .. } = self;
        let before = self.version_in(install);
        let mut player = self.launch.start(&format!(
            "update {url}/cdn/{channel}.channel --install {install} --publisher {pin} --ask-for {wait}"
        ));
        let (code, errors) = player.end();
        let is_confirmed = player.seen.iter().any(|it| it["confirmed"] == true);
        let (after, has_met_a_revoked_key) =
            (self.version_in(install), self.names_a_revoked_key(&errors));
        let updated = Updated { code, before, after, is_confirmed, has_met_a_revoked_key };
        self.note(format!("  {install} by {channel}: {updated:?} {}", errors.trim()));
        updated
    }

    fn version_in(&self, install: &str) -> Option<u32> {
        let version = fs::read_to_string(self.launch.path(&format!("{install}/version"))).ok()?;
        assert_holds(&self.launch, install, &format!("v{version}"));
        Some(version.parse().unwrap())
    }

    pub(super) fn is_running(&self, origin: usize) -> bool {
        self.origins[origin].lock().unwrap().process.is_some()
    }

    pub(super) fn start_origin(&self, index: usize, disk: Disk, has_rebooted: bool) {
        let (Self { url, pin, launch, .. }, mut origin) =
            (self, self.origins[index].lock().unwrap());
        let [folder, run] = ["origin", "run"].map(|it| format!("{it}-{index}"));
        if !matches!(disk, Disk::Own) {
            fs::remove_dir_all(launch.path(&folder)).ok();
        }
        if let Disk::Backup(number) = disk {
            self.copy_folder(&format!("{folder}.{}", number % origin.backups), &folder);
        }
        if has_rebooted {
            fs::remove_dir_all(launch.path(&run)).ok();
        }
        [&folder, &run].iter().for_each(|it| fs::create_dir_all(launch.path(it)).unwrap());
        let channels = CHANNELS.map(|it| format!("{url}/cdn/{it}.channel")).join(" ");
        let mut command = launch.command(&format!(
            "origin --follow {channels} --store {folder} --key keys/origin-{index}.key \
             --publisher {pin} --no-http --listen 127.0.0.1:{}",
            origin.port
        ));
        let log =
            File::options().create(true).append(true).open(launch.path(&format!("{folder}.log")));
        command.env("RUNTIME_DIRECTORY", launch.path(&run)).stdout(Stdio::null());
        origin.process = Some(command.stderr(log.unwrap()).spawn().unwrap());
    }

    /// Its disk is then backed up.
    pub(super) fn kill_origin(&self, index: usize) {
        let mut origin = self.origins[index].lock().unwrap();
        let mut process = origin.process.take().unwrap();
        assert_eq!(process.try_wait().unwrap(), None, "origin {index} has ended by itself");
        process.kill().unwrap();
        process.wait().unwrap();
        self.copy_folder(&format!("origin-{index}"), &format!("origin-{index}.{}", origin.backups));
        origin.backups += 1;
    }

    fn copy_folder(&self, from: &str, to: &str) {
        let mut copy = Command::new("cp");
        copy.arg("-a").args([from, to].map(|it| self.launch.path(it)));
        assert!(copy.status().unwrap().success());
    }

    /// `repair` succeeds as soon as every origin has started, and has read the store.
    pub(super) fn await_the_origins(&self) {
        let deadline = Instant::now() + PATIENCE;
        while self.command(0, &Order::Repair, None).code != Some(0) {
            assert!(Instant::now() < deadline, "the origins never confirm a change");
        }
    }

    pub(super) fn back_up_the_store(&mut self) {
        let read = |name| Some((name, fs::read(self.launch.path("store").join(name)).ok()?));
        self.backups.push(COPIES.into_iter().filter_map(read).collect());
    }

    fn backup(&self, number: u32) -> &Backup {
        &self.backups[number as usize % self.backups.len()]
    }

    pub(super) fn restore_the_store(&self, number: u32) {
        self.note(format!(
            "the store is restored to round {}",
            number as usize % self.backups.len()
        ));
        for name in COPIES {
            let path = format!("store/{name}");
            match self.backup(number).get(name) {
                Some(bytes) => crate::channels::replace(&self.launch, &path, bytes),
                None => _ = fs::remove_file(self.launch.path(&path)),
            }
        }
    }

    pub(super) fn set_stale_cache(&self, backup: Option<u32>) {
        let round = backup.map(|it| it as usize % self.backups.len());
        round.inspect(|round| self.note(format!("the CDN gives the files of round {round}")));
        self.web.lock().unwrap().stale = backup.map(|it| self.backup(it).clone());
    }

    pub(super) fn set_direct_url_down(&self, is_down: bool) {
        is_down.then(|| self.note("the direct URL is down".into()));
        self.web.lock().unwrap().is_direct_url_down = is_down;
    }

    pub(super) fn is_direct_url_down(&self) -> bool {
        self.web.lock().unwrap().is_direct_url_down
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        for origin in &self.origins {
            if let Some(process) = &mut origin.lock().unwrap_or_else(|it| it.into_inner()).process {
                process.kill().ok();
                process.wait().ok();
            }
        }
        if std::thread::panicking() {
            let log = |index| fs::read_to_string(self.launch.path(&format!("origin-{index}.log")));
            let warnings = (0..ORIGINS).map(|index| {
                let log = log(index).unwrap_or_default();
                let lines = Vec::from_iter(log.lines().filter(|it| !it.contains(" INFO ")));
                format!("origin {index}:\n{}\n", lines[lines.len().saturating_sub(8)..].join("\n"))
            });
            let story = self.story.lock().unwrap().join("\n");
            eprintln!("seed {}:\n{story}\n{}", self.seed, warnings.collect::<String>());
        }
    }
}
