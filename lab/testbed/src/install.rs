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

#[derive(Clone)]
pub(crate) struct Versions {
    /// The files of each release, and then of each older version.
    all: Arc<[Hashes]>,
    releases: usize,
}

/// Writes every version, and has `program` make the release. Its objects, each at its offset, are the run's patch.
/// The `key_folder` has the secrets that `terms` names.
pub(crate) fn release(
    (plan, folder): (&Plan, &RunFolder),
    program: &Path,
    terms: &Terms,
    key_folder: &Path,
) -> Result<Manifest> {
    let out = folder.root().join("release");
    let mut command = Command::new(program);
    // With some seeds every large file differs, and the build looks like a folder of only the changed files.
    command.args(["release", "--level=1", "--keep=", "--force"]).arg(build_folder(folder, 0.0));
    write_build(plan.build(0.0), &build_folder(folder, 0.0))?;
    for older in plan.older_versions() {
        write_build(plan.build(older), &build_folder(folder, older))?;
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

pub(crate) fn write_build(
    mut build: impl Iterator<Item = (String, Vec<u8>)>,
    root: &Path,
) -> io::Result<()> {
    fs::create_dir_all(root)?;
    build.try_for_each(|(path, bytes)| {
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

/// Links each of a folder's files into another that lacks it, or copies it there if that is on another disk.
pub(crate) fn link_files(from: &Path, to: &Path) -> io::Result<()> {
    for file in fs::read_dir(from)?.flatten().filter(|file| file.path().is_file()) {
        let link = to.join(file.file_name());
        if !link.exists() {
            fs::hard_link(file.path(), &link)
                .or_else(|_| fs::copy(file.path(), &link).map(drop))?;
        }
    }
    Ok(())
}

impl Versions {
    pub(crate) fn of(plan: &Plan) -> Self {
        let releases = plan.hotfixes.len() + 1;
        let older = plan.older_versions().into_iter().map(|it| game::hashes(plan.build(it)));
        let all = (0..releases).map(|it| game::hashes(plan.build_of(it))).chain(older).collect();
        Self { all, releases }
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
        let is_known =
            |(path, hash)| self.all.iter().any(|version| version.get(path) == Some(hash));
        let is_a_release = self.all[..self.releases].contains(&found);
        let is_unfinished = has_save && !is_a_release && found.iter().all(is_known);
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
            write_build(plan.build(0.0), folder.path()).unwrap();
            fs::write(folder.path().join(SAVE.0), SAVE.1).unwrap();
            change(folder.path()).unwrap();
            let hash = Versions::of(&plan).judge(folder.path()).unwrap();
            hash.map(|hash| hash.0 == plan.hash_of_install(0))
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
