// A launcher: node launcher.js URL PUBLISHER FOLDER LOGIN_URL ACCOUNT
// A real one has the URLs and the publisher built in, and buttons in place of the keyboard.

import { createInterface } from "node:readline";
import * as patchswarm from "patchswarm";

const [url, publisher, path, loginUrl, account] = process.argv.slice(2);

// Your own login goes here. patchswarm trades its token for a ticket.
async function getToken() {
  const reply = await fetch(loginUrl, { method: "POST", body: account });
  if (!reply.ok) throw new Error(`the login answered ${reply.status}`);
  return reply.text();
}

const game = patchswarm.open({ url, publisher, path, getToken });
game.on("state", ({ state, fraction, secondsLeft, message }) => {
  const left = secondsLeft === null ? "" : `${secondsLeft} s left`;
  console.log(`${state} ${(100 * fraction).toFixed(2)}% ${left} ${message ?? ""}`);
});

async function update() {
  await game.update();
  console.log(`play ${game.state?.version}`);
}

/** @param {string[]} words */
async function obey([order, value]) {
  if (order === "update") await update();
  else if (order === "pause") game.pause();
  else if (order === "resume") game.resume();
  else if (order === "cancel") game.cancel();
  else if (order === "limit") game.setDownloadLimit(value ? Number(value) * 1e6 : null);
  else if (order === "share") game.share(value === "off" ? false : { diskBytes: Number(value) * 1e6 });
  else if (order === "channel") {
    game.setChannel(value);
    await update();
  } else console.log("type update, pause, resume, cancel, limit [MBIT], share MB, share off or channel NAME");
}

for await (const line of createInterface({ input: process.stdin })) {
  obey(line.trim().split(/\s+/)).catch((error) => console.log(`error ${error.code ?? ""}: ${error.message}`));
}
await game.close();
