//! Each peer's command line.

use std::fs;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use patchswarm_scenario::timeline::Bytes32;
use patchswarm_scenario::{Attack, Nat, PeerIndex, Release, Role};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Stage;
use crate::studio::Studio;

/// First contacts from each group, for a peer that cannot always ask an origin.
const CONTACTS_PER_GROUP: usize = 2;

/// A linger this much longer than the deadline outlasts any run.
const LINGER_BEYOND_US: u64 = 3_600_000_000;

impl Stage<'_> {
    /// What `peer` runs in a launch that was released at `release_us`, and its first contacts. An attacker
    /// keeps to the release that is `live` as it starts.
    pub(crate) fn command(
        &self,
        peer: PeerIndex,
        release_us: u64,
        live: Release,
    ) -> (Command, Vec<PeerIndex>) {
        let planned = &self.plan.peers[peer];
        let mut rng = ChaCha8Rng::seed_from_u64(self.plan.seed);
        rng.set_stream(1 + peer as u64);
        let mut command = match planned.attack {
            Some(attack) => self.attacker(peer, attack, (release_us, live), rng.random()),
            None => self.honest(peer),
        };
        command.arg("--json");
        command.arg("--record").arg(self.folder.record(planned));
        self.add_credentials(peer, &mut command);
        command.arg("--listen").arg(self.network.listen_address(peer).to_string());
        if planned.port_mapping.is_some() {
            command.arg("--map-port");
        }
        if !self.network.shapes_rates() {
            command.arg("--up-mbit").arg(planned.up_mbit.to_string());
            command.arg("--down-mbit").arg(planned.down_mbit.to_string());
        }
        command.args(planned.goal_us.map(|us| format!("--deadline={us}us")));
        command.args(planned.min_mbit.map(|mbit| format!("--min-mbit={mbit}")));
        let budget = planned.upload_copies.map(|copies| copies * self.plan.patch_bytes as f64);
        command.args(budget.map(|bytes| format!("--upload-budget={bytes:.0}")));
        // The lab's mirrors are reached directly, whatever proxy this machine has.
        command.env("NO_PROXY", "*");
        if let Some(file) = self.clock_file(peer) {
            command.arg("--clock-shift").arg(file);
            command.args((!self.plan.correct_clocks).then_some("--strict-clock"));
        }
        let contacts = self.first_contacts(peer, &mut rng);
        for &contact in &contacts {
            let address = self.network.public_address(contact);
            command.arg("--peer").arg(format!("{}@{address}", self.ids[contact]));
        }
        self.network.place(peer, &mut command);
        (command, contacts)
    }

    /// What calls `peer` under a culprit's key. It runs on `peer`'s own machine, so that no cut or
    /// NAT is in its way.
    pub(crate) fn caller(&self, peer: PeerIndex, culprit: &Bytes32) -> Result<Command> {
        let identity = self.identity_of(culprit).context("the harness lacks the culprit's key")?;
        let key = self.file(peer, "caller.key");
        fs::write(&key, identity.to_text())?;
        let mut command = Command::new(&self.programs.attacker);
        command.arg("caller").arg(self.folder.manifest()).arg("--key").arg(key);
        command.arg("--callee").arg(self.ids[peer].to_string());
        command.arg("--address").arg(self.network.listen_address(peer).to_string());
        command.arg("--record").arg(self.folder.record(&self.plan.peers[peer]));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        self.network.place(peer, &mut command);
        Ok(command)
    }

    /// Its state folder, which has its key, and what gets it into the swarm.
    fn add_credentials(&self, peer: PeerIndex, command: &mut Command) {
        let planned = &self.plan.peers[peer];
        let state = self.folder.state(planned);
        let Some(accounts) = self.accounts_for(peer) else {
            command.arg("--state").arg(state).arg("--ticket").arg(self.file(peer, "ticket"));
            return;
        };
        command
            .env("SSL_CERT_FILE", accounts.certificate())
            .env_remove("SSL_CERT_DIR")
            .arg("--state");
        match planned.role {
            Role::Player => command.arg(state).arg("--login-file").arg(self.file(peer, "login")),
            Role::Seeder => {
                command.arg(self.source(peer)).arg("--token-file").arg(accounts.join_token())
            }
            Role::Origin | Role::Mirror => {
                command.arg(self.source(peer)).arg("--tls-cert").arg(accounts.certificate());
                command.arg("--tls-key").arg(accounts.certificate_key())
            }
        };
    }

    /// A seeder enrols at an origin of its own site, if there is one.
    fn add_enrolment(&self, peer: PeerIndex, studio: &Studio, command: &mut Command) {
        let (peers, address) = (&self.plan.peers, self.network.public_address(peer));
        let near = self.plan.origins().min_by_key(|&it| peers[it].site != peers[peer].site);
        command.args(["serve", "--join", &studio.service_url(near.expect("a plan has an origin"))]);
        command.args(["--region", &peers[peer].site, "--public-address", &address.to_string()]);
    }

    fn honest(&self, peer: PeerIndex) -> Command {
        let mut command = Command::new(&self.programs.peer);
        let manifest = match &self.studio {
            Some(studio) => studio.channel_url().into(),
            None => self.folder.manifest(),
        };
        let served = match self.plan.channel {
            true => vec!["--follow".into(), manifest.clone(), "--store".into(), self.source(peer)],
            false => vec![manifest.clone(), self.source(peer), "--repair".into()],
        };
        let serving = self.studio.as_ref().filter(|_| self.plan.service);
        match self.plan.peers[peer].role {
            Role::Origin => {
                match serving {
                    Some(_) => command.args([
                        "serve",
                        "--api",
                        &self.network.service_address(peer).to_string(),
                    ]),
                    None => command.arg("origin").args(served),
                };
                command.arg("--key").arg(self.origin_key(peer));
                // No launch has an operator who would vouch for an origin after each start.
                if self.plan.channel {
                    command.arg("--config").arg(self.folder.root().join("patchswarm.toml"));
                } else if !self.plan.has_installs() {
                    command.arg("--trust-disk");
                }
                let servers = crate::time_servers::addresses(self.plan, peer);
                command.args(servers.map(|address| format!("--time-server=ntp://{address}")));
            }
            Role::Seeder => match serving {
                Some(studio) => self.add_enrolment(peer, studio, &mut command),
                None => _ = command.arg("seed").args(served),
            },
            Role::Mirror => unreachable!("mirrors are not among the peers"),
            Role::Player if self.plan.has_installs() => {
                self.add_download(peer, command.arg("update").arg(manifest).arg("--install"));
                command
                    .args(["--product=lab", "--keep-current"].iter().filter(|_| self.plan.channel));
            }
            Role::Player => {
                self.add_download(peer, command.arg("get").arg(manifest).arg("--output"))
            }
        }
        command.args(self.plan.channel.then(|| format!("--publisher={}", self.publisher.id())));
        command.arg("--commands");
        command
    }

    fn attacker(
        &self,
        peer: PeerIndex,
        attack: Attack,
        (release_us, live): (u64, Release),
        seed: u64,
    ) -> Command {
        let mut command = Command::new(&self.programs.attacker);
        command.arg("attacker");
        // The service gives tickets only for a channel.
        match self.studio.as_ref().filter(|_| self.accounts_for(peer).is_some()) {
            Some(studio) => command
                .arg(studio.channel_url())
                .arg(format!("--publisher={}", self.publisher.id())),
            None => command.arg(self.folder.manifest_of(live)),
        };
        self.add_download(peer, command.arg("--output"));
        command.arg("--attack").arg(attack.kind.to_string());
        command.arg("--from-us").arg((release_us + attack.from_us).to_string());
        command.arg("--seed").arg(seed.to_string());
        command.arg("--patch").arg(if self.plan.channel {
            self.objects()
        } else {
            self.folder.patch()
        });
        command.arg("--coven").arg(self.coven());
        command.arg("--admission-key").arg(self.admission_key());
        command.arg("--tickets").arg(attack.tickets.to_string());
        if let Some(per_s) = attack.per_s {
            command.arg("--per-s").arg(per_s.to_string());
        }
        command
    }

    /// `command` ends with the option that names the output.
    fn add_download(&self, peer: PeerIndex, command: &mut Command) {
        let planned = &self.plan.peers[peer];
        let linger_us = planned.linger_us.unwrap_or(self.plan.deadline_us + LINGER_BEYOND_US);
        command.arg(self.folder.output(planned));
        command.arg("--linger").arg(format!("{}ms", linger_us / 1000));
    }

    /// Peers learn of each other from origins. One that is ever without an origin
    /// gets a few addresses instead, as a launcher's account service might give.
    /// That service cannot tell who is up or honest, so neither does this.
    fn first_contacts(&self, peer: PeerIndex, rng: &mut ChaCha8Rng) -> Vec<PeerIndex> {
        let peers = &self.plan.peers;
        if !self.stranded[peer] || peers[peer].role == Role::Origin {
            return Vec::new();
        }
        let listed = |&other: &PeerIndex| {
            other != peer && peers[other].role != Role::Origin && peers[other].nat == Nat::None
        };
        let candidates: Vec<_> = (0..peers.len()).filter(listed).collect();
        let groups = candidates.chunk_by(|&a, &b| peers[a].group == peers[b].group);
        groups.flat_map(|group| group.sample(rng, CONTACTS_PER_GROUP)).copied().collect()
    }
}
