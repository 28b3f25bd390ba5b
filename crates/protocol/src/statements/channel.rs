//! What a channel adds to the rules, for a peer whose manifest came by one.
//!
//! Its expiry bounds every yes: once that has passed, an origin gives none and a player takes none.
//! So a withdrawal that nobody could deliver holds by then.

use patchswarm_trust::{Channel, Manifest, Via};

use super::{Answer, Meaning, Order, Shared, Why};

/// The channel in this answer, if it is the manifest's own and no older than the one that we hold.
fn offered(manifest: &Manifest, answer: &Answer) -> Option<Channel> {
    match answer {
        Answer::Cached(answer) => offered(manifest, answer),
        Answer::File { bytes, .. } => {
            let held = manifest.channel()?;
            Channel::from_bytes(bytes).ok().filter(|it| it.follows(held))
        }
        _ => None,
    }
}

/// A channel's file is never a withdrawal, so damage to it says nothing.
pub(super) fn meaning(manifest: &Manifest, answer: &Answer, wall_ms: u64) -> Meaning {
    let says_yes = |it: Channel| it.live().patch == manifest.id() && !it.has_expired(wall_ms);
    if offered(manifest, answer).is_some_and(says_yes) { Meaning::Yes } else { Meaning::Nothing }
}

impl Shared {
    /// Takes a renewal or a later grant from the channel's place.
    pub(super) fn follow_channel(&mut self, answer: &Answer) {
        let (Some(channel), Some(via)) = (offered(&self.manifest, answer), self.manifest.via())
        else {
            return;
        };
        if channel.outranks(&via.channel) {
            let live = channel.live().patch;
            let is_news = live != self.manifest.id() && live != via.channel.live().patch;
            self.manifest =
                self.manifest.found_via(Via { channel: channel.clone(), ..via.clone() });
            if is_news {
                self.order(Order::Superseded(channel));
            }
        }
    }

    /// Why the channel allows no commit at this Unix time, whoever says yes.
    pub(super) fn channel_forbids(&self, wall_ms: u64) -> Option<Why> {
        let channel = self.manifest.channel()?;
        match channel.live().patch == self.manifest.id() {
            true => channel.has_expired(wall_ms).then_some(Why::Expired),
            false => Some(Why::Superseded),
        }
    }

    /// Whether the channel, if there is one, lets an origin say yes.
    pub(super) fn channel_vouches(&self) -> bool {
        let vouches = |it: &Channel| it.serves(self.manifest.id()) && !it.has_expired(self.wall_ms);
        self.manifest.channel().is_none_or(vouches)
    }
}
