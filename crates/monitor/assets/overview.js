// The top of the page: what is wrong, and every release, origin and mirror.

import { count, percent, timeLeft, whole } from "./format.js";
import { element, fillTable, show } from "./page.js";

const TONES = { served: "good", sealed: "good", up: "good", failed: "bad", down: "bad", withdrawn: "warn", fetching: "warn" };

export function showVerdict({ verdict, problems }) {
  const trouble = `${problems.length} ${problems.length === 1 ? "problem" : "problems"}`;
  show("verdict", ...{ fine: ["all is well", "good"], checking: ["checking"], trouble: [trouble, "bad"] }[verdict]);
  element("trouble").hidden = problems.length === 0;
  fillTable("problems", problems.map(({ text }) => [text]));
}

export function showReleases({ releases }, shown) {
  const row = ({ patch, version, live_on, state, has_figures, swarm, failed, studio_share }) => [
    { text: version ?? "patch", link: has_figures && patch !== shown && `?release=${patch}` },
    patch.slice(0, 12),
    live_on.join(", ") || "–",
    { text: state, tone: TONES[state] },
    swarm ? count(swarm, swarm.players) : "–",
    { text: failed === null ? "–" : whole(failed), tone: failed ? "warn" : undefined },
    timeLeft(swarm, "median_s"),
    percent(studio_share),
  ];
  fillTable("releases", releases.map(row));
}

export function showServers({ servers, origin }) {
  const row = ({ name, address, state, trouble }) => [
    name === `origin-${origin}` ? `${name}, this one` : name,
    address,
    { text: trouble ?? (state === "unknown" ? "checking" : state), tone: TONES[state] },
  ];
  fillTable("servers", servers.map(row));
}

export function showFailures({ failures, failures_within_s }) {
  show("failures-within", `${failures_within_s / 60} min`);
  const rows = failures.filter((it) => it.players).map((it) => [it.text, `${it.code ?? "–"}`, whole(it.players)]);
  fillTable("failures", rows.length ? rows : [["none", "", ""]]);
}
