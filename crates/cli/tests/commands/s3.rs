//! Real S3 servers for the tests, on loopback, and a proxy that makes one misbehave.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use tempfile::TempDir;

use crate::harness::{PATIENCE, free_port};
use crate::web::reply;

/// Made up, for servers that the tests start.
pub(crate) const KEY_ID: &str = "patchswarm-tests";
pub(crate) const SECRET: &str = "made-up-for-the-tests";

pub(crate) const BUCKET: &str = "games";

/// A server with one empty bucket. Killed when dropped.
pub(crate) struct Server {
    child: Child,
    pub(crate) port: u16,
    folder: TempDir,
}

impl Server {
    /// Anyone may read its bucket. `None` if MinIO is not installed.
    pub(crate) fn minio() -> Option<Self> {
        let port = free_port();
        let mut command = isolated("minio");
        command.args(["server", "--quiet", "--address", &format!("127.0.0.1:{port}"), "data"]);
        command.envs([("MINIO_ROOT_USER", KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET)]);
        command.envs(
            ["UPDATE", "BROWSER", "CALLHOME_ENABLE"].map(|it| (format!("MINIO_{it}"), "off")),
        );
        // Lets the data lie on the system's own disk.
        command.env("MINIO_CI_CD", "1");
        let mut server = Self::start(command, port, "data")?;
        server.wait_until(|server| server.put("", ""));
        let policy = serde_json::json!({ "Version": "2012-10-17", "Statement": [{
            "Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "s3:ListBucket"],
            "Resource": [format!("arn:aws:s3:::{BUCKET}"), format!("arn:aws:s3:::{BUCKET}/*")],
        }]});
        server.wait_until(|server| server.put("?policy=", &policy.to_string()));
        Some(server)
    }

    /// A server that ignores the conditions of a PUT. `None` if rclone is not installed.
    pub(crate) fn rclone() -> Option<Self> {
        let port = free_port();
        let mut command = isolated("rclone");
        command.args(["serve", "s3", "data", "--addr", &format!("127.0.0.1:{port}")]);
        command.args(["--auth-key", &format!("{KEY_ID},{SECRET}")]);
        let mut server = Self::start(command, port, &format!("data/{BUCKET}"))?;
        server.wait_until(|_| TcpStream::connect(("127.0.0.1", port)).is_ok());
        Some(server)
    }

    fn start(mut command: Command, port: u16, data: &str) -> Option<Self> {
        let folder = TempDir::new().unwrap();
        fs::create_dir_all(folder.path().join(data)).unwrap();
        let log = fs::File::create(folder.path().join("log")).unwrap();
        command.current_dir(&folder).env("HOME", folder.path());
        let Ok(child) = command.stdout(Stdio::null()).stderr(log).spawn() else {
            crate::skip(&format!("{} is not installed", command.get_program().display()));
            return None;
        };
        Some(Self { child, port, folder })
    }

    fn wait_until(&mut self, is_ready: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !is_ready(self) {
            let is_running = self.child.try_wait().unwrap().is_none();
            let log = fs::read_to_string(self.folder.path().join("log")).unwrap();
            assert!(is_running && Instant::now() < deadline, "the S3 server did not start: {log}");
            thread::sleep(Duration::from_millis(50));
        }
    }

    pub(crate) fn url(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    /// A signed PUT of the bucket's URL with this ending. `body` may be curl's `@FILE`.
    pub(crate) fn put(&self, ending: &str, body: &str) -> bool {
        let mut curl = isolated("curl");
        curl.args([
            "-qfs",
            "-X",
            "PUT",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--data-binary",
            body,
        ]);
        curl.args([
            "-u",
            &format!("{KEY_ID}:{SECRET}"),
            "-H",
            "x-amz-content-sha256:UNSIGNED-PAYLOAD",
        ]);
        let output = curl.arg(format!("{}/{BUCKET}{ending}", self.url())).output();
        output.expect("the tests of a bucket need curl").status.success()
    }

    /// The head and the body of an unsigned GET of a file in the bucket.
    pub(crate) fn get(&self, name: &str) -> (String, Vec<u8>) {
        let (mut stream, mut answer) =
            (TcpStream::connect(("127.0.0.1", self.port)).unwrap(), Vec::new());
        write!(stream, "GET /{BUCKET}/{name} HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n").unwrap();
        stream.read_to_end(&mut answer).unwrap();
        let body =
            answer.split_off(answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
        (String::from_utf8(answer).unwrap(), body)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

/// With none of this machine's proxies, credentials or settings.
fn isolated(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env_clear().envs(std::env::var_os("PATH").map(|it| ("PATH", it))).stdin(Stdio::null());
    command
}

/// What a [`Proxy`] does with one request.
pub(crate) enum Fate {
    Pass,
    /// The server never sees the request, and the caller gets this status and S3 error code.
    Refuse(u16, &'static str),
    /// The server never sees the request, and the caller gets this status with the proxy's own page.
    Page(u16),
    /// The server obeys, and the caller gets status 503.
    LoseReply,
    /// The server obeys, and the caller's connection is closed.
    HangUp,
}

type Judge = dyn Fn(&str, &str) -> Fate + Send + Sync;

/// Stands in front of a server until the tests end.
pub(crate) struct Proxy {
    pub(crate) url: String,
    judge: Arc<Mutex<Arc<Judge>>>,
}

impl Proxy {
    /// At first every request passes.
    pub(crate) fn before(server: &Server) -> Self {
        let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), server.port);
        let url = format!("http://{}", listener.local_addr().unwrap());
        let judge = Arc::new(Mutex::<Arc<Judge>>::new(Arc::new(|_, _| Fate::Pass)));
        let shared = judge.clone();
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let judge = shared.lock().unwrap().clone();
                thread::spawn(move || relay(caller, port, &*judge));
            }
        });
        Self { url, judge }
    }

    /// `judge` is given each request's method and path, and may block.
    pub(crate) fn set(&self, judge: impl Fn(&str, &str) -> Fate + Send + Sync + 'static) {
        *self.judge.lock().unwrap() = Arc::new(judge);
    }
}

fn relay(mut caller: TcpStream, port: u16, judge: &Judge) -> Option<()> {
    let mut reader = BufReader::new(&caller);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
    let len = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; len.unwrap_or(0)];
    reader.read_exact(&mut body).ok()?;
    let mut words = head.first()?.split(' ');
    let fate = judge(words.next()?, words.next()?);
    let mut answer = Vec::new();
    if !matches!(fate, Fate::Refuse(..) | Fate::Page(_)) {
        let mut server = TcpStream::connect(("127.0.0.1", port)).ok()?;
        let head = format!("{}\r\nConnection: close\r\n\r\n", head.join("\r\n"));
        server.write_all(&[head.as_bytes(), &body].concat()).ok()?;
        server.read_to_end(&mut answer).ok()?;
    }
    let error = |code| format!("<Error><Code>{code}</Code><Message>By the test.</Message></Error>");
    match fate {
        Fate::Pass => caller.write_all(&answer).ok()?,
        Fate::Refuse(status, code) => reply(&mut caller, status, error(code).as_bytes()),
        Fate::Page(status) => reply(&mut caller, status, b"no such service\n"),
        Fate::HangUp => {}
        Fate::LoseReply => reply(&mut caller, 503, error("ServiceUnavailable").as_bytes()),
    }
    Some(())
}
