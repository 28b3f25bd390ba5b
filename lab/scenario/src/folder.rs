//! The folder that a run works in, and that `--keep` leaves.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Peer, Plan, Release, Timeline};

const TIMELINE: &str = "timeline.json";

/// Names the files of one run. It holds all that is needed to judge the run again.
#[derive(Debug, Clone)]
pub struct RunFolder {
    root: PathBuf,
    /// Where outputs and state are: the root, unless they are to lose power without it.
    disks: PathBuf,
}

impl RunFolder {
    /// Within a peer's folder, where the harness copies its proofs before it erases them.
    pub const ERASED_EVIDENCE: &str = "erased-evidence";

    /// Within a peer's folder, the calls that it made as an attacker, or that the harness made to it.
    pub const CALLS: &str = "calls.jsonl";

    /// The run at `root`.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        let root = root.into();
        Self { disks: root.clone(), root }
    }

    /// The same run, with its peers' outputs and state in another folder.
    pub fn with_disks(self, disks: impl Into<PathBuf>) -> Self {
        Self { disks: disks.into(), ..self }
    }

    /// The folder itself.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// The true patch.
    pub fn patch(&self) -> PathBuf {
        self.root.join("patch.bin")
    }

    /// The publisher's manifest.
    pub fn manifest(&self) -> PathBuf {
        self.root.join("patch.manifest")
    }

    /// Any release's manifest. A hotfix's is there once it has been pushed.
    pub fn manifest_of(&self, release: Release) -> PathBuf {
        match release {
            0 => self.manifest(),
            _ => self.root.join(format!("hotfix-{release}.manifest")),
        }
    }

    /// The folder of the manifests that hold a delta from a later release back to this one.
    pub fn ways_back_to(&self, release: Release) -> PathBuf {
        self.root.join(format!("ways-back-to-{release}"))
    }

    /// In a launch on a channel, the objects of all releases, each at `HH/HASH`.
    pub fn objects(&self) -> PathBuf {
        self.root.join("objects")
    }

    /// All that belongs to one peer.
    pub fn peer(&self, peer: &Peer) -> PathBuf {
        self.root.join("peers").join(&peer.name)
    }

    /// Where a player saves the patch.
    pub fn output(&self, peer: &Peer) -> PathBuf {
        self.disk(peer).join("output")
    }

    /// A peer's `--state`.
    pub fn state(&self, peer: &Peer) -> PathBuf {
        self.disk(peer).join("state")
    }

    /// A peer's `--record`, which no wipe or rollback touches.
    pub fn record(&self, peer: &Peer) -> PathBuf {
        self.peer(peer).join("record.jsonl")
    }

    /// The timeline, which is there once the run has ended.
    pub fn timeline(&self) -> PathBuf {
        self.root.join(TIMELINE)
    }

    /// Writes the plan and the timeline.
    pub fn save(&self, plan: &Plan, timeline: &Timeline) -> io::Result<()> {
        self.write("plan.json", plan)?;
        self.write(TIMELINE, timeline)
    }

    /// Reads back what [`RunFolder::save`] wrote.
    pub fn load(&self) -> io::Result<(Plan, Timeline)> {
        Ok((self.read("plan.json")?, self.read(TIMELINE)?))
    }

    fn disk(&self, peer: &Peer) -> PathBuf {
        self.disks.join("peers").join(&peer.name)
    }

    fn write(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let mut file = BufWriter::new(File::create(self.root.join(name))?);
        serde_json::to_writer(&mut file, value)?;
        file.flush()
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        let path = self.root.join(name);
        let parse = |file| Ok(serde_json::from_reader(BufReader::new(file))?);
        File::open(&path).and_then(parse).map_err(|error| {
            let hint = "give a folder that `patchswarm-lab run --keep` left";
            io::Error::new(error.kind(), format!("cannot read {}: {error}; {hint}", path.display()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::example;
    use crate::timeline::{Bytes32, Ending, Event, Moment};

    #[test]
    fn a_kept_run_reads_back_unchanged() {
        let rest = "[[fault]]\nat_s = 1\nkind = 'rot'\ngroup = 'home'";
        let plan = Plan::draw(&example(rest).parse().unwrap());
        let mut timeline = Timeline::new(5);
        timeline.push(9, 1, Event::Down { how: Ending::Exited(3) });
        timeline.push(7, 1, Event::Output { moment: Moment::Saved, hash: Some(Bytes32([1; 32])) });
        assert_eq!(timeline.entries[0].at_us, 7);

        let temporary = tempfile::tempdir().unwrap();
        let folder = RunFolder::new(temporary.path());
        folder.save(&plan, &timeline).unwrap();
        assert_eq!(folder.load().unwrap(), (plan, timeline));
    }
}
