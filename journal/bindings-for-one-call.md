# One call in C, Node and C#

This builds on [A library for any launcher](embedding.md).

**The problem.** A studio's trial found no C# binding and no TypeScript types. Its Node launcher had to chain five calls, and the C library had its own copy of loading,
cancelling and finishing an update. The Rust library now has one call, `Game`. This page is about carrying that into three other languages with no logic of their own.

## The choices

| question | choice | what lost |
| --- | --- | --- |
| How does the library ask for a login token? | It sends an event, and the launcher answers when it can. | A callback would run on our thread. It would block there while JavaScript's promise or Unity's coroutine ran on another, and IL2CPP allows only static ones. |
| How does C# get events? | A thread of its own waits in `patchswarm_game_next_event`, and posts to the context that opened the game. | Polling from Unity's `Update` needs a `MonoBehaviour`, and so the engine, which we cannot test. |
| In what form? | Structs. | .NET Standard 2.0 has no JSON parser that Unity keeps, and a dependency would need a registry. A test holds the C# structs to the header, field by field. |
| On which thread does a C# task end? | On the reader's. | On the context's, a main thread that waits for `.Result` would deadlock. An `await` still goes on after the events that came before, since a context keeps their order. |
| How does Node get events? | The library wakes it through one thread-safe function. | Polling every 50 ms, as before: see below. Waiting on libuv's pool would hold one of its four threads for each game. |
| Does an open game keep Node alive? | Only while a call is open, or after `share()`. | If it always did, the three lines that the guide shows would never exit. If it never did, a script that only shares would end at once. |
| What does a cap of 0 mean? | In Node and C#, nothing at all. | In C zero is every field's default, so a player who dragged a slider to 0 would have got a tenth of the game. The bindings pass 1. |
| What builds the .NET library? | The SDK's own `netstandard.dll`. | The usual `NETStandard.Library` comes from a registry, and the tests run with no network. |

**Unity's editor unloads scripts, but never a native library.** A game that a script had left open would hold its folder until the editor quit. So the binding closes its games when its
`AppDomain` unloads, and waits in the library for only 200 ms at a time, since a runtime cannot end a thread there. A test on Mono leaves an update running in a domain, unloads that, and updates the same folder.
That is as near as we came. Unity, IL2CPP and the `.meta` files' plug-in settings have not been tried.

**A panic must close a game too,** but the thread that panics may hold the game's lock. So the hook stops the game from a new thread, and a reader no longer touches it.

## The tests

Each example is installed from its package by the guide's own commands, in namespaces with no network, and driven through its keyboard against `serve`. Two effects are hard to assert with no clock:

- **A pause.** The launcher's limit is lifted as it pauses, and another player then installs the whole game. The launcher must have said nothing but `paused` meanwhile.
- **Sharing.** No event says whom a block came from. So the seeder is stopped, the origins send only 0.25 Mbit/s, and the test subtracts what their metrics say that they sent from what a new player got by the swarm.

## The worst gaps

`bench/launchers/run.py` times the command and each example by turns, from the program's start until the game is ready. This is its first run: medians of three, in seconds, with the quick profile and a tmpfs.
The origin and the player shared two cores of a machine that was also running 2,500 other peers.

| game | update | command | C | Node | .NET | Mono |
| --- | --- | --- | --- | --- | --- | --- |
| 20 files, 3 MiB | first install | 0.17 | 0.26 | 0.32 | 0.19 | 0.22 |
| | nothing to do | 0.06 | 0.05 | 0.19 | 0.14 | 0.09 |
| | one small file | 1.01 | 0.97 | 1.09 | 0.99 | 1.08 |
| one file, 256 MiB | first install | 1.95 | 1.80 | 1.91 | 1.92 | 1.77 |
| | nothing to do | 0.06 | 0.07 | 0.22 | 0.15 | 0.11 |
| 20,000 files, 40 MB | first install | 2.91 | 2.77 | 2.80 | 2.64 | 2.53 |
| | nothing to do | 0.79 | 0.90 | 1.05 | 0.82 | 0.89 |

**We had expected a gap between the bindings, and there was none to mend.** Each costs about its runtime's start: 0.12 s for Node, of which an empty script takes 0.09, and 0.04 to 0.07 s for C#.
One of C's times was 5 ms, which was the benchmark's mistake: a game that is opened says `ready` of the version on the disk. It now waits for the call's end.

The worst gap was in all five: changing two bytes took up to a second. `strace` showed two causes. These are the command's times for the small game, in ms, as the median and the range of nine or ten runs by turns, with 716 processes and 30,549 descriptors on the machine:

| | nothing to do | one small file |
| --- | --- | --- |
| before | 51 (45 to 76) | 464 (389 to 690) |
| the certificates are read once | 28 (24 to 39) | 460 (388 to 768) |
| and a lease is asked for first | 36 (24 to 53) | 110 (98 to 257) |

- **Five web clients each read the system's certificates.** They now share what was read in the last 2 s. To keep it for good would hide a new authority from a server that runs for months.
- **Before it replaces a file, an update on Linux read every descriptor and mapping of every process,** to learn whether the game has it open. That made 105,000 calls of `readlink` in one trace. It then asked for a write lease, which the kernel
  grants only if nobody has the file open or mapped. The lease now comes first, and the search runs only for files that fail it. That holds on ext4, XFS, Btrfs, F2FS and tmpfs. A file system that is stacked on another keeps the search, since
  FUSE can give one file two identities, and overlayfs maps the file beneath. A player's machine has fewer descriptors than ours had, so it gains less.

**Waking Node gained less than we had guessed.** Polling adds up to 50 ms to each wait. With the same library, and 15 updates by turns with nothing to do, the old wrapper took 101 ms (51 to 155) and the new 97 (54 to 134).
On that busy machine the difference is within the noise. It stays because an open launcher now wakes once a second, and not twenty times.

**What is left.** The limit for a small hotfix is the time with nothing to do, about 30 ms, and a few round trips to an origin. In one trace the largest part of the other 80 ms was one call: the library under our concurrent map, `seize`,
registers for `membarrier` as the first peer starts, and in a process with several threads the kernel then waits for every core. It is paid once in a process, so we left it. The 0.8 s for 20,000 files with nothing to do was
the installer's check, which has been rewritten since.
