//! Whatever a web server answers, a fetch ends in bytes or an error.

#[path = "../../net/tests/links/mutation.rs"]
mod mutation;

use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use patchswarm_mirror::{Client, Mirror, Throttle, Wanted};
use patchswarm_trust::{Identity, Layout, Manifest, Terms};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::mutation::mutate;

const PATCH: [u8; 64] = [b'p'; 64];

const ANY: Wanted = Wanted {
    len_max: 100,
    begins_right: |_| true,
    is_whole: |_| true,
    is_last: |_| false,
    tries: 1,
    within: std::time::Duration::ZERO,
};

/// What comes before the patch's bytes, and after.
const ANSWERS: [(&str, &str); 4] = [
    ("HTTP/1.1 200 OK\r\nContent-Length: 64\r\n\r\n", ""),
    ("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 206 OK\r\nContent-Range: bytes 0-63/64\r\n\r\n", ""),
    ("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n40;a=b\r\n", "\r\n0\r\nA: b\r\n\r\n"),
    ("HTTP/1.1 407 No\r\nProxy-Authenticate: Basic\r\nUpgrade: a\r\n\r\n", ""),
];

/// The start of a server's hello.
const TLS: &[u8] =
    b"\x16\x03\x03\0\x2a\x02\0\0\x26\x03\x03 thirty-two bytes, all at random\0\xc0\x2f\0";

fn answer(rng: &mut StdRng, request: &[u8]) -> Vec<u8> {
    if !request.starts_with(b"GET") {
        return mutate(rng, TLS);
    } else if rng.random_ratio(1, 4) {
        // Only the path is spoiled, so that no redirect leads away from this machine.
        let head = b"HTTP/1.1 307 Moved\r\nConnection: close\r\nLocation: /x";
        let mut path = mutate(rng, b"/../a%20b;c?d=e#f");
        path.retain(|byte| !b"\r\n".contains(byte));
        return [head, &path[..], b"\r\n\r\n"].concat();
    }
    let (head, tail) = ANSWERS.choose(rng).unwrap();
    mutate(rng, &[head.as_bytes(), &PATCH, tail.as_bytes()].concat())
}

#[test]
fn no_mutated_answer_to_a_fetch_causes_a_panic() {
    static PANICKED: AtomicBool = AtomicBool::new(false);
    let usual = std::panic::take_hook();
    // The runtime would swallow a panic in one of the library's own tasks.
    std::panic::set_hook(Box::new(move |panic| {
        PANICKED.store(true, Relaxed);
        usual(panic);
    }));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (site, mut rng) = (listener.local_addr().unwrap(), StdRng::seed_from_u64(1));
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut request = [0; 4096];
            stream
                .read(&mut request)
                .and_then(|_| stream.write_all(&answer(&mut rng, &request)))
                .ok();
        }
    });
    let (publisher, layout) = (Identity::from_bytes(&[1; 32]), Layout::new(64, 64).unwrap());
    let manifest =
        Manifest::publish(&PATCH[..], layout, Terms::example(publisher.id()), &publisher);
    let (manifest, client) = (manifest.unwrap(), Client::direct().unwrap());
    let (url, throttle) = (format!("http://{site}/patch"), Throttle::default());
    let fetch = async {
        let mut whole = [0; 2];
        for _ in 0..400 {
            whole[0] += u32::from(client.get_fresh(&url, &ANY, &throttle).await.is_ok());
            whole[1] += u32::from(
                client.generation(&manifest, &Mirror::new(&url), 0, &throttle).await.is_ok(),
            );
            client.get_fresh(&format!("https://{site}/patch"), &ANY, &throttle).await.unwrap_err();
        }
        whole
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    assert!(!runtime.block_on(fetch).contains(&0), "no answer got as far as its body");
    assert!(!PANICKED.load(Relaxed));
}
