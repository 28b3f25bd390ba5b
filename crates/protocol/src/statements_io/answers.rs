//! What each answer means, from each source. A signed ledger or withdrawal counts from all of them; the
//! table is about what else can be concluded.
//!
//! | answer | on a link | from a URL | from a file |
//! | --- | --- | --- | --- |
//! | a stamp for a fresh nonce of ours, which names our ledger | a confirmation, and the say of each origin that it speaks for | | |
//! | one that speaks for nobody | that origin's say, and no confirmation | | |
//! | one that names a ledger that we have not seen | no confirmation from anyone, until we have | | |
//! | an origin's word that it does not serve the patch | that origin's say, and no confirmation | | |
//! | our ledger, at the store's direct URL and past any cache | | a confirmation, if no origin answers | |
//! | any other ledger, an earlier program's statement, or no such file | nothing | nothing | nothing |
//! | another game's ledger, or another patch's statement | nothing, or the link is cut | nothing | nothing |
//! | a refusal, or a site's page for any missing file | | nothing, and it is asked again | |
//! | a file that is empty, cut or garbled | | damaged | damaged |
//! | an error, or silence | nothing | silence | unreadable |

use std::path::PathBuf;

use patchswarm_trust::{Ledger, Manifest, Stamp, Statement, WebUrl};

/// Something beside which the publisher puts a statement's file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// The manifest's path.
    File(PathBuf),
    /// The manifest's URL.
    Site(String),
    /// The patch's URL on a mirror.
    Mirror(String),
    /// The channel by which the manifest came. That file itself is read, and none beside it.
    Channel {
        /// Its path or URL.
        location: PathBuf,
        /// Which of the two.
        is_on_the_web: bool,
    },
    /// The ledger's URL at the direct address of the game's named store. Only that file is read.
    Store(String),
}

impl Place {
    /// Where the manifest's ledger says that a read can confirm a release.
    pub(crate) fn store_of(manifest: &Manifest) -> Option<Self> {
        manifest.ledger()?.keys().store.as_ref()?.direct_ledger().map(Self::Store)
    }

    /// The file's name, if this is where a manifest lay.
    pub(crate) fn manifests_name(&self) -> Option<String> {
        match self {
            Self::File(path) => Some(path.file_name()?.to_str()?.into()),
            Self::Site(url) => Some(WebUrl::parse(url).ok()?.file_name().into()),
            Self::Mirror(_) | Self::Channel { .. } | Self::Store(_) => None,
        }
    }

    /// Whether the user or the game's owner has named it as the studio's own, so that it may tell of a handover.
    pub(crate) fn is_own_site(&self) -> bool {
        !matches!(self, Self::Mirror(_))
    }
}

/// What a driver finds at a [`Place`], as it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// There is a file.
    File {
        /// All of it.
        bytes: Vec<u8>,
        /// A second file of statements: the withdrawal beside a ledger that lacks it, or an earlier
        /// program's list of servers beside a withdrawal.
        second: Vec<u8>,
    },
    /// There is none: a 404, a 410, or no such path.
    Absent,
    /// The server sent something that is not about this file: a 403, a portal, or its usual page.
    Refused,
    /// An error, or nothing in time.
    Silent,
    /// A cache repeats what the server answered some time ago.
    Cached(Box<Answer>),
}

/// What an [`Answer`] says of a withdrawal, if it brings none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    /// The place has had its say.
    Nothing,
    /// The place has had its say, with a file of another game or patch. Usually that is left over.
    Foreign,
    /// It may be a passing fault, such as a portal.
    Refused,
    /// The file may have been a withdrawal.
    Damaged,
    /// What is left of the file shows that it was one.
    DamagedWithdrawal,
    /// Nothing is known.
    Silence,
}

/// An [`Answer`], understood.
#[derive(Clone, Debug)]
pub struct Reading {
    /// Those that the publisher has signed for this patch.
    pub statements: Vec<Statement>,
    /// The ledger, if it is of this patch's game.
    pub ledger: Option<Ledger>,
    /// What else it says.
    pub meaning: Meaning,
}

