//! What a node keeps about culprits across restarts.

use patchswarm_trust::{LogId, LogPart, Manifest, PeerId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// What a node must still know after a restart, besides its proofs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Memo {
    /// Entries of an origin's log. They are verified again at every start.
    #[serde(serialize_with = "write_undated", deserialize_with = "read_undated")]
    Log(LogPart),
    /// A suspended peer first called, or the user asked for its proof, at this Unix time in ms.
    Contact(PeerId, u64),
    /// No proof came after that, so the peer is let in until one does.
    Reprieved(PeerId),
    /// Earlier programs listed crowds by short ids, which an honest key can share. Such an entry is
    /// passed over, and the origins list its culprits again by their keys.
    ShortPage,
    /// Its proof was synced, which voids the earlier memos about this peer.
    Proven(PeerId),
    /// [`Self::Log`] in a game's swarm.
    DatedLog(LogPart),
}

impl Memo {
    /// The entries of a log, if it has any.
    pub fn log(&self) -> Option<&LogPart> {
        if let Self::Log(part) | Self::DatedLog(part) = self { Some(part) } else { None }
    }

    /// Whether the manifest's ledger has voided its log, so that it need not be kept.
    pub fn is_void(&self, manifest: &Manifest) -> bool {
        self.log().is_some_and(|it| manifest.voids_log(it.log.begun))
    }
}

impl From<LogPart> for Memo {
    fn from(part: LogPart) -> Self {
        if part.log.begun.is_some() { Self::DatedLog(part) } else { Self::Log(part) }
    }
}

/// State folders have these parts from before logs had dates.
fn write_undated<S: Serializer>(part: &LogPart, serializer: S) -> Result<S::Ok, S::Error> {
    (part.log.origin, part.log.run, part.from, &part.culprits, part.signature).serialize(serializer)
}

fn read_undated<'de, D: Deserializer<'de>>(deserializer: D) -> Result<LogPart, D::Error> {
    let (origin, run, from, culprits, signature) = Deserialize::deserialize(deserializer)?;
    Ok(LogPart { log: LogId { origin, run, begun: None }, from, culprits, signature })
}
