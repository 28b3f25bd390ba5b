//! Encodes messages. In a mass conviction every link waits for the same parts of a log, and a copy for
//! each would take a seeder 250 MiB. So those are encoded once.

use std::num::NonZeroUsize;

use bytes::Bytes;
use lru::LruCache;
use patchswarm_protocol::wire::Message;

/// The pages of a whole launch's log, in half a megabyte.
const LOG_FRAMES_MAX: NonZeroUsize = NonZeroUsize::new(128).unwrap();

/// The latest parts of logs, by signature and position.
pub(super) struct Frames(LruCache<([u8; 64], u32), [Bytes; 2]>);

impl Default for Frames {
    fn default() -> Self {
        Self(LruCache::sparse(LOG_FRAMES_MAX))
    }
}

impl Frames {
    pub(super) fn of(&mut self, message: &Message) -> [Bytes; 2] {
        let Message::Log(part) = message else { return message.encode_parts() };
        let name = (part.signature.0, part.from);
        self.0.get_or_insert(name, || message.encode_parts()).clone()
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{
        Identity, LOG_PAGE_LEN, Layout, LogId, LogPart, Manifest, PeerId, Terms,
    };

    use super::*;

    #[test]
    fn all_links_get_one_copy_of_each_page() {
        let origin = Identity::from_bytes(&[1; 32]);
        let (layout, terms) = (Layout::new(1, 64).unwrap(), Terms::example(origin.id()));
        let manifest = Manifest::publish(&[0][..], layout, terms, &origin).unwrap();
        let (log, culprits) =
            (LogId { origin: 0, run: [0; 8], begun: None }, vec![PeerId([2; 32])]);
        let page = |from| LogPart::issue(&manifest, &origin, (log, from), &[], culprits.clone());
        let mut frames = Frames::default();
        for message in [0, LOG_PAGE_LEN].map(page).map(Message::Log) {
            let ([first, _], [second, _]) = (frames.of(&message), frames.of(&message));
            assert_eq!((first.as_ptr(), &first), (second.as_ptr(), &message.encode()));
        }
    }
}
