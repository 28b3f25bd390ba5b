//! Under a limit, no request asks for more than may come at once.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use patchswarm_mirror::{Client, Mirror, Throttle, Wanted};
use patchswarm_trust::{Identity, Layout, Manifest, Terms};

/// In bits a second, and the bytes that it allows at once.
const LIMIT: (u64, usize) = (400_000, 20_000);

const ANY: Wanted = Wanted {
    len_max: 1 << 20,
    begins_right: |_| true,
    is_whole: |_| true,
    is_last: |_| false,
    tries: 2,
    within: Duration::from_secs(100),
};

fn file(version: u8) -> Vec<u8> {
    (0..50_000).map(|at| (at % 251) as u8 ^ version).collect()
}

/// Serves the version that each request's number gives, and tells the length of each answer.
fn serve(version: fn(usize) -> u8) -> (String, Receiver<usize>) {
    serve_unless(version, |_, _| None)
}

/// The same, unless a request's number and first line give another answer.
fn serve_unless(
    version: fn(usize) -> u8,
    other: fn(usize, &str) -> Option<Vec<u8>>,
) -> (String, Receiver<usize>) {
    let (listener, (sender, lengths)) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}/file", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (number, mut caller) in listener.incoming().flatten().enumerate() {
            let lines = BufReader::new(&caller).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            if let Some(answer) = head.first().and_then(|line| other(number, line)) {
                caller.write_all(&answer).ok();
                continue;
            }
            let range =
                head.iter().find_map(|it| it.strip_prefix("range: bytes=")?.split_once('-'));
            let (tag, bytes) = (version(number), file(version(number)));
            let (first, last) = range.unwrap_or(("0", "49999"));
            let (first, last) =
                (first.parse().unwrap(), last.parse::<usize>().unwrap().min(49_999));
            let (status, body) = (if range.is_some() { 206 } else { 200 }, &bytes[first..=last]);
            sender.send(body.len()).ok();
            let head = format!(
                "HTTP/1.1 {status} \r\nContent-Length: {}\r\nContent-Range: bytes {first}-{last}/50000\r\n\
                 ETag: \"{tag}\"\r\nConnection: close\r\n\r\n",
                body.len()
            );
            caller.write_all(&[head.as_bytes(), body].concat()).ok();
        }
    });
    (url, lengths)
}

fn limited() -> (Client, Throttle) {
    let throttle = Throttle::default();
    throttle.set_limit(Some(LIMIT.0));
    (Client::direct().unwrap(), throttle)
}

fn manifest() -> Manifest {
    let (publisher, layout) = (Identity::from_bytes(&[1; 32]), Layout::new(50_000, 2048).unwrap());
    let terms = Terms::example(publisher.id());
    Manifest::publish(&file(0)[..], layout, terms, &publisher).unwrap()
}

fn answer(head: &str, body: &[u8]) -> Vec<u8> {
    let len = body.len();
    let head = format!("HTTP/1.1 {head}\r\nContent-Length: {len}\r\nConnection: close\r\n\r\n");
    [head.as_bytes(), body].concat()
}

/// The lengths of the slices that were served, and whether a setback was reported.
async fn fetch_despite(other: fn(usize, &str) -> Option<Vec<u8>>) -> (Vec<usize>, bool) {
    let ((url, lengths), (client, throttle)) = (serve_unless(|_| 0, other), limited());
    let mirror = Mirror::new(&url);
    client.generation(&manifest(), &mirror, 0, &throttle).await.unwrap();
    (lengths.try_iter().collect(), mirror.take_setback().is_some())
}

#[tokio::test]
async fn a_generation_and_a_manifest_come_in_slices_that_keep_to_the_limit() {
    let manifest = manifest();
    let (start, (url, lengths)) = (std::time::Instant::now(), serve(|_| 0));
    let (client, throttle) = limited();
    client.generation(&manifest, &Mirror::new(&url), 0, &throttle).await.unwrap();
    assert!(client.get_fresh(&url, &ANY, &throttle).await.unwrap().bytes == file(0));
    assert_eq!(Vec::from_iter(lengths.try_iter()), [LIMIT.1, LIMIT.1, 10_000].repeat(2));
    assert!(start.elapsed().as_secs_f64() > (100_000 - LIMIT.1) as f64 * 8.0 / LIMIT.0 as f64);
}

