//! Reading a scenario, and refusing one that does not say what it means.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use crate::{
    Change, Fault, FaultKind, Group, Hotfix, Line, Link, Nat, Role, Scenario, TIME_SERVERS,
    TimeFault, Withdrawal,
};

/// A fault that repeats more often than this is a typing mistake, and would
/// fill memory when its repeats are expanded.
const REPEATS_MAX: f64 = 100_000.0;

/// Why a scenario cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file cannot be read.
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, std::io::Error),
    /// It is not TOML, or has an unknown, missing or ill-typed key.
    #[error("{0}scenarios/README.md lists the keys and their values")]
    Syntax(toml::de::Error),
    /// A value makes no sense.
    #[error("{place}: {problem}")]
    Invalid {
        /// The table at fault.
        place: String,
        /// What is wrong with it.
        problem: String,
    },
}

impl Scenario {
    /// Reads and validates a scenario file.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        std::fs::read_to_string(path).map_err(|e| ScenarioError::Read(path.into(), e))?.parse()
    }

    /// Checks what the types cannot. Parsing does this already; call it on a
    /// scenario built in code before drawing a plan from it.
    pub fn validate(&self) -> Result<(), ScenarioError> {
        let at = |place: String| move |problem| ScenarioError::Invalid { place, problem };
        self.check_top().map_err(at("top level".into()))?;
        for group in &self.groups {
            let checked = self.check_group(group).and_then(|()| check_line(group));
            checked.map_err(at(format!("group \"{}\"", group.name)))?;
        }
        for (i, link) in self.links.iter().enumerate() {
            self.check_link(link).map_err(at(format!("link {}", i + 1)))?;
        }
        for (i, fault) in self.faults.iter().enumerate() {
            self.check_fault(fault).map_err(at(format!("fault {} ({})", i + 1, fault.kind)))?;
        }
        for (i, change) in self.changes.iter().enumerate() {
            self.check_change(change).map_err(at(format!("change {}", i + 1)))?;
        }
        for (i, fault) in self.time_faults.iter().enumerate() {
            self.check_time_fault(fault).map_err(at(format!("time_fault {}", i + 1)))?;
        }
        for (i, withdrawal) in self.withdrawals.iter().enumerate() {
            self.check_withdrawal(withdrawal).map_err(at(format!("withdrawal {}", i + 1)))?;
        }
        for (i, hotfix) in self.hotfixes.iter().enumerate() {
            let before = self.hotfixes[..i].last();
            self.check_hotfix(hotfix, before).map_err(at(format!("hotfix {}", i + 1)))?;
        }
        Ok(())
    }

    fn check_hotfix(&self, hotfix: &Hotfix, before: Option<&Hotfix>) -> Check {
        let Hotfix { percent, drops_percent, rollout_percent, complete_s, origins, .. } = *hotfix;
        require(percent > 0.0 && percent <= 100.0, "percent must be above 0 and at most 100")?;
        require(
            (0.0..100.0).contains(&drops_percent),
            "drops_percent must be from 0 to under 100",
        )?;
        require(
            rollout_percent.is_none_or(|it| (1..100).contains(&it) && !hotfix.beta),
            "rollout_percent must be from 1 to 99, and cannot go with beta",
        )?;
        require(
            complete_s.is_none() || hotfix.is_a_trial(),
            "complete_s needs rollout_percent or beta",
        )?;
        require(
            before.is_none_or(|it| !it.is_a_trial() || it.turns().count() > 1),
            "the rollout or beta before it needs a complete_s or a rollback_s",
        )?;
        let mut last_s = before.and_then(|it| it.turns().last()).map(|(at_s, _)| at_s);
        hotfix.turns().try_for_each(|(at_s, _)| {
            self.check_change(&Change { at_s, origins, store_s: None, replaces: false })?;
            require(
                last_s.replace(at_s).is_none_or(|it| it < at_s),
                "at_s, complete_s and rollback_s must rise, from one hotfix to the next too",
            )
        })
    }

    fn check_time_fault(&self, fault: &TimeFault) -> Check {
        require(self.time_service != Some(false), "it needs time_service")?;
        not_negative("at_s", fault.at_s)?;
        fault.for_s.map_or(Ok(()), |for_s| positive("for_s", for_s))?;
        require(fault.by_s.is_none_or(f64::is_finite), "by_s must be finite")?;
        let servers = &fault.servers;
        let are_known = !servers.is_empty() && servers.iter().all(|&it| it < TIME_SERVERS);
        require(are_known, "servers must list some of 0, 1 and 2")?;
        let is_origins =
            |name| self.groups.iter().any(|it| &it.name == name && it.role == Role::Origin);
        require(fault.group.as_ref().is_none_or(is_origins), "group must name a group of origins")
    }

    fn check_top(&self) -> Check {
        not_negative("patch_mib", self.patch_mib)?;
        positive("key_interval_s", self.key_interval_s)?;
        not_negative("max_skew_s", self.max_skew_s)?;
        positive("deadline_s", self.deadline_s)?;
        positive("warm_up_s", self.warm_up_s)?;
        positive("due_s", self.due_s)?;
        positive("buffer_ms", self.buffer_ms)?;
        let has_older_versions = self.groups.iter().any(|it| it.changed_percent.is_some());
        require(
            !self.has_channel()
                || (self.withdrawals.is_empty() && self.changes.is_empty() && !has_older_versions),
            "a launch on a channel takes no withdrawal, change or changed_percent; give a hotfix a rollback_s",
        )?;
        require(
            !self.has_channel() || self.patch_mib > 0.0,
            "a game on a channel cannot be empty",
        )?;
        let has_origin = self.groups.iter().any(|g| g.role == Role::Origin && g.count > 0);
        require(has_origin, "a launch needs an origin; add a group with role = \"origin\"")
    }

    fn check_group(&self, group: &Group) -> Check {
        // The name becomes a folder's.
        let plain = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
        require(
            !group.name.is_empty() && group.name.chars().all(plain),
            "use only letters, digits, - and _ in its name",
        )?;
        let namesakes = self.groups.iter().filter(|g| g.name == group.name).count();
        require(namesakes == 1, "two groups have this name; rename one")?;
        positive("up_mbit", group.up_mbit)?;
        positive("down_mbit", group.down_mbit)?;
        let [first, last] = group.arrive_s;
        not_negative("arrive_s", first)?;
        require(first <= last, "arrive_s must be [earliest, latest]")?;
        require(last < self.deadline_s, "arrive_s must end before deadline_s")?;
        not_negative("linger_s", group.linger_s)?;
        require(
            group.changed_percent.is_none() || self.groups.iter().all(|it| it.role != Role::Mirror),
            "the launch of an update can take no mirror",
        )?;
        let is_honest_player = group.role == Role::Player && group.attack.is_none();
        require(
            group.changed_percent.is_none_or(|it| it > 0.0 && it <= 100.0 && is_honest_player),
            "changed_percent is for honest players, and must be above 0 and at most 100",
        )?;
        self.check_mirrors(group)?;
        not_negative("upload_copies", group.upload_copies)?;
        positive("disk_mb_s", group.disk_mb_s)?;
        require(group.disk_mb_s.is_some() || !group.hashes_last, "hashes_last needs disk_mb_s")?;
        require(
            is_honest_player
                || !(group.commits || group.upload_copies.or(group.disk_mb_s).is_some()),
            "disk_mb_s, commits and upload_copies are for honest players",
        )?;
        require(
            !group.beta || (group.role == Role::Player && self.has_channel()),
            "beta is for the players of a launch on a channel",
        )?;
        require(group.clock_offset_s.is_finite(), "clock_offset_s must be finite")?;
        not_negative("attack_from_s", group.attack_from_s)?;
        positive("attack_per_s", group.attack_per_s)?;
        require(
            group.attack.is_some() || group.attack_from_s.or(group.attack_per_s).is_none(),
            "attack_from_s and attack_per_s need an attack",
        )?;
        require(
            group.tickets.is_none_or(|tickets| {
                tickets > 0 && group.attack.is_some_and(crate::AttackKind::has_many_tickets)
            }),
            "tickets must be above zero, and needs an attack that uses many, such as \"hoard\"",
        )?;
        require(
            group.role == Role::Player || group.linger_s.is_none(),
            "only players save the patch, so only they can have linger_s",
        )?;
        require(
            group.nat != Nat::None || (group.port_mapping.is_none() && !group.ipv6),
            "port_mapping and ipv6 are ways round a NAT, so they need a nat",
        )?;
        require(
            group.role == Role::Player || !group.udp_blocked,
            "only players can have udp_blocked",
        )?;
        require(
            group.role != Role::Origin || group.address.is_none(),
            "an origin shares its address with nobody",
        )?;
        require(
            group.role != Role::Origin || (group.attack.is_none() && group.nat == Nat::None),
            "origins are the studio's public servers, so they can have no attack and no nat",
        )
    }

    fn check_mirrors(&self, group: &Group) -> Check {
        use crate::AttackKind::{Corrupt, Withhold};
        positive("goal_s", group.goal_s)?;
        positive("min_mbit", group.min_mbit)?;
        require(
            group.goal_s.or(group.min_mbit).is_none() || group.role == Role::Player,
            "goal_s and min_mbit are for players",
        )?;
        let is_plain = (group.nat == Nat::None && group.address.is_none())
            && (group.arrive_s == [0.0; 2] && group.clock_offset_s == 0.0)
            && group.attack_from_s.or(group.attack_per_s).is_none();
        require(
            group.role != Role::Mirror
                || (is_plain && matches!(group.attack, None | Some(Corrupt | Withhold))),
            "a mirror takes only its rates, a site, and the attack \"corrupt\" or \"withhold\"",
        )
    }

    fn check_link(&self, link: &Link) -> Check {
        for site in &link.sites {
            let known = self.groups.iter().any(|g| g.site == *site);
            require(known, &format!("no group is at site \"{site}\""))?;
        }
        let ends = |link: &Link| BTreeSet::from(link.sites.clone());
        let alike = self.links.iter().filter(|other| ends(other) == ends(link)).count();
        require(alike == 1, "another link joins the same sites; keep one")?;
        not_negative("rtt_ms", link.rtt_ms)?;
        require((0.0..=100.0).contains(&link.loss_percent), "loss_percent must be from 0 to 100")
    }

    fn check_fault(&self, fault: &Fault) -> Check {
        let size = self.group_named(&fault.group)?.count;
        for name in fault.groups.iter().chain(&fault.from).chain([&fault.group]) {
            require(self.group_named(name)?.role != Role::Mirror, "no fault can name a mirror")?;
        }
        require(
            fault.count.is_none_or(|count| count <= size),
            &format!("count is more than the {size} peers of \"{}\"", fault.group),
        )?;
        use FaultKind::{Leave, Rollback, Rot, Wipe};
        require(
            self.groups.iter().all(|group| group.changed_percent.is_none())
                || ![Leave, Wipe, Rollback, Rot].contains(&fault.kind),
            "the launch of an update can take no leave, wipe, rollback or rot",
        )?;
        not_negative("at_s", fault.at_s)?;
        positive("for_s", fault.for_s)?;
        positive("every_s", fault.every_s)?;
        require(
            fault.every_s.is_none_or(|every| self.deadline_s / every <= REPEATS_MAX),
            &format!("it would repeat more than {REPEATS_MAX} times; raise every_s"),
        )?;
        require(fault.by_s.is_none_or(f64::is_finite), "by_s must be finite")?;
        require(
            fault.by_s.is_some() == (fault.kind == FaultKind::ClockStep),
            "a clock_step needs by_s, and no other fault takes it",
        )?;
        positive("cores", fault.cores)?;
        require(
            fault.cores.is_some() == (fault.kind == FaultKind::Starve),
            "a starve needs cores, and no other fault takes it",
        )?;
        require(
            fault.from.is_some() == (fault.kind == FaultKind::Unlink),
            "an unlink needs from, and no other fault takes it",
        )?;
        require(
            fault.groups.is_empty() || fault.kind == FaultKind::Partition,
            "only a partition takes groups",
        )?;
        let Group { nat, port_mapping, .. } = self.group_named(&fault.group)?;
        require(
            fault.kind != FaultKind::NewPort || (*nat != Nat::None && port_mapping.is_none()),
            "a new_port needs a group with a nat and no port_mapping",
        )?;
        require(
            fault.for_s.is_none() || ![Rot, FaultKind::NewPort].contains(&fault.kind),
            &format!("{} cannot be undone; remove for_s", fault.kind),
        )
    }

    fn count_of(&self, role: Role) -> usize {
        self.groups.iter().filter(|group| group.role == role).map(|group| group.count).sum()
    }

    fn check_change(&self, &Change { at_s, origins, store_s, .. }: &Change) -> Check {
        not_negative("at_s", at_s)?;
        require(at_s < self.deadline_s, "at_s must be before deadline_s")?;
        require(
            origins <= Some(self.count_of(Role::Origin)),
            "the launch has fewer origins than that",
        )?;
        require(
            store_s.is_none_or(|it| it.is_finite() && it >= at_s),
            "store_s cannot be before at_s",
        )
    }

    fn check_withdrawal(&self, withdrawal: &Withdrawal) -> Check {
        let Withdrawal { at_s, origins, upload_s, store_s, forged } = *withdrawal;
        self.check_change(&Change { at_s, origins, store_s, replaces: false })?;
        require(
            upload_s
                .is_none_or(|it| it.is_finite() && it >= at_s && self.count_of(Role::Mirror) > 0),
            "upload_s cannot be before at_s, and needs a group with role = \"mirror\"",
        )?;
        require(
            !forged || (origins.is_none() && upload_s.is_none() && store_s.is_none()),
            "a forged withdrawal goes to every peer, so it takes no origins, upload_s or store_s",
        )
    }

    fn group_named(&self, name: &str) -> Result<&Group, String> {
        self.groups.iter().find(|g| g.name == name).ok_or_else(|| {
            let names: Vec<_> = self.groups.iter().map(|g| g.name.as_str()).collect();
            format!("there is no group \"{name}\"; the groups are {}", names.join(", "))
        })
    }
}

