//! The publisher's signed description of a patch, from which all other trust follows.

mod amending;
mod body;
mod dates;
mod folders;
mod state;
mod swarm;

use std::io::{self, Read};
use std::path::Path;
use std::{fmt, ops::Range, sync::Arc};

pub use self::body::{Additions, Salt};
use self::body::{
    Body, FILE, FOLDER, OBJECTS, OBJECTS_IN_FOLDERS, RELEASE, Signed, VERSION, take, take_entries,
};
use self::folders::Folders;
pub(crate) use self::swarm::Subject;
use crate::domain::Derive;
use crate::tree::{Matcher, Subtree};
use crate::{
    Digest, Followed, Game, Identity, Layout, LayoutError, Ledger, Listing, ListingError, Memory,
    ORIGINS_MAX, Object, PatchId, PeerId, SeederList, Statement, Terms, TermsError, VerifyError,
};

/// A manifest whose signature, ranges and generation values have been checked. Cheap to clone.
///
/// It carries its publisher's key, so it shows only that it is whole. Players must get it, or
/// its [`id`](Self::id), from the studio.
#[derive(Clone, Eq)]
pub struct Manifest {
    signed: Arc<Checked>,
    /// Replaces the signed generations, in a [catalogue](crate::Catalogue).
    catalogued: Option<Arc<Generations>>,
    amendment: Option<Arc<Amendment>>,
    memory: Option<Arc<Memory>>,
    followed: Option<Arc<Followed>>,
    seeders: Option<Arc<SeederList>>,
    found_at: Option<Arc<Path>>,
    /// A ledger that keeps the release, and had forked from the memory's when it was seen.
    kept_by_a_fork: Option<Ledger>,
}

/// A manifest is the same wherever a redirect has led.
impl PartialEq for Manifest {
    fn eq(&self, other: &Self) -> bool {
        (&self.signed, &self.amendment, &self.memory)
            == (&other.signed, &other.amendment, &other.memory)
            && (&self.followed, &self.seeders) == (&other.followed, &other.seeders)
            && self.catalogued == other.catalogued
    }
}

/// The best statement of each kind, checked, and the terms as they leave them.
#[derive(Clone, PartialEq, Eq)]
struct Amendment {
    /// In the order of [`Manifest::statements`].
    statements: Vec<Statement>,
    terms: Terms,
}

#[derive(PartialEq, Eq)]
struct Checked {
    id: PatchId,
    game_swarm: Option<PatchId>,
    generations: Generations,
    body: Body,
    is_of_first_release: bool,
    listing: Option<Arc<Listing>>,
    folders: Folders,
    /// Where a release's index lies in `head`.
    index: Option<Range<usize>>,
    /// The label, the body and the signature, exactly as they were read.
    head: Vec<u8>,
}

#[derive(PartialEq, Eq)]
struct Generations {
    layout: Layout,
    /// Each generation's subtree value. Objects' are signed. A file's follow the signature, since its
    /// hash vouches for them.
    values: Vec<Digest>,
}

