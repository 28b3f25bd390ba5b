//! What was signed before ledgers, read only in order to import it.

use serde::{Deserialize, Serialize};

use crate::domain::{Derive, GamePart, Message};
use crate::{
    Change, ChannelState, Digest, Draft, Game, Hint, Imported, LedgerError, Manifest, PatchId,
    PeerId, Servers, Signature,
};

const SECOND_LABEL: &[u8] = b"patchswarm channel 2\n";
/// The label of a file whose grant has no id.
const FIRST_LABEL: &[u8] = b"patchswarm channel 1\n";
const LEN_MAX: usize = 1 << 20;

/// A channel's file of format 1 or 2, whose signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlierChannel {
    game: Game,
    id: [u8; 24],
    grant: Grant,
    expires_ms: u64,
}

#[derive(Deserialize)]
struct Wire {
    owners: Owners,
    grant: Grant,
    granted: Signature,
    expires_ms: u64,
    renewed: Signature,
}

#[derive(Serialize, Deserialize)]
struct Owners {
    first: PeerId,
    handovers: Vec<(PeerId, Signature)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Grant {
    product: String,
    name: String,
    serial: u64,
    highest_number: u64,
    /// The live release first.
    releases: Vec<Listed>,
    renewer: PeerId,
    valid_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Listed {
    hint: Hint,
    is_served: bool,
}

impl EarlierChannel {
    /// Reads and checks such a file. It may have expired.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, LedgerError> {
        let split = || match bytes.strip_prefix(SECOND_LABEL) {
            Some(rest) => rest.split_first_chunk::<32>().map(|(id, body)| (Some(*id), body)),
            None => Some((None, bytes.strip_prefix(FIRST_LABEL)?)),
        };
        let (id, body) =
            split().filter(|_| bytes.len() <= LEN_MAX).ok_or(LedgerError::Malformed)?;
        let Ok((wire, [])) = postcard::take_from_bytes::<Wire>(body) else {
            return Err(LedgerError::Malformed);
        };
        let Wire { owners, grant, granted, expires_ms, renewed } = wire;
        let game = Game::with_handovers(owners.first, &grant.product, &owners.handovers);
        let message = match id {
            Some(id) => Message::game(GamePart::EarlierGrant, &(&owners, &grant, id)),
            None => Message::game(GamePart::EarlierGrant, &(&owners, &grant)),
        };
        let renewal = (Digest::of(message.as_bytes()), expires_ms);
        let renewal = Message::game(GamePart::EarlierRenewal, &renewal);
        let is_signed = game.is_valid()
            && game.owner().verify(&message, &granted).is_ok()
            && [grant.renewer, game.owner()].iter().any(|it| it.verify(&renewal, &renewed).is_ok());
        if !is_signed {
            return Err(LedgerError::Signature);
        } else if grant.releases.is_empty() {
            return Err(LedgerError::Malformed);
        }
        let id = id.unwrap_or_else(|| Derive::ChannelId.hash(&[message.as_bytes()]));
        Ok(Self { game, id: *id.first_chunk().expect("a hash has 32 bytes"), grant, expires_ms })
    }

    /// The game, with the handovers that the file carries.
    pub fn game(&self) -> &Game {
        &self.game
    }

    /// The name of the channel's file.
    pub fn name(&self) -> &str {
        &self.grant.name
    }

    /// The channel as a ledger has it, for [`Draft::import_channel`]. Serials went by the clock.
    pub fn state(&self) -> ChannelState {
        let Grant { serial, highest_number, releases, valid_ms, .. } = &self.grant;
        let before = || releases[1..].iter();
        ChannelState {
            live: Some(self.live()),
            earlier: before().filter(|it| it.is_served).map(|it| it.hint.patch).collect(),
            past: crate::Past::of_ids(before().map(|it| it.hint.patch)),
            highest_rank: *highest_number,
            promoted_ms: *serial,
            valid_ms: Some(*valid_ms),
            imported: Some(Imported { id: self.id, serial: *serial }),
            ..ChannelState::default()
        }
    }

    /// The release that was live.
    pub fn live(&self) -> PatchId {
        self.grant.releases[0].hint.patch
    }

    /// Where each listed release's manifest lies, the live one's first.
    pub fn hints(&self) -> Vec<Hint> {
        self.grant.releases.iter().map(|it| it.hint.clone()).collect()
    }

    /// The key that could renew the channel.
    pub fn renewer(&self) -> PeerId {
        self.grant.renewer
    }

    /// The Unix time, in milliseconds, from which the file said nothing.
    pub fn expires_ms(&self) -> u64 {
        self.expires_ms
    }
}

impl Draft {
    /// Enters what the statements under which `manifest` stands have said: its withdrawal, servers,
    /// deadline and key. What a command has set since stays, and so does a list with a higher serial.
    pub fn import_statements(&mut self, manifest: &Manifest) {
        let patch = manifest.id();
        for statement in manifest.statements() {
            match &statement.change {
                Change::Withdrawal { .. } => self.withdraw(patch, statement.clone()),
                Change::Servers { serial, origins, mirrors } => {
                    let is_outranked = |it: &Servers| it.imported.is_some_and(|it| it < *serial);
                    if self.servers(patch).is_none_or(is_outranked) {
                        let (origins, mirrors) = (origins.clone(), mirrors.clone());
                        let imported = Some(*serial);
                        let servers = Servers { origins, mirrors, imported, ..Servers::default() };
                        self.import_servers(patch, servers);
                    }
                }
                Change::Current { .. } | Change::Other { .. } => {}
            }
        }
        if let Some(deadline) = manifest.notice().filter(|_| self.deadline(patch).is_none()) {
            self.set_deadline(patch, deadline);
        }
        if let Some(unlocking) = manifest.unlocking() {
            self.set_unlock(patch, unlocking);
        }
    }
}
