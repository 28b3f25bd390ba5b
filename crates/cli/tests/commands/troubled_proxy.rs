//! A proxy that serves a launch's folder with the troubles of real proxies, caches and CDNs, and
//! counts what it is made to fetch.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::harness::{Launch, MIB};

/// Players ask for this site, which only the proxy knows.
pub(crate) const SITE: &str = "http://cdn.invalid";

const PAGE: &[u8] = b"<!DOCTYPE html><title>Sign in</title>";

/// Longer than a player waits before it tells of a slow mirror.
pub(crate) const LONG_HOLD: Duration = Duration::from_secs(11);

/// What holds for every request. The default is a sound proxy.
#[derive(Clone, Debug, Default)]
pub(crate) struct Troubles {
    /// Each connection breaks after so many bytes.
    pub(crate) breaks_after: Option<usize>,
    /// No answer holds more of a range, and each says so.
    pub(crate) range_max: Option<usize>,
    /// A longer range gets 502.
    pub(crate) refuses_over: Option<usize>,
    /// It takes each answer whole, at so many bytes a second, before it passes any on.
    pub(crate) scans_at: Option<usize>,
    /// Until it has a file, each request makes it fetch all of that, at so many bytes a second.
    pub(crate) fills_at: Option<usize>,
    pub(crate) ignores_ranges: bool,
    /// The files are stored so, and a range is one of the compressed copy.
    pub(crate) is_gzipped: bool,
    /// The first requests meet these in turn.
    pub(crate) first: Vec<Option<Mishap>>,
    /// Later ones meet one at random, with this chance.
    pub(crate) chance: f64,
}

/// What may happen to one request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mishap {
    Unavailable,
    Forbidden,
    /// With `Retry-After: 1`.
    TooMany,
    Page,
    RedirectToPage,
    HangUp,
    Cut,
    ShortRange,
    EarlyRange,
    WholeFile,
    Held,
}

/// Bytes, and requests that broke a rule.
#[derive(Debug, Default)]
pub(crate) struct Counts {
    /// For the player: sent to it, or taken for scanning.
    pub(crate) fetched: AtomicUsize,
    /// The part of that which was a whole file in place of a range, and on which the player hung up.
    pub(crate) declined: AtomicUsize,
    /// Into the cache.
    pub(crate) filled: AtomicUsize,
    /// They came between half a second after a `Retry-After` and its end. Any before may have crossed it.
    pub(crate) too_soon: AtomicUsize,
}

struct Proxy {
    root: PathBuf,
    troubles: Troubles,
    counts: Arc<Counts>,
    state: Mutex<State>,
}

struct State {
    rng: StdRng,
    requests: usize,
    files: HashMap<String, Option<Arc<Vec<u8>>>>,
    /// When each file will be in the cache.
    cached_at: HashMap<String, Instant>,
    told_to_wait_at: Option<Instant>,
}

/// One connection, and how many more bytes it will carry.
struct Caller(TcpStream, usize);

/// Returns its URL. It runs until the tests end, but holds no file once the counts are dropped.
pub(crate) fn start(launch: &Launch, troubles: Troubles, seed: u64) -> (String, Arc<Counts>) {
    let (listener, counts) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let state = Mutex::new(State {
        rng: StdRng::seed_from_u64(seed),
        requests: 0,
        files: HashMap::new(),
        cached_at: HashMap::new(),
        told_to_wait_at: None,
    });
    let proxy =
        Arc::new(Proxy { root: launch.path(""), troubles, counts: Arc::clone(&counts), state });
    listener.set_nonblocking(true).unwrap();
    thread::spawn(move || {
        while Arc::strong_count(&proxy.counts) > 1 {
            match (listener.accept(), proxy.clone()) {
                (Ok((stream, _)), proxy) => drop(thread::spawn(move || proxy.serve(stream))),
                (Err(_), _) => sleep(Duration::from_millis(2)),
            }
        }
    });
    (url, counts)
}

