//! What a panic does to a program that has asked for [`patchswarm_net::abort_on_fatal_panics`].

use std::process::{Command, Output};

use crate::peer::CHILDREN;

/// Runs a test as our programs run. The hook holds for a whole process, so the test runs itself in
/// another. Returns what became of that, unless this is that one.
fn run_in_child(test: impl Future<Output = ()>) -> Option<Output> {
    const CHILD: &str = "PATCHSWARM_TEST_CHILD";
    if std::env::var_os(CHILD).is_some() {
        patchswarm_net::abort_on_fatal_panics();
        patchswarm_net::runtime().unwrap().block_on(test);
        return None;
    }
    let _child = CHILDREN.read();
    let name = std::thread::current().name().unwrap().to_owned();
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args([&name, "--exact", "--nocapture"]).env(CHILD, "1").current_dir(std::env::temp_dir());
    Some(child.output().unwrap())
}

/// Fails if any thread of the test panics.
#[cfg(target_os = "linux")]
pub(crate) fn survive(test: impl Future<Output = ()>) {
    use std::io::Write;
    let Some(output) = run_in_child(test) else { return };
    std::io::stderr().write_all(&output.stderr).ok();
    assert!(output.status.success(), "the process has ended");
}

#[test]
fn a_panic_in_a_task_aborts() {
    // Left to itself, tokio would swallow this.
    let test = async { _ = tokio::spawn(async { panic!("a broken invariant") }).await };
    let Some(output) = run_in_child(test) else { return };
    assert!(String::from_utf8_lossy(&output.stderr).contains("a broken invariant"));
    assert!(!output.status.success(), "it went on");
}
