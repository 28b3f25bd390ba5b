//! Two origins and two seeders follow a channel through many promotions, and the faults of a long life.
//!
//! The first origin and the first seeder meet the faults. The others are never restarted, and must not
//! grow. `LONG_RUN_PROMOTIONS=300` makes the run longer.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use patchswarm_runtime::files::read_manifest;
use patchswarm_trust::Manifest;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::channels::{LIVE, pin};
use crate::evidence::convict_in_release;
use crate::harness::{Launch, Process, free_port};
use crate::http::Site;
use crate::server_health::{alerts, has_promtool};
use crate::updates::{assert_holds, release};

const NAMES: [&str; 4] = ["origin-0", "origin-1", "seeder-0", "seeder-1"];
const FRAIL: [usize; 2] = [0, 2];
const STEADY: [usize; 2] = [1, 3];

/// Each round has all of these, in a random order.
const EVENTS: [fn(&mut Run); 8] = [
    Run::roll_back,
    Run::withdraw_first,
    Run::withdraw_late,
    Run::hand_over,
    Run::restore_the_state,
    Run::restore_the_store,
    Run::fill_the_disks,
    Run::rot,
];

struct Run {
    launch: Launch,
    second_port: u16,
    rng: StdRng,
    servers: [Option<(Process, Site)>; 4],
    releases: usize,
    key: String,
    live: usize,
    withdrawn: Vec<usize>,
    promotions: usize,
}

#[test]
fn following_servers_live_through_promotions_and_faults_and_stop_growing() {
    if !has_promtool() {
        return;
    }
    let wanted = std::env::var("LONG_RUN_PROMOTIONS").map_or(20, |it| it.parse().unwrap());
    let mut run = Run::begin();
    let (first, withdrawn_at_first) = (run.round(), run.withdrawn.len());
    while run.promotions < wanted {
        let sizes = run.round();
        println!("{} promotions: {sizes:?}", run.promotions);
        // A withdrawal stays twice in each of three folders, one of which has a lock.
        let slack = [
            ("links", 0),
            ("descriptors", 8),
            ("threads", 16),
            ("KiB of memory", 64 << 10),
            ("files", 7 * (run.withdrawn.len() - withdrawn_at_first)),
        ];
        for (first, now) in first.iter().zip(sizes) {
            for ((first, now), (what, slack)) in first.iter().zip(now).zip(slack) {
                assert!(now <= first + slack, "{now} {what}, after {first}");
            }
        }
    }
    run.servers[1] = None;
    run.withdrawn.iter().for_each(|&it| run.assert_is_told(it));
}

impl Run {
    fn begin() -> Self {
        let mut run = Self {
            launch: Launch::new(600_000, ""),
            second_port: free_port(),
            rng: StdRng::seed_from_u64(52),
            servers: Default::default(),
            releases: 0,
            key: "r1/publisher.key".into(),
            live: 0,
            withdrawn: Vec::new(),
            promotions: 0,
        };
        let first = run.release();
        convict_in_release(&run.launch, "r1", "origin-0/state");
        run.promote(first, "");
        (0..NAMES.len()).for_each(|it| run.start(it));
        run.assert_all_is_well();
        run.expect_the_culprit();
        run
    }

    /// Ends on the first release alone, and returns how much each steady server then uses.
    fn round(&mut self) -> [[usize; 5]; 2] {
        let mut events = EVENTS;
        events.shuffle(&mut self.rng);
        for event in events {
            event(self);
            self.assert_all_is_well();
        }
        self.promote(1, "--earlier 0");
        self.assert_all_is_well();
        self.expect_the_culprit();
        STEADY.map(|it| self.measure(it))
    }

    fn roll_back(&mut self) {
        let good = self.go_on();
        self.promote(good, "");
    }

    fn withdraw_first(&mut self) {
        let good = self.go_on();
        self.withdraw(self.live);
        self.site(0).wait_until(|it| alerts(&self.launch, it));
        self.promote(good, "--earlier 0");
    }

    fn withdraw_late(&mut self) {
        let (good, bad) = (self.go_on(), self.live);
        self.promote(good, "--earlier 0");
        self.assert_all_is_well();
        self.withdraw(bad);
    }

