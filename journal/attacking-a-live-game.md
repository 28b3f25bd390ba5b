# Attacking a live game

Somebody who had written none of it tried to break sealed releases, parts, the list of seeders, the signed deadline, the dashboard and `promote --copy`. Unless a line says otherwise, each trial ran the real
programs once, on loopback, with games of 2 to 33 MB and a key interval of 2 s.

## What broke

Most faults lay where a new feature met an older one.

| what was done | what happened | mend |
| --- | --- | --- |
| A player waits for a key, and its channel expires | It waited on in silence, so whoever keeps back the key and the channel could freeze it for good. | At the expiry it reads the channel again, and otherwise asks as before a commit. It now exits with 13. |
| `withdraw` on one machine, and then `unlock` on another | `unlock` failed, but had already sent the key to the origin and written it into the web server's folder. | It asks the origins first. That costs 8 s if one is down, which seems less than a key that cannot be taken back. |
| Three sealed releases, each the base of the next (in a unit test) | The third showed hashes of the first's list of files, which confirm a guess at that build. | A carried delta keeps the names that the base gave it. |
| A pre-load with `--parts win64,fr`, while the live release says `windows` | The next update of the live game deleted its program, and called it ready. | While a chosen name is missing, the game keeps each part of which it has a file. Remembering a pre-load's choice apart would not have covered a rollback. |
| `--parts ""`, as from an unset variable | It meant no parts. | It is refused, as it was in C. |
| A hotfix with a sealed release's `--keys`, and no base | It lost the `--keep` marks, so players' settings were set aside. | The sealed release is opened for this check. If its key is offline, the hotfix is refused. |
| The live manifest is deleted or cut on the web server, or its statement is cut | Every player failed, and the dashboard said `fine`. Such a player knows no origin to tell. | A following origin loads it as a player does, every 12 key intervals. |
| One player of an open release fails five times for lack of disk | The dashboard said that 5 of 5 players had failed, since each run drew a new key. | A failed update keeps its identity. |
| `promote --copy` under umask 077 | Everyone could read the channel, but not its release. | The copy is readable too. |

## What stays

- [A stale channel takes back what another has installed](bugs/a-stale-channel-undoes-another.md).
- `unlock` of the manifest in `--out` does not reach a copy that `promote --copy` has made. An origin that then loses its disk, with no peer left to tell it, has no key. The command now says to run it on the channel too.
- `unlock` cannot know of a withdrawal that reached no origin and lies in neither the manifest's folder nor the publisher key's.
- The verdict is `fine` while every channel's release is sealed, since that is what a new game's pre-load looks like. The release's row says `sealed`. [Mended since](bugs/the-dashboard-is-fine-while-every-release-is-sealed.md).
- An early `unlock` did not end the deadline, which is [mended since](bugs/an-early-unlock-does-not-end-the-deadline.md). A player with 2 days left had 2 of 33 MB after 26 s, and finished within a second of `amend --deadline none`.
- `--force` releases a sealed base's files, with a warning. An open release `--from` the sealed build names its files, and lists them as `drops`.
- `promote --copy` did not replace a rotten object of the right length, which is [mended since](bugs/promote-keeps-a-damaged-object.md).

## What held

| subject | trials |
| --- | --- |
| Secrecy | No file's name, no content and no key was in the web folder, an origin's store, a waiting install, the events, the logs, `status`, the metrics or the dashboard's JSON. Keys and nonces are random for each segment (by reading). Another release's key was refused. |
| Sealed releases | A withdrawal before the unlock, with and without an origin, and one after it followed by a fix. A mirror alone brought the key. An origin with an empty disk found it beside the channel's manifest. A waiting player followed two sealed fixes, for one byte each. |
| Kills | 14 players were each killed before and after the unlock, and `unlock` itself was started and killed 30 times. All ended right, with their own files. `promote --copy` was started and killed 40 times, and the next run left the right objects. |
| Parts | Three random histories of 132 releases in all moved, renamed and dropped files between parts, some sealed, with rollbacks. The player changed its choice, wrote its own files at the game's paths, and used `--quick` half the time. In 232 updates and 233 kills, none of its files was lost, no mixed game was called playable, and `verify`, `status` and `installed` agreed. |
| The list of seeders | Cut, empty, with a changed byte, 200 MB long, another studio's, a web page, and sent at a byte a second: each cost 2 s at most. So did 24 silent seeders, 18 that served another studio's game or had other keys, and 65,536 dead addresses. |
| Withdrawal with a list | With 17 seeders frozen in mid-download, the player exited with 11 within 4 s. With the origin dead too, and the statement never uploaded, the channel's yes let a new player install, as documented. |
| A deadline of 30 s | With one slow neighbour, two parts were saved at 28.0 s. With that neighbour and the origin killed halfway, the mirror made it at 29.8 s. Past and malformed times were refused. Year 9999, a deadline of 1 ms, and an old statement put back after `none` did no harm. |
| What f24b8f31 and 1607d67b stored | Their releases were served, and updates that they had left in a download, in a rewrite or just before a commit were finished. Each was also taken to a sealed release with parts. |

The C interface was only read: it passes `parts` to the same updater.
