//! The shipped command as a child process, and what it uses.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use patchswarm_trust::PeerId;

use crate::stage::Stage;
use crate::tally::{Phase, Tally};
use crate::usage::Usage;

/// How often a process's memory is looked at.
const SAMPLE_EVERY: Duration = Duration::from_millis(100);

/// Starts processes in the folder that holds the patch.
pub(crate) struct Launcher {
    program: PathBuf,
    folder: PathBuf,
    /// Each process has its state in a folder of its name under this.
    states: PathBuf,
}

/// Killed when it is dropped.
pub(crate) struct Process {
    pub(crate) child: Child,
    log: PathBuf,
    /// As of the end of the last phase, and when that was.
    usage: (Usage, Instant),
}

impl Launcher {
    /// By default the `program` is the `patchswarm` beside this one.
    pub(crate) fn new(program: Option<&Path>, folder: &Path, states: &Path) -> Result<Self> {
        let beside = std::env::current_exe()?.with_file_name("patchswarm");
        let program = fs::canonicalize(program.unwrap_or(&beside))?;
        Ok(Self { program, folder: folder.into(), states: fs::canonicalize(states)? })
    }

    /// `cores` is a list as `taskset -c` takes it; without one, any core will do.
    pub(crate) fn command(&self, name: &str, cores: Option<&str>, line: &str) -> Command {
        let mut command = Command::new(cores.map_or(&*self.program, |_| Path::new("taskset")));
        if let Some(cores) = cores {
            command.args(["-c", cores]).arg(&self.program);
        }
        command.args(line.split(' ')).arg("--state").arg(self.states.join(name));
        command.current_dir(&self.folder).stdout(Stdio::null());
        command
    }

    pub(crate) fn origin(&self, stage: &Stage, cores: Option<&str>) -> Result<Process> {
        let line = "origin patch.manifest patch.bin --key origin.key --listen";
        self.start("origin", self.command("origin", cores, &format!("{line} {}", stage.address)))
    }

    /// Gives the process of this name a key, and a ticket in the file `NAME.ticket`.
    pub(crate) fn enrol(&self, stage: &Stage, name: &str, seeder: bool) -> Result<PeerId> {
        let (identity, ticket) = stage.account(seeder);
        fs::create_dir_all(self.states.join(name))?;
        fs::write(self.states.join(name).join("identity.key"), identity.to_text())?;
        fs::write(self.folder.join(format!("{name}.ticket")), ticket.to_string())?;
        Ok(identity.id())
    }

    pub(crate) fn start(&self, name: &str, mut command: Command) -> Result<Process> {
        let log = self.folder.join(format!("{name}.log"));
        let child = command.stderr(File::create(&log)?).spawn();
        let child = child.with_context(|| format!("cannot run {:?}", command.get_program()))?;
        Ok(Process { child, log, usage: (Usage::default(), Instant::now()) })
    }
}

impl Process {
    /// Lets a phase pass, and prints what happened in it.
    pub(crate) async fn watch(
        &mut self,
        name: &'static str,
        span: Duration,
        tally: &Tally,
    ) -> Result<Phase> {
        let (began, mut peak_mib) = (Instant::now(), 0.0_f64);
        while peak_mib == 0.0 || began.elapsed() < span {
            tokio::time::sleep(SAMPLE_EVERY).await;
            let is_running = matches!(self.child.try_wait(), Ok(None));
            ensure!(is_running, "the process ended:\n{}", fs::read_to_string(&self.log)?);
            let status = fs::read_to_string(self.root().join("status"))?;
            let own = status.lines().find(|line| line.starts_with("RssAnon"));
            peak_mib = peak_mib.max(own.and_then(|line| field(line, 1)).unwrap_or(0.0) / 1024.0);
        }
        let usage = Usage { peak_mib, ..self.times()? };
        let (from, since) = std::mem::replace(&mut self.usage, (usage, Instant::now()));
        let phase = tally.end_phase(name, since.elapsed(), [from, usage]);
        println!("{phase}");
        Ok(phase)
    }

    fn root(&self) -> PathBuf {
        format!("/proc/{}", self.child.id()).into()
    }

    fn times(&self) -> Result<Usage> {
        // User and system time, in hundredths of a second. They include threads that have ended.
        let stat = fs::read_to_string(self.root().join("stat"))?;
        let ticks: f64 = [13, 14].iter().filter_map(|&at| field(&stat, at)).sum();
        let read = field(&fs::read_to_string(self.root().join("io"))?, 1).unwrap_or(0.0);
        let mut usage = Usage { all_cpu: ticks / 100.0, read, ..Usage::default() };
        for thread in fs::read_dir(self.root().join("task"))? {
            let thread = thread?.path();
            if fs::read_to_string(thread.join("comm")).is_ok_and(|name| name.trim() == "peer") {
                let times = fs::read_to_string(thread.join("schedstat"))?;
                usage.loop_cpu += field(&times, 0).unwrap_or(0.0) / 1e9;
                usage.loop_starved += field(&times, 1).unwrap_or(0.0) / 1e9;
            }
        }
        Ok(usage)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

fn field(text: &str, at: usize) -> Option<f64> {
    text.split_whitespace().nth(at)?.parse().ok()
}
