//! Origins and their time servers, against real chronyd.
//!
//! Each server listens on loopback and has no source, so it asks nobody. It cannot set this machine's clock:
//! `-x` tells it not to, and in a user namespace of its own it lacks the capability.

use std::process::{Command, Stdio};

use crate::harness::{Launch, MIB, Process, SLOWLY, free_port};
use crate::http::Site;
use crate::named::Game;

const A_MINUTE_FAST: &str = "#include <time.h>
    #include <unistd.h>
    #include <sys/syscall.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_REALTIME) time->tv_sec += 60;
        return result;
    }";

/// Gives every name two addresses. Nothing listens at the first.
const FIRST_ADDRESS_DEAD: &str = r#"
    #include <dlfcn.h>
    #include <netdb.h>
    typedef struct addrinfo Info;
    int getaddrinfo(const char *name, const char *port, const Info *hints, Info **found) {
        int (*real)(const char *, const char *, const Info *, Info **) = dlsym(dlopen("libc.so.6", RTLD_LAZY), "getaddrinfo");
        return real("127.0.0.2", port, hints, found) ?: real("127.0.0.1", port, hints, &(*found)->ai_next);
    }"#;

/// A server's ports, which it has again after an outage.
struct Server {
    ntp: u16,
    nts: u16,
}

impl Server {
    fn new() -> Self {
        Self { ntp: free_port(), nts: free_port() }
    }

    fn by_ntp(&self) -> String {
        format!("--time-server ntp://127.0.0.1:{}", self.ntp)
    }

    fn by_nts(&self) -> String {
        format!("--time-server nts://localhost:{}", self.nts)
    }

    fn start(&self, launch: &Launch, is_a_minute_fast: bool) -> Process {
        let mut command = chronyd();
        // Directives on the command line replace the system's configuration.
        command.args(["-x", "-d", "-4", "-u", "root", "local stratum 1", "allow 127.0.0.1"]);
        command.args(["bindaddress 127.0.0.1", "cmdport 0", "bindcmdaddress /"]);
        command.args(["ntsservercert time.pem", "ntsserverkey time.key", "ntsprocesses 0"]);
        command.args([format!("port {}", self.ntp), format!("ntsport {}", self.nts)]);
        // The last run was killed, and has left its file.
        let pid = launch.path(&format!("chronyd-{}.pid", self.ntp));
        std::fs::remove_file(&pid).ok();
        command.arg(format!("pidfile {}", pid.display())).current_dir(launch.path(""));
        if is_a_minute_fast {
            launch.preload(&mut command, A_MINUTE_FAST);
        }
        Process::spawn(command)
    }
}

fn chronyd() -> Command {
    let mut command = Command::new("unshare");
    command.args(["--user", "--map-root-user", "chronyd"]);
    command
}

/// A launch whose file `shift` puts a clock a minute ahead. `None` if chronyd cannot run.
fn launch() -> Option<Launch> {
    if !chronyd().arg("--version").stdin(Stdio::null()).output().is_ok_and(|it| it.status.success())
    {
        crate::skip("chronyd is not installed, or there are no user namespaces");
        return None;
    }
    let launch = Launch::new(4 * MIB, "--open");
    let certified = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    launch.write("time.pem", certified.cert.pem());
    launch.write("time.key", certified.signing_key.serialize_pem());
    Some(with_shift(launch))
}

fn with_shift(launch: Launch) -> Launch {
    launch.write("shift", [60_000_000, 0].map(i64::to_le_bytes).as_flattened());
    launch
}

/// It trusts the certificate in that file, if there is one.
fn origin(launch: &Launch, options: &str, trusted: &str) -> Process {
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --json --http 127.0.0.1:0";
    let mut command =
        launch.command(&format!("{line} {options} --listen 127.0.0.1:{}", launch.port));
    command.env("SSL_CERT_FILE", launch.path(trusted));
    Process::spawn(command)
}

fn warns(site: &Site, name: &str) -> bool {
    site.json("/health")["warnings"].as_array().unwrap().iter().any(|it| it == name)
}

#[track_caller]
fn assert_is_served(launch: &Launch, name: &str, options: &str) {
    let mut player = launch.get(name, &format!("--strict-clock {options}"));
    player.expect_success();
    assert_eq!(player.count("refused"), 0);
    launch.assert_is_the_patch(name);
}

