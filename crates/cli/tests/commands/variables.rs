//! Options that come from the environment, and yield to the command line.

use crate::harness::Launch;

/// The exit code, and all that was printed.
fn run_with(launch: &Launch, variable: &str, line: &str) -> (Option<i32>, String) {
    let (name, value) = variable.split_once('=').unwrap();
    let done = launch.command(line).env(format!("PATCHSWARM_{name}"), value).output().unwrap();
    (done.status.code(), String::from_utf8([done.stdout, done.stderr].concat()).unwrap())
}

#[test]
fn a_switch_that_a_variable_turns_off_is_not_given() {
    let launch = Launch::new(1, "");
    let key = launch.succeed("identity --state state");
    let line = format!("ticket pub/patch.manifest {key} --key pub/admission.key");
    assert_eq!(run_with(&launch, "ALL_RELEASES=0", &line).0, Some(0));
    let (code, said) = run_with(&launch, "SEEDER=false", &format!("{line} --all-releases"));
    assert!(code == Some(2) && said.contains("--seeder"), "{said}");
}

#[test]
fn a_variable_yields_to_an_option_that_excludes_it() {
    let launch = Launch::new(1, "--open");
    let _origin = launch.origin();
    let line = "amend pub/patch.manifest --publisher-key pub/publisher.key --add-mirror http://127.0.0.1:1/a";
    let (code, said) = run_with(&launch, "DEADLINE=48h", line);
    assert_eq!(code, Some(0), "{said}");
}
