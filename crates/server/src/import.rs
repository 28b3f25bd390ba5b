//! The withdrawals that programs from before ledgers have kept, which a keeper takes up when it first meets a game.
//!
//! | path in a state folder or a store | holds |
//! | --- | --- |
//! | `withdrawn/KEY/PATCH.statement`, and `….statement-spare` | a withdrawal that `KEY` has signed |
//! | `PATCH.statement`, `also/ID/PATCH.statement`, and their spares | one release's statements |
//!
//! The files stay. They do not say whose game they are of, and one key may sign several.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use patchswarm_runtime::{Error, Options, Part, files};
use patchswarm_trust::{Game, PatchId, Statement};

use crate::state::INNER;

/// A seeder's default state folder once lay beside its first release's payloads.
pub(crate) fn seeders_former_state(options: &Options) -> Option<PathBuf> {
    let Part::Seeder { path, .. } = &options.part else { return None };
    Some(files::with_suffix(path, ".seed-state"))
}

/// Those that any owner of the game has signed. Fails if one may lie where nothing can be read.
pub(crate) fn withdrawals(
    folders: &[PathBuf],
    game: &Game,
) -> Result<BTreeMap<PatchId, Statement>, Error> {
    let (mut found, mut unread) = (BTreeMap::new(), Vec::new());
    for (patch, path, is_archived) in statement_files(folders, game)? {
        let is_ours = |it: &Statement| game.owners().any(|key| it.withdraws(patch, key));
        match files::read_small(&path) {
            Ok(bytes) => {
                let statements = Statement::from_file(&bytes).unwrap_or_default();
                found.extend(statements.into_iter().find(is_ours).map(|it| (patch, it)));
            }
            Err(error) if is_archived => unread.push((patch, error)),
            // If that release is served, it reads its own folder and reports this.
            Err(_) => {}
        }
    }
    let lost = unread.into_iter().find(|(patch, _)| !found.contains_key(patch));
    lost.map_or(Ok(found), |(_, error)| Err(error))
}

/// Each with the patch that it is named for, and whether it lies under `withdrawn/`.
fn statement_files(
    folders: &[PathBuf],
    game: &Game,
) -> Result<Vec<(PatchId, PathBuf, bool)>, Error> {
    let mut all = Vec::new();
    for top in folders {
        let archives = game.owners().map(|key| (top.join("withdrawn").join(key.to_string()), true));
        let inner = files::children(&top.join(INNER))?.into_iter();
        for (folder, is_archived) in
            archives.chain(inner.chain([top.clone()]).map(|it| (it, false)))
        {
            let named = |path: PathBuf| Some((patch_of(&path)?, path, is_archived));
            all.extend(files::children(&folder)?.into_iter().filter_map(named));
        }
    }
    Ok(all)
}

fn patch_of(path: &Path) -> Option<PatchId> {
    let (patch, kind) = path.file_name()?.to_str()?.split_once('.')?;
    ["statement", "statement-spare"].contains(&kind).then(|| patch.parse().ok())?
}
