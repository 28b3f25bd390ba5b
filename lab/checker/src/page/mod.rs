//! A report as one HTML file, which needs nothing else and does not grow with the swarm.

mod charts;
mod verdicts;

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::Report;
use crate::report::{Moments, TimeSpent, Waits};
pub use verdicts::Verdicts;

/// The JSON report has the rest.
const PROBLEMS_SHOWN: usize = 20;
const GROUPS_SHOWN: usize = 12;

/// What the page shows. Parts that are empty are left out.
#[derive(Clone, Debug, Default)]
pub struct Page {
    /// What was launched.
    pub title: String,
    /// How, and so how far the page can be trusted.
    pub method: String,
    /// Headline figures, each with its label.
    pub figures: Vec<(&'static str, String)>,
    /// The waits of each group.
    pub groups: BTreeMap<String, Waits>,
    /// Where the time went.
    pub time_spent: Option<TimeSpent>,
    /// The median wait of each group that has one, over the time that its line would take.
    pub waits_over_line: BTreeMap<String, f64>,
    /// What happened when.
    pub moments: Moments,
    /// Each promise's verdict.
    pub verdicts: Verdicts,
    /// Violations in words, earliest first.
    pub problems: Vec<String>,
}

/// Text from a scenario or a record, made safe for HTML.
struct Escaped<'a>(&'a str);

impl Page {
    /// The page of a launch that the checker has judged.
    pub fn of(report: &Report, method: &str) -> Self {
        let mut figures = vec![
            ("players saved", format!("{} of {}", report.players_saved, report.players_scored)),
            ("wait p50, p99", format!("{:.1} s, {:.1} s", report.wait_p50_s, report.wait_p99_s)),
            ("mean wait", format!("{:.1} s", report.wait_mean_s)),
            ("p99 of wait over bound", format!("{:.3}", report.score_p99)),
            ("the same under equal sharing", format!("{:.3}", report.equal_sharing_score)),
            ("blocks from players", format!("{:.0}%", 100.0 * report.players_share)),
            ("the studio's bill", format!("{:.1}%", 100.0 * report.studio_bill)),
            ("overhead", format!("{:.1}%", 100.0 * report.overhead)),
            ("bad blocks forwarded", report.bad_blocks_forwarded.to_string()),
        ];
        if report.injectors > 0 {
            let expelled = format!("{} of {}", report.injectors_expelled, report.injectors);
            figures.push(("injectors expelled in time", expelled));
            figures.push(("key intervals, at worst", format!("{:.2}", report.expel_max_intervals)));
        }
        let groups =
            report.groups.iter().map(|(name, group)| (name.clone(), group.players.clone()));
        let jump = report.bound_jump.as_ref().map(ToString::to_string);
        let notes = report.slower_note().into_iter().chain(jump);
        Self {
            title: format!("{}, seed {}", report.scenario, report.seed),
            method: notes.fold(method.into(), |text, note| format!("{text} {note}.")),
            figures,
            groups: groups.collect(),
            time_spent: report.time_spent.clone(),
            waits_over_line: (report.groups.iter())
                .map(|(name, group)| (name.clone(), group.wait_over_line.p50))
                .filter(|(_, times)| times.is_finite())
                .collect(),
            moments: report.moments.clone(),
            verdicts: Verdicts::of(report),
            problems: report.violations.iter().map(ToString::to_string).collect(),
        }
    }

    /// Writes `NAME.html` beside `NAME.json`, and returns its path.
    pub fn write_beside(&self, json: &Path) -> io::Result<PathBuf> {
        let path = match json.extension() {
            Some(extension) if extension == "json" => json.with_extension("html"),
            _ => json.with_added_extension("html"),
        };
        match fs::write(&path, self.to_string()) {
            Ok(()) => Ok(path),
            Err(error) => {
                Err(io::Error::other(format!("cannot write {}: {error}", path.display())))
            }
        }
    }

