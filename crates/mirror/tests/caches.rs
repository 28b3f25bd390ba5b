//! A copy counts as fresh only if its server has answered a request that no cache can have seen.

#[allow(dead_code, reason = "the other tests use the rest")]
mod web;

use std::time::Duration;

use patchswarm_mirror::{Client, Miss, Throttle, Wanted};

use self::web::{Server, answer};

const WANTED: Wanted = Wanted {
    len_max: 200_000,
    begins_right: |_| true,
    is_whole: |_| true,
    is_last: |bytes| bytes == b"file last",
    tries: 1,
    within: Duration::from_secs(100),
};

const DATED: &str = "\r\nDate: Sun, 06 Nov 1994 08:49:00 GMT";
const NO_CACHE: &str = "\r\nCache-Control: no-cache";

fn dated(head: &str, body: &str) -> Vec<u8> {
    answer(&format!("{head}{DATED}"), body.as_bytes())
}

/// `site` is given a request's path, and whether its query is one that no cache has seen.
/// Returns the file, and whether it is called old.
async fn fetch(
    site: impl Fn(&str, bool) -> Vec<u8> + Send + Sync + 'static,
) -> Result<(String, bool), Miss> {
    let server = Server::start(move |asked| {
        site(asked.lines[0].split([' ', '?']).nth(1).unwrap(), asked.lines[0].contains("fresh="))
    });
    let got = Client::direct().unwrap().get_fresh(&server.url, &WANTED, &Throttle::default()).await;
    got.map(|it| (String::from_utf8(it.bytes).unwrap(), it.is_old)).map_err(|it| it.miss())
}

#[tokio::test]
async fn a_copy_that_its_server_no_longer_gives_is_old() {
    for lifetime in ["", NO_CACHE] {
        for beyond in ["404 ", "410 ", "403 ", "200 "] {
            let got = fetch(move |_, is_new| match is_new {
                true => dated(beyond, "<html>"),
                false => dated(&format!("200 {lifetime}"), "file 1"),
            });
            assert_eq!(got.await, Ok(("file 1".into(), true)), "{beyond}{lifetime}");
        }
    }
}

#[tokio::test]
async fn a_hit_is_old_whatever_age_it_repeats() {
    for (said, is_old) in [
        ("X-Cache-Status: HIT", true),
        ("X-Cache-Status: STALE", true),
        ("X-Proxy-Cache: UPDATING", true),
        ("Cache-Status: inner; fwd=miss, outer; hit", true),
        ("Cache-Status: outer; fwd=stale", false),
        ("X-Cache-Status: MISS", false),
    ] {
        let got = fetch(move |_, _| dated(&format!("200 \r\nAge: 0\r\n{said}"), "file 1"));
        assert_eq!(got.await, Ok(("file 1".into(), is_old)), "{said}");
    }
}

#[tokio::test]
async fn whatever_a_silent_cache_has_kept_is_gone_past() {
    for (status, kept) in [("200 ", "file 1"), ("404 ", ""), ("403 ", ""), ("200 ", "<html>")] {
        let got = fetch(move |_, is_new| match is_new {
            true => dated("200 ", "file last"),
            false => dated(&format!("{status}{NO_CACHE}"), kept),
        });
        assert_eq!(got.await, Ok(("file last".into(), false)), "{status}{kept}");
    }
}

#[tokio::test]
async fn a_redirect_that_a_cache_has_kept_is_gone_past_or_makes_the_file_old() {
    for (keys_on_queries, expected) in [(true, "file /2"), (false, "file /1")] {
        let got = fetch(move |path, is_new| match path {
            "/file" if is_new && keys_on_queries => dated("302 \r\nLocation: /2", ""),
            "/file" => dated("302 \r\nLocation: /1\r\nAge: 900", ""),
            _ => answer(&format!("200 {NO_CACHE}"), format!("file {path}").as_bytes()),
        });
        assert_eq!(got.await, Ok((expected.into(), !keys_on_queries)));
    }
}

/// nginx makes a tag of a file's length and of its time in whole seconds.
#[tokio::test]
async fn one_files_tag_does_not_stand_for_another_file() {
    let server = Server::start(|asked| match asked.lines[0].split([' ', '=']).nth(1).unwrap() {
        "/file" => dated("302 \r\nLocation: /1", ""),
        "/file?fresh" => dated("302 \r\nLocation: /2", ""),
        _ if asked.lines.iter().any(|it| it.starts_with("if-none-match")) => dated("304 ", ""),
        path => dated("200 \r\nETag: \"same\"", &format!("file{}", path[1..2].repeat(100_000))),
    });
    let got = Client::direct().unwrap().get_fresh(&server.url, &WANTED, &Throttle::default()).await;
    assert!(got.unwrap().bytes.ends_with(b"2"));
}

#[tokio::test]
async fn a_link_that_was_just_signed_is_fresh_if_its_server_forbids_caching() {
    for (lifetime, is_old) in [(NO_CACHE, false), ("", true)] {
        let got = fetch(move |path, is_new| match (path, is_new) {
            ("/file", false) => dated("302 \r\nLocation: /1?signature=a", ""),
            ("/file", true) => dated("302 \r\nLocation: /2?signature=b", ""),
            (_, true) => dated("403 ", ""),
            (_, false) => dated(&format!("200 {lifetime}"), &format!("file {path}")),
        });
        assert_eq!(got.await, Ok(("file /2".into(), is_old)));
    }
}
