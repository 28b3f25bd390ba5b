//! Builds as they really are: odd names, odd links, debug files, and programs without their bit.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use patchswarm_update::format::Kind;

use crate::harness::{Launch, Process};
use crate::release_guards::{build, index_in, install, paths, refused};
use crate::updates::release;

#[test]
fn every_bad_name_is_told_at_once_before_anything_is_hashed() {
    let launch = Launch::new(0, "");
    build(&launch, "build", &["Icon\r", "aux/a.lua", "aux/b?", "tex~1.png", "E", "e", "fine"]);
    symlink("/etc", launch.path("build/out")).unwrap();
    for command in ["release", "publish"] {
        let line = format!("{command} build --origin localhost:1 --out new");
        let (code, said) = Process::spawn(launch.command(&line)).end();
        let told = said.lines().skip(1).filter_map(|line| line.split_whitespace().next());
        assert_eq!(Vec::from_iter(told), [r"Icon\r", "aux", "aux/b?", "e", "out", "tex~1.png"]);
        assert!(code == Some(2) && !said.contains("hashing"), "{said}");
    }
}

#[test]
fn an_index_that_would_be_too_long_is_told_with_them() {
    let launch = Launch::new(0, "");
    build(&launch, "build", &["nul"]);
    // Sparse, and with a hash for each 2 KiB. Their lengths show that they differ.
    for (name, mib) in [("build", 1500), ("v1", 1501), ("v2", 1502)] {
        build(&launch, name, &["pak"]);
        fs::File::create(launch.path(name).join("pak")).unwrap().set_len(mib << 20).unwrap();
    }
    let options = "build --from v1 --from v2 --block-size 64";
    let said = refused(&launch, options, "where the limit is 64 MiB");
    assert!(said.contains("nul names a device") && !said.contains("hashing"), "{said}");
}

#[test]
fn a_link_that_stays_inside_is_taken_however_it_is_spelled() {
    let launch = Launch::new(0, "");
    build(&launch, "build", &["lib/deep/y", "lib/x", "bin/game"]);
    symlink("lib/deep", launch.path("build/short")).unwrap();
    let absolute = launch.path("build/lib/x").display().to_string();
    // The last climbs from where `short` leads, and not from where it lies.
    let targets = ["../lib//x", "../lib/../lib/x", "../../build/lib/x", &absolute, "../short/../x"];
    for (name, target) in targets.iter().enumerate() {
        symlink(target, launch.path(&format!("build/bin/{name}"))).unwrap();
    }
    release(&launch, "build", "--open --out r");
    install(&launch, "r", "game");
    for name in 0..targets.len() {
        let target = fs::read_link(launch.path(&format!("game/bin/{name}"))).unwrap();
        assert_eq!(target.to_str(), Some("../lib/x"));
    }
    symlink("../short/../../../patch", launch.path("build/bin/out")).unwrap();
    refused(&launch, "build", "bin/out is a link that could lead out");
}

#[test]
fn what_is_excluded_is_in_no_build_of_the_release_and_stops_nothing() {
    let launch = Launch::new(0, "");
    for name in ["v1", "v2"] {
        build(&launch, name, &["bin/game", "bin/game.pdb", "ci/Foo::Bar"]);
        launch.write(&format!("{name}/ci/key"), launch.read("pub/publisher.key"));
    }
    release(&launch, "v2", "--from v1 --exclude *.pdb --exclude ci --out r");
    let index = index_in(&launch, "r");
    assert_eq!([&index.build, &index.payloads[1].from].map(paths), [["bin", "bin/game"]; 2]);
    refused(&launch, "v2 --exclude [a", "is not a pattern");
}

#[test]
fn a_program_without_its_bit_is_warned_of_and_can_be_given_one() {
    let launch = Launch::new(0, "");
    build(&launch, "build", &["data.pak"]);
    let elf = [&b"\x7fELF\x02\x01\x01"[..], &[0; 9], &[3, 0]].concat();
    for name in ["Game.x86_64", "libengine.so.1"] {
        launch.write(&format!("build/{name}"), &elf);
    }
    launch.write("build/start.sh", "#!/bin/sh\n");
    let warned_of = |options: &str| {
        let origin = format!("--origin localhost:{} --key-interval 500ms", launch.port);
        let line = format!("release build {origin} --open {options}");
        let (code, said) = Process::spawn(launch.command(&line)).end();
        assert_eq!(code, Some(0), "{said}");
        ["Game.x86_64", "start.sh", "libengine", "data.pak"].map(|name| said.contains(name))
    };
    assert_eq!(warned_of("--out plain"), [true, true, false, false]);
    assert_eq!(warned_of("--out r --executable *.x86_64 --executable start.sh"), [false; 4]);

    install(&launch, "r", "game");
    let mode = fs::metadata(launch.path("game/Game.x86_64")).unwrap().permissions().mode();
    assert_ne!(mode & 0o100, 0);
    let index = index_in(&launch, "r");
    assert!(matches!(
        index.build.find("data.pak").unwrap().kind,
        Kind::File { executable: false, .. }
    ));
}
