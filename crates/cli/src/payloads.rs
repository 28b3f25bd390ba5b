//! Points a server's options at the payloads of the releases that it is to serve.

use std::path::{Path, PathBuf};

use patchswarm_protocol::statements::{Answer, Meaning, Place};
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{
    Controls, Error, Loaded, Manifest, Options, Part, amended_manifest, is_url,
    load_manifest_unless_stopped, move_records, read_with_servers, statement_location,
};
use patchswarm_trust::{Statement, StatementError};
use patchswarm_update::Release;

/// A server is given a release's public folder, or else the patch in it.
pub(crate) fn find_payloads(options: &mut Options) {
    if let Part::Origin { path, .. } | Part::Seeder { path, .. } = &mut options.part
        && options.manifest.index().is_some()
        && let inside = path.join(Release::patch_name(&options.manifest))
        && (inside.exists() || !is_the_patch(path, &options.manifest))
    {
        *path = inside;
    }
}

fn is_the_patch(path: &Path, manifest: &Manifest) -> bool {
    has_a_patchs_name(path)
        || path.is_file()
        || manifest.objects().any(|it| path.join(it.path()).exists())
}

fn has_a_patchs_name(path: &Path) -> bool {
    path.ends_with(Release::OBJECTS) || path.ends_with(Release::PAYLOADS)
}

/// What a seeder's state folder lies beside, so that its secret is never inside what is published:
/// the file or folder by its own name, or the public folder that holds these payloads.
pub(crate) fn served(path: &Path) -> Result<PathBuf, Error> {
    // A seeder that has had its identity beside the payloads keeps it, since its ticket names it.
    let is_public = has_a_patchs_name(path)
        && (path.with_file_name(Release::MANIFEST).exists()
            || !files::with_suffix(path, ".seed-state").exists());
    let path = if is_public { path.with_file_name(".") } else { path.into() };
    match path.file_name() {
        Some(_) => Ok(path),
        None => path.canonicalize().to("read", &path),
    }
}

/// For a release, a mirror may be given as the URL of the public folder.
pub(crate) fn mirror_urls(manifest: &Manifest, urls: &[String]) -> Vec<String> {
    let in_full = |url: &String| {
        manifest
            .index()
            .map_or(url.clone(), |_| Release::patch_url(Release::patch_name(manifest), url))
    };
    urls.iter().map(in_full).collect()
}

/// The same, as the manifest spells those that it lists or has listed.
pub(crate) fn listed_mirror_urls(manifest: &Manifest, urls: &[String]) -> Vec<String> {
    let listed = [&manifest.terms().mirrors, manifest.published_mirrors()].concat();
    let meant = mirror_urls(manifest, &listed);
    let spelled =
        |url: String| meant.iter().position(|it| *it == url).map_or(url, |at| listed[at].clone());
    mirror_urls(manifest, urls).into_iter().map(spelled).collect()
}

/// The options of `first`, and then those for serving each of these public folders beside it.
///
/// The others have state folders of their own inside the first's. Any release may have come first in
/// an earlier run, so what is known of each is moved to where this run looks for it.
pub(crate) fn with_others(first: Options, also: &[PathBuf]) -> Result<Vec<Options>, Error> {
    let mut all = vec![first];
    for public in also {
        let other = beside(&all[0], public)?;
        match all.iter_mut().find(|it| it.manifest.id() == other.manifest.id()) {
            None => all.push(other),
            // It is served once, but a statement may lie in either place, now or later.
            Some(same) => {
                let mut known = other.manifest.statements().cloned().collect::<Vec<_>>();
                for note in withdrawal_notes(&other) {
                    known.extend(read_with_servers(note).unwrap_or_default());
                }
                same.manifest = same.manifest.amended_by_any(&known);
                same.also_at.extend(other.location.into_iter().chain(other.found_at));
            }
        }
    }
    let top = all[0].state.clone();
    let former: Vec<_> = all.iter().filter_map(former_state).collect();
    // The first comes last, once the others have left its folder.
    for options in all.iter_mut().rev() {
        let inner = inner_state(&top, &options.manifest);
        let elsewhere = if options.state == top { &inner } else { &top };
        for top in former.iter().chain([&top]) {
            for state in [top, &inner_state(top, &options.manifest)] {
                options.manifest = amended_manifest(state, &options.manifest)?;
            }
        }
        for note in withdrawal_notes(options).into_iter().chain(as_written(options)) {
            options.manifest =
                options.manifest.amended_by_any(&read_with_servers(note).unwrap_or_default());
        }
        if options.manifest.withdrawal().is_none() {
            as_written(options).into_iter().try_for_each(|it| refuse_damaged(it, options))?;
        }
        move_records(elsewhere, &options.state, &options.manifest)?;
    }
    share_objects(&all)?;
    Ok(all)
}

