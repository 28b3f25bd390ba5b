/** How something has failed. These are also the program's exit codes. */
export const Code: {
  readonly Ok: 0; readonly System: 1; readonly Usage: 2; readonly Manifest: 3; readonly Credentials: 4;
  readonly Conflict: 5; readonly InUse: 6; readonly Network: 7; readonly NoSpace: 8; readonly Stopped: 9;
  readonly BadProof: 10; readonly Withdrawn: 11; readonly Bug: 12; readonly Unconfirmed: 13; readonly PartsUnconfirmed: 14;
};
export type Code = (typeof Code)[keyof typeof Code];

/** What the library throws. A value of the wrong type or sign is a `TypeError` or a `RangeError` instead. */
export interface Failure extends Error {
  code: Code;
}

/** Opens a game, and returns at once. It downloads nothing until `update()`, but shares what earlier updates have kept. */
export function open(options: GameOptions): Game;

export interface GameOptions {
  /** The URL of a channel, such as `https://cdn.example.com/skyforge/live.channel`, or its file. */
  url: string;
  /** The game's id, as `init` printed it. Anyone can sign a release, so build this into the launcher. */
  publisher: string;
  /** The game's folder. */
  path: string;
  /** Gives the player's login token, whenever a ticket is needed. A game whose players log in needs it. */
  getToken?: () => string | PromiseLike<string>;
  /** What the player gives to others. By default it is on, with the default caps. */
  sharing?: boolean | Sharing;
  /** The parts to have. By default they are those that were last chosen for the game, or else all. */
  parts?: readonly string[] | "all";
  /** The game's `--product`. It is needed only if `publisher` is a key, and not the game's id. */
  product?: string;
  /** The player's account, so that all its installs are on one side of every rollout. */
  cohort?: string;
  /** An IP address and a port to listen on. By default, any free port. */
  listen?: string;
  /** The most extra disk that an update may use. By default, all that is free. */
  diskMaxBytes?: number;
  /** Whether to ask the home router to forward a port, so that more peers can link. Ask the player first. */
  mapPort?: boolean;
}

/** Caps on what a player gives to others. `Infinity` lifts one. */
export interface Sharing {
  /** The most disk to keep for sharing. By default, a tenth of the game's size. */
  diskBytes?: number;
  /** The most to upload for each release. By default the game's size, and at least 1 GB. */
  uploadBytes?: number;
  /** The highest rate of upload, from 32,000. By default, what the line has to spare. */
  upBitsPerSecond?: number;
}

/** All that a launcher draws. */
export interface State {
  state: "idle" | "checking" | "downloading" | "installing" | "waiting" | "paused" | "ready" | "sharing" | "failed";
  /** From 0 to 1, for the whole update. It never falls within one, and is 1 only once the game is ready. */
  fraction: number;
  /** Until the game is ready, if anybody can say. */
  secondsLeft: number | null;
  /** The rate of download or, while sharing, of upload. */
  bytesPerSecond: number;
  /** The version that is being installed, or else the installed one. */
  version: string | null;
  /** Whether the game on the disk may be started now. */
  playable: boolean;
  /** Whether the channel is known to give another release, or to have withdrawn this one. */
  outdated: boolean;
  /** Why the game waits, has failed, uses the CDN or does not share. */
  message: string | null;
}

/** What an update would take. */
export interface Status {
  installed: Release | null;
  condition: Exclude<Condition, "absent"> | null;
  latest: Release;
  /** The publisher's reason, if the latest release is known to be withdrawn. */
  withdrawn: string | null;
  /** Whether the latest release is a pre-load, which can be fetched but not yet installed. */
  sealed: boolean;
  parts: { name: string; bytes: number; chosen: boolean }[];
  upToDate: boolean;
  /** Whether a server has just confirmed this. Otherwise it may rest on a stale copy. */
  confirmed: boolean;
  downloadBytes: number;
  /** The disk that it needs, besides what is taken now. */
  diskBytes: number;
}

export interface Release {
  /** Its id. */
  release: string;
  version: string;
}

/** Any other event, as `patchswarm update --json` prints it. Show its `message`, if it has one. */
export interface Report {
  event: string;
  message?: string;
  [field: string]: unknown;
}

export interface GameEvents {
  state: [state: State];
  report: [report: Report];
  close: [];
}

