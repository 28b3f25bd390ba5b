# Attacking the yes, the spool and the install's state

Three designs had just been replaced: [statements](only-a-yes.md), a source's repairs, and [the install's state](one-state-for-an-install.md). A tester who had written none of them read the code for holes,
and tried each on real processes, in a network namespace of its own. The aims were a withdrawn release with exit 0, a `withdraw` that says too little, lost bytes, and a wrong game that is called ready.

About 70 cases were written by hand. The first pass did not come out clean. Most of its finds lay beside the designs and not in them: in caches, in machines that were left running, and in guesses about a game's files.

## Found and mended

| how it showed, always with exit 0 | now |
| --- | --- |
| nginx's cache ignores a request's `no-cache`, and went on saying "current" after every upload. | The file is asked for again, with a random query. |
| That mend threw away a withdrawal that the first request had brought, if the second was slow or failed. The second pass found it. | A withdrawal is not asked for again. |
| A moved origin's old machine was still up. `withdraw` neither told it nor named it, and it said yes. | `withdraw` calls former addresses, and follows a move that it learns of. |
| An origin whose own copies of the withdrawal were cut took them for none. One with an empty disk passed over a cut withdrawal on a mirror. | Neither says yes. |
| `withdraw` in a read-only folder named no mirror. | It names each. |
| `amend --origins-down`, from a stale copy of the keys, said to upload "current" over a withdrawal. | It reads the mirrors first. |
| A player slept between its yes and its first change. | It asks again. |
| A first install that was killed after one rename counted as a mix, and was finished though withdrawn. So was an update that had only added files beside a rewritten one. | A commit that changes nothing that was there never becomes a mix. |
| `installed` said ready of a link that led nowhere, and of a program that had lost its mode. | Both are `changed`. |
| With no record and no `--from`, a respelled folder stranded its saves. | The list of dropped files gives the old spelling. |
| An add-on with a numbered pak, a folder with one changed pak, and a forced release of another game each deleted the game. | All are refused. |
| Two releases had one `--number`, and a stale manifest took the game back. A played install was released with its saves. | `release` refuses both. |

## Found and not mended

- [A played copy that never had a record](bugs/a-played-copy-with-no-record-sets-saves-aside.md) still passes for a build. That now harms only players with no record, or with a changed game.
- [A cache that ignores queries too](bugs/a-cache-that-ignores-queries-says-yes.md) says yes for as long as it keeps the file.
- [An add-on that brings the program along](bugs/an-add-on-with-the-program-replaces-a-small-game.md) replaces a game of ten files or fewer. A small one that shares nothing else is now refused.
- With no record, [a file that changed before it was dropped](bugs/a-file-that-changed-before-it-was-dropped-stays.md) stays. Releases now carry earlier forms, so that takes one which none of them knows.

These end with 0 too, and are what the design says:

- A mirror says yes until its file is replaced, and `withdraw` names it. So does the folder that `release` wrote, if `withdraw` is given copies of both the manifest and the key.
- [An origin with an empty disk](bugs/a-lone-origin-with-an-empty-disk-says-yes.md) says yes while its mirror is down, and up to about a second after. It also does so until a seeder that knows happens to call.
- A player that has an origin's yes does not look beside its manifest's URL again. That matters only if `withdraw` has failed.
- For a release of an earlier program, any server's 404 is a yes, even that of a filter.
- A game that a killed update has left mixed is finished, also if the player has since deleted all its files.
- With both copies of the record gone and no pin, nothing shows that a manifest is stale. And an old pak that the player copies back into a sound install counts as the player's own.

## What held

- The release, hotfix and rollback of [launch day](../docs/guide/launch-day.md), with tickets, two origins and `--also`.
- Withdrawals with an origin that was added elsewhere, was down, had a full disk, or had an empty one and another origin to ask. Copied and linked public folders. A player with only TCP. Releases and a withdrawal of earlier programs.
- 26 players that slept through a withdrawal. A rewrite in place that was killed at each of 15 renames, and then withdrawn. Disks of 16 sizes.
- 360 random histories of an install, with kills, saves, mods, lost records, and names that change their case or their kind. No byte of the player's was lost, and but for the file above no wrong tree was called ready.
- 30 random histories of two seeders on one copy, a file or a folder, with rot, edits, kills and pauses. Every byte that was written into the copy was still there or set aside.

Not tried: Windows, power cuts, and the Node interface.

## Wrong guesses

- Three cases at first seemed to hold, or not to, because of the rig. An origin's default state folder lies beside its key, and so outlasted the wiping of its disk. A web server that takes the query for part of the name makes any cache look unbeatable.
- Leaving alone every unknown file at a dropped path looked like the cure for the tester's save. Two tests showed its price, a modded pak that stays in the game.
