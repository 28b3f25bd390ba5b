# A library for any launcher

**The problem.** An outside crate that depended on ours did not compile: `cannot find function is_containing_panics in crate noq_proto`. Cargo applies a
`[patch]` only in the workspace that names it, and the guide's remedy, to copy ours, failed because its paths are relative. The error was luck. Without that one
function the launcher would have compiled, against a QUIC library that [any caller can abort](patching-quic.md). And a launcher in any other language had to run a child process.

## Getting our QUIC to the launcher

| option | verdict |
| --- | --- |
| Mend the instructions, and turn a missing patch into a clear error | Every launcher still needs the step, and the patch also replaces any iroh that the launcher uses itself. |
| Publish the copies under other names | It needs a registry, and a release of four crates for each fix. |
| Name `iroh` and `noq-proto` by path | `noq` and `iroh-relay` would still take the registry's `noq-proto`, and their types cross into iroh. |
| **Copy those two as well, and name all four by path** | 23,000 more lines in `vendor/`, of which we change none but their manifests. The launcher does nothing, and cannot get it wrong. |

A test makes a new project by the guide's own commands, checks that its lock file has none of the four from a registry, and downloads a patch with it.

We had not foreseen that `cargo fmt --all` follows path dependencies. It reformatted 125 of the copied files, until `vendor/rustfmt.toml` told it not to.
Nor that cargo leaves the hash out of the file names of a path dependency that is also a `cdylib`, as iroh is. `cargo build` and `cargo test` choose different features, so each
overwrote the other's iroh, and every switch between them rebuilt most of the tree. The first patch now drops that crate type.

By hand, a project that names us by `--git`, and resolves every version afresh, compiles too.

## iroh 1.7

We moved from iroh 1.4.1 and noq 1.6 to 1.7.0 of both. Our changes applied as they were. The new release touches none of the lines that we mend, so **no patch became needless**.
The changes are now a series of patches, and a test shows that `vendor/` is the releases plus exactly that.

- iroh-relay's `server` feature now turns on ML-KEM for every connection of the program. That would add over 1 KB to each direction of a handshake that we had
  [cut to 2.4 KB](opening-a-link.md). We found it in the lock file's new entries, and turned it off.
- It asks for a release of an ACME library that we could not resolve. We use no ACME, and keep the older one.
- It deprecates the relay handshake that we use, and the reason applies to us. A player joins the relay of any public peer that it dials and that answers only by TCP. A hostile one can pass on another relay's
  challenge, and so take the player's seat there. It could then drop what is relayed or tunnelled to the player, but not read or forge it.
  The new handshake signs the URL that the client dialled, and we first thought that a relay cannot know its own: a tunnel is dialled by IP address, which a server behind a cloud's NAT never sees.
  Putting the owner's key in the URL is not enough, since gossip can pair any key with any address. But a seeder learns its outside address from the origins, and an origin from the manifest.
  So the relay now uses the new handshake. In `crates/net/tests/links/relays.rs` a hostile relay passes the challenge on, and gets no seat.

## The C interface

| question | choice | what lost |
| --- | --- | --- |
| How do events arrive? | The launcher asks, with a timeout. | Callbacks run on our threads, which Node, .NET and every window toolkit must each hand over to their own. |
| In what form? | A struct with what a progress bar needs, and the JSON for the rest. | JSON alone needs a parser in C. A struct for each of twenty events would change with each release. |
| Static or shared? | Shared only. | A static library would share the panic hook of any other Rust in the launcher. |
| How does Node call it? | At first through koffi, so that nothing is compiled. [The library is now its own addon.](bugs/terminating-a-worker-aborts-the-node-launcher.md) | A native module is a second interface to build for each system. |

**Catching panics at the boundary is not enough.** Most of our code runs on threads of its own, where tokio swallows a panic and leaves a peer with a dead task. The program aborts
for that reason, which a library must not. So its hook stops every job, and reports the bug. That leaves one abort: a destructor that panics during unwinding, as noq's do on a poisoned lock.
The hook runs before Rust aborts, so on a thread's second panic it never returns. One thread is lost, and the launcher lives. A test plants all three kinds, and without
that last rule its process aborts.

**Signals were a second way to end the host.** A Rust program ignores SIGPIPE, and ours also handles SIGXFSZ, but a C program does neither. A job blocks both on its own threads, which
changes nothing for the launcher. The C launcher's test runs it under a limit on the size of files, and expects "disk full". Without the blocking, the signal kills it.

A launcher stays open for days, so we also started and freed 60 jobs in one C process, some cancelled at once and some with the largest values that the options can hold. After the 2nd and after
the 60th it had one thread and seven descriptors, and it stayed at 29 MiB from the 20th on. The slowest `patchswarm_free` took 0.21 s.

The first test of the hook hung: Rust's test harness replaces the hook as it ends, which waits for the thread that is kept in it. That test now runs in a process of its own.
