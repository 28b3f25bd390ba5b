//! Spreads the checker's work over the cores.

use rayon::prelude::*;

/// Keeps the order of `items`. Launches that are judged side by side in a pool each keep to their
/// own thread.
pub(crate) fn map<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
    match rayon::current_thread_index() {
        Some(_) => items.iter().map(work).collect(),
        None => items.par_iter().map(work).collect(),
    }
}
