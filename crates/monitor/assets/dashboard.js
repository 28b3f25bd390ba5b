// Polls the origin and fills in the page.

import { bars, lines } from "./charts.js";
import { showDelivery } from "./delivery.js";
import { bitRate, bytes, count as countOf, duration, percent, rough, timeLeft, whole } from "./format.js";
import { showFailures, showReleases, showServers, showVerdict } from "./overview.js";
import { element, fillTable, hasChanged, show } from "./page.js";

const POLL_MS = 1000;
const PATIENCE_MS = 5000;

let page = 0;

// About the release that the page's own address names. Gives null if that is not served.
async function get(path, fields = {}) {
  const query = new URLSearchParams([...Object.entries(fields), ...new URLSearchParams(location.search)]);
  const response = await fetch(`${path}?${query}`, { signal: AbortSignal.timeout(PATIENCE_MS) });
  return response.status === 404 ? null : response.json();
}

function showOrigin(launch) {
  const { health, status, key_age_s, doubted_ms } = launch;
  const name = launch.origin === null ? "origin" : `origin-${launch.origin}`;
  show("product", launch.release?.product || "patchswarm launch");
  show("about", `seen from ${name}`);
  show("shown", launch.release ? `Version ${launch.release.version}` : "The patch");
  show("shown-note", `${launch.patch.slice(0, 12)} · ${bytes(launch.patch_bytes)} · up ${duration(launch.uptime_s)}`);
  show("key-interval", `${launch.key_interval_s} s`);
  show("skew", `${launch.max_skew_s} s`);
  const doubt = `${rough(Math.abs(doubted_ms) / 1000)} s ${doubted_ms < 0 ? "behind" : "ahead"}?`;
  show("own-clock", ...(doubted_ms === null ? ["not doubted", "good"] : [doubt, "bad"]));
  if (key_age_s !== null) {
    const late = health.failures.includes("not_disclosing_keys");
    show("key-age", `${Math.round(key_age_s)} s ago`, late ? "bad" : "good");
  }
  if (!status) return;
  show("keys", whole(status.totals.keys_disclosed));
  show("expelled", whole(status.expelled));
  show("origin-rate", bitRate(8 * (launch.history.at(-1)?.origin_bytes_per_s ?? 0)));
  show("origin-rate-note", `${bytes(status.totals.sent_bytes)} sent · ${status.links} neighbours`);
}

function showSwarm(launch) {
  const { swarm } = launch;
  const sampled = swarm.one_in > 1;
  document.body.classList.toggle("sampled", sampled);
  const count = (it) => countOf(swarm, it);
  const peers = (it) => [`${count(it)} ${it.value === 1 ? "peer" : "peers"}`, it.value ? "warn" : "good"];
  const margin = (it) => (sampled && it.value ? `estimate, ± ${rough(it.margin)} · ` : "");
  const share = Math.round((100 * swarm.finished.value) / Math.max(swarm.players.value, 1));
  const copies = rough(launch.delivered_bytes / Math.max(launch.patch_bytes, 1));

  show("players", count(swarm.players));
  const seeders = swarm.seeders.value === 1 ? "seeder" : "seeders";
  show("players-note", `${margin(swarm.players)}and ${count(swarm.seeders)} ${seeders}`);
  show("finished", count(swarm.finished));
  show("finished-note", `${margin(swarm.finished)}${share}% of those online`);
  show("swarm-rate", `${sampled ? "≈ " : ""}${bitRate(8 * swarm.bytes_per_s)}`);
  const delivered = launch.release ? bytes(launch.delivered_bytes) : `${copies} copies`;
  show("swarm-rate-note", `an estimated ${delivered} delivered`);
  show("time-left", timeLeft(swarm, "median_s"));
  const stalled = swarm.stalled.value ? ` · ${count(swarm.stalled)} stalled` : "";
  const slower = `for half · ${timeLeft(swarm, "nine_in_ten_s")} for nine in ten${stalled}`;
  show("time-left-note", swarm.time_left ? slower : "nobody is downloading");
  show("studio-share", percent(launch.studio_share));
  show("studio-share-note", `from servers, relays and mirrors · mirrors alone: ${percent(launch.mirror_share)}`);
  show("keyless", ...peers(swarm.keyless));
  show("refused", ...peers(swarm.refused));

  const asked = sampled
    ? `estimates: the last survey asked one peer in ${whole(swarm.one_in)}, drawn at random,`
    : "from a survey of the swarm: the last asked everyone,";
  const trust = launch.open
    ? "This patch is open, so one attacker can answer any number of times."
    : "Each ticket answers once, but may lie.";
  const answered = `and ${whole(swarm.answers)} answered. They lag by a few key intervals.`;
  show("method", `Self-reported figures are ${asked} ${answered} ${trust}`);
}

