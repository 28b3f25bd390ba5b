//! Real caches between a player and the studio's files: nginx and squid. And odd files of certificates.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use crate::harness::{Launch, MIB};
use crate::mirrors::start_with;
use crate::web::{self, Nginx, reply, scripted_by_head};

/// Serves the patch with ranges, 1 MiB in each `pause`, and counts the bytes that it is asked for.
fn bucket(launch: &Launch, pause: Duration) -> (String, Arc<AtomicUsize>) {
    let (patch, sent) = (launch.bytes.clone(), Arc::new(AtomicUsize::new(0)));
    let count = sent.clone();
    let url = scripted_by_head(move |path, head, caller| {
        if path != "/patch" {
            return reply(caller, 404, b"");
        }
        let range = head.iter().find_map(|it| it.strip_prefix("Range: bytes=")?.split_once('-'));
        let (first, last) =
            range.map_or((0, usize::MAX), |it| (it.0.parse().unwrap(), it.1.parse().unwrap()));
        let (last, len) = (last.min(patch.len() - 1), patch.len());
        let status = match range {
            Some(_) => format!("206 \r\nContent-Range: bytes {first}-{last}/{len}"),
            None => "200 \r\nAccept-Ranges: bytes".into(),
        };
        let body = &patch[first..=last];
        count.fetch_add(body.len(), Relaxed);
        write!(caller, "HTTP/1.1 {status}\r\nContent-Length: {}\r\n\r\n", body.len()).ok();
        for chunk in body.chunks(MIB) {
            std::thread::sleep(pause);
            caller.write_all(chunk).ok();
        }
    });
    (url, sent)
}

/// The `server` block under this heading of the manual, but for where it listens.
fn documented(heading: &str) -> String {
    let manual = include_str!("../../../../docs/guide/cdn.md");
    let block = manual.split(heading).nth(1).unwrap().split("server {").nth(1).unwrap();
    let lines = block.split("\n}\n").next().unwrap().lines();
    Vec::from_iter(lines.filter(|line| !line.contains("listen "))).join("\n")
}

#[test]
fn a_cold_nginx_cache_fetches_the_file_once_with_its_defaults_or_the_manuals_settings() {
    let plain = "location / { proxy_pass https://bucket.example.com; proxy_cache patches;
                 proxy_cache_valid 200 1d; }";
    for settings in [plain.into(), documented("### nginx as a cache")] {
        let launch = Launch::new(12 * MIB, "--open");
        let (bucket, sent) = bucket(&launch, Duration::from_secs(1));
        let settings = settings.replace("https://bucket.example.com", &bucket);
        let Some(nginx) = Nginx::with(&launch, &settings) else { return };
        launch.get("out", &format!("--mirror {}", nginx.http("patch"))).expect_success();
        launch.assert_is_the_patch("out");
        let sent = sent.load(Relaxed);
        assert!(sent <= 13 * MIB, "the bucket sent {sent} bytes");
    }
}

#[test]
fn the_manuals_settings_for_nginx_serve_a_patch_and_let_only_the_patch_be_cached() {
    let launch = Launch::new(MIB, "--open");
    let settings =
        documented("### nginx\n").replace("/srv/patches", launch.path("").to_str().unwrap());
    let Some(nginx) = Nginx::with(&launch, &settings) else { return };
    launch.get("out", &format!("--mirror {}", nginx.http("patch"))).expect_success();
    assert!(nginx.head("patch").contains("max-age=31536000"));
    for changing in [
        "pub/patch.manifest",
        "live.channel",
        "live.channel.seeders",
        "absent.statement",
        "absent.statement.servers",
    ] {
        assert!(nginx.head(changing).contains("Cache-Control: no-cache"), "{changing}");
    }
}

