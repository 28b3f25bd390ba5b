//! A published patch in a folder of its own, and the processes that run there.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub(crate) const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
pub(crate) const BINARY: &str = env!("CARGO_BIN_EXE_patchswarm");

/// Only ever reached by a hang, however slow the machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

pub(crate) const MIB: usize = 1 << 20;

/// A generation's length at the default block size for small patches.
pub(crate) const GENERATION: usize = MIB / 2;

/// An option that makes a few MiB take long enough for a test to step in.
pub(crate) const SLOWLY: &str = "--down-mbit 8";

pub(crate) struct Launch {
    folder: TempDir,
    /// Stands for `/run`.
    runtime_folder: TempDir,
    pub(crate) bytes: Vec<u8>,
    pub(crate) port: u16,
}

/// Killed when dropped.
pub(crate) struct Process {
    child: Child,
    events: Receiver<Value>,
    deadline: Instant,
    /// Every event that has been waited past.
    pub(crate) seen: Vec<Value>,
}

impl Launch {
    /// Writes `patch` and publishes it into `pub/`, with one origin.
    pub(crate) fn new(size: usize, options: &str) -> Self {
        let mut bytes = vec![0; size];
        rand::fill(&mut bytes[..]);
        let [folder, runtime_folder] = [(); 2].map(|()| TempDir::new().unwrap());
        let launch = Self { folder, runtime_folder, bytes, port: free_port() };
        launch.write("patch", &launch.bytes);
        launch.publish("patch", "pub", options);
        launch
    }

