//! The kernel's own timers in a home, which a slower clock must stretch.

use std::fs;

use anyhow::{Context, Result};

use super::namespace::Namespace;

/// How long a NAT or a firewall remembers a silent flow, before and after it has been answered.
const ROUTER: [&str; 2] =
    ["netfilter/nf_conntrack_udp_timeout", "netfilter/nf_conntrack_udp_timeout_stream"];

/// The least time after which TCP sends again.
const MACHINE: [&str; 1] = ["ipv4/tcp_rto_min_us"];

/// `router` is `None` if it tracks no flows.
pub(super) fn stretch(router: Option<&Namespace>, machine: &Namespace) -> Result<()> {
    if patchswarm_slower::factor() == 1 {
        return Ok(());
    }
    if let Some(router) = router {
        router.inside(|| ROUTER.into_iter().try_for_each(multiply))?;
    }
    machine.inside(|| MACHINE.into_iter().try_for_each(multiply))
}

fn multiply(name: &str) -> Result<()> {
    let path = format!("/proc/sys/net/{name}");
    let change = || {
        let value: u32 = fs::read_to_string(&path)?.trim().parse()?;
        anyhow::Ok(fs::write(&path, (value * patchswarm_slower::factor()).to_string())?)
    };
    change().with_context(|| format!("--slower cannot stretch {path}; it needs Linux 6.11"))
}
