//! What the releases of one game share, so that one peer can trade them all.

use std::sync::Arc;

use super::{Body, Generations, Manifest};
use crate::domain::Derive;
use crate::{Layout, LayoutError, Object, PatchId};

/// How signatures and masks name a generation: by its number in a plain patch, and else by its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Subject {
    Generation(u32),
    Object(Object),
}

impl Subject {
    pub(crate) fn bytes(self) -> Vec<u8> {
        match self {
            Self::Generation(generation) => generation.to_le_bytes().into(),
            Self::Object(object) => {
                let lens = [object.len, object.block_len() as u32].map(u32::to_le_bytes);
                [&object.hash.0, lens.as_flattened()].concat()
            }
        }
    }
}

impl Manifest {
    /// Keys, pages, stamps and logs are signed for this. It is the same for all releases of a game that have
    /// the same origins' keys and terms of trade. Any other patch has a swarm of its own, with its own id.
    pub fn swarm(&self) -> PatchId {
        self.signed.game_swarm.unwrap_or(self.id())
    }

    /// Whether this is a release of objects that names its game, and so may share its swarm.
    pub fn has_game_swarm(&self) -> bool {
        self.signed.game_swarm.is_some()
    }

    /// What blocks are signed for. A proof thus outlasts a change of terms.
    pub(crate) fn scope_of_blocks(&self) -> PatchId {
        let game = self.signed.body.terms.game.as_ref().filter(|_| self.has_game_swarm());
        game.map_or(self.id(), |it| PatchId(it.id().0))
    }

    /// The object that a proof against a block of this generation carries.
    pub(crate) fn signed_object(&self, generation: u32) -> Option<Object> {
        self.object(generation).filter(|_| self.has_game_swarm())
    }

    pub(crate) fn subject(&self, generation: u32) -> Subject {
        self.signed_object(generation).map_or(Subject::Generation(generation), Subject::Object)
    }

    /// For a catalogue: the same release, with these for its generations.
    pub(crate) fn with_objects(&self, objects: &[Object]) -> Result<Self, LayoutError> {
        let layout = Layout::of_objects(objects, self.layout().block_len())?;
        let values = objects.iter().map(|it| it.hash).collect();
        Ok(Self { catalogued: Some(Arc::new(Generations { layout, values })), ..self.clone() })
    }

    pub(crate) fn with_objects_of(&self, catalogue: &Self) -> Self {
        Self { catalogued: catalogue.catalogued.clone(), ..self.clone() }
    }
}

pub(super) fn id_of(body: &Body) -> Option<PatchId> {
    let terms = &body.terms;
    let origins = Vec::from_iter(terms.origins.iter().map(|it| &it.key).chain(&body.spare_origins));
    let trade = (terms.admission, terms.open, terms.key_interval, terms.max_skew, body.block_len);
    let fields = postcard::to_stdvec(&(terms.game.as_ref()?.id(), origins, trade));
    Some(PatchId(Derive::SwarmId.hash(&[&fields.expect("plain data")])))
}
