# Attacking channels, hotfixes and the install pipeline

A tester who had written none of the code tried to break [channels](../docs/channels.md), [`release --base`](../docs/updates.md#the-next-release) and the new install, on real processes.
It looked above all for lost data and a wrong exit of 0. It found no lost file of a player's, and one way to install a withdrawn release.

## What was tried

- **[Launch day](../docs/launch-day.md), word for word,** with tickets, a following origin and a following seeder.
- **Single cases,** most of them guessed from reading the code.
- **Random histories of 16 steps, with an oracle.** A studio makes releases on random bases, promotes them to two channels, rolls back, and withdraws in mid-download. Paks shift, grow and change places.
  A player saves, mods, edits files and restores their times, and loses its record. Each update is plain, `--quick` or `--fetch-only`, and may be killed, meet a failed call, or lack disk.
  Some histories begin with the programs of 1607d67b or 892281a. After each run, nothing of the player's may be gone. Exit 0 and `ready` must mean the exact build, except for silent edits under `--quick`.
  `status` may change no file, and `--fetch-only` none of the game's.

Once the hang below was mended, 100 histories broke none of those rules. Four ended early. In three the injected error struck tokio's own wake-up call, which cannot really fail so.
One met the documented refusal of a lower number from a channel that never had the installed release.

## What broke

All are mended, each with a test that fails without its fix.

| how it showed | cause | fix |
| --- | --- | --- |
| **A withdrawn release was installed, with exit 0 and an origin in reach.** The player's web server had the channel and the statement from before the rollback. | The rollback unlisted the release, so a following origin stopped telling of its withdrawal. The old channel had not expired, and was a yes. | An origin goes on telling of its last 16 withdrawals. Listing the release on the channel instead would make an origin that missed the withdrawal say yes. |
| An update that freed objects hung at 100%, in 16 of the first 32 histories. | The save compared sizes that counted the freed objects differently. | They now agree. |
| After four kills, a first install no longer fitted the disk that it had fitted. | Each run left about 7 MB of half received objects, and the next began others. | They are deleted when a run that was short of disk is resumed. |
| A thief of the first key handed it over, and that locked the install out even once its launcher pinned the studio's new key. | A handover that had been seen was final. | A pinned key that was never handed over settles the handovers before it. |
| A follower deleted every stranger's file in the folders under `objects/`, also behind a link. A `.DS_Store` there ended the tidying. | It took whatever was not listed for an old object. | Only what is named as an object is deleted. |
| A follower whose disk was full never deleted the releases that filled it. | It waited for the new manifest, which it could not write. | It keeps that in memory. |
| A following origin panicked when its live release began again after a stall. Without overflow checks its graphs would be wrong. | The new peer's counts went to the last one's monitor. | It gets its own. |
| A seeder that started on a release with other keys served nothing after the rollback. A live release with a port that was taken ended a starting origin. | The first release chose the port for good. | A port that nobody uses is opened anew, and an origin ends only once every release has failed to open it. |
| A beta that was made live could not fill a new origin. | Its base was listed only on the beta's channel. | `promote CHANNEL` brings the bases along. |
| `promote` took a release whose withdrawal lay beside the key, went back to `--valid 7d`, and listed a hotfix as its own base's base. | | It reads that file, keeps the lifetime, and counts the live release's objects. |

Launch day gave a wrong path for `renewal.key`. It also withdrew with the key in another release's folder, so that uploading the hotfix again put its "current" statement back.

## What held

- An older, expired, renamed or 200 MB channel was refused, and so was a manifest in its place. `--allow-older` and `--unconfirmed` changed none of that.
- A web server that gave wrong objects only delayed a follower and its player.
- Copying a hotfix's `public/` over its withdrawn base's overwrote the withdrawal, and the base still got no yes.
- `release` refused a base that was no release or was of an earlier program, and every `--out` that would have overwritten objects.
- Releases and unfinished downloads of both earlier programs were served, resumed, and rolled back to.
- A plain update mended each silent edit and set the edited file aside, or exited with 8. `--quick` missed one only in bytes that it did not write.

## Limits that stay

[Channels](../docs/channels.md) has the first three, and [Updates](../docs/updates.md#making-a-release) the fifth. The fourth [is mended](a-studios-month.md).

- Only the old key can withdraw a release that it signed.
- A game that is up to date asks no origin, so only its own clock tells it that the channel has expired.
- An origin that first hears of a withdrawal after it has dropped the release cannot tell of it. Neither can one with an empty disk.
- A hotfix with no mirror, promoted by its manifest to a channel that never had its base, cannot fill a new origin. `promote` does not warn of that.
- A release that drops or does not mark a `--keep` file sets the player's aside, also in a rollback.
- Nothing here cut the power, or ran on Windows.

## The tests that were replaced

| test | verdict |
| --- | --- |
| `a_cache_that_ignores_queries_says_no_yes` | Stricter: the same cache, and it now demands the reason. The case that is left has its own expected failure. |
| the flaw `says-yes-before-catching-up` | The same edit. |
| those of the download as a folder | As strict. The same faults strike an object in place of the one file. |
| those of a build that loses a game's data | Stricter. |
| those of dropped files with no record | Narrower, as the new rule demands. The model, two outcomes and two commands' tests now run on proven releases only, and a migration may set `dropped` aside. One new test has the unproven case, with one kill. |
| `the_next_release_takes_over_from_every_change` | Its limit went from five generations to the bytes of five. It catches a pak that is fetched again as before, but no longer bounds the number of objects. |
| the two of a withdrawal that a seeder of version one kept | Weaker: they now plant `objects.seed-state`, a name which that version never wrote. |