impl FromStr for Scenario {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text).map_err(ScenarioError::Syntax)?;
        scenario.validate()?;
        Ok(scenario)
    }
}

fn check_line(group: &Group) -> Check {
    let line = group.line;
    require(line.mtu.is_none_or(|it| Line::MTUS.contains(&it)), "mtu must be from 1280 to 1500")?;
    require(line.mtu.is_some() || !line.vpn, "vpn needs an mtu")?;
    require((0.0..=100.0).contains(&line.late_percent), "late_percent must be from 0 to 100")?;
    require((0.0..=1000.0).contains(&line.late_ms), "late_ms must be from 0 to 1000")?;
    require(
        (line.late_percent > 0.0) == (line.late_ms > 0.0),
        "late_percent and late_ms need each other",
    )?;
    positive("pie_ms", line.pie_ms)?;
    require(line.pie_ms.is_some() || !line.ecn, "ecn needs pie_ms")?;
    positive("udp_mbit", line.udp_mbit)?;
    require(group.nat != Nat::None || !line.tracks_strangers, "tracks_strangers needs a nat")?;
    require(group.role != Role::Mirror || line.is_clean(), "a mirror takes no line")
}

type Check = Result<(), String>;

fn require(holds: bool, problem: &str) -> Check {
    if holds { Ok(()) } else { Err(problem.into()) }
}

