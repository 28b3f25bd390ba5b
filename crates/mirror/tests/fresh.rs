//! A small file that may change is fetched afresh, and each way of failing is told from the others.

mod web;

use std::sync::Mutex;
use std::time::Duration;

use patchswarm_mirror::{Client, FetchError, Mirror, Miss, Throttle, Wanted};
use patchswarm_trust::{Identity, Layout, Manifest, Terms};

use self::web::{Server, answer, cut, encoded, part};

const ONCE: Wanted = Wanted {
    len_max: 200_000,
    begins_right: |bytes| bytes.starts_with(b"file"),
    is_whole: |bytes| bytes.ends_with(b"end"),
    is_last: |_| false,
    tries: 1,
    within: Duration::from_secs(100),
};
const THRICE: Wanted = Wanted { tries: 3, ..ONCE };

fn file(version: u8) -> Vec<u8> {
    let middle = (0..100_000).map(|at| (at % 251) as u8 ^ version);
    b"file".iter().copied().chain(middle).chain(*b"end").collect()
}

async fn fetch(server: &Server, wanted: &Wanted) -> Result<Vec<u8>, FetchError> {
    let (client, throttle) = (Client::direct().unwrap(), Throttle::default());
    client.get_fresh(&server.url, wanted, &throttle).await.map(|it| it.bytes)
}

#[tokio::test]
async fn small_files_that_are_read_without_a_pause_let_a_download_have_the_only_connection() {
    let connection = Mutex::new(());
    let server = Server::start(move |asked| {
        let held =
            connection.try_lock().map(|_held| std::thread::sleep(Duration::from_millis(100)));
        if held.is_ok() { part(&file(0), asked.range(), "") } else { answer("503 ", b"") }
    });
    let (key, layout) = (Identity::from_bytes(&[1; 32]), Layout::new(100_007, 4096).unwrap());
    let manifest = Manifest::publish(&file(0)[..], layout, Terms::example(key.id()), &key).unwrap();
    let (client, mirror, throttle) =
        (Client::direct().unwrap(), Mirror::new(&server.url), Throttle::default());
    let keep_reading = async {
        loop {
            client.get_fresh(&server.url, &ONCE, &throttle).await.ok();
        }
    };
    let download = async {
        for _ in 0..5 {
            tokio::time::sleep(Duration::from_millis(30)).await;
            if client.generation(&manifest, &mirror, 0, &throttle).await.is_ok() {
                return;
            }
        }
        panic!("the download never got the connection");
    };
    tokio::select! { () = keep_reading => {}, () = download => {} }
}

#[tokio::test]
async fn caches_are_told_to_ask_the_server_also_after_a_redirect() {
    let server = Server::start(|asked| match asked.number {
        0 => answer("302 \r\nLocation: /elsewhere", b""),
        _ => answer("200 ", &file(0)),
    });
    assert!(fetch(&server, &ONCE).await.unwrap() == file(0));
    let requests = server.requests();
    let is_fresh = requests.iter().map(|it| it.lines.contains(&"cache-control: no-cache".into()));
    assert_eq!(Vec::from_iter(is_fresh), [true, true]);
}

#[tokio::test]
async fn each_kind_of_failure_is_told_apart_and_only_those_that_may_pass_are_tried_again() {
    let unframed = [b"HTTP/1.0 200 \r\n\r\n", &file(0)[..]].concat();
    for (sent, miss, requests) in [
        (answer("404 ", b""), Miss::Absent, 1),
        (answer("410 ", b""), Miss::Absent, 1),
        (answer("401 ", b""), Miss::Refused, 1),
        (answer("403 \r\nRetry-After: 1", b""), Miss::Refused, 1),
        (answer("200 ", b"<html>Sign in"), Miss::Garbled, 3),
        (answer("200 ", &[b'<'; 300_000]), Miss::Garbled, 3),
        (answer("200 ", b""), Miss::Garbled, 3),
        (answer("511 ", b"<html>Sign in"), Miss::Garbled, 3),
        (answer("200 \r\nContent-Encoding: gzip", &file(0)), Miss::Garbled, 3),
        (cut(answer("200 ", &file(0)), 50_000), Miss::Garbled, 3),
        (cut(unframed, 50_000), Miss::Garbled, 3),
        (answer("200 ", &file(0).repeat(2)), Miss::Garbled, 1),
        (answer("407 ", b""), Miss::NoAnswer, 3),
        (answer("429 ", b""), Miss::NoAnswer, 3),
        (answer("503 ", b""), Miss::NoAnswer, 3),
        (Vec::new(), Miss::NoAnswer, 3),
    ] {
        let server = Server::start(move |_| sent.clone());
        let error = fetch(&server, &THRICE).await.unwrap_err();
        assert_eq!((error.miss(), server.requests().len()), (miss, requests), "{error}");
    }
}

