//! The small commands, which need neither the network nor the patch.

use std::path::Path;

use clap_complete::Shell;
use patchswarm_runtime::{Trust, files, load_manifest_as_published, peer_key};
use patchswarm_trust::{Grant, Proof};

use crate::failure::Failure;
use crate::screen::answer;

pub(crate) fn identity(state: &Path) -> Result<(), Failure> {
    answer(peer_key(state)?)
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
    let Proof { signer, generation, column, ticket, .. } = conviction.proof();
    answer(format_args!(
        "{signer} signed a wrong block (generation {generation}, column {column})"
    ))?;
    match &ticket.grant {
        Grant::Game(grant) if !grant.account.is_empty() => {
            answer(format_args!("account {}", grant.account.escape_ascii()))
        }
        _ => Ok(()),
    }
}
