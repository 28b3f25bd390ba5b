//! What an update tells the studio's service of its waits.

use std::io::{BufRead, BufReader, Read};
use std::net::TcpListener;
use std::sync::mpsc::{self, Receiver};

use serde_json::{Value, json};

use crate::harness::PATIENCE;
use crate::switched_site::Studio;
use crate::web::reply;

/// Returns its URL, and the body of each request.
fn service() -> (String, Receiver<Value>) {
    let (listener, (sender, words)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            let mut request = BufReader::new(&caller);
            let head = request
                .by_ref()
                .lines()
                .map_while(Result::ok)
                .take_while(|it| !it.is_empty())
                .count();
            let body = serde_json::Deserializer::from_reader(request).into_iter::<Value>().next();
            body.and_then(Result::ok).filter(|_| head > 0).map(|it| sender.send(it));
            reply(&mut caller, 200, b"{}");
        }
    });
    (url, words)
}

#[test]
fn each_release_is_told_under_its_own_name_and_only_a_save_finishes_it() {
    let (url, words) = service();
    let studio = Studio::new(|line| format!("{line} --records records --service {url}"));
    studio.push("1");
    let _origin = studio.origin();
    let next_to_finish = || {
        let mut told = std::iter::from_fn(|| words.recv_timeout(PATIENCE).ok());
        told.find(|it| it["finished"] == true).unwrap()["release"].take()
    };
    let mut update = studio.update("--linger 1h --keep-current");
    assert_eq!(next_to_finish(), json!(studio.channel().live));
    studio.push("2");
    assert_eq!(next_to_finish(), json!(studio.channel().live));
    update.terminate().expect_success();

    studio.push("3");
    studio.update("--fetch-only").expect_success();
    studio.push("4");
    studio.update("--fetch-only").expect_success();
    let mut install = studio.update("--linger 1h --keep-current");
    assert_eq!(next_to_finish(), json!(studio.channel().live));
    install.expect("saved");
}
