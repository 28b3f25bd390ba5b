//! The signed part of a manifest, in every format that has been released.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ManifestError;
use crate::domain::{MANIFEST_LABEL, Message};
use crate::listing::ENTRIES_MAX;
use crate::{Deadline, Digest, Entry, Game, Origin, PeerId, Signature, Terms};

/// The first byte of the signed body. What fits a new kind or an addition needs no new one.
pub(super) const VERSION: u8 = 4;

/// The kinds of patch. Formats 1 to 3 had no field for the kind: their version was this number.
pub(super) const FILE: u8 = 1;
pub(super) const FOLDER: u8 = 2;
pub(super) const RELEASE: u8 = 3;
pub(super) const OBJECTS: u8 = 4;
pub(super) const OBJECTS_IN_FOLDERS: u8 = 5;

/// The tag of an addition that once let a web server confirm a release. It has no value, and is passed over.
const WEB_CONFIRMS: u32 = 4;
/// The tag of the addition that holds [`Terms::game`].
const GAME: u32 = 5;

/// Twice what the longest lists of origins and mirrors take.
pub(super) const BODY_LEN_MAX: usize = 48 << 10;

/// Makes a patch's id differ from that of the same bytes, published earlier with the same keys.
pub type Salt = [u8; 16];

/// Tagged fields that later programs may add to a format. A reader refuses a tag that it does not
/// know, since it may change what the rest means. They are a [`Deadline`] and [`Terms::game`].
pub type Additions<'a> = Vec<(u32, &'a [u8])>;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Body {
    pub(super) version: u8,
    pub(super) publisher: PeerId,
    pub(super) size: u64,
    pub(super) block_len: usize,
    pub(super) file_hash: Digest,
    pub(super) terms: Terms,
    /// The keys of the origins that a statement may add.
    pub(super) spare_origins: Vec<PeerId>,
}

/// The body of formats 1 and 2 as the first release wrote it, with no mirrors and no spare origins.
#[derive(Deserialize)]
struct FirstBody {
    version: u8,
    publisher: PeerId,
    size: u64,
    block_len: usize,
    file_hash: Digest,
    origins: Vec<Origin>,
    admission: PeerId,
    open: bool,
    key_interval: Duration,
    max_skew: Duration,
}

/// What a file's publisher has signed. Nothing in it has been checked for range.
pub(super) struct Signed {
    pub(super) body: Body,
    pub(super) is_of_first_release: bool,
    pub(super) kind: u8,
    pub(super) salt: Salt,
    /// Where the listing or the index lies in the file. The signature follows it.
    pub(super) contents: Range<usize>,
}

impl Body {
    fn add(&mut self, additions: &Additions) -> Result<(), ManifestError> {
        if !additions.is_sorted_by(|earlier, later| earlier.0 < later.0) {
            return Err(ManifestError::Newer);
        }
        for addition in additions {
            match *addition {
                (Deadline::TAG, deadline) => self.terms.deadline = Some(take(deadline)?.0),
                (WEB_CONFIRMS, []) => {}
                (GAME, game) => {
                    let game = Some(take(game)?.0).filter(Game::is_valid);
                    self.terms.game = Some(game.ok_or(ManifestError::Signature)?);
                    self.terms.spare_origins.clone_from(&self.spare_origins);
                }
                _ => return Err(ManifestError::Newer),
            }
        }
        Ok(())
    }

    /// What the publisher signs.
    pub(super) fn message(&self, salt: Salt, kind: u8, contents: &[u8]) -> Message {
        let deadline = self.terms.deadline.map(|it| postcard::to_stdvec(&it).expect("plain data"));
        let mut additions = Additions::from_iter(deadline.as_deref().map(|it| (Deadline::TAG, it)));
        let game = self.terms.game.as_ref().map(|it| postcard::to_stdvec(it).expect("plain data"));
        additions.extend(game.as_deref().map(|it| (GAME, it)));
        let signed = postcard::to_stdvec(&(self, salt, additions, kind, contents));
        Message::manifest(&signed.expect("a body is plain data"))
    }
}

impl From<FirstBody> for Body {
    fn from(first: FirstBody) -> Self {
        let FirstBody { version, publisher, size, block_len, file_hash, .. } = first;
        let FirstBody { origins, admission, open, key_interval, max_skew, .. } = first;
        let terms = Terms {
            origins,
            mirrors: Vec::new(),
            admission,
            open,
            key_interval,
            max_skew,
            deadline: None,
            game: None,
            spare_origins: Vec::new(),
        };
        Self { version, publisher, size, block_len, file_hash, terms, spare_origins: Vec::new() }
    }
}

impl Signed {
    pub(super) fn read(file: &[u8]) -> Result<Self, ManifestError> {
        let rest = file.strip_prefix(MANIFEST_LABEL).ok_or(ManifestError::NotAManifest)?;
        match rest.first() {
            // Two layouts share these numbers. Only the right one leads to the signature.
            Some(&(FILE | FOLDER)) => Self::read_as::<Body>(file).or_else(|error| {
                let first = Self::read_as::<FirstBody>(file).map_err(|_| error)?;
                Ok(Self { is_of_first_release: true, ..first })
            }),
            Some(&(RELEASE | VERSION)) | None => Self::read_as::<Body>(file),
            Some(&version) => Err(ManifestError::Version(version)),
        }
    }

    fn read_as<'a, B: Deserialize<'a> + Into<Body>>(file: &'a [u8]) -> Result<Self, ManifestError> {
        // Nobody has vouched for these bytes yet, and each of them can stand for a whole `String`.
        let head = &file[..file.len().min(MANIFEST_LABEL.len() + BODY_LEN_MAX)];
        let (body, unread) = take::<B>(&head[MANIFEST_LABEL.len()..])?;
        let mut body: Body = body.into();
        let ((salt, additions, kind), unread) = match body.version {
            VERSION => take::<(Salt, Additions, u8)>(unread)?,
            kind => ((Salt::default(), Additions::new(), kind), unread),
        };
        let tail = &file[head.len() - unread.len()..];
        let (len, tail) = match body.version {
            FILE => (0, tail),
            FOLDER => take_entries(tail).map(|(_, rest)| (tail.len() - rest.len(), rest))?,
            _ => take::<&[u8]>(tail).map(|(contents, rest)| (contents.len(), rest))?,
        };
        let end = file.len() - tail.len();
        let signature = Signature(*tail.first_chunk().ok_or(ManifestError::Malformed)?);
        let message = Message::manifest(&file[MANIFEST_LABEL.len()..end]);
        body.publisher.verify(&message, &signature).map_err(|_| ManifestError::Signature)?;
        body.add(&additions)?;
        if !(FILE..=OBJECTS_IN_FOLDERS).contains(&kind) {
            return Err(ManifestError::Newer);
        }
        Ok(Self { body, is_of_first_release: false, kind, salt, contents: end - len..end })
    }
}

/// Refuses a long listing before it is read.
pub(super) fn take_entries(bytes: &[u8]) -> Result<(Vec<Entry>, &[u8]), ManifestError> {
    if take::<usize>(bytes)?.0 > ENTRIES_MAX { Err(ManifestError::Malformed) } else { take(bytes) }
}

pub(super) fn take<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), ManifestError> {
    postcard::take_from_bytes(bytes).map_err(|_| ManifestError::Malformed)
}
