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
        let name = match message {
            Message::Log(part) => (part.signature.0, part.from),
            Message::ShortPage(page) => (page.signature.0, page.page),
            _ => return message.encode_parts(),
        };
        self.0.get_or_insert(name, || message.encode_parts()).clone()
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{
        Identity, Layout, LogId, LogPart, Manifest, PeerId, ShortIds, ShortPage, Terms,
    };

    use super::*;

    #[test]
    fn all_links_get_one_copy_of_each_kind_of_page() {
        let origin = Identity::from_bytes(&[1; 32]);
        let (layout, terms) = (Layout::new(1, 64).unwrap(), Terms::example(origin.id()));
        let manifest = Manifest::publish(&[0][..], layout, terms, &origin).unwrap();
        let (log, culprits) = (LogId { origin: 0, run: [0; 8] }, vec![PeerId([2; 32])]);
        let short = |page| {
            let ids = ShortIds::of(&culprits, &mut rand::rng());
            Message::ShortPage(ShortPage::issue(&manifest, &origin, (log, page), ids))
        };
        let named = LogPart::issue(&manifest, &origin, (log, 0), &[], culprits.clone());
        let mut frames = Frames::default();
        for message in [short(0), short(1), Message::Log(named)] {
            let ([first, _], [second, _]) = (frames.of(&message), frames.of(&message));
            assert_eq!((first.as_ptr(), &first), (second.as_ptr(), &message.encode()));
        }
    }
}
