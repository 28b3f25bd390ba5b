// A launcher that runs single jobs, for plain patches and for studios that sign their own tickets. launcher.js is simpler.
//
//   node jobs.js get MANIFEST PUBLISHER PATH [TICKET]
//   node jobs.js update|fetch|status CHANNEL PUBLISHER PATH [TICKET]
//
// A real launcher has the publisher's key built in, and gets its ticket from the studio's accounts.

import { createInterface } from "node:readline";
import * as patchswarm from "patchswarm";

const KEYS = "type pause, resume, slow, fast, play, idle, stop or cancel, then Enter";
const [verb, manifest, publisher, path, ticket = null] = process.argv.slice(2);
const keyboard = createInterface({ input: process.stdin });

function obeyTheKeyboard(job) {
  const { pause, resume, stop, cancel } = job;
  const orders = new Map(Object.entries({ pause, resume, stop, cancel }));
  orders.set("slow", () => job.setLimits(250_000, 500_000));
  orders.set("fast", () => job.setLimits(0, 0));
  orders.set("play", () => job.setPlaying(true));
  orders.set("anyway", job.goOnUnconfirmed);
  orders.set("idle", () => job.setPlaying(false));
  orders.set("ticket", job.setTicket);
  keyboard.on("line", (line) => {
    const [order, word] = line.trim().split(/\s+/);
    try {
      (orders.get(order) ?? (() => console.log(KEYS)))(word);
    } catch (error) {
      console.log(error.message);
    }
  });
}

function show({ kind, phase, done_bytes, total_bytes, bytes_per_s, message }) {
  const bytes = `${done_bytes} of ${total_bytes} bytes`;
  const rate = `${Math.floor(bytes_per_s / 1000)} kB/s`;
  if (kind === "progress") console.log(`fetched ${bytes}, at ${rate} ${message}`);
  if (kind === "phase") console.log(`${phase} files: ${bytes}`);
  if (kind === "stalled") console.log(`stalled: ${message}`);
  if (kind === "unconfirmed") console.log(`${message}; type anyway to go on`);
  if (kind === "saved") console.log("ready to play");
  if (kind === "playable") console.log("playable, while any other parts come");
  if (kind === "sealed") console.log(`${message} is downloaded; waiting until it is unlocked`);
  if (kind === "fetched") console.log("downloaded; update once the game is closed");
  if (kind === "status") console.log(`the latest is ${message}, with ${total_bytes} bytes to download`);
  if (kind === "needs_ticket") console.log(`type ticket, and then one for ${message}`);
  if (kind === "other" && message) console.log(message);
}

try {
  const state = "launcher.state";
  console.log(`a ticket must be for ${patchswarm.peerKey(state)}\n${KEYS}`);
  const listen = process.env.LAUNCHER_LISTEN ?? null;
  const parts = process.env.LAUNCHER_PARTS ?? null; // Such as "windows,french".
  // A real launcher stays for as long as it is open.
  const options = { manifest, publisher, path, ticket, state, listen, parts, linger_s: 1 };
  const job = patchswarm[["update", "fetch", "status"].includes(verb) ? verb : "get"](options);
  obeyTheKeyboard(job);
  for await (const event of job.events()) show(event);
  if (verb === "update") console.log(`version ${patchswarm.installed(path).version} is installed`);
} catch (error) {
  console.error(`error: ${error.message}`);
  process.exitCode = Number.isInteger(error.code) ? error.code : 1;
} finally {
  keyboard.close();
  process.stdin.destroy();
}
