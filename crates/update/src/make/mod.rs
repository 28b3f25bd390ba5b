//! Making a release: the studio's side.
//!
//! Names, keys, links and the size of the index are checked before anything is hashed. Each file is searched for the
//! text of a secret key. The build is hashed once more before it is signed, and refused if it has changed.
//!
//! # Bases
//!
//! - A release carries on up to 16 deltas. A player who is further behind fetches the changed chunks.
//! - A new player fetches at most an eighth more than without a base. Past that, the least used objects are packed anew.
//! - Withdrawing a base stops only its manifest. Its objects still serve the releases that are built on it.
//! - The objects of earlier releases are found by `bases.txt` in the base's folder.
//! - A base of another product only shares its objects. A release that is one file cannot be a base.
//! - An encrypted release can be the base of another encrypted one, and unlocking the later shows both. For any
//!   other release the base must have been unlocked.

mod anchors;
mod base;
mod drops;
mod forerunners;
mod history;
mod listing;
mod maker;
mod marks;
mod matcher;
mod near_miss;
mod packer;
mod parts;
mod payload;
mod played;
mod replacing;
mod sealing;
mod tree;
mod way_back;
mod wishes;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_trust::{Identity, Layout, Manifest, Salt, Terms, UnlockKey};

use crate::format::segment::MADE_MAX;
use crate::format::{DELTAS_MAX, Index, Sealed, UNPACKED_MAX};
use crate::{Error, Mistake, Release};
pub use base::{Base, ObjectSource};
use listing::{Lister, Unhashed};
use maker::Maker;
use packer::Packer;
use parts::Partition;
use tree::Tree;
use wishes::InForce;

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
    /// Asked for those of the base's objects that are needed, and that its folders lack.
    pub base_source: Option<Arc<dyn ObjectSource>>,
    /// A private folder into which the base is unpacked meanwhile, since it may be sealed. By default, the output.
    pub scratch: Option<PathBuf>,
    /// The last release, by which mistakes show, and whose dropped files this one lists too.
    pub earlier: Option<Release>,
    /// Patterns for the paths that are no part of the game, as in `.gitignore`.
    pub exclude: Vec<String>,
    /// The [exclusions](Self::exclusions) of the releases that this one follows, by which a forgotten one shows.
    /// No index has them, since they name what players are not to learn of.
    pub excluded_before: Vec<String>,
    /// Patterns for the paths of earlier versions that the build lacks on purpose. They are never inherited.
    pub drop: Vec<String>,
    /// Patterns for the files that may be run, whatever their mode on this disk. With none, they are inherited.
    pub executable: Vec<String>,
    /// The same for [`Index::kept`].
    pub keep: Vec<String>,
    /// The same for parts, each after its part's name.
    pub parts: Vec<(String, String)>,
    /// With a key, the release shows nothing of its files until the publisher has signed that key.
    pub seal: Option<UnlockKey>,
    /// The studio's secret tokens, which no file of the build may hold. Keys are known by their prefix.
    pub tokens: Vec<String>,
    // Gains a release that is meant to look like a mistake, such as a game whose files are all new.
    // Off because such a release deletes or strands every install. Turn it on for that one release.
    // See journal/guarding-a-release.md.
    /// Makes the release in spite of any [`Mistake`].
    pub force: bool,
    /// Those that the caller has found, so that all are shown together.
    pub mistakes: Vec<Mistake>,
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

impl Recipe {
    /// zstd's level for the whole build, unless the studio has time for a higher one.
    pub const LEVEL: i32 = 12;

