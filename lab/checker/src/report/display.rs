//! The report in a few lines, for a terminal.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use patchswarm_scenario::timeline::Machine;

use super::{Excuses, Proofs, Report, Withdrawal};

/// The JSON report has the rest.
const VIOLATIONS_SHOWN: usize = 10;

/// A share of the run. A disk that keeps up is waited for in a twentieth or so.
const DISK_WAIT_NOTED: f64 = 0.1;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}, seed {}, {:.1} s", self.scenario, self.seed, self.end_s)?;
        self.slower_note().iter().try_for_each(|note| writeln!(f, "  note       {note}"))?;
        self.write_players(f)?;
        self.write_attacks(f)?;
        self.write_costs(f)?;
        self.write_fleet(f)?;
        self.write_disk(f)?;
        for violation in self.violations.iter().take(VIOLATIONS_SHOWN) {
            writeln!(f, "  BROKEN {violation}")?;
        }
        if self.violations.len() > VIOLATIONS_SHOWN {
            let mut peers = BTreeMap::<_, usize>::new();
            self.violations.iter().for_each(|it| *peers.entry(it.promise).or_default() += 1);
            peers
                .iter()
                .try_for_each(|(it, count)| writeln!(f, "  BROKEN {it} by {count} peers in all"))?;
        }
        match self.violations.len() {
            0 => write!(f, "{}", self.excused()),
            count => write!(f, "Promises were broken; violations: {count}."),
        }
    }
}

impl Report {
    /// What a reader must know of a run with `--slower`.
    pub(crate) fn slower_note(&self) -> Option<String> {
        let factor = self.machines.first()?.slower?;
        Some(format!(
            "The clock ran {factor} times slower than real time, so cores and disks seemed that much faster"
        ))
    }

    fn write_players(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { players_saved, players_scored, wait_p50_s, wait_p99_s, score_p99, .. } = self;
        writeln!(
            f,
            "  players    {players_saved} of {players_scored} saved; wait p50 {wait_p50_s:.1} s, \
             mean {:.1} s, p99 {wait_p99_s:.1} s; score {score_p99:.3}",
            self.wait_mean_s
        )?;
        writeln!(
            f,
            "  sharing    equal sharing would score {:.3}; {:.0}% of blocks came from players",
            self.equal_sharing_score,
            100.0 * self.players_share
        )?;
        writeln!(f, "  bill       {}", self.bill)?;
        let turns = self.channel.iter().flat_map(|it| &it.turns);
        turns.into_iter().try_for_each(|turn| writeln!(f, "  hotfix     {turn}"))?;
        if let Some(late) = self.after_warm_up {
            let (wait, studio) = (late.wait_s, 100.0 * late.studio_share);
            writeln!(
                f,
                "  warmed up  wait p50 {:.1} s, max {:.1} s; {studio:.1}% came from the studio",
                wait.p50, wait.max
            )?;
        }
        self.bound_jump.iter().try_for_each(|jump| writeln!(f, "  note       {jump}"))?;
        for (name, group) in &self.groups {
            let (wait, bound, score) = (group.wait_s, group.bound_s.max, group.score.p99);
            writeln!(
                f,
                "    {name:<12} wait p50 {:.1} s, max {:.1} s, {:.2} and {:.2} times its line's; \
                 bound {bound:.1} s; score {score:.3}",
                wait.p50, wait.max, group.wait_over_line.p50, group.wait_over_line.max
            )?;
        }
        Ok(())
    }

