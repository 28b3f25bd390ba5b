// What the studio's service knows: waits, seeders and the bill.

import { bitRate, bytes, percent, wait, whole } from "./format.js";
import { fillTable, show } from "./page.js";

function row({ name, players, seeders }) {
  const others = [seeders.unlisted && `${whole(seeders.unlisted)} not listed`, seeders.lost && `${whole(seeders.lost)} lost`];
  return [
    name,
    whole(players.started),
    whole(players.finished),
    ...[players.wait_p50_s, players.wait_p90_s, players.wait_p99_s].map(wait),
    { text: [whole(seeders.listed), ...others.filter(Boolean)].join(" · "), tone: seeders.lost ? "warn" : undefined },
    bitRate(8 * seeders.bytes_per_s),
    percent(seeders.load),
  ];
}

export function showDelivery({ delivery }) {
  document.querySelectorAll(".service").forEach((it) => (it.hidden = !delivery));
  if (!delivery) return;
  const { players, seeders, bill, regions, seeders_wanted, least_mbit, banned } = delivery;
  show("all-finished", whole(players.finished));
  show("all-finished-note", `of ${whole(players.started)} that have started, online or not`);
  show("median-wait", wait(players.wait_p50_s));
  show("median-wait-note", `${wait(players.wait_p99_s)} for the slowest 1% · ${wait(players.wait_max_s)} at most`);
  show("bill", bytes(bill.total_bytes));
  show("bill-note", `seeders ${bytes(bill.seeder_bytes)} · origins ${bytes(bill.origin_bytes)} · CDN ${bytes(bill.mirror_bytes)}`);
  fillTable("regions", [...regions, { name: "all", players, seeders }].map(row));
  const least = least_mbit ? `the CDN helps below ${bitRate(1e6 * least_mbit)}` : "no minimum speed is set";
  const tone = seeders_wanted > seeders.listed ? "warn" : undefined;
  show("fleet-note", `Seeders wanted: ${whole(seeders_wanted)} · ${least} · ${whole(banned)} banned`, tone);
}
