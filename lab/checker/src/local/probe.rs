#![allow(warnings, clippy::all, clippy::pedantic)]
use std::collections::BTreeMap;
use patchswarm_protocol::{Event as E, Verdict};
use patchswarm_scenario::{Plan, Timeline, Bound, timeline::Event};
use serde_json::json;
use crate::records::Source;
pub(super) fn dump(plan: &Plan, tl: &Timeline, m: &patchswarm_trust::Manifest, scale: f64, source: &impl Source) {
    let Ok(dir) = std::env::var("PROBE") else { return };
    let mut who = BTreeMap::new();
    let mut life = vec![vec![]; plan.peers.len()];
    let t = |us: u64| (us as f64 - tl.release_us as f64) / 1e6;
    for e in &tl.entries { match e.event {
        Event::Up { identity } | Event::Rejoined { identity } => { who.insert(identity.0, e.peer as i64); life[e.peer].push((t(e.at_us), "up")) }
        Event::Down { .. } => life[e.peer].push((t(e.at_us), "down")),
        Event::Paused { .. } => life[e.peer].push((t(e.at_us), "pause")),
        Event::Resumed => life[e.peer].push((t(e.at_us), "resume")),
        Event::Wiped => life[e.peer].push((t(e.at_us), "wipe")),
        _ => {} } }
    let id = |p: &patchswarm_trust::PeerId| who.get(&p.0).copied().unwrap_or(-1);
    let b = Bound::of(plan);
    let mut peers = vec![];
    for (i, p) in plan.peers.iter().enumerate() {
        let (mut got, mut asked, mut sent) = (BTreeMap::<(i64, i64), u32>::new(), BTreeMap::<(i64, i64), u32>::new(), BTreeMap::<(i64, i64), u32>::new());
        let (mut links, mut saved, mut red, mut fail, mut last, mut first, mut prog) = (vec![], None, 0, 0, 0.0, None, vec![]);
        if p.honest() { let _ = source.replay(i, |l| { let s = t(l.t_us); match &l.event {
            E::Recv { from, .. } => { *got.entry((s as i64, id(from))).or_default() += 1; if saved.is_none() { last = s }; first.get_or_insert(s); }
            E::Asked { peer, blocks, .. } => *asked.entry((s as i64, id(peer))).or_default() += *blocks as u32,
            E::Send { to, blocks, .. } => *sent.entry((s as i64, id(to))).or_default() += blocks.len() as u32,
            E::Linked { peer } => links.push((s, id(peer), "+".to_string())),
            E::Unlinked { peer, fault, .. } => links.push((s, id(peer), format!("-{}", fault.map_or(String::new(), |f| format!("{f:?}"))))),
            E::Saved { .. } => { saved.get_or_insert(s); }
            E::Check { arrivals, verdict: Verdict::Redundant, .. } => red += arrivals.len(),
            E::Check { arrivals, verdict: Verdict::Fail, .. } => fail += arrivals.len(),
            E::Sample { progress: g, .. } => prog.push((s, g.verified_bytes + g.checked_bytes, g.unchecked_bytes)),
            _ => {} } }); }
        let flat = |m: BTreeMap<(i64, i64), u32>| m.into_iter().map(|((a, b), c)| (a, b, c)).collect::<Vec<_>>();
        peers.push(json!({"p": p, "life": life[i], "got": flat(got), "asked": flat(asked), "sent": flat(sent), "links": links, "saved": saved, "red": red, "fail": fail, "last": last, "first": first, "prog": prog, "bound": b.peers_s[i], "equal": b.equal_sharing_s[i]}));
    }
    let out = json!({"peers": peers, "block": m.layout().block_len() as f64 * scale, "scale": scale, "patch": plan.patch_bytes, "T": plan.key_interval_us as f64 / 1e6, "cuts": plan.cuts.iter().map(|c| (c.from_us, c.until_us)).collect::<Vec<_>>()});
    std::fs::create_dir_all(&dir).unwrap();
    std::fs::write(format!("{dir}/{}-{}.json", plan.name, plan.seed), out.to_string()).unwrap();
}
