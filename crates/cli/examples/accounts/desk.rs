//! The rule: one key to an account, on disk before its ticket leaves.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{Error, Trust, load_manifest_as_published, unix_ms};
use patchswarm_trust::{Digest, GameGrant, Identity, Manifest, PeerId, Ticket};

pub(crate) struct Desk {
    /// A patch, or the release that was live on the channel at the start.
    manifest: Manifest,
    admission: Identity,
    /// By the hash of the token, so that the time a lookup takes tells nothing about a token.
    accounts: BTreeMap<Digest, Account>,
    /// The game's or the patch's folder, with a file for each account that holds its key.
    ledger: PathBuf,
}

struct Account {
    name: String,
    /// The private channels that it may use besides the service's own.
    channels: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("no account has this token; sign in again")]
    Unknown,
    #[error("this account has had its ticket, for another key; use that state folder")]
    Spent,
    #[error(transparent)]
    Ledger(#[from] Error),
}

impl Desk {
    pub(crate) fn open(
        manifest: &Path,
        key: &Path,
        accounts: &Path,
        ledger: &Path,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let manifest = load_manifest_as_published(manifest, Trust::LocalFiles)?;
        let admission = files::read_key(key)?;
        if manifest.terms().admission != admission.id() || manifest.terms().open {
            return Err("give a patch published without --open, and its own admission.key".into());
        }
        let game = manifest.followed().and(manifest.game());
        let ledger = ledger.join(game.map_or(manifest.id().to_string(), |it| it.id().to_string()));
        files::create_folder(&ledger)?;
        let lines = files::text(&fs::read(accounts).to("read", accounts)?);
        let accounts = lines.lines().filter(|line| !line.trim().is_empty()).map(account);
        Ok(Self { manifest, admission, accounts: accounts.collect::<Result<_, _>>()?, ledger })
    }

    /// Asking again for the same key gives a ticket again, so a lost reply costs nothing.
    pub(crate) fn ticket(&self, token: &str, peer: PeerId) -> Result<Ticket, Refusal> {
        let account = self.accounts.get(&Digest::of(token.as_bytes())).ok_or(Refusal::Unknown)?;
        let (entry, key) =
            (self.ledger.join(format!("{}.peer", account.name)), format!("{peer}\n"));

        // Or two requests at once, even to two copies of this service, could each be the first.
        let lock = self.ledger.join("lock");
        let _held =
            File::create(&lock).and_then(|file| file.lock().map(|()| file)).to("lock", &lock)?;
        if entry.try_exists().to("read", &entry)? && files::read_small(&entry)? != key.as_bytes() {
            return Err(Refusal::Spent);
        }
        // Even if it is there: the run that wrote it may have died before it was synced.
        files::write_durably(&entry, key.as_bytes(), Readers::OwnerOnly)?;
        Ok(match self.game_grant(account) {
            Some(grant) => Ticket::for_game(grant, &peer, &self.admission),
            None => Ticket::issue(&self.manifest, &peer, &self.admission),
        })
    }

    /// `None` if the service is for one patch.
    fn game_grant(&self, account: &Account) -> Option<GameGrant> {
        let channels = [&self.manifest.followed()?.name].into_iter().chain(&account.channels);
        Some(GameGrant {
            game: self.manifest.game()?.id(),
            is_seeder: false,
            channels: channels.map(|name| GameGrant::channel_hash(name)).collect(),
            // Other players would see the name, and the file of its key tells whose a culprit is.
            account: Vec::new(),
            expires_ms: Some(GameGrant::usual_expiry_ms(unix_ms())),
        })
    }
}

/// Names become file names, so they are kept plain.
fn account(line: &str) -> Result<(Digest, Account), &'static str> {
    let is_plain = |name: &str| name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '-'));
    let are_channels = |names: &[&str]| {
        names.len() < GameGrant::CHANNELS_MAX && names.iter().all(|it| it.ends_with(".channel"))
    };
    match &line.split_whitespace().collect::<Vec<_>>()[..] {
        [name, token, channels @ ..] if is_plain(name) && are_channels(channels) => {
            let channels = channels.iter().map(ToString::to_string).collect();
            Ok((Digest::of(token.as_bytes()), Account { name: name.to_string(), channels }))
        }
        _ => Err("give each account as `NAME TOKEN`, with only a-z, 0-9 and - in its name, and \
                  then up to 7 private channels, such as beta.channel"),
    }
}
