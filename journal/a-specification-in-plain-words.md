# A specification in plain words

This replaces the layout that [a specification that a stranger can follow](a-specification.md) describes.

## The problem

The specification, the contributors' pages and the list of promises had 90,125 words by `wc -w`, in 28 pages. A review found that a newcomer could not read them. They used private words, such as a yes, a seal, a stamp and a tripwire,
and mixed what every peer must do with what ours happens to do. A test demanded that every constant with `MAX` in its name be cited, so each tuning change added a clause. `policy.md` alone cited 304 constants, and all but 27 of those
had a comment directly above them. Nearly all of the 27 share their neighbour's.

## What went where

`git show 8d381e4a:docs/protocol/NAME.md` gives any old page whole.

| was | is now |
| --- | --- |
| `protocol.md`, `glossary.md` | `docs/spec/README.md` |
| `handshake.md`, `packets.md`, `links.md`, `nat.md` | `docs/spec/transport.md` |
| `blocks.md`, `expulsion.md`, `clocks.md` | `docs/spec/checking.md` |
| `ledger.md`, `statements.md`, `swarms.md`, `seeders.md`, `allowances.md` | `docs/spec/games.md` |
| `messages.md`, `security.md`, `formats.md` | the same names in `docs/spec`. A message is one row, and no longer a table of seven. |
| `brief.md`, `promises.md` | `docs/spec`, with only the links' targets changed |
| `architecture.md`, `testing.md` | `docs/hacking.md`, and the fuzz targets' table in `fuzz/src/lib.rs` |
| `promise-list.md` | `tools/independent-check/promises.toml`. A script compared the two: the same 385 ids in order, the same words, and the same open bugs. |
| `policy.md`, `files.md`, `releases.md`, `mirrors.md`, and our peer's choices in the other pages | the modules that [the contributors' guide](../docs/hacking.md#where-the-policies-are) lists |
| `monitoring.md`, `service.md` | the users' reference |

The pages now have about 24,400 words, and the modules' documentation has gained about 3,700. That is less than was cut, because rules that span files were moved, while a figure that a constant and its comment already give was not.
The specification also gained four formulas that another peer needs and that no page had: a ticket's priority, a key's shard, a source's lot, and a voucher's period.

`mirrors.md` had two measurements, on 3 busy cores with a debug build; [their runs](mirrors-behind-real-paths.md) are in the journal.

## Options

| option | outcome |
| --- | --- |
| Keep citing every limit of `crates/protocol`. | Not tried beyond counting: `policy.md` had 99 such limits, nearly all of them our own choices. |
| Move the old pages beside the code as Markdown. | Rejected. It would meet the count and leave every figure written twice. |
| Cite the limits of the wire and the signed formats, and demand a comment for every other. | Chosen. The new test found two limits with no comment. |
| Rewrite the byte layouts too. | Not done. They were exact, and an independent verifier was written from them. Only the prose around them changed. |

## Circles among the protocol's modules

`CONTRIBUTING.md` said that modules form no circles, while the test excused `crates/protocol`. Without the excuse it found one circle through 16 top-level modules, and four smaller ones inside `mesh`, `statements`, `store` and `transfer`.
Nearly all came from a constant or a plain type that lay in a module above one of its users, and moving those ended them. Two cost something. `Cleared` is part of an `Output`, so it had to move below the machine that makes it,
and its fields are now open to the crate, though still to no other. And the store took the node's whole context only to draw a serial number, so that counter is now a type of its own.

## What is left

The code and the messages keep the old names, such as `Seal` and `Stamp`, and the glossary gives both. Nobody has built a peer from the new pages. The link between the studio's commands and an origin is still specified only by its code.