/// What a patch's bytes are.
#[derive(Clone, Copy, Debug)]
pub enum PatchKind<'a> {
    /// One file.
    File,
    /// The listed files, end to end.
    Folder(&'a Listing),
    /// The payloads that this index describes.
    Release(&'a [u8]),
}

/// Why a manifest could not be made or read.
#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    /// The bytes are something else altogether.
    #[error("this is not a patchswarm manifest; use the patch.manifest that `publish` wrote")]
    NotAManifest,
    /// The manifest is in a format that this program does not know.
    #[error(
        "the manifest has format {0} and this program reads up to {VERSION}; update patchswarm"
    )]
    Version(u8),
    /// The publisher has signed a kind of patch, or an addition, that this program does not know.
    #[error("the manifest uses a feature that this program lacks; update patchswarm")]
    Newer,
    /// The manifest is cut short, too long or garbled.
    #[error("the manifest is incomplete or damaged; download it again")]
    Malformed,
    /// The body is not what the publisher signed.
    #[error("the manifest is not what its publisher signed; download it again from the publisher")]
    Signature,
    /// The generation values are not those of the signed file.
    #[error("the manifest's hashes do not add up to the patch's; download it again")]
    Values,
    /// The size or the block length is out of range.
    #[error(transparent)]
    Layout(#[from] LayoutError),
    /// The terms are out of range.
    #[error(transparent)]
    Terms(#[from] TermsError),
    /// The listing of a folder is not safe to write.
    #[error(transparent)]
    Listing(#[from] ListingError),
    /// The patch was longer or shorter than its layout says.
    #[error("the patch is no longer {0} bytes long; publish it again once it has stopped changing")]
    SizeChanged(u64),
    /// The patch could not be read.
    #[error("could not read the patch: {0}")]
    Read(#[from] io::Error),
}

impl Manifest {
    /// For tests and simulations: [signs](Self::sign) one file with a salt of zeros, so that the
    /// same arguments always give the same id.
    pub fn publish(
        patch: impl Read,
        layout: Layout,
        terms: Terms,
        publisher: &Identity,
    ) -> Result<Self, ManifestError> {
        Self::sign(patch, PatchKind::File, Salt::default(), layout, terms, publisher)
    }

    /// Hashes `patch`, holding one generation at a time, and signs the result. Draw the `salt` at
    /// random, or publishing a withdrawn patch again would give the id that was withdrawn.
    pub fn sign(
        patch: impl Read,
        kind: PatchKind,
        salt: Salt,
        layout: Layout,
        terms: Terms,
        publisher: &Identity,
    ) -> Result<Self, ManifestError> {
        // Before hashing, which takes a while.
        check_new(&terms)?;
        let values = generation_values(patch, &layout)?;
        let file_hash = Subtree::whole(layout.size()).value_of_generations(&values);
        let body = new_body(&layout, file_hash, salt, terms, publisher);
        let message = match kind {
            PatchKind::File => body.message(salt, FILE, &[]),
            PatchKind::Folder(listing) => {
                let entries = postcard::to_stdvec(listing.entries()).expect("plain data");
                body.message(salt, FOLDER, &entries)
            }
            PatchKind::Release(index) => body.message(salt, RELEASE, index),
        };
        let head = [message.as_bytes(), &publisher.sign(&message).0].concat();
        Self::from_bytes(&file_bytes(&head, &values))
    }

    /// Signs a release whose generations are these objects, and whose contents `index` describes.
    pub fn sign_objects(
        objects: &[Object],
        index: &[u8],
        salt: Salt,
        block_len: usize,
        terms: Terms,
        publisher: &Identity,
    ) -> Result<Self, ManifestError> {
        check_new(&terms)?;
        let layout = Layout::of_objects(objects, block_len)?;
        let list = postcard::to_stdvec(objects).expect("plain data");
        let body = new_body(&layout, Digest::of(&list), salt, terms, publisher);
        let message = body.message(salt, OBJECTS, &[&list, index].concat());
        Self::from_bytes(&[message.as_bytes(), &publisher.sign(&message).0].concat())
    }

    /// The same release, signed again under another id, with each generation's object in the folder that
    /// has its index in `folders`. An empty name is no folder.
    pub fn with_object_folders(
        &self,
        folders: &[&str],
        publisher: &Identity,
    ) -> Result<Self, ManifestError> {
        let Signed { body, salt, .. } = Signed::read(&self.signed.head)?;
        let index = self.index().filter(|_| self.layout().has_objects());
        let list = postcard::to_stdvec(&Vec::from_iter(self.objects())).expect("plain data");
        let contents = [&list, &Folders::write(folders), index.ok_or(ManifestError::Malformed)?];
        let body = Body { publisher: publisher.id(), ..body };
        let message = body.message(salt, OBJECTS_IN_FOLDERS, &contents.concat());
        Self::from_bytes(&[message.as_bytes(), &publisher.sign(&message).0].concat())
    }

    /// The same objects and index under other terms or another key, and so under another id. The salt stays, so a
    /// sealed release keeps its key.
    pub fn reissued(&self, terms: Terms, publisher: &Identity) -> Result<Self, ManifestError> {
        check_new(&terms)?;
        let Signed { salt, kind, contents, .. } = Signed::read(&self.signed.head)?;
        if !self.layout().has_objects() {
            return Err(ManifestError::Malformed);
        }
        let body =
            new_body(&self.signed.generations.layout, self.file_hash(), salt, terms, publisher);
        let message = body.message(salt, kind, &self.signed.head[contents]);
        Self::from_bytes(&[message.as_bytes(), &publisher.sign(&message).0].concat())
    }

    /// Whether these bytes begin as a manifest's file does, and so are not a web server's own page.
    pub fn looks_like_file(bytes: &[u8]) -> bool {
        bytes.starts_with(crate::domain::MANIFEST_LABEL)
    }

    /// Reads and checks a manifest file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ManifestError> {
        let Signed { body, is_of_first_release, kind, contents, .. } = Signed::read(bytes)?;
        let (head, tail) = bytes.split_at(contents.end + size_of::<crate::Signature>());
        let id = PatchId(Derive::PatchId.hash(&[&bytes[..contents.end]]));
        let mut folders = Folders::default();
        let (entries, objects, index) = match (kind, &bytes[contents.clone()]) {
            (FILE, []) => (None, None, None),
            (FOLDER, listed) => match take_entries(listed)? {
                (entries, []) => (Some(entries), None, None),
                _ => return Err(ManifestError::Malformed),
            },
            (RELEASE, _) => (None, None, Some(contents)),
            (OBJECTS | OBJECTS_IN_FOLDERS, both) => {
                let (objects, mut index) = take::<Vec<Object>>(both)?;
                if Digest::of(&both[..both.len() - index.len()]) != body.file_hash {
                    return Err(ManifestError::Values);
                }
                if kind == OBJECTS_IN_FOLDERS {
                    (folders, index) = Folders::read(index, objects.len())?;
                }
                (None, Some(objects), Some(contents.end - index.len()..contents.end))
            }
            _ => return Err(ManifestError::Malformed),
        };
        let (layout, values) = match objects {
            Some(objects) => generations_of_objects(&body, &objects, tail)?,
            None => generations_of_file(&body, tail)?,
        };
        body.terms.check()?;
        let origins = body.terms.origins.len() + body.spare_origins.len();
        if origins > ORIGINS_MAX {
            return Err(TermsError::OriginCount(origins).into());
        }
        let listing = entries.map(Listing::new).transpose()?.map(Arc::new);
        if listing.as_ref().is_some_and(|listing| listing.size() != body.size) {
            return Err(ListingError::Size.into());
        }
        let head = head.to_vec();
        let plain = || index.is_none().then(|| Game::of_plain_patch(body.publisher, id));
        let memory = body.terms.game.clone().or_else(plain).map(|it| Arc::new(Memory::new(it)));
        let checked = Checked {
            id,
            game_swarm: swarm::id_of(&body).filter(|_| layout.has_objects()),
            generations: Generations { layout, values },
            body,
            is_of_first_release,
            listing,
            folders,
            index,
            head,
        };
        let (amendment, followed, seeders, found_at, kept_by_a_fork) = Default::default();
        Ok(Self {
            signed: Arc::new(checked),
            catalogued: None,
            amendment,
            memory,
            followed,
            seeders,
            found_at,
            kept_by_a_fork,
        })
    }

    /// The manifest as a file.
    pub fn to_bytes(&self) -> Vec<u8> {
        file_bytes(
            &self.signed.head,
            if self.layout().has_objects() { &[] } else { &self.signed.generations.values },
        )
    }

    /// The hash of the signed body, which covers the file, the terms and the publisher.
    pub fn id(&self) -> PatchId {
        self.signed.id
    }

    /// Whether its publisher signs that it is current. Formats 1 to 3 have no such statement.
    pub fn has_current_statement(&self) -> bool {
        self.signed.body.version == VERSION
    }

    /// Whether the first release of patchswarm made it, whose peers signed each block by itself.
    pub(crate) fn is_of_first_release(&self) -> bool {
        self.signed.is_of_first_release
    }

    /// How the patch is cut up.
    pub fn layout(&self) -> &Layout {
        &self.generations().layout
    }

    fn generations(&self) -> &Generations {
        self.catalogued.as_deref().unwrap_or(&self.signed.generations)
    }

    /// The generation as a file of its own. A player keeps any release's generations so.
    pub fn object(&self, generation: u32) -> Option<Object> {
        let hash = self.generation_value(generation).ok()?;
        Some(Object { len: self.layout().file_len(generation) as u32, hash })
    }

    /// The random bytes with which the manifest was signed.
    pub fn salt(&self) -> Salt {
        Signed::read(&self.signed.head).expect("it has been read before").salt
    }

    /// The folder in which a store or a mirror has the generation's object. It is empty if there is none.
    pub fn object_folder(&self, generation: u32) -> &str {
        self.signed.folders.of(generation)
    }

    /// Where the object lies under a store's or a mirror's `objects`: `FOLDER/HH/HASH` or `HH/HASH`.
    pub fn object_path(&self, generation: u32) -> Option<String> {
        let (folder, path) = (self.object_folder(generation), self.object(generation)?.path());
        Some(if folder.is_empty() { path } else { format!("{folder}/{path}") })
    }

    /// Each generation's [`object`](Self::object), in order.
    pub fn objects(&self) -> impl Iterator<Item = Object> {
        (0..self.layout().generations()).filter_map(|generation| self.object(generation))
    }

    /// The files and folders, unless the patch is a single file.
    pub fn listing(&self) -> Option<&Arc<Listing>> {
        self.signed.listing.as_ref()
    }

    /// What the publisher says of the payloads in the patch, if this is a release. The swarm
    /// gives these bytes no meaning.
    pub fn index(&self) -> Option<&[u8]> {
        self.signed.index.clone().map(|range| &self.signed.head[range])
    }

    /// The origins, the admission key and the timing, as [amended](Self::amended).
    pub fn terms(&self) -> &Terms {
        self.amendment.as_ref().map_or(&self.signed.body.terms, |amendment| &amendment.terms)
    }

    /// The key that signed the manifest.
    pub fn publisher(&self) -> PeerId {
        self.signed.body.publisher
    }

    /// The patch's plain BLAKE3 hash, as `b3sum` prints it. For a list of objects, that list's.
    pub fn file_hash(&self) -> Digest {
        self.signed.body.file_hash
    }

    /// The place of `key` among the origins, if it is one. A spare origin's may lie beyond the
    /// end of the list in [`terms`](Self::terms).
    pub fn origin_index(&self, key: &PeerId) -> Option<u8> {
        self.origin_keys().position(|origin| origin == *key).map(|index| index as u8)
    }

    /// Whether `bytes` starts with the generation's part of the file. Padding is not looked at.
    pub fn matches(&self, generation: u32, bytes: &[u8]) -> bool {
        let mut matcher = self.matcher(generation);
        matcher.add(bytes);
        matcher.matches()
    }

    /// The same question, for a generation that comes in pieces.
    pub fn matcher(&self, generation: u32) -> Matcher {
        match self.generation_value(generation) {
            Ok(value) => Subtree::generation(self.layout(), generation).matcher(Some(value)),
            Err(_) => Subtree::whole(0).matcher(None),
        }
    }

    /// Like [`matches`](Self::matches), without holding the generation: `read` fills the start of
    /// `buffer`, which must not be empty, from each offset in the file in turn.
    pub fn matches_in_pieces<E>(
        &self,
        generation: u32,
        buffer: &mut [u8],
        mut read: impl FnMut(u64, &mut [u8]) -> Result<(), E>,
    ) -> Result<bool, E> {
        let (layout, mut matcher) = (self.layout(), self.matcher(generation));
        let (len, step) = (layout.file_len(generation), buffer.len());
        for start in (0..len).step_by(step) {
            let piece = &mut buffer[..step.min(len - start)];
            read(layout.offset(generation) + start as u64, piece)?;
            matcher.add(piece);
        }
        Ok(matcher.matches())
    }

    pub(crate) fn generation_value(&self, generation: u32) -> Result<Digest, VerifyError> {
        let value = self.generations().values.get(generation as usize);
        value.copied().ok_or(VerifyError::NoSuchGeneration(generation))
    }

    pub(crate) fn check_generation(&self, generation: u32) -> Result<(), VerifyError> {
        self.generation_value(generation).map(drop)
    }

    pub(crate) fn origin_key(&self, index: u8) -> Result<PeerId, VerifyError> {
        self.origin_keys().nth(index.into()).ok_or(VerifyError::NoSuchOrigin(index))
    }
}

impl fmt::Debug for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Manifest")
            .field("id", &self.signed.id)
            .field("body", &self.signed.body)
            .finish_non_exhaustive()
    }
}

