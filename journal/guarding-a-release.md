# Guarding a release, and opening what users stored

Trying the product as a studio would showed that `release` signed anything. An empty folder, a language pack or a played copy reached every player with exit code 0.
[The manual](../docs/guide/shipping.md#mistakes-that-push-refuses) has the rules that came of it. This page has the reasons.

## Telling the next release from another game

The README's commands give no `--product`, no `--keys` and no pin, so two releases of one game may share nothing but their files.

| option | why not, or why |
| --- | --- |
| Require `--product`. | It breaks every script that follows the README, and an add-on that is built by the game's script has the game's product. |
| A random product that `--keys` inherits. | Without `--keys` each release would be another game. With it, an add-on inherits the game's. |
| Compare the files. | Chosen. It needs nothing from the studio, and works for old releases. It is a guess, so it has an override. |

`release` and `update` call one function, `Index::follows`, so a release that passes at the studio does not fail at a player who has the build that it was compared with.
A player may have a much older one. So a file that the index lists as dropped counts as kept: `release` lists it only after that loss has passed its guard.
The first version also had a flag in the index, set by `--force`, that let a release replace anything. An independent tester showed that a forced release of one game then deleted
any other. The list of dropped files says the same for just the builds that were compared, so the flag is gone. If that list is cut at its limit, players may need `update --replace`.
The same tester got a large add-on and a folder of one changed pak past the shares. Hence the rule that a build with no program follows none that has one.

The comparison runs after the deltas are made, since a small delta shows kinship where every file was renamed. A refusal then wastes the work, but only a mistake pays that.
All mistakes are [shown in one refusal](bugs/force-passes-a-mistake-that-was-never-shown.md), which comes after hashing unless the deltas are needed.

Shares alone proved too strict for small games. Take three random versions of a game of up to nine files, each of which has its program, and lacks any other path one time in four.
A model of the rule refused a release in 359 of 1,000 such histories, mostly since one pak is nearly all of the bytes.

| rule | histories with a refusal | what else it lets in |
| --- | --- | --- |
| shares of bytes and files | 359 | |
| the same, without asking that names be known | 253 | |
| or with over half as many files | 141 | |
| any file in common | 0 | an add-on with the game's licence file, and any two games on one engine |

The choice is shares, except that a game of ten files or fewer need only keep a program, and have some other file. The real `release` then refused 3 of 200 such histories, each for a version that was only its program.

Not caught: two games whose files have the same names, and two tiny ones whose programs have. A folder of only the changed files [has a rule of its own](bugs/a-folder-of-changed-files-deletes-the-rest.md).

## Old builds

Whatever lay in `--from` counted as the game's, so a tester's save became a dropped file. An install's record says what the game is, so only those paths are read. A listed file that
differs from the record is left out too, since no player has those bytes. An install that has lost its record is refused. A played copy that never had one cannot be told from a build:
there the `drops` lines are the only warning. A release's folder could have been unpacked and used. It is refused instead, since `update` already turns one into a build.

## Formats

- **The salt** is passed in, so tests and the simulator keep their ids. It replaces a search for withdrawals beside the keys, which [could not be complete](bugs/releasing-again-gave-the-withdrawn-release.md).
- **The new fields follow the old ones**, so all four manifest formats share one body. The contents have a length, so a reader can check the signature of a kind that it does not know, and say "update" and not "damaged".
- **Nothing was added to an entry**, since installs store entries. A later flag or part can be an addition with one value for each entry.
- **5455195** used the numbers 1 and 2 for a shorter body. A migration is impossible, since the id is the hash of the signed bytes, and tickets and proofs name it. The reader tries both layouts, and the signature decides.
  Its proofs had the same fault: one label, and two layouts. Their older signature counts only under such a manifest.

[The stored files](../crates/cli/tests/stored/README.md) were made by the old programs themselves, since a test that rebuilds an old format by hand shares its author's mistakes.

## Text

One reader from `encoding_rs_io` decodes files and standard input. It goes by the byte order mark alone. Taking keys in UTF-16 opened a new hole, which is closed too: the search
for secret keys in a build would have passed over such a key.

## The index's limit

Its length depends on which old files differ, which only hashing shows. Refusing by the upper bound would refuse a large game with many small deltas. So it is checked three times:
by lengths before hashing, by hashes before compressing, and exactly at the end.

`DiskRots` now tests the counter, and not its increase. `x > 0 unless x offset 15m` would have cleared by itself, but misses a server that finds rot at each start.
