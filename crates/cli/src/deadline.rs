//! Reads the deadline that `publish`, `release` and `amend` sign.

use std::time::SystemTime;

use patchswarm_trust::Deadline;

const FORMS: &str =
    "give a time in UTC, such as 2030-06-01T17:00:00Z, or a time from now, such as 2h";

/// A new deadline, or the end of one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Amended(pub(crate) Option<Deadline>);

pub(crate) fn parse(text: &str) -> Result<Deadline, &'static str> {
    parse_at(SystemTime::now(), text)
}

pub(crate) fn parse_amended(text: &str) -> Result<Amended, &'static str> {
    (text != "none").then(|| parse(text)).transpose().map(Amended)
}

fn parse_at(now: SystemTime, text: &str) -> Result<Deadline, &'static str> {
    let from_now = || now.checked_add(humantime::parse_duration(text).ok()?);
    let due = humantime::parse_rfc3339(text).ok().or_else(from_now).ok_or(FORMS)?;
    if due <= now {
        return Err("that time has passed");
    }
    let in_ms = |time: SystemTime| {
        let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        u64::try_from(since.as_millis()).map_err(|_| FORMS)
    };
    Ok(Deadline { set_ms: in_ms(now)?, due_ms: in_ms(due)? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_a_future_time_whose_zone_is_beyond_doubt() {
        let now = humantime::parse_rfc3339("2030-06-01T15:00:00Z").unwrap();
        let span_ms = |text| parse_at(now, text).map(|it| it.due_ms - it.set_ms);
        assert_eq!(span_ms("2h"), Ok(7_200_000));
        assert_eq!(span_ms("2030-06-01T17:00:00Z"), Ok(7_200_000));
        assert_eq!(span_ms("2030-06-01T14:00:00Z"), Err("that time has passed"));
        for unclear in
            ["2030-06-01T17:00:00", "2030-06-01T17:00:00+02:00", "17:00", "2", "999999999y"]
        {
            assert_eq!(span_ms(unclear), Err(FORMS), "{unclear}");
        }
    }
}
