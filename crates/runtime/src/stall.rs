//! Why a download stands still, and what the user can do about it.

use serde::Serialize;

/// Why a peer stands still. It keeps trying whatever the reason.
///
/// Where origins fail in different ways, the earliest variant is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stall {
    /// This computer's clock is refused.
    ClockRefused,
    /// An origin does not accept this peer's ticket, or has expelled it.
    TurnedAway,
    /// An origin's address is answered by the origin of another patch.
    OtherPatch,
    /// An origin speaks another version of the protocol. Launchers know it by the same name as the last.
    #[serde(rename = "other_patch")]
    OtherVersion,
    /// An origin answers by TCP, but not by UDP.
    UdpBlocked,
    /// No origin answers at all.
    OriginDown,
    /// No origin's name can be looked up.
    NameUnknown,
    /// An origin answers, but this peer has no neighbour.
    NoPeers,
    /// Blocks have come, but not the keys that check them.
    NoKeys,
    /// There are neighbours, but none sends anything of use.
    NoBlocks,
    /// The game has no origins or the player no ticket, and no mirror sends anything of use.
    NoMirror,
}

impl Stall {
    /// A few words, for a progress bar.
    pub fn summary(self) -> &'static str {
        match self {
            Self::ClockRefused => "this computer's clock is wrong",
            Self::TurnedAway => "an origin turned this peer away",
            Self::OtherPatch => "the origin serves another patch",
            Self::OtherVersion => "the origin speaks another version of the protocol",
            Self::UdpBlocked => "UDP is blocked",
            Self::OriginDown => "no origin answers",
            Self::NameUnknown => "the origin's name is unknown",
            Self::NoPeers => "no peer can be reached",
            Self::NoKeys => "waiting for keys to check blocks with",
            Self::NoBlocks => "no neighbour is sending blocks",
            Self::NoMirror => "the game's web server sends nothing",
        }
    }

    /// What is wrong and what to do, naming the `origin` if the fault lies with one.
    pub(crate) fn message(self, origin: Option<&str>) -> String {
        let advice = match self {
            Self::ClockRefused => "set it right, or leave out --strict-clock if you gave it",
            Self::TurnedAway => "ask the publisher for a new ticket",
            Self::OtherPatch => {
                "this manifest may be out of date, so get it again from the publisher"
            }
            Self::OtherVersion => "use the version of this program that the publisher runs",
            Self::UdpBlocked => "allow UDP to that port in your firewall, or use another network",
            Self::OriginDown | Self::NoMirror => {
                "check this computer's connection and firewall; if they work, the publisher's \
                 servers are down"
            }
            Self::NameUnknown => "check this computer's connection and its DNS settings",
            Self::NoPeers => {
                "the origins may be full or still fetching this release, or a firewall may block other players"
            }
            Self::NoKeys => "the origins may be overloaded, or far out of reach",
            Self::NoBlocks => "they may be busy, or may lack the rest of the patch",
        };
        let place = origin.map(|origin| format!(" ({origin})")).unwrap_or_default();
        format!("{}{place}: {advice}; still trying", self.summary())
    }
}
