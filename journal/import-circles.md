# Circles of imports

**The problem.** A review named four crates whose modules used each other in circles, so that none of them could be read first. Nothing stopped new ones.

| option | verdict |
| --- | --- |
| Search the `use` lines | It misses every circle through a re-export, such as `use crate::Error`, and most of ours are written so. |
| `cargo-modules` | It builds on rust-analyzer, which every fresh machine would have to compile first. |
| **Parse each crate with `syn`, and follow the re-exports** | About 200 lines in `lab/tidy`, which take two seconds. It does not see inside macros, nor calls of a method that another module adds to a type. |

The rule is that modules with one parent form no circle. A module may use its own children both ways, since that is how Rust splits a large type among files.

**The test found circles in twelve crates, not four.** Nearly all had one of two causes:

- A small type lived in the module that uses it most, such as a key chain's name or an attacker's orders. It now has a file of its own.
- One file held both a part of some state and a step that needs all of that state, as in the flow model. The step now lies apart.

In `crates/cli` the cause was code that belonged lower down: the exit codes, and the reading of a pinned install's manifest. Moving them into the libraries also gave them to [the C interface](embedding.md).

`TANGLED`, in `lab/tidy/tests/tree/circles.rs`, lists the crates that still have circles. In `crates/protocol` most would go if `LinkId`, `Role`, `Memo` and three limits had files of their own.
We left it because one would remain: the constructors in `store/sealed.rs` take the node's `Context`, so that nothing else can number a block's arrival, and the `Context` holds the store's jobs.

## Bounded maps and duplicates

Four hand-written bounded maps are now the `lru` crate's: open files, shunned addresses, settled permits and tag pages. The protocol only looks pages up and never loops over them,
so the hash's order cannot reach a seeded run. We kept the address book and the directory, which choose what to evict by a rule against attackers, and the short queues, which are not maps.

A search for runs of six or more like lines found 173 pairs, of which ten were the same to the letter. We merged seven copies of a test's terms, and two of the code for executable bits.
We kept the kernels' loops, which differ in their instructions, and `Peer` and `Updater`, which share only three one-line methods.