    fn write_problems(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "<ul class=problems>")?;
        for problem in self.problems.iter().take(PROBLEMS_SHOWN) {
            writeln!(f, "<li>{}", Escaped(problem))?;
        }
        if let Some(rest @ 1..) = self.problems.len().checked_sub(PROBLEMS_SHOWN) {
            writeln!(f, "<li>and {rest} more, in the JSON report")?;
        }
        writeln!(f, "</ul>")
    }

    fn write_waits(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "<h2>Waits against the bound</h2>")?;
        writeln!(f, "<p>The share of players who had saved this long after arriving (solid), and")?;
        writeln!(f, "the bandwidth bound (dashed).</p><div class=groups>")?;
        for (name, waits) in self.groups.iter().take(GROUPS_SHOWN) {
            let (saved, all) = (waits.wait_ms.iter().flatten().count(), waits.wait_ms.len());
            write!(f, "<figure><figcaption>{}: {saved} of {all} saved", Escaped(name))?;
            if let Some(times) = self.waits_over_line.get(name) {
                write!(f, "; the median in {times:.2} times its line's time")?;
            }
            writeln!(f, "</figcaption>")?;
            charts::waits(f, waits)?;
            writeln!(f, "</figure>")?;
        }
        if let Some(rest @ 1..) = self.groups.len().checked_sub(GROUPS_SHOWN) {
            writeln!(f, "<p>and {rest} more groups, in the JSON report</p>")?;
        }
        writeln!(f, "</div>")
    }
}

impl fmt::Display for Page {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let (title, style) = (Escaped(&self.title), include_str!("page.css"));
        writeln!(f, "<!doctype html><html lang=en><meta charset=utf-8>")?;
        writeln!(f, "<meta name=viewport content='width=device-width'>")?;
        writeln!(f, "<title>{title}</title><style>\n{style}</style>")?;
        writeln!(f, "<h1>{title}</h1><p>{}</p>", Escaped(&self.method))?;
        self.verdicts.write_headline(f)?;
        if !self.problems.is_empty() {
            self.write_problems(f)?;
        }
        writeln!(f, "<dl>")?;
        for (label, figure) in &self.figures {
            writeln!(f, "<div><dt>{label}<dd>{}</div>", Escaped(figure))?;
        }
        writeln!(f, "</dl>")?;
        if !self.groups.is_empty() {
            self.write_waits(f)?;
        }
        if let Some(time_spent) = &self.time_spent {
            let tables = time_spent.to_string();
            writeln!(f, "<h2>Where the time went</h2><pre>\n{}</pre>", Escaped(&tables))?;
        }
        if !self.moments.0.is_empty() {
            writeln!(f, "<h2>Timeline</h2><p>From release. Each row has its own scale. Arrivals,")?;
            writeln!(f, "turns and peers' faults are shown as they were planned.</p>")?;
            charts::timeline(f, &self.moments)?;
        }
        writeln!(f, "<h2>Promises</h2>")?;
        self.verdicts.write_table(f)
    }
}

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        f.write_str(&self.0.replace('&', "&amp;").replace('<', "&lt;"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Promise, Violation};

    #[test]
    fn a_large_and_badly_broken_launch_makes_a_small_page_that_says_so() {
        let violation = |index: u32| Violation {
            promise: Promise::Finishes,
            peer: "<script>".into(),
            time_s: index.into(),
            what: "never saved the patch".into(),
            count: 1,
        };
        let report = Report { violations: (0..5000).map(violation).collect(), ..Report::default() };
        let mut page = Page::of(&report, "");
        let times = || (0..10_000).map(|index| (index % 2 == 0).then_some(index * 7));
        let waits = Waits { wait_ms: times().collect(), bound_ms: times().collect() };
        page.groups.insert("cable".into(), waits);
        page.moments.add_saves((0..10_000).map(f64::from));

        let html = page.to_string();
        assert!(html.len() < 30_000, "{} bytes", html.len());
        for wanted in ["Broken: 5a", "5000 of 10000 saved", "4980 more", "&lt;script"] {
            assert!(html.contains(wanted), "{wanted}");
        }
        assert!(!html.contains("<script") && !html.contains("NaN"));
    }
}
