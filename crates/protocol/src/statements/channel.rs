//! What a channel adds to the rules, for a peer whose manifest came by one.
//!
//! Any file of it may be a stale copy, so an origin tells of its own: whole on each link, and by a mark
//! in each stamp. Its expiry bounds every yes: once that has passed, an origin gives none and a player
//! takes none. So a withdrawal that nobody could deliver holds by then.

use std::collections::VecDeque;

use patchswarm_trust::{Channel, GRANTS_MAX, GrantMark, Manifest, Via, Word};

use super::{Answer, Meaning, Order, Shared, Why};
use crate::wire::Message;

/// Origins are seldom more than one grant behind a player.
const OUTGROWN_MAX: usize = 32;

/// The newest that a peer has of each channel: its manifest's first and, at an origin, the others that
/// its server follows.
pub(super) struct Channels {
    newest: Vec<(GrantMark, Channel)>,
    /// At an origin, what its server has for each place that it follows.
    followed: Vec<Channel>,
    /// Grants that are known to be earlier than those.
    outgrown: VecDeque<GrantMark>,
    /// See [`Heard::Replaced`](super::Heard::Replaced).
    pub(super) is_replaced: bool,
}

impl Channels {
    pub(super) fn of(manifest: &Manifest) -> Self {
        let newest = Vec::from_iter(manifest.channel().map(|it| (GrantMark::of(it), it.clone())));
        Self { newest, followed: Vec::new(), outgrown: VecDeque::new(), is_replaced: false }
    }

    /// Those that an origin tells of. Its server is the first to see that our manifest's has been begun anew.
    fn told(&self) -> impl Iterator<Item = &(GrantMark, Channel)> {
        let is_followed = |held: &Channel| self.followed.iter().any(|it| it.is_same_as(held));
        let has_ended = |(_, ours): &(_, Channel)| !self.followed.is_empty() && !is_followed(ours);
        self.newest.iter().skip(self.newest.first().is_some_and(has_ended).into())
    }

    /// For an origin's links.
    pub(super) fn messages(&self) -> impl Iterator<Item = Message> {
        self.told().map(|(_, channel)| Message::channel(channel, &self.followed))
    }

    /// The channel in such a message, if it is one of ours.
    pub(super) fn decrypt(&self, message: &[u8]) -> Option<Channel> {
        self.newest.iter().find_map(|(_, held)| held.decrypt(message))
    }

    /// The mark of our manifest's channel.
    pub(super) fn ours(&self) -> Option<&GrantMark> {
        self.newest.first().map(|(mark, _)| mark)
    }

    /// Whether this is any grant of that channel.
    pub(super) fn is_ours(&self, mark: &GrantMark) -> bool {
        self.ours().is_some_and(|it| it.channel == mark.channel)
    }

    /// Whether this grant may be later than ours.
    pub(super) fn is_unknown(&self, mark: &GrantMark) -> bool {
        self.newest.iter().all(|(held, _)| held != mark) && !self.outgrown.contains(mark)
    }

    /// This one has been begun in the place of our manifest's, whose file was lost.
    fn replace_ours(&mut self, channel: &Channel) {
        self.outgrown.push_front(self.newest.remove(0).0);
        self.outgrown.truncate(OUTGROWN_MAX);
        self.newest.retain(|(_, it)| !it.is_same_as(channel));
        self.newest.insert(0, (GrantMark::of(channel), channel.clone()));
    }

    /// Says whether it is a renewal or a later grant of a channel that we have.
    fn take(&mut self, channel: &Channel) -> bool {
        let mark = GrantMark::of(channel);
        let (outgrown, is_later) =
            match self.newest.iter_mut().find(|(it, _)| it.channel == mark.channel) {
                Some(held) if channel.outranks(&held.1) => {
                    (std::mem::replace(held, (mark, channel.clone())).0, true)
                }
                Some((_, held)) if held.follows(channel) => (mark, false),
                _ => return false,
            };
        if self.is_unknown(&outgrown) {
            self.outgrown.push_front(outgrown);
            self.outgrown.truncate(OUTGROWN_MAX);
        }
        is_later
    }
}