fn check_new(terms: &Terms) -> Result<(), TermsError> {
    terms.check()?;
    terms.origins.first().map_or(Ok(()), |first| terms.check_family(first))?;
    terms.check_mirrors()
}

fn new_body(
    layout: &Layout,
    file_hash: Digest,
    salt: Salt,
    terms: Terms,
    publisher: &Identity,
) -> Body {
    let spare =
        |index| amending::spare_key(publisher, terms.admission, file_hash, index, salt).id();
    let spare_origins = match terms.game {
        Some(_) => terms.spare_origins.clone(),
        None => (terms.origins.len() as u8..ORIGINS_MAX as u8).map(spare).collect(),
    };
    let (publisher, size, block_len) = (publisher.id(), layout.size(), layout.block_len());
    Body { version: VERSION, publisher, size, block_len, file_hash, terms, spare_origins }
}

/// `tail` is what follows the signature.
fn generations_of_file(body: &Body, tail: &[u8]) -> Result<(Layout, Vec<Digest>), ManifestError> {
    let layout = Layout::new(body.size, body.block_len)?;
    let (values, excess) = tail.as_chunks();
    if values.len() != layout.generations() as usize || !excess.is_empty() {
        return Err(ManifestError::Malformed);
    }
    let values: Vec<_> = values.iter().copied().map(Digest).collect();
    if Subtree::whole(body.size).value_of_generations(&values) != body.file_hash {
        return Err(ManifestError::Values);
    }
    Ok((layout, values))
}