    pub(crate) fn publish(&self, file: &str, out: &str, options: &str) {
        let origin = format!("--origin localhost:{} --key-interval 500ms", self.port);
        self.succeed(&format!("publish {file} {origin} --out {out} {options}"));
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub(crate) fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.path(name)).unwrap()
    }

    pub(crate) fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.path(name), bytes).unwrap();
    }

    /// Copies a file, or a folder over whatever another holds. A program stays one.
    pub(crate) fn copy(&self, from: &str, to: &str) {
        let Ok(children) = fs::read_dir(self.path(from)) else {
            self.write(to, self.read(from));
            let mode = self.path(from).metadata().unwrap().permissions();
            if std::os::unix::fs::PermissionsExt::mode(&mode) & 0o100 != 0 {
                fs::set_permissions(self.path(to), mode).unwrap();
            }
            return;
        };
        fs::create_dir_all(self.path(to)).unwrap();
        for name in children.map(|it| it.unwrap().file_name().into_string().unwrap()) {
            self.copy(&format!("{from}/{name}"), &format!("{to}/{name}"));
        }
    }

    /// An origin that starts after this is unsure, as after a reboot or on another machine.
    pub(crate) fn reboot(&self) {
        fs::remove_dir_all(self.runtime_folder.path().join("patchswarm")).ok();
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.path(name).exists()
    }

    pub(crate) fn assert_is_the_patch(&self, name: &str) {
        assert!(self.read(name) == self.bytes, "{name} is not the patch");
    }

    /// Makes one byte of every generation differ from the patch, in place, as a program would.
    pub(crate) fn edit(&self, name: &str) -> File {
        let file = File::options().write(true).open(self.path(name)).unwrap();
        for offset in (7..self.bytes.len()).step_by(GENERATION) {
            file.write_all_at(&[!self.bytes[offset]], offset as u64).unwrap();
        }
        file
    }

    /// The same as a failing disk would, which leaves the modification time alone.
    pub(crate) fn rot(&self, name: &str) {
        let modified = fs::metadata(self.path(name)).unwrap().modified().unwrap();
        self.edit(name).set_modified(modified).unwrap();
    }

    /// Makes `NAME.state` and `NAME.ticket`, and returns the options that use them.
    pub(crate) fn admit(&self, name: &str) -> String {
        let key = self.succeed(&format!("identity --state {name}.state"));
        let ticket =
            self.succeed(&format!("ticket pub/patch.manifest {key} --key pub/admission.key"));
        self.write(&format!("{name}.ticket"), ticket);
        format!("--state {name}.state --ticket {name}.ticket")
    }

    /// Runs a command that needs no network, and returns what it printed.
    pub(crate) fn succeed(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    pub(crate) fn fail(&self, line: &str, code: i32, advice: &str) {
        Process::spawn(self.command(line)).expect_failure(code, advice);
    }

    /// Starts a peer on any loopback port.
    pub(crate) fn start(&self, line: &str) -> Process {
        Process::spawn(self.command(&format!("{line} --json --listen 127.0.0.1:0")))
    }

    /// A disk on which nothing can be written beyond the first MiB or two of a file.
    pub(crate) fn start_on_a_full_disk(&self, line: &str) -> Process {
        let mut command = Command::new("sh");
        let script = format!("ulimit -f 2048; exec \"$0\" {line} --json --listen 127.0.0.1:0");
        command.current_dir(&self.folder).args(["-c", &script, BINARY]);
        Process::spawn(command)
    }

    /// Starts a peer that has `hosts` for its hosts file. `None` where no namespace can be made for that.
    pub(crate) fn start_with_hosts(&self, hosts: &str, line: &str) -> Option<Process> {
        self.write("hosts", hosts);
        let command = |then: &str| {
            let mut command = Command::new("unshare");
            let script = format!("mount --bind hosts /etc/hosts && {then}");
            command.current_dir(&self.folder).env("RESOLV_MULTI", "on");
            command.args(["-rm", "sh", "-c", &script, BINARY]);
            command
        };
        command("true").output().ok().filter(|output| output.status.success())?;
        Some(Process::spawn(command(&format!("exec \"$0\" {line} --json --listen 127.0.0.1:0"))))
    }

    /// The same for a player and its origin, on a machine of their own that has only loopback, with IPv6.
    pub(crate) fn start_apart(&self, hosts: &str, origin: &str, player: &str) -> Option<Process> {
        self.write("hosts", hosts);
        let command = |then: &str| {
            let mut command = Command::new("unshare");
            let first = "mount --bind hosts /etc/hosts && ip link set lo up";
            let script = format!("{first} && grep -q lo /proc/net/if_inet6 && {then}");
            command.current_dir(&self.folder).env("RESOLV_MULTI", "on");
            command.args(["-rmnpf", "--kill-child", "--mount-proc", "sh", "-c", &script, BINARY]);
            command
        };
        command("true").output().ok().filter(|output| output.status.success())?;
        let both = format!("{{ \"$0\" {origin} >/dev/null & exec \"$0\" {player} --json; }}");
        Some(Process::spawn(command(&both)))
    }

    pub(crate) fn get(&self, output: &str, options: &str) -> Process {
        self.start(&format!("get pub/patch.manifest --output {output} {options}"))
    }

    pub(crate) fn seed(&self, file: &str, options: &str) -> Process {
        self.start(&format!("seed pub/patch.manifest {file} {options}"))
    }

    /// Returns once it listens. What servers have noted beside the patch is deleted first, and it does not take `pub/`
    /// for the studio's folder. So it knows of a withdrawal only by its state folder, or by being told.
    pub(crate) fn origin(&self) -> Process {
        self.delete_markers();
        let (key, aside) = (self.path("pub/publisher.key"), self.path("publisher.aside"));
        let is_hidden = fs::rename(&key, &aside).is_ok();
        let line = "origin pub/patch.manifest patch --key pub/origin-0.key --trust-disk --json";
        let listen = format!("--listen 127.0.0.1:{}", self.port);
        let mut origin = Process::spawn(self.command(&format!("{line} {listen}")));
        origin.expect("started");
        is_hidden.then(|| fs::rename(aside, key).unwrap());
        origin
    }

    pub(crate) fn delete_markers(&self) {
        let files = fs::read_dir(&self.folder).unwrap().map(|it| it.unwrap().path());
        let notes = files.filter(|it| it.extension().is_some_and(|it| it == "withdrawn"));
        notes.for_each(|note| fs::remove_file(note).unwrap());
    }

    /// The same, for an origin that may open only so many files and sockets.
    pub(crate) fn origin_with_descriptors(&self, patch: &str, descriptors: u32) -> Process {
        let line = format!("origin pub/patch.manifest {patch} --key pub/origin-0.key --json");
        let script =
            format!("ulimit -n {descriptors}; exec \"$0\" {line} --listen 127.0.0.1:{}", self.port);
        let mut command = Command::new("sh");
        command.current_dir(&self.folder).args(["-c", &script, BINARY]);
        let mut origin = Process::spawn(command);
        origin.expect("started");
        origin
    }

    /// Has these functions, in C, take the place of the system's in that command.
    pub(crate) fn preload(&self, command: &mut Command, functions: &str) {
        let headers = ["fcntl", "sys/syscall", "unistd"].map(|it| format!("#include <{it}.h>\n"));
        self.write("preloaded.c", headers.concat() + functions);
        let mut compiler = Command::new("cc");
        compiler.args(["-w", "-shared", "-fPIC", "preloaded.c", "-o", "preloaded.so"]);
        assert!(compiler.current_dir(&self.folder).status().unwrap().success());
        command.env("LD_PRELOAD", self.path("preloaded.so"));
    }

    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.current_dir(&self.folder).args(line.split_whitespace());
        for name in ["http_proxy", "https_proxy", "all_proxy", "no_proxy"] {
            command.env_remove(name).env_remove(name.to_uppercase());
        }
        command.env("RUNTIME_DIRECTORY", self.runtime_folder.path());
        command
    }
}

