//! A channel's file, which commands write by turns.

use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use patchswarm_runtime::files::{self, Lock, Readers};
use patchswarm_runtime::{LoadedChannel, exchange_statements, is_url};
use patchswarm_trust::{Channel, Manifest};

use crate::failure::Failure;
use crate::screen::print;

/// Another command holds the channel's folder for as long as it reads the channel's releases.
const TURN_WAIT_MAX: Duration = Duration::from_secs(120);
const TURN_LOOK_EVERY: Duration = Duration::from_millis(20);

/// Fails if the origins of its `live` release know that this file is an old copy, or that the release is
/// withdrawn. To sign it afresh would undo what the publisher has done since. Says whether any has answered.
pub(super) fn ensure_latest(own: &LoadedChannel, live: &Manifest) -> Result<bool, Failure> {
    let ensure = |known: &Manifest| {
        if known.channel().is_some_and(|it| it.follows(&own.channel) && !own.channel.follows(it)) {
            Err(Failure::OldCopy(own.location.clone()))
        } else if known.withdrawal().is_some() {
            Err(Failure::LiveIsWithdrawn(own.location.clone()))
        } else {
            Ok(())
        }
    };
    ensure(live)?;
    let exchange = exchange_statements(live, &live.terms().origins)?;
    ensure(&exchange.manifest).map(|()| !exchange.answered.is_empty())
}

/// Waits for any other command that writes a channel there, since each builds on what the last wrote.
pub(super) fn take_turn(channel: &Path) -> Result<Lock, Failure> {
    let (folder, began) = (folder_of(&behind_links(channel))?, Instant::now());
    loop {
        match Lock::on_folder(&folder)? {
            Some(lock) => return Ok(lock),
            None if began.elapsed() < TURN_WAIT_MAX => sleep(TURN_LOOK_EVERY),
            None => return Err(Failure::ChannelInUse(folder)),
        }
    }
}

pub(super) fn folder_of(channel: &Path) -> Result<PathBuf, Failure> {
    match channel.parent().filter(|it| !it.as_os_str().is_empty()) {
        _ if is_url(channel) => Err(Failure::ChannelOnTheWeb),
        folder => Ok(folder.unwrap_or(".".as_ref()).into()),
    }
}

/// A web server may read the file to which a link leads.
fn behind_links(channel: &Path) -> PathBuf {
    channel.canonicalize().unwrap_or_else(|_| channel.into())
}

pub(super) fn write(path: &Path, channel: &Channel) -> Result<(), Failure> {
    files::write_durably(behind_links(path), &channel.to_bytes(), Readers::Everyone)?;
    let expiry = SystemTime::UNIX_EPOCH + Duration::from_millis(channel.expires_ms());
    print(format_args!("public     {}", path.display()));
    print(format_args!("serial     {}", channel.grant().serial));
    print(format_args!("expires    {}", humantime::format_rfc3339_seconds(expiry)));
    Ok(())
}