impl Proxy {
    fn serve(&self, stream: TcpStream) -> Option<()> {
        stream.set_nonblocking(false).and(stream.set_nodelay(true)).ok()?;
        // So that what is written has all but reached the player.
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, 64 << 10).ok()?;
        let mut lines = BufReader::new(stream.try_clone().ok()?).lines().map_while(Result::ok);
        let mut caller = Caller(stream, self.troubles.breaks_after.unwrap_or(usize::MAX));
        loop {
            let head: Vec<_> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
            let path = head.first()?.split(' ').nth(1)?.strip_prefix(SITE)?;
            let range = head.iter().find_map(|it| {
                let (first, last) = it.strip_prefix("range: bytes=")?.split_once('-')?;
                Some(first.parse().ok()?..last.parse::<usize>().ok()? + 1)
            });
            self.answer(&mut caller, path, range)?;
        }
    }

    /// `None` closes the connection.
    fn answer(&self, caller: &mut Caller, path: &str, range: Option<Range<usize>>) -> Option<()> {
        let (mishap, share) = self.draw(path);
        let is_too_long = range.as_ref().zip(self.troubles.refuses_over);
        let (head, body) = match (mishap, self.file(path)) {
            _ if path == "/portal" => ("200 \r\nContent-Type: text/html", PAGE),
            (Some(Mishap::HangUp), _) => return None,
            (Some(Mishap::Unavailable), _) => ("503 ", PAGE),
            (Some(Mishap::Forbidden), _) => ("403 ", PAGE),
            (Some(Mishap::TooMany), _) => ("429 \r\nRetry-After: 1", PAGE),
            (Some(Mishap::Page), _) => ("200 \r\nContent-Type: text/html", PAGE),
            (Some(Mishap::RedirectToPage), _) => ("302 \r\nLocation: /portal", PAGE),
            (_, None) => ("404 ", PAGE),
            _ if is_too_long.is_some_and(|(range, most)| range.len() > most) => ("502 ", PAGE),
            (_, Some(file)) if range.as_ref().is_some_and(|it| it.start >= file.len()) => {
                ("416 ", PAGE)
            }
            (_, Some(file)) => return self.send_file(caller, (path, &file), range, mishap, share),
        };
        caller.send_head(head, body.len())?;
        caller.send(body, |len| _ = self.counts.fetched.fetch_add(len, Relaxed))
    }

    fn send_file(
        &self,
        caller: &mut Caller,
        (path, file): (&str, &[u8]),
        range: Option<Range<usize>>,
        mishap: Option<Mishap>,
        share: f64,
    ) -> Option<()> {
        let troubles = &self.troubles;
        let range = range.filter(|_| !troubles.ignores_ranges && mishap != Some(Mishap::WholeFile));
        let Range { mut start, mut end } = range.clone().unwrap_or(0..file.len());
        let mut head = String::from("200 ");
        if range.is_some() {
            end = end.min(file.len()).min(start + troubles.range_max.unwrap_or(file.len()));
            match mishap {
                Some(Mishap::ShortRange) => {
                    end = start + 1 + ((end - start - 1) as f64 * share) as usize
                }
                Some(Mishap::EarlyRange) => start -= start % 50_000,
                _ => {}
            }
            head = format!("206 \r\nContent-Range: bytes {start}-{}/{}", end - 1, file.len());
        }
        head += if troubles.is_gzipped { "\r\nContent-Encoding: gzip" } else { "" };
        self.await_cache(path, file.len(), end);
        sleep(if mishap == Some(Mishap::Held) { LONG_HOLD } else { Duration::ZERO });
        // An answer that nobody waits for any more has still been taken.
        if let Some(rate) = troubles.scans_at {
            sleep(Duration::from_secs_f64((end - start) as f64 / rate as f64));
            if caller.has_left() {
                self.counts.fetched.fetch_add(end - start, Relaxed);
                return None;
            }
        }
        if mishap == Some(Mishap::Cut) {
            caller.1 = caller.1.min(((end - start) as f64 * share) as usize);
        }
        caller.send_head(&head, end - start)?;
        let mut sent = 0;
        let outcome = caller.send(&file[start..end], |len| {
            sent += len;
            self.counts.fetched.fetch_add(len, Relaxed);
        });
        if outcome.is_none() && mishap == Some(Mishap::WholeFile) {
            self.counts.declined.fetch_add(sent, Relaxed);
        }
        outcome
    }

    /// Until a fetch of the whole file has got to `end`, unless an earlier one has finished.
    fn await_cache(&self, path: &str, len: usize, end: usize) {
        let Some(rate) = self.troubles.fills_at else { return };
        let (now, time) = (Instant::now(), |len| Duration::from_secs_f64(len as f64 / rate as f64));
        let mut state = self.state.lock().unwrap();
        if now < *state.cached_at.entry(path.into()).or_insert(now + time(len)) {
            drop(state);
            self.counts.filled.fetch_add(len, Relaxed);
            sleep(time(end));
        }
    }

    /// What happens to this request, and a share of its answer for that to use.
    fn draw(&self, path: &str) -> (Option<Mishap>, f64) {
        use Mishap::*;
        const USUAL: [Mishap; 12] = [
            Unavailable,
            Forbidden,
            TooMany,
            Page,
            RedirectToPage,
            HangUp,
            Cut,
            Cut,
            ShortRange,
            ShortRange,
            EarlyRange,
            WholeFile,
        ];
        let state = &mut *self.state.lock().unwrap();
        if state.told_to_wait_at.is_some_and(|at| (500..1000).contains(&at.elapsed().as_millis())) {
            self.counts.too_soon.fetch_add(1, Relaxed);
        }
        // The scripted mishaps are for the patch.
        let is_counted = !path.contains(".statement") && path != "/portal";
        let first = self.troubles.first.get(state.requests).filter(|_| is_counted);
        state.requests += usize::from(is_counted);
        let mishap = first.copied().unwrap_or_else(|| {
            let any =
                if state.rng.random_ratio(1, 50) { Held } else { *USUAL.choose(&mut state.rng)? };
            state.rng.random_bool(self.troubles.chance).then_some(any)
        });
        // Without ranges nobody can go on from a cut.
        let is_whole = self.troubles.ignores_ranges || self.troubles.is_gzipped;
        let mishap = mishap.filter(|&it| path != "/portal" && !(is_whole && it == Cut));
        if mishap == Some(TooMany) {
            state.told_to_wait_at = Some(Instant::now());
        }
        (mishap, state.rng.random())
    }

    fn file(&self, path: &str) -> Option<Arc<Vec<u8>>> {
        let read = || {
            let bytes = std::fs::read(self.root.join(&path[1..])).ok()?;
            if !self.troubles.is_gzipped {
                return Some(Arc::new(bytes));
            }
            let mut encoder =
                flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(&bytes).and(encoder.finish()).ok().map(Arc::new)
        };
        self.state.lock().unwrap().files.entry(path.into()).or_insert_with(read).clone()
    }
}

impl Caller {
    fn send_head(&mut self, head: &str, len: usize) -> Option<()> {
        self.0
            .write_all(format!("HTTP/1.1 {head}\r\nContent-Length: {len}\r\n\r\n").as_bytes())
            .ok()
    }

    fn send(&mut self, body: &[u8], mut count: impl FnMut(usize)) -> Option<()> {
        let carried = &body[..body.len().min(self.1)];
        self.1 -= carried.len();
        for chunk in carried.chunks(MIB / 64) {
            self.0.write_all(chunk).ok()?;
            count(chunk.len());
        }
        (carried.len() == body.len()).then_some(())
    }

    fn has_left(&self) -> bool {
        let flags = rustix::net::RecvFlags::PEEK | rustix::net::RecvFlags::DONTWAIT;
        matches!(rustix::net::recv(&self.0, &mut [0], flags), Ok((0, _)))
    }
}