/// A hotfix's folder lacks its base's objects. It gets a hard link to each that another of these releases
/// has, or else a copy, so that the base's folder can be deleted later.
fn share_objects(all: &[Options]) -> Result<(), Error> {
    let folders = Vec::from_iter(all.iter().filter_map(|options| match &options.part {
        Part::Origin { path, .. } | Part::Seeder { path, .. } => Some((&options.manifest, path)),
        Part::Player { .. } => None,
    }));
    let is_served = |it: &Manifest| it.layout().has_objects() && it.withdrawal().is_none();
    for (manifest, own) in folders.iter().filter(|(manifest, _)| is_served(manifest)) {
        for name in manifest.objects().map(|it| it.path()).filter(|it| !own.join(it).exists()) {
            let mut others = folders.iter().map(|(_, folder)| folder.join(&name));
            let (Some(from), to) = (others.find(|it| it.is_file()), own.join(&name)) else {
                continue;
            };
            to.parent().map(files::create_folder).transpose()?;
            if std::fs::hard_link(&from, &to).is_err() {
                files::write_durably(
                    &to,
                    &std::fs::read(&from).to("read", &from)?,
                    Readers::Anyone,
                )?;
            }
        }
    }
    Ok(())
}

/// A statement's file that was put beside the manifest under the name that `withdraw` or `amend` gave it.
fn as_written(options: &Options) -> Vec<PathBuf> {
    let id = format!("{:.16}", options.manifest.id());
    let places = options.location.iter().chain(&options.found_at).filter(|it| !is_url(it));
    let names = [&id, "patch.manifest", Release::MANIFEST];
    let paths =
        places.flat_map(|it| names.map(|name| statement_location(&it.with_file_name(name))));
    paths.filter(|it| it.is_file()).collect()
}

/// Fails for a damaged withdrawal. One that does not parse names no patch, so it is left to any
/// manifest that has its name.
fn refuse_damaged(path: PathBuf, options: &Options) -> Result<(), Error> {
    let bytes = files::read_small(&path).unwrap_or_default();
    let is_anothers = Statement::from_file(&bytes).is_err() && path.with_extension("").exists();
    let answer = Answer::File { bytes, servers: Vec::new() };
    let meaning = answer.read(&options.manifest, &Place::File(path.with_extension("")), 0).meaning;
    if meaning == Meaning::DamagedWithdrawal && !is_anothers {
        Err(Error::Statement { path, reason: StatementError::Malformed })
    } else {
        Ok(())
    }
}

/// Where a server notes a withdrawal: beside its patch or public folder, which may be copied afresh, and
/// in a public folder, since it may be moved. The default state folder is named after the first release
/// or its key, so the next run may well have another.
fn withdrawal_notes(options: &Options) -> Vec<PathBuf> {
    let (Part::Origin { path, .. } | Part::Seeder { path, .. }) = &options.part else {
        return Vec::new();
    };
    let name = format!("{:.16}.withdrawn", options.manifest.id());
    let is_release = options.manifest.index().is_some() && has_a_patchs_name(path);
    let served = if is_release { path.with_file_name(".") } else { path.clone() };
    let Ok(served) = served.canonicalize() else { return Vec::new() };
    [served.with_file_name(&name)]
        .into_iter()
        .chain(is_release.then(|| served.join(name)))
        .collect()
}

/// To be called once the peer has reported a withdrawal, which its state folder then has.
pub(crate) fn note_withdrawal(options: &Options) {
    let write = |note: PathBuf| {
        let manifest = amended_manifest(&options.state, &options.manifest)?;
        if manifest.withdrawal().is_none() {
            return Ok(());
        }
        files::write_durably(&note, &Statement::to_file(manifest.statements()), Readers::Anyone)
    };
    let written = Vec::from_iter(withdrawal_notes(options).into_iter().map(write));
    if let Some(Err(error)) = written.first().filter(|_| written.iter().all(Result::is_err)) {
        tracing::warn!(%error, "only this state folder knows of the withdrawal; keep it with --state");
    }
}

/// A seeder's default state folder once lay beside its first release's payloads, and may know of a
/// withdrawal of any.
fn former_state(options: &Options) -> Option<PathBuf> {
    let Part::Seeder { path, .. } = &options.part else { return None };
    Some(files::with_suffix(path, ".seed-state")).filter(|it| it.is_dir())
}

pub(crate) fn inner_state(top: &Path, manifest: &Manifest) -> PathBuf {
    top.join("also").join(format!("{:.16}", manifest.id()))
}

/// It has the same identity as `first`.
fn beside(first: &Options, public: &Path) -> Result<Options, Error> {
    let location = public.join(Release::MANIFEST);
    let Loaded { manifest, found_at } =
        load_manifest_unless_stopped(&location, first.publisher, &Controls::default(), &drop)?;
    let state = inner_state(&first.state, &manifest);
    let mut options = Options { manifest, state, ticket: None, record: None, ..first.clone() };
    options.mirrors.clear();
    options.also_at.clear();
    (options.location, options.found_at) = (Some(location), found_at);
    if let Part::Origin { path, .. } | Part::Seeder { path, .. } = &mut options.part {
        *path = public.join(Release::patch_name(&options.manifest));
    }
    if let Part::Seeder { .. } = options.part {
        patchswarm_runtime::share_identity(&first.state, &options.state, &first.manifest)?;
    }
    Ok(options)
}
