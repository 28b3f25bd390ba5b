//! A small internet of network namespaces: one bridge, and hosts on it or behind home routers.

use std::{
    fs::File,
    io::Write,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    process::Command,
    sync::atomic::{AtomicU32, Ordering},
};

use nix::sched::{CloneFlags, setns};
use patchswarm_net::{Config, Network};
use tokio::sync::oneshot;

use crate::{
    peer::{CHILDREN, Peer},
    router::Router,
};

pub(crate) const PORT: u16 = 7000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Nat {
    None,
    /// Keeps one outside port for all destinations, and lets in only replies.
    Cone,
    /// Takes a new outside port for each destination.
    Symmetric,
}

/// Deletes its namespaces when dropped.
pub(crate) struct Internet {
    prefix: String,
    namespaces: Vec<String>,
    /// Takes the bridge's place.
    router: Option<Router>,
}

/// Dropping this kills the peer that came with it, as a crash does.
pub(crate) type Power = oneshot::Sender<()>;

fn open(namespace: &str) -> File {
    File::open(format!("/run/netns/{namespace}")).unwrap()
}

fn inside<T: Send>(namespace: &str, work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        setns(open(namespace), CloneFlags::CLONE_NEWNET).unwrap();
        work()
    };
    std::thread::scope(|scope| scope.spawn(work).join().unwrap())
}

pub(crate) fn shell(script: &str) -> bool {
    let _child = CHILDREN.read();
    Command::new("sh").args(["-ec", script]).status().is_ok_and(|status| status.success())
}

/// The harness would hide what `eprintln!` says in a test that passes.
pub(crate) fn skip(needs: &str) {
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    writeln!(std::io::stderr(), "SKIPPED: {test} needs {needs}").ok();
}

pub(crate) fn ip(number: u8) -> Ipv4Addr {
    // Kept for benchmarks, and unlike a private address it counts as one on the internet.
    Ipv4Addr::new(198, 18, 0, number)
}

/// Host `number`'s public address.
pub(crate) fn public(number: u8) -> String {
    format!("{}:{PORT}", ip(number))
}

impl Internet {
    /// `None`, with a message, where namespaces or nftables are not to be had.
    pub(crate) fn new() -> Option<Self> {
        static COUNT: AtomicU32 = AtomicU32::new(0);
        let prefix = format!("nat{}-{}", std::process::id(), COUNT.fetch_add(1, Ordering::Relaxed));
        let mut internet = Self { prefix, namespaces: Vec::new(), router: None };
        let core = internet.name("core");
        let made = shell(&format!(
            "ip netns add {core}
             ip -n {core} link add bridge up type bridge
             ip netns exec {core} nft list ruleset"
        ));
        if !made {
            skip("root, `ip` and `nft`");
        }
        made.then_some(internet)
    }

    pub(crate) fn routed(router: Router) -> Option<Self> {
        let mut internet = Self::new()?;
        internet.router = Some(router);
        Some(internet)
    }

    fn name(&mut self, part: &str) -> String {
        self.namespaces.push(format!("{}-{part}", self.prefix));
        format!("{}-{part}", self.prefix)
    }

    /// Adds host `number`, and starts a peer there on a thread of its own.
    pub(crate) async fn start(&mut self, number: u8, nat: Nat, config: Config) -> (Peer, Power) {
        self.add(number, nat);
        self.start_beside(number, PORT, config).await
    }

    /// Starts one more peer on a host that exists.
    pub(crate) async fn start_beside(
        &self,
        number: u8,
        port: u16,
        config: Config,
    ) -> (Peer, Power) {
        let home = format!("{}-home{number}", self.prefix);
        let has_nat = self.namespaces.contains(&home);
        let namespace = open(&if has_nat { home } else { self.edge(number) });
        let own = Some(config.listen.ip()).filter(|ip| !ip.is_loopback());
        let config = Config { listen: (own.unwrap_or([0; 4].into()), port).into(), ..config };
        let (started, peer) = oneshot::channel();
        let (power, cut) = oneshot::channel();
        std::thread::spawn(move || {
            setns(namespace, CloneFlags::CLONE_NEWNET).unwrap();
            patchswarm_net::runtime().unwrap().block_on(async {
                let (network, events) = Network::bind(config).await.unwrap();
                started.send(Peer { network, events }).ok();
                cut.await.ok();
            });
        });
        (peer.await.unwrap(), power)
    }