impl Process {
    pub(crate) fn spawn(mut command: Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let (sender, events) = mpsc::channel();
        std::thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                sender.send(serde_json::from_str(&line).unwrap_or(Value::String(line))).ok();
            }
        });
        Self { child, events, deadline: Instant::now() + PATIENCE, seen: Vec::new() }
    }

    /// Waits for the next event of this name.
    pub(crate) fn expect(&mut self, name: &str) -> Value {
        self.wait_until(|event| event["event"] == name)
            .unwrap_or_else(|| panic!("it ended without {name}, after {:?}", self.seen.last()))
    }

    /// Waits for a line of plain text that starts so, and returns the rest of it.
    pub(crate) fn expect_line(&mut self, start: &str) -> String {
        let line = self.wait_until(|line| line.as_str().is_some_and(|it| it.starts_with(start)));
        let line = line.unwrap_or_else(|| panic!("it ended without {start:?}: {:?}", self.end()));
        line.as_str().unwrap()[start.len()..].trim().into()
    }

    /// Waits until this much is decoded, and returns how much is.
    pub(crate) fn expect_verified(&mut self, bytes: usize) -> usize {
        loop {
            let verified = self.expect("progress")["verified_bytes"].as_u64().unwrap() as usize;
            if verified >= bytes {
                return verified;
            }
        }
    }

    /// The option with which another peer finds this one.
    pub(crate) fn contact(&mut self) -> String {
        let earlier = self.seen.iter().find(|event| event["event"] == "started").cloned();
        let started = earlier.unwrap_or_else(|| self.expect("started"));
        let field = |name: &str| started[name].as_str().unwrap();
        format!("--peer {}@{}", field("peer"), field("listen"))
    }

    pub(crate) fn id(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn count(&self, name: &str) -> usize {
        self.seen.iter().filter(|event| event["event"] == name).count()
    }

    pub(crate) fn terminate(&mut self) -> &mut Self {
        self.signal(Signal::TERM)
    }

    pub(crate) fn signal(&mut self, signal: Signal) -> &mut Self {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
        self
    }

    pub(crate) fn kill(&mut self) -> &mut Self {
        self.child.kill().unwrap();
        self
    }

    pub(crate) fn expect_success(&mut self) {
        let (code, errors) = self.end();
        assert_eq!(code, Some(0), "{errors}");
    }

    pub(crate) fn expect_failure(&mut self, code: i32, advice: &str) {
        let (actual, errors) = self.end();
        assert_eq!(actual, Some(code), "{errors}");
        assert!(errors.contains(advice), "no {advice:?} in: {errors}");
    }

    /// The exit code, and all that went to standard error.
    pub(crate) fn end(&mut self) -> (Option<i32>, String) {
        self.wait_until(|_| false);
        let mut errors = String::new();
        self.child.stderr.take().unwrap().read_to_string(&mut errors).unwrap();
        (self.child.wait().unwrap().code(), errors)
    }

    /// `None` if the process ended first.
    pub(crate) fn wait_until(&mut self, wanted: impl Fn(&Value) -> bool) -> Option<Value> {
        loop {
            match self.events.recv_timeout(self.deadline.saturating_duration_since(Instant::now()))
            {
                Ok(event) => self.seen.push(event),
                Err(RecvTimeoutError::Disconnected) => return None,
                Err(RecvTimeoutError::Timeout) => panic!("it hangs, after {:?}", self.seen.last()),
            }
            if let Some(event) = self.seen.last().filter(|event| wanted(event)) {
                return Some(event.clone());
            }
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

/// An origin needs a port and the next. These lie below the range that systems hand out, and
/// no two tests get the same.
pub(crate) fn free_port() -> u16 {
    let is_free = |port: u16| {
        let at = |port| ("127.0.0.1", port);
        TcpListener::bind(at(port)).is_ok() && (0..2).all(|n| UdpSocket::bind(at(port + n)).is_ok())
    };
    static NEXT: LazyLock<AtomicU16> =
        LazyLock::new(|| AtomicU16::new(rand::random_range(10_000..30_000)));
    std::iter::repeat_with(|| NEXT.fetch_add(2, Ordering::Relaxed)).find(|&p| is_free(p)).unwrap()
}