fn generations_of_objects(
    body: &Body,
    objects: &[Object],
    tail: &[u8],
) -> Result<(Layout, Vec<Digest>), ManifestError> {
    let layout = Layout::of_objects(objects, body.block_len)?;
    if layout.size() != body.size || !tail.is_empty() {
        return Err(ManifestError::Malformed);
    }
    Ok((layout, objects.iter().map(|object| object.hash).collect()))
}

fn generation_values(mut patch: impl Read, layout: &Layout) -> Result<Vec<Digest>, ManifestError> {
    let mut buffer = Vec::with_capacity(layout.file_len(0));
    let mut values = Vec::new();
    for generation in 0..layout.generations() {
        let len = layout.file_len(generation);
        buffer.clear();
        if patch.by_ref().take(len as u64).read_to_end(&mut buffer)? != len {
            return Err(ManifestError::SizeChanged(layout.size()));
        }
        values.push(Subtree::generation(layout, generation).value(&buffer));
    }
    match patch.take(1).read_to_end(&mut buffer)? {
        0 => Ok(values),
        _ => Err(ManifestError::SizeChanged(layout.size())),
    }
}

fn file_bytes(head: &[u8], values: &[Digest]) -> Vec<u8> {
    head.iter().copied().chain(values.iter().flat_map(|value| value.0)).collect()
}

#[cfg(test)]
mod tests;
