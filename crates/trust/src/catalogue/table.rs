//! One direction of a release's numbering.

/// Stands for an object that a release does not list.
pub(super) const ABSENT: u32 = u32::MAX;

/// What each index stands for. Those beyond its end are absent.
#[derive(Clone, Debug)]
pub(super) enum Table {
    Dense(Vec<u32>),
    /// The first index and the first value of each stretch whose values count upwards, or are all absent. The last is absent.
    Runs(Vec<(u32, u32)>),
}

impl Table {
    /// So many indices that stand for themselves.
    pub(super) fn identity(len: u32) -> Self {
        Self::Runs(vec![(0, 0), (len, ABSENT)])
    }

    pub(super) fn get(&self, at: u32) -> Option<u32> {
        let (value, steps) = match self {
            Self::Dense(values) => (*values.get(at as usize)?, 0),
            Self::Runs(runs) => {
                let (start, first) = runs[runs.partition_point(|it| it.0 <= at).checked_sub(1)?];
                (first, at - start)
            }
        };
        (value != ABSENT).then(|| value + steps)
    }

    /// The same as runs, if those take less memory. They take longer to search.
    pub(super) fn compacted(&self) -> Self {
        let Self::Dense(values) = self else { return self.clone() };
        let (mut runs, mut expected) = (Vec::new(), ABSENT);
        for (at, &value) in (0..).zip(values.iter().chain([&ABSENT])) {
            runs.extend((value != expected).then_some((at, value)));
            expected = value.saturating_add(1);
        }
        runs.shrink_to_fit();
        if runs.len() * 2 < values.len() { Self::Runs(runs) } else { self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::fixture::rng;

    #[test]
    fn a_compacted_table_gives_the_same_answers() {
        let mut rng = rng(0);
        for stretches in (0..200).map(|it| it % 8) {
            let mut values = Vec::new();
            for _ in 0..stretches {
                let (first, len) = (rng.random_range(0..30), rng.random_range(0..20));
                let is_absent = rng.random_ratio(1, 3);
                values.extend((first..first + len).map(|it| if is_absent { ABSENT } else { it }));
            }
            let dense = Table::Dense(values);
            let compacted = dense.compacted();
            assert!((0..200).chain([u32::MAX]).all(|at| compacted.get(at) == dense.get(at)));
        }
        assert_eq!([0, 2, 3].map(|at| Table::identity(3).get(at)), [Some(0), Some(2), None]);
        assert_eq!(Table::identity(0).get(0), None);
    }
}
