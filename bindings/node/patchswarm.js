// patchswarm for Node and Electron. patchswarm.d.ts describes each function. It is one file, so that it can be copied.

import { EventEmitter } from "node:events";
import { existsSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { inspect } from "node:util";

export const Code = Object.freeze({
  Ok: 0, System: 1, Usage: 2, Manifest: 3, Credentials: 4, Conflict: 5, InUse: 6, Network: 7, NoSpace: 8,
  Stopped: 9, BadProof: 10, Withdrawn: 11, Bug: 12, Unconfirmed: 13, PartsUnconfirmed: 14,
});

const GAME_KINDS = ["report", "state", "ended", "status", "needs_token", "closed"];
const KINDS = ["other", "progress", "phase", "stalled", "saved", "ended", "unconfirmed", "fetched", "status", "needs_ticket", "playable", "sealed"];
const PHASES = [null, "checking", "downloading", "applying", "rewriting", "committing"];
const CONDITIONS = ["absent", "ready", "changed", "half_updated", "playable"];

/** The library wakes us for each event, but not for a bug that has ended its threads. */
const LOOK_EVERY_MS = 1000;

const library = { exports: {} };
process.dlopen(library, process.env.PATCHSWARM_LIBRARY ?? shippedLibrary());

/** In the npm package, or else in the archive. */
function shippedLibrary() {
  const [folder, file] = process.platform === "win32" ? ["bin", "patchswarm_c.dll"] : ["lib", "libpatchswarm_c.so"];
  const machine = `${process.platform}-${process.arch}`;
  const paths = [`native/${machine}/${file}`, `../../${folder}/${file}`].map((it) => fileURLToPath(new URL(it, import.meta.url)));
  const found = paths.find(existsSync);
  if (found) return found;
  throw new Error(`this package of patchswarm has no library for ${machine}; give scripts/package-bindings one`);
}

/** Calls `patchswarm_NAME`. The library keeps each job and game under its number, and frees them all when this thread ends. */
const call = (name, number, first, second) =>
  JSON.parse(library.exports(JSON.stringify([name, number, first, second])));

/** The functions to call when a job or a game may have an event. Each runs by itself, since a launcher's listener may throw. */
const readers = new Set();
library.exports(() => readers.forEach((read) => setImmediate(read)));

const all = (check, names) => Object.fromEntries(names.split(" ").map((name) => [name, check]));
const JOB_OPTIONS = {
  ...all(textOrNull, "manifest publisher path state ticket listen mirrors parts product cohort"),
  ...all(count, "linger_s up_bits_per_s down_bits_per_s upload_budget_bytes"),
  ...all(count, "deadline_s least_bits_per_s disk_max_bytes"),
  // All are off by default. Beside each in bindings/c/src/options.rs is what it gains, why it is
  // off, when to turn it on, and its journal entry.
  ...all(flag, "playing map_port correct_clock strict_clock repair allow_older replace quick keep_current"),
  ...all(flag, "trust_source"),
};

const SHARING = { ...all(cap, "diskBytes uploadBytes"), upBitsPerSecond: rate };
const GAME_OPTIONS = {
  ...all(text, "url publisher path product cohort listen"),
  parts: partList,
  getToken: callback,
  sharing,
  diskMaxBytes: cap,
  mapPort: flag,
};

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

function callback(name, value) {
  if (typeof value === "function") return value;
  throw new TypeError(`${name} must be a function`);
}

/** C would read 0 as its default, and not as a cap of nothing. */
function cap(name, value) {
  return Math.max(count(name, value), 1);
}

function rate(name, value) {
  return value === null || value === Infinity ? 0 : cap(name, value);
}

function partList(name, value) {
  if (value === "all") return value;
  if (Array.isArray(value)) return value.map((part) => text("a part", part)).join() || ",";
  throw new TypeError(`${name} must be an array of names, or "all"`);
}

function sharing(name, value) {
  return typeof value === "boolean" ? { off: !value } : checked(name, value, SHARING);
}

/** Converts each of the `options` by its function in `known`. */
function checked(what, options, known) {
  if (typeof options !== "object" || options === null) throw new TypeError(`${what} must be an object`);
  // A misspelled `publisher` would otherwise leave the manifest unchecked.
  for (const name in options) {
    if (!Object.hasOwn(known, name)) throw new TypeError(`there is no option ${name}; there are ${Object.keys(known).join(", ")}`);
  }
  // Each is read once, and by name, since it may be inherited or a getter.
  const given = {};
  for (const [name, convert] of Object.entries(known)) {
    const value = options[name];
    if (value !== undefined) given[name] = convert(name, value);
  }
  return given;
}

/** The library's JSON, with JavaScript's names. */
function parse(json) {
  const camel = (name) => name.replace("_per_s", "_per_second").replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  return Object.fromEntries(Object.entries(JSON.parse(json)).map(([name, value]) => [camel(name), value]));
}

class Game extends EventEmitter {
  static #opened = 0;
  #game = ++Game.#opened;
  #getToken;
  #state = null;
  #status;
  /** How to settle the promise of each open call, by its number. */
  #calls = new Map();
  #wasToldToShare = false;
  #closing;
  #timer;

  constructor(options) {
    super();
    const { getToken, ...given } = checked("the options", options, GAME_OPTIONS);
    check(call("open", this.#game, { ...given, givesTokens: Boolean(getToken) }));
    this.#getToken = getToken;
    this.#timer = setInterval(this.#read, LOOK_EVERY_MS);
    readers.add(this.#read);
  }

  get state() {
    return this.#state;
  }

  update = () => this.#begin("game_update");
  repair = () => this.#begin("game_repair");
  check = () => this.#begin("game_check").then(() => this.#status);
  pause = () => void this.#call("game_pause");
  resume = () => void this.#call("game_resume");
  cancel = () => void this.#call("game_cancel");
  setChannel = (channel) => check(this.#call("game_set_channel", text("the channel", channel)));
  setPlaying = (playing) => void this.#call("game_set_playing", flag("playing", playing));
  setDownloadLimit = (bitsPerSecond) => check(this.#call("game_set_download_limit", rate("the limit", bitsPerSecond)));

  share = (caps = true) => {
    check(this.#call("game_share", sharing("sharing", caps)));
    this.#wasToldToShare = caps !== false;
    this.#holdTheProcess();
  };

  close = () => {
    this.#closing ??= new Promise((resolve) => this.once("close", resolve));
    call("game_stop", this.#game);
    this.#holdTheProcess();
    return this.#closing;
  };

  #call(name, value) {
    if (this.#closing) throw failure(Code.Usage, "this game is closed; open it again");
    return call(name, this.#game, value);
  }

  #begin(name) {
    return new Promise((resolve, reject) => {
      this.#calls.set(this.#call(name), { resolve, reject });
      this.#holdTheProcess();
    });
  }

  /** So that a script ends once it has nothing to wait for. */
  #holdTheProcess() {
    if (this.#calls.size > 0 || this.#wasToldToShare || this.#closing || !this.#state) this.#timer.ref();
    else this.#timer.unref();
  }

  #read = () => {
    for (let event; (event = call("game_next_event", this.#game)); ) {
      try {
        this.#take(event);
      } finally {
        this.#holdTheProcess();
      }
    }
  };

  #take({ kind, code, call: number, message, json }) {
    switch (GAME_KINDS[kind]) {
      case "state": {
        const { event, ...state } = parse(json);
        return this.emit("state", (this.#state = state));
      }
      case "status": {
        const { event, ...status } = parse(json);
        return (this.#status = status);
      }
      case "report":
        return this.emit("report", { ...JSON.parse(json), ...(message && { message }) });
      case "needs_token":
        return this.#giveToken();
      case "ended":
        return this.#end(number, code, message);
      case "closed":
        call("game_free", this.#game);
        clearInterval(this.#timer);
        readers.delete(this.#read);
        this.#closing ??= Promise.resolve();
        for (const open of this.#calls.keys()) this.#end(open, code || Code.Stopped, message);
        return this.emit("close");
    }
  }

  #end(number, code, message) {
    const { resolve, reject } = this.#calls.get(number);
    this.#calls.delete(number);
    if (code === Code.Ok) resolve();
    else reject(failure(code, message));
  }

  async #giveToken() {
    try {
      call("game_set_token", this.#game, text("what getToken gives", await this.#getToken.call(undefined)));
    } catch (error) {
      const reason = error instanceof Error ? error.message : inspect(error);
      call("game_set_token", this.#game, null, String(reason).replace(/[\0\p{Surrogate}]/gu, " "));
    }
  }
}

class Job {
  static #started = 0;
  #job = ++Job.#started;

  constructor(verb, options) {
    const given = checked("the options", options, JOB_OPTIONS);
    if (given.publisher !== null && !given.publisher) {
      throw new TypeError("publisher must be the game's id or the publisher's key, or null for no pin");
    }
    check(call(verb, this.#job, given));
  }

  async *events() {
    try {
      for (;;) {
        const event = await this.#next();
        if (KINDS[event.kind] !== "ended") yield { ...event, kind: KINDS[event.kind], phase: PHASES[event.phase] };
        else if (event.code === Code.Ok) return;
        else throw failure(event.code, event.message);
      }
    } finally {
      // To free a job that still runs would block the event loop.
      this.stop();
      while (KINDS[(await this.#next()).kind] !== "ended");
      call("free", this.#job);
    }
  }

  async #next() {
    for (;;) {
      const event = call("next_event", this.#job);
      if (event) return event;
      let wake;
      const woken = new Promise((resolve) => readers.add((wake = resolve)));
      const timer = setTimeout(wake, LOOK_EVERY_MS);
      await woken;
      clearTimeout(timer);
      readers.delete(wake);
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

export const open = (options) => new Game(options);

export const get = (options) => new Job("get", options);
export const update = (options) => new Job("update", options);
export const fetch = (options) => new Job("fetch", options);
export const status = (options) => new Job("status", options);

export const peerKey = (state) => check(call("peer_key", 0, text("state", state)));

export function installed(path) {
  const found = check(call("inspect", 0, text("path", path)));
  return { ...found, condition: CONDITIONS[found.condition] };
}

export default { Code, open, get, update, fetch, status, peerKey, installed };
