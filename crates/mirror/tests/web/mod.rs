//! A web server on loopback whose every answer is up to the test.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Instant;

/// A request, as the server saw it.
#[derive(Clone, Debug)]
pub(crate) struct Asked {
    /// From 0.
    pub(crate) number: usize,
    pub(crate) at: Instant,
    /// In lower case.
    pub(crate) lines: Vec<String>,
}

pub(crate) struct Server {
    pub(crate) url: String,
    log: Arc<Mutex<Vec<Asked>>>,
}

impl Asked {
    pub(crate) fn range(&self) -> Option<Range<usize>> {
        let mut lines = self.lines.iter();
        let (first, last) =
            lines.find_map(|it| it.strip_prefix("range: bytes=")?.split_once('-'))?;
        Some(first.parse().ok()?..last.parse::<usize>().ok()? + 1)
    }
}

impl Server {
    /// Each connection gets one answer, and is closed. It runs until the tests end.
    pub(crate) fn start(answer: impl Fn(&Asked) -> Vec<u8> + Send + Sync + 'static) -> Self {
        let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
        let url = format!("http://{}/file", listener.local_addr().unwrap());
        let server = Self { url, log: Arc::default() };
        let log = server.log.clone();
        std::thread::spawn(move || {
            for mut caller in listener.incoming().flatten() {
                let (answer, log) = (answer.clone(), log.clone());
                std::thread::spawn(move || {
                    let lines = BufReader::new(&caller).lines().map_while(Result::ok);
                    let lines = lines.take_while(|it| !it.is_empty()).map(|it| it.to_lowercase());
                    let (lines, mut log) = (Vec::from_iter(lines), log.lock().unwrap());
                    if !lines.is_empty() {
                        let asked = Asked { number: log.len(), at: Instant::now(), lines };
                        log.push(asked.clone());
                        drop(log);
                        caller.write_all(&answer(&asked)).ok();
                    }
                });
            }
        });
        server
    }

    pub(crate) fn requests(&self) -> Vec<Asked> {
        self.log.lock().unwrap().clone()
    }
}

/// `head` is the status, and any more lines.
pub(crate) fn answer(head: &str, body: &[u8]) -> Vec<u8> {
    let len = body.len();
    let head = format!("HTTP/1.1 {head}\r\nContent-Length: {len}\r\nConnection: close\r\n\r\n");
    [head.as_bytes(), body].concat()
}

/// A range of a file, or all of it. `more` is more lines for the head, each after a line's end.
pub(crate) fn part(file: &[u8], range: Option<Range<usize>>, more: &str) -> Vec<u8> {
    let len = file.len();
    match range.map(|range| range.start..range.end.min(len)) {
        None => answer(&format!("200 {more}"), file),
        Some(range) if range.is_empty() => answer("416 ", b""),
        Some(Range { start, end }) => {
            let head = format!("206 \r\nContent-Range: bytes {start}-{}/{len}{more}", end - 1);
            answer(&head, &file[start..end])
        }
    }
}

pub(crate) fn cut(mut answer: Vec<u8>, len: usize) -> Vec<u8> {
    answer.truncate(len);
    answer
}

pub(crate) async fn encoded(encoding: &str, bytes: &[u8]) -> Vec<u8> {
    use async_compression::tokio::bufread::{BrotliEncoder, GzipEncoder, ZlibEncoder, ZstdEncoder};
    use tokio::io::AsyncReadExt;

    let mut out = Vec::new();
    match encoding {
        "br" => BrotliEncoder::new(bytes).read_to_end(&mut out).await,
        "deflate" => ZlibEncoder::new(bytes).read_to_end(&mut out).await,
        "zstd" => ZstdEncoder::new(bytes).read_to_end(&mut out).await,
        _ => GzipEncoder::new(bytes).read_to_end(&mut out).await,
    }
    .unwrap();
    out
}
