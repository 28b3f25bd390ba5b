# Failing each call, and cutting the power at each step

## The problem

`tools/independent-check/situate` draws 150 of the calls of an update and of a repair, and leaves out a first download, a source's repair and a withdrawal. It also
uses `strace`, which counts calls for each thread and does not join a name to the open folder that it is in. So nothing showed that each call had failed once.

## What was done

`tools/each-call/run` holds every system call on a peer's files with seccomp, and names it by its kind, its whole path and its number. A run with no fault gives the
list. Each call then gets a trial of its own, on a new ext4 disk on a loop device:

| fault | at | what happens |
| --- | --- | --- |
| `fail` | every call | it gives EIO, the run goes on to its end, and then the power is cut |
| `cut` | every call that changes something, but for `open` | the program is killed before it, and the power is cut |
| `cut-after-names` | the same | the same, but another program's sync has just committed all names |

A power cut is ext4's shutdown with no flush. Afterwards nothing of the player's may be lost, no output may be torn, whatever was called whole or withdrawn must be so, and
the next run must finish. A run need not make the very calls of the one before, so the tool counts the trials that met their fault.

## Commands

```sh
cargo build --profile quick
tools/each-call/run target/quick                  # as root; name jobs after the folder to run only those
tools/each-call/rot-or-edit target/quick
MODEL_SEEDS=3100000..3105000 cargo test -p patchswarm-update --lib model
MODEL_SEEDS=3200000..3205000 cargo test -p patchswarm-runtime --lib patch::tests::model
```
