//! What an origin makes of its neighbours' votes.
//!
//! A vote is the least that a neighbour's clock is ahead of the origin's, in milliseconds. Nobody's
//! counts for more than one, since origins and seeders can share a wrong source of time.

/// An origin's own clock counts as this many neighbours', so that one alone cannot dispute it.
const OWN_VOTES: usize = 2;

/// Where the neighbours put the true time, counted from the origin's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// This near, which is at most the allowed skew. Without it, an error of the origin's that is
    /// itself allowed would come out of its players' allowance.
    Near(i64),
    /// Further off than that.
    Far(i64),
    /// The same, but others outvote it too, with a third time. A stamp has room for only two.
    Split(i64),
}

/// Each side is weighed against the origin's backers alone. Otherwise an origin that nobody agrees
/// with would be borne out by those ahead of it and those behind it cancelling each other.
pub(super) fn tally(mut votes: Vec<i64>, skew: i64) -> Verdict {
    votes.sort_unstable();
    let within = |reach: i64| {
        votes.partition_point(|&vote| vote < -reach)..votes.partition_point(|&vote| vote <= reach)
    };
    let backers = within(skew);
    let (behind, ahead) = (&votes[..backers.start], &votes[backers.end..]);
    let side = std::cmp::max_by_key(behind, ahead, |side| side.len());
    if side.len() >= backers.len() + OWN_VOTES {
        let lead = median(side);
        let others = behind.iter().chain(ahead).filter(|&&vote| (vote - lead).abs() > 2 * skew);
        let others: Vec<i64> = others.copied().collect();
        let agree = |group: &[i64]| group[group.len() - 1] - group[0] <= 2 * skew;
        let is_split = others.windows(backers.len() + OWN_VOTES).any(agree);
        return if is_split { Verdict::Split(lead) } else { Verdict::Far(lead) };
    }
    // Those that we would refuse do not speak for themselves, unless nobody else can. Then they
    // get the benefit of the doubt, since two right clocks can be twice the skew apart.
    let witnesses = if backers.is_empty() { within(2 * skew) } else { backers };
    Verdict::Near(median(&votes[witnesses]).clamp(-skew, skew))
}

/// Of two middle votes and all between them, the nearest to the origin's time.
fn median(sorted: &[i64]) -> i64 {
    match sorted.len() {
        0 => 0,
        count => 0.clamp(sorted[(count - 1) / 2], sorted[count / 2]),
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{Far, Near, Split};
    use super::*;

    #[test]
    fn a_side_that_matches_the_backers_prevails() {
        assert_eq!(tally(vec![], 500), Near(0));
        assert_eq!(tally(vec![5000], 500), Near(0));
        assert_eq!(tally(vec![5000, 5100], 500), Far(5000));
        assert_eq!(tally(vec![5000, 0, 5100], 500), Near(0));
        assert_eq!(tally(vec![5000, -5000], 500), Near(0));
        assert_eq!(tally(vec![-900, 5000, -800, 5000, -700], 500), Split(-800));
    }

    #[test]
    fn a_third_time_counts_only_if_those_who_tell_it_would_prevail_alone() {
        assert_eq!(tally(vec![9000, 9000, 9000, 5000, 5900], 500), Split(9000));
        assert_eq!(tally(vec![9000, 9000, 9000, 5000, 3000], 500), Far(9000));
        assert_eq!(tally(vec![9000, 9000, 9000, 5000, 5000, 0], 500), Far(9000));
    }

    #[test]
    fn clocks_that_could_all_be_right_move_the_time_by_no_more_than_the_skew() {
        assert_eq!(tally(vec![-300, -600, -300, 9000], 500), Near(-300));
        assert_eq!(tally(vec![-900], 500), Near(-500));
        assert_eq!(tally(vec![-900, -900, -900, 0, 0], 500), Near(0));
    }
}
