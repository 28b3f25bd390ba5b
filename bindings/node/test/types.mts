// tsc checks this against the installed package. It is never run.

import patchswarm, { Code, type Failure, type State, open, update } from "patchswarm";

const usual = { url: "u", publisher: "p", path: "game" };
const game = patchswarm.open({ ...usual, getToken: async () => "token", parts: ["windows"], sharing: { uploadBytes: Infinity } });
game.on("state", ({ state, fraction, secondsLeft }: State) => state === "ready" && fraction + (secondsLeft ?? 0));
await game.update().catch((error: Failure) => error.code === Code.Stopped);
(await game.check()).downloadBytes satisfies number;
for await (const event of update({ manifest: "m", publisher: null, path: "p", linger_s: 1 }).events()) event.done_bytes satisfies number;

// @ts-expect-error: The pin is missing.
open({ url: "u", path: "game" });
// @ts-expect-error: A token is a string.
open({ ...usual, getToken: () => 5 });
// @ts-expect-error: There is no such event.
game.on("progress", () => {});
// @ts-expect-error: There is no such state.
game.on("state", ({ state }) => state === "done");
// @ts-expect-error: The time left may be unknown.
game.on("state", ({ secondsLeft }) => secondsLeft + 1);
