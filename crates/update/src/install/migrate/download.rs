//! Reads a download as earlier releases of patchswarm kept it: one file, with its generations end to end.

use patchswarm_runtime::PARTIAL;
use patchswarm_runtime::files::{FileContext, with_suffix};
use patchswarm_trust::Manifest;

use crate::Error;
use crate::install::disk::Disk;
use crate::install::download::{Download, PACKED};
use crate::install::reading;

/// Cuts the file into objects if it is of this release, and deletes it. It shrinks as they are
/// written, so that this takes no room.
pub(in crate::install) fn unpack_download(disk: &Disk, manifest: &Manifest) -> Result<(), Error> {
    for path in [disk.own(PACKED), with_suffix(&disk.own(PACKED), PARTIAL)] {
        let Some(found) = reading::metadata(&path)?.filter(|it| it.is_file()) else { continue };
        let generations = Download::begun(disk, manifest)?.map(|it| it.generations);
        let (stride, mut len) = (manifest.layout().stride(), found.len());
        for (place, &generation) in generations.unwrap_or_default().iter().enumerate().rev() {
            let start = place as u64 * stride;
            let Some(object) = manifest.object(generation).filter(|_| start < len) else {
                continue;
            };
            // With the blocks of an unfinished generation, which are owed a verdict.
            let mut bytes = vec![0; manifest.layout().padded_len(generation)];
            reading::read_from(&disk.place(&path), start, &mut bytes).to("read", &path)?;
            if bytes.iter().any(|&byte| byte != 0) {
                let to = with_suffix(&Download::path_of(disk, object), PARTIAL);
                disk.make_own_folder(to.parent().unwrap_or(&to))?;
                disk.write((&disk.open(&to, bytes.len() as u64)?, &to), 0, &bytes)?;
            }
            len = start;
            disk.open(&path, len)?;
        }
        disk.remove(&path)?;
    }
    Ok(())
}