#[track_caller]
fn assert_is_a_minute(error_ms: &serde_json::Value) {
    assert!((58_000..=60_050).contains(&error_ms.as_i64().unwrap()), "{error_ms}");
}

/// The origin's own clock is as wrong as the crowd's.
#[test]
fn an_origin_quotes_its_time_server_by_either_protocol() {
    for named in [Server::by_ntp, Server::by_nts] {
        let (Some(launch), server) = (launch(), Server::new()) else { return };
        let _server = server.start(&launch, false);
        let mut origin =
            origin(&launch, &format!("--clock-shift shift {}", named(&server)), "time.pem");
        let site = Site::of(&mut origin);
        site.wait_until(|site| warns(site, "clock_doubted"));
        assert_is_a_minute(&site.json("/api/launch")["doubted_ms"]);
        assert!(!warns(&site, "clock_unsynchronised"));

        let options = format!("--clock-shift shift --strict-clock {SLOWLY}");
        let mut crowd = ["a", "b", "c", "d"].map(|name| launch.get(name, &options));
        crowd.iter_mut().for_each(|it| assert_is_a_minute(&it.expect("refused")["error_ms"]));
        assert_is_served(&launch, "right", "");
        for player in &mut crowd {
            player.expect("stalled");
            assert_eq!(player.count("admitted"), 0);
        }
    }
}

#[test]
fn an_origin_judges_a_channels_expiry_by_its_time_server() {
    let (Some(launch), server) = (launch(), Server::new()) else { return };
    let _server = server.start(&launch, false);
    let game = Game::before_init(None);
    let pin = game.json(&format!("{} --valid 1h", game.init_line()))["game"].take();
    let game = Game { pin: pin.as_str().unwrap().into(), ..game };
    game.push("1.0", "live");
    game.launch.write("shift", [3 * 3_600_000_000, 0].map(i64::to_le_bytes).as_flattened());
    let mut origin = game.start(&format!(
        "origin --follow www/live.channel --store origin --key keys/origin-0.key --json --no-http \
         --listen 127.0.0.1:{} --clock-shift shift {}",
        game.launch.port,
        server.by_ntp()
    ));
    origin.expect("started");
    game.assert_gives("live", "1.0");
}

#[test]
fn a_name_whose_first_address_is_dead_is_asked_at_the_next_by_nts() {
    let (Some(launch), server) = (launch(), Server::new()) else { return };
    let _server = server.start(&launch, false);
    let mut command = launch.command(&format!(
        "origin pub/patch.manifest patch --key pub/origin-0.key --json --no-http \
         --listen 127.0.0.1:{} --clock-shift shift {}",
        launch.port,
        server.by_nts()
    ));
    command.env("SSL_CERT_FILE", launch.path("time.pem"));
    launch.preload(&mut command, FIRST_ADDRESS_DEAD);
    Process::spawn(command).expect("doubted");
}

#[test]
fn one_false_server_of_three_is_outvoted() {
    let Some(launch) = launch() else { return };
    let servers = [(); 3].map(|()| Server::new());
    let _running = [0, 1, 2].map(|it| servers[it].start(&launch, it == 0));

    // By itself it is believed, which shows that it does lie.
    let mut misled = origin(&launch, &servers[0].by_ntp(), "time.pem");
    assert!(misled.expect("doubted")["error_ms"].as_i64().unwrap() < -58_000);
    misled.terminate().expect_success();

    let named = [servers[0].by_ntp(), servers[1].by_ntp(), servers[2].by_nts()].join(" ");
    let mut origin = origin(&launch, &format!("--clock-shift shift {named}"), "time.pem");
    assert_is_a_minute(&origin.expect("doubted")["error_ms"]);
    assert_is_served(&launch, "right", "");
    let mut wrong = launch.get("wrong", &format!("--clock-shift shift {SLOWLY}"));
    assert_is_a_minute(&wrong.expect("refused")["error_ms"]);
    wrong.expect("corrected");
    wrong.expect_success();
}

