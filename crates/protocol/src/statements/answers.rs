//! What each answer means, from each source. A statement that the publisher has signed counts from
//! all of them; the table is about what else can be concluded.
//!
//! | answer | on a link | from a URL | from a file |
//! | --- | --- | --- | --- |
//! | a stamp for a fresh nonce of ours | yes, and the say of each origin that it speaks for | | |
//! | one that speaks for nobody | that origin's say, and no yes | | |
//! | one that marks an unknown grant of our channel | no yes from anyone, until we have seen that grant | | |
//! | an origin's word that it does not serve the patch | that origin's say, and no yes | | |
//! | a current statement that has not expired | nothing: anyone can replay it | yes, if the studio has chosen so | nothing |
//! | no such file, or only a list of servers | | nothing | nothing |
//! | a channel that names the patch, and has not expired | | yes, if the studio has chosen so | nothing |
//! | any of those, from a cache that says it is old | | nothing | |
//! | another patch's statement | the link is cut | nothing | nothing |
//! | a refusal, or a site's page for any missing file | | nothing, and it is asked again | |
//! | a file that is empty, cut or garbled | | damaged | damaged |
//! | an error, or silence | nothing | silence | unreadable |

use std::path::PathBuf;

use patchswarm_trust::{Change, Manifest, Stamp, Statement};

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
}

impl Place {
    /// Any file may be a stale copy, and nothing in it shows that. So the studio must have chosen the risk.
    pub(super) fn may_say_yes(&self, manifest: &Manifest) -> bool {
        manifest.terms().web_confirms
            && !matches!(self, Self::File(_) | Self::Channel { is_on_the_web: false, .. })
    }
}

/// What a driver finds at a [`Place`], as it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// There is a file.
    File {
        /// All of it.
        bytes: Vec<u8>,
        /// The last list of servers, if that lies in a file of its own beside a withdrawal.
        servers: Vec<u8>,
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
    /// There is none.
    Yes,
    /// There was none when a cache last asked, and that is no yes.
    OldYes,
    /// The place has had its say, and that is no yes.
    Nothing,
    /// The same, and its statement is not signed for this patch. Usually it is left over from another.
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
    /// What else it says.
    pub meaning: Meaning,
}

impl Answer {
    /// The table's last two columns. `wall_ms` is the Unix time.
    pub fn read(&self, manifest: &Manifest, place: &Place, wall_ms: u64) -> Reading {
        let reading = self.at_face_value(manifest, place, wall_ms);
        match reading.meaning {
            Meaning::Yes | Meaning::OldYes if !place.may_say_yes(manifest) => {
                Reading { meaning: Meaning::Nothing, ..reading }
            }
            _ => reading,
        }
    }

    fn at_face_value(&self, manifest: &Manifest, place: &Place, wall_ms: u64) -> Reading {
        let only = |meaning| Reading { statements: Vec::new(), meaning };
        let (bytes, servers) = match self {
            Self::File { .. } | Self::Absent if matches!(place, Place::Channel { .. }) => {
                return only(super::channel::meaning(manifest, self, wall_ms));
            }
            Self::File { bytes, servers } => (bytes, servers),
            Self::Absent => return only(Meaning::Nothing),
            Self::Refused => return only(Meaning::Refused),
            Self::Silent => return only(Meaning::Silence),
            Self::Cached(answer) => {
                let Reading { statements, meaning } = answer.read(manifest, place, wall_ms);
                let meaning = if meaning == Meaning::Yes { Meaning::OldYes } else { meaning };
                return Reading { statements, meaning };
            }
        };
        let Ok(found) = Statement::from_file(bytes) else {
            let was_one = Statement::begins_as_withdrawal(bytes);
            return only(if was_one { Meaning::DamagedWithdrawal } else { Meaning::Damaged });
        };
        let (mut statements, unsigned): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|it| manifest.is_signed(it));
        let says_yes = |it: &Statement| match it.change {
            Change::Current { expires_ms, .. } => expires_ms.is_none_or(|end| wall_ms < end),
            _ => false,
        };
        let meaning = match () {
            () if unsigned.iter().any(|it| it.seems_to_withdraw(manifest.id())) => {
                Meaning::DamagedWithdrawal
            }
            () if !unsigned.is_empty() => Meaning::Foreign,
            () if statements.iter().any(says_yes) => Meaning::Yes,
            () => Meaning::Nothing,
        };
        let servers = Statement::from_file(servers).unwrap_or_default();
        statements.extend(servers.into_iter().filter(|it| manifest.is_signed(it)));
        Reading { statements, meaning }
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
    pub(super) fn is_final(self) -> bool {
        matches!(self, Self::Yes | Self::OldYes | Self::Nothing | Self::Foreign)
    }
}

/// The table's first column, for a verified stamp: the origins that have had their say by it, as bits,
/// and whether it is a yes.
pub(super) fn read_stamp(stamp: &Stamp) -> (u16, bool) {
    let signer = 1 << stamp.chain.origin;
    let is_yes = stamp.word.speaks_for & signer != 0;
    (if is_yes { stamp.word.speaks_for } else { signer }, is_yes)
}
