# Repairs go through a spool

## The problem

A source repaired its copy as a player downloads: each coded block went straight into the bytes that its generation would occupy. Four known issues came of that.

| issue | what happened |
| --- | --- |
| [an outage](bugs/an-outage-passed-for-rot.md) | A neighbour sent a few blocks of a part that could not be read, and left. 131,072 sound bytes of the only copy were gone. |
| [an edit of zeros](bugs/an-edit-of-zeros-was-not-set-aside.md) | After a restart, zeros might be a half done repair, so they were not set aside. |
| [two servers](bugs/two-servers-cannot-share-a-copy.md) | One took the other's blocks for an edit. |
| [a full disk](bugs/a-full-disk-kept-a-source-from-judging.md) | A block is judged once it is written, and the write waited for room. |

`get` did the same to an output that it had taken back for a repair, with `--repair` too. A lingering player did not: it repairs in memory.

## The decision

Blocks go to a spool, with a file for each generation in the state folder. Reads see it laid over the copy. The one function that writes a repair
takes a `trust::Generation`, which only a matching hash makes. The node is unchanged, so the simulator's seeds are too.

A server writes its finished generations in batches, once a second. Each batch checks the fingerprint, puts a claim of six seconds on record, sets aside, writes,
syncs, and records the new fingerprint. The guard's three states, its sets of claimed and damaged generations, its search of small files for all their damage, and the hash
of every overwritten slot are gone. So is every write that waits for room.

## The options

None was measured. They were weighed by the cases that each leaves open.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where do blocks wait? | The state folder, and memory if that is full | Memory alone frees a polluter at a restart. The disk alone fails where the state folder lies beside a full copy, as it does by default. |
| Is the copy written at all? | Yes | Serving from an overlay for ever needs no claim. But the copy then rots further until somebody acts. That is now only the fallback for a copy that takes no writes. |
| How do two servers agree? | A locked record beside the copy | Putting the file's time back needs no such file. But where times are whole seconds, as archives leave them, the fingerprint has the change time, which nobody can put back. And the other server may look between the write and the reset. |
| When is a generation written? | In batches | One at a time, each would look twice at every file of a folder, so the time would grow with files times generations. `--repair` checks no fingerprint, and does write at once. |
| What if nothing has room? | The block is lost, after a pause | Waiting holds both writers, so the generations that have room never finish, and never free any. |
| Who reads a generation again once a block has come? | The driver, two a second, and it gives the node an import | The node could, but it reads through the spool, and would need a second kind of read. An import already judges the blocks that it displaces. |

## Wrong guesses

- We hoped that the claim could go altogether. But a kill can still fall between a write and the record of the new fingerprint, and an edit after that kill must
  be left alone. The window of time stays. It now serves small files too, so there an edit within six seconds of such a kill is set aside, where it used to be refused.
- A first design hashed the patch through the spool at a save. But every mix of zeros is zeros, so one block can make a rotten generation of zeros read as whole, with
  nothing written to the file. A save now empties the spool first.
- The node does not say when it gives up a generation, so its cap of 256 does not bound the spool. The spool has a cap of its own, of 288, and drops the oldest.

## What it costs

A server writes each generation that it repairs unasked once more. The state folder needs up to 288 generations, and 64 more for a copy that takes no writes.
A killed repair of an earlier program is taken over if the files are the same and have their lengths, without that program's finer test. What it overwrites is set aside.

## What was checked

- The model test passed on 1,000 further seeds of each of its four kinds, and `bad-disks` and `bad-origins` on real processes, once each.
- In 243 random histories of 16 runs of `get`, with kills, failed calls and a full disk, nothing was lost and no output was wrong.
- The programs of 892281a and 1607d67b were killed in a seeder's repair, in an output's repair and in a download, of a file and of a folder. Today's finished all twelve.
