//! Every way to wait or to read the time agrees with the slower clock.

use std::net::UdpSocket;
use std::time::{Duration, Instant, SystemTime};

const FACTOR: u32 = 4;
const SPAN: Duration = Duration::from_millis(40);

/// A socket's time limit is counted in the kernel's ticks, and a file's time is of the last tick.
const TICK: Duration = Duration::from_millis(10);

/// The only test of this program, since it starts the program again.
#[test]
fn waits_and_readings_are_all_slower() {
    let anchor = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    patchswarm_slower::enter(FACTOR, anchor).unwrap();
    assert_eq!(patchswarm_slower::real(SPAN), FACTOR * SPAN);

    // A wait that the library missed would end after a quarter of the span.
    let lasts = |name: &str, wait: &dyn Fn()| {
        let began = Instant::now();
        wait();
        assert!(began.elapsed() >= SPAN - TICK, "{name} took {:?}", began.elapsed());
    };
    lasts("a sleep", &|| std::thread::sleep(SPAN));
    lasts("a futex", &|| std::thread::park_timeout(SPAN));
    lasts("epoll", &|| {
        mio::Poll::new().unwrap().poll(&mut mio::Events::with_capacity(1), Some(SPAN)).unwrap();
    });
    lasts("a socket", &|| {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_read_timeout(Some(SPAN)).unwrap();
        socket.recv(&mut [0]).unwrap_err();
    });
    lasts("another program", &|| {
        let seconds = SPAN.as_secs_f64().to_string();
        std::process::Command::new("sleep").arg(seconds).status().unwrap();
    });

    // By now the kernel's wall clock is over half a second ahead.
    let before = SystemTime::now();
    let file = tempfile::tempfile().unwrap();
    let modified = || file.metadata().unwrap().modified().unwrap();
    assert!((before - TICK..=SystemTime::now()).contains(&modified()));
    for time in [before, SystemTime::UNIX_EPOCH + SPAN] {
        file.set_modified(time).unwrap();
        assert_eq!(modified(), time);
    }
}
