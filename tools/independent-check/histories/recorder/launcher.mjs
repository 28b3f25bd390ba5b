// A launcher on the Node binding, which prints all that it hears and takes orders as `patchswarm update --commands` does.
//
//   node launcher.mjs OPTIONS_AS_JSON TOKEN_FILE

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import * as patchswarm from "../../../../bindings/node/patchswarm.js";

const say = (event) => console.log(JSON.stringify(event));
const options = JSON.parse(process.argv[2]);
const game = patchswarm.open({ ...options, getToken: () => readFileSync(process.argv[3], "utf8") });
game.on("state", (state) => say({ event: "state", ...state }));
game.on("report", say);

const call = (verb) => (order) =>
  game[verb]().then(
    (status) => say({ event: "ended", call: order.call, code: 0, status, state: game.state }),
    (error) => say({ event: "ended", call: order.call, code: error.code, message: error.message }),
  );
const close = () => game.close().then(() => process.exit(0));
const orders = {
  update: call("update"),
  repair: call("repair"),
  check: call("check"),
  pause: () => game.pause(),
  resume: () => game.resume(),
  cancel: () => (game.cancel(), close()),
  abandon: () => game.cancel(),
  stop: close,
  set_channel: (order) => game.setChannel(order.channel),
  set_playing: (order) => game.setPlaying(order.playing),
  set_uploading: (order) => game.share(order.uploading && options.sharing),
  set_limits: (order) => game.setDownloadLimit(order.down_mbit ? order.down_mbit * 1e6 : null),
};

process.on("SIGTERM", close).on("SIGINT", close);
createInterface({ input: process.stdin })
  .on("close", close)
  .on("line", (line) => {
    const order = line.startsWith("{") ? JSON.parse(line) : {};
    orders[order.command]?.(order);
    say({ event: "accepted", command: order.command });
  });
