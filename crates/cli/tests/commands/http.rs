//! A client for what a peer serves over HTTP.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{PATIENCE, Process};

pub(crate) struct Site {
    pub(crate) address: String,
}

impl Site {
    pub(crate) fn of(peer: &mut Process) -> Self {
        Self::at(peer.expect("http")["url"].as_str().unwrap())
    }

    pub(crate) fn at(url: &str) -> Self {
        Self { address: url.trim_start_matches("http://").trim_end_matches('/').into() }
    }

    /// The status and the body.
    pub(crate) fn request(&self, method: &str, path: &str) -> (u16, Vec<u8>) {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(format!("{method} {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply).unwrap();
        let code = String::from_utf8_lossy(&reply[9..12]).parse().unwrap();
        let head_len = reply.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4;
        (code, reply.split_off(head_len))
    }

    pub(crate) fn code(&self, path: &str) -> u16 {
        self.request("GET", path).0
    }

    pub(crate) fn json(&self, path: &str) -> Value {
        serde_json::from_slice(&self.request("GET", path).1).unwrap()
    }

    pub(crate) fn metric(&self, name: &str) -> Option<f64> {
        let text = String::from_utf8(self.request("GET", "/metrics").1).unwrap();
        let start = format!("patchswarm_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok())
    }

    #[track_caller]
    pub(crate) fn wait_until(&self, holds: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !holds(self) {
            assert!(Instant::now() < deadline, "it never held; {}", self.json("/health"));
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}