/** An `EventEmitter`. No method blocks. It keeps the process alive only while a call is open, or after `share()`. */
export interface Game {
  /** The latest state, or `null` before the first. */
  readonly state: State | null;
  on<Name extends keyof GameEvents>(name: Name, listener: (...values: GameEvents[Name]) => void): this;
  once<Name extends keyof GameEvents>(name: Name, listener: (...values: GameEvents[Name]) => void): this;
  off<Name extends keyof GameEvents>(name: Name, listener: (...values: GameEvents[Name]) => void): this;
  /** Installs or updates the game, and resolves once it is verified and synced. A call during an update joins that one. */
  update(): Promise<void>;
  /** Like `update()`, but it hashes every file, and so finds damage that keeps a file's length and time. */
  repair(): Promise<void>;
  /** Finds out what an update would take, and writes nothing. */
  check(): Promise<Status>;
  /** Stops downloading and sharing, until `resume()` or the next `update()`. */
  pause(): void;
  resume(): void;
  /** Rejects the update with `Code.Stopped`, and deletes its download. The game stays open. */
  cancel(): void;
  /** Replaces what the player gives to others. `false` uploads nothing, and keeps nothing. */
  share(sharing?: boolean | Sharing): void;
  /** Follows another channel, by its name or its URL. A running update changes over. Otherwise call `update()`. */
  setChannel(channel: string): void;
  /** Says whether the game runs. Meanwhile the line is spared, and an update downloads but does not install. */
  setPlaying(playing: boolean): void;
  /** Limits the rate of download, to 32,000 or more. `null` lifts the limit. */
  setDownloadLimit(bitsPerSecond: number | null): void;
  /** Rejects any open call with `Code.Stopped`, keeps the download, and resolves once the game's files are let go. */
  close(): Promise<void>;
}

/** Starts to download a plain patch. */
export function get(options: JobOptions): Job;
/** Starts one update, for a launcher that gets its own tickets. */
export function update(options: JobOptions): Job;
/** Starts to download what `update` would, and changes nothing in the game. */
export function fetch(options: JobOptions): Job;
/** Starts to find out what `update` would take. */
export function status(options: JobOptions): Job;
/** The key for which a ticket must be issued. It blocks while it makes the state folder's identity. */
export function peerKey(state: string): string;
/** What a game's folder holds. It blocks while it looks at each file's length and time. */
export function installed(path: string): { ready: boolean; version: string; condition: Condition };

export type Condition = "absent" | "ready" | "changed" | "half_updated" | "playable";

/** `PatchswarmOptions` in patchswarm.h describes each. A number may be `Infinity`. */
export type JobOptions = {
  manifest: string;
  /** `null` trusts any local file, and with `trust_source` any URL. */
  publisher: string | null;
  path: string;
} & { [Name in "state" | "ticket" | "listen" | "mirrors" | "parts" | "product" | "cohort"]?: string | null } & {
  [Name in "linger_s" | "up_bits_per_s" | "down_bits_per_s" | "upload_budget_bytes" | "deadline_s" | "least_bits_per_s" | "disk_max_bytes"]?:
    number | bigint;
} & {
  [Name in "playing" | "map_port" | "correct_clock" | "strict_clock" | "repair" | "allow_older" | "replace" | "quick" | "keep_current" | "trust_source"]?:
    boolean;
};

/** `PatchswarmEvent` in patchswarm.h describes each field. */
export interface JobEvent {
  kind: "other" | "progress" | "phase" | "stalled" | "saved" | "unconfirmed" | "fetched" | "status" | "needs_ticket" | "playable" | "sealed";
  phase: "checking" | "downloading" | "applying" | "rewriting" | "committing" | null;
  code: Code;
  done_bytes: number;
  total_bytes: number;
  bytes_per_s: number;
  left_s: number;
  message: string;
  json: string;
}

/** One download or update. Each method is the function of that name in patchswarm.h. */
export interface Job {
  /** Yields events until the job ends, throws if it has failed, and then frees it. Call this once. */
  events(): AsyncGenerator<JobEvent, void>;
  pause(): void;
  resume(): void;
  setLimits(upBitsPerS: number, downBitsPerS: number): void;
  setPlaying(playing: boolean): void;
  setUploading(uploading: boolean): void;
  setUploadBudget(bytes: number): void;
  setGoal(deadlineS: number, leastBitsPerS: number): void;
  setTicket(ticket: string): void;
  install(): void;
  stop(): void;
  cancel(): void;
  goOnUnconfirmed(): void;
}

declare const patchswarm: {
  Code: typeof Code; open: typeof open; get: typeof get; update: typeof update; fetch: typeof fetch;
  status: typeof status; peerKey: typeof peerKey; installed: typeof installed;
};
export default patchswarm;
