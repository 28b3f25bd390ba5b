# Sealed releases and parts

A studio's trial needed six steps by hand for a pre-load, after which each player fetched the whole build and every delta. A game for two systems, with 95% of its data in common, took two releases and
two swarms. [The design](formats-of-a-live-game.md) left room for both features. This page says where building them changed it. Figures are measured unless they are marked (R).

## The key is a statement

A peer used to hold a list of servers and a withdrawal. It now holds the best statement of each kind, and a new kind is a type with a number. We nearly missed that a receipt vouches only for the first
statement that a peer was sent. So statements go by falling serial, after any withdrawal, and a new one outranks those of all kinds.

## What is encrypted with what

| option | verdict |
| --- | --- |
| One key, and a nonce and a tag stored with each segment, as designed | One chunk may fill an object exactly, which leaves no room for the tag. A later release would also carry a ring of its bases' keys. |
| One key for each object | A player reads a segment at a time, and could not check a tag without the whole object. |
| **A random key for each segment, kept with its tag in the encrypted index** | Chosen. A segment keeps its length, and a later release copies its entry. It adds 60 bytes and an offset to the index for each segment. |

The cipher is AES-256-GCM from `ring`, which the transport has already. Segments are decrypted by the threads that apply them. A rewrite in place keeps its keys beside its journal, so it still ends with no manifest.

## What a pre-load fetches

The player cannot plan without the index, so `release` plans for each old build and each part, and lists the objects. The old builds' files cannot be listed in the clear, since most are the new build's too. So a
build is named by one hash of the list in the install's record. That failed when the new release has another length of piece, so there is a second hash, of paths and lengths.
That also names a copy with no record, unless it has other files, and then it fetches the whole build. A sample of each old build's hashes would mend that, but the player's own files would have to be read.

Three things that the design had not foreseen:

- A launcher updates from the live channel at each start, and every update cleared the download away. A second folder for pre-loads would mean moving the objects under a running peer. So a note reserves them where they lie.
- After such a hotfix the sealed release no longer knew the build, and the pre-load would have become the whole game. So an install also notes the builds from which its release differs little.
- Ending the waiting peer and starting the usual update would hash the download again, and have every player call the origins in the same second. So the update goes on with the peer that waited.
  If an object has rotted, its tag fails, and the next plan starts a new peer.

Parts are named by salted hashes, and not by numbers as designed: a launcher that pre-loads a new game knows only names.

## How long an unlock takes

The roofline is one unpacking and one hash, and [the update is a little ahead of `tar` doing that](measurements-by-build.md#installing), since it unpacks on every core. The machine's load was over 100, so only the order of the two holds.

We also had 90 players wait, as processes on three cores, with three choices of parts of a 4 MiB game, and no file from which they could learn the key. Their origin was killed and restarted meanwhile.
All had the key 0.42 s after `unlock` began, and the right files after 1.05 s. That is one run.

## Parts

The install's state machine is unchanged. A choice of parts is a release whose build has fewer files, and each part is one more whole update, so every rule about crashes and players' files holds as it is.

| when an installed game with several parts is updated | verdict |
| --- | --- |
| Commit the first part, and leave the others at the old version | The game would be called playable while it mixes two versions. |
| Commit the first part, and take the others away until their turn | They are what their deltas read. |
| **Commit together all that are there, and new ones afterwards** | Chosen. The old game can be played during that download anyway. |

Each stage starts a peer, and the line is idle during a commit. Only the first and the last stage hash the earlier parts, so ten parts cost two hashes of the game and not five (R).

The design gave a chunk that two parts share to the earlier one. A Linux player would then fetch Windows objects. Chunks are now grouped by the set of parts that have them, and a delta reads only old
chunks that all of those parts had. The cost is one short object for each set.
