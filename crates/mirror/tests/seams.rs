//! A cache that keeps a file in slices cuts an answer where those of two uploads meet.

#[allow(dead_code, reason = "the other tests use the rest")]
mod web;

use patchswarm_mirror::{Client, Mirror, Throttle};
use patchswarm_trust::{Identity, Layout, Manifest, Terms};

use self::web::{Server, cut, part};

const SEAM: usize = 64 << 10;

#[tokio::test]
async fn a_request_that_begins_just_before_a_seam_gets_past_it() {
    let (file, publisher) = (vec![7; 100_000], Identity::from_bytes(&[1; 32]));
    let (layout, terms) = (Layout::new(100_000, 4096).unwrap(), Terms::example(publisher.id()));
    let manifest = Manifest::publish(&file[..], layout, terms, &publisher).unwrap();
    let server = Server::start(move |asked| {
        let range = if asked.number == 0 { 0..SEAM - 2 } else { asked.range().unwrap() };
        let lost = if range.start < SEAM { range.end.saturating_sub(SEAM) } else { 0 };
        let whole = part(&file, Some(range), "");
        let len = whole.len() - lost;
        cut(whole, len)
    });
    let (client, mirror) = (Client::direct().unwrap(), Mirror::new(&server.url));
    client.generation(&manifest, &mirror, 0, &Throttle::default()).await.unwrap();
}
