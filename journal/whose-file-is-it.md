# When a peer may overwrite a file

How a repair is written has since changed: see [Repairs go through a spool](repairs-in-a-spool.md).

## The problem

A seeder whose disk rots must repair itself with no manual step. A seeder that was given the wrong path must get an
error. From the bytes alone the two look the same, and guessing wrong destroys somebody's file. A player that finds
a wrong file at its output has the same question. And a 40 GB origin must serve within 10 s, too soon to hash it all.

## Options

| option | fault |
| --- | --- |
| always repair | a mistyped path is overwritten |
| never repair without `--repair` | rot needs a person |
| repair if most generations match | the previous version of the patch mostly matches |
| remember the file's inode | a disk restored from a backup has new inodes, just when repair is needed |
| **remember the path and the patch, once the file has matched** | another file put at that path later is taken for rot |

None was measured; this is a question of which mistake is worst. We narrowed the last one's fault by treating a file
that has grown as another file, and docs/commands.md warns of the rest. Until a file has matched it is open for reading
only, so a slip in the protocol cannot write to it either.

A large file is served while it is still being hashed. That is safe because every generation is hashed before a block
of it is signed. The background hash only settles whether a mismatch is an error or rot.

## A wrong guess

We expected the node to ask for a save after repairing a seeder, as it does for a player. It does not, which would
have left the file up to 2 KiB too long and unsynced. The runtime now ends a repair itself, with a check of the whole
file, and tells the node of any further damage that this finds.

## The path was not enough

A review lost data in two ways. A lingering player edited one file of a saved folder; the peer renamed the whole game to `.partial`
and overwrote the edit. And a seeder that was started with the old manifest on a new build took it for rot. The warning in the manual
had only documented the second.

| way to tell rot from an edit | verdict |
| --- | --- |
| by how many bytes differ | a one-byte edit is an edit, and the true bytes must be fetched first |
| by the change time | exact, but a `chmod`, a rename or a backup's hard link moves it, and then rot needs a person |
| by the modification time alone | two reproducible builds have the same one |
| **by length, modification time and inode, with the change time too if the modification time is a whole second** | chosen |

Above we rejected the inode because a restored backup has new ones. That matters only if the restored file is also wrong, and then
we do not know whose the difference is. A file that still matches gets a new fingerprint at the next start.

A repair moves the time itself. Marking the file as ours for the whole repair was the first idea, but a lone origin can wait hours for
a peer that has the generation, and that is just when an operator copies a file over it. So the mark lasts only while writes go on,
and a second or two after the last the fingerprint is taken again (`patch/guard.rs`).

A lingering player repairs nothing, not even certain rot: a game may have the file open, and a generation is decoded in place through
bytes that are not the patch. The next start repairs rot. The price is that such a player no longer passes that generation on, so the
random launches no longer count on a rotting player as the only path to another.

The lab's rot was an ordinary write, and so an edit. It now puts the time of a saved output back. The checker treats that same change
as a player's edit for as long as the process runs (promise 1f).
