// What the example does not do. scripts/test-bindings runs it against a real server: node game.js URL PUBLISHER TOKEN

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker, isMainThread, parentPort } from "node:worker_threads";
import patchswarm, { Code, open } from "patchswarm";

const [url, publisher, token] = process.argv.slice(2);
const usual = { url, publisher, path: "tested", getToken: () => token, listen: "127.0.0.1:0" };

const reach = (game, wanted) =>
  new Promise((resolve) => game.on("state", (it) => it.state === wanted && resolve(it)));

/** The names that patchswarm.d.ts gives an interface's fields. */
function declared(name) {
  const types = readFileSync(new URL("node_modules/patchswarm/patchswarm.d.ts", import.meta.url), "utf8");
  const body = types.split(`interface ${name} {`)[1].split("\n}")[0];
  return [...body.matchAll(/^ {2}(?:readonly )?(\w+)[:(<]/gm)].map((it) => it[1]).sort();
}

async function badInputIsRefusedByName() {
  for (const [options, message] of [
    [undefined, /must be an object/],
    [{ ...usual, publisher: undefined }, /`publisher` is missing/],
    [{ ...usual, publisher: "12" }, /`publisher`/],
    [{ ...usual, url: undefined }, /`url` is missing/],
    [{ ...usual, path: 5 }, /path must be/],
    [{ ...usual, gettoken: usual.getToken }, /no option gettoken/],
    [{ ...usual, getToken: token }, /getToken must be a function/],
    [{ ...usual, parts: "hd" }, /parts must be an array/],
    [{ ...usual, sharing: { diskBytes: -1 } }, /diskBytes cannot be -1/],
    [{ ...usual, sharing: { upBitsPerSecond: 0 } }, /Mbit|bits/],
  ]) assert.throws(() => open(options), message);

  const game = patchswarm.open(usual);
  for (const name of declared("Game")) assert(name in game, name);
  assert.throws(() => game.setChannel("no such name"), { code: Code.Usage });
  assert.throws(() => game.setDownloadLimit(5), { code: Code.Usage });
  assert.throws(() => game.setDownloadLimit("5"), RangeError);
  assert.throws(() => game.share({ disk: 1 }), /no option disk/);
  await Promise.all([game.close(), game.close()]);
  assert.throws(game.pause, /closed/);
  await assert.rejects(game.update(), /closed/);
}

async function aLoginMayFailOrNeverAnswer() {
  for (const [getToken, message] of [
    [() => Promise.reject(new Error("signed\0out")), /signed out/],
    [() => ({ token }), /what getToken gives must be/],
    [undefined, /ticket|token/],
  ]) {
    const game = open({ ...usual, getToken });
    await assert.rejects(game.update(), { code: Code.Credentials, message });
    assert.equal(game.state.state, "failed");
    await game.close();
  }
  const game = open({ ...usual, getToken: () => new Promise(() => game.close()) });
  await assert.rejects(game.update(), { code: Code.Stopped });
  await game.close();
}

/** The next open would be refused the folder if a worker's game ran on. */
async function aWorkerMayBeTerminatedAtAnyMoment() {
  for (let round = 0; round < 20; round++) {
    const worker = new Worker(new URL(import.meta.url), { argv: process.argv.slice(2) });
    await once(worker, "message");
    await sleep(round * round);
    await worker.terminate();
  }
}

async function updatesAreCancelledJoinedAndRepaired() {
  const game = open(usual);
  const status = await game.check();
  assert.deepEqual(Object.keys(status).sort(), declared("Status"));
  assert(status.latest.version === "1.0" && !status.upToDate && status.downloadBytes > 0);

  game.setDownloadLimit(32_000);
  const cancelled = game.update();
  assert.deepEqual(Object.keys(await reach(game, "downloading")).sort(), declared("State"));
  game.cancel();
  await assert.rejects(cancelled, { code: Code.Stopped });

  const reports = [];
  game.on("report", ({ event }) => reports.push(event));
  game.setDownloadLimit(null);
  await Promise.all([game.update(), game.update()]);
  assert(game.state.playable && game.state.fraction === 1 && reports.includes("saved"));

  // Only a repair sees damage that keeps a file's length and time.
  const file = "tested/data/rules.txt";
  writeFileSync("rules", "speed = 9\n");
  execFileSync("sh", ["-c", `touch -r ${file} rules && cp -p rules ${file}`]);
  await game.repair();
  assert.equal(readFileSync(file, "utf8"), "speed = 1\n");
  assert((await game.check()).upToDate);
  await game.close();
}

function aScriptEndsOnceItHasNothingToWaitFor() {
  const script = `import { open } from "patchswarm"; await open(${JSON.stringify(usual)}).update(); console.log("done");`;
  const options = { cwd: new URL(".", import.meta.url), encoding: "utf8", timeout: 120_000 };
  const line = script.replace('"tested"', JSON.stringify(`${process.cwd()}/tested`));
  assert.equal(execFileSync(process.execPath, ["--input-type=module", "-e", line], options), "done\n");
}

async function aListenerThatThrowsLosesNoEvent() {
  const game = open(usual);
  game.once("state", () => assert.fail("planted"));
  const [[error]] = await Promise.all([once(process, "uncaughtException"), game.update()]);
  assert.equal(error.message, "planted");
  await game.close();
}

if (isMainThread) {
  await badInputIsRefusedByName();
  await aLoginMayFailOrNeverAnswer();
  await aWorkerMayBeTerminatedAtAnyMoment();
  await updatesAreCancelledJoinedAndRepaired();
  aScriptEndsOnceItHasNothingToWaitFor();
  await aListenerThatThrowsLosesNoEvent();
} else {
  const game = open(usual);
  game.setDownloadLimit(32_000);
  const update = game.update();
  parentPort.postMessage("begun");
  await update;
}
