//! `--trace`: what a peer is given, does and suffers, with names in place of keys and links.

use std::fmt::Debug;

use patchswarm_protocol::LinkId;
use patchswarm_trust::PeerId;

use super::Host;
use crate::net::Net;

/// Enough for any message but the bytes of its payloads and tags.
const WIDTH: usize = 300;

impl Host {
    pub(super) fn trace(&self, direction: &str, what: &impl Debug, net: Option<&Net>) {
        if !self.traced {
            return;
        }
        let name = |host: usize| &self.launch.plan.peers[host].name;
        let line = replace(&format!("{what:?}"), "PeerId", |key| {
            let host = self.launch.map.host_of(&key.parse::<PeerId>().ok()?)?;
            Some(format!("{}:{key:.4}", name(host)))
        });
        let line = replace(&line, "LinkId", |number| {
            let link = LinkId(number.parse().ok()?);
            Some(format!("{}#{}", name(net?.host_at(link)?), link.0 as u32))
        });
        eprintln!("{:11.6} {} {direction} {line:.WIDTH$}", self.now as f64 / 1e9, name(self.index));
    }
}

/// Replaces each `wrapper(value)` in `line` for which `by` has a replacement.
fn replace(line: &str, wrapper: &str, by: impl Fn(&str) -> Option<String>) -> String {
    let opening = format!("{wrapper}(");
    let mut parts = line.split(&opening);
    let first = parts.next().unwrap_or_default().to_owned();
    parts.fold(first, |line, part| {
        let replaced = part.split_once(')').and_then(|(value, rest)| Some(by(value)? + rest));
        line + &replaced.unwrap_or_else(|| format!("{opening}{part}"))
    })
}

/// Whether `--trace` with this word follows the peer: its name, its group's, or `all`.
pub(crate) fn is_named(peer: &str, word: &str) -> bool {
    [peer, peer.rsplit_once('-').map_or(peer, |(group, _)| group), "all"].contains(&word)
}
