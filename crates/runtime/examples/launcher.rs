//! A launcher in one page: it trusts one publisher, shows progress, and obeys the keyboard.
//!
//! ```sh
//! cargo run -p patchswarm-runtime --example launcher -- MANIFEST PUBLISHER OUTPUT [TICKET]
//! ```

use std::error::Error;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;
use std::{env, io, thread};

use patchswarm_runtime::{
    Controls, Ending, Limits, Options, Part, Peer, Report, files, load_manifest,
};

const KEYS: &str = "type pause, resume, slow, fast, leech, share, stop or cancel, then Enter";

fn main() -> ExitCode {
    launch().inspect_err(|error| eprintln!("error: {error}")).unwrap_or(ExitCode::FAILURE)
}

fn launch() -> Result<ExitCode, Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [manifest, publisher, output, ticket @ ..] = &args[..] else {
        return Err("give MANIFEST PUBLISHER OUTPUT, and a TICKET unless the patch is open".into());
    };
    // A real launcher has this key built in, and gets its ticket from the studio's accounts.
    let publisher = Some(publisher.parse()?);
    // This also reads the publisher's statement beside it, which may withdraw the patch.
    let location = Path::new(manifest);
    let manifest = load_manifest(location, publisher)?;
    let part =
        Part::Player { output: output.into(), linger: Duration::from_secs(10), repair: false };
    let mut options = Options::new(manifest, part, files::with_suffix(output.as_ref(), ".state"));
    (options.publisher, options.location) = (publisher, Some(location.into()));
    options.ticket = ticket.first().map(|path| files::read_ticket(path.as_ref())).transpose()?;

    let mut peer = Peer::start(options)?;
    let controls = peer.controls().clone();
    thread::spawn(move || obey_the_keyboard(&controls));
    while let Some(report) = peer.next_report() {
        match report {
            Report::Started { .. } => println!("{KEYS}"),
            Report::Progress(status) => {
                let percent = 100 * status.done_bytes / status.total_bytes.max(1);
                println!("{percent:3}% at {} kB/s", status.bytes_per_s / 1000);
            }
            Report::Saved { .. } => println!("ready to play"),
            Report::SetAside { to } => println!("what was in the way is kept in {}", to.display()),
            Report::Changed { .. } => println!("the game was changed; offer to repair it"),
            Report::Refused { .. } => println!("please set this computer's clock"),
            Report::TurnedAway { .. } => println!("this account may not download the patch"),
            _ => {}
        }
    }
    Ok(if peer.wait()? == Ending::Saved { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn obey_the_keyboard(controls: &Controls) {
    let limit = |limits| controls.set_limits(limits).unwrap_or_else(|error| eprintln!("{error}"));
    for line in io::stdin().lines().map_while(Result::ok) {
        match line.trim() {
            "pause" => controls.pause(),
            "resume" => controls.resume(),
            "slow" => limit(Limits { up: Some(1_000_000), down: Some(8_000_000) }),
            "fast" => limit(Limits::default()),
            "leech" => controls.set_uploading(false),
            "share" => controls.set_uploading(true),
            "stop" => controls.stop(),
            "cancel" => controls.cancel(),
            _ => println!("{KEYS}"),
        }
    }
}