/// The server comes back with new keys, so the origin's cookies are of no use.
#[test]
fn during_an_outage_an_origin_abstains_and_players_finish_and_afterwards_it_tells_the_time() {
    let (Some(launch), server) = (launch(), Server::new()) else { return };
    let running = server.start(&launch, false);
    let mut origin =
        origin(&launch, &format!("--clock-shift shift {}", server.by_nts()), "time.pem");
    let site = Site::of(&mut origin);
    site.wait_until(|site| warns(site, "clock_doubted"));

    drop(running);
    site.wait_until(|site| warns(site, "time_servers_failed"));
    assert_eq!(site.code("/health"), 200);
    assert_is_served(&launch, "right", "");
    let mut wrong = launch.get("wrong", "--clock-shift shift --strict-clock --linger 1h");
    wrong.expect("saved");
    assert_eq!(wrong.count("refused"), 0);

    let _running = server.start(&launch, false);
    site.wait_until(|site| !warns(site, "time_servers_failed"));
    assert_is_a_minute(&wrong.expect("refused")["error_ms"]);
}

#[test]
fn a_server_whose_certificate_is_not_trusted_is_not_quoted() {
    let (Some(launch), server) = (launch(), Server::new()) else { return };
    let _server = server.start(&launch, true);
    // The origin logs only its first failure, which must not be that nobody listens yet.
    let listens = |_| {
        std::thread::sleep(std::time::Duration::from_millis(20));
        std::net::TcpStream::connect(("127.0.0.1", server.nts)).is_ok()
    };
    assert!((0..3000).any(listens), "chronyd does not start");
    let another = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    launch.write("another.pem", another.cert.pem());
    let mut origin = origin(&launch, &server.by_nts(), "another.pem");
    assert_eq!(origin.expect("abstaining")["is_abstaining"], true);
    assert_is_served(&launch, "right", "");
    let (_, said) = origin.terminate().end();
    assert!(said.contains("certificate") && origin.count("doubted") == 0, "{said}");
}

/// A 1 after the shifts says that a time service keeps the shifted clock.
#[test]
fn with_none_named_an_origins_clock_is_the_time_and_health_says_so_unless_it_is_kept() {
    let launch = with_shift(Launch::new(4 * MIB, "--open"));
    let mut origin = origin(&launch, "--clock-shift shift", "none");
    let site = Site::of(&mut origin);
    site.wait_until(|site| warns(site, "clock_unsynchronised") && site.code("/health") == 200);

    for mut player in ["a", "b"].map(|name| launch.get(name, SLOWLY)) {
        player.expect("refused");
        assert!((player.expect("corrected")["by_ms"].as_i64().unwrap() - 60_000).abs() <= 510);
        player.expect_success();
    }
    let shift = std::fs::File::options().append(true).open(launch.path("shift"));
    std::io::Write::write_all(&mut shift.unwrap(), &[1]).unwrap();
    site.wait_until(|site| !warns(site, "clock_unsynchronised"));
}

#[test]
fn a_name_that_is_no_time_servers_or_comes_twice_is_refused_at_the_start() {
    let launch = Launch::new(MIB, "--open");
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --time-server";
    launch.fail(&format!("{line} 127.0.0.1"), 2, "give nts://HOST");
    launch.fail(&format!("{line} ntp://127.0.0.1 --time-server ntp://127.0.0.1:123"), 2, "twice");
}

#[test]
fn an_origin_whose_clock_is_ahead_does_not_warn_that_its_channel_has_expired() {
    let (Some(launch), server) = (launch(), Server::new()) else { return };
    let _server = server.start(&launch, false);
    let game = Game::before_init(None);
    game.succeed(&format!("{} --valid 1h", game.init_line()));
    game.push("1.0", "live");
    let mut command = game.command(&format!(
        "origin --follow www/live.channel --store origin --key keys/origin-0.key --json --http 127.0.0.1:0 \
         --listen 127.0.0.1:{} {}",
        game.launch.port,
        server.by_ntp()
    ));
    game.launch.preload(&mut command, &A_MINUTE_FAST.replace("+= 60", "+= 3 * 3600"));
    let mut origin = Process::spawn(command);
    let site = Site::of(&mut origin);
    site.wait_until(|site| warns(site, "clock_doubted"));
    (0..3).for_each(|_| _ = origin.expect("progress"));
    assert!(!warns(&site, "channel_failed"));
    assert_eq!(origin.count("channel_failed"), 0);
}
