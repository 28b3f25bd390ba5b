//! The keeper's driver on real folders, and its desk on loopback.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use patchswarm_net::{Config, Network, RelayService};
use patchswarm_trust::{
    ChangeId, ChannelState, Draft, Identity, Ledger, Origin, PatchId, Statement,
};
use tempfile::TempDir;

use super::*;
use crate::{Answer, Lack, Offer, OriginCalls, Receipt};

const SITE: &str = "https://cdn.example/live.channel";

struct Rig {
    folder: TempDir,
    owner: Identity,
    origin: Identity,
    game: Game,
}

/// An origin that has nothing but its desk.
struct Running {
    keeper: GameKeeper,
    origin: Origin,
    _runtime: tokio::runtime::Runtime,
}

impl Rig {
    fn new() -> Self {
        let [owner, origin] = [(); 2].map(|()| Identity::generate(&mut rand::rng()));
        let game = Game::new(owner.id(), "sky");
        Self { folder: TempDir::new().unwrap(), owner, origin, game }
    }

    fn keeper(&self, state: &str) -> GameKeeper {
        let (state, origin) = (self.folder.path().join(state), Some(self.origin.id()));
        Keepers::open(KeeperSetup { state, spare: None, origin }).unwrap().keeper(&self.game)
    }

    fn change(&self, base: Option<&Ledger>, change: impl FnOnce(&mut Draft)) -> Ledger {
        let id = ChangeId::random(&mut rand::rng());
        let mut draft =
            base.map_or_else(|| Draft::new(self.game.clone(), id), |it| Draft::after(it, id));
        change(&mut draft);
        draft.sign(&self.owner, 1).unwrap()
    }

    fn withdraw(&self, base: Option<&Ledger>, release: u8) -> Ledger {
        let patch = PatchId([release; 32]);
        self.change(base, |it| {
            it.withdraw(patch, Statement::withdrawal(patch, &self.owner, "bad").unwrap())
        })
    }

    fn run(&self, state: &str) -> Running {
        let (keeper, runtime) = (self.keeper(state), patchswarm_net::server_runtime(2).unwrap());
        let relay =
            RelayService { is_origin: true, client_limit: 1 << 20, allow: Arc::new(|_| true) };
        let config = Config {
            secret: self.origin.to_bytes(),
            alpn: [b"swarm/".as_slice(), &[0; 32]].concat(),
            listen: ([127, 0, 0, 1], 0).into(),
            public_address: None,
            up_limit: None,
            down_limit: None,
            frame_max: [1 << 16; 3],
            links_max: 256,
            fills_wide_links: true,
            relays: Vec::new(),
            serve_relay: Some(relay),
            seeders: Arc::default(),
        };
        let bound = runtime.block_on(crate::host::bind(config, None, Some(keeper.keepers())));
        let network: Network = bound.unwrap().0;
        let origin = Origin { key: self.origin.id(), address: network.local_addr().to_string() };
        Running { keeper, origin, _runtime: runtime }
    }

    fn call(&self, running: &Running, caller: Option<&Identity>) -> OriginCalls {
        OriginCalls::open(&self.game, std::slice::from_ref(&running.origin), caller).unwrap()
    }
}

fn channel(name: &str) -> Source {
    Source { name: name.into(), kind: SourceKind::Channel, is_direct: true }
}

fn only<T>(mut answers: Vec<(Origin, Answer<T>)>) -> T {
    match answers.pop() {
        Some((_, Answer::Given(answer))) if answers.is_empty() => answer,
        _ => panic!("the origin has not answered"),
    }
}

