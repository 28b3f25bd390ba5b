//! Leaves a simulated run on disk, in the layout of a real one.

use std::path::Path;
use std::{fs, io};

use patchswarm_checker::Recorded;
use patchswarm_scenario::{RunFolder, Timeline};

use crate::launch::Launch;
use crate::record::Record;

pub(crate) fn write(
    root: &Path,
    launch: &Launch,
    timeline: &Timeline,
    records: &[Record],
) -> io::Result<()> {
    let folder = RunFolder::new(root);
    fs::create_dir_all(root)?;
    folder.save(&launch.plan, timeline)?;
    fs::write(folder.patch(), &launch.patch)?;
    fs::write(folder.manifest(), launch.manifest.to_bytes())?;
    for (release, manifest) in launch.releases.manifests.iter().enumerate() {
        fs::write(folder.manifest_of(release), manifest.to_bytes())?;
        for (object, &number) in manifest.objects().zip(&launch.releases.listed[release][..]) {
            let path = folder.objects().join(object.path());
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            fs::write(path, launch.object(number))?;
        }
    }
    for (peer, record) in launch.plan.peers.iter().zip(records) {
        let kept = (folder.state(peer).join("evidence"), &record.proofs);
        let erased = (folder.peer(peer).join(RunFolder::ERASED_EVIDENCE), &record.erased_proofs);
        for (evidence, proofs) in [kept, erased] {
            fs::create_dir_all(&evidence)?;
            for proof in proofs {
                fs::write(evidence.join(format!("{}.proof", proof.accused())), proof.to_bytes())?;
            }
        }
        let mut text = String::new();
        record.replay(|line| text += &(serde_json::to_string(line).expect("plain data") + "\n"));
        fs::write(folder.record(peer), text)?;
    }
    Ok(())
}
