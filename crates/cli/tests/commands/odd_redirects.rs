//! Web servers that redirect every file, or every query.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use crate::channels::{LIVE, promote, studio, update};
use crate::following::origin;
use crate::web::scripted;

const REFUSED: &str = "/refused";

/// The date shows that a cache may have kept it.
fn answer(caller: &mut TcpStream, status: u16, header: &str, body: &[u8]) {
    let date = "Date: Sun, 06 Nov 1994 08:49:00 GMT";
    let head = format!(
        "HTTP/1.1 {status} \r\n{header}{date}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
        body.len()
    );
    caller.write_all(&[head.as_bytes(), body].concat()).ok();
}

/// `route` gives the path of the file to serve, or else where to redirect to.
fn installs_through(route: fn(&str) -> Result<String, String>) -> bool {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let (_origin, root) = (origin(&launch, LIVE, ""), launch.path(""));
    let site =
        scripted(move |asked, caller| match route(asked).map(|it| fs::read(root.join(&it[1..]))) {
            Ok(Ok(bytes)) => answer(caller, 200, "", &bytes),
            _ if route(asked).is_ok_and(|it| it == REFUSED) => answer(caller, 403, "", b""),
            Ok(Err(_)) => answer(caller, 404, "", b""),
            Err(to) => answer(caller, 302, &format!("Location: {to}\r\n"), b""),
        });
    update(&launch, &format!("{site}/{LIVE}"), "").end().0 == Some(0)
}

#[test]
fn each_file_may_lead_to_a_link_whose_path_is_its_token() {
    assert!(installs_through(|asked| {
        let path = asked.split('?').next().unwrap();
        let file =
            path.strip_prefix("/blob/").map(|token| token.replace('/', "-").replace('~', "/"));
        file.ok_or_else(|| format!("/blob/{}", path.replace('/', "~")))
    }));
}

#[test]
fn or_to_a_store_that_has_no_file_for_a_wrong_token() {
    assert!(installs_through(|asked| {
        let (path, query) = asked.split_once('?').unwrap_or((asked, ""));
        match path.strip_prefix("/store") {
            Some(file) if query.split('&').any(|it| it == format!("for={file}")) => Ok(file.into()),
            Some(_) => Ok("/absent".into()),
            None => Err(format!("/store{path}?for={path}")),
        }
    }));
}

/// The site has moved, and the studio has deleted the release there. What is left at the old one misses withdrawals.
#[test]
fn a_manifest_that_is_gone_behind_a_redirect_is_not_taken_from_the_old_site() {
    assert!(!installs_through(|asked| {
        let path = asked.split('?').next().unwrap();
        match (path.ends_with(LIVE), path.strip_prefix("/new")) {
            (true, None) => Err(format!("/new{path}")),
            (true, Some(channel)) => Ok(channel.into()),
            (false, _) => Ok(path.into()),
        }
    }));
}

/// A bucket refuses a file that it lacks.
#[test]
fn nor_is_a_manifest_that_a_signed_link_refuses_taken_from_the_old_site() {
    assert!(!installs_through(|asked| {
        let path = asked.split('?').next().unwrap();
        match (path.ends_with(LIVE), path.strip_prefix("/new")) {
            (true, None) => Err(format!("/new{path}?token=1")),
            (true, Some(channel)) => Ok(channel.into()),
            (false, Some(_)) => Ok(REFUSED.into()),
            (false, None) => Ok(path.into()),
        }
    }));
}

#[test]
fn a_server_may_redirect_every_query_away() {
    assert!(installs_through(|asked| asked
        .split_once('?')
        .map_or(Ok(asked.into()), |it| Err(it.0.into()))));
}
