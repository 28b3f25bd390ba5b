//! `list-seeders`, and players who find a seeder by its list while no origin runs.

use std::fs;

use crate::harness::{Launch, Process};
use crate::web::{reply, scripted};

const LIST: &str = "list-seeders pub/patch.manifest seeders.txt --key pub/publisher.key";
const FILE: &str = "pub/patch.manifest.seeders";

fn listed_seeder(launch: &Launch) -> Process {
    let mut seeder = launch.seed("patch", &launch.admit("seeder"));
    let line = seeder.contact().replace("--peer", "EU");
    launch.write("seeders.txt", format!("\u{feff}# ours\r\n\r\n{line} # the first\r\n"));
    assert!(launch.succeed(LIST).ends_with("eu: 1"));
    seeder
}

#[test]
fn the_list_is_found_beside_a_file_and_beside_a_url() {
    let launch = Launch::new(100_000, "");
    let (_seeder, root) = (listed_seeder(&launch), launch.path(""));
    launch.get("out", &launch.admit("out")).expect_success();
    launch.assert_is_the_patch("out");

    let url = scripted(move |path, caller| match fs::read(root.join(&path[1..])) {
        Ok(file) => reply(caller, 200, &file),
        Err(_) => reply(caller, 404, b""),
    });
    let manifest = patchswarm_trust::Manifest::from_bytes(&launch.read("pub/patch.manifest"));
    let options = format!("--publisher {} {}", manifest.unwrap().publisher(), launch.admit("web"));
    launch.start(&format!("get {url}/pub/patch.manifest --output web {options}")).expect_success();
    launch.assert_is_the_patch("web");
}

#[test]
fn a_damaged_list_or_a_strangers_is_passed_over_for_the_origins() {
    let (launch, stranger) = (Launch::new(100, "--open"), Launch::new(100, ""));
    let (_origin, _seeder) = (launch.origin(), listed_seeder(&stranger));
    let theirs = stranger.read(FILE);
    for (out, list, why) in [("a", &theirs[..], "publisher"), ("b", &theirs[..60], "whole")] {
        launch.write(FILE, list);
        let (code, said) = launch.get(out, "").end();
        assert!(
            code == Some(0) && said.contains("list of seeders") && said.contains(why),
            "{said}"
        );
        launch.assert_is_the_patch(out);
    }
}

#[test]
fn a_mistake_is_named_and_the_old_list_stays() {
    let launch = Launch::new(100, "");
    let key = launch.succeed("identity --state seeder.state");
    let good = format!("eu {key}@192.0.2.1:7400\n");
    launch.write("seeders.txt", &good);
    launch.succeed(LIST);
    let before = launch.read(FILE);
    launch.fail(&LIST.replace("publisher.key", "admission.key"), 4, "did not sign");
    for (line, why) in [
        (format!("{key}@192.0.2.2:7400"), "line 2: give a region"),
        (format!("us {key}@192.0.2.2"), "line 2: give the peer's key"),
        (format!("us {key}@192.0.2.2:7400"), "listed twice"),
        (format!("us {key}@0.0.0.0:7400"), "nobody can call"),
    ] {
        launch.write("seeders.txt", format!("{good}{line}"));
        launch.fail(LIST, 2, why);
    }
    assert_eq!(launch.read(FILE), before);
}

#[test]
fn a_list_gives_the_same_regions_however_it_was_saved_or_is_refused() {
    let launch = Launch::new(100, "");
    let [one, two] = [1, 2].map(|it| {
        format!("{}@192.0.2.{it}:7400", launch.succeed(&format!("identity --state s{it}")))
    });
    for saved in [
        format!("\u{feff}eu {one}\r\n\u{feff}eu {two}\r\n"),
        format!("# ours\reu {one}\reu {two}\r"),
    ] {
        launch.write("seeders.txt", saved);
        assert!(launch.succeed(LIST).ends_with(".seeders\n  eu: 2"));
    }
    launch.write("seeders.txt", [b"s\xfcd ", one.as_bytes()].concat());
    launch.fail(LIST, 2, "line 1: the region's name cannot be read");
    launch.write("seeders.txt", "# nobody\n");
    launch.fail(LIST, 2, "names no seeder");
}