    /// Names the release after its folder, numbers it by the time, and draws a salt.
    pub fn new(build: PathBuf) -> Self {
        Self {
            from: Vec::new(),
            base: None,
            base_source: None,
            scratch: None,
            earlier: None,
            exclude: Vec::new(),
            excluded_before: Vec::new(),
            drop: Vec::new(),
            executable: Vec::new(),
            keep: Vec::new(),
            parts: Vec::new(),
            seal: None,
            tokens: Vec::new(),
            force: false,
            mistakes: Vec::new(),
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
        let in_force = self.in_force()?;
        let lister = Lister {
            is_excluded: &|path| in_force.exclude.cover(path),
            is_executable: &|path| in_force.executable.cover(path),
            inherits_the_bit: &|path| self.inherits_the_bit(path),
        };
        let new = lister.list_new(&self.build)?;
        let parts = &Partition::new(self.part_patterns(&new.entries)?)?;
        let old: Vec<_> =
            self.from.iter().map(|it| lister.list_old(it)).collect::<Result<_, _>>()?;
        let block_len = self.block_len_for(new.size())?;
        let stride =
            Layout::new(new.size(), block_len).map_err(|it| Error::Manifest(it.into()))?.stride();
        let piece_len = stride.min(PIECE_MAX as u64) as u32;
        self.check_listings(&new, &old, piece_len)?;
        let mut mistakes =
            [self.mistakes.clone(), self.plain_mistakes(&new, &old), self.slips(&new, &old)?]
                .concat();
        mistakes.extend(self.left_out_unasked(&new)?);

        let total = old.iter().chain([&new]).map(Unhashed::size).sum();
        let progress = Progress::new("hashing the builds".into(), total, watcher);
        // An install's files are released as they are now, whatever its record says.
        let new = Unhashed { record: None, ..new }.hash(piece_len, &progress)?;
        let last = self.predecessors().last().map(|it| &it.build);
        let old = old.into_iter().map(|it| it.hash_old(last, piece_len, &progress));
        let old: Vec<_> = old.collect::<Result<_, _>>()?;
        let entries = Vec::from_iter(old.iter().map(|it| it.build.entries()));
        self.check_index_len(Index::least_len(new.build.entries(), &entries, piece_len))?;
        self.check_contents(&new, parts, watcher)?;
        let mut index = self.index_of(&new, &in_force, parts);
        self.pass_on_executables(&mut index)?;
        mistakes.extend(self.mark(&mut index, &old)?);
        mistakes.extend(self.lapses(&index)?);
        mistakes.extend(self.mistakes_in_parts(&index));
        mistakes.extend(old.iter().filter_map(|it| self.played(it, &new.build, &old)));
        mistakes.extend(old.iter().filter_map(|it| self.shows_a_sealed_build(it, &new.build)));
        mistakes.extend(self.would_show_a_sealed_base(&new.build));
        mistakes.extend(self.unnamed_drops(&new.build, &old, &in_force.drop));
        // One `--force` passes all, so a refusal must show all. Only the deltas can tell whether files
        // that seem lost have merely moved.
        let losses = |index: &Index, old: &[Tree]| self.losses(index, old, &in_force.drop);
        if !self.force && !mistakes.is_empty() && losses(&index, &old).is_empty() {
            return Err(Error::Mistakes(mistakes));
        }

        files::create_folder(output)?;
        let on_servers = self.base.iter().flat_map(|it| it.release.manifest().objects()).collect();
        let packer = Packer::new(output, stride, on_servers, self.seal.is_some());
        let mut maker = Maker { recipe: self, new, old, parts, packer, watcher };
        let scratch = self.scratch.as_deref().unwrap_or(output).join("base.unpacked");
        let index = maker.pack(index, &scratch);
        files::if_present(std::fs::remove_file(&scratch)).to("delete", &scratch)?;
        let (mut index, objects) = (index?, maker.packer.finish()?);
        let progress = Progress::new("checking the build".into(), maker.new.build.size(), watcher);
        maker.new.check_unchanged(&lister, &progress)?;

        mistakes.extend(losses(&index, &maker.old));
        Mistake::refuse(mistakes, self.force)?;
        index.ancestry = self.ancestry(&index, &maker.old);
        index.mends = self.mended(&maker.old);
        self.add_history(&mut index, &maker.old)?;
        let layout =
            Layout::of_objects(&objects, block_len).map_err(|it| Error::Manifest(it.into()))?;
        let index = self.bytes_of(&index, &layout, parts, &maker.old);
        let manifest =
            Manifest::sign_objects(&objects, &index, self.salt, block_len, terms, publisher)?;
        self.warn_of_another_swarm(&manifest);
        Release::maybe_sealed(manifest, self.seal)
    }

    /// Other keys are a choice that the studio knows it has made.
    fn warn_of_another_swarm(&self, new: &Manifest) {
        let terms = |it: &Manifest| (it.terms().open, it.terms().key_interval, it.terms().max_skew);
        let base =
            self.base.as_ref().map(|it| it.release.manifest()).filter(|it| it.has_game_swarm());
        if base.is_some_and(|it| terms(it) != terms(new)) {
            tracing::warn!(
                "--open, --key-interval or --max-skew differs from the base's, so players who change over \
                 begin a new swarm"
            );
        }
    }

    /// It has no kept files, no payloads and no history yet.
    fn index_of(&self, new: &Tree, in_force: &InForce, parts: &Partition) -> Index {
        Index {
            product: self.product.clone(),
            version: self.version.clone(),
            number: self.number,
            wishes: in_force.signed.clone(),
            parts: parts.names.clone(),
            part_patterns: parts.patterns.clone(),
            part_of: parts.marks(&new.build),
            ..Index::of(new.build.clone())
        }
    }

    fn bytes_of(&self, index: &Index, layout: &Layout, parts: &Partition, old: &[Tree]) -> Vec<u8> {
        let Some(key) = &self.seal else { return index.to_bytes() };
        let base = self.base.as_ref().map(|it| &it.release);
        let outline =
            sealing::outline(index, layout, parts, (base, old), self.predecessors().next());
        Sealed::to_bytes(outline, index.to_bytes(), key)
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
            _ if self.base_source.is_none() && base.has_object_folders() => {
                Err(Error::UnfitBase("it was pushed to a store, where only `push` finds them"))
            }
            layout if self.block_len.is_some_and(|it| it != layout.block_len()) => {
                Err(Error::UnfitBase("it has another --block-size"))
            }
            layout => Ok(layout.block_len()),
        }
    }

    /// Refuses what no release may hold, before the slow work begins.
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
        new.warn_of_troubles();
        Ok(())
    }

    /// Refuses a build that holds a secret, or has a file in two parts.
    fn check_contents(&self, new: &Tree, parts: &Partition, watcher: Watcher) -> Result<(), Error> {
        let progress = Progress::new("searching for secret keys".into(), new.build.size(), watcher);
        let reasons = new.keys_inside(&self.tokens, &progress)?;
        refuse(&self.build, reasons.into_iter().chain(parts.overlap(&new.build)).collect())
    }

    fn check_index_len(&self, len: usize) -> Result<(), Error> {
        refuse(&self.build, Vec::from_iter(overlong(len)))
    }

    fn add_history(&self, index: &mut Index, old: &[Tree]) -> Result<(), Error> {
        let len = index.unpacked().len();
        self.check_index_len(len)?;
        // Half, since an entry may take a little more than `Entry::packed_len`.
        (index.dropped, index.replaced) = self.history(index, old, (UNPACKED_MAX - len) / 2);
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

/// The last name in a path, even if it is given as `.`.
pub fn name_of(folder: &Path) -> String {
    let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
    folder.file_name().unwrap_or_default().to_string_lossy().replace(char::is_control, "?")
}
