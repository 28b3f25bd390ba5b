//! An update's one progress figure: as `state` events, and on the screen's bar.

use std::time::Duration;

use indicatif::{HumanBytes, HumanDuration};
use patchswarm_runtime::Controls;
use patchswarm_update::{Activity, Gauge, Report, State};

use crate::screen::Screen;

#[derive(Default)]
pub(crate) struct UpdateBar {
    gauge: Gauge,
    shown: Option<State>,
    /// All is fetched, so nothing is left to show until another release is taken up.
    is_resting: bool,
}

impl UpdateBar {
    /// Shows the state to which this report leads.
    pub(crate) fn show(&mut self, screen: &mut Screen, report: &Report, controls: &Controls) {
        self.gauge.observe(report, controls);
        self.is_resting &= !matches!(report, Report::Release { .. });
        self.is_resting |= matches!(report, Report::Fetched { .. });
        let state = self.gauge.state(controls.is_paused());
        if !self.is_resting && self.shown.as_ref() != Some(&state) {
            screen.show_json(&state);
            self.shown = Some(state.clone());
        }
        match self.is_resting || state.state == Activity::Ready {
            true => screen.end_bar(),
            false => screen.show_fraction(state.fraction, doing(&state)),
        }
    }
}

fn doing(state: &State) -> String {
    let doing = match state.state {
        Activity::Downloading => format!("downloading at {}/s", HumanBytes(state.bytes_per_s)),
        Activity::Installing => "installing".into(),
        Activity::Waiting => "waiting".into(),
        Activity::Paused => "paused".into(),
        _ => "checking the files".into(),
    };
    let left =
        state.seconds_left.map(|it| format!(", {} left", HumanDuration(Duration::from_secs(it))));
    doing + &left.unwrap_or_default()
}