#[test]
fn an_origin_is_sure_once_every_source_has_been_read_but_not_by_a_cache_nor_with_every_channel_gone()
 {
    let rig = Rig::new();
    let (keeper, ledger) = (rig.keeper("state"), rig.withdraw(None, 1));
    keeper.set_sources(vec![channel(SITE), channel("beta")]);
    let doubt = || keeper.status().doubt.unwrap_or_default();
    [SITE, "beta"].iter().for_each(|it| keeper.source_read(it, 0, &SourceRead::Absent));
    assert!(doubt().contains("is not there"), "{}", doubt());
    keeper.source_read(SITE, 0, &SourceRead::Cached(ledger.clone()));
    assert!(doubt().contains("cache") && keeper.memory().ledger() == Some(&ledger));
    keeper.source_read(SITE, 0, &SourceRead::Fresh(ledger));
    assert!(keeper.is_sure());
}

#[test]
fn a_source_that_goes_back_or_forks_is_named_and_undoes_nothing() {
    let rig = Rig::new();
    let (keeper, first) = (rig.keeper("state"), rig.withdraw(None, 1));
    let [second, fork] = [2, 3].map(|it| rig.withdraw(Some(&first), it));
    keeper.set_sources(vec![channel(SITE)]);
    let read = |ledger: &Ledger| {
        keeper.source_read(SITE, 0, &SourceRead::Fresh(ledger.clone()));
        let status = keeper.status();
        (status.gone_back.len(), status.forked.len())
    };
    assert_eq!([&first, &second, &first, &fork].map(read), [(0, 0), (0, 0), (1, 0), (0, 1)]);
    let memory = keeper.memory();
    assert!(keeper.is_sure() && memory.ledger() == Some(&second));
    assert!(memory.withdrawal(PatchId([3; 32])).is_some());
}

#[test]
fn a_store_has_not_gone_back_if_a_change_has_overtaken_its_read() {
    let rig = Rig::new();
    let (keeper, first) = (rig.keeper("state"), rig.withdraw(None, 1));
    keeper.set_sources(vec![Source { kind: SourceKind::Store, ..channel(SITE) }]);
    let read_first = || keeper.source_read(SITE, 0, &SourceRead::Fresh(first.clone()));
    read_first();
    keeper.offer(&rig.withdraw(Some(&first), 2), true);
    assert!(keeper.status().gone_back.is_empty());
    // This read may have begun before the change, but the next has not.
    read_first();
    assert!(keeper.status().gone_back.is_empty());
    read_first();
    assert_eq!(keeper.status().gone_back, [SITE]);
}

#[test]
fn a_seeder_crosses_a_fork_once_all_its_sources_have() {
    let rig = Rig::new();
    let setup = KeeperSetup { state: rig.folder.path().into(), spare: None, origin: None };
    let keeper = Keepers::open(setup).unwrap().keeper(&rig.game);
    let [ours, theirs] = [1, 2].map(|it| rig.withdraw(None, it));
    keeper.set_sources(vec![channel(SITE), channel("beta")]);
    let read = |name, ledger: &Ledger| {
        keeper.source_read(name, 0, &SourceRead::Fresh(ledger.clone()));
        keeper.memory().ledger() == Some(&theirs)
    };
    assert_eq!(
        [read(SITE, &ours), read("beta", &theirs), read(SITE, &theirs)],
        [false, false, true]
    );
    assert!(keeper.memory().withdrawal(PatchId([1; 32])).is_some());
}

