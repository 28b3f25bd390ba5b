//! Puts whole segments into objects, and writes those that the servers do not have yet.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_trust::{OBJECT_LEN_MAX, Object};

use crate::Error;
use crate::format::{Segment, SegmentKey};

pub(super) struct Packer<'a> {
    folder: &'a Path,
    /// How far apart the objects lie in the patch.
    stride: u64,
    on_servers: HashSet<Object>,
    encrypts: bool,
    objects: Vec<Object>,
    offsets: HashMap<Object, u64>,
    written: Vec<PathBuf>,
    /// The object that is being filled, and its segments, whose offsets count from its start.
    open: (Vec<u8>, Vec<Segment>),
    /// The present payload's segments in finished objects.
    packed: Vec<Segment>,
}

impl<'a> Packer<'a> {
    pub(super) fn new(
        folder: &'a Path,
        stride: u64,
        on_servers: HashSet<Object>,
        encrypts: bool,
    ) -> Self {
        let (objects, offsets, written, open, packed) = Default::default();
        Self { folder, stride, on_servers, encrypts, objects, offsets, written, open, packed }
    }

    pub(super) fn object_len_max(&self) -> usize {
        OBJECT_LEN_MAX.min(self.stride as usize)
    }

    pub(super) fn add(&mut self, segment: Segment, body: &[u8]) -> Result<(), Error> {
        if self.open.0.len() + body.len() > self.object_len_max() {
            self.end_object()?;
        }
        let (bytes, segments) = &mut self.open;
        let start = bytes.len();
        bytes.extend_from_slice(body);
        let key = self.encrypts.then(|| SegmentKey::encrypt(&mut bytes[start..]));
        segments.push(Segment { offset: start as u64, key, ..segment });
        Ok(())
    }

    /// The segments since the last call. The next starts an object, so that nobody fetches part of a
    /// payload that is for others.
    pub(super) fn end_payload(&mut self) -> Result<Vec<Segment>, Error> {
        self.end_object().map(|()| std::mem::take(&mut self.packed))
    }

    /// Lists the object unless it is listed, and says where it starts in the patch.
    pub(super) fn list(&mut self, object: Object) -> u64 {
        *self.offsets.entry(object).or_insert_with(|| {
            self.objects.push(object);
            (self.objects.len() as u64 - 1) * self.stride
        })
    }

    /// Syncs what was written, and returns all that is listed.
    pub(super) fn finish(self) -> Result<Vec<Object>, Error> {
        let sync = |path: &PathBuf| files::sync_file(&path.into()).to("sync", path);
        files::sync_many(&self.written, || Ok(()), sync)?;
        let folders = BTreeSet::from_iter(self.written.iter().filter_map(|path| path.parent()));
        for folder in folders.into_iter().chain([self.folder]) {
            files::sync_folder(folder).to("sync", folder)?;
        }
        Ok(self.objects)
    }

    fn end_object(&mut self) -> Result<(), Error> {
        let (bytes, segments) = std::mem::take(&mut self.open);
        if bytes.is_empty() {
            return Ok(());
        }
        let object = Object::of(&bytes);
        if self.on_servers.insert(object) {
            let path = self.folder.join(object.path());
            fs::create_dir_all(path.with_file_name("")).to("create the folder of", &path)?;
            fs::write(&path, bytes).to("write", &path)?;
            self.written.push(path);
        }
        let start = self.list(object);
        self.packed
            .extend(segments.into_iter().map(|it| Segment { offset: start + it.offset, ..it }));
        Ok(())
    }
}
