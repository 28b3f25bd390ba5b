//! The programs under a limit on threads. Each is refused every one of its threads in turn.

use std::fs;
use std::process::Command;

use crate::harness::{Launch, MIB, Process};
use crate::update_faults::{copy, update};
use crate::updates::{self, released};

/// The count is the whole process's. The file `refused` says that it was reached.
const REFUSE: &str = r#"
#include <dlfcn.h>
#include <stdlib.h>
int pthread_create(void *thread, void *how, void *run, void *with) {
    static int count;
    if (__sync_add_and_fetch(&count, 1) == atoi(getenv("NTH"))) {
        close(creat("refused", 0600));
        return 11;
    }
    int (*real)(void *, void *, void *, void *) = dlsym((void *)-1, "pthread_create");
    return real(thread, how, run, with);
}"#;

/// Goes on until a run, which `end` waits for, has had all its threads.
fn refuse_each(launch: &Launch, command: impl Fn() -> Command, end: impl Fn(&mut Process)) {
    launch.preload(&mut command(), REFUSE);
    for nth in 1.. {
        let mut command = command();
        command.env("LD_PRELOAD", launch.path("preloaded.so")).env("NTH", nth.to_string());
        let mut process = Process::spawn(command);
        end(&mut process);
        let (code, errors) = process.end();
        assert!(code.is_some() && !errors.contains("panicked"), "thread {nth}: {errors}");
        if fs::remove_file(launch.path("refused")).is_err() {
            return assert!(nth > 1 && code == Some(0), "thread {nth}: {code:?}, {errors}");
        }
        assert!(code == Some(0) || process.count("error") == 1, "thread {nth}: {errors}");
    }
}

#[test]
fn update_does_not_abort_whichever_thread_is_refused() {
    let launch = released("--open");
    let _origin = updates::origin(&launch, "");
    copy(&launch, "game", "old");
    let afresh = || {
        copy(&launch, "old", "game");
        update(&launch, "--json")
    };
    refuse_each(&launch, afresh, |_| {});
}

#[test]
fn seed_does_not_abort_whichever_thread_is_refused() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    let seed = || launch.command("seed pub/patch.manifest patch --json --listen 127.0.0.1:0");
    refuse_each(&launch, seed, |seeder| {
        if seeder.wait_until(|it| it["event"] == "progress").is_some() {
            seeder.terminate();
        }
    });
}
