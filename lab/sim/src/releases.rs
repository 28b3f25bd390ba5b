//! The releases of a launch on a channel, and which objects each lists.
//!
//! The launch numbers all objects as the checker does: the first release's, and then each hotfix's own. A
//! host's one file has each at the offset of that number.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use anyhow::Result;
use patchswarm_protocol::Node;
use patchswarm_protocol::store::Disk;
use patchswarm_scenario::{Plan, Release};
use patchswarm_trust::{
    Digest, Identity, Layout, Manifest, Object, PatchId, Salt, SeederList, Terms,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::file::File;

/// What each release is made of.
pub(crate) struct Contents {
    /// Each object's real length.
    pub(crate) lens: Vec<u32>,
    /// The numbers of each release's objects, in its own order.
    listed: Vec<Arc<[u32]>>,
}

#[derive(Default)]
pub(crate) struct Releases {
    /// Empty unless the launch has a channel.
    pub(crate) manifests: Vec<Manifest>,
    pub(crate) listed: Vec<Arc<[u32]>>,
    numbers: BTreeMap<Digest, u32>,
}

impl Contents {
    /// A hotfix lists its own objects somewhere among its base's, so that the generations of the rest shift.
    pub(crate) fn draw(plan: &Plan) -> Result<Self> {
        let (mut lens, mut rng) = (Vec::new(), ChaCha8Rng::seed_from_u64(!plan.seed));
        let mut add = |bytes: u64| -> Result<Vec<u32>> {
            let layout = Layout::new(bytes, Layout::default_block_len(plan.patch_bytes))?;
            let first = lens.len() as u32;
            lens.extend((0..layout.generations()).map(|it| layout.file_len(it) as u32));
            Ok(Vec::from_iter(first..lens.len() as u32))
        };
        let mut listed: Vec<Arc<[u32]>> = vec![add(plan.patch_bytes)?.into()];
        for (release, hotfix) in (1..).zip(&plan.hotfixes) {
            let mut objects = listed[plan.base_of(release).expect("it is a hotfix")].to_vec();
            objects.retain(|_| !rng.random_bool(hotfix.drops_percent / 100.0));
            let at = rng.random_range(0..=objects.len());
            objects.splice(at..at, add(plan.hotfix_bytes(release))?);
            listed.push(objects.into());
        }
        Ok(Self { lens, listed })
    }

    /// The objects lie in `patch` as `layout` says.
    pub(crate) fn publish(
        self,
        (patch, layout): (&[u8], &Layout),
        (terms, seeders): (Terms, SeederList),
        key: &Identity,
    ) -> Result<Releases> {
        let object = |it| Object::of(&patch[layout.offset(it) as usize..][..layout.file_len(it)]);
        let all = Vec::from_iter((0..layout.generations()).map(object));
        let sign = |numbers: &Arc<[u32]>| {
            let objects = Vec::from_iter(numbers.iter().map(|&it| all[it as usize]));
            let (salt, block_len) = (Salt::default(), layout.block_len());
            let manifest =
                Manifest::sign_objects(&objects, b"-", salt, block_len, terms.clone(), key)?;
            Ok(manifest.with_seeders(SeederList::from_bytes(&seeders.to_bytes())?)?)
        };
        let manifests = self.listed.iter().map(sign).collect::<Result<_>>()?;
        let numbers = all.iter().map(|it| it.hash).zip(0..).collect();
        Ok(Releases { manifests, listed: self.listed, numbers })
    }
}

impl Releases {
    pub(crate) fn id(&self, release: Release) -> PatchId {
        self.manifests[release].id()
    }

    pub(crate) fn with_id(&self, id: PatchId) -> Option<Release> {
        self.manifests.iter().position(|it| it.id() == id)
    }

    /// The launch's number for what has this `number` in a node's catalogue.
    pub(crate) fn number_of(&self, node: &Node, number: u32) -> Option<u32> {
        self.numbers.get(&node.manifest().object(number)?.hash).copied()
    }

    /// The first release that lists the object with the launch's `number`.
    pub(crate) fn brought_by(&self, number: u32) -> Option<Release> {
        self.listed.iter().position(|it| it.contains(&number))
    }

    /// A host's file, by this release's own offsets.
    pub(crate) fn view(&self, release: Release, file: Arc<File>) -> Arc<dyn Disk> {
        let stride = self.manifests[release].layout().stride();
        Arc::new(View { file, listed: self.listed[release].clone(), stride })
    }
}

struct View {
    file: Arc<File>,
    listed: Arc<[u32]>,
    stride: u64,
}

impl View {
    fn in_file(&self, offset: u64) -> u64 {
        u64::from(self.listed[(offset / self.stride) as usize]) * self.stride + offset % self.stride
    }
}

impl Disk for View {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read(self.in_file(offset), buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write(self.in_file(offset), bytes)
    }
}
