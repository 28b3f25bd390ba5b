//! The next release has the keys that the studio's servers run with.

use patchswarm_runtime::files;
use patchswarm_trust::PeerId;

use crate::harness::Launch;
use crate::release_guards::build;

pub(crate) fn studio(origins: &str) -> Launch {
    let launch = Launch::new(0, "");
    build(&launch, "v1", &["game", "a.pak"]);
    launch.succeed(&format!("release v1 --out r1 --origin {origins}"));
    launch
}

/// As the manifest lists them, which must be as their files are numbered.
pub(crate) fn origin_keys(launch: &Launch, out: &str) -> Vec<PeerId> {
    let manifest = files::read_manifest(&launch.path(out).join("public/release.manifest")).unwrap();
    let keys = Vec::from_iter(manifest.terms().origins.iter().map(|it| it.key));
    for (index, listed) in keys.iter().enumerate() {
        assert_eq!(key(launch, &format!("{out}/origin-{index}.key")), *listed);
    }
    keys
}

pub(crate) fn key(launch: &Launch, file: &str) -> PeerId {
    files::read_key(&launch.path(file)).unwrap().id()
}

/// Nobody hears of it, but its files are written.
fn add_origin(launch: &Launch, given: &str, keys: &str) {
    let line = format!("amend {given} --publisher-key {keys}/publisher.key --origins-down");
    launch.fail(&format!("{line} --add-origin localhost:2"), 7, "no peer");
}

#[test]
fn an_address_keeps_its_key_wherever_it_stands_in_the_list() {
    let launch = studio("localhost:1 localhost:2");
    let old = origin_keys(&launch, "r1");
    let next = |out: &str, origins: &str| {
        launch.succeed(&format!("release v1 --keys r1 --out {out} --origin {origins}"));
        origin_keys(&launch, out)
    };
    assert_eq!(next("retired", "localhost:2"), [old[1]]);
    assert_eq!(next("moved", "localhost:3 localhost:2"), old);
    assert_eq!(next("swapped", "localhost:2 localhost:1"), old);
    let grown = next("grown", "localhost:3 localhost:1 localhost:2");
    assert!(grown[..2] == old && !old.contains(&grown[2]));
    let manifest = files::read_manifest(&launch.path("grown/public/release.manifest")).unwrap();
    let addresses = manifest.terms().origins.iter().map(|it| &it.address);
    assert!(addresses.eq(["localhost:1", "localhost:2", "localhost:3"]));
}

#[test]
fn an_origin_that_was_added_keeps_its_key_after_a_beta() {
    let launch = studio("localhost:1");
    launch.succeed("release v1 --out beta --base r1 --keys r1 --origin localhost:1");
    add_origin(&launch, "r1/public/release.manifest", "r1");
    launch.succeed("release v1 --keys beta --out r2 --origin localhost:1 localhost:2");
    assert_eq!(origin_keys(&launch, "r2")[1], key(&launch, "r1/origin-1.key"));
}

#[test]
fn and_though_the_publishers_key_lay_apart() {
    let launch = studio("localhost:1");
    std::fs::create_dir(launch.path("vault")).unwrap();
    launch.copy("r1/publisher.key", "vault/publisher.key");
    launch.succeed(&crate::promotions::promotion(1));
    let line =
        "amend www/live.channel --publisher-key vault/publisher.key --add-origin localhost:2";
    launch.fail(&format!("{line} --origins-down"), 4, "spare-origins.key");
    launch.copy("r1/spare-origins.key", "vault/spare-origins.key");
    add_origin(&launch, crate::promotions::LIVE, "vault");
    launch.succeed("release v1 --keys r1 --out r2 --origin localhost:1 localhost:2");
    assert_eq!(origin_keys(&launch, "r2")[1], key(&launch, "vault/origin-1.key"));
}

/// Of a key as earlier programs wrote it, with no check.
fn rot(launch: &Launch, file: &str) {
    launch.write(file, files::read_key(&launch.path(file)).unwrap().to_text());
    change_a_digit(launch, file);
}

fn change_a_digit(launch: &Launch, file: &str) {
    let mut text = launch.read(file);
    text[40] = if text[40] == b'0' { b'1' } else { b'0' };
    launch.write(file, text);
}

#[test]
fn a_key_that_the_manifest_beside_it_contradicts_signs_nothing() {
    let launch = studio("localhost:1");
    launch.copy("r1", "job");
    std::fs::remove_dir_all(launch.path("job/public")).unwrap();
    for (file, options) in [
        ("r1/admission.key", "--keys r1"),
        ("r1/origin-0.key", "--keys r1"),
        ("r1/publisher.key", "--keys r1"),
        ("r1/publisher.key", "--publisher-key r1/publisher.key"),
        ("job/admission.key", "--keys job --base r1"),
    ] {
        let sound = launch.read(file);
        rot(&launch, file);
        launch.fail(&format!("release v1 {options} --out r2 --origin localhost:1"), 4, file);
        assert!(!launch.has("r2"));
        launch.write(file, sound);
    }
    rot(&launch, "job/origin-0.key");
    launch.succeed("release v1 --keys job --base r1 --out r2 --origin localhost:1");
    assert_eq!(origin_keys(&launch, "r2"), origin_keys(&launch, "r1"));
}

