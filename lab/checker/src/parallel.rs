//! Spreads the checker's work over the cores.

use rayon::prelude::*;

/// Keeps the order of `items`. Launches that are judged side by side in a pool each keep to their
/// own thread.
pub(crate) fn map<I, T, U: Send>(items: I, work: impl Fn(T) -> U + Sync + Send) -> Vec<U>
where
    I: IntoIterator<Item = T> + IntoParallelIterator<Item = T>,
{
    match rayon::current_thread_index() {
        Some(_) => items.into_iter().map(work).collect(),
        None => items.into_par_iter().map(work).collect(),
    }
}
