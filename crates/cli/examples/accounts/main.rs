//! An account service that admits one key for each account to a game or a patch. See `docs/guide/logins.md`.
//!
//! An expulsion shuts out a key. It shuts out a cheat only if the cheat cannot have a second key
//! admitted, and that is all that this service is for.

mod desk;
mod http;

use std::error::Error;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

/// Admits one key for each account to a game or a patch
#[derive(Parser)]
struct Args {
    /// The game's public channel, or the manifest of one patch
    manifest: PathBuf,
    /// The admission.key that `release` or `publish` wrote
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Stands in for a studio's sign-in: one `ACCOUNT TOKEN [PRIVATE_CHANNEL]...` to a line
    #[arg(long, value_name = "FILE")]
    accounts: PathBuf,
    /// Where to note which key each account has had admitted
    #[arg(long, value_name = "DIR")]
    ledger: PathBuf,
    /// This is plain HTTP, so keep it behind a proxy that speaks TLS
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7470")]
    listen: SocketAddr,
}

fn main() -> ExitCode {
    let Err(error) = run(&Args::parse());
    eprintln!("error: {error}");
    ExitCode::FAILURE
}

fn run(args: &Args) -> Result<std::convert::Infallible, Box<dyn Error>> {
    let desk = desk::Desk::open(&args.manifest, &args.key, &args.accounts, &args.ledger)?;
    let listener = TcpListener::bind(args.listen)?;
    println!("POST a peer key to http://{}/ticket", listener.local_addr()?);
    Ok(http::serve(listener, desk)?)
}
