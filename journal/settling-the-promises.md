# Settling the promises

An independent review of fea3be8c found 137 promises that [the list](../tools/independent-check/promises.toml) lacked, rows that had been weakened, and 20 places where two documents disagreed.
The rule for all of them: the stronger form is the promise, unless keeping it would give a wrong answer. Where the product falls short of that form, there is an open bug.

The new rows are Z1 to Z137. They state today's product. Their tests were chosen by name, and a script checked that each exists. Few were read or run for this.

## Rows that had been narrowed

| row | decision | why |
| --- | --- | --- |
| U6, the disk is known before the download | Restored, but for `--quick`, and [kept](bugs/rot-is-weighed-only-after-the-download.md). | It was given up to save one reading of the game. The first figure can still be too low, but only where any repair fits. |
| N2, limits on probing | Restored, and [broken](bugs/a-long-list-gives-an-address-several-rations.md). | It was given up to take load off the origins. |
| U2, only changes are fetched | Restored, and [broken](bugs/a-played-copy-with-no-record-pre-loads-the-whole-build.md). | No wrong answer would come of keeping it. |
| O8, an origin's memory | Restored, and [broken](bugs/an-origin-of-a-very-large-patch-needs-more-memory.md). | It was given up for speed. |
| H13, no stale channel takes a game back | Restored, and [broken](bugs/a-stale-channel-takes-back-what-a-manifest-installed.md). | Its new condition described a wrong answer. The earlier one, about a slow clock, is mended. |
| U7, no rewrite through a hard link | Restored, and kept. | The exception for Windows was out of date. |
| M2, a mirror alone is enough | Stays narrowed. | A stale copy of a static file looks like a fresh one, so a mirror's yes installed withdrawn releases. The download still finishes, and a studio may choose `--web-confirms`. |
| U9, `verify` writes nothing | Stays narrowed. | Without its note, [`installed` calls a game ready](bugs/installed-says-ready-after-verify-found-damage.md) that is known to be damaged. |
| N1, IPv6 joins any two players | Stays narrowed. | It conflicts with N2: with no server to prove an address, [a stranger can aim probes at anyone](bugs/a-caller-aims-probes-at-any-ipv6-address.md). Such players still link by IPv4 or a relay. |

## Where two documents disagreed

| subject | settled as |
| --- | --- |
| An honest peer that is suspended | Never. Short ids are gone. |
| An origin with a wrong clock | It must be refused too. [It is not](bugs/a-wrong-origin-goes-on-serving.md). |
| A mixed game, after a withdrawal | It is finished. The old files are gone by then, so stopping would leave a game that is no version at all. |
| "A half updated game can always be finished" | Only a mix can. Finishing an untouched game without a yes would install a withdrawn release. |
| Exit 0 of `--fetch-only` | It means that the download is verified and synced. The caller has asked for no install. |
| "A withdrawal deletes nothing" | Nothing saved, downloaded or of the player's. The files that a cut-short update added do go, or the old version would be called ready with a withdrawn one's paks in it. |
| nginx and the list of seeders | Both settings kept the list for a month or more. They now let no cache keep it. |
| Joining with every origin down | A player with a list of seeders can. |
| `--up-mbit` | It covers all traffic. [A housemate's link breaks that](bugs/a-housemates-link-has-an-upload-limit-of-its-own.md). |
| An output that already matches | It is saved at once, with no network. The question comes before a rename, and here there is none. |
| Exit 7 or 13 for a failing web server | 7 while the manifest is loaded, since an unread statement may be a withdrawal. 13 is for a missing yes after that. |
| A lower number under a new pin | It is taken. Otherwise a thief of the old key could sign the highest number, and keep the game on the thief's release. |
| A dropped file behind a link | It is no obstacle, since the release can be installed whole. Exit 5 then says that the game is not ready, which is true. |
| Paths that no version lists | Left alone, with two exceptions. Saves follow a respelled folder, or the game would not find them. A file manager's litter is not the player's work, and is set aside if it is in the way. |
| `expelled` is for good | It must be. [An open patch can break that](bugs/proofs-filled-disks-on-an-open-patch.md). |
| Code 13 in the libraries | They wait for a yes until they are stopped. An expired channel still gives 13. |
| Keys that can be replaced | The publisher's and the renewal key. |
| An origin's further ports | Only with `--also`. One that follows has one dashboard. |
| Panics | No caller can crash a peer (N5), and we know of no input that does. One that is found is a bug, and would end the process, or every job of the library. Nothing goes on after a panic, since links share their state. C1 no longer speaks of losing only a link. |
| What a bad mirror costs | Only time, by default. Its old statement matters only under `--web-confirms`. A damaged statement there may be a withdrawal, so it stops a player who can ask nobody else. |
