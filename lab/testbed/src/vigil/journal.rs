//! The timeline as it grows, so that it outlives the harness.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use patchswarm_scenario::timeline::{ClockStep, Entry, Machine, Outage};
use patchswarm_scenario::{RunFolder, Timeline};
use serde::{Deserialize, Serialize};

use crate::sys;

/// A file of JSON lines, to which any thread may add.
#[derive(Clone)]
pub(crate) struct Journal(Arc<File>);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Line {
    Release { at_us: u64, wall_lead_us: i64, slower: Option<u32> },
    Entry(Entry),
    Alive { at_us: u64, time_error_us: u64 },
    Outage(Outage),
    ClockStep(ClockStep),
}

/// All that a journal says.
pub(crate) struct Past {
    pub(crate) timeline: Timeline,
    pub(crate) machine: Machine,
    /// The wall clock minus the monotonic one, before any step.
    pub(crate) wall_lead_us: i64,
    /// The harness's last sign of life, if it has died since.
    pub(crate) lost_us: Option<u64>,
}

impl Journal {
    pub(crate) fn create(folder: &RunFolder, release_us: u64) -> Result<(Self, Past)> {
        let file = File::options().append(true).create_new(true).open(path(folder))?;
        let (journal, wall_lead_us) = (Self(Arc::new(file)), sys::wall_lead_us());
        journal.add(&Line::Release {
            at_us: release_us,
            wall_lead_us,
            slower: patchswarm_slower::setting(),
        })?;
        Ok((journal, Past::new(release_us, wall_lead_us)))
    }

    pub(crate) fn reopen(folder: &RunFolder) -> Result<(Self, Past)> {
        let path = path(folder);
        let text = fs::read_to_string(&path).with_context(|| {
            format!("cannot read {}; give --resume the --keep of the first start", path.display())
        })?;
        // Only the last line can be torn.
        let whole = &text[..text.rfind('\n').map_or(0, |end| end + 1)];
        let past = Past::read(whole).with_context(|| format!("{} is damaged", path.display()))?;
        ensure!(
            past.machine.slower == patchswarm_slower::setting(),
            "give --resume the --slower of the first start"
        );
        ensure!(
            past.lost_us <= Some(sys::now_us()),
            "the release is yet to come, or the monotonic clock has started again; \
             lab/README.md says how to resume after a reboot"
        );
        let file = File::options().append(true).open(&path)?;
        file.set_len(whole.len() as u64)?;
        Ok((Self(Arc::new(file)), past))
    }

    /// In one write, so that two threads' lines never mingle.
    pub(crate) fn add(&self, line: &Line) -> io::Result<()> {
        (&*self.0).write_all((serde_json::to_string(line)? + "\n").as_bytes())
    }
}

impl Past {
    fn new(release_us: u64, wall_lead_us: i64) -> Self {
        let timeline = Timeline::new(release_us);
        Self { timeline, machine: Machine::default(), wall_lead_us, lost_us: None }
    }

    fn read(text: &str) -> Result<Self> {
        let mut lines = text.lines().map(serde_json::from_str);
        let Some(Ok(Line::Release { at_us: mut last_us, wall_lead_us, slower })) = lines.next()
        else {
            bail!("it does not begin with the release");
        };
        let mut past = Self::new(last_us, wall_lead_us);
        past.machine.slower = slower;
        for line in lines {
            match line? {
                Line::Release { .. } => bail!("it has two releases"),
                Line::Entry(Entry { at_us, peer, event }) => {
                    past.timeline.push(at_us, peer, event);
                    last_us = last_us.max(at_us);
                }
                Line::Alive { at_us, time_error_us } => {
                    past.machine.time_error_us = time_error_us;
                    last_us = last_us.max(at_us);
                }
                Line::Outage(outage) => past.machine.outages.push(outage),
                Line::ClockStep(step) => past.machine.clock_steps.push(step),
            }
        }
        Ok(Self { lost_us: Some(last_us), ..past })
    }
}

fn path(folder: &RunFolder) -> PathBuf {
    folder.root().join("journal.jsonl")
}

#[cfg(test)]
mod tests {
    use patchswarm_scenario::timeline::Event;

    use super::*;

    #[test]
    fn a_torn_journal_is_read_and_continued() {
        let temporary = tempfile::tempdir().unwrap();
        let folder = RunFolder::new(temporary.path());
        let (journal, _) = Journal::create(&folder, 5).unwrap();
        journal.add(&Line::Entry(Entry { at_us: 7, peer: 1, event: Event::Wiped })).unwrap();
        (&*journal.0).write_all(br#"{"alive":{"at_"#).unwrap();

        let (journal, past) = Journal::reopen(&folder).unwrap();
        assert_eq!((past.timeline.entries.len(), past.lost_us), (1, Some(7)));
        journal.add(&Line::Alive { at_us: 9, time_error_us: 2 }).unwrap();
        let (_, past) = Journal::reopen(&folder).unwrap();
        assert_eq!((past.lost_us, past.machine.time_error_us), (Some(9), 2));
    }
}
