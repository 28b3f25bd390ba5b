//! `ticket`: admits one peer, for a studio that runs no service.

use std::collections::BTreeSet;
use std::path::Path;

use patchswarm_runtime::{files, unix_ms};
use patchswarm_trust::{Followed, GameGrant, Grant, Ledger, Manifest, PeerId, Ticket};

use crate::parse::Until;
use crate::{Error, KeyError};

/// To what a ticket admits. By default that is the channel by which the manifest was found, or else that patch alone.
#[derive(Clone, Debug, Default)]
pub struct TicketOptions {
    /// Further channels of the game.
    pub channels: Vec<String>,
    /// Every channel, private ones too.
    pub all_channels: bool,
    /// The studio's number for the holder's account.
    pub account: Option<String>,
    /// It admits to no release that comes out later. By default that is in about a week.
    pub expires: Option<Until>,
    /// Only this release, even if it was found by a channel.
    pub this_release: bool,
    /// Marks the peer as the studio's seeder.
    pub seeder: bool,
    /// Marks it as a seeder of every release that has this admission key.
    pub all_releases: bool,
}

/// Signs a ticket for the `peer`, with the admission key in this file.
pub fn issue_ticket(
    manifest: &Manifest,
    peer: &PeerId,
    key: &Path,
    options: &TicketOptions,
) -> Result<Ticket, Error> {
    let ticket = Ticket::grant(manifest, peer, &files::read_key(key)?, options.grant(manifest)?);
    ticket.verify(manifest, peer).map_err(|_| KeyError::NotAnIssuer(key.into()))?;
    Ok(ticket)
}

impl TicketOptions {
    fn grant(&self, manifest: &Manifest) -> Result<Grant, KeyError> {
        let has_game_options = !self.channels.is_empty()
            || self.all_channels
            || self.account.is_some()
            || self.expires.is_some();
        match manifest.followed().zip(manifest.ledger()) {
            _ if self.all_releases => Ok(Grant::SeederOfAll),
            Some((followed, ledger)) if !self.this_release => {
                Ok(Grant::Game(self.game_grant(followed, ledger)?.into()))
            }
            _ if has_game_options => Err(KeyError::UnfitTicket(
                "a ticket for a manifest holds for that patch alone, and has no channels, account or \
                 expiry; give a channel in the manifest's place",
            )),
            _ if self.seeder => Ok(Grant::Seeder),
            _ => Ok(Grant::Player),
        }
    }

    fn game_grant(&self, followed: &Followed, ledger: &Ledger) -> Result<GameGrant, KeyError> {
        let others = self.channels.iter().map(|name| file_name_of(name, ledger));
        let names = BTreeSet::from_iter(others.chain([followed.name.clone()]));
        let names = names.iter().filter(|_| !self.all_channels);
        let usual_expiry = || Some(GameGrant::usual_expiry_ms(unix_ms()));
        let grant = GameGrant {
            game: ledger.game().id(),
            is_seeder: self.seeder,
            channels: names.map(|name| GameGrant::channel_hash(name)).collect(),
            account: self.account.clone().unwrap_or_default().into(),
            expires_ms: self.expires.map_or_else(usual_expiry, |it| it.0.map(|it| it.due_ms)),
        };
        grant.is_within_limits().then_some(grant).ok_or(KeyError::UnfitTicket(
            "a ticket names at most 8 channels; give fewer, or --all-channels",
        ))
    }
}

/// The ledger's name for a channel that was typed with or without its suffix. It may have yet to be begun.
fn file_name_of(typed: &str, ledger: &Ledger) -> String {
    let is_whole = typed.ends_with(".channel") || ledger.channel(typed).is_some();
    let name = if is_whole { typed.into() } else { format!("{typed}.channel") };
    if ledger.channel(&name).is_none() {
        tracing::warn!("the game has no channel {name} yet");
    }
    name
}
