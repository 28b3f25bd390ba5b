//! The launch of an update: the release, each player's old version, and looking at an install.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Result, ensure};
use patchswarm_scenario::game::{self, Hashes, SAVE};
use patchswarm_scenario::timeline::Bytes32;
use patchswarm_scenario::{Peer, Plan, RunFolder};
use patchswarm_trust::{Manifest, Terms};

/// The files of the new version, and then of each older one.
#[derive(Clone)]
pub(crate) struct Versions(Arc<[Hashes]>);

/// Writes every version, and has `program` make the release. Its objects, each at its offset, are the run's patch.
/// `keys` are the secrets that `terms` names, under the names that `release` gives their files.
pub(crate) fn release(
    (plan, folder): (&Plan, &RunFolder),
    program: &Path,
    terms: &Terms,
    keys: impl Iterator<Item = (String, String)>,
) -> Result<Manifest> {
    let (key_folder, out) = (folder.root().join("keys"), folder.root().join("release"));
    fs::create_dir(&key_folder)?;
    keys.into_iter().try_for_each(|(name, text)| fs::write(key_folder.join(name), text))?;
    let mut command = Command::new(program);
    // With some seeds every large file differs, and the build looks like a folder of only the changed files.
    command.args(["release", "--level=1", "--keep=", "--force"]).arg(build_folder(folder, 0.0));
    write_build(plan, 0.0, &build_folder(folder, 0.0))?;
    for older in plan.older_versions() {
        write_build(plan, older, &build_folder(folder, older))?;
        command.arg("--from").arg(build_folder(folder, older));
    }
    command.args(terms.origins.iter().map(|origin| format!("--origin={}", origin.address)));
    command.arg(format!("--key-interval={}us", plan.key_interval_us));
    command.arg(format!("--max-skew={}us", plan.max_skew_us));
    let output = command.arg("--keys").arg(key_folder).arg("--out").arg(&out).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let manifest =
        Manifest::from_bytes(&fs::read(public_folder(folder).join("release.manifest"))?)?;
    let mut patch = File::create(folder.patch())?;
    for (generation, object) in (0..).zip(manifest.objects()) {
        patch.seek(SeekFrom::Start(manifest.layout().offset(generation)))?;
        patch.write_all(&fs::read(public_folder(folder).join("objects").join(object.path()))?)?;
    }
    Ok(manifest)
}

/// What origins and seeders serve.
pub(crate) fn public_folder(folder: &RunFolder) -> PathBuf {
    folder.root().join("release/public")
}

fn write_build(plan: &Plan, changed_percent: f64, root: &Path) -> io::Result<()> {
    fs::create_dir_all(root)?;
    plan.build(changed_percent).try_for_each(|(path, bytes)| {
        File::options().create(true).append(true).open(root.join(path))?.write_all(&bytes)
    })
}

/// Gives a player its save and its old version. The files are shared by hard links to spare the
/// disk, and an update never writes to such a file.
pub(crate) fn furnish(folder: &RunFolder, peer: &Peer) -> io::Result<()> {
    let install = folder.output(peer);
    fs::create_dir_all(&install)?;
    if let Some(changed_percent) = peer.changed_percent {
        link_files(&build_folder(folder, changed_percent), &install)?;
    }
    fs::write(install.join(SAVE.0), SAVE.1)
}

/// Gives `to` all of the release's objects.
pub(crate) fn link_objects(folder: &RunFolder, to: &Path) -> io::Result<()> {
    for inner in fs::read_dir(public_folder(folder).join("objects"))?.flatten() {
        fs::create_dir_all(to.join(inner.file_name()))?;
        link_files(&inner.path(), &to.join(inner.file_name()))?;
    }
    Ok(())
}

/// Links each of a folder's files into another, or copies it there if that is on another disk.
pub(crate) fn link_files(from: &Path, to: &Path) -> io::Result<()> {
    for file in fs::read_dir(from)?.flatten().filter(|file| file.path().is_file()) {
        let link = to.join(file.file_name());
        fs::hard_link(file.path(), &link).or_else(|_| fs::copy(file.path(), &link).map(drop))?;
    }
    Ok(())
}

impl Versions {
    pub(crate) fn of(plan: &Plan) -> Self {
        let all = std::iter::once(0.0).chain(plan.older_versions());
        Self(all.map(|changed_percent| plan.hashes(changed_percent)).collect())
    }

    /// The hash of the files in `folder`. It is `None` if the update is merely unfinished: the save
    /// is there, and every other file is whole and of some version (promises 1f and 1g).
    pub(crate) fn judge(&self, folder: &Path) -> io::Result<Option<Bytes32>> {
        let mut found = Hashes::new();
        for file in fs::read_dir(folder)?.flatten() {
            let hash = blake3::Hasher::new().update_reader(File::open(file.path())?)?.finalize();
            found.insert(file.file_name().display().to_string(), hash.into());
        }
        let hash = Bytes32(game::hash_of_folder(&found));
        let has_save = found.remove(SAVE.0) == Some(blake3::hash(SAVE.1).into());
        let is_known = |(path, hash)| self.0.iter().any(|version| version.get(path) == Some(hash));
        let is_unfinished = has_save && found != self.0[0] && found.iter().all(is_known);
        Ok((!is_unfinished).then_some(hash))
    }
}

fn build_folder(folder: &RunFolder, changed_percent: f64) -> PathBuf {
    let name =
        if changed_percent > 0.0 { format!("{changed_percent}%-older") } else { "new".into() };
    folder.root().join("builds").join(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_install_is_right_or_unfinished_or_else_wrong() {
        let plan =
            Plan::draw(&include_str!("../../../scenarios/faults/updates.toml").parse().unwrap());
        let judged = |change: &dyn Fn(&Path) -> io::Result<()>| {
            let folder = tempfile::tempdir().unwrap();
            write_build(&plan, 0.0, folder.path()).unwrap();
            fs::write(folder.path().join(SAVE.0), SAVE.1).unwrap();
            change(folder.path()).unwrap();
            let hash = Versions::of(&plan).judge(folder.path()).unwrap();
            hash.map(|hash| hash.0 == plan.hash_of_install())
        };
        assert_eq!(judged(&|_| Ok(())), Some(true));
        assert_eq!(judged(&|root| fs::remove_file(root.join("data.pak"))), None);
        assert_eq!(
            judged(&|root| fs::write(root.join("dropped"), "only older versions have this")),
            None
        );
        assert_eq!(judged(&|root| fs::remove_file(root.join(SAVE.0))), Some(false));
        assert_eq!(judged(&|root| fs::write(root.join("data.pak"), "half")), Some(false));
    }
}
