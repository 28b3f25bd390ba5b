//! A launcher for a live game: it asks what an update takes, and then makes it or only downloads it.
//!
//! ```sh
//! cargo run -p patchswarm-update --example live_game -- status|fetch|update CHANNEL PUBLISHER GAME
//! ```

use std::error::Error;
use std::{env, io};

use patchswarm_runtime::{Controls, Ticket, peer_key};
use patchswarm_update::{
    Condition, Options, Parts, Report, Updater, installed, load_manifest, load_manifest_for_status,
    status,
};

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [verb, channel, publisher, game] = &args[..] else {
        return Err("give status, fetch or update, then CHANNEL PUBLISHER GAME".into());
    };
    // A real launcher has this pin built in: what `release` prints as `publisher`. It stays the same when the
    // studio changes its key.
    let publisher = Some(publisher.parse()?);
    let (location, controls) = (channel.as_ref(), Controls::default());
    let manifest = match verb.as_str() {
        "status" => load_manifest_for_status(location, publisher, game.as_ref(), &controls)?,
        _ => load_manifest(location, publisher, game.as_ref())?,
    };
    let mut options = Options::new(manifest, game.into());
    (options.peer.publisher, options.peer.location) = (publisher, Some(channel.into()));
    options.product = env::var("LAUNCHER_PRODUCT").ok();
    options.fetch_only = verb == "fetch";
    options.parts = env::var("LAUNCHER_PARTS").ok().as_deref().map(Parts::from);

    // A half updated game is finished whatever the channel says, and with no ticket.
    let is_half_updated =
        installed(game.as_ref())?.is_some_and(|it| it.condition == Condition::HalfUpdated);
    if verb == "update" && is_half_updated && run(options.clone()).is_ok() {
        return Ok(());
    }

    let status = status(&options, &controls)?;
    println!("version {} needs {} more bytes", status.latest.version, status.download_bytes);
    if !status.confirmed {
        println!("no server has confirmed that this is the latest version");
    }
    if verb == "status" || status.up_to_date {
        return Ok(());
    }
    if !options.peer.manifest.terms().open {
        println!(
            "paste a ticket for {} and {}",
            status.latest.release,
            peer_key(&options.peer.state)?
        );
        options.peer.ticket = Some(read_ticket()?);
    }
    run(options)
}

fn run(options: Options) -> Result<(), Box<dyn Error>> {
    let mut updater = Updater::start(options)?;
    while let Some(report) = updater.next_report() {
        match report {
            Report::Phase { phase, done_bytes, total_bytes } => {
                println!("{phase:?}: {done_bytes} of {total_bytes} bytes");
            }
            Report::NeedsTicket { release, peer } => {
                println!("the channel has gone on; paste a ticket for {release} and {peer}");
                updater.controls().set_ticket(read_ticket()?);
            }
            Report::Fetched { version, .. } => println!("{version} is downloaded"),
            Report::Sealed { version } => println!("waiting until {version} is unlocked"),
            Report::Playable { version, parts } => {
                println!("{version} is playable, with {parts:?}")
            }
            Report::Saved { version, .. } => println!("{version} is ready to play"),
            _ => {}
        }
    }
    Ok(updater.wait()?)
}

/// A real launcher gets it from the studio's accounts.
fn read_ticket() -> Result<Ticket, Box<dyn Error>> {
    Ok(io::stdin().lines().next().ok_or("no ticket was given")??.parse()?)
}
