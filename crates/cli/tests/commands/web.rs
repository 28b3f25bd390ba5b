//! Real web servers for the tests: nginx, and tinyproxy or squid in front of it.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crate::harness::{Launch, PATIENCE, Process, free_port};

/// Serves a launch's folder, over HTTP and HTTPS, and under some paths does it badly.
pub(crate) struct Nginx {
    _process: Process,
    port: u16,
    tls_port: u16,
}

impl Nginx {
    /// `None` if it is not installed. `ca.pem` in the launch's folder vouches for it.
    pub(crate) fn start(launch: &Launch) -> Option<Self> {
        let root = launch.path("").display().to_string();
        let plain = "http://127.0.0.1:PORT";
        let settings = format!(
            "root {root};
             location /no-ranges/ {{ alias {root}; max_ranges 0; }}
             location /trickling/ {{ alias {root}; limit_rate 200; }}
             location ~ ^/lost/.*statement$ {{ return 302 {plain}/; }}
             location ~ ^/moved/(.*statement)$ {{ return 302 {plain}/$1; }}
             location /moved/ {{ alias {root}; }}
             location /lost/ {{ alias {root}; }}
             location ~ ^/to-http/(.*) {{ return 302 {plain}/$1; }}"
        );
        Self::with(launch, &settings)
    }

    /// With these settings for its server, in which `:PORT` is its port for plain HTTP. They may use
    /// a cache called `patches`.
    pub(crate) fn with(launch: &Launch, settings: &str) -> Option<Self> {
        let (port, tls_port) = (free_port(), free_port());
        let settings = settings.replace(":PORT", &format!(":{port}"));
        let certified = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        launch.write("ca.pem", certified.cert.pem());
        launch.write("tls.key", certified.signing_key.serialize_pem());
        let root = launch.path("").display().to_string();
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|kind| format!("{kind}_temp_path {root}nginx-temp;"))
            .concat();
        let config = format!(
            "daemon off; master_process off; pid {root}nginx.pid; events {{}}
             http {{
                 {temporary} access_log {root}access.log; gzip on; gzip_types *;
                 proxy_cache_path {root}nginx-cache keys_zone=patches:1m;
                 ssl_certificate {root}ca.pem; ssl_certificate_key {root}tls.key;
                 server {{ listen 127.0.0.1:{port}; listen 127.0.0.1:{tls_port} ssl; {settings}
                 }}
             }}"
        );
        launch.write("nginx.conf", config);
        // Nobody reads its standard error, and a full pipe would stop it.
        let args = ["-e", "error.log", "-p", &root, "-c", "nginx.conf"];
        Some(Self { _process: serve("nginx", &args, tls_port)?, port, tls_port })
    }

    pub(crate) fn http(&self, path: &str) -> String {
        format!("http://127.0.0.1:{}/{path}", self.port)
    }

    /// The head of its answer for a path.
    pub(crate) fn head(&self, path: &str) -> String {
        let mut stream = TcpStream::connect(("127.0.0.1", self.port)).unwrap();
        write!(stream, "HEAD /{path} HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    }

    pub(crate) fn https(&self, path: &str) -> String {
        format!("https://localhost:{}/{path}", self.tls_port)
    }
}

/// Starts a proxy that logs to `proxy.log`, and returns its URL too.
pub(crate) fn proxy(launch: &Launch) -> Option<(Process, String)> {
    let (port, log) = (free_port(), launch.path("proxy.log"));
    let config = format!("Port {port}\nListen 127.0.0.1\nLogFile {log:?}\nLogLevel Connect\n");
    launch.write("proxy.conf", config);
    let process = serve("tinyproxy", &["-d", "-c", launch.path("proxy.conf").to_str()?], port)?;
    Some((process, format!("http://127.0.0.1:{port}")))
}

/// Starts a caching proxy with squid's usual lifetimes, and returns its URL too.
pub(crate) fn squid(launch: &Launch) -> Option<(Process, String)> {
    let port = free_port();
    let config = format!(
        "http_port 127.0.0.1:{port}\nhttp_access allow all\nrefresh_pattern . 0 20% 4320\n\
         visible_hostname cache\ndns_nameservers 127.0.0.1\npinger_enable off\npid_filename none\n\
         access_log none\ncache_log /dev/null\nnetdb_filename none\n"
    );
    launch.write("squid.conf", config);
    let (name, config) = (format!("test{port}"), launch.path("squid.conf"));
    let process = serve("squid", &["-N", "-n", &name, "-f", config.to_str()?], port)?;
    Some((process, format!("http://127.0.0.1:{port}")))
}

/// Returns once the program listens on `port`.
fn serve(program: &str, args: &[&str], port: u16) -> Option<Process> {
    let runs = |path: &String| Command::new(path).arg("-v").stdin(Stdio::null()).output().is_ok();
    let Some(path) = [program.into(), format!("/usr/sbin/{program}")].into_iter().find(runs) else {
        crate::skip(&format!("{program} is not installed"));
        return None;
    };
    let mut command = Command::new(path);
    command.args(args);
    let (process, deadline) = (Process::spawn(command), Instant::now() + PATIENCE);
    while TcpStream::connect(("127.0.0.1", port)).is_err() {
        assert!(Instant::now() < deadline, "{program} does not listen");
        thread::sleep(Duration::from_millis(20));
    }
    Some(process)
}

/// A web server on loopback whose every answer is up to `answer`, which is given the path and the
/// caller. Returns its URL. It runs until the tests end.
pub(crate) fn scripted(answer: impl Fn(&str, &mut TcpStream) + Send + Sync + 'static) -> String {
    scripted_by_head(move |path, _, caller| answer(path, caller))
}

/// The same, for an `answer` that is given the lines of the request too.
pub(crate) fn scripted_by_head(
    answer: impl Fn(&str, &[String], &mut TcpStream) + Send + Sync + 'static,
) -> String {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            let answer = answer.clone();
            thread::spawn(move || {
                let lines = BufReader::new(&caller).lines().map_while(Result::ok);
                let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
                if let Some(path) = head.first().and_then(|line| line.split(' ').nth(1)) {
                    answer(path, &head, &mut caller);
                }
            });
        }
    });
    url
}

pub(crate) fn reply(caller: &mut TcpStream, status: u16, body: &[u8]) {
    let head = format!(
        "HTTP/1.1 {status} \r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
        body.len()
    );
    caller.write_all(&[head.as_bytes(), body].concat()).ok();
}