    fn hand_over(&mut self) {
        let folder = format!("key-{}", self.promotions);
        self.launch.succeed(&format!("identity --state {folder}"));
        let previous = std::mem::replace(&mut self.key, format!("{folder}/identity.key"));
        self.promote(self.live, &format!("--previous-key {previous}"));
        let next = self.release();
        self.promote(next, "");
        self.restart(|_, _| ());
    }

    fn restore_the_state(&mut self) {
        self.restore("state");
    }

    fn restore_the_store(&mut self) {
        self.restore("store");
    }

    /// The backup is from before a withdrawal.
    fn restore(&mut self, folder: &str) {
        self.restart(|launch, name| {
            launch.copy(&format!("{name}/{folder}"), &format!("{name}/backup"))
        });
        self.withdraw_first();
        self.restart(|launch, name| {
            let folder = launch.path(&format!("{name}/{folder}"));
            fs::remove_dir_all(&folder).unwrap();
            fs::rename(launch.path(&format!("{name}/backup")), folder).unwrap();
        });
    }

    fn fill_the_disks(&mut self) {
        self.limit_files(Some(0));
        let next = self.release();
        self.promote(next, "");
        (0..NAMES.len()).for_each(|it| self.site(it).wait_until(|it| alerts(&self.launch, it)));
        self.limit_files(None);
    }

    fn rot(&mut self) {
        self.go_on();
        let object = self.manifest(self.live).objects().max_by_key(|it| it.len).unwrap();
        self.restart(|launch, name| {
            let path = format!("{name}/store/objects/{}", object.path());
            launch.write(&path, vec![1; launch.read(&path).len()]);
        });
        for server in FRAIL {
            self.site(server).wait_until(|it| it.metric("generations_damaged_total") > Some(0.0));
            self.site(server)
                .wait_until(|it| self.has_the_live_objects(server) && alerts(&self.launch, it));
        }
        self.restart(|_, _| ());
    }

    fn release(&mut self) -> usize {
        let (number, mut own) = (self.releases + 1, vec![0; 100_000]);
        self.rng.fill_bytes(&mut own);
        fs::create_dir(self.launch.path(&format!("v{number}"))).unwrap();
        self.launch.write(&format!("v{number}/pak"), &self.launch.bytes);
        self.launch.write(&format!("v{number}/own"), own);
        let mut options = format!("--origin localhost:{} --open --out r{number}", self.second_port);
        if number > 1 {
            options += &format!(" --keys r1 --base r1/public --publisher-key {}", self.key);
        }
        release(&self.launch, &format!("v{number}"), &format!("{options} --number {number}"));
        self.releases = number;
        number
    }

    fn promote(&mut self, number: usize, options: &str) {
        let line = format!("promote r{number}/public/release.manifest --channel {LIVE} {options}");
        self.launch.succeed(&format!("{line} --publisher-key {}", self.key));
        (self.live, self.promotions) = (number, self.promotions + 1);
    }

    /// Goes on to a new release, and returns the one that was live.
    fn go_on(&mut self) -> usize {
        let (last, next) = (self.live, self.release());
        self.promote(next, "");
        self.assert_all_is_well();
        last
    }

    /// Only the origins hear of it, and not their channel. The next promotion carries it there.
    fn withdraw(&mut self, number: usize) {
        let manifest = self.bare_manifest(number);
        self.launch.copy(&self.key, "bare/key");
        let line = format!("withdraw {manifest} --publisher-key bare/key");
        self.launch.fail(&line, 7, "does not find the change");
        self.withdrawn.push(number);
        self.assert_is_told(number);
    }

    fn assert_is_told(&self, number: usize) {
        let line = format!("update {} --install bare/game", self.bare_manifest(number));
        self.launch.start(&line).expect_failure(11, "withdrawn");
    }

    fn bare_manifest(&self, number: usize) -> &str {
        fs::remove_dir_all(self.launch.path("bare")).ok();
        fs::create_dir(self.launch.path("bare")).unwrap();
        self.launch.copy(&format!("r{number}/public/release.manifest"), "bare/manifest");
        "bare/manifest"
    }

