//! Making a release: the studio's side.

mod anchors;
mod base;
mod history;
mod listing;
mod matcher;
mod packer;
mod parts;
mod patterns;
mod payload;
mod played;
mod sealing;
mod tree;

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_trust::{Identity, Layout, Manifest, Salt, Terms, UnlockKey};

use crate::format::segment::MADE_MAX;
use crate::format::{Cuts, DELTAS_MAX, Index, Payload, Piece, Sealed, UNPACKED_MAX};
use crate::{Error, Release};
use anchors::Anchors;
pub use base::Base;
use listing::{Lister, Unhashed};
use packer::Packer;
use parts::{Ownership, Partition};
use patterns::Patterns;
use payload::Encoder;
use tree::Tree;

/// A delta is small and many players fetch it, so it is worth zstd's best.
const DELTA_LEVEL: i32 = 19;

/// Longer pieces would shorten the index, but two must fit in a segment.
const PIECE_MAX: usize = MADE_MAX / 2;

/// What to make a release of.
#[derive(Clone, Debug)]
pub struct Recipe {
    /// The folder with the new build.
    pub build: PathBuf,
    /// The folders of older builds, each of which gets a delta.
    pub from: Vec<PathBuf>,
    /// A release whose objects this one shares. If it is of this product, it gets a delta too, and its
    /// own deltas are carried on.
    pub base: Option<Base>,
    /// A private folder into which the base is unpacked meanwhile, since it may be sealed. By default, the output.
    pub scratch: Option<PathBuf>,
    /// The last release, by which mistakes show, and whose dropped files this one lists too.
    pub earlier: Option<Release>,
    /// Patterns for the paths that are no part of the game, as in `.gitignore`.
    pub exclude: Vec<String>,
    /// The same for the files that may be run, whatever their mode on this disk.
    pub executable: Vec<String>,
    /// The same for [`Index::kept`]. With none, the files are those of the last release.
    pub keep: Vec<String>,
    /// The same for parts, each after its part's name. With none, they are those of the last release.
    pub parts: Vec<(String, String)>,
    /// With a key, the release shows nothing of its files until the publisher has signed that key.
    pub seal: Option<UnlockKey>,
    // Gains a release that is meant to look like a mistake, such as a game whose files are all new.
    // Off because such a release deletes or strands every install. Turn it on for that one release.
    // See journal/guarding-a-release.md.
    /// Makes the release in spite of any [`Mistake`](crate::Mistake).
    pub force: bool,
    /// See [`Index::product`].
    pub product: String,
    /// See [`Index::version`].
    pub version: String,
    /// See [`Index::number`].
    pub number: u64,
    /// zstd's level for the whole build, from 1 to 22.
    pub level: i32,
    /// The swarm's block length. By default it is the base's, or suits an update of an eighth of the build.
    pub block_len: Option<usize>,
    /// See [`Manifest::sign`].
    pub salt: Salt,
}

/// Told the present task, and how many of its bytes are done, out of how many.
pub type Watcher<'a> = &'a (dyn Fn(&str, u64, u64) + Sync);

/// One task's progress, which any thread may add to.
struct Progress<'a> {
    task: String,
    done: AtomicU64,
    total: u64,
    watcher: Watcher<'a>,
}

/// A build and its older versions, hashed.
struct Maker<'a> {
    recipe: &'a Recipe,
    new: Tree,
    old: Vec<Tree>,
    parts: &'a Partition,
    packer: Packer<'a>,
    watcher: Watcher<'a>,
}

impl Recipe {
    /// zstd's level for the whole build, unless the studio has time for a higher one.
    pub const LEVEL: i32 = 12;

    /// Names the release after its folder, numbers it by the time, and draws a salt.
    pub fn new(build: PathBuf) -> Self {
        Self {
            from: Vec::new(),
            base: None,
            scratch: None,
            earlier: None,
            exclude: Vec::new(),
            executable: Vec::new(),
            keep: Vec::new(),
            parts: Vec::new(),
            seal: None,
            force: false,
            product: String::new(),
            version: name_of(&build),
            number: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            level: Self::LEVEL,
            block_len: None,
            salt: rand::random(),
            build,
        }
    }

