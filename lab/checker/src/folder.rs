//! Judges the files that a run of real processes left.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use patchswarm_protocol::{Event, Line};
use patchswarm_scenario::{AttackKind, Bound, Patch, Peer, PeerIndex, Plan, RunFolder, Timeline};
use patchswarm_trust::{Digest, Manifest, Proof};
use rayon::prelude::*;

use crate::local::has_real_installs;
use crate::records::{Proofs, Source, copy_from};
use crate::releases::Releases;
use crate::{CheckError, Report, Summary, local};

/// How every line of a record begins.
const LINE_START: &[u8] = br#"{"t_us":"#;

/// An attacker's own count of what it did.
pub(crate) type Deeds = BTreeMap<String, u64>;

/// Judges a run that took place on one machine, using all cores.
pub fn check_folder(folder: &RunFolder) -> Result<Report, CheckError> {
    let (plan, timeline) = folder.load()?;
    let manifest = read_manifest(folder)?;
    let (summary, bound) =
        rayon::join(|| summarise_folder(folder, &plan, &timeline, &manifest), || Bound::of(&plan));
    let mut report = Report::merge(&plan, &bound, &manifest, vec![summary?]);
    read_deeds(folder, &plan).iter().for_each(|(attack, deeds)| report.add_deeds(*attack, deeds));
    Ok(report)
}

/// Judges the peers that `timeline` mentions, which may be one machine's share of the plan.
pub fn summarise_folder(
    folder: &RunFolder,
    plan: &Plan,
    timeline: &Timeline,
    manifest: &Manifest,
) -> Result<Summary, CheckError> {
    // A kept simulation has published a smaller patch than its plan's.
    let byte_scale = plan.patch_bytes.max(1) as f64 / manifest.layout().size().max(1) as f64;
    let payloads = plan.is_update().then(|| read_payloads(folder, manifest)).transpose()?;
    let byte_scale = if has_real_installs(plan, timeline) { 1.0 } else { byte_scale };
    let files = Files { folder, plan, patch: plan.patch(), payloads };
    let paths = (1..=plan.hotfixes.len()).map(|release| folder.manifest_of(release));
    let hotfixes: Vec<_> =
        paths.take_while(|it| it.exists()).map(manifest_at).collect::<Result<_, _>>()?;
    let mut ways_back = Vec::new();
    for release in 0..=hotfixes.len() {
        for file in fs::read_dir(folder.ways_back_to(release)).into_iter().flatten() {
            ways_back.push((release, manifest_at(file?.path())?));
        }
    }
    let releases = Releases::new(manifest, &hotfixes, &ways_back);
    local::summarise(plan, timeline, &releases, byte_scale, &files)
}

/// A release cannot be computed from the seed alone, so its file is checked against the manifest.
fn read_payloads(folder: &RunFolder, manifest: &Manifest) -> Result<Vec<u8>, CheckError> {
    let (bytes, reason) = (fs::read(folder.patch())?, "it is not the manifest's patch".into());
    let is_right = (0..).zip(manifest.objects()).all(|(generation, object)| {
        let start = manifest.layout().offset(generation) as usize;
        bytes.get(start..start + object.len as usize).map(Digest::of) == Some(object.hash)
    });
    is_right.then_some(bytes).ok_or(CheckError::Manifest { path: folder.patch(), reason })
}

pub(crate) fn read_deeds(folder: &RunFolder, plan: &Plan) -> Vec<(AttackKind, Deeds)> {
    let read = |peer: &Peer| {
        let kind = peer.attack?.kind;
        let file = fs::read(folder.peer(peer).join("deeds.json")).ok()?;
        Some((kind, serde_json::from_slice(&file).ok()?))
    };
    plan.peers.iter().filter_map(read).collect()
}

pub(crate) fn read_manifest(folder: &RunFolder) -> Result<Manifest, CheckError> {
    manifest_at(folder.manifest())
}

fn manifest_at(path: PathBuf) -> Result<Manifest, CheckError> {
    let failed = |reason: String| CheckError::Manifest { path: path.clone(), reason };
    let bytes = fs::read(&path).map_err(|error| failed(error.to_string()))?;
    Manifest::from_bytes(&bytes).map_err(|error| failed(error.to_string()))
}