impl Answer {
    /// The table's last two columns.
    pub fn read(&self, manifest: &Manifest, place: &Place) -> Reading {
        let (bytes, second) = match self {
            Self::File { bytes, second } => (bytes, second),
            Self::Absent => return Reading::of(Meaning::Nothing),
            Self::Refused => return Reading::of(Meaning::Refused),
            Self::Silent => return Reading::of(Meaning::Silence),
            Self::Cached(answer) => return answer.read(manifest, place),
        };
        match Ledger::from_copy(bytes) {
            Ok(ledger) if manifest.may_be_of(ledger.game()) => {
                let statements = signed_in(second, &manifest.with_ledger(&ledger).0);
                Reading { statements, ledger: Some(ledger), meaning: Meaning::Nothing }
            }
            Ok(_) => Reading::of(Meaning::Foreign),
            // A withdrawal lies beside the manifest too, so damage to a channel hides none.
            Err(_) if matches!(place, Place::Channel { .. }) => Reading::of(Meaning::Nothing),
            Err(_) if matches!(place, Place::Store(_)) => Reading::of(Meaning::Refused),
            Err(_) => read_statements(manifest, bytes, second),
        }
    }
}

fn read_statements(manifest: &Manifest, bytes: &[u8], second: &[u8]) -> Reading {
    let Ok(found) = Statement::from_file(bytes) else {
        let was_one = Statement::begins_as_withdrawal(bytes);
        return Reading::of(if was_one { Meaning::DamagedWithdrawal } else { Meaning::Damaged });
    };
    let (mut statements, unsigned): (Vec<_>, Vec<_>) =
        found.into_iter().partition(|it| manifest.is_signed(it));
    let meaning = match () {
        () if unsigned.iter().any(|it| it.seems_to_withdraw(manifest.id())) => {
            Meaning::DamagedWithdrawal
        }
        () if !unsigned.is_empty() => Meaning::Foreign,
        () => Meaning::Nothing,
    };
    statements.extend(signed_in(second, manifest));
    Reading { statements, ledger: None, meaning }
}

fn signed_in(file: &[u8], manifest: &Manifest) -> Vec<Statement> {
    let mut statements = Statement::from_file(file).unwrap_or_default();
    statements.retain(|it| manifest.is_signed(it));
    statements
}

impl Reading {
    pub(crate) fn of(meaning: Meaning) -> Self {
        Self { statements: Vec::new(), ledger: None, meaning }
    }

    /// The manifest under all that was found, as far as that goes forward from what it holds.
    pub fn applied_to(&self, manifest: &Manifest) -> Manifest {
        let under_ledger = self.ledger.as_ref().map(|it| manifest.with_ledger(it).0);
        under_ledger.as_ref().unwrap_or(manifest).amended_by_any(&self.statements)
    }

    /// Whether a withdrawal of this patch is among what was found.
    pub fn withdraws(&self, manifest: &Manifest) -> bool {
        self.ledger.as_ref().is_some_and(|it| it.withdrawal(manifest.id()).is_some())
            || self.statements.iter().any(|it| it.withdrawal_reason().is_some())
    }
}

impl Meaning {
    /// Whether there is a file, and it may have been a withdrawal.
    pub fn is_damaged(self) -> bool {
        matches!(self, Self::Damaged | Self::DamagedWithdrawal)
    }

    /// Whether a command that finds this beside its manifest must not begin.
    pub fn stops_a_start(self) -> bool {
        self.is_damaged() || self == Self::Silence
    }

    /// Whether asking again in a moment would bring the same.
    pub(crate) fn is_final(self) -> bool {
        matches!(self, Self::Nothing | Self::Foreign)
    }
}

/// The table's first column, for a verified stamp: the origins that have had their say by it, as bits,
/// and whether its signer is sure that the release stands.
pub(crate) fn read_stamp(stamp: &Stamp, speaks_for: u16) -> (u16, bool) {
    let signer = 1 << stamp.chain.origin;
    let is_sure = speaks_for & signer != 0;
    (if is_sure { speaks_for } else { signer }, is_sure)
}