/// The channel in this answer.
pub(super) fn offered(answer: &Answer) -> Option<Channel> {
    match answer {
        Answer::Cached(answer) => offered(answer),
        Answer::File { bytes, .. } => Channel::from_bytes(bytes).ok(),
        _ => None,
    }
}

/// A channel's file is never a withdrawal, so damage to it says nothing.
pub(super) fn meaning(manifest: &Manifest, answer: &Answer, wall_ms: u64) -> Meaning {
    let says_yes = |it: Channel| {
        manifest.channel().is_some_and(|held| it.follows(held))
            && it.live().patch == manifest.id()
            && !it.has_expired(wall_ms)
    };
    if offered(answer).is_some_and(says_yes) { Meaning::Yes } else { Meaning::Nothing }
}

impl Shared {
    /// Takes a renewal or a later grant, and says whether it was one. It must have been read
    /// where our manifest's lies.
    pub(super) fn follow_channel(&mut self, channel: &Channel) -> bool {
        let mut is_begun_anew = false;
        if let Some(via) = self.manifest.via().filter(|via| channel.outranks(&via.channel)) {
            is_begun_anew = !channel.is_same_as(&via.channel);
            let live = channel.live().patch;
            let is_news = live != self.manifest.id() && live != via.channel.live().patch;
            self.manifest =
                self.manifest.found_via(Via { channel: channel.clone(), ..via.clone() });
            self.order(Order::Changed(self.manifest.clone()));
            if is_news {
                self.order(Order::Superseded(channel.clone()));
            }
        }
        if is_begun_anew {
            self.channels.replace_ours(channel);
        }
        is_begun_anew || self.channels.take(channel)
    }

    /// Takes all that our server follows, and forgets any others but our manifest's. Says whether there
    /// is a renewal or a later grant among them.
    pub(super) fn follow_servers_channels(&mut self, followed: Vec<Channel>) -> bool {
        let ours = self.manifest.channel();
        let is_kept = |held: &Channel| followed.iter().chain(ours).any(|it| it.is_same_as(held));
        self.channels.newest.retain(|(_, held)| is_kept(held));
        let later = followed.iter().filter(|it| self.follow_servers_channel(it)).count();
        self.channels.followed = followed;
        later > 0
    }

    /// The same for one that our server follows, or an origin has sent. Only those of our own product
    /// concern our players.
    pub(super) fn follow_servers_channel(&mut self, channel: &Channel) -> bool {
        if self.channels.newest.iter().any(|(_, held)| held.is_same_as(channel)) {
            let is_ours = self.manifest.channel().is_some_and(|it| it.is_same_as(channel));
            return if is_ours {
                self.follow_channel(channel)
            } else {
                self.channels.take(channel)
            };
        }
        let (newest, grant) = (&mut self.channels.newest, channel.grant());
        let is_new = newest.first().is_some_and(|(_, own)| own.grant().product == grant.product);
        newest.extend(is_new.then(|| (GrantMark::of(channel), channel.clone())));
        is_new
    }

    /// Why the channel allows no commit at this Unix time, whoever says yes.
    pub(super) fn channel_forbids(&self, wall_ms: u64) -> Option<Why> {
        let channel = self.manifest.channel()?;
        match channel.live().patch == self.manifest.id() {
            true => channel.has_expired(wall_ms).then_some(Why::Expired),
            false => Some(Why::Superseded),
        }
    }

    /// The word of an origin that, but for its channels, `speaks_for` these origins.
    pub(super) fn word(&self, speaks_for: u16) -> Word {
        let (newest, id) = (&self.channels.newest, self.manifest.id());
        let vouches = |it: &Channel| it.serves(id) && !it.has_expired(self.wall_ms);
        let is_sure = self.manifest.channel().is_none_or(vouches) && newest.len() <= GRANTS_MAX;
        let is_live = newest.is_empty() || newest.iter().any(|(_, it)| it.live().patch == id);
        Word {
            speaks_for: if is_sure { speaks_for } else { 0 },
            is_replaced: self.channels.is_replaced || !is_live,
            grants: self.channels.told().take(GRANTS_MAX).map(|&(mark, _)| mark).collect(),
        }
    }
}