struct Files<'a> {
    folder: &'a RunFolder,
    plan: &'a Plan,
    /// Computed from the seed, so that rot in the copy that origins serve cannot mislead us.
    patch: Patch,
    /// In its place, if the launch is of an update.
    payloads: Option<Vec<u8>>,
}

impl Source for Files<'_> {
    const PEERS_AT_ONCE: usize = usize::MAX;

    fn replay(&self, peer: PeerIndex, visit: impl FnMut(&Line)) -> Result<(), String> {
        // A peer that was killed as it started has no file. Whether it should have written
        // something is decided as for an empty one.
        match File::open(self.folder.record(&self.plan.peers[peer])) {
            Ok(file) => read_lines(BufReader::with_capacity(1 << 20, file), visit),
            Err(_) => Ok(()),
        }
    }

    fn proofs(&self, peer: PeerIndex) -> Proofs {
        let peer = &self.plan.peers[peer];
        Proofs {
            kept: read_proofs(&self.folder.state(peer).join("evidence")),
            erased: read_proofs(&self.folder.peer(peer).join(RunFolder::ERASED_EVIDENCE)),
        }
    }

    fn read(&self, releases: &Releases, object: u32, buffer: &mut [u8]) {
        let offset = releases.layout().offset(object);
        match (&self.payloads, releases.object(object).filter(|_| self.plan.channel)) {
            // What cannot be read stays zero, and so fails its hash.
            (_, Some(object)) => {
                let bytes = fs::read(self.folder.objects().join(object.path()));
                copy_from(&bytes.unwrap_or_default(), 0, buffer);
            }
            (Some(payloads), None) => copy_from(payloads, offset, buffer),
            (None, None) => self.patch.fill(offset, buffer),
        }
    }

    fn map<T: Sync, U: Send>(&self, items: &[T], work: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
        items.par_iter().map(work).collect()
    }
}

/// What cannot be read is left out, and so supports no expulsion.
fn read_proofs(folder: &Path) -> Vec<Proof> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.filter_map(|file| Proof::from_bytes(&fs::read(file.path()).ok()?).ok()).collect()
}

/// Visits every line that can be read. A kill may tear only the last line of a run.
fn read_lines(reader: impl BufRead, mut visit: impl FnMut(&Line)) -> Result<(), String> {
    let (mut torn, mut damaged) = (None, None);
    for (number, text) in (1_u64..).zip(reader.split(b'\n')) {
        let text = text.map_err(|error| format!("the record cannot be read: {error}"))?;
        if text.is_empty() {
            continue;
        }
        let line = serde_json::from_slice(&text).ok().or_else(|| up_after_a_tear(&text));
        if !line.as_ref().is_some_and(is_up) {
            damaged = damaged.or(torn);
        }
        torn = line.is_none().then_some(number);
        line.iter().for_each(&mut visit);
    }
    damaged.map_or(Ok(()), |number| Err(format!("line {number} of the record is unreadable")))
}

/// A torn line has no newline, so the next run's first line may be joined to it.
fn up_after_a_tear(text: &[u8]) -> Option<Line> {
    let start = text.windows(LINE_START.len()).rposition(|window| window == LINE_START)?;
    serde_json::from_slice(&text[start..]).ok().filter(is_up)
}

fn is_up(line: &Line) -> bool {
    matches!(line.event, Event::Up { .. })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads a record in which `U` is an `up`, `A` another line and `T` a torn one.
    fn read(shape: &str) -> (usize, bool) {
        let key = "0".repeat(64);
        let up = format!(r#"{{"t_us":1,"event":"up","peer":"{key}","role":"player"}}"#);
        let text = (shape.replace('U', &up))
            .replace('A', r#"{"t_us":2,"event":"admitted"}"#)
            .replace('T', r#"{"t_us":3,"eve"#);
        let mut lines = 0;
        let whole = read_lines(text.as_bytes(), |_| lines += 1).is_ok();
        (lines, whole)
    }

    #[test]
    fn only_the_last_line_of_a_run_may_be_torn() {
        assert_eq!(read("U\nA\nT"), (2, true));
        assert_eq!(read("U\nT\nU\nA\n"), (3, true));
        assert_eq!(read("U\nTU\nA\n"), (3, true));
        assert_eq!(read("U\nT\nA\n"), (2, false));
        assert_eq!(read("U\nT\nT\nU\n"), (2, false));
    }
}
