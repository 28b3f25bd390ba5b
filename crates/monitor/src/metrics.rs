//! The peer's figures in Prometheus's text format. docs/reference.md lists them.

use std::time::Instant;

use patchswarm_protocol::Role;
use patchswarm_runtime::{Status, Totals};
use patchswarm_trust::PatchId;
use prometheus::{Counter, CounterVec, Gauge, GaugeVec, Opts, Registry, Result, TextEncoder};
use serde_json::json;

use crate::board::Board;
use crate::estimate::Estimate;
use crate::health::Health;
use crate::launch::Launch;
use crate::{delivery, problems};

/// Filled anew for each scrape, so that the peer keeps no metrics that nobody reads.
struct Sheet(Registry);

/// The figures of one release, if any has begun, and the problems of them all. Unless a `patch` is asked
/// for, the counters are those of the whole process.
pub(crate) fn render(launch: &Launch, patch: Option<PatchId>, now: Instant) -> Result<String> {
    let board = launch.board(patch);
    let sheet = Sheet(Registry::new_custom(Some("patchswarm".into()), None)?);
    let health = Health::of_process(launch, board, now);
    sheet.flag("healthy", "Whether /health passes.", health.healthy)?;
    sheet.troubles(health)?;
    sheet.totals(
        board
            .filter(|it| Some(it.manifest.id()) == patch)
            .map_or_else(|| launch.totals(), Board::totals),
    )?;
    if let Some(board) = board {
        sheet.peer(board, now)?;
    }
    if let Some((status, _)) = board.and_then(|it| it.status.as_ref()) {
        sheet.holdings(status)?;
    }
    if let Some(swarm) = board.and_then(|it| it.swarm.as_ref()) {
        sheet.swarm(swarm)?;
    }
    if launch.role == Role::Origin {
        sheet.problems(launch, now)?;
        board.map(|it| sheet.players(it)).transpose()?;
        sheet.service(launch, board.map(|it| it.manifest.id()))?;
    }
    TextEncoder::new().encode_to_string(&sheet.0.gather())
}

impl Sheet {
    fn peer(&self, board: &Board, now: Instant) -> Result<()> {
        let role = match board.role {
            Role::Origin => "origin",
            Role::Seeder => "seeder",
            Role::Player => "player",
        };
        let info = Opts::new("info", "Always 1; the labels say what runs.")
            .const_label("role", role)
            .const_label("patch", board.manifest.id().to_string())
            .const_label("version", env!("CARGO_PKG_VERSION"));
        self.add_gauge(info, 1.0)?;
        let uptime = now - board.started_at;
        self.gauge("uptime_seconds", "Time since the start.", uptime.as_secs_f64())?;
        let interval = board.manifest.terms().key_interval;
        self.gauge("key_interval_seconds", "The manifest's.", interval.as_secs_f64())?;
        if let Some(age) = board.key_age_s(now) {
            self.gauge("key_age_seconds", "Since a key came, or an origin disclosed one.", age)?;
        }
        match board.role {
            Role::Origin => {
                let help = "Whether its time servers show that this origin's clock is wrong.";
                self.flag("clock_doubted", help, board.doubts_its_clock())
            }
            Role::Player => {
                self.flag("saved", "Whether the output is verified and synced.", board.saved)
            }
            Role::Seeder => Ok(()),
        }
    }

    fn holdings(&self, status: &Status) -> Result<()> {
        let at = &status.detail;
        for (name, help, value) in [
            ("patch_bytes", "The patch's size.", status.total_bytes),
            ("verified_bytes", "Decoded, and matching the manifest.", at.verified_bytes),
            ("checked_bytes", "In checked blocks that are not decoded yet.", at.checked_bytes),
            ("unchecked_bytes", "In blocks that wait for a verdict.", at.unchecked_bytes),
            ("links", "Neighbours.", at.links.into()),
            ("port_links", "Links on the port, for all releases.", status.port_links as u64),
            ("expelled_peers", "Peers that this one holds a proof against.", at.expelled.into()),
        ] {
            self.gauge(name, help, value as f64)?;
        }
        self.flag("clock_refused", "Whether this peer's clock is refused.", at.refused)
    }

    fn troubles(&self, health: Health) -> Result<()> {
        let help = "The failures and warnings of /health, but for those of any start.";
        let gauges = GaugeVec::new(Opts::new("health_troubles", help), &["name"])?;
        health.troubles().for_each(|name| gauges.with_label_values(&[name]).set(1.0));
        self.0.register(Box::new(gauges))
    }

    fn totals(&self, it: Totals) -> Result<()> {
        for (name, help, value) in [
            ("sent_bytes", "Of all messages, above the transport.", it.sent_bytes),
            ("received_bytes", "Of all messages, above the transport.", it.received_bytes),
            ("blocks_passed", "Received blocks that were good and of use.", it.blocks_passed),
            ("blocks_redundant", "Received blocks that added nothing.", it.blocks_redundant),
            ("blocks_failed", "Received blocks that failed a check.", it.blocks_failed),
            ("links_opened", "Neighbours that were let in.", it.links_opened),
            ("links_cut", "Links that were ended for misconduct.", it.links_cut),
            ("keys_disclosed", "Keys that an origin has made public.", it.keys_disclosed),
            ("generations_damaged", "Generations found rotten on disk.", it.generations_damaged),
        ] {
            let counter = Counter::new(format!("{name}_total"), help)?;
            counter.inc_by(value as f64);
            self.0.register(Box::new(counter))?;
        }
        Ok(())
    }