#[tokio::test]
async fn a_file_that_is_stored_compressed_is_decoded_within_its_limit() {
    for encoding in ["gzip", "X-Gzip", "gzip,aws-chunked", "deflate", "br", "zstd"] {
        let head = format!("200 \r\nContent-Encoding: {encoding}");
        let whole = answer(&head, &encoded(encoding, &file(0)).await);
        let server = Server::start(move |_| whole.clone());
        assert!(fetch(&server, &ONCE).await.unwrap() == file(0), "{encoding}");
        let short = fetch(&server, &Wanted { len_max: 99_999, ..ONCE }).await;
        assert!(matches!(short, Err(FetchError::TooLong)));
    }
}

#[tokio::test]
async fn no_request_goes_to_a_site_before_the_time_that_it_has_named() {
    let server = Server::start(|asked| match asked.number {
        0 => answer("503 \r\nRetry-After: 2", b""),
        _ => answer("200 ", &file(0)),
    });
    let (client, throttle) = (Client::direct().unwrap(), Throttle::default());
    for _ in 0..3 {
        let error = client.get_fresh(&server.url, &ONCE, &throttle).await.unwrap_err();
        assert!(matches!(error, FetchError::Busy { .. }), "{error}");
    }
    assert!(client.get_fresh(&server.url, &THRICE, &throttle).await.unwrap().bytes == file(0));
    let requests = server.requests();
    assert!(requests.len() == 2 && requests[1].at - requests[0].at >= Duration::from_secs(2));
}

#[tokio::test]
async fn a_file_comes_through_connections_that_all_break_and_is_no_mix_of_two_versions() {
    for replaced_at in [usize::MAX, 2] {
        let server = Server::start(move |asked| {
            let version = u8::from(asked.number >= replaced_at);
            let tag = format!("\r\nETag: \"{version}\"");
            cut(part(&file(version), asked.range(), &tag), 30_000)
        });
        assert!(fetch(&server, &THRICE).await.unwrap() == file(u8::from(replaced_at == 2)));
    }
}

/// A cache with an old copy. Past it, the server answers as `beyond` does.
fn stale_cache(beyond: impl Fn(&web::Asked) -> Vec<u8> + Send + Sync + 'static) -> Server {
    Server::start(move |asked| match asked.lines[0].contains("fresh=") {
        true => beyond(asked),
        false => answer("200 \r\nDate: Sun, 06 Nov 1994 08:49:00 GMT\r\nETag: \"0\"", &file(0)),
    })
}

#[tokio::test]
async fn a_cache_that_ignores_our_wish_is_gone_past_unless_the_server_will_not_have_that() {
    for (beyond, version) in [
        (answer("200 ", &file(1)), Some(1)),
        (answer("403 ", b""), Some(0)),
        (answer("200 ", b"<html>No queries"), Some(0)),
        (answer("502 ", b""), None),
    ] {
        let server = stale_cache(move |_| beyond.clone());
        assert!(fetch(&server, &ONCE).await.ok() == version.map(file), "{version:?}");
    }
}

#[tokio::test]
async fn a_copy_that_is_current_is_not_sent_twice_and_one_that_passed_no_cache_is_asked_for_once() {
    let server = stale_cache(|asked| match asked.lines.contains(&"if-none-match: \"0\"".into()) {
        true => answer("304 ", b""),
        false => answer("500 ", b""),
    });
    assert!(fetch(&server, &THRICE).await.unwrap() == file(0) && server.requests().len() == 2);
    let server = Server::start(|_| answer("200 ", &file(0)));
    assert!(fetch(&server, &THRICE).await.unwrap() == file(0) && server.requests().len() == 1);
}

#[tokio::test]
async fn the_place_to_which_a_file_has_moved_does_not_keep_our_query() {
    let server = Server::start(|asked| match asked.lines[0].split(' ').nth(1).unwrap() {
        path if path.starts_with("/file") => {
            answer(&format!("302 \r\nLocation: /new{}", &path[5..]), b"")
        }
        _ => answer("200 \r\nAge: 5", &file(0)),
    });
    let (client, url) = (Client::direct().unwrap(), format!("{}?a=%2f", server.url));
    let file = client.get_fresh(&url, &ONCE, &Throttle::default()).await.unwrap();
    assert_eq!(file.moved_to, Some(url.replace("/file", "/new")));
    assert_eq!(server.requests()[3].lines[0].matches("fresh=").count(), 1);
}

#[tokio::test]
async fn a_file_may_be_stored_in_several_frames() {
    for encoding in ["gzip", "zstd"] {
        let whole = file(0);
        let frames =
            [encoded(encoding, &whole[..999]).await, encoded(encoding, &whole[999..]).await];
        let head = format!("200 \r\nContent-Encoding: {encoding}");
        let server = Server::start(move |_| answer(&head, &frames.concat()));
        assert!(fetch(&server, &ONCE).await.unwrap() == whole, "{encoding}");
    }
}