    /// Writes the objects that the base lacks into the folder `output`, syncs them, and signs the manifest.
    pub fn make(
        &self,
        output: &Path,
        terms: Terms,
        publisher: &Identity,
        watcher: Watcher,
    ) -> Result<Release, Error> {
        if self.from.len() > DELTAS_MAX {
            return Err(Error::TooManyDeltas);
        }
        self.base.iter().try_for_each(|it| it.release.ensure_open())?;
        terms.check().map_err(|reason| Error::Manifest(reason.into()))?;
        let (lister, keep) = (Lister::new(self)?, Patterns::new(&self.keep)?);
        let parts = &Partition::new(&self.parts, self.predecessor())?;
        let new = lister.list_new(&self.build)?;
        let old: Vec<_> =
            self.from.iter().map(|it| lister.list_old(it)).collect::<Result<_, _>>()?;
        let block_len = self.block_len_for(new.size())?;
        let stride =
            Layout::new(new.size(), block_len).map_err(|it| Error::Manifest(it.into()))?.stride();
        let piece_len = stride.min(PIECE_MAX as u64) as u32;
        self.check_listings(&new, &old, piece_len)?;

        let total = old.iter().chain([&new]).map(Unhashed::size).sum();
        let progress = Progress::new("hashing the builds".into(), total, watcher);
        // An install's files are released as they are now, whatever its record says.
        let new = Unhashed { record: None, ..new }.hash(piece_len, &progress)?;
        let last = self.predecessor().map(|it| &it.build);
        let old = old.into_iter().map(|it| it.hash_old(last, piece_len, &progress));
        let old: Vec<_> = old.collect::<Result<_, _>>()?;
        let entries = Vec::from_iter(old.iter().map(|it| it.build.entries()));
        self.check_index_len(Index::least_len(new.build.entries(), &entries, piece_len))?;
        let kept = self.kept(&keep, &new.build)?;
        refuse(&self.build, Vec::from_iter(parts.overlap(&new.build)))?;
        let mut mistakes = parts.mistakes(&new.build, self.last_made());
        mistakes.extend(old.iter().filter_map(|it| self.played(it, &new.build, &old)));
        self.refuse_unless_forced(mistakes)?;

        files::create_folder(output)?;
        let on_servers = self.base.iter().flat_map(|it| it.release.manifest().objects()).collect();
        let packer = Packer::new(output, stride, on_servers, self.seal.is_some());
        let mut maker = Maker { recipe: self, new, old, parts, packer, watcher };
        let scratch = self.scratch.as_deref().unwrap_or(output).join("base.unpacked");
        let index = maker.pack(kept, &scratch);
        files::if_present(std::fs::remove_file(&scratch)).to("delete", &scratch)?;
        let (mut index, objects) = (index?, maker.packer.finish()?);
        let progress = Progress::new("checking the build".into(), maker.new.build.size(), watcher);
        maker.new.check_unchanged(&lister, &progress)?;

        self.add_history(&mut index, &maker.old)?;
        let index = match &self.seal {
            None => index.to_bytes(),
            Some(key) => {
                let layout = Layout::of_objects(&objects, block_len)
                    .map_err(|it| Error::Manifest(it.into()))?;
                let base = self.base.as_ref().map(|it| &it.release);
                Sealed::to_bytes(
                    sealing::outline(&index, &layout, parts, (base, &maker.old)),
                    index.to_bytes(),
                    key,
                )
            }
        };
        let manifest =
            Manifest::sign_objects(&objects, &index, self.salt, block_len, terms, publisher)?;
        Release::maybe_sealed(manifest, self.seal)
    }

