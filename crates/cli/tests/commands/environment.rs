//! Options from the environment, and what is said of options that are wrong.

use std::io::Read;
use std::net::TcpListener;

use crate::harness::{GENERATION, Launch, Process};
use crate::updates::{self, release};
use crate::web::{reply, scripted, scripted_by_head};

const GET: &str = "get pub/patch.manifest --output out --listen 127.0.0.1:0";

fn start_with(launch: &Launch, line: &str, variable: (&str, &str)) -> Process {
    let mut command = launch.command(line);
    command.env(variable.0, variable.1);
    Process::spawn(command)
}

#[test]
fn a_list_of_mirrors_takes_commas() {
    let launch = Launch::new(GENERATION, "--open");
    let patch = launch.bytes.clone();
    let url = scripted(move |path, caller| match path {
        "/a,b" => reply(caller, 200, &patch),
        _ => reply(caller, 404, b""),
    });
    let mirrors = format!("{url}/absent,{url}/a,b");
    start_with(&launch, GET, ("PATCHSWARM_MIRROR", &mirrors)).expect_success();
}

#[test]
fn a_comma_parts_values_in_a_variable_but_not_on_the_command_line() {
    let launch = updates::released("--open");
    std::fs::rename(launch.path("v1"), launch.path("old,1")).unwrap();
    release(&launch, "v2", "--from old,1 --out comma");
    start_with(&launch, "publish patch --out two", ("PATCHSWARM_ORIGIN", "a:1,b:2"))
        .expect_success();
    assert!(launch.has("two/origin-1.key"));
    let line = "publish patch --out one --origin c:3";
    start_with(&launch, line, ("PATCHSWARM_ORIGIN", "a:1,b:2")).expect_success();
    assert!(!launch.has("one/origin-1.key"));
}

#[test]
fn white_space_around_a_variable_changes_nothing() {
    let launch = Launch::new(GENERATION, "--open");
    let _origin = launch.origin();
    let mut command = launch.command(GET);
    for (name, value) in [("UP_MBIT", " 900 "), ("STATE", "kept\r"), ("JSON", "1\r\n")] {
        command.env(format!("PATCHSWARM_{name}"), value);
    }
    let mut player = Process::spawn(command);
    player.expect("saved");
    player.expect_success();
    assert!(launch.has("kept") && !launch.has("kept\r"));
}

#[test]
fn a_switch_that_is_off_needs_nothing() {
    let launch = Launch::new(0, "--open");
    start_with(&launch, GET, ("PATCHSWARM_COMMANDS", "0")).expect_success();
    start_with(&launch, GET, ("PATCHSWARM_COMMANDS", "1")).expect_failure(2, "needs --json");
}

#[test]
fn a_wrong_option_ends_the_events_with_an_error() {
    let launch = Launch::new(0, "--open");
    let mut player = launch.get("out", "--up-mbit 0");
    let error = player.expect("error");
    assert!(error["code"] == 2 && error["message"].as_str().unwrap().contains("--up-mbit"));
    player.expect_failure(2, "give a rate");
}

#[test]
fn a_socks_proxy_is_spoken_to_in_socks() {
    let (launch, proxy) = (Launch::new(1, "--open"), TcpListener::bind("127.0.0.1:0").unwrap());
    let named = format!("socks5h://{}", proxy.local_addr().unwrap());
    let line = format!("{GET} --json --mirror http://mirror.invalid/patch");
    let greeting = std::thread::spawn(move || {
        let mut version = [0];
        proxy.accept().unwrap().0.read_exact(&mut version).map(|()| version).unwrap()
    });
    let failure = start_with(&launch, &line, ("ALL_PROXY", &named)).expect("mirror_failed");
    assert!(!failure.to_string().contains("unsupported scheme"), "{failure}");
    assert_eq!(greeting.join().unwrap(), [5]);
}

#[test]
fn a_socks_proxy_that_wants_no_login_is_called_without_ours() {
    use std::io::Write;
    let (launch, proxy) = (Launch::new(1, "--open"), TcpListener::bind("127.0.0.1:0").unwrap());
    let named = format!("socks5h://me:secret@{}", proxy.local_addr().unwrap());
    let (offered, methods) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for mut caller in proxy.incoming().flatten() {
            let mut greeting = [0; 3];
            caller.read_exact(&mut greeting).unwrap();
            offered.send(greeting[2]).ok();
            caller.write_all(&[5, 0xff]).unwrap();
        }
    });
    let line = format!("{GET} --json --mirror http://mirror.invalid/patch");
    start_with(&launch, &line, ("ALL_PROXY", &named)).expect("mirror_failed");
    assert!(methods.try_iter().any(|it| it == 0));
}

