//! The states of a scene, the steps between them, and what must hold in each.

use std::collections::{HashMap, HashSet, VecDeque};

use crate::game::{
    CHANNELS, Command, Event, FIRST, FORGED, KeeperNo, LedgerNo, Rules, Signing, Thief, build_of,
};

#[derive(Clone, Copy)]
pub(crate) struct Scene {
    pub(crate) origins: usize,
    pub(crate) commands: &'static [Command],
    /// Of any origin, with its own disk or an earlier one.
    pub(crate) starts: u8,
    /// Of the store.
    pub(crate) restores: u8,
    pub(crate) thief: Option<Thief>,
    /// No store is named: a command reads any copy, and any copy may be uploaded at any time.
    pub(crate) is_by_hand: bool,
    /// The origins read the store through a cache, which may give any ledger of the past.
    pub(crate) has_a_cache: bool,
}

/// The rules that lie outside the ledger's own code, and one assumption. The model breaks without each.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rule {
    /// A named store changes only by compare-and-swap.
    Swap,
    /// An origin confirms nothing after a start until it has read its source.
    UnsureAtStart,
    /// That read began after the start.
    OwnRead,
    /// A change is confirmed only once every origin has given a receipt.
    EveryReceipt,
    /// A stamp names the origin's ledger, and the player's must be that one.
    StampNamesLedger,
    /// On the web only the store itself confirms, and never a cache.
    DirectRead,
    /// A command folds in what the origins hold.
    Fold,
    /// An origin confirms only under a ledger that gives it an address.
    OnlyListedOrigins,
    /// An added origin is started only once the others have given receipts for its addition.
    AdditionFirst,
    /// A revocation signs no release of a granted key again.
    OwnersBuildsOnly,
    /// A cache's answer makes no origin sure.
    NoCacheMakesSure,
    /// A handover believes nothing that only an origin holds.
    HandoverOverrules,
    /// A withdrawal names the build too.
    BuildIsWithdrawn,
    /// While the store is down, a command counts only the origins that have kept its withdrawal.
    OnlyKeepersCount,
    /// An origin's disk and its source do not both lose a change for which it gave a receipt.
    OneCopySurvives,
}

#[derive(Debug)]
pub(crate) struct Visited {
    #[allow(dead_code, reason = "it is printed")]
    states: usize,
    pub(crate) after_a_confirmation: usize,
}

