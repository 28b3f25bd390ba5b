//! Sets of instants, in which the promises' conditions are stated.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Microseconds of true time from release. Origins may start before it.
pub(crate) type Time = i64;

/// Later than any run, yet safe to add to.
pub(crate) const NEVER: Time = Time::MAX / 4;

/// Earlier than any run, yet safe to subtract from.
pub(crate) const DAWN: Time = -NEVER;

pub(crate) const SECOND: Time = 1_000_000;

/// Converts a time of the records' clock.
pub(crate) fn since(release_us: u64, t_us: u64) -> Time {
    t_us.min(NEVER as u64) as Time - release_us as Time
}

pub(crate) fn seconds(time: Time) -> f64 {
    time as f64 / 1e6
}

/// From one instant up to, but not including, another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Span {
    pub(crate) from: Time,
    pub(crate) until: Time,
}

impl Span {
    pub(crate) fn new(from: Time, until: Time) -> Self {
        Self { from, until }
    }

    pub(crate) fn len(self) -> Time {
        self.until - self.from
    }

    pub(crate) fn contains(self, time: Time) -> bool {
        (self.from..self.until).contains(&time)
    }
}

/// Spans in order, none empty and no two touching. Most have one, and then allocate nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Spans(SmallVec<[Span; 1]>);

impl Spans {
    pub(crate) fn iter(&self) -> impl Iterator<Item = Span> + '_ {
        self.0.iter().copied()
    }

    /// The parts that lie inside `window`.
    pub(crate) fn within(&self, window: Span) -> impl Iterator<Item = Span> + '_ {
        let first = self.0.partition_point(|span| span.until <= window.from);
        (self.0[first..].iter())
            .map(move |span| Span::new(span.from.max(window.from), span.until.min(window.until)))
            .take_while(|part| part.len() > 0)
    }

    pub(crate) fn and(&self, other: &Self) -> Self {
        Self(self.iter().flat_map(|span| other.within(span)).collect())
    }

    pub(crate) fn or(&self, other: &Self) -> Self {
        match (self.0.is_empty(), other.0.is_empty()) {
            (true, _) => Self(SmallVec::from_slice(&other.0)),
            (_, true) => Self(SmallVec::from_slice(&self.0)),
            _ => self.iter().chain(other.iter()).collect(),
        }
    }

    pub(crate) fn minus(&self, other: &Self) -> Self {
        if self.0.is_empty() {
            return Self::default();
        }
        let starts = std::iter::once(DAWN).chain(other.iter().map(|span| span.until));
        let ends = other.iter().map(|span| span.from).chain([NEVER]);
        self.and(&starts.zip(ends).map(|(from, until)| Span::new(from, until)).collect())
    }

    /// What is left of each span after its first `wait`.
    pub(crate) fn after(&self, wait: Time) -> Self {
        self.iter().map(|span| Span::new(span.from + wait, span.until)).collect()
    }

    pub(crate) fn contains(&self, time: Time) -> bool {
        self.lasts_from(time) > time
    }

    /// When the first span begins, or [`NEVER`].
    pub(crate) fn start(&self) -> Time {
        self.0.first().map_or(NEVER, |span| span.from)
    }

    /// When the span that holds `time` ends; `time` itself if none does.
    pub(crate) fn lasts_from(&self, time: Time) -> Time {
        let next = self.within(Span::new(time, NEVER)).next();
        next.filter(|span| span.from == time).map_or(time, |span| span.until)
    }

    /// An empty span if there is none.
    pub(crate) fn longest(&self) -> Span {
        self.iter().max_by_key(|span| span.len()).unwrap_or(Span::new(0, 0))
    }

    /// When the spans have added up to `total`, or [`NEVER`].
    pub(crate) fn when_total_is(&self, mut total: Time) -> Time {
        let reached = self.iter().find_map(|span| {
            total -= span.len();
            (total <= 0).then_some(span.until + total)
        });
        reached.unwrap_or(NEVER)
    }

    /// How much of `window` is covered.
    pub(crate) fn total_within(&self, window: Span) -> Time {
        self.within(window).map(Span::len).sum()
    }
}

impl From<Span> for Spans {
    fn from(span: Span) -> Self {
        Self::from_iter([span])
    }
}

/// The union of spans given in any order.
impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut spans: SmallVec<[Span; 1]> =
            spans.into_iter().filter(|span| span.len() > 0).collect();
        spans.sort_unstable();
        spans.dedup_by(|next, kept| {
            let touches = next.from <= kept.until;
            if touches {
                kept.until = kept.until.max(next.until);
            }
            touches
        });
        spans.shrink_to_fit();
        Self(spans)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(pairs: &[(Time, Time)]) -> Vec<Span> {
        pairs.iter().map(|&(from, until)| Span::new(from, until)).collect()
    }

    fn spans(pairs: &[(Time, Time)]) -> Spans {
        list(pairs).into_iter().collect()
    }

    #[test]
    fn set_operations_agree_with_single_instants() {
        let (a, b) = (spans(&[(8, 12), (0, 3), (2, 5), (5, 6), (7, 7)]), spans(&[(1, 2), (4, 9)]));
        assert_eq!(a.0[..], list(&[(0, 6), (8, 12)]));
        let holds = |spans: &Spans, time| spans.iter().any(|span| span.contains(time));
        for time in -1..14 {
            assert_eq!(holds(&a.and(&b), time), holds(&a, time) && holds(&b, time));
            assert_eq!(holds(&a.minus(&b), time), holds(&a, time) && !holds(&b, time));
        }
        assert_eq!((a.lasts_from(3), a.lasts_from(7)), (6, 7));
        assert_eq!([2, 6, 7, 11].map(|total| a.when_total_is(total)), [2, 6, 9, NEVER]);
        assert_eq!(a.total_within(Span::new(5, 10)), 3);
    }
}
