//! Good blocks as suspects, on grounds that are as close to true ones as each pretext allows.

use patchswarm_protocol::wire::Suspect;
use patchswarm_trust::{Block, Chain, Disclosed, Grounds, PeerId, TagPage};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::stage::{Deed, Stage};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Pretext {
    /// The origin's page and key, under which the block passes.
    None,
    AlteredKey,
    AlteredPage,
    /// A true page and key, but of another generation.
    OtherPage,
    /// A chain of our own, with false tags that we signed.
    Invented,
}

impl Pretext {
    pub(super) const ALL: [Self; 5] =
        [Self::None, Self::AlteredKey, Self::AlteredPage, Self::OtherPage, Self::Invented];
}

/// It claims to be first-hand or only passed on. Invents the grounds if true ones are lacking.
pub(super) fn make(
    stage: &mut Stage,
    pretext: Pretext,
    signer: PeerId,
    block: Block,
) -> (Deed, Suspect) {
    let (deed, grounds) = misquote(stage, pretext, block.generation)
        .unwrap_or_else(|| ("frame: suspect on invented grounds", invent(stage, block.generation)));
    let hops_left = *[0, 2, u8::MAX].choose(&mut stage.rng).expect("there are choices");
    (deed, Suspect { signer, ticket: stage.ticket_of(&signer), block, grounds, hops_left })
}

fn misquote(stage: &mut Stage, pretext: Pretext, generation: u32) -> Option<(Deed, Grounds)> {
    let (mut page, mut secret) = {
        let lore = stage.coven.lore();
        let fits =
            |page: &&TagPage| (page.id.generation == generation) != (pretext == Pretext::OtherPage);
        let page = lore.pages.values().find(fits)?.clone();
        let key = lore
            .keys
            .iter()
            .find(|key| (key.chain, key.index) == (page.id.chain, page.id.index))?;
        (page, key.secret)
    };
    let deed = match pretext {
        Pretext::None => "frame: suspect that passes under its grounds",
        Pretext::AlteredKey => {
            stage.flip_a_bit(&mut secret);
            "frame: suspect with an altered key"
        }
        Pretext::AlteredPage => {
            page.masked.iter_mut().for_each(|tag| tag.0 = stage.rng.random());
            "frame: suspect with altered tags"
        }
        Pretext::OtherPage => "frame: suspect with another generation's tags",
        Pretext::Invented => return None,
    };
    Some((deed, Grounds { page, secret: Disclosed::Key(secret) }))
}

fn invent(stage: &mut Stage, generation: u32) -> Grounds {
    let Stage { manifest, identity, rng, .. } = stage;
    let key = Chain::new(manifest, 0, 1, rng).key(1);
    let zeros = vec![0; manifest.layout().padded_len(generation)];
    let page = TagPage::issue(manifest, identity, &key.expand(manifest), generation, &zeros);
    Grounds { page: page.signed().clone(), secret: Disclosed::Key(key.release().secret) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Note;
    use crate::fixture::Launch;

    #[test]
    fn no_pretext_condemns_a_good_block() {
        let mut launch = Launch::new(256);
        let (mut stage, key, manifest) = (launch.stage(), launch.chain.key(1), &launch.manifest);
        let signer = stage.identity.id();
        stage.coven.share(Note::Key(key.release()));
        for generation in [0, 1] {
            let block = stage.good_block(generation);
            stage.coven.share(Note::Block(signer, block));
            let (mac, bytes) = (key.expand(manifest), stage.patch.generation(generation));
            let page = TagPage::issue(manifest, &launch.origin, &mac, generation, bytes);
            stage.coven.share(Note::Page(Box::new(page.signed().clone())));
        }
        let deeds = Pretext::ALL.map(|pretext| {
            let block = stage.good_block(0);
            let (deed, Suspect { block, grounds, .. }) = make(&mut stage, pretext, signer, block);
            let header = stage.header(&signer, &block).unwrap();
            assert!(!grounds.condemn(manifest, &header, &block.payload), "{deed}");
            deed
        });
        assert_eq!(BTreeSet::from(deeds).len(), Pretext::ALL.len());
    }
}
