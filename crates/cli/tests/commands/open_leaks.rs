//! Two defaults that still give away more than they need to.

use patchswarm_trust::{Hint, Ledger, Manifest};

use crate::channels::let_eight_days_pass;
use crate::lasting_stops::{launched, rename};
use crate::named::Game;

#[test]
#[should_panic(expected = "known issue: a revoked origin's thief is believed for ever")]
fn a_revoked_origins_thief_confirms_nothing_long_afterwards() {
    let (game, origin) = launched();
    let launch = &game.launch;
    ["www", "keys"].iter().for_each(|it| launch.copy(it, &format!("thief/{it}")));
    launch.copy("patchswarm.toml", "thief/patchswarm.toml");
    game.succeed("withdraw 1.1");
    game.start(&format!("revoke {}", game.json("list")["origins"][0]["key"].as_str().unwrap()))
        .end();
    drop(origin);

    // The player reaches only the thief.
    rename(launch, "www", "away");
    launch.write("shift", [0; 16]);
    let_eight_days_pass(launch);
    let mut thief = game.start(&format!(
        "origin --follow thief/www/live.channel --config thief/patchswarm.toml --store thief/origin \
         --key thief/keys/origin-0.key --clock-shift shift --json --no-http --listen 127.0.0.1:{}",
        launch.port
    ));
    thief.expect("started");
    let line = "update thief/www/live.channel --install game --clock-shift shift --ask-for 60s";
    let (code, _) = launch.start(line).end();
    assert_ne!(code, Some(0), "known issue: a revoked origin's thief is believed for ever");
}

#[test]
#[should_panic(expected = "known issue: the CDN gives a private beta to anyone")]
fn a_private_beta_cannot_be_read_without_a_ticket() {
    let game = Game::before_init(None);
    game.succeed(&game.init_line().replace(" --open", ""));
    game.push("1.0", "live");
    let (line, secret) = (game.push_line("2.0", "beta"), rand::random::<[u8; 4000]>());
    game.launch.write("v2.0/secret", secret);
    game.succeed(&line);

    let ledger = Ledger::from_copy(&game.read("live.channel")).unwrap();
    let beta = ledger.channel("beta.channel").unwrap().live.unwrap();
    let manifest = Manifest::from_bytes(&game.read(&Hint::default_location(beta))).unwrap();
    let shows_it = (0..).zip(manifest.objects()).any(|(at, object)| {
        let bytes = game.read(&format!("objects/{}/{}", manifest.object_folder(at), object.path()));
        bytes.windows(64).any(|it| *it == secret[1000..1064])
    });
    assert!(!shows_it, "known issue: the CDN gives a private beta to anyone");
}
