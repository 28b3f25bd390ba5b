//! Plants a panic in a library, at one of its lines of log, to stand for a bug that nobody has found.

use std::{
    process::{Command, Stdio},
    sync::Mutex,
    time::{Duration, Instant},
};

use tracing::{Event, Metadata, Subscriber};
use tracing_subscriber::{
    Layer,
    layer::{Context, SubscriberExt},
};

use crate::peer::CHILDREN;

const CHILD: &str = "PATCHSWARM_TEST_CHILD";

/// What the line that is to panic says.
static PLANTED: Mutex<Option<&str>> = Mutex::new(None);

/// Sees the lines of modules whose names contain this.
struct Trap(&'static str);

impl<S: Subscriber> Layer<S> for Trap {
    fn enabled(&self, line: &Metadata, _: Context<S>) -> bool {
        line.is_event() && line.target().contains(self.0)
    }

    fn on_event(&self, line: &Event, _: Context<S>) {
        let planted = PLANTED.lock().unwrap().take_if(|it| format!("{line:?}").contains(*it));
        assert!(planted.is_none(), "the planted bug");
    }
}

/// Runs a test as our programs run, where any panic that is not contained aborts. That holds for a
/// whole process, so the test runs itself in another.
pub(crate) fn survive(modules: &'static str, test: impl Future<Output = ()>) {
    if std::env::var_os(CHILD).is_some() {
        tracing::subscriber::set_global_default(tracing_subscriber::registry().with(Trap(modules)))
            .unwrap();
        patchswarm_net::abort_on_fatal_panics();
        return patchswarm_net::runtime().unwrap().block_on(test);
    }
    let _child = CHILDREN.read();
    let name = std::thread::current().name().unwrap().to_owned();
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args([&name, "--exact", "--nocapture"]).env(CHILD, "1").current_dir(std::env::temp_dir());
    assert!(child.stdout(Stdio::null()).status().unwrap().success(), "the process has ended");
}

/// The next line that says this panics.
pub(crate) fn plant(words: &'static str) {
    *PLANTED.lock().unwrap() = Some(words);
}

/// Blocks until it has.
pub(crate) fn await_panic() {
    let start = Instant::now();
    while PLANTED.lock().unwrap().is_some() {
        assert!(start.elapsed() < Duration::from_secs(40), "no such line was reached");
        std::thread::sleep(Duration::from_millis(10));
    }
}
