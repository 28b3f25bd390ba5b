//! A launcher for a live game. It asks what an update takes, or makes it and then shares until its input ends.
//!
//! ```sh
//! cargo run -p patchswarm-update --example live_game -- status|update CHANNEL PUBLISHER GAME
//! ```
//!
//! While it runs, type `pause`, `resume`, `cancel`, `update`, `play`, `quit-game`, `no-sharing` or `channel NAME`.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io, thread};

use patchswarm_update::{Event, Game, GameOptions, Login, PeerId, Sharing, Tokens};

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [verb, channel, publisher, path] = &args[..] else {
        return Err("give status or update, then CHANNEL PUBLISHER GAME".into());
    };
    // A real launcher has the game's id built in, and gets the token from the studio's login.
    let login = Login::new(|| env::var("LOGIN_TOKEN").map_err(|_| "set LOGIN_TOKEN".into()));
    let options = GameOptions::new(channel, publisher.parse::<PeerId>()?, path);
    let game = Arc::new(Game::open(GameOptions { tokens: Tokens::From(login), ..options })?);
    if verb == "status" {
        game.check();
    } else {
        game.update();
        let game = game.clone();
        thread::spawn(move || obey(&game));
    }

    while let Some(event) = game.next_event(Duration::MAX) {
        match event {
            Event::State(it) => {
                let (percent, why) = (it.fraction * 100.0, it.message.unwrap_or_default());
                println!("{:?} {percent:.0}%, seconds left: {:?} {why}", it.state, it.seconds_left);
            }
            Event::Status(ref it) if let Some(reason) = &it.withdrawn => {
                println!("version {} is withdrawn: {reason}", it.latest.version);
            }
            Event::Status(it) => {
                println!("version {} needs {} more bytes", it.latest.version, it.download_bytes);
            }
            Event::Ended { result, .. } if verb == "status" => return Ok(result?),
            Event::Ended { result: Ok(()), .. } => println!("ready to play"),
            Event::Ended { result: Err(error), .. } => println!("{error}"),
            _ => {}
        }
    }
    Ok(())
}

fn obey(game: &Game) {
    for line in io::stdin().lines().map_while(Result::ok) {
        match line.split_once(' ').unwrap_or((&line, "")) {
            ("pause", _) => game.pause(),
            ("resume", _) => game.resume(),
            ("cancel", _) => game.cancel(),
            ("update", _) => _ = game.update(),
            ("play", _) => game.set_playing(true),
            ("quit-game", _) => game.set_playing(false),
            ("no-sharing", _) => _ = game.share(Sharing::OFF),
            ("channel", name) => game.set_channel(name).unwrap_or_else(|it| println!("{it}")),
            _ => println!("there is no such command"),
        }
    }
    game.stop();
}
