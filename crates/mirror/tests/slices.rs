//! Under a limit, no request asks for more than may come at once.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc::{self, Receiver};

use patchswarm_mirror::{Client, Throttle};
use patchswarm_trust::{Identity, Layout, Manifest, Terms};

/// In bits a second, and the bytes that it allows at once.
const LIMIT: (u64, usize) = (400_000, 20_000);

fn file(version: u8) -> Vec<u8> {
    (0..50_000).map(|at| (at % 251) as u8 ^ version).collect()
}

/// Serves the version that each request's number gives, and tells the length of each answer.
fn serve(version: fn(usize) -> u8) -> (String, Receiver<usize>) {
    let (listener, (sender, lengths)) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}/file", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (number, mut caller) in listener.incoming().flatten().enumerate() {
            let lines = BufReader::new(&caller).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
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
    (Client::new().unwrap(), throttle)
}

#[tokio::test]
async fn a_generation_and_a_manifest_come_in_slices_that_keep_to_the_limit() {
    let (publisher, layout) = (Identity::from_bytes(&[1; 32]), Layout::new(50_000, 2048).unwrap());
    let terms = Terms::example(publisher.id());
    let manifest = Manifest::publish(&file(0)[..], layout, terms, &publisher).unwrap();
    let (start, (url, lengths)) = (std::time::Instant::now(), serve(|_| 0));
    let (client, throttle) = limited();
    client.generation(&manifest, &url, 0, &throttle).await.unwrap();
    assert!(client.get_small(&url, 1 << 20, &throttle).await.unwrap().bytes == file(0));
    assert_eq!(Vec::from_iter(lengths.try_iter()), [LIMIT.1, LIMIT.1, 10_000].repeat(2));
    assert!(start.elapsed().as_secs_f64() > (100_000 - LIMIT.1) as f64 * 8.0 / LIMIT.0 as f64);
}

#[tokio::test]
async fn a_manifest_that_is_replaced_between_slices_is_no_mix() {
    let ((url, _), (client, throttle)) = (serve(|number| u8::from(number > 0)), limited());
    assert!(client.get_small(&url, 1 << 20, &throttle).await.unwrap().bytes == file(1));
}