    fn write_attacks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "  bad blocks {} received, {} forwarded",
            self.bad_blocks_received, self.bad_blocks_forwarded
        )?;
        writeln!(
            f,
            "  expelled   {} of {} injectors, in at most {:.2} key intervals; {} honest peers",
            self.injectors_expelled, self.injectors, self.expel_max_intervals, self.honest_expelled
        )?;
        self.proofs.write(f)?;
        if let Withdrawal { peers_heard: peers @ 1.., saves_unaware, commits_unaware, .. } =
            self.withdrawal
        {
            writeln!(
                f,
                "  withdrawn  {peers} peers heard; {saves_unaware} saves and {commits_unaware} commits came before that"
            )?;
        }
        let excuses = self.expulsion_excuses.in_words();
        if !excuses.is_empty() {
            writeln!(f, "  excused    {}", excuses.join(", "))?;
        }
        let banned = self.link_faults.iter().map(|(fault, bans)| {
            format!("{fault} {} ({} honest)", bans.honest + bans.attackers, bans.honest)
        });
        if !self.link_faults.is_empty() {
            writeln!(f, "  links cut  {}", banned.collect::<Vec<_>>().join(", "))?;
        }
        Ok(())
    }

    fn write_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "  blocks     {:.1}% by the MAC, {:.1}% recoded early, {} redundant; overhead {:.2}%",
            100.0 * self.mac_gate_share,
            100.0 * self.partial_recode_share,
            self.blocks.redundant,
            100.0 * self.overhead
        )?;
        for (group, charged) in self.charged.iter().filter(|(_, it)| it.behind_max_s > 0.0) {
            writeln!(
                f,
                "  starved    {group} was behind for up to {:.2} s on end",
                charged.behind_max_s
            )?;
        }
        if let Some(it) = self.origin_traffic {
            let [sent, received] =
                [it.sent_bytes, it.received_bytes].map(|bytes| bytes as f64 / 1e6);
            writeln!(
                f,
                "  origins    {} handshakes, {} calls through NATs; {sent:.1} MB sent and {received:.1} received, besides blocks",
                it.handshakes, it.nat_calls
            )?;
        }
        if self.mirror_bytes > 0 {
            let (percent, mb) = (100.0 * self.mirror_share, self.mirror_bytes as f64 / 1e6);
            writeln!(f, "  mirrors    {percent:.2}% of what players received; {mb:.1} MB in all")?;
        }
        if let (Some(rss), Some(cpu)) = (self.peak_rss_mib, self.cpu_s_per_gb) {
            writeln!(f, "  cost       {rss:.0} MiB a player at most, {cpu:.1} CPU-s/GB")?;
        }
        self.processor.iter().try_for_each(|it| writeln!(f, "  processor  {it}"))
    }

    fn write_disk(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let waits = self.machines.iter().filter_map(|machine| machine.disk_wait_s);
        let waited = waits.fold(0.0, f64::max);
        if waited <= DISK_WAIT_NOTED * self.end_s {
            return Ok(());
        }
        writeln!(
            f,
            "  disk       something waited for it in {waited:.0} s of the run; all peers share it, \
             so it may have set the score (see TMPDIR in lab/README.md)"
        )
    }

    fn write_fleet(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let machines = &self.machines;
        if machines.len() < 2 {
            return Ok(());
        }
        let most =
            |share: fn(&Machine) -> f64| 100.0 * machines.iter().map(share).fold(0.0, f64::max);
        writeln!(
            f,
            "  machines   {}; the busiest used {:.0}% of its CPU, the worst second {:.0}%; \
             its host took up to {:.0}%; times within {:.1} ms",
            machines.len(),
            most(|machine| machine.cpu_mean),
            most(|machine| machine.cpu_peak),
            most(|machine| machine.stolen_mean),
            1e3 * self.time_error_s
        )?;
        let outages = || machines.iter().flat_map(|machine| &machine.outages);
        let steps: usize = machines.iter().map(|machine| machine.clock_steps.len()).sum();
        if outages().count() + steps > 0 {
            let saves: usize = outages().map(|outage| outage.saves_before).sum();
            let count = outages().count();
            writeln!(
                f,
                "  suffered   {count} power cuts, over {saves} saved files; {steps} clock steps"
            )?;
        }
        Ok(())
    }
}

impl Proofs {
    fn write(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if *self == Self::default() {
            return Ok(());
        }
        write!(
            f,
            "  proofs     {} calls and {} questions; players waited up to {:.2} intervals, sources {:.2}",
            self.calls,
            self.questions,
            self.player_wait_max_intervals,
            self.source_wait_max_intervals
        )?;
        if self.extension_max_intervals > 0.0 {
            write!(f, "; deadlines extended by up to {:.2}", self.extension_max_intervals)?;
        }
        if self.lapses + self.last_copy_erased > 0 {
            write!(f, "; {} lapsed, {} lost their last copy", self.lapses, self.last_copy_erased)?;
        }
        writeln!(f)
    }
}

impl Excuses {
    fn in_words(&self) -> Vec<String> {
        let counts = [
            (self.dropped_unchecked, "dropped unchecked"),
            (self.block_rotted, "block rotted"),
            (self.not_served, "object not served"),
            (self.witness_died, "witness died"),
            (self.witness_finished, "witness finished"),
            (self.witness_halted, "witness halted"),
            (self.no_key, "no key"),
            (self.holder_rotted, "holder rotted"),
            (self.injector_left, "injector left"),
            (self.run_ended, "run ended"),
            (self.no_findable_path.len() as u64, "pairs with no findable path"),
            (self.flooded.len() as u64, "pairs behind a flood"),
            (self.many_culprits.len() as u64, "pairs with many culprits"),
            (self.after_a_lapse.len() as u64, "pairs after a lapse"),
        ];
        let used = counts.into_iter().filter(|&(count, _)| count > 0);
        used.map(|(count, excuse)| format!("{excuse} {count}")).collect()
    }
}