#[test]
fn a_proxy_of_an_unknown_kind_is_not_gone_past_unless_the_site_is_excepted() {
    let launch = Launch::new(1, "--open");
    let url = scripted(|_, caller| reply(caller, 404, b""));
    let manifest = patchswarm_trust::Manifest::from_bytes(&launch.read("pub/patch.manifest"));
    let line = format!("get {url}/m --output out --publisher {}", manifest.unwrap().publisher());
    for (excepted, said) in [("", "socks5://"), ("127.0.0.1", "404")] {
        let mut get = launch.command(&line);
        get.env("all_proxy", "gopher://127.0.0.1:1").env("no_proxy", excepted);
        Process::spawn(get).expect_failure(7, said);
    }
}

#[test]
fn an_empty_variable_does_not_hide_its_twin_and_a_login_may_hold_a_domain() {
    let launch = Launch::new(1, "--open");
    let url = scripted(|_, caller| reply(caller, 404, b""));
    let proxy = scripted_by_head(|_, head, caller| {
        // CORP\me:p@ss
        let is_known = head.contains(&"proxy-authorization: Basic Q09SUFxtZTpwQHNz".into());
        reply(caller, if is_known { 410 } else { 403 }, b"");
    });
    let manifest = patchswarm_trust::Manifest::from_bytes(&launch.read("pub/patch.manifest"));
    let line = format!("get {url}/m --output out --publisher {}", manifest.unwrap().publisher());
    for (excepted, said) in [("", "410"), ("127.0.0.1", "404")] {
        let mut get = launch.command(&line);
        get.env("HTTP_PROXY", "").env("http_proxy", proxy.replace("//", "//CORP\\me:p@ss@"));
        get.env("NO_PROXY", "").env("no_proxy", excepted);
        Process::spawn(get).expect_failure(7, said);
    }
}

#[test]
fn a_password_in_a_url_is_never_shown() {
    let launch = Launch::new(1, "--open");
    for scheme in ["http", "https"] {
        let line = format!("get {scheme}://me:secret@127.0.0.1:1/manifest --output out");
        let (_, errors) = launch.start(&line).end();
        assert!(errors.contains("//me:***@127.0.0.1") && !errors.contains("secret"), "{errors}");
    }
    let failure =
        launch.get("out", "--mirror http://me:secret@127.0.0.1:1/a").expect("mirror_failed");
    assert!(!failure.to_string().contains("secret"), "{failure}");
}

#[test]
fn nor_is_one_in_a_url_that_is_refused() {
    let launch = Launch::new(1, "--open");
    for line in [
        "get htps://me:secret@127.0.0.1:1/manifest --output out",
        "get https://me:a/secret@127.0.0.1:1/manifest --output out",
        "get out/manifest --output out --mirror ftp://me:secret@a/b",
    ] {
        let (code, errors) = launch.start(line).end();
        assert!(code != Some(0) && errors.contains("//me:***@"), "{errors}");
        assert!(!errors.contains("secret"), "{errors}");
    }
}

#[test]
fn nor_does_the_help_show_one_from_a_variable() {
    let launch = Launch::new(1, "--open");
    let mut help = launch.command("get --help");
    for name in ["PATCHSWARM_MANIFEST", "PATCHSWARM_MIRROR"] {
        help.env(name, "https://me:secret@a/b");
    }
    let output = help.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("--mirror"), "{output:?}");
    assert!(!text.contains("me:secret"), "{text}");
}

#[test]
fn an_empty_variable_counts_as_unset() {
    let launch = Launch::new(0, "--open");
    for name in ["UP_MBIT", "STATE", "TICKET", "MIRROR", "PEER", "JSON", "LINGER", "PUBLISHER"] {
        for value in ["", "\r"] {
            start_with(&launch, GET, (&format!("PATCHSWARM_{name}"), value)).expect_success();
        }
    }
    start_with(&launch, "publish patch --out two", ("PATCHSWARM_ORIGIN", ""))
        .expect_failure(2, "required arguments were not provided");
}