fn positive(key: &str, value: impl Into<Option<f64>>) -> Check {
    let holds = value.into().is_none_or(|v| v.is_finite() && v > 0.0);
    require(holds, &format!("{key} must be a number above zero"))
}

fn not_negative(key: &str, value: impl Into<Option<f64>>) -> Check {
    let holds = value.into().is_none_or(|v| v.is_finite() && v >= 0.0);
    require(holds, &format!("{key} must be a number, zero or more"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AttackKind, example};

    #[test]
    fn every_shipped_scenario_is_valid() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
        for entry in std::fs::read_dir(folder).unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|e| e == "toml") {
                Scenario::load(&path).unwrap_or_else(|e| panic!("{}: {e}", path.display()));
            }
        }
    }

    #[test]
    fn mistakes_are_named() {
        let fault = |rest: &str| format!("[[fault]]\nat_s = 1\n{rest}");
        let hotfix = |rest: &str| format!("[[hotfix]]\nat_s = 5\npercent = 1\n{rest}\n");
        for (rest, expected) in [
            (hotfix("rollback_s = 5"), "hotfix 1: at_s, complete_s and rollback_s must rise"),
            (hotfix("") + &hotfix(""), "hotfix 2: at_s, complete_s and rollback_s must rise"),
            (hotfix("beta = true") + &hotfix(""), "hotfix 2: the rollout or beta before it"),
            (hotfix("complete_s = 9"), "needs rollout_percent or beta"),
            (hotfix("rollout_percent = 100"), "from 1 to 99"),
            (hotfix("[[change]]\nat_s = 1"), "takes no withdrawal"),
            ("beta = true".into(), "players of a launch on a channel"),
            ("colour = 1".into(), "unknown field `colour`"),
            ("attack = 'tickle'".into(), "unknown variant `tickle`"),
            ("arrive_s = [5, 1]".into(), "group \"home\": arrive_s"),
            ("linger_s = nan".into(), "linger_s must be"),
            ("attack_per_s = 1".into(), "need an attack"),
            ("[[link]]\nsites = ['main', 'moon']".into(), "site \"moon\""),
            (fault("kind = 'crash'\ngroup = 'hom'"), "the groups are origin, home"),
            (fault("kind = 'crash'\ngroup = 'home'\ncount = 11"), "the 10 peers"),
            (fault("kind = 'clock_step'\ngroup = 'home'"), "fault 1 (clock_step): a clock_step"),
            (fault("kind = 'unlink'\ngroup = 'home'"), "needs from"),
            ("line = { mtu = 9000 }".into(), "group \"home\": mtu must be"),
            ("line = { late_ms = 5 }".into(), "need each other"),
            ("line = { pie = 5 }".into(), "unknown field `pie`"),
            (fault("kind = 'new_port'\ngroup = 'home'"), "needs a group with a nat"),
            ("upload_copies = -1".into(), "upload_copies must be"),
            ("attack = 'flood'\ncommits = true".into(), "for honest players"),
            ("[[withdrawal]]\nat_s = 1\norigins = 2".into(), "withdrawal 1: the launch has fewer"),
            ("[[change]]\nat_s = 2\nstore_s = 1".into(), "change 1: store_s cannot be before"),
            ("[[withdrawal]]\nat_s = 1\nupload_s = 2".into(), "role = \"mirror\""),
        ] {
            let error = example(&rest).parse::<Scenario>().unwrap_err().to_string();
            assert!(error.contains(expected), "{rest}: {error}");
        }
    }

    #[test]
    fn attack_names_round_trip() {
        assert_eq!(AttackKind::TimeLie.to_string(), "time-lie");
        for attack in AttackKind::ALL {
            assert_eq!(attack.to_string().parse(), Ok(attack));
        }
    }
}
