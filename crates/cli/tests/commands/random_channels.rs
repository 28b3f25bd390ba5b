//! Random histories of two channels, of which a player reads any copy that there has ever been.

use std::collections::BTreeSet;
use std::fs;

use crate::channels::{LIVE, add_release, mirrored_studio, promotion, update, withdraw};
use crate::harness::Launch;
use crate::updates::assert_holds;

const CHANNELS: [&str; 2] = [LIVE, "beta.channel"];
const STEPS: usize = 60;

struct ChannelCopy {
    live: u8,
    /// The length of the log when it was written.
    at: usize,
    file: Vec<u8>,
}

struct History {
    launch: Launch,
    seed: u64,
    draws: u64,
    /// Each channel's files, oldest first.
    copies: [Vec<ChannelCopy>; 2],
    /// The time of the latest copy by which an update has succeeded.
    seen_at: usize,
    withdrawn: BTreeSet<u8>,
    log: Vec<String>,
}

impl History {
    fn draw(&mut self, below: usize) -> usize {
        self.draws += 1;
        let bytes = [self.seed, self.draws].map(u64::to_le_bytes).concat();
        usize::from(patchswarm_trust::Digest::of(&bytes).0[0]) % below
    }

    fn installed(&self) -> Option<u8> {
        self.launch.has("game/version").then(|| self.launch.read("game/version")[0])
    }

    fn publish(&mut self, channel: usize, release: u8, line: String) {
        if !self.withdrawn.contains(&release) {
            self.launch.succeed(&line);
            self.copies[channel].push(ChannelCopy {
                live: release,
                at: self.log.len(),
                file: self.launch.read(CHANNELS[channel]),
            });
            self.log.push(line);
        }
    }

    fn step(&mut self) {
        let (channel, release) = (self.draw(2), self.draw(4) as u8 + 1);
        let (name, last) = (CHANNELS[channel], self.copies[channel].len() - 1);
        match self.draw(16) {
            0..4 => self.publish(channel, release, promotion(release, name)),
            4..6 => {
                let line = format!("renew {name} --key r1/publisher.key --origins-down");
                self.publish(channel, self.copies[channel][last].live, line);
            }
            6 if self.withdrawn.is_empty() => {
                withdraw(&self.launch, release);
                self.withdrawn.insert(release);
                self.log.push(format!("withdraw {release}"));
            }
            7 => {
                let note = ["profile", "installed", "profile"][self.draw(3)];
                fs::remove_file(self.launch.path("game/.patchswarm").join(note)).ok();
                self.log.push(format!("lose {note}"));
            }
            _ => {
                let copy = if self.draw(2) == 0 { last } else { self.draw(last + 1) };
                let option = ["", "", "", "--allow-older", "--fetch-only"][self.draw(5)];
                self.launch.write(name, &self.copies[channel][copy].file);
                self.judge_an_update(channel, copy, option);
                self.launch.write(name, &self.copies[channel][last].file);
            }
        }
    }

    fn judge_an_update(&mut self, channel: usize, copy: usize, option: &str) {
        let before = self.installed();
        let code =
            update(&self.launch, CHANNELS[channel], &format!("{option} --ask-for 4s")).end().0;
        let (after, copies) = (self.installed(), &self.copies[channel]);
        self.log.push(format!("copy {copy} of {channel} {option}: {code:?}, has {after:?}"));
        let log = format!("seed {}:\n{}", self.seed, self.log.join("\n"));
        // Any file has the whole ledger, so the player may know of a later state than this copy shows.
        let known = copy.max(copies.iter().rposition(|it| it.at <= self.seen_at).unwrap_or(0));
        if code == Some(0) && option != "--fetch-only" {
            let has = after.unwrap();
            assert!(
                copies[known..].iter().any(|it| it.live == has),
                "an earlier ledger won; {log}"
            );
            assert_holds(&self.launch, "game", &format!("v{has}"));
        } else {
            assert_eq!(after, before, "{log}");
        }
        if let Some(has) = after.filter(|_| after != before) {
            assert!(!self.withdrawn.contains(&has), "a withdrawn release was installed; {log}");
            let last = copies.iter().rposition(|it| it.live == has).unwrap();
            let has_gone_on =
                before.is_none_or(|had| copies[..=last].iter().any(|it| it.live >= had));
            assert!(has_gone_on || option == "--allow-older", "nobody asked for that; {log}");
        }
        if code == Some(0) {
            self.seen_at = self.seen_at.max(copies[copy].at);
        }
        let stands = !self.withdrawn.contains(&copies[copy].live);
        if stands && copy + 1 == copies.len() && option == "--allow-older" {
            assert_eq!(code, Some(0), "{log}");
        }
    }
}

#[test]
fn no_game_goes_back_unless_a_channel_has_or_the_launcher_has_said_so() {
    let run = |seed| {
        let (launch, site) = mirrored_studio();
        add_release(&launch, 4, &format!("--keys r1 --open --mirror {site}/r4/public"));
        let (copies, withdrawn, log) = Default::default();
        let mut history = History { launch, seed, draws: 0, seen_at: 0, copies, withdrawn, log };
        history.publish(0, 1, promotion(1, CHANNELS[0]));
        history.publish(1, 2, promotion(2, CHANNELS[1]));
        (0..STEPS).for_each(|_| history.step());
    };
    std::thread::scope(|scope| (0..6).for_each(|seed| _ = scope.spawn(move || run(seed))));
}
