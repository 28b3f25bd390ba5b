// patchswarm's C interface, for Node and Electron. patchswarm.h describes each field and function.

import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { isMainThread } from "node:worker_threads";
import koffi from "koffi";

const KINDS = ["other", "progress", "phase", "stalled", "saved", "ended", "unconfirmed", "fetched", "status", "needs_ticket", "playable", "sealed"];
const PHASES = [null, "checking", "downloading", "applying", "rewriting", "committing"];
const CONDITIONS = ["absent", "ready", "changed", "half_updated", "playable"];
const POLL_MS = 50;

// Where the archive has it, unless PATCHSWARM_LIBRARY says otherwise.
const shipped = process.platform === "win32" ? "bin/patchswarm_c.dll" : "lib/libpatchswarm_c.so";
const library = koffi.load(
  process.env.PATCHSWARM_LIBRARY ?? fileURLToPath(new URL(`../../${shipped}`, import.meta.url)),
);

const all = (type, names) => Object.fromEntries(names.split(" ").map((name) => [name, type]));
const OPTIONS = {
  size: "size_t",
  ...all("const char *", "manifest publisher path state ticket listen mirrors"),
  ...all("uint64_t", "linger_s up_bits_per_s down_bits_per_s upload_budget_bytes"),
  ...all("uint64_t", "deadline_s least_bits_per_s disk_max_bytes"),
  // All are off by default. Beside each in bindings/c/src/options.rs is what it gains, why it is
  // off, when to turn it on, and its journal entry.
  ...all("bool", "playing map_port correct_clock repair allow_older replace quick"),
  parts: "const char *",
};
const Options = koffi.struct("Options", OPTIONS);
koffi.struct("Event", {
  ...all("int", "kind phase code"),
  ...all("uint64_t", "done_bytes total_bytes bytes_per_s left_s"),
  ...all("const char *", "message json"),
});
koffi.struct("Installed", { ready: "bool", version: "char [256]" });
koffi.opaque("Job");

const declare = (declaration) => [
  declaration.match(/patchswarm_(\w+)/)[1],
  library.func(declaration),
];
const c = Object.fromEntries(
  [
    "int patchswarm_get(const Options *, _Out_ Job **)",
    "int patchswarm_update(const Options *, _Out_ Job **)",
    "int patchswarm_fetch(const Options *, _Out_ Job **)",
    "int patchswarm_status(const Options *, _Out_ Job **)",
    "int patchswarm_set_ticket(Job *, const char *)",
    "bool patchswarm_next_event(Job *, uint32_t, _Out_ Event *)",
    "void patchswarm_free(Job *)",
    "int patchswarm_peer_key(const char *, void *)",
    "int patchswarm_installed(const char *, _Out_ Installed *)",
    "int patchswarm_inspect(const char *, _Out_ Installed *, _Out_ int *)",
    "const char *patchswarm_last_error()",
    "void patchswarm_pause(Job *)",
    "void patchswarm_resume(Job *)",
    "void patchswarm_set_limits(Job *, uint64_t, uint64_t)",
    "void patchswarm_set_playing(Job *, bool)",
    "void patchswarm_set_uploading(Job *, bool)",
    "void patchswarm_set_upload_budget(Job *, uint64_t)",
    "void patchswarm_set_goal(Job *, uint64_t, uint64_t)",
    "void patchswarm_stop(Job *)",
    "void patchswarm_cancel(Job *)",
    "void patchswarm_go_on_unconfirmed(Job *)",
  ].map(declare),
);

/**
 * A worker that is terminated runs no more of our code, so Node itself is told to free its jobs.
 * `change` is "add" or "remove".
 */
function atWorkersEnd(change, job) {
  if (isMainThread) return;
  const hook = koffi.load(null).func(`int napi_${change}_env_cleanup_hook(void *, void *, void *)`);
  hook(koffi.node.env, library.symbol("patchswarm_free"), job);
}

/** `code` is a `PatchswarmCode`. */
const failure = (code, message) => Object.assign(new Error(message), { code });

function check(code) {
  if (code !== 0) throw failure(code, c.last_error());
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

const CONVERSIONS = {
  "const char *": (name, value) => (value === null ? null : text(name, value)),
  uint64_t: count,
  bool: flag,
};

function checked(options) {
  // A misspelled or undefined `publisher` would otherwise leave the manifest unchecked.
  for (const name in options) {
    if (!Object.hasOwn(OPTIONS, name)) throw new TypeError(`there is no option ${name}`);
  }
  // Each is read once, and by name, since it may be inherited or a getter.
  const given = {};
  for (const [name, type] of Object.entries(OPTIONS)) {
    const value = options[name];
    if (value !== undefined && type in CONVERSIONS) given[name] = CONVERSIONS[type](name, value);
  }
  if (given.publisher !== null && !given.publisher) {
    throw new TypeError("publisher must be the publisher's key, or null to trust any manifest");
  }
  return given;
}

class Job {
  #job;

  constructor(start, options) {
    const job = [null];
    check(start({ ...checked(options), size: koffi.sizeof(Options) }, job));
    this.#job = job[0];
    atWorkersEnd("add", this.#job);
  }

  /** Yields events until the job ends, throws if it failed, and then frees it. Call this once. */
  async *events() {
    try {
      for (;;) {
        const event = {};
        if (!c.next_event(this.#job, 0, event)) await sleep(POLL_MS);
        else if (KINDS[event.kind] !== "ended") {
          yield { ...event, kind: KINDS[event.kind], phase: PHASES[event.phase] };
        } else if (event.code === 0) return;
        else throw failure(event.code, event.message);
      }
    } finally {
      atWorkersEnd("remove", this.#job);
      c.free(this.#job);
      this.#job = null;
    }
  }

  pause = () => c.pause(this.#job);
  resume = () => c.resume(this.#job);
  setLimits = (upBitsPerS, downBitsPerS) =>
    c.set_limits(this.#job, count("a limit", upBitsPerS), count("a limit", downBitsPerS));
  setPlaying = (playing) => c.set_playing(this.#job, flag("playing", playing));
  setUploading = (uploading) => c.set_uploading(this.#job, flag("uploading", uploading));
  setUploadBudget = (bytes) => c.set_upload_budget(this.#job, count("a budget", bytes));
  setGoal = (deadlineS, leastBitsPerS) =>
    c.set_goal(this.#job, count("a deadline", deadlineS), count("a rate", leastBitsPerS));
  setTicket = (ticket) => check(c.set_ticket(this.#job, text("a ticket", ticket)));
  stop = () => c.stop(this.#job);
  cancel = () => c.cancel(this.#job);
  goOnUnconfirmed = () => c.go_on_unconfirmed(this.#job);
}

export const get = (options) => new Job(c.get, options);
export const update = (options) => new Job(c.update, options);
export const fetch = (options) => new Job(c.fetch, options);
export const status = (options) => new Job(c.status, options);

export function peerKey(state) {
  const key = Buffer.alloc(65);
  check(c.peer_key(text("state", state), key));
  return key.toString("latin1", 0, 64);
}

export function installed(path) {
  const [installed, condition] = [{}, [0]];
  check(c.inspect(text("path", path), installed, condition));
  return { ...installed, condition: CONDITIONS[condition[0]] };
}
