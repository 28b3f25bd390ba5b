# Channels

This builds section 3 of [the formats of a live game](formats-of-a-live-game.md). [The manual](../docs/guide/rollouts.md) has the result. Nothing here was timed; the choices are about safety.

## The problem

A month's trial of a live game needed a pointer file of the studio's own, and `--allow-older` in every launcher. Each hotfix restarted every server.
And two wrong answers had no bound: [a cache](bugs/a-cache-that-ignores-queries-says-yes.md) or [a lone origin with an empty disk](bugs/a-lone-origin-with-an-empty-disk-says-yes.md) said yes for ever.

## What we chose

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does a peer know its channel? | The manifest carries it, as it carries statements. | A field of the options: a launcher that follows the old guide would load a channel, drop it, and lose the expiry without a word. |
| Is any unexpired channel a yes? | Only one that is read again for the question, and not from a cache that admits its age. | The copy from the start of the download, as first designed. In an outage a player would then commit by a channel what it would refuse by a manifest. |
| What stops `beta` being served as `live`? | The file's name is signed. | Only the install's memory, which a first install lacks. |
| What stops a manifest being served as a channel? | The suffix `.channel`, or the install's memory of that name. | The first design missed this. A manifest has no expiry, so it would have frozen a player for good. |
| What if an install has no serial? | The grant has the highest number that was ever live. A step back is taken only from a channel that has had the installed release. | Trusting the channel lets a replay take a game back. Refusing every lower number keeps a rollback from games that came by a manifest. |
| What is the next serial? | The last plus one, or the time in milliseconds if that is higher. | A plain count: a studio that loses the file would be refused by every player. A new key may count afresh, as in TUF, so a thief cannot use the serials up. |
| Does naming the first key bring it back? | No. Whatever has a key that was handed over must have its successor too. | Letting `--publisher` win, as it does over a pin: launchers name that key at every run. The same rule refuses a thief's own handover. |
| Who must have signed the manifest? | Anyone: the channel has its hash. | The present key, which would forbid a rollback across a handover. |
| Does `--fetch-only` make the new files too? | No. | It would shorten the later update, but takes the disk of a second copy and the processor while somebody plays. |
| How does a follower fetch? | An origin copies from the studio's folders. A seeder repairs an empty copy from the swarm, and copies only if that stalls. | All from the web: 8,000 seeders of 40 GB are 320 TB. A player's download first: a second port, and twice the limits meanwhile. |

A shared port used to take its limit on frames from the releases that it began with. A later release may have larger blocks, so each swarm now has its own.

## What is left

- Until its expiry, an older channel can be replayed to an install that has seen no later one. A thief of the renewal key can prolong that.
- A player whose clock is behind, and that hears no origin, takes an expired channel. A game that is up to date asks no origin.
- A first install cannot tell two games' channels of one name and one key apart.
- A follower keeps the small state folder of each release that it has dropped, for the proofs.
- The simulator's random launches draw no channels. The rules are tested on the protocol's rig, and on real processes.
