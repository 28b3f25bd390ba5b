//! The small commands, which need neither the network nor the patch.

use std::path::Path;

use clap_complete::Shell;
use patchswarm_runtime::{Trust, files, load_manifest_as_published, peer_key};
use patchswarm_trust::{Grant, PeerId, Proof, Ticket};

use crate::failure::Failure;
use crate::screen::answer;

pub(crate) fn identity(state: &Path) -> Result<(), Failure> {
    answer(peer_key(state)?)
}

#[derive(Debug, clap::Args)]
pub(crate) struct GrantArgs {
    // Gains the holder a place at the origins, and the players' calls; that was not measured by
    // itself. Off because a player with such a ticket could take the places of real seeders.
    // Turn it on only for servers that the studio trusts. See journal/what-a-free-key-buys.md.
    /// Vouch that the peer is a seeder, so that origins keep room for it and players seek it
    #[arg(long)]
    seeder: bool,
    // Spares a seeder a new ticket for each release. Off because only a new admission key ends such
    // a ticket. Turn it on for seeders that follow a channel. See journal/formats-of-a-live-game.md.
    /// Make a seeder's ticket hold for every release that has this admission key, also later ones
    #[arg(long, requires = "seeder")]
    all_releases: bool,
}

impl From<GrantArgs> for Grant {
    fn from(args: GrantArgs) -> Self {
        match args {
            GrantArgs { all_releases: true, .. } => Self::SeederOfAll,
            GrantArgs { seeder: true, .. } => Self::Seeder,
            _ => Self::Player,
        }
    }
}

pub(crate) fn ticket(
    manifest: &Path,
    peer: PeerId,
    key: &Path,
    grant: Grant,
    trust: Trust,
) -> Result<(), Failure> {
    let manifest = load_manifest_as_published(manifest, trust)?;
    let ticket = Ticket::grant(&manifest, &peer, &files::read_key(key)?, grant);
    ticket.verify(&manifest, &peer).map_err(|_| Failure::NotAnIssuer(key.into()))?;
    answer(ticket)
}

pub(crate) fn completions(shell: Shell, mut command: clap::Command) -> Result<(), Failure> {
    // Through a buffer, since the generator panics if it cannot write.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "patchswarm", &mut script);
    answer(String::from_utf8_lossy(&script).trim_end())
}

pub(crate) fn verify(manifest: &Path, path: &Path, trust: Trust) -> Result<(), Failure> {
    let manifest = load_manifest_as_published(manifest, trust)?;
    let conviction = Proof::from_bytes(&files::read_small(path)?)
        .and_then(|proof| proof.verify(&manifest))
        .map_err(|reason| Failure::Proof { path: path.into(), reason })?;
    let Proof { signer, generation, column, .. } = conviction.proof();
    answer(format_args!("{signer} signed a wrong block (generation {generation}, column {column})"))
}
