//! The list of the channels that a server follows.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use patchswarm_runtime::{Bell, Changes, file_name_of};

/// The paths or URLs of the channels to follow. Clones share the list, which may grow while the server runs.
#[derive(Clone, Debug, Default)]
pub struct Channels {
    /// A channel keeps its place. The first is the one that is shown, and that the server's node calls others under.
    places: Arc<Mutex<BTreeMap<usize, PathBuf>>>,
    is_live_first: bool,
    has_grown: Bell,
}

impl Channels {
    /// The file of the channel that most players follow.
    pub const LIVE: &str = "live.channel";

    /// A list whose first place is kept for [`Self::LIVE`], whenever that is added.
    pub fn live_first() -> Self {
        Self { is_live_first: true, ..Self::default() }
    }

    /// Adds all that are new, in one step. A server deletes the releases that none of its channels lists.
    pub fn add(&self, locations: impl IntoIterator<Item = PathBuf>) {
        let mut all = crate::lock(&self.places);
        for location in locations {
            if !all.values().any(|it| *it == location) {
                let is_first = !self.is_live_first || file_name_of(&location) == Self::LIVE;
                let place = match is_first && !all.contains_key(&0) {
                    true => 0,
                    false => all.keys().next_back().map_or(1, |last| last + 1),
                };
                all.insert(place, location);
                self.has_grown.ring();
            }
        }
    }

    pub(crate) fn changes(&self) -> Changes {
        self.has_grown.changes()
    }

    /// In the order of their places.
    pub fn all(&self) -> Vec<PathBuf> {
        crate::lock(&self.places).values().cloned().collect()
    }

    pub(crate) fn places(&self) -> Vec<usize> {
        crate::lock(&self.places).keys().copied().collect()
    }

    pub(crate) fn at(&self, place: usize) -> PathBuf {
        crate::lock(&self.places)[&place].clone()
    }

    pub(crate) fn len(&self) -> usize {
        crate::lock(&self.places).len()
    }
}

impl From<Vec<PathBuf>> for Channels {
    fn from(locations: Vec<PathBuf>) -> Self {
        let places = Mutex::new(locations.into_iter().enumerate().collect());
        Self { places: Arc::new(places), ..Self::default() }
    }
}