#[test]
fn a_rotten_key_signs_nothing_though_no_manifest_lies_near() {
    for file in ["r1/admission.key", "r1/origin-0.key", "r1/publisher.key"] {
        let launch = studio("localhost:1");
        std::fs::remove_dir_all(launch.path("r1/public")).unwrap();
        change_a_digit(&launch, file);
        launch.fail("release v1 --keys r1 --out r2 --origin localhost:1 --keep a.pak", 4, file);
    }
}

#[test]
fn a_key_with_no_check_is_used_only_if_a_ledger_names_it_or_the_studio_adds_the_check() {
    let launch = studio("localhost:1");
    launch.copy("r1", "job");
    launch.succeed(&crate::promotions::promotion(1));
    let sound = files::read_key(&launch.path("r1/admission.key")).unwrap();
    let line = |keys: &str| {
        format!("release v1 --keys {keys} --out {keys}2 --origin localhost:1 --keep a.pak")
    };
    for keys in ["r1", "job"] {
        std::fs::remove_dir_all(launch.path(keys).join("public")).unwrap();
        rot(&launch, &format!("{keys}/admission.key"));
        launch.fail(&line(keys), 4, "has no check");
        launch.write(&format!("{keys}/admission.key"), sound.to_text());
    }
    launch.succeed(&line("r1"));
    let check = format!(":format-3:{:.16}", sound.id());
    launch.fail(&line("job"), 4, &check);
    launch.write("job/admission.key", format!("{}{check}\r\n", sound.to_text().trim_end()));
    launch.succeed(&line("job"));
}

#[test]
fn a_job_with_the_keys_alone_binds_them_by_the_channel_whatever_the_order_of_its_origins() {
    let (launch, job) = (studio("localhost:1 localhost:2"), Launch::new(0, ""));
    launch.succeed(&crate::promotions::promotion(1));
    ["www", "v1"].iter().for_each(|it| launch.copy(it, job.path(it).to_str().unwrap()));
    std::fs::create_dir(job.path("keys")).unwrap();
    for name in ["publisher", "admission", "origin-0", "origin-1"] {
        job.write(&format!("keys/{name}.key"), launch.read(&format!("r1/{name}.key")));
    }
    job.succeed(
        "release v1 --keys keys --base www/live.channel --out r2 --origin localhost:2 localhost:1",
    );
    let origins = |of: &Launch, out: &str| {
        files::read_manifest(&of.path(out).join("public/release.manifest"))
            .unwrap()
            .terms()
            .origins
            .clone()
    };
    assert_eq!(origins(&job, "r2"), origins(&launch, "r1"));
}

#[test]
fn release_says_how_many_culprits_its_key_interval_allows_for() {
    let launch = studio("localhost:1");
    let line = "release v1 --origin localhost:1 --publisher-key r1/publisher.key";
    let said = launch.succeed(&format!("{line} --out usual"));
    assert!(said.contains("allows for 83 at once behind a 2 Mbit/s uplink\n"), "{said}");
    let said = launch.succeed(&format!("{line} --out short --product short --key-interval 1s"));
    assert!(
        said.contains("allows for 0 at once") && said.contains("longer --key-interval"),
        "{said}"
    );
}

#[test]
fn release_prints_the_games_pin_and_its_key_apart() {
    let launch = studio("localhost:1");
    let line = "release v1 --origin localhost:1 --publisher-key r1/publisher.key";
    let key = key(&launch, "r1/publisher.key");
    let said = launch.succeed(&format!("{line} --out plain"));
    assert!(said.contains(&format!("publisher  {key}\nkey        {key}\n")), "{said}");
    let said = launch.succeed(&format!("{line} --out sky --product sky --json"));
    let said: serde_json::Value = serde_json::from_str(&said).unwrap();
    let pin = patchswarm_trust::Game::new(key, "sky").id();
    assert_eq!(
        (&said["publisher"], &said["key"]),
        (&pin.to_string().into(), &key.to_string().into())
    );
}

#[test]
fn web_confirms_is_refused_with_advice() {
    let launch = studio("localhost:1");
    launch.fail("release v1 --origin localhost:1 --out r2 --web-confirms", 2, "patchswarm init");
    assert!(!launch.has("r2"));
}

#[test]
fn an_added_origin_has_no_part_in_the_same_build_released_again_without_it() {
    let launch = studio("localhost:1");
    add_origin(&launch, "r1/public/release.manifest", "r1");
    launch.succeed("release v1 --keys r1 --out r2 --origin localhost:1");
    let again = files::read_manifest(&launch.path("r2/public/release.manifest")).unwrap();
    assert_eq!(again.origin_index(&key(&launch, "r1/origin-1.key")), None);
}
