//! A network for tests whose files name fixed ports.

use std::fs::File;
use std::process::Command;

use crate::harness::Process;

/// Each test has a network of its own, or else waits for its turn.
pub(crate) enum Network {
    Apart(Process),
    Shared { _lock: File },
}

impl Network {
    pub(crate) fn new() -> Self {
        let mut holder = Command::new("sh");
        holder.args([
            "-c",
            "exec unshare -rn sh -c 'ip link set lo up && echo up && exec sleep 900'",
        ]);
        let mut holder = Process::spawn(holder);
        if holder.wait_until(|line| line == "up").is_some() {
            return Self::Apart(holder);
        }
        let lock = File::create(concat!(env!("CARGO_TARGET_TMPDIR"), "/stored-ports")).unwrap();
        lock.lock().unwrap();
        Self::Shared { _lock: lock }
    }

    /// The same program, arguments and variables, in this network.
    pub(crate) fn enter(&self, plain: Command) -> Command {
        let Self::Apart(holder) = self else { return plain };
        let mut command = Command::new("nsenter");
        command.args(["-U", "-n", "--preserve-credentials", "-t", &holder.id().to_string()]);
        command.arg(plain.get_program()).args(plain.get_args());
        for (name, value) in plain.get_envs() {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        command
    }
}
