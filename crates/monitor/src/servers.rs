//! A release's origins and mirrors, and whether each works.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use serde::Serialize;

/// Between looks at a mirror that works, and at one that does not. Each look costs one generation.
const LOOK_EVERY: Duration = Duration::from_secs(60);
const RETRY_EVERY: Duration = Duration::from_secs(5);

/// A large prime, so that the looks spread over the whole patch, and come to every generation in turn.
const STRIDE: u64 = 1_000_003;

#[derive(Default)]
pub(crate) struct Servers {
    pub(crate) origins: Vec<Origin>,
    pub(crate) mirrors: Vec<Mirror>,
}

pub(crate) struct Origin {
    pub(crate) address: String,
    silent_since: Option<Instant>,
    was_heard: bool,
}

pub(crate) struct Mirror {
    pub(crate) url: String,
    /// How the last look ended.
    pub(crate) found: Option<Result<(), String>>,
    /// `None` during a look.
    due_at: Option<Instant>,
    /// How many looks have succeeded. A generation that has failed is asked for until it comes.
    passed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum State {
    Up,
    Down,
    Unknown,
}

impl Servers {
    /// Takes the publisher's latest lists, and keeps what is known of those that stay.
    pub(crate) fn set_lists(&mut self, origins: &[String], mirrors: &[String], now: Instant) {
        let new = || Origin { address: String::new(), silent_since: Some(now), was_heard: false };
        self.origins.resize_with(origins.len(), new);
        self.origins.iter_mut().zip(origins).for_each(|(it, to)| it.address.clone_from(to));
        self.mirrors.retain(|it| mirrors.contains(&it.url));
        for url in mirrors.iter().cloned() {
            if self.mirrors.iter().all(|it| it.url != url) {
                self.mirrors.push(Mirror { url, found: None, due_at: Some(now), passed: 0 });
            }
        }
    }

    pub(crate) fn hear(&mut self, places: &BTreeSet<u8>, now: Instant) {
        for (place, origin) in (0..).zip(&mut self.origins) {
            let is_heard = places.contains(&place);
            origin.silent_since = origin.silent_since.or(Some(now)).filter(|_| !is_heard);
            origin.was_heard |= is_heard;
        }
    }
}

impl Origin {
    /// A link may take `patience` to be made, or made again.
    pub(crate) fn state(&self, patience: Duration, now: Instant) -> State {
        match self.silent_since {
            Some(since) if now - since > patience => State::Down,
            _ if self.was_heard => State::Up,
            _ => State::Unknown,
        }
    }
}

impl Mirror {
    pub(crate) fn state(&self) -> State {
        match self.found {
            Some(Ok(())) => State::Up,
            Some(Err(_)) => State::Down,
            None => State::Unknown,
        }
    }

    /// Returns the generation to fetch, if a look is due. The first is the last of the patch, since
    /// an upload that broke off lacks that.
    pub(crate) fn begin_look(&mut self, generations: u32, now: Instant) -> Option<u32> {
        self.due_at.take_if(|at| *at <= now)?;
        let back = (self.passed * STRIDE).checked_rem(generations.into());
        if back.is_none() {
            self.found = Some(Ok(()));
        }
        Some(generations - back? as u32 - 1)
    }

    pub(crate) fn end_look(&mut self, found: Result<(), String>, now: Instant) {
        self.due_at = Some(now + if found.is_ok() { LOOK_EVERY } else { RETRY_EVERY });
        self.passed += u64::from(found.is_ok());
        self.found = Some(found);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn servers(now: Instant) -> Servers {
        let mut servers = Servers::default();
        servers.set_lists(&["a:1".into()], &["http://a/".into()], now);
        servers
    }

    #[test]
    fn an_origin_is_down_only_once_it_has_had_time_to_link() {
        let (start, patience) = (Instant::now(), Duration::from_secs(10));
        let mut servers = servers(start);
        let states =
            |it: &Servers| [1, 2].map(|n| it.origins[0].state(patience, start + patience * n));
        assert_eq!(states(&servers), [State::Unknown, State::Down]);
        servers.hear(&[0].into(), start);
        assert_eq!(states(&servers), [State::Up, State::Up]);
        servers.hear(&[].into(), start);
        assert_eq!(states(&servers), [State::Up, State::Down]);
    }

    #[test]
    fn looks_come_to_every_generation_and_stay_with_one_that_fails() {
        let mut now = Instant::now();
        let mirror = &mut servers(now).mirrors[0];
        let mut look = |found| {
            let generation = mirror.begin_look(7, now).unwrap();
            assert_eq!(mirror.begin_look(7, now), None);
            mirror.end_look(found, now);
            now += LOOK_EVERY;
            generation
        };
        assert_eq!([look(Err("404".into())), look(Err("404".into()))], [6, 6]);
        assert!(BTreeSet::from_iter((0..7).map(|_| look(Ok(())))).into_iter().eq(0..7));
    }
}
