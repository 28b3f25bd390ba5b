//! A launcher that is killed at any moment leaves a game that the next call finishes.

use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs};

use patchswarm_update::{Activity, Condition, GameOptions, installed};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{Launcher, ROOMY, Studio, options_for};
use crate::harness::{MIB, Process};
use crate::updates::assert_holds;

/// Holds the URL, the pin and the folder, for the copy of this test that is the launcher.
const AS_THE_LAUNCHER: &str = "PATCHSWARM_TEST_LAUNCHER";

/// A moment is a pause after one of these lines, so that each stage is hit however fast the machine is.
const MOMENTS: [(&str, u64); 6] = [
    ("opened", 60),
    ("Downloading", 400),
    ("Installing", 20),
    ("Installing", 100),
    ("unplayable", 30),
    ("ended", 150),
];

fn be_the_launcher(wishes: &str) {
    let [url, pin, path] = Vec::from_iter(wishes.split(' '))[..] else { panic!("{wishes}") };
    let mut launcher = Launcher::open(options_for(url, pin, path.as_ref()));
    println!("\nopened");
    let call = launcher.game.update();
    launcher.wait_for(|event| {
        match event {
            patchswarm_update::Event::State(it)
                if it.state == Activity::Installing && !it.playable =>
            {
                println!("Installing\nunplayable");
            }
            patchswarm_update::Event::State(it) => println!("{:?}", it.state),
            patchswarm_update::Event::Ended { call: ended, result } if *ended == call => {
                result.as_ref().unwrap();
                println!("ended");
            }
            _ => {}
        }
        None::<()>
    });
}

/// Builds with many small files, so that the commit takes a while.
fn push(studio: &Studio, version: &str, random: &mut StdRng) {
    let line = studio.game.push_line(version, "live");
    let mut noise = |len| Vec::from_iter((0..len).map(|_| random.random::<u8>()));
    studio.game.launch.write(&format!("v{version}/maps"), noise(2 * MIB));
    (0..150).for_each(|it| studio.game.launch.write(&format!("v{version}/{it}"), noise(2000)));
    studio.game.succeed(&format!("{line} --key-interval 500ms"));
}

fn kill_and_finish(test: &str, seeds: std::ops::Range<u64>) {
    if let Ok(wishes) = env::var(AS_THE_LAUNCHER) {
        return be_the_launcher(&wishes);
    }
    let (studio, mut random) = (Studio::open(), StdRng::seed_from_u64(seeds.start));
    let (launch, url, pin) = (&studio.game.launch, &studio.game.url, &studio.game.pin);
    push(&studio, "1.0", &mut random);
    let _origin = studio.origin();
    Launcher::open(GameOptions { sharing: ROOMY, ..studio.options() }).update().unwrap();
    push(&studio, "1.1", &mut random);

    for seed in seeds {
        let (mut random, name) = (StdRng::seed_from_u64(seed), format!("game-{seed}"));
        let path = launch.path(&name);
        // The rest are first installs.
        if seed % 4 > 0 {
            assert!(
                Command::new("cp")
                    .arg("-a")
                    .args([&launch.path("game"), &path])
                    .status()
                    .unwrap()
                    .success()
            );
        }
        for kill in 0..2 {
            let place = if kill == 0 {
                seed as usize % MOMENTS.len()
            } else {
                random.random_range(0..MOMENTS.len())
            };
            let ((line, pause_max_ms), began) = (MOMENTS[place], Instant::now());
            let mut command = Command::new(env::current_exe().unwrap());
            command.args([test, "--nocapture", "--include-ignored"]);
            command.env(AS_THE_LAUNCHER, format!("{url} {pin} {}", path.display()));
            let mut launcher = Process::spawn(command);
            let has_come = launcher.wait_until(|it| it == line || it == "ended").is_some();
            assert!(has_come, "seed {seed}: {:?}", launcher.end());
            std::thread::sleep(Duration::from_micros(random.random_range(0..pause_max_ms * 1000)));
            launcher.kill().end();

            let found = installed(&path).unwrap();
            println!(
                "seed {seed}: {line} {:?} {:?}",
                began.elapsed(),
                found.as_ref().map(|it| (&it.version, it.condition))
            );
            if let Some(game) = found.filter(|it| it.condition == Condition::Ready) {
                assert_holds(launch, &name, &format!("v{}", game.version));
            }
        }
        let mut launcher = Launcher::open(options_for(url, pin, &path));
        launcher.update().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        launcher.game.close();
        assert_holds(launch, &name, "v1.1");
        assert!(installed(&path).unwrap().unwrap().ready, "seed {seed}");
        fs::remove_dir_all(path).unwrap();
    }
}

#[test]
fn a_launcher_that_is_killed_twice_leaves_a_game_that_the_next_call_finishes() {
    kill_and_finish("a_launcher_that_is_killed_twice", 0..12);
}

#[test]
#[ignore = "takes minutes; set SEED for others"]
fn a_hundred_more_killed_launchers_do_too() {
    let first = env::var("SEED").map_or(1000, |it| it.parse().unwrap());
    kill_and_finish("a_hundred_more_killed_launchers", first..first + 100);
}
