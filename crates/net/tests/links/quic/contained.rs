//! A bug in QUIC that nobody has found yet, played by a congestion controller that panics.

use std::{
    any::Any,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Instant,
};

use iroh::{
    Endpoint, EndpointAddr,
    endpoint::{
        ConnectOptions, Controller, ControllerFactory, QuicTransportConfig, RttEstimator, presets,
    },
};
use patchswarm_net::Connection;

use crate::peer::{CHILDREN, config};

const ALL_WELL: &str = "every other link lived";

/// Panics when it has been used so many times.
#[derive(Clone, Debug)]
struct Faulty(Arc<AtomicU32>);

impl Faulty {
    fn used(&self) {
        assert_ne!(self.0.fetch_sub(1, Relaxed), 0, "the planted bug");
    }
}

impl ControllerFactory for Faulty {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for Faulty {
    fn on_sent(&mut self, _: Instant, _: u64, _: u64) {
        self.used();
    }

    fn on_ack(&mut self, _: Instant, _: Instant, _: u64, _: u64, _: bool, _: &RttEstimator) {
        self.used();
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: bool, _: u64, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        1 << 16
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

async fn bind() -> Endpoint {
    let builder = Endpoint::builder(presets::Minimal).alpns(vec![config(0).alpn]);
    builder.clear_ip_transports().bind_addr(config(0).listen).unwrap().bind().await.unwrap()
}

/// Returns the address of an endpoint that sends every stream back.
async fn start_echo() -> EndpointAddr {
    let echo = bind().await;
    let address = EndpointAddr::new(echo.id()).with_ip_addr(echo.bound_sockets()[0]);
    tokio::spawn(async move {
        while let Some(call) = echo.accept().await {
            tokio::spawn(async move {
                let Ok(link) = call.await else { return };
                while let Ok((mut send, mut receive)) = link.accept_bi().await {
                    tokio::io::copy(&mut receive, &mut send).await.ok();
                }
            });
        }
    });
    address
}

async fn echoes(link: &Connection) -> bool {
    let Ok((mut send, mut receive)) = link.open_bi().await else { return false };
    let sent = send.write_all(&[7; 5000]).await.is_ok() && send.finish().is_ok();
    sent && receive.read_to_end(5000).await.is_ok_and(|echo| echo == [7; 5000])
}

/// The bug strikes at every point of a handshake and of the first exchanges, on one link each.
async fn lose_links() {
    let (victim, echo, alpn) = (bind().await, start_echo().await, config(0).alpn);
    let bystander = victim.connect(echo.clone(), &alpn).await.unwrap();
    for uses in 0..60 {
        let faulty = Arc::new(Faulty(Arc::new(uses.into())));
        let transport = QuicTransportConfig::builder().congestion_controller_factory(faulty);
        let options = ConnectOptions::new().with_transport_config(transport.build());
        match victim.connect_with_opts(echo.clone(), &alpn, options).await.unwrap().await {
            Ok(link) => {
                while echoes(&link).await {}
                let reason = link.closed().await.to_string();
                assert!(reason.contains("panicked"), "{reason}");
            }
            Err(error) => println!("after {uses} uses: {error}"),
        }
        assert!(echoes(&bystander).await);
    }
    assert!(echoes(&victim.connect(echo, &alpn).await.unwrap()).await);
    victim.close().await;
}

/// The hook holds for a whole process, so the test runs itself in another.
#[test]
fn a_panic_in_quic_costs_one_link_and_any_other_aborts() {
    const CHILD: &str = "PATCHSWARM_TEST_CHILD";
    if std::env::var_os(CHILD).is_some() {
        patchswarm_net::abort_on_fatal_panics();
        return patchswarm_net::runtime().unwrap().block_on(async {
            lose_links().await;
            println!("{ALL_WELL}");
            // Left to itself, tokio would swallow this.
            tokio::spawn(async { panic!("a broken invariant") }).await.ok();
        });
    }
    let _child = CHILDREN.read();
    let name = std::thread::current().name().unwrap().to_owned();
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args([&name, "--exact", "--nocapture"]).env(CHILD, "1").current_dir(std::env::temp_dir());
    let output = child.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(said.contains(ALL_WELL) && said.contains("a broken invariant"), "{said}");
    assert!(!output.status.success(), "it went on");
}
