// patchswarm's C interface, for Node and Electron. patchswarm.h describes each field and function.

import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const KINDS = ["other", "progress", "phase", "stalled", "saved", "ended", "unconfirmed", "fetched", "status", "needs_ticket", "playable", "sealed"];
const PHASES = [null, "checking", "downloading", "applying", "rewriting", "committing"];
const CONDITIONS = ["absent", "ready", "changed", "half_updated", "playable"];
const POLL_MS = 50;

// Where the archive has it, unless PATCHSWARM_LIBRARY says otherwise.
const shipped = process.platform === "win32" ? "bin/patchswarm_c.dll" : "lib/libpatchswarm_c.so";
const library = { exports: {} };
process.dlopen(
  library,
  process.env.PATCHSWARM_LIBRARY ?? fileURLToPath(new URL(`../../${shipped}`, import.meta.url)),
);

/** Calls `patchswarm_NAME`. The library keeps each job under its number, and frees them all when this thread ends. */
const call = (name, job, first, second) =>
  JSON.parse(library.exports(JSON.stringify([name, job, first, second])));

const all = (check, names) => Object.fromEntries(names.split(" ").map((name) => [name, check]));
const OPTIONS = {
  ...all(textOrNull, "manifest publisher path state ticket listen mirrors parts product cohort"),
  ...all(count, "linger_s up_bits_per_s down_bits_per_s upload_budget_bytes"),
  ...all(count, "deadline_s least_bits_per_s disk_max_bytes"),
  // All are off by default. Beside each in bindings/c/src/options.rs is what it gains, why it is
  // off, when to turn it on, and its journal entry.
  ...all(flag, "playing map_port correct_clock strict_clock repair allow_older replace quick keep_current"),
  ...all(flag, "trust_source"),
};

/** `code` is a `PatchswarmCode`. */
const failure = (code, message) => Object.assign(new Error(message), { code });

function check({ code, message, value }) {
  if (code !== 0) throw failure(code, message);
  return value ?? undefined;
}

/** C would read Infinity, NaN and fractions as 0, which means something else. */
function count(name, value) {
  if (!["number", "bigint"].includes(typeof value) || !(value >= 0)) {
    throw new RangeError(`${name} cannot be ${value}`);
  }
  return Math.min(Math.ceil(Number(value)), Number.MAX_SAFE_INTEGER);
}

/** C would take anything else for an address, and end the text at a zero. */
function text(name, value) {
  if (typeof value === "string" && !value.includes("\0") && !/\p{Surrogate}/u.test(value)) return value;
  throw new TypeError(`${name} must be a well-formed string with no zero in it`);
}

function flag(name, value) {
  if (typeof value === "boolean") return value;
  throw new TypeError(`${name} must be true or false`);
}

function textOrNull(name, value) {
  return value === null ? null : text(name, value);
}

function checked(options) {
  // A misspelled or undefined `publisher` would otherwise leave the manifest unchecked.
  for (const name in options) {
    if (!Object.hasOwn(OPTIONS, name)) throw new TypeError(`there is no option ${name}`);
  }
  // Each is read once, and by name, since it may be inherited or a getter.
  const given = {};
  for (const [name, convert] of Object.entries(OPTIONS)) {
    const value = options[name];
    if (value !== undefined) given[name] = convert(name, value);
  }
  if (given.publisher !== null && !given.publisher) {
    throw new TypeError("publisher must be the game's id or the publisher's key, or null for no pin");
  }
  return given;
}

class Job {
  static #started = 0;
  #job = ++Job.#started;

  constructor(verb, options) {
    check(call(verb, this.#job, checked(options)));
  }

  /** Yields events until the job ends, throws if it failed, and then frees it. Call this once. */
  async *events() {
    try {
      for (;;) {
        const event = call("next_event", this.#job);
        if (!event) await sleep(POLL_MS);
        else if (KINDS[event.kind] !== "ended") {
          yield { ...event, kind: KINDS[event.kind], phase: PHASES[event.phase] };
        } else if (event.code === 0) return;
        else throw failure(event.code, event.message);
      }
    } finally {
      call("free", this.#job);
    }
  }

  #steer(order, ...values) {
    call(order, this.#job, ...values);
  }

  pause = () => this.#steer("pause");
  resume = () => this.#steer("resume");
  setLimits = (upBitsPerS, downBitsPerS) =>
    this.#steer("set_limits", count("a limit", upBitsPerS), count("a limit", downBitsPerS));
  setPlaying = (playing) => this.#steer("set_playing", flag("playing", playing));
  setUploading = (uploading) => this.#steer("set_uploading", flag("uploading", uploading));
  setUploadBudget = (bytes) => this.#steer("set_upload_budget", count("a budget", bytes));
  setGoal = (deadlineS, leastBitsPerS) =>
    this.#steer("set_goal", count("a deadline", deadlineS), count("a rate", leastBitsPerS));
  setTicket = (ticket) => check(call("set_ticket", this.#job, text("a ticket", ticket)));
  install = () => this.#steer("install");
  stop = () => this.#steer("stop");
  cancel = () => this.#steer("cancel");
  goOnUnconfirmed = () => this.#steer("go_on_unconfirmed");
}

export const get = (options) => new Job("get", options);
export const update = (options) => new Job("update", options);
export const fetch = (options) => new Job("fetch", options);
export const status = (options) => new Job("status", options);

export const peerKey = (state) => check(call("peer_key", 0, text("state", state)));

export function installed(path) {
  const found = check(call("inspect", 0, text("path", path)));
  return { ...found, condition: CONDITIONS[found.condition] };
}