    /// A socket on a host's router, or on the host if it has none.
    pub(crate) fn bind_at_edge(&self, number: u8, address: SocketAddr) -> Option<UdpSocket> {
        inside(&self.edge(number), || UdpSocket::bind(address).ok())
    }

    /// Likewise, by TCP.
    pub(crate) fn listen_at_edge(&self, number: u8, port: u16) -> TcpListener {
        inside(&self.edge(number), || TcpListener::bind((ip(number), port)).unwrap())
    }

    /// Runs `work` there.
    pub(crate) fn within_edge<T: Send>(&self, number: u8, work: impl FnOnce() -> T + Send) -> T {
        inside(&self.edge(number), work)
    }

    /// Runs `work` behind a host's router. Any thread that it starts is there too.
    pub(crate) fn at_home(&self, number: u8, work: impl FnOnce() + Send) {
        inside(&format!("{}-home{number}", self.prefix), work);
    }

    pub(crate) fn add(&mut self, number: u8, nat: Nat) {
        let (core, edge) = (format!("{}-core", self.prefix), self.name(&format!("edge{number}")));
        let address = ip(number);
        assert!(shell(&format!("ip netns add {edge}")));
        match &self.router {
            Some(router) => router.plug_in(open(&edge), number, address),
            None => assert!(shell(&format!(
                "ip -n {edge} link add wan up type veth peer port{number} netns {core}
                 ip -n {core} link set port{number} master bridge up"
            ))),
        }
        assert!(shell(&format!(
            "ip -n {edge} addr add {address}/24 dev wan
             ip -n {edge} link set lo up
             ip -n {edge} route add default dev wan"
        )));
        if nat == Nat::None {
            return;
        }
        let home = self.name(&format!("home{number}"));
        let ports = if nat == Nat::Symmetric { "fully-random" } else { "" };
        // A stranger's packet is dropped untracked, or it would take the port that a punch needs.
        assert!(shell(&format!(
            "ip netns add {home}
             ip -n {edge} link add lan up type veth peer eth0 netns {home}
             ip -n {edge} addr add 192.168.{number}.1/24 dev lan
             ip -n {home} addr add 192.168.{number}.2/24 dev eth0
             ip -n {home} link set eth0 up
             ip -n {home} link set lo up
             ip -n {home} route add default via 192.168.{number}.1
             ip netns exec {edge} sysctl -qw net.ipv4.ip_forward=1
             ip netns exec {edge} nft 'table ip home {{
                 chain input {{ type filter hook input priority filter; policy drop; }}
                 chain out {{
                     type nat hook postrouting priority srcnat; oifname wan masquerade {ports}
                 }}
             }}'"
        )));
    }

    /// Makes a home router forget its mappings, as it does when its line drops.
    pub(crate) fn drop_line(&self, number: u8) {
        let edge = self.edge(number);
        assert!(shell(&format!(
            "ip -n {edge} link set wan down
             # The kernel forgets the mappings in the background, and late on a busy machine.
             for try in $(seq 200); do
                 [ $(ip netns exec {edge} cat /proc/sys/net/netfilter/nf_conntrack_count) = 0 ] && break
                 sleep 0.01
             done
             ip -n {edge} link set wan up
             ip -n {edge} route add default dev wan"
        )));
    }

    /// Established TCP connections at a host without NAT.
    pub(crate) fn tcp_connections(&self, number: u8) -> usize {
        self.at_edge(number, "ss -Htn state established").lines().count()
    }

    /// Runs a script on a host's router, or on the host if it has none, and returns its output.
    pub(crate) fn at_edge(&self, number: u8, script: &str) -> String {
        let arguments = ["netns", "exec", &self.edge(number), "sh", "-ec", script];
        let _child = CHILDREN.read();
        let output = Command::new("ip").args(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    fn edge(&self, number: u8) -> String {
        format!("{}-edge{number}", self.prefix)
    }
}

impl Drop for Internet {
    fn drop(&mut self) {
        for namespace in &self.namespaces {
            shell(&format!("ip netns del {namespace} 2>/dev/null"));
        }
    }
}
