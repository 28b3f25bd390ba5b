# Five sentences about options were false

Found as O16. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** `PATCHSWARM_MIRROR` took no commas, while `--from` was split at them on the command line. `PATCHSWARM_COMMANDS=0` was an error. A
wrong option under `--json` gave no `error` event. A SOCKS proxy failed every fetch.

**Cause.** The parser's delimiter and its `requires` apply to the command line and the environment alike. It exited by itself on an error. The HTTP
client was built without SOCKS.

**Fix.** Lists in variables are split by our own code, `--commands` is checked by its value, an error of usage is also an event, and SOCKS is built
in.

**Test.** `crates/cli/tests/commands/environment.rs` has one for each.

**Cost.** A comma no longer separates values on the command line, where no document said that it did.