/// `latest` is replaced, and is fetched before and after from the URL that `url` makes of that name.
fn assert_the_new_manifest_comes(launch: &Launch, url: impl Fn(&str) -> String, proxy: &str) {
    let key = patchswarm_runtime::files::read_key(&launch.path("pub/publisher.key")).unwrap();
    for (version, days_old) in [("one", 30), ("two", 0)] {
        launch.write(version, version);
        let options = format!("--open --keys pub --mirror {}", url(version));
        launch.publish(version, &format!("pub-{version}"), &options);
        launch.write("latest", launch.read(&format!("pub-{version}/patch.manifest")));
        // A cache keeps a file for a share of its age.
        let modified = SystemTime::now() - Duration::from_secs(days_old * 86_400);
        File::open(launch.path("latest")).unwrap().set_modified(modified).unwrap();
        let line = format!("get {} --publisher {} --output out-{version}", url("latest"), key.id());
        start_with(launch, &line, &[("http_proxy", proxy)]).expect_success();
        assert_eq!(launch.read(&format!("out-{version}")), version.as_bytes());
    }
}

#[test]
fn squid_does_not_hide_a_manifest_that_has_been_replaced() {
    let launch = Launch::new(100, "--open");
    // With no query, only the request's headers can get past the cache.
    let settings = format!("root {:?}; if ($args) {{ return 403; }}", launch.path(""));
    let Some(nginx) = Nginx::with(&launch, &settings) else { return };
    let Some((_squid, proxy)) = web::squid(&launch) else { return };
    assert_the_new_manifest_comes(&launch, |name| nginx.http(name), &proxy);
}

#[test]
fn nor_does_an_nginx_cache_which_ignores_the_requests_headers() {
    let launch = Launch::new(100, "--open");
    let settings = format!(
        "location / {{ root {:?}; }}
         location /cdn/ {{ proxy_pass http://127.0.0.1:PORT/; proxy_cache patches; proxy_cache_valid 200 1d; }}",
        launch.path("")
    );
    let Some(nginx) = Nginx::with(&launch, &settings) else { return };
    assert_the_new_manifest_comes(&launch, |name| nginx.http(&format!("cdn/{name}")), "");
}

#[cfg(target_os = "linux")]
#[test]
fn a_file_of_certificates_is_read_as_editors_save_it_or_its_fault_is_named() {
    let launch = Launch::new(0, "--open");
    let Some(nginx) = Nginx::start(&launch) else { return };
    let pem = String::from_utf8(launch.read("ca.pem")).unwrap().replace('\n', "\r\n");
    let marked = format!("\u{feff}{pem}");
    launch.write("marked", &marked);
    launch.write("wide", Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes)));
    launch.write("der", rcgen::generate_simple_self_signed([]).unwrap().cert.der());
    let get = |file: &str| {
        let line =
            format!("get {} --trust-source --output out-{file}", nginx.https("pub/patch.manifest"));
        start_with(&launch, &line, &[("SSL_CERT_FILE", file)])
    };
    let [mut marked, mut wide, mut der, mut absent, mut empty] =
        ["marked", "wide", "der", "absent", ""].map(get);
    marked.expect_success();
    wide.expect_success();
    der.expect_failure(7, "der, which SSL_CERT_FILE names, holds no certificate in PEM form");
    absent.expect_failure(7, "absent, which SSL_CERT_FILE names, cannot be read");
    empty.expect_failure(7, "nobody whom this system trusts");
}

#[test]
fn a_server_that_shows_an_authoritys_certificate_is_told_what_it_needs() {
    let launch = Launch::new(0, "--open");
    let mut params = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let key = rcgen::KeyPair::generate().unwrap();
    launch.write("own.pem", params.self_signed(&key).unwrap().pem());
    launch.write("own.key", key.serialize_pem());
    let settings = "ssl_certificate own.pem; ssl_certificate_key own.key;";
    let Some(nginx) = Nginx::with(&launch, settings) else { return };
    let line = format!("get {} --trust-source --output out", nginx.https("pub/patch.manifest"));
    start_with(&launch, &line, &[("SSL_CERT_FILE", "own.pem")]).expect_failure(7, "CA:FALSE");
}