#[test]
#[cfg(target_os = "linux")]
fn a_restart_stays_sure_but_not_on_a_disk_that_has_gone_back() {
    let rig = Rig::new();
    let (first, games) = (rig.withdraw(None, 1), rig.folder.path().join("state/games"));
    let take = |ledger: &Ledger| {
        let keeper = rig.keeper("state");
        keeper.trust_disk();
        keeper.offer(ledger, true);
        keeper.keepers().finish();
    };
    take(&first);
    let backup =
        Vec::from_iter(files_in(&games).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    assert!(rig.keeper("state").is_sure() && !rig.keeper("other").is_sure());
    take(&rig.withdraw(Some(&first), 2));
    assert!(rig.keeper("state").is_sure());
    backup.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert!(!rig.keeper("state").is_sure());
}

#[test]
#[cfg(target_os = "linux")]
fn a_restart_is_unsure_if_the_disk_could_not_take_the_last_change() {
    let rig = Rig::new();
    let (keeper, first) = (rig.keeper("state"), rig.withdraw(None, 1));
    keeper.trust_disk();
    keeper.offer(&first, true);
    keeper.keepers().finish();
    for copy in files_in(&rig.folder.path().join("state/games")) {
        fs::create_dir_all(crate::files::with_suffix(&copy, ".new").join("x")).unwrap();
    }
    keeper.offer(&rig.withdraw(Some(&first), 2), true);
    keeper.keepers().finish();
    drop(keeper);
    assert!(!rig.keeper("state").is_sure());
}

fn files_in(folder: &std::path::Path) -> Vec<PathBuf> {
    crate::files::children(folder).unwrap()
}

#[test]
fn either_copy_of_the_memory_is_enough_and_a_disk_that_has_lost_both_is_not_trusted() {
    let rig = Rig::new();
    let (ledger, games) = (rig.withdraw(None, 1), rig.folder.path().join("state/games"));
    let keeper = rig.keeper("state");
    keeper.trust_disk();
    keeper.offer(&ledger, true);
    keeper.keepers().finish();
    for copy in files_in(&games) {
        fs::write(copy, "rot").unwrap();
        let keeper = rig.keeper("state");
        assert_eq!(keeper.memory().ledger(), Some(&ledger));
        keeper.keepers().finish();
    }
    files_in(&games).iter().for_each(|it| fs::write(it, "rot").unwrap());
    let keeper = rig.keeper("state");
    keeper.trust_disk();
    assert!(!keeper.is_sure());
}

#[test]
fn a_receipt_needs_the_disk_and_a_source() {
    let rig = Rig::new();
    let (running, first) = (rig.run("state"), rig.withdraw(None, 1));
    let (keeper, second) = (&running.keeper, rig.withdraw(Some(&first), 2));
    let read =
        |ledger: &Ledger| keeper.source_read(SITE, u64::MAX, &SourceRead::Fresh(ledger.clone()));
    keeper.set_sources(vec![channel(SITE)]);
    keeper.set_channels(vec!["live.channel".into()], BTreeSet::new());
    read(&first);
    let mut calls = rig.call(&running, Some(&rig.owner));
    let mut offer = |offer| only(calls.offer(&second, offer)).lack;
    assert_eq!(offer(Offer::OnceUploaded), Some(Lack::NotUploaded(vec![SITE.into()])));
    assert_eq!(keeper.memory().ledger(), Some(&first));

    let obstacle = rig.folder.path().join(format!("state/games/{}.spare.new/x", rig.game.id()));
    fs::create_dir_all(&obstacle).unwrap();
    assert_eq!(offer(Offer::Now), Some(Lack::NotSaved));
    assert_eq!(keeper.memory().ledger(), Some(&second));
    read(&second);
    assert_eq!(offer(Offer::Now), Some(Lack::NotSaved));
    fs::remove_dir_all(obstacle.parent().unwrap()).unwrap();
    keeper.keepers().finish();
    assert_eq!(offer(Offer::Now), None);
    read(&first);
    assert_eq!(offer(Offer::Now), Some(Lack::NotInSource(vec![SITE.into()])));
    assert_eq!(
        only(calls.offer(&rig.withdraw(Some(&first), 3), Offer::Now)).lack,
        Some(Lack::Forked)
    );
}

#[test]
fn an_unsure_origin_keeps_the_owners_withdrawals_and_says_so_only_once_they_are_saved() {
    let rig = Rig::new();
    let (running, ledger) = (rig.run("state"), rig.withdraw(None, 1));
    running.keeper.set_sources(vec![channel(SITE)]);
    running.keeper.source_read(SITE, u64::MAX, &SourceRead::Failed("it is down".into()));
    running.keeper.keepers().finish();
    let offer = |caller| only(rig.call(&running, caller).offer(&ledger, Offer::Now));
    assert!(!offer(None).has_the_withdrawals);

    let obstacle = rig.folder.path().join(format!("state/games/{}.new/x", rig.game.id()));
    fs::create_dir_all(&obstacle).unwrap();
    assert!(!offer(Some(&rig.owner)).has_the_withdrawals);
    fs::remove_dir_all(obstacle.parent().unwrap()).unwrap();
    let receipt = offer(Some(&rig.owner));
    assert!(receipt.has_the_withdrawals && receipt.lack.is_some() && !receipt.is_sure);
    assert!(rig.keeper("state").memory().withdrawal(PatchId([1; 32])).is_some());
}

#[test]
fn only_the_owner_attests_and_only_on_a_link_that_has_given_a_report() {
    let rig = Rig::new();
    let (running, ledger) = (rig.run("state"), rig.withdraw(None, 1));
    let mut stranger = rig.call(&running, None);
    assert!(!only(stranger.reports(&[])).is_sure);
    assert_eq!(only(stranger.offer(&ledger, Offer::Now)).lack, Some(Lack::Unsure));
    assert!(!only(stranger.attest(Some(&ledger))).is_sure);

    let mut owner = rig.call(&running, Some(&rig.owner));
    assert_eq!(owner.attest(Some(&ledger))[0].1, Answer::Silent);
    only(owner.reports(&[]));
    assert!(matches!(only(owner.attest(Some(&ledger))), Receipt { lack: None, is_sure: true, .. }));
}

#[test]
fn a_large_ledger_crosses_the_desk_both_ways_and_a_stranger_is_told_no_source() {
    let rig = Rig::new();
    let running = rig.run("state");
    let ledger = rig.change(None, |draft| {
        for number in 0..100 {
            let earlier = (0..100).map(|it| PatchId([it; 32])).collect();
            draft.set_channel(
                &format!("{number}.channel"),
                ChannelState { earlier, ..Default::default() },
            );
        }
    });
    assert!(ledger.to_bytes().len() > 300_000);
    let mut owner = rig.call(&running, Some(&rig.owner));
    assert_eq!(only(owner.offer(&ledger, Offer::Now)).lack, None);
    running.keeper.set_sources(vec![channel(SITE)]);
    assert_eq!(only(owner.reports(std::slice::from_ref(&ledger))).sources, [SITE]);
    let report = only(rig.call(&running, None).reports(&[]));
    assert_eq!((report.ledgers, report.sources), (vec![ledger], Vec::new()));
}

#[test]
fn strangers_do_not_crowd_out_the_studio_and_another_game_is_named_so() {
    let rig = Rig::new();
    let running = rig.run("state");
    let mut owner = rig.call(&running, Some(&rig.owner));
    only(owner.reports(&[]));
    let mut strangers = Vec::from_iter((0..6).map(|_| rig.call(&running, None)));
    strangers.iter_mut().for_each(|it| drop(it.reports(&[])));
    // An attestation goes over the first link or not at all.
    assert!(only(owner.attest(None)).is_sure);
    let other = Game::new(rig.owner.id(), "sea");
    let mut calls = OriginCalls::open(&other, std::slice::from_ref(&running.origin), None).unwrap();
    assert!(matches!(calls.reports(&[])[0].1, Answer::OtherGame));
}

#[test]
fn an_origin_that_is_down_is_waited_for_only_once() {
    let rig = Rig::new();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let origin = Origin { key: rig.origin.id(), address: silent.local_addr().unwrap().to_string() };
    let mut calls = OriginCalls::open(&rig.game, &[origin], None).unwrap();
    let mut time = |ask: &dyn Fn(&mut OriginCalls) -> bool| {
        let began = Instant::now();
        assert!(ask(&mut calls));
        began.elapsed()
    };
    let first = time(&|calls| matches!(calls.reports(&[])[0].1, Answer::Silent));
    let second =
        time(&|calls| calls.offer(&rig.withdraw(None, 1), Offer::Now)[0].1 == Answer::Silent);
    assert!(first > Duration::from_secs(2) && second < first / 2, "{first:?} {second:?}");
}
