//! The releases of a launch, and one numbering of all their objects.

use std::collections::BTreeMap;

use patchswarm_scenario::Release;
use patchswarm_trust::{Digest, Layout, Manifest, Object, PatchId, PeerId, Proof};

/// An object has the number of its generation in the first release. Each later release's new objects
/// follow, in the order in which it lists them.
pub(crate) struct Releases<'a> {
    manifests: Vec<&'a Manifest>,
    /// Further manifests of a release's build, which hold the delta back from a later one.
    ways_back: &'a [(Release, Manifest)],
    layout: Layout,
    /// For each object after the first release's: the release that has brought it, and the object.
    later: Vec<(Release, Object)>,
    /// Empty if there is only one release.
    numbers: BTreeMap<Digest, u32>,
}

impl<'a> Releases<'a> {
    pub(crate) fn new(
        first: &'a Manifest,
        hotfixes: &'a [Manifest],
        ways_back: &'a [(Release, Manifest)],
    ) -> Self {
        let manifests = Vec::from_iter([first].into_iter().chain(hotfixes));
        if hotfixes.is_empty() {
            let (later, numbers) = Default::default();
            return Self { manifests, ways_back, layout: first.layout().clone(), later, numbers };
        }
        let mut objects = Vec::from_iter(first.objects());
        let mut numbers = BTreeMap::from_iter(objects.iter().map(|it| it.hash).zip(0..));
        let mut later = Vec::new();
        let others = || (1..).zip(hotfixes).chain(ways_back.iter().map(|(to, it)| (*to, it)));
        for (release, manifest) in others() {
            for object in manifest.objects() {
                numbers.entry(object.hash).or_insert_with(|| {
                    later.push((release, object));
                    objects.push(object);
                    objects.len() as u32 - 1
                });
            }
        }
        let block_lens = others().map(|(_, it)| it.layout().block_len());
        let layout =
            Layout::of_objects(&objects, block_lens.fold(first.layout().block_len(), Ord::max));
        Self {
            manifests,
            ways_back,
            layout: layout.expect("each object fits its own release"),
            later,
            numbers,
        }
    }

    pub(crate) fn first(&self) -> &'a Manifest {
        self.manifests[0]
    }

    /// By their numbers, as far as they came out.
    pub(crate) fn manifests(&self) -> &[&'a Manifest] {
        &self.manifests
    }

    pub(crate) fn with_id(&self, id: PatchId) -> Option<(Release, &'a Manifest)> {
        self.all().find(|(_, it)| it.id() == id)
    }

    /// For an object that one of several releases lists.
    pub(crate) fn number_of(&self, object: Object) -> u32 {
        self.numbers[&object.hash]
    }

    /// Of all objects, as if they were one patch's generations.
    pub(crate) fn layout(&self) -> &Layout {
        &self.layout
    }

    pub(crate) fn object(&self, number: u32) -> Option<Object> {
        self.first().object(number).or_else(|| Some(self.of_a_hotfix(number)?.1))
    }

    /// The first release that lists the object.
    pub(crate) fn brought_by(&self, number: u32) -> Release {
        self.of_a_hotfix(number).map_or(0, |(release, _)| release)
    }

    /// The releases that list the object, themselves or in a delta back to them.
    pub(crate) fn listing(&self, number: u32) -> impl Iterator<Item = Release> {
        let object = self.object(number);
        let lists = move |manifest: &Manifest| manifest.objects().any(|own| Some(own) == object);
        self.all().filter_map(move |(release, manifest)| lists(manifest).then_some(release))
    }

    /// Whether `bytes`, with their padding, are the object's.
    pub(crate) fn matches(&self, number: u32, bytes: &[u8]) -> bool {
        match self.of_a_hotfix(number) {
            Some((_, object)) => Object::of(&bytes[..object.len as usize]) == object,
            None => self.first().matches(number, bytes),
        }
    }

    /// Whom the proof convicts, for a stranger who has only the manifests.
    pub(crate) fn culprit(&self, proof: &Proof) -> Option<PeerId> {
        let verified = self.all().find_map(|(_, it)| proof.clone().verify(it).ok());
        verified.map(|conviction| conviction.culprit())
    }

    fn all(&self) -> impl Iterator<Item = (Release, &'a Manifest)> {
        let ways_back = self.ways_back.iter().map(|(to, it)| (*to, it));
        self.manifests.iter().copied().enumerate().chain(ways_back)
    }

    fn of_a_hotfix(&self, number: u32) -> Option<(Release, Object)> {
        let place = number.checked_sub(self.first().layout().generations())?;
        self.later.get(place as usize).copied()
    }
}

/// What a simulator finds in an install that was made of objects with these hashes, in the manifest's order.
pub fn hash_of_objects(hashes: impl Iterator<Item = Digest>) -> [u8; 32] {
    Digest::of(Vec::from_iter(hashes.map(|it| it.0)).as_flattened()).0
}
