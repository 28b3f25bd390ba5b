# One way in

A launcher had to chain `status`, its peer key, its own request for a ticket, `update` and `needs_ticket`, and got two progress figures with different totals.
Loading the manifest, carrying out a cancel and finishing a half updated game were wired up in the command and again in the C library. The Rust example left out the last.
A studio's trial also found that its login could stop a launch while the CDN was healthy, and that a launcher which had been closed once had nothing left to share.

## Two layers

`Updater::open` is one run. It takes the location, and loads, cancels and finishes by itself. The command and the C library's jobs use it.
`Game` is for a launcher that stays open. Its calls only change a model, from which one function derives the task that is wanted: update, cancel, share or close.
A run whose task is no longer wanted is stopped, and the worker starts the next. So changing channel, starting the game or changing a cap needs no code inside the updater: an update can be stopped at any moment and resumed, and each of these is just that.

We weighed putting `Game` on the updater's lingering, which already serves and follows a channel. But that holds the install's lock, downloads each later release whatever the player's cap on disk, and deletes its objects when it ends.
Sharing is therefore a run of its own. The same path serves after an update and after a restart, so the rarer one is not the untested one. The price is a new peer after each update, which loses its links.

The updater keeps one loop, over releases. Retries of one release's install belong to the installer. Falling back on a half updated game's own manifest is a step before that, and no loop.

## One progress figure

Fixed weights for the phases cannot work: the download is everything on a slow line, and the check is everything for a hotfix on a hard disk. And a new plan, or another release, changes the total.
So the gauge estimates the seconds that are left. When work is done that was a tenth of that, the fraction covers a tenth of its own way to 1. A new estimate changes only the speed, and the fraction cannot fall.

Two first guesses were wrong. Counting all received bytes as a rate showed three days left to a player who had only made handshakes. And crediting what a peer finds on the disk counted a download twice when the update restarted its peer.

## The CDN with no ticket

The ledger's flag for an open game became a value with three cases, so earlier ledgers keep their bytes.
The default is no: the objects on the CDN are public anyway, but with it the studio's own launcher installs the game for anyone.

| choice | why |
| --- | --- |
| The peer calls no origin while it has no ticket. | Left to call, it is turned away and banned for some seconds, which would delay the ticket that comes next. And every player of a launch may be in this state at once. |
| The confirmation is asked for without the peer. | An origin stamps for any stranger, but bans a peer that greets it with no ticket. The independent check caught one question that still reached the peer. |
| The service gets 3 s, and is then asked in the background. | A ticket that comes later is handed to the running node, so an outage of a minute does not put a whole 40 GB on the CDN's bill. |
| A refusal stops the player. | The service has then said no, as for a private channel. |
| A running update renews its ticket three days early. | A launch then finds few players who need the service at all. |

Players with a ticket already used the CDN behind a firewall, or with servers of another protocol version, and the store's direct URL already confirmed. They lacked only tests, and a message in the state.

## Sharing

The kept objects stay in the download's folder. A folder of their own would have hidden them from the installer, which must be able to free them on a short disk.
They are trimmed at random to the cap, so that the players together still have every object. An unfinished download is never trimmed.

The sharer holds a lock of its own, and not the install's. Another update asks for it by making a file, and gets it within a second. Without that, a support script or a second launcher failed for as long as the first was open.
While the game runs, the sharer goes into playing mode and does not stop: players start the game right after a launch's update, which is when their uplinks are worth most.
The launcher must say that the game runs. Probing the game's programs could make one fail to start on Windows.

Trimming first spared only a download that had a selection on record, or partial objects. An update on a short disk can have neither, so a half updated game could have lost objects that it needed. Nothing is trimmed now while a commit is on record.

## Measurements

These are of real processes on loopback, from a development build, on three cores of a busy machine.

**What a tenth is worth.** A game of 64 MiB compresses to 32.3 MiB, so each launcher keeps a fifth of the download. The launchers were restarted, the origin was held to 16 Mbit/s, and the CDN gave no objects. Each row is three newcomers, one after another.

| launchers that share | a newcomer's wait | the origin sends | objects that no launcher has, by chance |
| --- | --- | --- | --- |
| 0 | 18.9 to 20.3 s | 32.6 MiB | 32.3 MiB |
| 5 | 8.3 to 10.6 s | 12.3 to 13.6 MiB | 10.6 MiB |
| 20 | 1.5 to 2.0 s | 1.7 to 2.3 MiB | 0.4 MiB |

So newcomers find partial sharers, and the origin sends only 1 to 3 MiB more than it must. The sharers' uplinks had no limit. What this takes off the bill of a large launch has not been simulated: the lab's players who stay keep their whole download.
A restarted launcher showed `sharing` after 1.4 to 1.5 s. An idle one took 0.4% of a core and 28 MB.

**The fraction against the clock,** for a game of 486 MiB from a CDN, in one run each. The disk's rate is a guess until a check has timed it, which makes the time left 1 to 3 s too long here.

| share of the wait that had passed | 25% | 50% | 75% | 90% |
| --- | --- | --- | --- | --- |
| an install of 22 s: the fraction | 0.21 | 0.43 | 0.69 | 0.82 |
| its seconds left, shown and true | 19, 16.5 | 14, 11 | 8, 5.5 | 5, 2.2 |
| a hotfix of 12.5 s, with a full check: the fraction | 0.17 | 0.40 | 0.63 | 0.87 |
| its seconds left, shown and true | 10, 9.3 | 8, 6.2 | 5, 3.1 | 1, 1.2 |

**Kills.** 200 fresh seeds each killed a launcher twice, at seeded pauses after six kinds of moment. The next call finished every game. About one kill in twenty left it half updated, so the crash sweeps of the installer remain the closer test of the commit.

## What stands in the way

- A launcher serves only compressed objects that it has downloaded. Serving from the game's own files would need no disk at all, but the objects would have to be made again, byte for byte.
- A player with no ticket is invisible to the origins' surveys, and hears of a withdrawal only from the web or at its confirmation.
- The CDN checks no ticket, so the setting cannot tell one channel from another.