/// For each channel, and then for bare manifests: a bit for each build that must not be confirmed.
type Banned = [u16; CHANNELS.len() + 1];

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    store: Option<LedgerNo>,
    /// Every ledger that has been signed, in order.
    past: Vec<LedgerNo>,
    origins: Vec<Origin>,
    jobs: Vec<Job>,
    starts: u8,
    restores: u8,
    may_forge: bool,
    has_gone_back: bool,
    banned: Banned,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Origin {
    keeper: KeeperNo,
    /// The source's answer, on its way.
    reading: Option<Option<LedgerNo>>,
    /// Known to the model, and not to the origin.
    receipts: Vec<LedgerNo>,
    /// So is this: it has answered that it keeps a withdrawal which the store lacks.
    keeps_one_alone: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Job {
    Waiting,
    HasRead {
        base: Option<LedgerNo>,
        bans: Banned,
    },
    /// `owed` has a bit for each origin whose receipt is awaited.
    HasWritten {
        new: LedgerNo,
        owed: u8,
        bans: Banned,
    },
    Ended,
}

#[derive(Clone, Copy, Debug)]
#[allow(dead_code, reason = "the fields are printed")]
enum Step {
    Reads(Command, Option<LedgerNo>),
    LosesTheSwap(Command),
    Writes { command: Command, heard: u8, ledger: Option<LedgerNo> },
    HasReceipt(Command, usize),
    IsConfirmed(Command),
    OriginAsks(usize),
    Origin(usize, Event),
    OriginStarts { origin: usize, disk: Option<LedgerNo> },
    StoreIsSetTo(LedgerNo),
    ThiefSigns { ledger: LedgerNo, on: LedgerNo, is_pushed: bool },
}

struct Model {
    scene: Scene,
    without: Option<Rule>,
    rules: Rules,
    healed: HashSet<(Option<LedgerNo>, Vec<KeeperNo>, Vec<LedgerNo>)>,
    next: Vec<(Step, World)>,
}

/// Fails with the shortest story that breaks a promise.
pub(crate) fn explore(scene: Scene, without: Option<Rule>) -> Result<Visited, String> {
    let rules = Rules::new(scene.origins, scene.thief);
    let mut model = Model { scene, without, rules, healed: HashSet::new(), next: Vec::new() };
    let start = model.start();
    let mut stories = vec![None::<(usize, Step)>];
    let (mut seen, mut queue) = (HashMap::from([(start.clone(), 0)]), VecDeque::from([(start, 0)]));
    let mut after_a_confirmation = 0;
    while let Some((world, at)) = queue.pop_front() {
        after_a_confirmation += usize::from(world.banned != Banned::default());
        if let Some(wrong) = model.wrong(&world) {
            let steps = std::iter::successors(stories[at], |(before, _)| stories[*before]);
            let steps = Vec::from_iter(steps.map(|(_, step)| format!("{step:?}\n")));
            return Err(steps.into_iter().rev().collect::<String>() + &wrong);
        }
        for (step, after) in model.steps(&world) {
            if !seen.contains_key(&after) && model.is_assumed(&after) {
                seen.insert(after.clone(), stories.len());
                queue.push_back((after, stories.len()));
                stories.push(Some((at, step)));
            }
        }
    }
    Ok(Visited { states: seen.len(), after_a_confirmation })
}

impl Origin {
    fn new(keeper: KeeperNo) -> Self {
        Self { keeper, reading: None, receipts: Vec::new(), keeps_one_alone: false }
    }
}

impl World {
    fn with_job(&self, index: usize, job: Job) -> Self {
        let mut world = self.clone();
        world.jobs[index] = job;
        world
    }

    fn with_origin(&self, index: usize, change: impl FnOnce(&mut Origin)) -> Self {
        let mut world = self.clone();
        change(&mut world.origins[index]);
        world
    }
}

fn insert(list: &mut Vec<LedgerNo>, ledger: LedgerNo) {
    if let Err(at) = list.binary_search(&ledger) {
        list.insert(at, ledger);
    }
}

impl Model {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// A game that is to be imported has no ledger yet.
    fn start(&mut self) -> World {
        let Scene { origins, commands, starts, restores, thief, .. } = self.scene;
        let imports = commands.iter().any(|it| matches!(it, Command::Import(_)));
        let store = (!imports).then(|| self.rules.first_ledger());
        let keeper = self.rules.start(self.rules.memory_of(store), false);
        let keeper = self.rules.take(keeper, Event::SourceGives(store));
        let has_spare = commands.contains(&Command::AddOrigin) && !self.has(Rule::AdditionFirst);
        let origins = origins + usize::from(has_spare);
        World {
            store,
            past: Vec::from_iter(store),
            origins: vec![Origin::new(keeper); origins],
            jobs: vec![Job::Waiting; commands.len()],
            starts,
            restores,
            may_forge: thief.is_some(),
            has_gone_back: false,
            banned: Banned::default(),
        }
    }

    fn steps(&mut self, world: &World) -> Vec<(Step, World)> {
        (0..world.jobs.len()).for_each(|index| self.job_steps(world, index));
        (0..world.origins.len()).for_each(|index| self.origin_steps(world, index));
        for &ledger in world.past.iter().filter(|it| Some(**it) != world.store) {
            let (store, step) = (Some(ledger), Step::StoreIsSetTo(ledger));
            if self.scene.is_by_hand {
                self.next.push((step, World { store, ..world.clone() }));
            } else if let Some(restores) = world.restores.checked_sub(1) {
                let restored = World { store, restores, has_gone_back: true, ..world.clone() };
                self.next.push((step, restored));
            }
        }
        for &base in world.past.iter().filter(|_| world.may_forge) {
            self.thief_steps(world, base);
        }
        std::mem::take(&mut self.next)
    }

    fn job_steps(&mut self, world: &World, index: usize) {
        let command = self.scene.commands[index];
        match world.jobs[index] {
            // A revocation's second step is listed right after its first.
            Job::Waiting if command == Command::Reissue && world.jobs[index - 1] != Job::Ended => {}
            Job::Waiting => {
                let bans = self.bans_of(command, world);
                let copies = world.past.iter().copied().map(Some).chain([self.first_copy(world)]);
                for base in
                    Vec::from_iter(copies.filter(|it| self.scene.is_by_hand || *it == world.store))
                {
                    let job = Job::HasRead { base, bans };
                    self.next.push((Step::Reads(command, base), world.with_job(index, job)));
                }
            }
            Job::HasRead { base, .. }
                if base != world.store && !self.scene.is_by_hand && self.has(Rule::Swap) =>
            {
                self.next.push((Step::LosesTheSwap(command), world.with_job(index, Job::Waiting)));
            }
            Job::HasRead { base, bans } => self.write_steps(world, index, base, bans),
            Job::HasWritten { owed: 0, bans, .. } => {
                let banned = std::array::from_fn(|at| world.banned[at] | bans[at]);
                let mut ended = World { banned, ..world.with_job(index, Job::Ended) };
                if command == Command::AddOrigin && self.has(Rule::AdditionFirst) {
                    let keeper = self.rules.start(self.rules.memory_of(None), false);
                    ended.origins.push(Origin::new(keeper));
                }
                self.next.push((Step::IsConfirmed(command), ended));
            }
            Job::HasWritten { new, owed, bans } if command == Command::WithdrawAlone => {
                for at in (0..world.origins.len()).filter(|at| owed >> at & 1 == 1) {
                    let event = match self.has(Rule::OnlyKeepersCount) {
                        true => Event::OwnerHands(new),
                        false => Event::IsHanded(new),
                    };
                    let keeper = self.rules.take(world.origins[at].keeper, event);
                    let keeps = self.rules.has_withdrawn_the_first(keeper);
                    assert!(
                        keeps || !self.has(Rule::OnlyKeepersCount),
                        "the owner's withdrawal is dropped"
                    );
                    let after = world
                        .with_job(index, Job::HasWritten { new, owed: owed & !(1 << at), bans });
                    let after = after
                        .with_origin(at, |it| (it.keeper, it.keeps_one_alone) = (keeper, keeps));
                    self.next.push((Step::HasReceipt(command, at), after));
                }
            }
            Job::HasWritten { new, owed, bans } => {
                for at in (0..world.origins.len()).filter(|at| owed >> at & 1 == 1) {
                    let keeper = self.rules.keeper(world.origins[at].keeper);
                    if keeper.receipt_for(self.rules.ledger(new)).is_ok() {
                        let owed = if self.has(Rule::EveryReceipt) { owed & !(1 << at) } else { 0 };
                        let after = world.with_job(index, Job::HasWritten { new, owed, bans });
                        let after = after.with_origin(at, |it| insert(&mut it.receipts, new));
                        self.next.push((Step::HasReceipt(command, at), after));
                    }
                }
            }
            Job::Ended => {}
        }
    }

    /// A machine that has imported nothing yet has no copy.
    fn first_copy(&self, world: &World) -> Option<LedgerNo> {
        let imports = self.scene.commands.iter().any(|it| matches!(it, Command::Import(_)));
        world.store.filter(|_| !imports)
    }

    /// What must not be confirmed once this command is, if it begins now.
    fn bans_of(&self, command: Command, world: &World) -> Banned {
        let mut bans = Banned::default();
        match command {
            Command::Promote(channel) => {
                let channel = usize::from(channel);
                let live = world.past.iter().filter_map(|it| self.rules.live(*it, channel));
                // Until its key is stopped, a thief may make its release live again.
                live.map(build_of)
                    .filter(|it| *it != FORGED)
                    .for_each(|it| bans[channel] |= 1 << it);
            }
            Command::Import(serial) => {
                let is_older = |it: &Command| matches!(it, Command::Import(it) if *it < serial);
                let older = self.scene.commands.iter().position(is_older);
                bans[0] = older.map_or(0, |index| 2 << index);
            }
            Command::Withdraw | Command::WithdrawAlone | Command::WithdrawTheId => {
                bans.fill(1 << FIRST)
            }
            Command::Revoke | Command::HandOver | Command::HandOverAll => bans.fill(1 << FORGED),
            Command::AddOrigin | Command::Repair | Command::RevokeCommonKey => {}
            Command::Reissue | Command::ReissueAll | Command::Prune | Command::Move => {}
        }
        bans
    }

    fn write_steps(&mut self, world: &World, index: usize, base: Option<LedgerNo>, bans: Banned) {
        let command = match self.scene.commands[index] {
            Command::Reissue if !self.has(Rule::OwnersBuildsOnly) => Command::ReissueAll,
            Command::HandOver if !self.has(Rule::HandoverOverrules) => Command::HandOverAll,
            Command::Withdraw if !self.has(Rule::BuildIsWithdrawn) => Command::WithdrawTheId,
            command => command,
        };
        for reached in 0..1_u8 << world.origins.len() {
            let origins = world.origins.iter().enumerate();
            let heard = origins.filter(|(at, _)| reached >> at & 1 == 1 && self.has(Rule::Fold));
            let heard = heard.map(|(_, it)| it.keeper).collect();
            let ledger = self.rules.sign(Signing { command, number: index as u8 + 1, base, heard });
            let mut after = world.with_job(index, Job::Ended);
            if let Some(new) = ledger {
                // A handover ends no release that the studio's own copy keeps.
                let is_kept = matches!(command, Command::HandOver | Command::HandOverAll)
                    && base.is_some_and(|it| self.rules.keeps_the_forged_release(it));
                let bans = if is_kept { Banned::default() } else { bans };
                let is_adding = usize::from(command == Command::AddOrigin);
                let owed = (1 << (self.rules.listed_origins(new) - is_adding)) - 1;
                after.jobs[index] = Job::HasWritten { new, owed, bans };
                insert(&mut after.past, new);
                let is_stored = !self.scene.is_by_hand && command != Command::WithdrawAlone;
                after.store = if is_stored { ledger } else { world.store };
                after.has_gone_back |= command == Command::WithdrawAlone;
                for (at, origin) in after.origins.iter_mut().enumerate() {
                    if self.scene.has_a_cache && is_stored && reached >> at & 1 == 1 {
                        origin.keeper = self.rules.take(origin.keeper, Event::OwnerAttests(new));
                    }
                }
            }
            self.next.push((Step::Writes { command, heard: reached, ledger }, after));
        }
    }

    fn origin_steps(&mut self, world: &World, at: usize) {
        let Origin { keeper, reading, .. } = world.origins[at];
        let handed = world.past.iter().map(|it| (Event::IsHanded(*it), reading));
        let is_doubted = self.scene.has_a_cache && self.has(Rule::NoCacheMakesSure);
        let gives = if is_doubted { Event::CacheGives } else { Event::SourceGives };
        for (event, reading) in handed.chain(reading.map(|it| (gives(it), None))) {
            let keeper = self.rules.take(keeper, event);
            let after = world.with_origin(at, |it| (it.keeper, it.reading) = (keeper, reading));
            self.next.push((Step::Origin(at, event), after));
        }
        let cached = world.past.iter().copied().map(Some).filter(|_| self.scene.has_a_cache);
        for answer in cached.chain([world.store]).filter(|_| reading.is_none()) {
            let after = world.with_origin(at, |it| it.reading = Some(answer));
            self.next.push((Step::OriginAsks(at), after));
        }
        let Some(starts) = world.starts.checked_sub(1) else { return };
        let held = self.rules.held_by(keeper);
        let is_earlier = |it: &LedgerNo| held.is_some_and(|held| self.follows(Some(held), *it));
        let earlier = world.past.iter().copied().filter(is_earlier).map(Some);
        for disk in Vec::from_iter(earlier.chain([None])) {
            let memory = match disk == held {
                true => self.rules.keeper(keeper).memory().clone(),
                false => self.rules.memory_of(disk),
            };
            let keeper = self.rules.start(memory, !self.has(Rule::UnsureAtStart));
            let reading = reading.filter(|_| !self.has(Rule::OwnRead));
            let after = world.with_origin(at, |it| (it.keeper, it.reading) = (keeper, reading));
            self.next.push((Step::OriginStarts { origin: at, disk }, World { starts, ..after }));
        }
    }

    /// A thief can write to the store only until the store has stopped its key.
    fn thief_steps(&mut self, world: &World, on: LedgerNo) {
        let is_late = world.banned[0] >> FORGED & 1 == 1;
        let Some(ledger) = self.rules.forge(on, is_late && self.scene.restores == 0) else {
            return;
        };
        let mut after = World { may_forge: false, ..world.clone() };
        insert(&mut after.past, ledger);
        if Some(on) == world.store && !is_late && self.scene.thief == Some(Thief::OfTheGrantedKey) {
            let pushed = World { store: Some(ledger), ..after.clone() };
            self.next.push((Step::ThiefSigns { ledger, on, is_pushed: true }, pushed));
        }
        self.next.push((Step::ThiefSigns { ledger, on, is_pushed: false }, after));
    }

    fn follows(&self, later: Option<LedgerNo>, earlier: LedgerNo) -> bool {
        later.is_some_and(|it| self.rules.ledger(it).follows(self.rules.ledger(earlier)))
    }

    fn is_assumed(&self, world: &World) -> bool {
        let survives = |origin: &Origin| {
            let held = self.rules.held_by(origin.keeper);
            (!origin.keeps_one_alone || self.rules.has_withdrawn_the_first(origin.keeper))
                && origin
                    .receipts
                    .iter()
                    .all(|it| self.follows(held, *it) || self.follows(world.store, *it))
        };
        !self.has(Rule::OneCopySurvives) || world.origins.iter().all(survives)
    }

    fn wrong(&mut self, world: &World) -> Option<String> {
        for (number, &command) in (1..).zip(self.scene.commands) {
            if world.store.is_some_and(|it| self.rules.has_lost_keys(it, command, number)) {
                return Some(format!("a merge has lost what {command:?} did to the keys"));
            }
        }
        for (at, &Origin { keeper, .. }) in world.origins.iter().enumerate() {
            let held = self.rules.held_by(keeper);
            let listed = held.map_or(self.scene.origins, |it| self.rules.listed_origins(it));
            if self.rules.has_junk(keeper) && at < listed {
                return Some(format!("origin {at} keeps a stopped key's withdrawal"));
            } else if !self.rules.keeper(keeper).is_sure()
                || (at >= listed && self.has(Rule::OnlyListedOrigins))
            {
                continue;
            }
            let standing = self.rules.standing(keeper);
            let others = world.past.iter().filter(|_| !self.has(Rule::StampNamesLedger));
            let mut ledgers = others.copied().map(Some).chain([held]);
            if let Some(wrong) = ledgers.find_map(|it| self.banned_answer(world, it, standing)) {
                return Some(format!("origin {at} confirms {wrong}"));
            }
        }
        if !self.scene.is_by_hand && !world.has_gone_back {
            let cached = world.past.iter().filter(|_| !self.has(Rule::DirectRead)).copied();
            for ledger in Vec::from_iter(cached.chain(world.store)) {
                let reader = self.rules.start(self.rules.memory_of(Some(ledger)), true);
                let standing = self.rules.standing(reader);
                if let Some(wrong) = self.banned_answer(world, Some(ledger), standing) {
                    return Some(format!("the store confirms {wrong}"));
                }
            }
        }
        let keepers = Vec::from_iter(world.origins.iter().map(|it| it.keeper));
        let folds = self.has(Rule::Fold);
        let is_new = self.healed.insert((world.store, keepers.clone(), world.past.clone()));
        (is_new && !self.rules.heals(world.store, keepers, &world.past, folds))
            .then(|| "no new release can be got out".into())
    }

    fn banned_answer(
        &self,
        world: &World,
        ledger: Option<LedgerNo>,
        standing: u16,
    ) -> Option<String> {
        let on_a_channel = (0..CHANNELS.len()).find_map(|channel| {
            let live = self.rules.live(ledger?, channel)?;
            let is_wrong = standing >> live & world.banned[channel] >> build_of(live) & 1 == 1;
            is_wrong.then(|| format!("release {live} on {}", CHANNELS[channel]))
        });
        let bare = self.rules.builds_of(standing, &world.past) & world.banned[CHANNELS.len()];
        on_a_channel.or((bare != 0).then(|| format!("the manifest of {}", bare.trailing_zeros())))
    }
}
