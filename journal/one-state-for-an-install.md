# One state for an install

[One planner](one-planner.md) has since replaced `Job` and `Verified`. A survey is now a scan, and a leave a permit.

## The problem

"Ready" was one bit in a note. Runs of the real programs at 1607d67b showed it wrong in five ways:

- `installed` said "v2, ready" after a repair had seen v1 there, or an emptied pak. Only a missing file counted.
- It said so of v3, from a stale copy of the record.
- With the record deleted, an old pak stayed, and `update` and `verify` both ended with 0. So they did with a dropped pak behind a link.
- A withdrawn release was finished over a whole old game that the player had put back, since the bit also meant "must finish".
- An empty build, an add-on or another game deleted the installed game, and a stale manifest took it back.

The bit had grown companions: the notes `before`, `missing`, `strays` and `manifest`, and the flags `is_in_doubt` and `only_to_finish`. Which copy of the record to believe
was guessed from bytes 32 to 64 of the damaged one.

## What it is now

One note holds an enum: `Unrecorded`, `Holds` or `Committing`. What a killed run has done to the game is no flag but a `Finding`, worked out from each survey.
A commit takes a `Verified`, and its first change takes a `Leave`, which is a yes or else the finding that the game is mixed.

## Choices

| question | chosen | passed over, and why |
| --- | --- | --- |
| What says that a game is damaged? | A file that is found wrong loses its time on record. | A state `Damaged`. It would need a rule for when it ends, and the times are that rule. |
| Is a changed game `ready`? | No. A third answer tells it from a half updated one. | Yes, until a repair has seen it. A stale copy of the record would then still name the wrong version. The price is that a modded or copied game is no longer `ready`. |
| Which time? | The modification time. | The change time or the inode. Both move when a game is moved or hard-linked. |
| When is a commit past return? | When the tree shows its work, and no earlier version is whole. | When the note is written. That would delete `untouched.rs`, and let a withdrawn release into an untouched game. |
| Where is the pin? | Still in two small notes of its own, and in the record's two. | In the one note. Two damaged files would then lose it where it takes four, and the first pin would rewrite a large note. |
| A dropped file behind a link | The release is installed, and `update` ends with 5. | Deleting it: another install may need it. Ending with 0: the game loads it. Refusing to begin: one stale pak would hold back every fix. |
| How is another game told? | By the share of the installed files that the release knows and keeps. | A random default product, or the signer. The simplest commands make new keys for each release, and stored releases have no product. |
| Whose lower number is refused? | Anybody's, unless `--publisher` names a new key. | Only the same signer's. With new keys for each release, a stale manifest would still take a game back. |
| A respelled folder | One rename of the whole folder. | Moving the player's files one by one, which a power cut can leave half done. |
| The C answer | A second function. | A longer struct, which would overrun an old caller's memory. |

## Wrong guesses

- Paths that differ only in digits were first to count as kept, for the sake of `data-1.1.pak`. But `pak1` beside `pak0` is just what an add-on looks like. They now count only as known.
- "Heed a withdrawal whenever a known version is whole" is too wide. What is left of a game whose pak is out for a rewrite may be an older version that had no such pak, and that
  rewrite must end without the network. A version that is only part of the installed one does not count.
- The crash tests lay out what a power cut leaves as new files, so every survivor is `changed`. They now check each record that is not `half_updated`, which is what the old bit said.

## How it was checked

- The crash tests, and the model test on 350 further seeds of each of its five kinds.
- 204 random histories on real processes, each of 14 updates with kills, failed calls and full disks, lost nothing and left no wrong tree. With the removal of dropped files
  taken out on purpose, 4 of 5 such histories failed.
- 40,000 files rewritten in place took 12.1 s of user time, and 11.6 s with room for copies. Before, a search of a list for each file made the first grow with the square of their number.

## What is left

- A shipped file that the game rewrites makes the game `changed` at every start. A release cannot yet mark a file as the player's.
- Two games with the same file names and no product cannot be told apart.
- If a folder is there under both spellings already, the saves stay in the old one.
