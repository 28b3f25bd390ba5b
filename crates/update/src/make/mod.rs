//! Making a release: the studio's side.

mod anchors;
mod history;
mod listing;
mod matcher;
mod patterns;
mod payload;
mod tree;

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use patchswarm_runtime::files::FileContext;
use patchswarm_trust::{Identity, Layout, Manifest, PatchKind, Salt, Terms};

use crate::format::segment::MADE_MAX;
use crate::format::{Build, DELTAS_MAX, Index, Payload, Piece, UNPACKED_MAX};
use crate::{Error, Release};
use anchors::Anchors;
use listing::{Lister, Unhashed};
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
    /// The last release, by which mistakes show, and whose dropped files this one lists too.
    pub earlier: Option<Release>,
    /// Patterns for the paths that are no part of the game, as in `.gitignore`.
    pub exclude: Vec<String>,
    /// The same for the files that may be run, whatever their mode on this disk.
    pub executable: Vec<String>,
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
    /// The swarm's block length. By default it suits an update of an eighth of the build.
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
    generation_len: u64,
    watcher: Watcher<'a>,
}

impl Recipe {
    /// zstd's level for the whole build, unless the studio has time for a higher one.
    pub const LEVEL: i32 = 12;

    /// Names the release after its folder, numbers it by the time, and draws a salt.
    pub fn new(build: PathBuf) -> Self {
        Self {
            from: Vec::new(),
            earlier: None,
            exclude: Vec::new(),
            executable: Vec::new(),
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

    /// Writes the payloads to the file `output`, syncs it, and signs the manifest.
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
        terms.check().map_err(|reason| Error::Manifest(reason.into()))?;
        let lister = Lister::new(self)?;
        let new = lister.list_new(&self.build)?;
        let old: Vec<_> =
            self.from.iter().map(|it| lister.list_old(it)).collect::<Result<_, _>>()?;
        let block_len = self.block_len.unwrap_or(Layout::default_block_len(new.size() / 8));
        let layout = |size| Layout::new(size, block_len).map_err(|it| Error::Manifest(it.into()));
        let generation_len = layout(new.size())?.stride();
        let piece_len = generation_len.min(PIECE_MAX as u64) as u32;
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

        let mut file = File::create(output).to("create", output)?;
        let maker = Maker { recipe: self, new, old, generation_len, watcher };
        let payloads = maker.write_payloads(&mut file, output)?;
        let size = file.stream_position().to("write", output)?;
        file.sync_all().to("sync", output)?;
        let progress = Progress::new("checking the build".into(), maker.new.build.size(), watcher);
        maker.new.check_unchanged(&lister, &progress)?;

        let index = self.index(maker.new.build, payloads, &maker.old)?.to_bytes();
        let progress = Progress::new("signing".into(), size, watcher);
        let patch = Counted(File::open(output).to("read", output)?, &progress);
        let kind = PatchKind::Release(&index);
        Release::new(Manifest::sign(patch, kind, self.salt, layout(size)?, terms, publisher)?)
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
    fn index(&self, build: Build, payloads: Vec<Payload>, old: &[Tree]) -> Result<Index, Error> {
        let (product, version, number) = (self.product.clone(), self.version.clone(), self.number);
        let (dropped, replaced, unproven) = Default::default();
        let mut index =
            Index { product, version, number, build, payloads, dropped, replaced, unproven };
        self.refuse_unless_forced(self.unrelated(&index, old))?;
        let len = index.unpacked().len();
        self.check_index_len(len)?;
        // Half, since an entry may take a little more than `Entry::packed_len`.
        (index.dropped, index.replaced) = self.history(&index.build, old, (UNPACKED_MAX - len) / 2);
        index.unproven = self.unproven(&index.dropped, old);
        Ok(index)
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
    /// Each payload starts a generation, so that nobody fetches part of another. Only the last is
    /// not padded, so that place goes to the smallest delta.
    fn write_payloads(&self, file: &mut File, path: &Path) -> Result<Vec<Payload>, Error> {
        let nothing = Build::new(Vec::new(), self.new.build.piece_len())?;
        let sources = std::iter::once(None).chain(self.old.iter().zip(&self.recipe.from).map(Some));
        let from = |old: Option<(&Tree, _)>| old.map_or(&nothing, |(old, _)| &old.build).clone();
        let mut jobs: Vec<_> =
            sources.map(|old| (old, Index::pieces_lacking(&self.new.build, &from(old)))).collect();
        jobs[1..].sort_by_key(|(_, pieces)| std::cmp::Reverse(size_of_pieces(pieces)));

        let mut payloads = Vec::new();
        for (old, pieces) in jobs {
            let mut offset = file.stream_position().to("write", path)?;
            if !pieces.is_empty() {
                let padding = offset.next_multiple_of(self.generation_len) - offset;
                offset += io::copy(&mut io::repeat(0).take(padding), file).to("write", path)?;
            }
            let name = old.map(|(_, folder)| name_of(folder)).unwrap_or_default();
            let (encoder, task) = match old {
                Some((old, _)) => (self.delta_encoder(old, &name)?, format!("delta from {name}")),
                None => (self.whole_encoder(), "compressing the build".into()),
            };
            let progress = Progress::new(task, size_of_pieces(&pieces), self.watcher);
            let segments = encoder.write(&pieces, (file, path), &progress)?;
            payloads.push(Payload { name, from: from(old), offset, segments });
        }
        Ok(payloads)
    }

    /// A segment is then no longer than a generation, so repairing one piece takes two at most.
    fn whole_encoder(&self) -> Encoder<'_> {
        let segment_len = self.new.build.piece_len() as usize;
        Encoder { new: &self.new, old: None, segment_len, level: self.recipe.level }
    }

    fn delta_encoder<'a>(&'a self, old: &'a Tree, name: &str) -> Result<Encoder<'a>, Error> {
        let progress = Progress::new(format!("indexing {name}"), old.build.size(), self.watcher);
        let segment_len = MADE_MAX.min(16 * self.new.build.piece_len() as usize);
        let old = Some((old, Anchors::new(old, &progress)?));
        Ok(Encoder { new: &self.new, old, segment_len, level: DELTA_LEVEL })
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

struct Counted<'a>(File, &'a Progress<'a>);

impl Read for Counted<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&count| self.1.add(count as u64))
    }
}

fn size_of_pieces(pieces: &[Piece]) -> u64 {
    pieces.iter().map(|piece| u64::from(piece.len)).sum()
}

/// The last name in a path, even if it is given as `.`.
pub fn name_of(folder: &Path) -> String {
    let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
    folder.file_name().unwrap_or_default().to_string_lossy().replace(char::is_control, "?")
}