    /// Objects and chunks are cut to suit the block length, so only releases of the same share them.
    fn block_len_for(&self, size: u64) -> Result<usize, Error> {
        let Some(base) = &self.base else {
            return Ok(self.block_len.unwrap_or(Layout::default_block_len(size / 8)));
        };
        match base.release.manifest().layout() {
            layout if !layout.has_objects() => {
                Err(Error::UnfitBase("an earlier patchswarm made it"))
            }
            layout if self.block_len.is_some_and(|it| it != layout.block_len()) => {
                Err(Error::UnfitBase("it has another --block-size"))
            }
            layout => Ok(layout.block_len()),
        }
    }

    /// Tells all that can be told before the slow work begins.
    fn check_listings(
        &self,
        new: &Unhashed,
        old: &[Unhashed],
        piece_len: u32,
    ) -> Result<(), Error> {
        let mut reasons = new.objections.clone();
        for old in old {
            reasons
                .extend(old.objections.iter().map(|it| format!("in {}, {it}", old.root.display())));
        }
        for (option, text) in [("--name", &self.version), ("--product", &self.product)] {
            let reason = || format!("{option} has more than 255 bytes, or a control character");
            reasons.extend((!Index::is_name(text)).then(reason));
        }
        let entries = Vec::from_iter(old.iter().map(|it| &it.entries[..]));
        reasons.extend(overlong(Index::least_len(&new.entries, &entries, piece_len)));
        refuse(&self.build, reasons)?;
        self.refuse_unless_forced(self.plain_mistakes(new, old))?;
        for path in &new.unrunnable {
            tracing::warn!(
                "{path} is a program, but players could not start it; name it with --executable"
            );
        }
        Ok(())
    }

    fn check_index_len(&self, len: usize) -> Result<(), Error> {
        refuse(&self.build, Vec::from_iter(overlong(len)))
    }

    /// Whether the build follows the earlier ones shows only now, since a small delta speaks for it.
    fn add_history(&self, index: &mut Index, old: &[Tree]) -> Result<(), Error> {
        self.refuse_unless_forced(self.unrelated(index, old))?;
        let len = index.unpacked().len();
        self.check_index_len(len)?;
        // Half, since an entry may take a little more than `Entry::packed_len`.
        (index.dropped, index.replaced) = self.history(&index.build, old, (UNPACKED_MAX - len) / 2);
        index.unproven = self.unproven(&index.dropped, old);
        Ok(())
    }
}

fn refuse(build: &Path, reasons: Vec<String>) -> Result<(), Error> {
    if reasons.is_empty() {
        Ok(())
    } else {
        Err(Error::Unreleasable { build: build.into(), reasons })
    }
}

fn overlong(index_len: usize) -> Option<String> {
    let (len, most) = (index_len.div_ceil(1 << 20), UNPACKED_MAX >> 20);
    (index_len > UNPACKED_MAX).then(|| {
        format!(
            "its index would be too long: {len} MiB or more, where the limit is {most} MiB; give \
             fewer builds to --from, or pack small files into archives"
        )
    })
}