    fn start(&mut self, server: usize) {
        let name = NAMES[server];
        let own = match [self.launch.port, self.second_port].get(server) {
            Some(port) => format!("origin --key r1/{name}.key --listen 127.0.0.1:{port}"),
            None => "seed --listen 127.0.0.1:0".into(),
        };
        let folders = format!("--store {name}/store --state {name}/state {}", pin(&self.launch));
        let line =
            format!("{own} --follow {LIVE} {folders} --http 127.0.0.1:0 --json --log-level off");
        let mut process = Process::spawn(self.launch.command(&line));
        let site = Site::of(&mut process);
        self.servers[server] = Some((process, site));
    }

    /// Kills the frail servers, and does that to each one's disk.
    fn restart(&mut self, meanwhile: impl Fn(&Launch, &str)) {
        for server in FRAIL {
            self.servers[server] = None;
            meanwhile(&self.launch, NAMES[server]);
            self.start(server);
        }
    }

    fn limit_files(&self, current: Option<u64>) {
        for (process, _) in self.servers.iter().flatten() {
            let pid = Pid::from_raw(process.id() as i32);
            prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
        }
    }

    fn assert_all_is_well(&self) {
        let live = self.manifest(self.live);
        let whole = format!("patchswarm_verified_bytes {}\n", live.layout().size());
        let ledger = crate::channels::ledger_in(&self.launch.read(LIVE));
        let served =
            BTreeSet::from_iter(ledger.channel(LIVE).unwrap().served().map(|it| it.to_string()));
        for (server, name) in NAMES.iter().enumerate() {
            self.site(server).wait_until(|site| {
                let metrics = String::from_utf8(site.request("GET", "/metrics").1).unwrap();
                let kept = fs::read_dir(self.launch.path(&format!("{name}/store/releases")));
                let kept = kept
                    .into_iter()
                    .flatten()
                    .map(|it| it.unwrap().file_name().into_string().unwrap());
                metrics.contains(&live.id().to_string())
                    && metrics.contains(&whole)
                    && BTreeSet::from_iter(kept) == served
                    && !alerts(&self.launch, site)
            });
            assert!(self.has_the_live_objects(server));
        }
        fs::remove_dir_all(self.launch.path("game")).ok();
        crate::channels::update(&self.launch, LIVE, "").expect_success();
        assert_holds(&self.launch, "game", &format!("v{}", self.live));
    }

    fn expect_the_culprit(&self) {
        (0..NAMES.len())
            .for_each(|it| self.site(it).wait_until(|it| it.metric("expelled_peers") == Some(1.0)));
    }

    fn has_the_live_objects(&self, server: usize) -> bool {
        let (live, store) =
            (self.manifest(self.live), self.launch.path(NAMES[server]).join("store"));
        (0..).zip(live.objects()).all(|(generation, object)| {
            fs::read(store.join("objects").join(object.path()))
                .is_ok_and(|it| live.matches(generation, &it))
        })
    }

    fn measure(&self, server: usize) -> [usize; 5] {
        let (process, site) = self.servers[server].as_ref().unwrap();
        let own = Path::new("/proc").join(process.id().to_string());
        let count = |name| fs::read_dir(own.join(name)).unwrap().count();
        let status = fs::read_to_string(own.join("status")).unwrap();
        let memory = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
        // Each of the others, and the player that has just left.
        site.wait_until(|it| it.metric("port_links").is_some_and(|it| it <= NAMES.len() as f64));
        let links = (site.metric("links").unwrap() as usize).max(NAMES.len());
        [
            links,
            count("fd"),
            count("task"),
            memory.parse().unwrap(),
            files_in(&self.launch.path(NAMES[server])),
        ]
    }

    fn manifest(&self, number: usize) -> Manifest {
        read_manifest(&self.launch.path(&format!("r{number}/public/release.manifest"))).unwrap()
    }

    fn site(&self, server: usize) -> &Site {
        &self.servers[server].as_ref().unwrap().1
    }
}

fn files_in(path: &Path) -> usize {
    // The others come and go while a release runs.
    let is_lasting = path.extension().is_none_or(|it| it != "new" && it != "json");
    fs::read_dir(path)
        .map_or(is_lasting.into(), |all| all.flatten().map(|it| files_in(&it.path())).sum())
}