    fn swarm(&self, swarm: &Estimate) -> Result<()> {
        for (name, what, value) in [
            ("players", "Players online", swarm.players.value),
            ("finished_players", "Players online that have finished", swarm.finished.value),
            ("seeders", "Seeders online", swarm.seeders.value),
            ("refused_peers", "Peers whose clocks are refused", swarm.refused.value),
            ("keyless_peers", "Peers whose keys are overdue", swarm.keyless.value),
            ("stalled_players", "Players that receive nothing", swarm.stalled.value),
            ("download_bytes_per_second", "The rate of all downloads", swarm.bytes_per_s),
        ] {
            let help = format!("{what}: an estimate, from what a sample says of itself.");
            self.gauge(&format!("swarm_{name}"), &help, value as f64)?;
        }
        if let Some(left_s) = swarm.time_left.and_then(|it| it.median_s) {
            let help = "Until half of the unfinished players are done, by their own word.";
            self.gauge("swarm_time_left_seconds", help, left_s as f64)?;
        }
        self.gauge("survey_answers", "Answers to the last survey.", swarm.answers as f64)?;
        self.gauge("survey_one_in", "Peers that each answer stands for.", swarm.one_in.into())
    }

    fn problems(&self, launch: &Launch, now: Instant) -> Result<()> {
        let help = "What the dashboard lists as wrong, in any release.";
        let gauges = GaugeVec::new(Opts::new("launch_problems", help), &["kind"])?;
        for problem in problems::find(launch, now) {
            gauges.with_label_values(&[json!(problem.kind).as_str().unwrap_or_default()]).inc();
        }
        self.0.register(Box::new(gauges))
    }

    fn players(&self, board: &Board) -> Result<()> {
        if let Some(share) = board.history.studio_share() {
            let help =
                "The part of the players' bytes that came from the studio, by their own word.";
            self.gauge("swarm_studio_share", help, share)?;
        }
        let help = "Players that have lately said that they gave up.";
        let gauges = GaugeVec::new(Opts::new("swarm_failed_players", help), &["cause"])?;
        for cause in problems::causes(board) {
            gauges.with_label_values(&[cause.name]).set(cause.players as f64);
        }
        self.0.register(Box::new(gauges))
    }

    fn service(&self, launch: &Launch, patch: Option<PatchId>) -> Result<()> {
        let Some(service) = &launch.service else { return Ok(()) };
        let outcome = delivery::outcome(launch, patch);
        let family = |name: &str, help: &str, labels: &[&str]| {
            let gauges = GaugeVec::new(Opts::new(name, help), labels)?;
            self.0.register(Box::new(gauges.clone())).map(|()| gauges)
        };
        let players = family("launch_players", "Players that have said so.", &["region", "state"])?;
        let help = "The waits of the players that have finished, by their own word.";
        let waits = family("launch_wait_seconds", help, &["region", "percentile"])?;
        let regions = outcome.regions.iter().map(|(name, it)| (name.as_str(), it));
        for (region, it) in regions.chain([("all", &outcome.all)]) {
            players.with_label_values(&[region, "started"]).set(it.started as f64);
            players.with_label_values(&[region, "finished"]).set(it.finished as f64);
            let times = [it.wait_p50_s, it.wait_p90_s, it.wait_p99_s, it.wait_max_s];
            for (percentile, time) in ["50", "90", "99", "100"].into_iter().zip(times) {
                time.inspect(|&time| waits.with_label_values(&[region, percentile]).set(time));
            }
        }
        let seeders = family("fleet_seeders", "Enrolled seeders.", &["region", "state"])?;
        let help = "What the listed seeders send, and could send.";
        let rates = family("fleet_bytes_per_second", help, &["region", "kind"])?;
        for (region, it) in service.fleet.iter().map(|(name, it)| (name.as_str(), it)) {
            for (state, count) in
                [("listed", it.listed), ("unlisted", it.unlisted), ("lost", it.lost)]
            {
                seeders.with_label_values(&[region, state]).set(count as f64);
            }
            rates.with_label_values(&[region, "sent"]).set(it.bytes_per_s as f64);
            rates.with_label_values(&[region, "capacity"]).set(it.capacity as f64);
        }
        let bill =
            family("launch_bill_bytes", "What the studio has sent for the release.", &["source"])?;
        bill.with_label_values(&["origins"]).set(outcome.bill.origin_bytes as f64);
        bill.with_label_values(&["seeders"]).set(outcome.bill.seeder_bytes as f64);
        bill.with_label_values(&["mirrors"]).set(outcome.bill.mirror_bytes as f64);
        let help = "Requests for a ticket at this server, by how each was answered.";
        let tickets = CounterVec::new(Opts::new("ticket_requests_total", help), &["answer"])?;
        for (answer, &count) in &service.tickets {
            tickets.with_label_values(&[answer]).inc_by(count as f64);
        }
        self.0.register(Box::new(tickets))?;
        self.gauge(
            "banned_accounts",
            "Banned accounts and revoked seeders.",
            service.banned as f64,
        )?;
        let least = f64::from(service.least_kbit) * 125.0;
        self.gauge("least_bytes_per_second", "The minimum speed, or 0 for none.", least)?;
        let help = "Enough to hold the minimum speed with no help from a mirror.";
        self.gauge("fleet_seeders_wanted", help, delivery::seeders_wanted(launch) as f64)
    }

    fn flag(&self, name: &str, help: &str, value: bool) -> Result<()> {
        self.gauge(name, help, u8::from(value).into())
    }

    fn gauge(&self, name: &str, help: &str, value: f64) -> Result<()> {
        self.add_gauge(Opts::new(name, help), value)
    }

    fn add_gauge(&self, opts: Opts, value: f64) -> Result<()> {
        let gauge = Gauge::with_opts(opts)?;
        gauge.set(value);
        self.0.register(Box::new(gauge))
    }
}
