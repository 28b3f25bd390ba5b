//! What a studio stored before ledgers. No other module here knows those files.
//!
//! [`Draft::import_statements`] takes a release's old statements, and [`channel`] an old channel. Their files
//! are then overwritten with the ledger, so each is imported once.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files;
use patchswarm_runtime::{Controls, is_url, read_place, unix_ms};
use patchswarm_trust::{ChannelState, Draft, GrantedKey, KeyRole, Manifest, Statement};
use patchswarm_update::Release;

use crate::folders::note;
use crate::given::{Channel, Contents, Located};
use crate::paths::{folder_of, manifest_at, public_manifest, read_if_file, real_path};
use crate::{Error, placing, roster};

/// The note in an old `--out` of where `promote --copy` had put the release.
const COPIES_NOTE: &str = "copies.txt";

/// How a channel's file has been found.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// Whether the game has had no ledger so far.
    pub(crate) is_first: bool,
    /// Whether the command line names this very file.
    pub(crate) is_named: bool,
}

/// Enters an old channel, with its releases and their statements. Returns whether the ledger now stands for the file.
pub(crate) fn channel(draft: &mut Draft, channel: &Channel, terms: Terms) -> Result<bool, Error> {
    let Contents::Earlier(old) = &channel.contents else { return Ok(true) };
    let state = old.state();
    // A thief of the retired key may have chosen its release. A neighbour with another line of promotions may be a
    // staging site's, which must not take the place of production's unasked.
    let is_a_namesake = |ours: &ChannelState| {
        ours.live != state.live
            && ours.imported.zip(state.imported).is_some_and(|it| it.0.id != it.1.id)
    };
    if old.game().owner() != draft.game().owner()
        || (!terms.is_named && draft.channel(&channel.name).is_some_and(is_a_namesake))
    {
        return Ok(false);
    }
    for hint in &channel.hints {
        match release(draft, channel, hint.patch, terms) {
            Ok(()) => {}
            Err(error) if hint.patch != old.live() => {
                tracing::warn!("an earlier release of {} was not imported: {error}", channel.name);
            }
            Err(error) if terms.is_named => return Err(error),
            Err(error) => {
                tracing::warn!("{} was not imported: {error}", channel.name);
                return Ok(false);
            }
        }
    }
    let site =
        (!is_url(&channel.location)).then(|| placing::site_of(&folder_of(&channel.location)));
    draft.import_channel(&channel.name, ChannelState { site: site.transpose()?, ..state });
    let is_current = draft.channel(&channel.name).is_some_and(|it| it.imported == state.imported);
    if is_current && !draft.is_stopped(old.renewer()) {
        let grant = GrantedKey { name: placing::RENEWER.into(), role: KeyRole::Renew };
        draft.keys_mut().grants.entry(old.renewer()).or_insert(grant);
    }
    Ok(true)
}

fn release(
    draft: &mut Draft,
    channel: &Channel,
    patch: patchswarm_trust::PatchId,
    terms: Terms,
) -> Result<(), Error> {
    if draft.release(patch).is_some() {
        return Ok(());
    }
    let Located { manifest, location } = channel.release(patch)?;
    let found = read_place(&location, &manifest, &Controls::default())?.statements;
    let list = servers_after_a_withdrawal(&patchswarm_runtime::statement_location(&location));
    let manifest = manifest.amended_by_any(found.iter().chain(&list));
    if terms.is_first || !draft.is_stopped(manifest.publisher()) {
        draft.import_statements(&manifest);
    }
    placing::enter(draft, &Release::maybe_sealed(manifest.clone(), None)?, unix_ms());
    if channel.live().is_ok_and(|live| live == patch) {
        roster::take(draft, &manifest);
    }
    Ok(())
}

/// A withdrawal took the place of a release's last list of servers, which then lay in a file of its own.
pub(crate) fn servers_after_a_withdrawal(statement: &Path) -> Vec<Statement> {
    let list = (!is_url(statement)).then(|| files::with_suffix(statement, ".servers"));
    let bytes = list.and_then(|it| read_if_file(&it).ok().flatten());
    bytes.and_then(|it| Statement::from_file(&it).ok()).unwrap_or_default()
}

/// The sites in reach to which the release in an old `--out` was copied.
pub(crate) fn noted_sites(out: &Path) -> Result<Vec<PathBuf>, patchswarm_runtime::Error> {
    let copies = note::parse(out, &read_if_file(&out.join(COPIES_NOTE))?.unwrap_or_default());
    let real = copies.iter().filter_map(|it| it.canonicalize().ok());
    Ok(real.filter_map(|it| Some(it.parent()?.parent()?.into())).collect())
}

/// The `--out` folders in reach that did not lie beside this folder of keys, and so were noted in it as `ID.out`.
pub(crate) fn noted_outs(keys: &Path) -> Result<Vec<PathBuf>, patchswarm_runtime::Error> {
    let is_an_id = |name: &OsStr| {
        name.len() == 16 && name.as_encoded_bytes().iter().all(u8::is_ascii_hexdigit)
    };
    let is_a_note = |it: &PathBuf| {
        it.extension().is_some_and(|it| it == "out") && it.file_stem().is_some_and(is_an_id)
    };
    let mut outs = Vec::new();
    for path in files::children(keys).unwrap_or_default().into_iter().filter(is_a_note) {
        outs.extend(note::parse(keys, &read_if_file(&path)?.unwrap_or_default()));
    }
    outs.retain(|out| public_manifest(out).is_file());
    Ok(outs)
}

/// The releases beside an old `--out` that share a key with its own, the latest first. Nothing noted those folders,
/// and each may hold a withdrawal.
pub(crate) fn earlier_outs(out: &Path) -> Result<Vec<PathBuf>, patchswarm_runtime::Error> {
    let own = manifest_at(&public_manifest(out))?.filter(|it| it.terms().game.is_none());
    let (Some(own), Some(real)) = (own, real_path(out)?) else { return Ok(Vec::new()) };
    let is_related = |it: &Manifest| {
        it.publisher() == own.publisher() || it.terms().admission == own.terms().admission
    };
    // Other folders there may be strangers', or dead mounts.
    let beside = real.parent().and_then(|it| files::children(it).ok()).unwrap_or_default();
    let dated = beside.into_iter().filter_map(|folder| {
        let path = public_manifest(&folder);
        manifest_at(&path).ok()?.filter(is_related)?;
        Some((path.metadata().ok()?.modified().ok()?, folder))
    });
    let mut dated = Vec::from_iter(dated);
    dated.sort();
    Ok(dated.into_iter().rev().map(|(_, folder)| folder).collect())
}
