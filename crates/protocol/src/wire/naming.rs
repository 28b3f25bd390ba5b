//! The places where messages name generations.

use patchswarm_trust::Review;

use super::Message;

impl Message {
    /// Replaces each generation that this names. Lists lose the entries for which `rename` gives `None`. Says whether
    /// the message is still worth having.
    pub fn rename(&mut self, rename: impl Fn(u32) -> Option<u32>) -> bool {
        let one = |generation: &mut u32| rename(*generation).map(|it| *generation = it).is_some();
        match self {
            // An empty one still takes back a `HaveAll`.
            Self::Have(ranks) => {
                ranks.retain_mut(|it| one(&mut it.0));
                true
            }
            Self::Warm(generations)
            | Self::Wanted(generations)
            | Self::GetPages { generations, .. } => {
                generations.retain_mut(one);
                !generations.is_empty()
            }
            Self::Pages(pages) => {
                pages.retain_mut(|it| one(&mut it.id.generation));
                !pages.is_empty()
            }
            Self::Unsent(generation, _) | Self::Shortfall { generation, .. } => one(generation),
            Self::Request(request) => one(&mut request.generation),
            Self::Block(block) => one(&mut block.generation),
            Self::Suspect(it) => {
                one(&mut it.block.generation) && one(&mut it.grounds.page.id.generation)
            }
            Self::Inquiry { sketch, .. } => one(&mut sketch.generation),
            Self::Excerpt(excerpt) => one(&mut excerpt.generation),
            Self::Audit { audit, .. } => one(&mut audit.generation),
            Self::Review { review, .. } => match &mut **review {
                Review::Column(quote) => one(&mut quote.generation),
                Review::Agrees | Review::Chunks(_) => true,
            },
            _ => true,
        }
    }

    /// Whether it keeps the two ends' counts of ranks and requests equal. It must then get through even after one of them
    /// has let its release go.
    pub(crate) fn is_bookkeeping(&self) -> bool {
        matches!(self, Self::Have(_) | Self::Request(_) | Self::Shortfall { .. } | Self::Block(_))
    }
}
