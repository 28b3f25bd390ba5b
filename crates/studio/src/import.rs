//! What a studio stored before ledgers. No other module here knows those files.
//!
//! [`Draft::import_statements`] takes a release's old statements, and [`channel`] an old channel. Their files
//! are then overwritten with the ledger, so each is imported once.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files;
use patchswarm_runtime::{Controls, file_name_of, is_url, read_place, unix_ms};
use patchswarm_store::Noted;
use patchswarm_trust::{ChannelState, Draft, GrantedKey, KeyRole, Manifest, Statement};
use patchswarm_update::Release;

use crate::given::{Channel, Contents, Located};
use crate::paths::{
    folder_of, is_unread, manifest_at, public_manifest, read_if_file, real_path, unless_forbidden,
};
use crate::{Error, placing, roster, site};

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
    import_the_rest_of_the_site(draft, channel, terms)?;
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
    let manifest = statements(draft, channel.release(patch)?, terms)?;
    placing::enter(draft, &Release::maybe_sealed(manifest.clone(), None)?, unix_ms());
    if channel.live().is_ok_and(|live| live == patch) {
        roster::take(draft, &manifest);
    }
    Ok(())
}

/// An old channel stopped listing a withdrawn release after a while, and its withdrawal must hold all the same.
fn import_the_rest_of_the_site(
    draft: &mut Draft,
    channel: &Channel,
    terms: Terms,
) -> Result<(), Error> {
    let releases = folder_of(&channel.location).join(site::RELEASES);
    if is_url(&channel.location) || !files::is_folder(&releases)? {
        return Ok(());
    }
    for path in files::children(&releases)?.into_iter().map(|it| it.join(Release::MANIFEST)) {
        let found = read_if_file(&path)?.and_then(|it| Located::parse(&it, &path).ok());
        let is_unlisted = |it: &Located| {
            draft.game().continues(it.game()) && draft.release(it.manifest.id()).is_none()
        };
        match found.filter(is_unlisted).map(|it| statements(draft, it, terms)) {
            Some(Err(Error::Runtime(error))) if !is_unread(&error) => {
                tracing::warn!("not imported: {error}")
            }
            Some(Err(error)) => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Enters the statements beside a manifest, and returns the manifest under them.
fn statements(draft: &mut Draft, release: Located, terms: Terms) -> Result<Manifest, Error> {
    let Located { manifest, location } = release;
    let found = read_place(&location, &manifest, &Controls::default())?.statements;
    let list = servers_after_a_withdrawal(&patchswarm_runtime::statement_location(&location));
    let manifest = manifest.amended_by_any(found.iter().chain(&list));
    if terms.is_first || !draft.is_stopped(manifest.publisher()) {
        draft.import_statements(&manifest);
    }
    Ok(manifest)
}

/// A withdrawal took the place of a release's last list of servers, which then lay in a file of its own.
pub(crate) fn servers_after_a_withdrawal(statement: &Path) -> Vec<Statement> {
    let list = (!is_url(statement)).then(|| files::with_suffix(statement, ".servers"));
    let bytes = list.and_then(|it| read_if_file(&it).ok().flatten());
    bytes.and_then(|it| Statement::from_file(&it).ok()).unwrap_or_default()
}

/// The folders to which the old notes lead from a folder of keys: its sites, the folders of earlier keys, and the
/// other releases' `--out`, the latest first. Any of them may hold a withdrawal.
pub(crate) fn folders(keys: &Path) -> Result<Vec<Noted>, patchswarm_runtime::Error> {
    let (mut outs, mut sites) = (Vec::from_iter(real_path(keys)?), Vec::new());
    let (mut next, mut searched) = (0, BTreeSet::new());
    while let Some(out) = outs.get(next).cloned() {
        next += 1;
        let mut found = Vec::new();
        for path in unless_forbidden(files::children(&out))? {
            let name = file_name_of(&path);
            let kind = name.split_once('.').filter(|it| it.0.len() == 16).map_or(&*name, |it| it.1);
            let levels_up = match kind {
                "out" => 0,
                "previous" => 1,
                "copies.txt" => 2,
                _ => continue,
            };
            let note = files::text(&unless_forbidden(read_if_file(&path))?.unwrap_or_default());
            // A line has the path from the note's folder, a tab, and the whole path.
            let place = |line: &str| {
                let in_reach = line.split('\t').find_map(|it| out.join(it).canonicalize().ok());
                let whole = line.rsplit('\t').next().map(PathBuf::from);
                in_reach.or(whole.filter(|it| levels_up == 2 && it.is_absolute()))
            };
            let places = note.lines().filter(|it| !it.is_empty()).filter_map(place);
            let folders = places.filter_map(|it| it.ancestors().nth(levels_up).map(PathBuf::from));
            if levels_up == 2 { sites.extend(folders) } else { found.extend(folders) }
        }
        let own = manifest_at(&public_manifest(&out))?.filter(|it| it.terms().game.is_none());
        if let Some((own, parent)) =
            own.zip(out.parent()).filter(|it| searched.insert(it.1.to_owned()))
        {
            found.extend(releases_in(parent, &own));
        }
        for folder in found {
            outs.extend((!outs.contains(&folder)).then_some(folder));
        }
    }
    let noted = |is_site| move |folder| Noted { folder, is_site };
    Ok(sites.into_iter().map(noted(true)).chain(outs.into_iter().map(noted(false))).collect())
}

/// The `--out` folders in `parent` whose releases share a key with `own`, the latest first. Other folders there may
/// be strangers', or dead mounts.
fn releases_in(parent: &Path, own: &Manifest) -> Vec<PathBuf> {
    let is_related = |it: &Manifest| {
        it.publisher() == own.publisher() || it.terms().admission == own.terms().admission
    };
    let dated = files::children(parent).unwrap_or_default().into_iter().filter_map(|folder| {
        let path = public_manifest(&folder);
        manifest_at(&path).ok()?.filter(is_related)?;
        Some((path.metadata().ok()?.modified().ok()?, folder))
    });
    BTreeSet::from_iter(dated).into_iter().rev().map(|(_, folder)| folder).collect()
}