impl Maker<'_> {
    /// Returns the index, but for its history. What is needed of the base is unpacked to `scratch`.
    fn pack(&mut self, kept: BTreeSet<String>, scratch: &Path) -> Result<Index, Error> {
        let Recipe { product, version, number, base, .. } = self.recipe;
        let (product, version, number) = (product.clone(), version.clone(), *number);
        let (cuts, build) = (self.cut()?, self.new.build.clone());
        let mut index = Index { product, version, number, cuts, kept, ..Index::of(build) };
        (index.parts, index.part_patterns) =
            (self.parts.names.clone(), self.parts.patterns.clone());
        index.part_of = self.parts.marks(&index.build);

        let earlier = base.as_ref().filter(|it| it.release.index().product == index.product);
        let is_given =
            |base: &Base| self.old.iter().any(|it| it.build == base.release.index().build);
        if let Some(base) = earlier.filter(|it| !is_given(it)) {
            if self.old.len() == DELTAS_MAX {
                return Err(Error::TooManyDeltas);
            }
            let size = base.release.index().payloads[0].size();
            let progress = Progress::new("unpacking the base".into(), size, self.watcher);
            let others = self.old.iter().chain([&self.new]);
            self.old.push(base.tree(others, &index.cuts, scratch, &progress)?);
        }
        let owners = self.parts.ownership(&index.cuts, &index.build, &BTreeSet::new());
        self.pack_whole(&mut index, &owners)?;
        self.pack_deltas(&mut index, &owners)?;
        earlier.inspect(|base| base.carry_deltas(&mut index, &mut self.packer));
        Ok(index)
    }

    fn cut(&self) -> Result<Cuts, Error> {
        let known = self.recipe.base.as_ref().map(|it| it.release.index().cuts.clone());
        let (mut cuts, trees) = (known.unwrap_or_default(), self.old.iter().chain([&self.new]));
        let total = trees.clone().map(|it| it.build.size()).sum();
        let progress = Progress::new("cutting the builds".into(), total, self.watcher);
        trees.into_iter().try_for_each(|tree| tree.cut(&mut cuts, &progress))?;
        Ok(cuts)
    }

    /// A segment makes no more than a piece, so that a repair or a hotfix touches little besides.
    fn pack_whole(&mut self, index: &mut Index, owners: &Ownership) -> Result<(), Error> {
        if let Some(base) = &self.recipe.base {
            index.payloads[0].segments = base.whole(owners, &mut self.packer);
        }
        let chunks = index.chunks_lacking(&index.payloads[0]);
        let progress =
            Progress::new("compressing the build".into(), size_of_all(&chunks), self.watcher);
        let segment_len = self.new.build.piece_len() as usize;
        let encoder = Encoder { new: &self.new, old: None, segment_len, level: self.recipe.level };
        for chunks in owners.groups(chunks).values() {
            index.payloads[0].segments.extend(encoder.write(
                chunks,
                &mut self.packer,
                &progress,
            )?);
        }
        Ok(())
    }

    /// A part's delta reads only what the players of that part have, and no file that the game changes.
    fn pack_deltas(&mut self, index: &mut Index, owners: &Ownership) -> Result<(), Error> {
        for old @ Tree { name, build, .. } in &self.old {
            let mut delta = Payload::new(name.clone(), build.clone());
            let (had, mut seen) =
                (self.parts.ownership(&index.cuts, build, &index.kept), HashSet::new());
            let mut groups =
                owners.groups(index.cuts.of(&index.build).filter(|it| seen.insert(it.chunk())));
            groups.retain(|parts, chunks| {
                chunks.retain(|it| !had.is_had_by(parts, &it.chunk()));
                !chunks.is_empty()
            });
            if !groups.is_empty() {
                let progress =
                    Progress::new(format!("indexing {name}"), build.size(), self.watcher);
                let anchors = Anchors::new(old, &progress)?;
                let segment_len = MADE_MAX.min(16 * build.piece_len() as usize);
                let total = groups.values().map(|it| size_of_all(it)).sum();
                let progress = Progress::new(format!("delta from {name}"), total, self.watcher);
                for (parts, chunks) in groups {
                    let old = Some((old, &anchors, had.lacked_by(parts, &index.cuts, build)));
                    let encoder = Encoder { new: &self.new, old, segment_len, level: DELTA_LEVEL };
                    delta.segments.extend(encoder.write(&chunks, &mut self.packer, &progress)?);
                }
            }
            index.payloads.push(delta);
        }
        Ok(())
    }
}

impl<'a> Progress<'a> {
    fn new(task: String, total: u64, watcher: Watcher<'a>) -> Self {
        watcher(&task, 0, total);
        Self { task, done: AtomicU64::new(0), total, watcher }
    }

    fn silent() -> Self {
        Self::new(String::new(), 0, &|_, _, _| ())
    }

    fn add(&self, bytes: u64) {
        let done = self.done.fetch_add(bytes, Ordering::Relaxed) + bytes;
        (self.watcher)(&self.task, done, self.total);
    }
}

fn size_of_all(chunks: &[Piece]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.len)).sum()
}

/// The last name in a path, even if it is given as `.`.
pub fn name_of(folder: &Path) -> String {
    let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
    folder.file_name().unwrap_or_default().to_string_lossy().replace(char::is_control, "?")
}