function showPayloads({ release, swarm }) {
  element("release").hidden = false;
  const count = (it) => (swarm.one_in > 1 ? `≈ ${rough(it.value)}` : whole(it.value));
  const rows = release.payloads.map((payload, place) => {
    const audience = swarm?.payloads[place];
    const figures = audience
      ? [count(audience.players), count(audience.finished), bitRate(8 * audience.bytes_per_s)]
      : ["–", "–", "–"];
    const name = place === 0 ? "whole build, for installs and repairs" : `delta from ${payload.from}`;
    return [name, bytes(payload.bytes), ...figures];
  });
  fillTable("payloads", rows);
}

function drawCharts({ history, swarm }) {
  lines(element("players-chart"), history, { blue: (at) => at.players, green: (at) => at.finished }, rough);
  const rates = { blue: (at) => 8 * at.swarm_bytes_per_s, violet: (at) => 8 * at.origin_bytes_per_s };
  lines(element("traffic-chart"), history, rates, bitRate);
  const tenths = swarm?.tenths ?? Array(10).fill(0);
  bars(element("spread-chart"), [
    ...tenths.map((value, tenth) => ({ value, name: `${10 * tenth}%`, colour: "blue" })),
    { value: swarm?.finished.value ?? 0, name: "done", colour: "green" },
  ]);
}

function expulsionRow({ culprit, at_ms, proof }) {
  const row = element("expulsion").content.cloneNode(true);
  row.querySelector("td").textContent = new Date(at_ms).toLocaleString();
  row.querySelector("code").textContent = culprit;
  row.querySelector("a").href = proof + location.search;
  return row;
}

async function showExpulsions() {
  const key = element("search").value.trim().toLowerCase();
  const { pages, expulsions } = (await get("api/expulsions", { page, key })) ?? { pages: 0, expulsions: [] };
  element("pager").hidden = pages < 2;
  element("newer").disabled = page === 0;
  element("older").disabled = page + 1 >= pages;
  show("page", `${page + 1} of ${pages}`);
  if (!hasChanged("expulsions", expulsions)) return;
  element("expulsions").replaceChildren(...expulsions.map(expulsionRow));
}

function turnTo(wanted) {
  page = Math.max(wanted, 0);
  showExpulsions();
}

function showRelease(launch) {
  // A figure that the next release lacks must not stay from the last.
  if (hasChanged("release", [launch?.patch, !launch?.swarm, !launch?.status])) {
    document.querySelectorAll(".figure strong, dd").forEach(({ id }) => show(id, "–"));
    document.querySelectorAll(".figure p, #expelled, #method").forEach(({ id }) => show(id, ""));
  }
  element("details").hidden = !launch;
  if (!launch) return;
  showOrigin(launch);
  showDelivery(launch);
  showServers(launch);
  showFailures(launch);
  if (launch.swarm) showSwarm(launch);
  if (launch.release) showPayloads(launch);
  drawCharts(launch);
}

async function poll() {
  const answers = await Promise.allSettled([get("api/overview"), get("api/launch"), showExpulsions()]);
  setTimeout(poll, POLL_MS);
  const [overview, launch] = answers.map((it) => it.value);
  const lost = !overview || answers.some((it) => it.status === "rejected");
  document.body.classList.toggle("stale", lost);
  if (lost) {
    show("verdict", "this origin does not answer; these figures are old", "bad");
  } else {
    showVerdict(overview);
    showReleases(overview, launch?.patch);
    showRelease(launch);
  }
  document.title = `${element("verdict").textContent} · ${element("product").textContent}`;
}

element("search").addEventListener("input", () => turnTo(0));
element("newer").addEventListener("click", () => turnTo(page - 1));
element("older").addEventListener("click", () => turnTo(page + 1));
poll();