#[tokio::test]
async fn a_manifest_that_is_replaced_between_slices_is_no_mix() {
    let ((url, _), (client, throttle)) = (serve(|number| u8::from(number > 0)), limited());
    assert!(client.get_fresh(&url, &ANY, &throttle).await.unwrap().bytes == file(1));
}

#[tokio::test]
async fn a_slice_that_fails_throws_no_other_away() {
    let fetched = fetch_despite(|number, _| match number {
        1 => Some(answer("503 ", &[])),
        3 => Some(answer("206 ", &[0; 100])),
        _ => None,
    });
    assert_eq!(fetched.await, (vec![LIMIT.1, LIMIT.1, 10_000], true));
}

#[tokio::test]
async fn a_signed_link_that_expires_between_slices_is_renewed() {
    let fetched = fetch_despite(|number, line| match line.contains('?') {
        false => Some(answer(&format!("302 \r\nLocation: /file?{number}"), &[])),
        true => (number > 2 && line.contains("?0")).then(|| answer("403 ", &[])),
    });
    assert_eq!(fetched.await, (vec![LIMIT.1, LIMIT.1, 10_000], false));
}

#[tokio::test]
async fn so_is_one_that_expires_into_a_page() {
    let fetched = fetch_despite(|number, line| match line.contains('?') {
        false => Some(answer(&format!("302 \r\nLocation: /file?{number}"), &[])),
        true => (number > 2 && line.contains("?0")).then(|| answer("200 ", b"<html>expired")),
    });
    assert_eq!(fetched.await, (vec![LIMIT.1, LIMIT.1, 10_000], false));
}

/// A cache may answer so for a file that it has just dropped.
#[tokio::test]
async fn the_whole_file_in_place_of_a_later_slice_will_do() {
    let fetched = fetch_despite(|number, _| (number == 1).then(|| answer("200 ", &file(0))));
    assert_eq!(fetched.await, (vec![LIMIT.1], false));
}

#[tokio::test]
async fn a_manifest_comes_though_a_later_slice_is_lost_or_cut_short() {
    let lost = serve_unless(|_| 0, |number, _| (number == 1).then(Vec::new));
    let cut = serve_unless(
        |_| 0,
        |number, _| {
            let head = "206 \r\nContent-Range: bytes 20000-39999/50000\r\nETag: \"0\"";
            (number == 1).then(|| answer(head, &[0; LIMIT.1])[..1000].to_vec())
        },
    );
    for (url, _) in [lost, cut] {
        let (client, throttle) = limited();
        assert!(client.get_fresh(&url, &ANY, &throttle).await.unwrap().bytes == file(0));
    }
}

/// The server's buffer is small, so most of what it has written has crossed to the player.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_server_that_ignores_ranges_is_held_to_the_limit() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_send_buffer_size(4096).and(socket.bind(([127, 0, 0, 1], 0).into())).unwrap();
    let listener = socket.listen(1).unwrap();
    let url = format!("http://{}/file", listener.local_addr().unwrap());
    let (client, throttle) = limited();
    // The file would take 500 s.
    throttle.set_limit(Some(800));
    tokio::spawn(async move {
        client.generation(&manifest(), &Mirror::new(&url), 0, &throttle).await.is_ok()
    });
    let (mut caller, _) = listener.accept().await.unwrap();
    caller.read_u8().await.unwrap();
    let whole = answer("200 ", &file(0));
    let written = tokio::time::timeout(Duration::from_secs(100), caller.write_all(&whole)).await;
    assert!(written.is_err(), "a server that ignores ranges passes the limit in bursts");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_answer_that_began_under_a_low_limit_is_asked_for_again_once_that_is_lifted() {
    use std::sync::atomic::{AtomicUsize, Ordering};

    static ASKED: AtomicUsize = AtomicUsize::new(0);
    let asked = || ASKED.load(Ordering::SeqCst);
    let (url, _lengths) = serve_unless(
        |_| 0,
        |number, _| {
            ASKED.store(number + 1, Ordering::SeqCst);
            Some(answer("200 ", &file(0)))
        },
    );
    let ((client, throttle), manifest, mirror) = (limited(), manifest(), Mirror::new(&url));
    throttle.set_limit(Some(800));
    let lift = async {
        while throttle.mirror_bytes() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        throttle.set_limit(None);
    };
    assert!(tokio::join!(client.generation(&manifest, &mirror, 0, &throttle), lift).0.is_ok());
    assert_eq!(asked(), 2);
}
