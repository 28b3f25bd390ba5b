//! A whole peer, with the fuzzer as all its neighbours, its clock, its workers and its disk.
//!
//! Steps carry valid signatures, tickets, stamps and keys where they need them, and a few stand
//! for whole exchanges, so that short inputs get as far as a saved patch. The rig's referee is the
//! oracle.

mod words;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use arbitrary::{Arbitrary, Unstructured};
use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{ClockPolicy, Event, Input, Role, TimeAnswer};

use crate::rig::{BLOCK_LEN, GENERATION_LEN, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use words::{Spoil, Who, Words};

/// These keep an input to a fraction of a second.
const STEPS_MAX: usize = 100;
const BLOCKS_MAX: usize = 400;

/// Blocks that may wait though nobody asked for them. Those that answer a request come on top: each refetch keeps
/// its generation's, in memory and then on the shelf. [`BLOCKS_MAX`] of them are far within promise 6b's cap.
const UNASKED_MAX: usize = 96;

static LAUNCHES: LazyLock<[Launch; 3]> = LazyLock::new(|| {
    let open = Launch::new(2 * GENERATION_LEN, BLOCK_LEN, true);
    [Launch::of_generations(1), Launch::of_generations(3), open]
});

#[derive(Debug)]
pub struct Script {
    launch: u8,
    /// With large blocks, the memory budgets bind.
    large_blocks: bool,
    /// Starts as a seeder, or with a route to the origin and two neighbours that hold the patch.
    seeder: bool,
    linked: bool,
    steps: Vec<Step>,
}

/// A derived list ends at each entry by the toss of a coin, so scripts would stay a few steps long.
impl<'a> Arbitrary<'a> for Script {
    fn arbitrary(bytes: &mut Unstructured<'a>) -> arbitrary::Result<Self> {
        let (launch, large_blocks, seeder, linked) = bytes.arbitrary()?;
        let mut steps = Vec::new();
        while !bytes.is_empty() && steps.len() < STEPS_MAX {
            steps.push(bytes.arbitrary()?);
        }
        Ok(Self { launch, large_blocks, seeder, linked, steps })
    }
}

#[derive(Debug, Arbitrary)]
enum Step {
    Say(Who, Words),
    /// Says it with one byte of the frame changed.
    Garble(Who, Words, u8, u8),
    Repeat(Who, Words, u8),
    /// Hands the node a message that it has sent.
    Echo(Who, u8),

    Link(Who),
    LinkHolder(Who),
    Connect(Who, bool),
    HangUp(Who),
    DialFailed(Who),
    Upload(Who, u8, Spoil),
    UploadAll(Who, Spoil),
    /// Asks for a block of each generation.
    Download(Who),
    BlockLeft(Who),

    KeyRound,
    KeyRoundVia(Who),
    /// The origin stamps the seals that went to a neighbour, who keeps the answers for now.
    Stamp(Who),
    /// The origin discloses a key, which the neighbours keep for now.
    Disclose,
    /// Delivers the newest few things that were kept, in order, and then the pages.
    Deliver(Who, u8),
    Pages(Who),
    /// No key comes, and a holder answers the audit truly. Its second answer may be garbled.
    Audited(Who, Option<(u8, u8)>),

    Wait(u8),
    Idle(u8),
    Pause(u16),
    StepClock(i32),
    HoldJobs(bool),
    FinishJob(u8),
    FinishJobs,
    Rot(u16),
    EndSave,
    Restart,
    Allow(bool, bool),
    DownlinkFull,
    HomeChanged(Option<u8>),
    CorrectClock,
    /// An origin has three time servers from now on, and this one answers the last query.
    TimeAnswer(u8, u64),
}

struct Player {
    rig: Rig,
    kept_back: Vec<Message>,
    blocks: usize,
}

pub fn run(as_origin: bool, script: Script) {
    let launch = &LAUNCHES[usize::from(script.launch) % LAUNCHES.len()];
    let role = match (as_origin, script.seeder) {
        (true, _) => Role::Origin,
        (false, true) => Role::Seeder,
        (false, false) => Role::Player,
    };
    let block_cost = if script.large_blocks { 1 << 20 } else { BLOCK_LEN };
    let mut rig = Rig::with_block_cost(launch, role, block_cost);
    if script.linked {
        [ORIGIN, 2, 4].into_iter().for_each(|name| rig.link_holder(name));
        rig.link(3);
    }
    let mut player = Player { rig, kept_back: Vec::new(), blocks: 0 };
    let (mut owed, mut answers) = (BTreeMap::<_, usize>::new(), 0);
    for step in script.steps {
        player.take(step);
        let rig = &mut player.rig;
        for event in &rig.events {
            match event {
                Event::Asked { peer, generation, blocks } => {
                    *owed.entry((*peer, *generation)).or_default() += usize::from(*blocks);
                }
                Event::Recv { from, block, .. } => {
                    let owed = owed.entry((*from, block.generation)).or_default();
                    answers += usize::from(*owed > 0);
                    *owed = owed.saturating_sub(1);
                }
                _ => {}
            }
        }
        let unchecked = rig.node.progress().unchecked_bytes as usize;
        assert!(unchecked <= (UNASKED_MAX + answers) * BLOCK_LEN);
        // The node is to blame for its own memory only.
        rig.events.clear();
        rig.sent.drain(..rig.sent.len().saturating_sub(256));
    }
    player.rig.finish_jobs();
}

impl Player {
    fn take(&mut self, step: Step) {
        let rig = &mut self.rig;
        match step {
            Step::Say(who, words) => words.say(rig, who, 1, None),
            Step::Garble(who, words, at, xor) => words.say(rig, who, 1, Some((at, xor))),
            Step::Repeat(who, words, times) => words.say(rig, who, times % 64, None),
            Step::Echo(who, back) => {
                if let Some((_, message)) = rig.sent.iter().nth_back(back.into()) {
                    rig.say(who.name(), message.clone());
                }
            }
            Step::Link(who) => _ = rig.link(who.name()),
            Step::LinkHolder(who) => rig.link_holder(who.name()),
            Step::Connect(who, dialled) => rig.connect(who.name(), dialled),
            Step::HangUp(who) => rig.hang_up(who.name()),
            Step::DialFailed(who) => rig.give(Input::DialFailed(id(who.name()))),
            Step::Upload(who, blocks, spoil) => _ = self.upload(who, blocks, spoil),
            Step::UploadAll(who, spoil) => while self.upload(who, 8, spoil) {},
            Step::Download(who) => download(rig, who.name()),
            Step::BlockLeft(who) => {
                rig.link_to(who.name()).into_iter().for_each(|l| rig.give(Input::BlockLeft(l)));
            }
            Step::KeyRound => {
                relink_holder(rig, ORIGIN);
                rig.key_round(ORIGIN);
            }
            Step::KeyRoundVia(who) => rig.key_round(who.name()),
            Step::Stamp(who) => self.kept_back.extend(rig.stamp_seals(who.name())),
            Step::Disclose => self.kept_back.push(rig.disclose()),
            Step::Deliver(who, count) => {
                let from = self.kept_back.len().saturating_sub((count % 16).into());
                self.kept_back[from..].iter().for_each(|kept| rig.say(who.name(), kept.clone()));
                rig.serve_pages(who.name());
            }
            Step::Pages(who) => rig.serve_pages(who.name()),
            Step::Audited(who, garble) => {
                relink_holder(rig, who.name());
                rig.wait(INTERVAL * 3 / 2);
                [None, garble].into_iter().for_each(|it| Words::Review(None).say(rig, who, 1, it));
            }
            Step::Wait(steps) => rig.wait(INTERVAL / 64 * steps.into()),
            Step::Idle(steps) => rig.idle(INTERVAL / 16 * steps.into()),
            Step::Pause(steps) => rig.pause(INTERVAL / 64 * steps.into()),
            Step::StepClock(ms) => {
                rig.now.wall_ms = rig.now.wall_ms.saturating_add_signed(ms.into())
            }
            Step::HoldJobs(hold) => rig.holds_jobs = hold,
            Step::FinishJob(_) if rig.jobs.is_empty() => {}
            Step::FinishJob(place) => rig.finish_job(usize::from(place) % rig.jobs.len()),
            Step::FinishJobs => rig.finish_jobs(),
            Step::Rot(at) => rig.disk.rot(usize::from(at) % rig.launch.bytes.len()),
            // A source's driver checks the file after a repair, unasked.
            Step::EndSave if rig.node.progress().verified_bytes < rig.launch.bytes.len() as u64 => {
            }
            Step::EndSave => rig.end_save(),
            Step::Restart => rig.restart(),
            Step::Allow(download, upload) => rig.give(Input::Allow { download, upload }),
            Step::DownlinkFull => rig.give(Input::DownlinkFull),
            Step::HomeChanged(home) => rig.give(Input::HomeChanged(home.map(words::home_at))),
            Step::CorrectClock => rig.give(Input::ClockPolicy(ClockPolicy::Correct)),
            Step::TimeAnswer(..) if rig.settings.role != Role::Origin => {}
            Step::TimeAnswer(server, unix_ms) => answer_time(rig, (server % 3).into(), unix_ms),
        }
    }

    /// Says whether anything was asked for.
    fn upload(&mut self, who: Who, blocks: u8, spoil: Spoil) -> bool {
        let before = self.blocks;
        if self.blocks < BLOCKS_MAX {
            relink_holder(&mut self.rig, who.name());
            let flaw = spoil.by(who, &self.rig);
            self.blocks += self.rig.upload(who.name(), blocks, flaw);
        }
        self.blocks > before
    }
}

fn answer_time(rig: &mut Rig, server: usize, unix_ms: u64) {
    rig.give(Input::TimeServers(3));
    let query = rig.time_queries.last().copied().unwrap_or(0);
    rig.give(Input::Time(TimeAnswer { query, server, unix_ms }));
}

/// Most steps can cost a link, and those that follow should not all come to nothing.
fn relink_holder(rig: &mut Rig, name: Name) {
    if rig.link_to(name).is_none() {
        rig.link_holder(name);
    }
}

fn download(rig: &mut Rig, name: Name) {
    if rig.link_to(name).is_none() {
        rig.link(name);
    }
    rig.say(name, Message::Have(Vec::new()));
    (0..rig.launch.generations()).for_each(|generation| _ = rig.download(name, generation));
}
