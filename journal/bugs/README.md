# Bugs

One page for each: how it showed, what caused it, how it was mended, which test shows it, and what the fix cost. S1 is lost data or
a wrong answer, S2 a crash, a hang or a broken promise of [the brief](../../docs/spec/brief.md), and S3 another broken promise. The ids are
those that the independent reviews gave them. Open bugs come first, in the families of [the known issues](../../docs/known-issues.md).
`scripts/index-bugs` writes this page.

## Late expulsions on slow lines

- [A full uplink began no handshake](a-full-slow-uplink-begins-no-handshake.md) (S2, partly mended; found as B9). While control messages keep a player's uplink full, as can happen at 0.2 Mbit/s, it answers no calls and dials only once in seven seconds. If its neighbours then bring no word of a polluter, it may expel that late.
- [A slow bridge sent everyone every proof](a-bridge-sent-everyone-every-proof.md) (S2, partly mended; found as new). If the proofs against a dozen polluters must all cross one player with under 1 Mbit/s, their copies can still make an expulsion late by a quarter of a key interval.
- [A witness with no key, among attackers, is late to find a bad block](a-keyless-witness-among-attackers-is-late.md) (S2, open; found as new). If the key interval is well under a second, a witness that has no key and mostly hostile neighbours can have a forger expelled after a little over two intervals.
- [Answers to audits waited behind the tag pages that they stand in for](reviews-waited-behind-tag-pages.md) (S2, partly mended; found as B94). If the only origin has about 1 Mbit/s for twenty players, and the key interval is about a second, its tag pages come late. Some polluters are then expelled after up to 2.3 key intervals.
- [Evidence is late across a chain of players that has only just formed](a-cold-chain-of-players-expels-late.md) (S2, open; found as new). If the key interval is well under a second, and the only path to an origin leads through slow peers that have only just linked, an expulsion can take three or four intervals.
- [Liars keep a slow go-between too busy to pass a proof on](liars-keep-a-go-between-from-passing-a-proof.md) (S2, open; found as new). A proof can take over two key intervals to fetch if it must pass through one slow peer, and attackers who claim to hold the patch keep that peer busy. Giving accusations a fixed share of its line did not help.
- [On slow lines, or among colluders, a bad block can take too long to reach a holder](evidence-is-late-to-reach-a-holder.md) (S2, partly mended; found as K15, H3). A polluter can stay for more than two key intervals if nearly all of its victim's neighbours collude, and the key interval is about half a second.
- [When a crowd of attackers turns at once, evidence queues on slow lines](evidence-waits-on-slow-lines.md) (S2, partly mended; found as K15). Expulsion can take over two key intervals if a large part of a small swarm attacks at once, the interval is about a second, and lines have a few Mbit/s. Three attempts at a fix made no measurable difference.
- [While no keys come, a few colluders could keep an audit from an honest holder](liars-slow-an-audit.md) (S2, partly mended; found as new). While no origin can be reached, a player has its blocks judged by a peer that holds that part of the patch. If many attackers flood the only path to such a peer, the player gets just an equal share of that path, and a polluter can stay for more than two key intervals. Its blocks are never passed on.
- [Whole failed blocks wander among slow forwarders](whole-blocks-wandered-among-forwarders.md) (S2, partly mended; found as new). False accusations from four neighbours make a forwarder ask for whole blocks again, for eight key intervals. So do more than four true ones of one neighbour's at once. Evidence that must cross a slow line can then take over two key intervals.
- [With a key every second, a newcomer whose near servers are down hears of old culprits late](a-newcomer-needs-four-round-trips-to-hear-of-a-culprit.md) (S3, open; found as new). A newcomer needs four round trips to a server to hear of earlier culprits. If the near servers are down and the others are half a key interval away, or have full lines, that takes over two intervals. With the usual key every 5 s it would need a round trip of 2.5 s.

## Late expulsions after an outage

- [A path around a cut, which honest peers could have found, was found late or never](a-path-was-found-late.md) (S2, partly mended; found as K14). A player that is cut off from the swarm can be late to expel a polluter, if it knows so many dead addresses that it cannot dial the one live address in time. Each dial takes 9 KB, which limits a slow line, and a peer may take 1.25 key intervals to notice that it is cut off.
- [A path whose address is only hearsay is not tried for ever](a-path-known-only-by-hearsay.md) (S2, no fix is possible; found as K14). Expulsion is late if the only way across a split network is an address that the player has only heard of from other players, and it has used up the few dials that such an address is allowed.
- [A player whose UDP was blocked in a launch heard nothing for three key intervals](a-silent-link-kept-a-player-from-tcp.md) (S2, partly mended; found as new). If a firewall blocks a player's UDP just after a key has come, the player can take about 2.25 key intervals to expel a polluter that others caught with that key. Until the next key is due, it cannot tell the firewall from an idle swarm.
- [A restarted origin is noticed only after one and a half intervals](a-restarted-origin-is-noticed-late.md) (S2, open; found as new). If the only origin is far away and restarts with an empty state folder just after a key, a polluter can stay in for about 2.3 key intervals.
- [At the end of a very long line of players, a polluter stays until a holder is nearer](a-holder-can-be-too-many-hops-away.md) (S2, partly mended; found as new). To have a polluter expelled, a player must reach a peer that holds that part of the patch. It seldom can if the path leads through over a hundred other players, or if it gets no keys and more than eight of them have neighbours that falsely claim to hold it. The expulsion then waits until a holder is nearer. The bad blocks are never passed on.
- [Peers that hold no release in common cannot link, so news between them is late](peers-with-no-common-release-stay-apart.md) (S2, open; found as new). Such peers trade no stamps or proofs until one of them has read its channel.
- [The only bridge across a cut died before its link had opened](a-bridge-dies-before-its-link-opens.md) (S2, partly mended; found as new). If the network is split, and the only peer that knows both sides dies within a few round trips of being called, the sides may never learn of each other. They then hear of each other's culprits late.
- [With neither a key nor an honest holder in reach, a polluter is not expelled in time](no-key-and-no-holder.md) (S2, no fix is possible; found as C2, C3, B42). A player that can reach no origin and nobody honest who has that part of the patch cannot tell a bad block from a good one, so the two key intervals run only from when it can.
- [A pause in a handshake puts off the next dial to an origin](a-pause-in-a-handshake-puts-off-the-next-dial.md) (S3, open; found as new). A peer that is paused in the middle of a call to an origin can wait up to 6.2 s after it wakes before it calls again. With a key interval of about 3 s or less, that can make an expulsion late.

## Late expulsions under load

- [A huge crowd of culprits is expelled late on slow lines](a-huge-crowd-of-culprits-is-expelled-late.md) (S2, open; found as B99). Expulsion is late if so many polluters are convicted at once that their keys fill a player's downlink for about a key interval. At 3.75 Mbit/s and an interval of 4 s, 48,000 were just in time.
- [On a machine with no processor time to spare, a newcomer learns of old culprits late](newcomers-start-late-on-a-full-machine.md) (S2, no fix is possible; found as R1, R2, H5). A player that gets almost no processor time as it starts can take more than two key intervals to learn of earlier culprits. On full cores, two that woke from a long pause took up to 2.35 intervals, and two of 25,000 that had been restarted took up to 2.8, for a cause that is not proved.
- [Players that are short of processor time collect proofs at full speed](starved-players-collect-proofs-at-full-speed.md) (S2, partly mended; found as B16, B87). While most players lack processor time, expulsions and proofs are late by many key intervals. With [more time for each peer](../fifty-thousand-on-a-slower-clock.md), 50,000 real players did not collapse. An overloaded peer now [sheds load](../overload-costs-only-time.md), but origins that share a full machine with their players still expel late.
- [Some faults of real runs were seen once, and not traced](some-faults-of-real-runs-never-came-again.md) (S2, open; found as B89, B97, B98, B104, B110). In a few runs of real processes, mostly on crowded machines, an expulsion or a proof came up to four key intervals late, and one test hung. None of those has been repeated or traced.
- [Some stress launches miss a deadline, for causes that have not been traced](some-late-launches-are-untraced.md) (S2, open; found as B17, B93, B95, B100, B101). Of [10,000 of the simulator's harshest random launches](../ten-thousand-launches.md), 19 were late with an expulsion or a proof, at times by several key intervals. Most are sorted by cause, but few are traced, and in one of them some players never finished. With a long list of seeders it is 4 of 120. No bad block passed in those launches, and no honest peer was expelled.
- [When a region's servers fail, its players mob some of the others](a-regions-players-mob-the-surviving-seeders.md) (S2, partly mended; found as B20, B88). After half of a large launch's servers had failed at once, expulsion took up to four key intervals. The known causes are mended, and a twin of 1,000 players shows no mob. With those rules, [50,000 real players](../fifty-thousand-on-a-slower-clock.md) still expelled one forger after 2.2 intervals, and some were later with others. A small simulated launch survives the failure, and is late only once its surviving servers are also short of processor time. In `studio-5k`, one of 5,000 players expelled one forger after 2.1 intervals. The only witness had an uplink of 0.2 Mbit/s, in the region whose servers had failed 8 s before. Its check failed after 4.8 s, and its proof took 3.8 s for the first hop and 0.3 s for the others to an origin. With a budget for dials, a second run was alike, but later: 2.3 intervals, for 4,384 peers. Its only witness was such a player too. That had the key at 40.4 s and checked the block at 44.3, presumably for lack of its tags, and its accusation took 3.4 s for the first hop. It made only five links in those ten seconds, so a mob of its own dials is not the cause. Its downlink was nearly idle while it waited, and it went on uploading blocks. So its requests probably waited in its own uplink, which a record does not show.
- [A crowd that is short of processor time wastes most of its work](a-starved-crowd-wastes-its-work.md) (S3, partly mended; found as new). On one core, 220 players receive only two thirds of what 100 do, since each has a fixed cost.
- [A peer with 1,024 logs of culprits fetched no more entries](a-thousand-logs-made-a-peer-deaf.md) (S3, partly mended; found as new). An origin begins a new log of culprits each time that it starts. If one patch has over 1,024 logs with a culprit in each, a newcomer copies only 1,024 of them on its first links, and up to as many more on each later one. The limit bounds what a neighbour can make it hold by inventing logs.
- [Some of 50,000 players wait long for a ticket, and so expel late](some-of-fifty-thousand-wait-long-for-a-ticket.md) (S3, open; found as new). In a launch of 50,000, about one player in 230 waits 10 to 23 s for its ticket, and hears of no forger until then. It has no expected failure, since no launch that fits one machine has shown it.

## Forgers that go free

- [A partition, or the loss of two disks, let a proven culprit back in](a-partition-let-a-culprit-back-in.md) (S2, partly mended; found as K8). A player shuts a polluter out on an origin's word, and fetches the proof later. When more than about 32 are convicted at once, their proofs get only a 32nd of a busy line, and nothing while the player is paused. If the player is meanwhile cut off from everyone who has a proof, or they all lose their disks, it lets that polluter in again 16 key intervals after the polluter calls. Far from the origins this can happen to a single proof, if its holders go within about an interval. A larger share for proofs would let attackers with spare tickets take as much from every download.
- [A player that is cut off before its line has carried a proof lets that culprit in again](the-word-outruns-the-proofs.md) (S2, partly mended; found as K8, B36). A player that has shut a polluter out on an origin's word may be cut off from everyone who has the proof, before it has fetched that. It then lets the polluter in again 16 key intervals after the polluter calls.
- [A polluter goes free if the only disk that had its bad block loses it](the-only-copy-of-a-bad-block-is-lost.md) (S2, no fix is possible; found as new). A polluter is not expelled for a bad block whose only receiver loses it before it is judged, by a power cut, a wipe or rot, or never comes back.
- [On an open patch, proofs filled disks without limit](proofs-filled-disks-on-an-open-patch.md) (S2, partly mended; found as K19i). With `--open`, expulsions are no longer complete once a patch has had 65,536 culprits, which one attacker can arrange in minutes. A further polluter stays out only until 16,384 newer ones have come, and a newcomer is told of only the newest 32. If its proof travels amid a flood of others, only those who caught it may shut it out. No bounded disk or line can hold every proof. A patch with tickets has no such limit.
- [Without keys, polluters could have their bad blocks dropped to make room](requested-blocks-were-dropped-unjudged.md) (S2, partly mended; found as C3, J13, K16, B43). If neither a key nor an honest holder is in reach, attackers can send more blocks than fit in memory and in 512 MiB of disk. That takes about 70 tickets at blocks of 256 KiB, or six if the disk is full. Some blocks are then dropped, and their polluters may go free.

## Wrong clocks

- [An origin's wrong clock stopped every right player](an-origins-wrong-clock-expired-a-channel.md) (S2, partly mended; found as new). If an origin has no time servers, and its clock was wrong from its start, right players take its time, and those with `--strict-clock` wait. If that clock is past a channel's expiry, all of the channel's players wait.
- [A wrong clock is not refused while an origin's only true time server has nothing to second it](a-lone-true-time-server-is-not-believed.md) (S3, no fix is possible; found as new). If most of an origin's time servers are down or false, and the origin was frozen meanwhile or started with a wrong clock, wrong clocks are served until a majority is back or another origin is heard. No bad block passes for it.
- [A wrong clock is refused late when its way to an origin is found late](a-wrong-clock-finds-an-origin-late.md) (S3, partly mended; found as K17). A peer with a wrong clock whose only way to an origin is a peer behind a NAT, which must call it, can trade blocks for longer than a key interval before it is refused. No bad block passes for it.
- [A wrong clock was not refused while no origin was in reach](wrong-clock-with-no-origin.md) (S3, no fix is possible; found as K17, C7). While no origin that knows the time can be found, a wrong clock is refused only if earlier stamps or keys show it. Promise 5e allows that, and no bad block passes for it.
- [NTS passes over a file of certificates that begins with a byte order mark](nts-passes-over-a-ca-file-with-a-byte-order-mark.md) (S3, open; found as new). NTS does not read an `SSL_CERT_FILE` that begins with a byte order mark, so the origin gets no time from a server that only that file vouches for.

## Slow downloads

- [A player that has lost every link can fill a thin uplink with its own dials](an-isolated-players-dials-fill-its-uplink.md) (S2, partly mended; found as new). A player with an uplink of about 0.2 Mbit/s that loses every link in a large launch may need 20 s to link again, and hears of no culprit meanwhile. The cause was inferred, and the fix has not met the real case. It has no expected failure, since no small launch repeats it.
- [A player with a low `--down-mbit` got no block once it had a dozen neighbours](a-low-limit-was-shared-among-too-many.md) (S2, partly mended; found as new). Under the least `--down-mbit`, 0.032, blocks take under a quarter of the limit beside a crowd, and a player may get none for minutes. With a key interval of 500 ms it may get none even from a lone origin.
- [After an origin starts, its first tag pages of a large patch are late](a-new-origins-first-pages-are-late.md) (S2, open; found as K19f). After the only origin of a large patch starts, some blocks cannot be checked by the MAC, and are not passed on meanwhile. That lasts for one read of the patch at best: for 40 GB, from ten seconds to four minutes on a small, busy machine. For 150 GB it was four minutes on eight busy hyperthreads.
- [Players cancel a busy origin's blocks, and its first copy takes several times as long](players-cancel-a-busy-origins-first-copy.md) (S2, open; found as new). While one slow origin has the only copy and dozens of players ask it, they can wait over three times as long as one copy needs. No real run was followed to its end.
- [While control messages filled a line, no block left it](control-messages-stopped-every-block.md) (S2, partly mended; found as new). If most peers are attackers who return as soon as they are expelled, a lone origin with under 1 Mbit/s has only about a tenth of its line left for blocks. Downloads then take several times as long. Neither longer entries in its log of culprits nor a larger share for blocks mended that.
- [Without keys, a seeder sends every player the same missing part](without-keys-a-seeder-sends-everyone-the-same-part.md) (S2, open; found as new). With no origin in reach, players that lack the same part each fetch it from the seeders. Thirty players of one seeder took six times as long as with an origin.
- [A player can fall behind early, and finish long after the rest](a-slow-player-falls-behind-early.md) (S3, open; found as new). In a launch of a hundred real players, one or two often finish 15 to 55% later than the rest. That is worse than in 7b128498.
- [A policer of outgoing UDP keeps a player off TCP](a-policer-of-outgoing-udp-keeps-a-player-off-tcp.md) (S3, open; found as new). On a network that passes only a few outgoing UDP packets a second, a player can get under a tenth of its speed, and does not turn to TCP.
- [A withdrawn rollout slows the players who had it](a-withdrawn-rollout-slows-the-players-who-had-it.md) (S3, open; found as new). A player that goes back to the live release after a rollout is withdrawn may get only 10 Mbit/s from the servers.
- [Attackers that make a limited line seem full leave the player almost nothing](teasers-starve-a-limited-player.md) (S3, partly mended; found as new). Under a `--down-mbit` of less than 0.1, a player asks one sender at a time. An attacker that sends no block, but keeps the line looking full, can hold that turn for a minute. Allowing a second sender was tried, and at 0.05 Mbit/s no block came at all. Likewise, on a slow line that is full, a sender keeps its place as long as it delivers half of its share, so a quicker one waits for the time of three blocks. Strict turns mended that, but cost more than they gained.
- [Attackers that really download can take much more than their share of the seeders' uplink](attackers-that-download-take-a-third.md) (S3, partly mended; found as K19 (j)). Attackers with thousands of tickets that download from every seeder took 30% of the seeders' uplink in a simulation, which could make a full launch miss its two hours. A list of seeders cuts that to about one patch for each ticket in each region.
- [Attackers who keep coming back leave a slow line little room for blocks](returning-attackers-crowd-out-blocks.md) (S3, partly mended; found as B94). Attackers with many tickets who return as soon as they are expelled can take most of a line of 1 to 3 Mbit/s that others depend on, so that downloads take several times as long. Left to try: fewer blocks for new keys while culprits keep coming.
- [Jitter is taken for a full line](jitter-is-taken-for-a-full-line.md) (S3, partly mended; found as new). Outside playing mode, a line with about 100 ms of jitter may carry only a quarter of its speed or less, though the download finishes.
- [Slow senders' own queues pass for the downlink's](slow-senders-queues-pass-for-the-downlinks.md) (S3, open; found as new). Where most neighbours are players with slow uplinks, playing mode may use only an eighth of the line. A deadline of some seconds may then be met from a mirror while an origin is idle. The download finishes.

## Bandwidth

- [A mirror gives up to a generation more than the shortfall](a-mirror-gives-whole-generations.md) (S3, open; found as B44). A mirror is asked for whole generations, so a player may take up to one generation more from it than it needs.
- [A rebooted router leaves a player without its mapped port for up to an hour](a-rebooted-router-loses-a-players-port.md) (S3, open; found as new). After its router reboots, a player with `--map-port` does not map its port again for up to an hour, and some players cannot reach it meanwhile.
- [A very short buffer passes for a policer](a-very-short-buffer-passes-for-a-policer.md) (S3, open; found as new). Behind a buffer of about 5 ms that another download keeps full, a player may take the loss for a policer and turn to TCP, which then takes more than its share of the line.
- [Playing mode held a mirror to 4 Mbit/s](playing-mode-holds-a-mirror-to-4-mbit.md) (S3, partly mended; found as new). In playing mode, a player with only a mirror takes more than half of a line of under 8 Mbit/s. Give it a `--down-mbit`.
- [With a long list of seeders, an address has several rations of probes](a-long-list-gives-an-address-several-rations.md) (S3, partly mended; found as B83). With over 16 listed seeders, a caller that uses many homes can draw a few probes for each of its calls to its own address, beyond that address's limit. A hostile listed seeder can do the same to any address through its own players, and can keep calls from them. They can still dial out.

## Updates that stop or wait

- [A large beta that exchanges a small program cannot be left](a-beta-that-swaps-a-helper-cannot-be-left.md) (S2, open; found as new). In a game without `--product`, or by a bare manifest, a player of a large beta needs `--replace` to go to a later fix of the live game that was made with neither `--base` nor `--from`. Such a fix looks like a build that has lost most of the game, and was compared only with an old release. In a game without `--product`, a player who began with a large beta that exchanged a program needs `--replace` to go to the live game, if the beta was made with neither `--base` nor `--from`. Its files and signatures are those of a game that was released on its editor's keys, which must not be replaced.
- [A short outage of a volume ended a download or a server](a-short-outage-ends-a-download-or-a-server.md) (S2, partly mended; found as new). An outage still ends the run with 1 if it meets a sync, a save, a repair's write, or an update's work on the game. The next run goes on from there. A failed sync may have lost data, so it cannot simply be repeated.
- [With no origin in reach, an update never installs](an-update-waits-for-an-origin.md) (S2, no fix is possible; found as B107). A player that reaches no origin finishes its download, but `update` does not install it, unless the studio lets the web confirm releases or the launcher gives `--unconfirmed`.
- [`get` took a saved folder away for a repair that could not work](a-repair-that-cannot-work-takes-the-output-away.md) (S2, partly mended; found as new). On Windows a folder's rights are not asked for ahead. If they forbid a repair, `get` exits with 1 and leaves the saved folder at `OUTPUT.partial`. Correct the rights, and run it again. No test shows it, since that takes a real Windows.
- [A channel called `release.manifest` bars every manifest](a-channel-called-release-manifest-bans-every-manifest.md) (S3, partly mended; found as new). While an origin follows a channel that is called `release.manifest`, `update` refuses a manifest of that name unless its release is live there. Give other releases a channel of their own.
- [A later part waits while the last part's peer stays as a witness](a-later-part-waits-for-a-witness.md) (S3, open; found as new). A player that holds a proof which no origin has listed begins each later part up to two key intervals late. The game is playable meanwhile.
- [A release that stays on beta shuts live players out](a-release-that-stays-on-beta-shuts-live-players-out.md) (S3, open; found as new). A player whose copy of its channel names a release that only another channel still serves is turned away. Its update fetches that release in vain, and without `--direct` it exits with 13.
- [An obstacle in a later part was met only after the game had been changed](a-later-parts-obstacle-is-met-after-the-change.md) (S3, partly mended; found as new). In a game with no record, an obstacle in a part that is being added is met only after the other parts have been updated. The game is then playable.
- [`status` beside an update made it fail](status-beside-an-update-makes-it-fail.md) (S3, partly mended; found as new). On Windows, a `status` or `verify` that began before this program's first update of a game has no file to lock, and may write none. If it holds one file for over 10 s, it can end that one update with exit code 6, as if the game were running. Run the update again.

## Servers

- [Seeders that starve their origin of processor time keep it starved](seeders-that-starve-their-origin-keep-it-starved.md) (S2, partly mended; found as new). If 200 seeders start at once on the six cores that the origin also uses, and those are slow, they can still keep it too busy to send keys. It has no expected failure, since it shows only with hundreds of real processes.
- [A full store cannot be pruned](a-full-store-cannot-be-pruned.md) (S3, open; found as new). `prune` exits with 8 on a store whose disk is full, so a little room must first be made some other way.
- [A new seeder of an open game is slowed](a-new-seeder-of-an-open-game-is-slowed.md) (S3, open; found as new). In a game with `--open`, a new seeder gets only 10 Mbit/s from the other servers once it has fetched 1.2 releases.
- [A seeder that calls the origin on a private network is only relayed](a-seeder-that-calls-the-origin-privately-is-only-relayed.md) (S3, partly mended; found as new). A seeder that calls the origins by a private address is relayed if it is the one that dials a player, or if its public address is a cloud's mapping and no signed list names it.
- [A seeder with `--also` cuts its own link to an origin that follows a channel](an-also-seeder-cuts-its-own-link-to-a-following-origin.md) (S3, open; found as new). A seeder that serves two releases by `--also` keeps losing its link to an origin that serves them by `--follow`.
- [An origin with only TCP open repairs its copy at 2 Mbit/s](an-origin-with-only-tcp-open-repairs-at-2-mbit.md) (S3, open; found as new). An origin whose port is open only for TCP fetches a lost copy from a seeder no faster than `--relay-mbit`, which is 2 by default.

## Withdrawals and stolen keys

- [A revoked origin's thief is believed for ever](a-revoked-origins-thief-is-believed-for-ever.md) (S1, open; found as K11). Unless a game's channels expire, a player who reaches only the thief of a revoked origin's key believes it without end, and may install a withdrawn release. `init --valid` bounds that.
- [An origin's key cannot be revoked](an-origins-key-cannot-be-revoked.md) (S1, no fix is possible; found as B81). After `revoke`, a player who has only an old manifest, and reaches only the thief of an origin's key, is still deceived. By a channel, that ends when the channel expires.
- [The first release's program forgets a withdrawal](an-earlier-program-forgets-a-withdrawal.md) (S1, no fix is possible; found as B76). The very first release of patchswarm (5455195) knows no withdrawals, so going back to that program serves its withdrawn patches again.
- [`get` saves a withdrawn patch if nobody in reach knows](get-saves-a-withdrawn-patch.md) (S1, no fix is possible; found as B60). `get` saves a withdrawn patch if it reaches no origin, mirror or peer that knows of the withdrawal. `update` and `get --confirmed` do not.
- [Anyone can read a private beta from the CDN](anyone-can-read-a-private-beta-from-the-cdn.md) (S2, open; found as K15). Anyone who can read one channel can download every release that is not sealed, a private beta's too.

## Nuisances

- [After an upgrade, the unfinished parts of a download are set aside and fetched again](an-upgrade-sets-an-unfinished-download-aside.md) (S2, no fix is possible; found as new). If a program of version 1 began a `get`, its unfinished generations, up to 2 GiB, are copied to `OUTPUT.set-aside` and fetched again, and without room for that it ends with 8. `--repair` copies nothing.
- [A game keeps the proofs of every past release](a-players-state-keeps-every-past-releases-proofs.md) (S3, partly mended; found as new). A state folder keeps the proofs of every plain patch that it has fetched, up to 50 MB for each heavily attacked one.
- [A log turns a key away after its proof has lapsed](a-log-outlasts-a-proof.md) (S3, partly mended; found as new). A peer that never had the proof, or was not running when it lapsed, turns the key away for 16 intervals from its first call.
- [A played copy with no record pre-loads the whole build](a-played-copy-with-no-record-pre-loads-the-whole-build.md) (S3, partly mended; found as B112). A game with no record pre-loads the whole build if one of the player's files is older than one of the game's, or if a file of the game's has another length. So does one with thousands of the player's files, if no long pause came before the first. Update it to the live release first, which gives it a record.
- [An edit that keeps its file's time is moved aside unasked, where another edit stops `get`](an-edit-that-keeps-its-time-is-moved-aside.md) (S3, no fix is possible; found as new). An edit to a saved patch that puts the file's modification time back cannot be told from rot, so `get` or a seeder moves it to the `.set-aside` folder and repairs the file unasked. Nothing is lost.
- [An update gave no `progress` between two downloads](no-progress-between-an-updates-downloads.md) (S3, open; found as new). An update reports no `progress` event before its first download, and so none at all if it has nothing to fetch. It repeats `phase` about once a second instead. Figures such as the number of expelled peers are known only once it has joined the swarm.
- [An update is silent between two releases](an-update-is-silent-between-two-releases.md) (S3, partly mended; found as new). The command may print no `progress` for several seconds while it changes releases. A launcher should not take that for a hang.
- [Copies of an install that 8d381e4a made share one lot](copies-of-an-earlier-install-share-one-lot.md) (S3, open; found as new). Copies of an install that 8d381e4a made all fall on one side of a rollout, unless each is given its own `--cohort`.
- [Four small faults of changeovers were seen in histories, and not traced](some-faults-of-changeovers-were-seen-once.md) (S3, open; found as new). Rarely, a launcher keeps a withdrawn release beyond its cap, a release that becomes live again gets a new upload budget, or a failing disk ends `--keep-current` with code 13.
- [`cancel` said that it had deleted a download that it kept, and kept one that it could delete](cancel-said-deleted-of-what-it-kept.md) (S3, partly mended; found as new). `cancel` keeps a download that was copied or has lost its state folder, and says so. Unfinished blocks are random mixes that no hash vouches for, so without its record such a download cannot be told from a file of the player's.
- [`get` refuses a saved output under an expired channel](get-refuses-a-saved-output-under-an-expired-channel.md) (S3, open; found as new). `get CHANNEL` exits with 13 once the channel has expired, even if its output is already whole. The output is left as it is. Renew the channel, or give the release's manifest.

## Mended

| severity | what went wrong | found as |
| --- | --- | --- |
| S1 | [A Rust launcher misses a withdrawal behind a redirect](rust-misses-a-withdrawal-behind-a-redirect.md) | new |
| S1 | [A Windows and a Linux command on one folder lost a hotfix](a-windows-and-a-linux-command-lost-a-hotfix.md) | new |
| S1 | [A `promote` that waits its turn undoes the one before it](a-waiting-promote-undoes-a-promotion.md) | new |
| S1 | [A `rollback` that is run again withdraws the good release too](a-repeated-rollback-withdraws-the-hotfix-too.md) | new |
| S1 | [A backup's key withdraws past the original folder](a-backups-key-withdraws-past-the-original.md) | new |
| S1 | [A ban was confirmed though its sync had failed](a-ban-was-confirmed-with-no-sync.md) | new |
| S1 | [A beta forgets what the live release keeps and lets run](a-beta-forgets-what-live-keeps-and-lets-run.md) | new |
| S1 | [A beta takes a file from the players with no `--drop`](a-beta-takes-a-file-from-live-players.md) | new |
| S1 | [A borrowed mark keeps a bad release's file](a-borrowed-mark-keeps-a-bad-releases-file.md) | new |
| S1 | [A build that was signed again on a lost fork outlives its withdrawal](a-build-signed-again-on-a-lost-fork-outlives-its-withdrawal.md) | K8 |
| S1 | [A build without its data passes by an old ancestor](a-build-without-its-data-passes-by-an-old-ancestor.md) | new |
| S1 | [A cache that ignores both `no-cache` and queries says yes to a withdrawn release](a-cache-that-ignores-queries-says-yes.md) | new |
| S1 | [A cache that tells nothing says yes](a-silent-cache-says-yes.md) | B1 |
| S1 | [A cache's yes outranked its server's 404](a-cached-yes-outranks-the-servers-404.md) | new |
| S1 | [A cached redirect hid a new release](a-cached-redirect-hides-a-new-release.md) | new |
| S1 | [A cached withdrawal hid the fix that the origins served](a-cached-withdrawal-hid-the-fix.md) | new |
| S1 | [A channel of one game replaces another game](a-channel-of-one-game-replaces-another-game.md) | new |
| S1 | [A command that has waited for an origin undoes a later one](a-waiting-promotion-undoes-a-hotfix.md) | new |
| S1 | [A comment in the AWS files hid the next line](a-comment-in-the-aws-files-hid-the-next-line.md) | new |
| S1 | [A confirmed withdrawal was lost with the next release's state folder](a-confirmed-withdrawal-is-lost-with-the-next-releases-state.md) | new |
| S1 | [A copy from between a rollback and a second promotion takes a game back](a-copy-from-between-two-promotions-rolls-back.md) | new |
| S1 | [A crash after the receipt forgets a withdrawal](a-crash-after-the-receipt-forgets-a-withdrawal.md) | new |
| S1 | [A damaged withdrawal beside the manifest passes for another patch's](a-damaged-withdrawal-passes-for-another-patchs.md) | new |
| S1 | [A day-one patch resets the settings that its sealed release keeps](a-day-one-patch-resets-kept-settings.md) | new |
| S1 | [A dead link hid an origin's withdrawal](a-dead-link-hid-an-origins-withdrawal.md) | new |
| S1 | [A deleted game was finished into a withdrawn release](a-deleted-game-is-finished-into-a-withdrawn-release.md) | B74 |
| S1 | [A delta from a played copy that has no record takes saves from their place](a-played-copy-with-no-record-sets-saves-aside.md) | new |
| S1 | [A dropped pak that the player had moved to another disk stayed in the game](a-dropped-pak-stayed-behind-a-link.md) | new |
| S1 | [A file that a killed `update` had just set aside could be lost in a power cut during the next](file-set-aside-was-lost-in-a-later-power-cut.md) | new |
| S1 | [A file that another account had open was deleted with what it then wrote](another-users-open-file-is-deleted-with-its-writes.md) | B66 |
| S1 | [A filter's 404 says yes to a release of an earlier format](a-filters-404-says-yes-to-an-earlier-format.md) | B61 |
| S1 | [A first install takes another game's channel](a-first-install-takes-another-games-channel.md) | new |
| S1 | [A first install with no pin takes any publisher](a-first-install-with-no-pin-takes-any-publisher.md) | B80 |
| S1 | [A folder of only the changed files deletes the rest of the game](a-folder-of-changed-files-deletes-the-rest.md) | B64 |
| S1 | [A folder that the player made let a withdrawn release into an untouched game](a-folder-of-saves-let-a-withdrawn-release-in.md) | new |
| S1 | [A following origin with an old state folder says yes](a-following-origin-with-an-old-state-folder-says-yes.md) | new |
| S1 | [A fork brings back a withdrawn build under a new id](a-fork-brings-back-a-withdrawn-build-under-a-new-id.md) | new |
| S1 | [A full disk hides a withdrawal after a restart](a-full-disk-hides-a-withdrawal-after-a-restart.md) | new |
| S1 | [A game that had been restored from a backup lost a pak while it was called ready](a-restored-game-was-rewritten-while-called-ready.md) | new |
| S1 | [A granted key names its own origin, and outlives its revocation](a-granted-key-names-its-own-origin.md) | new |
| S1 | [A handover during an update is forgotten](a-handover-during-an-update-is-forgotten.md) | new |
| S1 | [A handover ended a rollout](a-handover-ends-a-rollout.md) | new |
| S1 | [A handover misses a derived key whose release was deleted](a-handover-misses-a-derived-key-whose-release-was-deleted.md) | new |
| S1 | [A handover of an old copy of a channel rolls all players back](a-handover-of-an-old-copy-asks-no-mirror.md) | new |
| S1 | [A handover only warns of derived origins' keys](a-handover-only-warns-of-derived-keys.md) | new |
| S1 | [A handover signs what a thief gave only to an origin](a-handover-signs-what-a-thief-gave-only-to-an-origin.md) | new |
| S1 | [A hit that repeated an inner cache's age said yes](a-hit-with-an-inner-caches-age-says-yes.md) | new |
| S1 | [A hotfix beside a beta resets every player's settings](a-hotfix-beside-a-beta-resets-every-players-settings.md) | new |
| S1 | [A hotfix of the old game took over a fetched release, and deleted a part](a-hotfix-takes-a-fetched-betas-parts.md) | new |
| S1 | [A kept save did not follow its folder to a new spelling](a-kept-save-does-not-follow-its-folder.md) | new |
| S1 | [A key that is given for its path is printed](a-key-that-is-given-for-its-path-is-printed.md) | new |
| S1 | [A key that lies apart notes no copy, so `withdraw` misses production](a-new-key-apart-notes-no-copy.md) | new |
| S1 | [A key that was handed over could still lift bans](the-service-took-a-former-keys-ledger.md) | new |
| S1 | [A killed update was taken back to a tree that no release has](an-update-was-taken-back-to-a-wrong-tree.md) | new |
| S1 | [A late unban undid a confirmed ban](a-late-unban-undid-a-ban.md) | new |
| S1 | [A launcher was told that a good version was withdrawn, and that a deleted game was playable](a-games-state-was-wrong.md) | new |
| S1 | [A leaked origin key came back by its address](a-leaked-origin-key-comes-back-by-its-address.md) | new |
| S1 | [A lingering update missed the withdrawal of its own game](a-lingering-update-missed-its-own-withdrawal.md) | new |
| S1 | [A lingering update reported a damaged game as saved](a-lingering-update-saved-a-damaged-game.md) | new |
| S1 | [A link planted in a state folder made a peer overwrite any file](links-in-a-state-folder-were-written-through.md) | O1 |
| S1 | [A link that became an empty folder stayed a link, and the game was called ready](link-stayed-where-a-release-has-an-empty-folder.md) | F5 |
| S1 | [A link that had closed excused a withdrawal whose upload was cut short](a-closed-link-excused-a-cut-upload.md) | new |
| S1 | [A list of seeders is misread as it was saved](a-saved-list-of-seeders-is-misread.md) | new |
| S1 | [A lone origin with an old disk says yes to a withdrawn release](a-lone-origin-with-an-empty-disk-says-yes.md) | new |
| S1 | [A machine that was left running answered for an origin that had been moved](an-old-machine-answered-for-a-moved-origin.md) | new |
| S1 | [A manifest passes for a channel whose name has no suffix](a-manifest-passes-for-a-channel-with-no-suffix.md) | B70 |
| S1 | [A name that changed only its spelling was deleted, on disks that fold names](update-deleted-a-respelled-name.md) | F6 |
| S1 | [A neighbour that an update had had long ago excused a withdrawal that was cut short](an-old-link-excused-a-cut-withdrawal.md) | new |
| S1 | [A new channel is built on a private beta, or on a sealed pre-load](a-new-channel-is-built-on-a-private-beta.md) | new |
| S1 | [A new channel revives a retired renewal key](a-new-channel-revives-a-retired-renewal-key.md) | new |
| S1 | [A new file that was changed with its times kept was called ready](a-staged-file-was-changed-with-its-times-kept.md) | new |
| S1 | [A new file that was taken away during the last check was installed as zeros](a-quarantined-file-was-installed-as-zeros.md) | new |
| S1 | [A new file under an inherited pattern is not kept](a-new-file-under-a-keep-pattern-is-reset.md) | new |
| S1 | [A new origin passes over a site that is not mounted](a-new-origin-passes-over-an-unmounted-site.md) | new |
| S1 | [A new part takes files from players who have chosen other parts](a-new-part-takes-files-from-players-unannounced.md) | new |
| S1 | [A new publisher's key keeps the stolen renewal key](a-new-publisher-key-keeps-the-stolen-renewal-key.md) | new |
| S1 | [A new server erased the bans when the rules were lost](a-new-server-erased-the-bans.md) | new |
| S1 | [A part that was not chosen stayed in the game at its old version](an-unchosen-part-stays-at-the-old-version.md) | new |
| S1 | [A pattern that matches nothing is taken in silence](a-pattern-that-matches-nothing-is-taken-silently.md) | new |
| S1 | [A peer that had kept an amendment never tried the manifest's own address again](an-origin-that-was-moved-back-was-not-found.md) | new |
| S1 | [A planted `.patchswarm` made `update` write to any file outside the install](update-trusted-its-own-folder.md) | F7, O1 |
| S1 | [A played copy with no sign of play moves a player's save](a-played-copy-moves-a-players-save.md) | B2 |
| S1 | [A pre-load is the whole game beside an old channel](a-pre-load-is-the-whole-game-beside-an-old-channel.md) | new |
| S1 | [A pre-load lets a stale channel take a game back](a-pre-load-lets-a-stale-channel-roll-back.md) | new |
| S1 | [A pre-load replaces its own sealed fix](a-pre-load-replaces-its-own-sealed-fix.md) | new |
| S1 | [A pre-load's choice of parts deleted parts of the live game](a-pre-loads-parts-delete-the-old-games-parts.md) | new |
| S1 | [A pre-load's old choice deleted a part that was added since](a-pre-loads-old-choice-deletes-a-part-added-since.md) | new |
| S1 | [A pre-load's parts outranked the player's later choice](a-fetch-outranks-the-players-later-choice.md) | new |
| S1 | [A private base that was taken off staging goes to production in clear](a-pruned-staging-site-shows-a-sealed-releases-base.md) | new |
| S1 | [A promotion changed the game after `playable`](a-promotion-changes-the-game-after-playable.md) | new |
| S1 | [A promotion that changed nothing superseded a hotfix](a-promotion-that-changes-nothing-supersedes-a-hotfix.md) | new |
| S1 | [A proxy's 404 was taken for a missing file](a-proxys-404-was-a-missing-file.md) | new |
| S1 | [A push by another key shipped a token that 8d381e4a had made](another-key-ships-an-old-token.md) | new |
| S1 | [A push from Windows stops the game from running](a-push-from-windows-stops-the-game-from-running.md) | new |
| S1 | [A push gives the retired key an origin again](a-push-gives-the-retired-key-an-origin-again.md) | new |
| S1 | [A push that is run again undoes a hotfix](a-retried-push-undoes-a-hotfix.md) | new |
| S1 | [A push with older settings opens a closed game](older-settings-open-a-closed-game.md) | new |
| S1 | [A quick mirror installed a release whose withdrawal lay on that mirror](a-mirror-outran-the-withdrawal.md) | O10 |
| S1 | [A quick update called an edited file ready](quick-calls-an-edited-file-ready.md) | new |
| S1 | [A read beside a write kept a server from writing its rules back](a-read-beside-a-write-hid-a-restore.md) | new |
| S1 | [A read error made a half updated game ready as the old version](a-read-error-made-a-mixed-game-ready.md) | new |
| S1 | [A record that could not be read, or had rotted, left the old version's files in the game](an-unread-record-left-a-mixed-game.md) | new |
| S1 | [A refusal behind a signed link sent players back to the old site](a-refusal-sends-players-back-to-the-old-site.md) | new |
| S1 | [A release on an ended or disputed channel was compared with nothing](a-push-to-an-ended-channel-resets-settings.md) | new |
| S1 | [A release that came first and under `--also` too lost the withdrawal in its folder](a-release-listed-twice-lost-its-withdrawal.md) | new |
| S1 | [A release that only added files, or a later part, changed the game without its launcher's consent](some-changes-were-made-without-the-launchers-consent.md) | new |
| S1 | [A release that was withdrawn between an update's download and its commit was installed](a-withdrawal-after-the-download-was-missed.md) | new |
| S1 | [A release that was withdrawn while its update was paused was installed](a-withdrawal-during-a-pause-was-missed.md) | new |
| S1 | [A release whose manifest the store has lost cannot be withdrawn](a-release-whose-manifest-the-store-has-lost-cannot-be-withdrawn.md) | new |
| S1 | [A removed mirror is asked without its token](a-removed-mirror-is-asked-without-its-token.md) | new |
| S1 | [A renamed part was deleted by a later release](a-renamed-part-is-deleted-later.md) | new |
| S1 | [A renewal lets a stale channel take a game back](a-stale-channel-rolls-back-after-a-renewal.md) | new |
| S1 | [A repeated `revoke` stops an earlier key of that name](a-repeated-revoke-stops-an-earlier-key-of-that-name.md) | new |
| S1 | [A restart deleted what had been made of a later part](a-restart-deletes-a-later-parts-download.md) | new |
| S1 | [A restart deletes the live release](a-restart-deletes-the-live-release.md) | new |
| S1 | [A restarted origin confirmed an expired channel](a-restarted-origin-confirmed-an-expired-channel.md) | new |
| S1 | [A restarted origin looks for withdrawals in the wrong place](a-restarted-origin-looks-for-withdrawals-in-the-wrong-place.md) | new |
| S1 | [A restarted origin missed a withdrawal behind a redirect](a-restarted-origin-misses-a-withdrawal-behind-a-redirect.md) | new |
| S1 | [A restarted origin that copies a fix hides a withdrawal](a-restarted-origin-that-copies-a-fix-hides-a-withdrawal.md) | new |
| S1 | [A resting launcher's state missed lost files, missing parts and a withdrawal](a-resting-launchers-state-was-out-of-date.md) | new |
| S1 | [A restore in place kept an origin's vouch](a-restore-in-place-keeps-a-vouch.md) | new |
| S1 | [A restored origin keeps a vouch under `--also`](a-restored-origin-keeps-a-vouch-under-also.md) | new |
| S1 | [A resumed `get` whose download was whole saved a withdrawn patch](a-resumed-download-was-saved-unasked.md) | new |
| S1 | [A resumed download did not ask an origin that it heard had moved](a-resumed-download-did-not-follow-a-moved-origin.md) | new |
| S1 | [A resumed update installed a rollout that had been stopped](a-resumed-update-installed-a-stopped-rollout.md) | new |
| S1 | [A retired key still speaks for its releases](a-retired-key-still-speaks-for-its-releases.md) | B82 |
| S1 | [A retired publisher's key still makes an origin](a-retired-publisher-key-still-makes-an-origin.md) | new |
| S1 | [A rollback after a withdrawal does nothing, and succeeds](a-rollback-after-a-withdrawal-does-nothing.md) | new |
| S1 | [A rollback deletes a part that only a fetch left out](a-rollback-deletes-a-part-that-only-a-fetch-left-out.md) | new |
| S1 | [A rollback from another folder misses an origin](a-rollback-from-another-folder-misses-an-origin.md) | new |
| S1 | [A rollback in the other order withdraws the good release](a-rollback-in-the-other-order-withdraws-the-good-release.md) | B122 |
| S1 | [A rollback skips the hotfix in a history that 8d381e4a wrote](a-rollback-skips-a-hotfix-of-the-first-format.md) | new |
| S1 | [A rollback skips the hotfix that was live before](a-rollback-skips-the-hotfix-that-was-live-before.md) | new |
| S1 | [A rollback succeeded though every sync of the store had failed](a-rollback-succeeded-with-no-sync.md) | new |
| S1 | [A rollback that exits with 5 for a lost manifest does not stand](a-rollback-stops-at-a-lost-manifest.md) | new |
| S1 | [A rollback with no record kept the withdrawn release's files](a-rollback-with-no-record-keeps-the-withdrawn-releases-files.md) | new |
| S1 | [A rotten manifest in `--out` hides the note of copies from `withdraw`](a-rotten-manifest-hides-the-note-of-copies.md) | new |
| S1 | [A rotten note let a withdrawn release into an untouched game](a-rotten-note-lets-a-withdrawn-release-in.md) | new |
| S1 | [A running origin missed a withdrawal behind a link](a-running-origin-missed-a-withdrawal-behind-a-link.md) | new |
| S1 | [A running origin never saw a withdrawal that was put beside its manifest](a-running-origin-never-looked-beside-its-manifest.md) | new |
| S1 | [A running origin passed over a damaged withdrawal in silence](a-running-origin-passed-over-a-damaged-withdrawal.md) | new |
| S1 | [A running player never looked beside a manifest that was a file](a-running-player-never-looked-beside-a-manifest-file.md) | new |
| S1 | [A sealed hotfix deleted the pre-load, and a part of the game](a-sealed-hotfix-deletes-the-pre-load-and-a-part.md) | new |
| S1 | [A sealed release cannot be unlocked after a handover and a revocation](a-sealed-release-cannot-be-unlocked-after-a-handover-and-a-revocation.md) | new |
| S1 | [A sealed release on a private base is published in clear](a-sealed-release-on-a-private-base-is-published-in-clear.md) | new |
| S1 | [A sealed release that was copied over its private base shows that base](a-sealed-release-over-its-base-shows-the-base.md) | new |
| S1 | [A sealed release's `--exclude` leaves out a hotfix's new file](a-sealed-releases-exclude-drops-a-hotfixs-file.md) | new |
| S1 | [A sealed release's `--keep` holds a hotfix back](a-sealed-releases-keep-stops-a-hotfix.md) | new |
| S1 | [A second site's import drops what the former key signed](a-second-sites-import-drops-what-the-former-key-signed.md) | new |
| S1 | [A second withdrawal hides the first on a mirror](a-second-withdrawal-hides-the-first-on-the-mirror.md) | new |
| S1 | [A secret key in an env file is released](a-secret-key-in-an-env-file-is-released.md) | new |
| S1 | [A seeder kept the old CDN's list, and served banned accounts](a-seeder-kept-the-old-cdns-list.md) | new |
| S1 | [A seeder that had missed a move could not tell the origin of a withdrawal](a-withdrawal-came-without-the-origins-address.md) | new |
| S1 | [A seeder that was killed in a repair later overwrote whatever was put at its path](a-killed-seeder-overwrote-a-newer-build.md) | F10, K2 |
| S1 | [A seeder without the live release is healthy](a-seeder-without-the-live-release-is-healthy.md) | new |
| S1 | [A seeder's old totals wiped the launch's figures](a-seeders-old-totals-wiped-the-launchs-figures.md) | new |
| S1 | [A server that restarted while the CDN was down forgot its bans](a-restarted-server-forgot-its-bans.md) | new |
| S1 | [A server that was cut off from the records gave a revoked seeder tickets](a-cut-off-server-gave-a-revoked-seeder-tickets.md) | new |
| S1 | [A server with `--also` served a withdrawn release again, and forgot its culprits](also-forgot-withdrawals-and-culprits.md) | O2 |
| S1 | [A server with a slow clock gave tickets for expired tokens](the-service-went-by-a-wrong-clock.md) | new |
| S1 | [A short outage of the web installs a release that is no longer live](a-web-hiccup-installs-a-release-that-is-no-longer-live.md) | new |
| S1 | [A slow `amend` overwrote a withdrawal's file](a-slow-amendment-overwrote-a-withdrawal.md) | new |
| S1 | [A slow clock believes an expired channel](a-slow-clock-believes-an-expired-channel.md) | B57 |
| S1 | [A slow clock lets a stale channel take a game back](a-stale-channel-rolls-back-a-slow-clock.md) | new |
| S1 | [A slow mirror hid a withdrawal from an update](a-slow-mirror-hid-a-withdrawal.md) | new |
| S1 | [A slow push undoes a hotfix from a runner whose clock is behind](a-slow-push-undoes-a-hotfix-from-a-clock-that-is-behind.md) | new |
| S1 | [A small dropped script that a backup puts back stays](a-small-dropped-script-that-is-put-back-stays.md) | new |
| S1 | [A source at `--listen [::]:PORT` was no longer reached over IPv4](a-source-at-every-ipv6-address-lost-ipv4.md) | new |
| S1 | [A staging server's bans reached production](a-staging-servers-bans-reached-production.md) | new |
| S1 | [A staging site that is no longer followed goes live](a-staging-site-that-is-no-longer-followed-goes-live.md) | new |
| S1 | [A stale channel installs a release that was rolled back](a-stale-channel-installs-a-release-that-was-rolled-back.md) | B68 |
| S1 | [A stale channel of format 1 undoes a rollback](a-format-1-channel-undoes-a-rollback.md) | new |
| S1 | [A stale channel takes a game back to the old game's last hotfix](a-stale-channel-rolls-back-to-a-later-hotfix.md) | new |
| S1 | [A stale channel takes back a game that came by a manifest](a-stale-channel-takes-back-what-a-manifest-installed.md) | new |
| S1 | [A stale channel takes back what another channel has installed](a-stale-channel-undoes-another.md) | new |
| S1 | [A stale manifest takes back a game that has no record](a-lost-record-lets-a-stale-manifest-roll-back.md) | new |
| S1 | [A stopped release leaves a sealed base's bytes readable](a-stopped-release-leaves-a-sealed-base-readable.md) | new |
| S1 | [A thief's `--keep` outlives the revocation](a-thiefs-patterns-outlive-the-revocation.md) | new |
| S1 | [A tool that is promoted by a slip replaces the game](a-promoted-tool-replaces-the-game.md) | new |
| S1 | [A tool that shares an installer with the game deletes it](a-tool-with-a-shared-installer-deletes-the-game.md) | new |
| S1 | [A trial import hides later withdrawals](a-trial-import-hides-later-withdrawals.md) | new |
| S1 | [A umask hid a withdrawal from the web server](a-umask-hid-a-withdrawal.md) | new |
| S1 | [A user's file named `room` in a state folder is destroyed](a-file-named-room-is-destroyed.md) | new |
| S1 | [A volume that dropped out for a moment made an origin overwrite its sound file](an-outage-passed-for-rot.md) | new |
| S1 | [A wiped follower lets a withdrawn release in](a-wiped-follower-lets-a-withdrawn-release-in.md) | B56 |
| S1 | [A withdrawal after the promotion is lost](a-withdrawal-after-the-promotion-is-lost.md) | B55 |
| S1 | [A withdrawal is forgotten after a handover](a-withdrawal-is-forgotten-after-a-handover.md) | new |
| S1 | [A withdrawal misses the site's copy of a release that is listed by URL](a-rollback-after-promoting-by-url-leaves-the-web-saying-yes.md) | new |
| S1 | [A withdrawal on a share that is out of reach is missed](promote-takes-a-withdrawn-release-past-a-dead-share.md) | new |
| S1 | [A withdrawal that cannot be read is written over](an-unreadable-withdrawal-is-written-over.md) | new |
| S1 | [A withdrawal that was made by URL was overwritten by an amendment by path](statements-by-url-and-by-path-did-not-meet.md) | new |
| S1 | [A withdrawal was missed if the manifest's URL redirected, or had a fragment](a-statement-behind-a-redirect-was-missed.md) | new |
| S1 | [A withdrawal whose upload was cut short passed for none](a-withdrawal-that-was-cut-short-passed-for-none.md) | new |
| S1 | [A withdrawal's second copy is ignored on a disk](a-withdrawals-second-copy-is-ignored-on-disk.md) | new |
| S1 | [A withdrawn release was installed again over the version that the player had put back](a-withdrawn-release-undid-a-restored-backup.md) | new |
| S1 | [A withdrawn release was served again once its folder had been moved](a-moved-release-forgot-its-withdrawal.md) | new |
| S1 | [A write that kept a new file's times, just before its move, was called ready](a-write-just-before-a-files-move-was-called-ready.md) | new |
| S1 | [Adding the next release to a server brought a withdrawn one back](the-next-release-brought-a-withdrawn-one-back.md) | new |
| S1 | [After a failed sync, the next `get` said "saved" of data that never reached the disk](get-said-saved-after-a-failed-sync.md) | F2 |
| S1 | [After a failed sync, the next `update` said "saved" of data that never reached the disk](update-trusted-the-cache-after-a-failed-sync.md) | F2 |
| S1 | [After a pause, `update` acted on what it had found before it](update-acted-on-hashes-from-before-a-pause.md) | new |
| S1 | [After a redirect with a password of its own, a kept manifest missed the withdrawal](a-redirects-password-hid-a-withdrawal.md) | new |
| S1 | [After an amendment, a launcher of version 1 could not read the withdrawal](an-amendment-hid-a-withdrawal-from-old-launchers.md) | new |
| S1 | [After an interrupted repair, `get` deleted the player's saved games](get-deleted-saves-after-a-repair.md) | F1, K1, W9 |
| S1 | [After an upgrade, `get` saved a folder with another patch's unfinished files in it](an-upgrade-saved-another-patchs-unfinished-files.md) | new |
| S1 | [After an upgrade, a list that mixed IPv4 and IPv6 origins was dropped or refused](an-upgrade-refused-a-mixed-list-of-origins.md) | new |
| S1 | [An `--exclude` for one release is inherited for ever](a-one-off-exclude-is-inherited-for-ever.md) | new |
| S1 | [An add-on that brings the program along replaces a game of few files](an-add-on-with-the-program-replaces-a-small-game.md) | new |
| S1 | [An add-on that was made with a base deletes the game](an-add-on-with-a-base-deletes-the-game.md) | new |
| S1 | [An added origin's key comes back with the same build](a-leaked-added-origins-key-comes-back-with-the-same-build.md) | new |
| S1 | [An amnesty left the bans that its proofs had caused](an-amnesty-left-the-bans.md) | new |
| S1 | [An amnesty lifts no ban in an imported release](an-amnesty-lifts-no-ban-in-an-imported-release.md) | new |
| S1 | [An amnesty missed one of an origin's nodes](an-amnesty-missed-one-of-an-origins-nodes.md) | new |
| S1 | [An early hash could be older than its stated window](an-early-hash-could-outlast-its-window.md) | new |
| S1 | [An edit that came while a repair was setting the old bytes aside was lost](an-edit-during-a-copy-was-lost.md) | new |
| S1 | [An edit that kept the file's time was overwritten unasked](an-edit-that-kept-the-time-was-lost.md) | K3 |
| S1 | [An editor's release that has a base deletes the game](an-editor-with-a-base-deletes-the-game.md) | new |
| S1 | [An emptied key set left the stolen key valid](an-emptied-key-set-was-ignored.md) | new |
| S1 | [An empty mount point passed for an empty store](an-empty-mount-point-passed-for-a-store.md) | new |
| S1 | [An empty note counts as a vouch](an-empty-note-counts-as-a-vouch.md) | new |
| S1 | [An import forgets an added origin](an-import-forgets-an-added-origin.md) | new |
| S1 | [An install mixes up two channels of one name](an-install-mixes-up-two-channels-of-one-name.md) | new |
| S1 | [An install undoes a rollback that it has seen](an-install-undoes-a-rollback-that-it-has-seen.md) | new |
| S1 | [An old job took a channel back while its live release was withdrawn](an-old-job-takes-a-channel-back-after-a-withdrawal.md) | new |
| S1 | [An old pak that was copied back was called right](an-old-pak-that-is-copied-back-is-called-right.md) | B72 |
| S1 | [An old upload undoes a withdrawal](an-old-upload-undoes-a-withdrawal.md) | B59 |
| S1 | [An older tool that is promoted to the game's channel deletes the game](an-older-tool-on-the-games-channel-deletes-the-game.md) | new |
| S1 | [An open beta's `--keep` holds a hotfix back](a-betas-mark-holds-a-hotfix-back.md) | new |
| S1 | [An open release names a sealed build's files](an-open-release-names-a-sealed-builds-files.md) | B79 |
| S1 | [An origin confirmed a withdrawal before it was on the disk](a-confirmed-withdrawal-was-lost.md) | O7 |
| S1 | [An origin gives private channels to strangers](an-origin-gives-private-channels-to-strangers.md) | new |
| S1 | [An origin hands production the staged release](an-origin-hands-production-the-staged-release.md) | new |
| S1 | [An origin mixes up two channels of one name](an-origin-mixes-up-two-channels-of-one-name.md) | new |
| S1 | [An origin on a full disk banned no forger](an-origin-on-a-full-disk-bans-no-forger.md) | new |
| S1 | [An origin on a full disk forgets a withdrawal, and stays sure](an-origin-on-a-full-disk-forgets-a-withdrawal-and-stays-sure.md) | new |
| S1 | [An origin on a new machine says yes to a withdrawn release](an-origin-with-an-empty-disk-says-yes.md) | B3 |
| S1 | [An origin served on beside a withdrawal that had not been renamed](a-statement-was-found-only-once-renamed.md) | new |
| S1 | [An origin that began to follow a channel forgot its memory of the game](an-origin-that-began-to-follow-forgot-its-memory.md) | new |
| S1 | [An origin that follows no channel let `renew` undo a promotion](an-origin-that-follows-nothing-lets-renew-undo-a-promotion.md) | new |
| S1 | [An origin that starts to follow forgets a withdrawal](an-origin-that-starts-to-follow-forgets-a-withdrawal.md) | new |
| S1 | [An origin that was cut off from the records served a banned account](a-cut-off-origin-served-a-banned-account.md) | new |
| S1 | [An origin that was down does not learn of a withdrawal that only players had](nobody-is-left-to-tell-an-origin.md) | new |
| S1 | [An origin that was once started by hand trusts a restored disk](an-origin-that-was-once-started-by-hand-trusts-a-restored-disk.md) | new |
| S1 | [An origin with an IPv6 address was out of reach once another had a name or an IPv4 address](an-ipv6-origin-beside-others-was-out-of-reach.md) | new |
| S1 | [An origin with an empty state folder served a withdrawn patch, beside seeders that knew](a-new-origin-was-not-told-of-a-withdrawal.md) | new |
| S1 | [An origin's disk and its source both lose a withdrawal](an-origins-disk-and-source-both-lose-a-withdrawal.md) | K4 |
| S1 | [An origin's yes beats a withdrawal on the web](an-origins-yes-beats-a-withdrawal-on-the-web.md) | B58 |
| S1 | [An outage of reads emptied a download](an-outage-of-reads-empties-a-download.md) | B117 |
| S1 | [An unbanned key that forged again was never banned](an-unbanned-key-was-never-banned-again.md) | new |
| S1 | [An unmounted share became records with no bans](an-unmounted-share-became-empty-records.md) | new |
| S1 | [An unreadable note of a withdrawal was ignored](an-unreadable-note-of-a-withdrawal-was-ignored.md) | new |
| S1 | [An update during play could end without installing, fail, or lose a pre-load](an-update-during-play-ended-wrongly.md) | new |
| S1 | [An update installed a withdrawn release beside a seeder that knew](the-last-look-asked-no-seeder.md) | new |
| S1 | [An update that had failed just before its first change later installed a withdrawn release](an-untouched-game-counted-as-begun.md) | new |
| S1 | [An update that had nothing left to fetch installed a withdrawn release](an-update-with-nothing-to-fetch-asked-nobody.md) | new |
| S1 | [An update that went on from its kept manifest missed the withdrawal beside it](a-kept-manifest-forgot-where-it-was-found.md) | new |
| S1 | [An update threw away what `--fetch-only` had fetched to mend rot](an-update-throws-away-what-fetch-only-got-for-rot.md) | new |
| S1 | [An update's last look did not ask the mirrors that it had just heard of](the-last-look-did-not-follow-mirrors.md) | new |
| S1 | [An upgraded seeder served a release that it knew to be withdrawn](an-upgrade-forgot-a-seeders-withdrawal.md) | new |
| S1 | [An upgraded seeder served a withdrawn release that it had under `--also`](an-upgrade-forgot-a-second-releases-withdrawal.md) | new |
| S1 | [Another copy of the key forgets removed mirrors](another-copy-of-the-key-forgets-removed-mirrors.md) | new |
| S1 | [Another game that was made with a base replaces the first](another-game-with-a-base-replaces-the-first.md) | new |
| S1 | [Another spelling of a channel deletes the live release](another-spelling-of-a-channel-deletes-the-live-release.md) | new |
| S1 | [Another studio's game with the same file names replaces the first](another-game-with-the-same-names-replaces-the-first.md) | new |
| S1 | [Another user's file became the output, and another user's folder was stranded by a repair](another-users-partial-became-the-output.md) | new |
| S1 | [Any admission key lets an empty origin say yes](any-admission-key-lets-an-empty-origin-say-yes.md) | new |
| S1 | [Blank `parts` deleted every part, through the library](blank-parts-delete-every-part-through-the-library.md) | new |
| S1 | [Compose kept the old join token and certificate](compose-kept-the-old-join-token.md) | new |
| S1 | [Exit code 14 called a withdrawn release playable](exit-14-calls-a-withdrawn-release-playable.md) | new |
| S1 | [Failed reads cut off a journal of proofs, or let a rotten key replace its spare](read-errors-spoiled-a-state-folder.md) | new |
| S1 | [In Node, a `publisher` that was inherited or a getter was silently no pin](node-dropped-an-inherited-pin.md) | new |
| S1 | [Keys without their manifest drop the kept files and the parts](keys-without-public-silently-drop-keep-and-parts.md) | new |
| S1 | [No command said to tell a mirror that had been removed](a-removed-mirror-was-not-told.md) | new |
| S1 | [On Windows, `get` said "saved" of an output that it had not flushed](windows-said-saved-without-a-flush.md) | W8 |
| S1 | [On Windows, `get` took a newer build with the same round time for rot](windows-took-a-newer-build-for-rot.md) | W7 |
| S1 | [On Windows, `update` flushed no folder](windows-update-flushed-no-folder.md) | W6 |
| S1 | [On Windows, `update` rewrote a pak in place and so changed its hard-linked backup](windows-update-rewrote-a-hard-linked-pak.md) | W2, K19a |
| S1 | [On Windows, `update` skipped the flush of a staged file that a scanner was reading](windows-update-skipped-a-flush.md) | W1 |
| S1 | [On Windows, a folder or a download of another user passed for our own](windows-compared-no-owners.md) | new |
| S1 | [On Windows, a pak was rewritten under a game that had mapped it](windows-update-rewrote-a-mapped-pak.md) | W5 |
| S1 | [On macOS, `update` never noticed a program that had a file open](macos-update-saw-no-running-game.md) | K19b |
| S1 | [One bad read ends a remembered withdrawal](one-bad-read-ends-a-remembered-withdrawal.md) | new |
| S1 | [One dead address in an origin's name hid a withdrawal from an update](a-dead-address-hid-a-withdrawal.md) | new |
| S1 | [One error from a mirror passed for there being no withdrawal](a-mirrors-error-passed-for-no-withdrawal.md) | new |
| S1 | [One failed `stat` made `update` overwrite a mod, and exit with 0](update-took-an-error-for-absence.md) | F4 |
| S1 | [One failed look at a file let `promote --copy` publish a sealed release's private base](a-failed-look-publishes-a-sealed-releases-base.md) | new |
| S1 | [One flipped bit in an origin's state folder undid a withdrawal](rot-undid-a-kept-withdrawal.md) | new |
| S1 | [One game's handover signs for every game](one-games-handover-signs-for-every-game.md) | new |
| S1 | [One hand-signed list kept bans and seeders from the other channels](one-hand-signed-list-stopped-the-others.md) | new |
| S1 | [One mod made a save pass for an old version's file](a-save-at-a-once-shipped-path-is-moved.md) | B65 |
| S1 | [One push from a fast clock let every wrong clock in](a-push-from-a-fast-clock-let-wrong-clocks-in.md) | new |
| S1 | [One read error at a start deleted an origin's only proof](a-read-error-deleted-a-proof.md) | J1 |
| S1 | [Other commands take a rollout's players back](other-commands-take-a-rollouts-players-back.md) | new |
| S1 | [Overlapping jobs undo a hotfix](overlapping-jobs-undo-a-hotfix.md) | new |
| S1 | [Players were counted under the release that they began with](players-were-counted-under-the-release-that-they-began-with.md) | new |
| S1 | [Putting back a staged pak overwrote a file that the player had just put there](putting-back-a-pak-overwrote-a-file.md) | F8 |
| S1 | [Records in the game's public bucket were accepted](public-records-were-accepted.md) | new |
| S1 | [Renewing an old copy of a channel undoes a promotion](a-renewal-of-another-copy-undoes-a-promotion.md) | B75 |
| S1 | [Restored rules undid a ban that a server held](restored-rules-undid-a-ban.md) | new |
| S1 | [Running `withdraw` again, as advised, withdraws the good release](withdraw-run-again-withdraws-the-good-release.md) | new |
| S1 | [Saves stayed behind if a folder was there under both spellings](saves-stay-behind-if-both-spellings-are-there.md) | B77 |
| S1 | [Secret keys could end up in what is published](secret-keys-were-published.md) | O9 |
| S1 | [Servers went on refusing an account after its `unban`](an-unbanned-account-stayed-out.md) | new |
| S1 | [Settings that are a link in the build are not kept](a-kept-link-is-set-aside.md) | new |
| S1 | [Strangers' forged statements hid a withdrawal from players](strangers-hid-a-withdrawal.md) | new |
| S1 | [The dashboard is fine while the origin is on the wrong port](the-dashboard-is-fine-while-the-origin-is-on-the-wrong-port.md) | new |
| S1 | [The dashboard is fine while the origin says no yes](the-dashboard-is-fine-while-the-origin-says-no-yes.md) | new |
| S1 | [The first folder's key withdraws the good release](the-first-folders-key-withdraws-the-good-release.md) | new |
| S1 | [The folder that `release` wrote goes on saying yes](the-folder-that-release-wrote-goes-on-saying-yes.md) | B62 |
| S1 | [The last look did not look beside a manifest that is a file](the-last-look-skipped-a-manifests-file.md) | new |
| S1 | [The parts of a stopped update outlived the withdrawal of its release](a-stopped-updates-parts-outlive-a-withdrawal.md) | new |
| S1 | [The parts of a withdrawn fetch deleted a part of the old game](a-withdrawn-fetchs-parts-delete-the-old-games.md) | new |
| S1 | [The printed uploads replace the live release's statement](the-printed-uploads-replace-the-live-releases-statement.md) | new |
| S1 | [The record of a download vouched for whatever later took its name](a-stale-record-vouched-for-another-file.md) | new |
| S1 | [The rollback of a large update is refused as another game](a-rollback-of-a-large-update-is-refused-as-another-game.md) | new |
| S1 | [The second patch loses a sealed release's patterns](the-second-patch-loses-a-sealed-releases-patterns.md) | new |
| S1 | [The studio's commands take more unreadable files for absent](the-studios-commands-take-unreadable-files-for-absent.md) | new |
| S1 | [Two `amend`s at once both succeeded, and one was lost](two-amendments-at-once-lost-one.md) | new |
| S1 | [Two damaged copies of a note turned into defaults](two-damaged-copies-of-a-note-became-defaults.md) | new |
| S1 | [Two first promotions lose the renewal key](two-first-promotions-lose-the-renewal-key.md) | new |
| S1 | [Two overlapping `publish` or `release` commands overwrote each other's secret keys](overlapping-commands-overwrote-keys.md) | F11 |
| S1 | [Two promotions at once lose a noted copy](two-promotions-at-once-lose-a-noted-copy.md) | new |
| S1 | [Unlock trusts an origin that awaits a vouch](unlock-trusts-an-origin-that-awaits-a-vouch.md) | new |
| S1 | [Unlocking a copy silently unlocks the public folder](unlocking-a-copy-silently-unlocks-the-public-folder.md) | new |
| S1 | [Unlocking one sealed release shows another that is its base](a-sealed-release-shows-its-sealed-base.md) | new |
| S1 | [Vouch misses the withdrawal in the site's copy](vouch-misses-the-withdrawal-in-the-sites-copy.md) | new |
| S1 | [With a link to the key, `withdraw` misses the release's folder](a-linked-key-withdraws-past-its-folder.md) | new |
| S1 | [With no record, a file that changed before it was dropped stays in the game](a-file-that-changed-before-it-was-dropped-stays.md) | new |
| S1 | [With no store, `promote` does not compare a release with the one that it replaces](with-no-store-promote-compares-nothing.md) | new |
| S1 | [With the manifest as a URL, statements overwrote each other and were never read](statements-for-urls-shared-a-file.md) | new |
| S1 | [With the origins down, `amend` and `unlock` read no mirror](with-the-origins-down-no-mirror-was-read.md) | new |
| S1 | [Withdraw succeeds while the uploaded channel says yes](withdraw-succeeds-while-the-uploaded-channel-says-yes.md) | new |
| S1 | [`--fetch-only` missed what a later part needed](fetch-only-misses-what-a-later-part-needs.md) | new |
| S1 | [`--follow` forgets what its state folder knows](follow-forgets-what-its-state-folder-knows.md) | new |
| S1 | [`--force` passes a mistake that was never shown](force-passes-a-mistake-that-was-never-shown.md) | new |
| S1 | [`--handovers-from` erases a handover](handovers-from-erases-a-handover.md) | new |
| S1 | [`--previous-key` is ignored, with exit 0](previous-key-is-ignored-with-exit-0.md) | new |
| S1 | [`--repair` calls a sound large copy damaged](repair-calls-a-sound-large-copy-damaged.md) | new |
| S1 | [`--repair` changed a backup that was a hard link to the patch](a-repair-changed-a-hard-linked-backup.md) | new |
| S1 | [`amend` undid an amendment that only a silent origin held](amend-took-one-origins-word-for-all.md) | new |
| S1 | [`amend` undid an earlier amendment that it had failed to learn of](amend-built-on-a-stale-list.md) | O12 |
| S1 | [`cancel` deleted a finished pre-load, and ended with 0](cancel-deletes-a-finished-pre-load-and-exits-with-0.md) | new |
| S1 | [`get --repair` left a wrong executable bit, or set one through a hard link](a-stale-executable-bit-stayed.md) | new |
| S1 | [`get` and `update` said "saved" of a folder of many files that a FUSE disk had not synced](many-files-were-not-synced-on-fuse.md) | new |
| S1 | [`get` overwrote a file through a link that took a folder's place during the download](get-followed-a-link-that-came-mid-run.md) | new |
| S1 | [`get` said `saved`, and a power cut then took an executable bit](an-executable-bit-was-set-after-the-sync.md) | new |
| S1 | [`get` saved a release that its channel no longer named](get-saves-what-its-channel-no-longer-names.md) | new |
| S1 | [`installed` called a game ready that an update had found to be gone](a-game-that-was-gone-was-called-ready.md) | new |
| S1 | [`installed` said ready after `verify` had found damage](installed-says-ready-after-verify-found-damage.md) | B73 |
| S1 | [`no-cache` kept a player from getting past a cache](no-cache-keeps-a-player-from-getting-past-a-cache.md) | new |
| S1 | [`playable` and `outdated` forgot the disk during an update](a-launchers-state-stood-still-during-an-update.md) | new |
| S1 | [`playable` and `setPlaying` did not follow the real moment of the commit](the-play-button-did-not-follow-the-commit.md) | new |
| S1 | [`promote` deleted a file that a hotfix had brought back](promote-deletes-a-file-that-a-hotfix-brought-back.md) | new |
| S1 | [`promote` makes a release live with a damaged object](promote-keeps-a-damaged-object.md) | B71 |
| S1 | [`promote` makes a withdrawn release live on a site that was lost](promote-trusts-its-own-missing-site.md) | new |
| S1 | [`promote` misses a withdrawal beside another copy of the key](promote-misses-a-withdrawal-beside-another-key.md) | new |
| S1 | [`promote` publishes a private channel's password](promote-publishes-a-private-channels-password.md) | new |
| S1 | [`promote` takes a release from a channel of the retired key](promote-takes-a-channel-of-the-retired-key.md) | new |
| S1 | [`prune` deletes a release that is promoted by its manifest meanwhile](prune-deletes-a-release-that-is-promoted-by-its-manifest.md) | new |
| S1 | [`prune` deletes a running push's base after a revocation](prune-deletes-a-pushs-base-after-a-revocation.md) | new |
| S1 | [`prune` skips the grace after a push from a clock that is behind](prune-skips-the-grace-after-a-clock-that-is-behind.md) | new |
| S1 | [`publish` signed a mix of two versions](publish-signed-a-mix.md) | new |
| S1 | [`push` ships the service's tokens to players](push-ships-the-operators-token.md) | new |
| S1 | [`release` overwrote the payloads of an earlier release](release-overwrote-earlier-payloads.md) | new |
| S1 | [`release` signed a file cut short if it grew meanwhile](release-signed-a-growing-file.md) | F9 |
| S1 | [`release` takes over a key that has rotted](release-signs-with-a-rotten-key.md) | new |
| S1 | [`repair` in a new store undoes later changes of keys](repair-in-a-new-store-undoes-later-changes-of-keys.md) | new |
| S1 | [`repair` misses an origin that the backup does not know](repair-misses-an-origin-that-the-backup-does-not-know.md) | new |
| S1 | [`repair` succeeds though it could not write the ledger](repair-succeeds-though-it-could-not-write-the-ledger.md) | new |
| S1 | [`revoke` overwrites the admission key of another game](revoke-overwrites-the-admission-key-of-another-game.md) | new |
| S1 | [`revoke` signs a thief's release again](revoke-signs-a-thiefs-release-again.md) | new |
| S1 | [`status` believed a stale cache](status-believes-a-stale-cache.md) | new |
| S1 | [`status` called a withdrawn game up to date](status-called-a-withdrawn-game-up-to-date.md) | new |
| S1 | [`status` keeps a handover from an install](status-keeps-a-handover-from-an-install.md) | new |
| S1 | [`status` left an install with no lot out of a rollout](status-left-an-install-with-no-lot-out-of-a-rollout.md) | new |
| S1 | [`unlock` gives out the key of a release whose withdrawal was confirmed](unlock-gives-out-the-key-of-a-confirmed-withdrawal.md) | new |
| S1 | [`unlock` takes an origin's silence for no withdrawal](unlock-gives-out-a-withdrawn-releases-key.md) | B78 |
| S1 | [`update --linger` forgot a withdrawal that it had just been told of](a-lingering-update-forgot-a-withdrawal.md) | new |
| S1 | [`update` believed the times of files that it had hashed before the download](update-believed-times-after-the-download.md) | F12, W3 |
| S1 | [`update` changed a mode through a hard link](a-mode-was-changed-through-a-hard-link.md) | new |
| S1 | [`update` exited with 0 without syncing the files that it had not written](update-did-not-sync-unchanged-files.md) | F3 |
| S1 | [`update` forgot a withdrawal that it had found beside the manifest](update-forgot-a-withdrawal-from-a-file.md) | new |
| S1 | [`update` lost a write that came between its check and its rename](update-lost-a-write-before-its-rename.md) | K4, W4 |
| S1 | [`verify` forgets a withdrawal that the install knows](verify-forgets-a-withdrawal-that-the-install-knows.md) | new |
| S1 | [`verify` trusts a key that was handed over](verify-trusts-a-key-that-was-handed-over.md) | new |
| S1 | [`vouch` and `withdraw` pass over a share that comes back while they run](a-share-that-comes-back-is-passed-over.md) | new |
| S1 | [`vouch` missed a withdrawal that was made with a later release's copy of the key](vouch-misses-a-withdrawal-made-with-the-newest-key.md) | new |
| S1 | [`withdraw --release NAME` withdraws the fix of that name once the bad release is gone](withdraw-takes-the-fix-of-the-same-name.md) | new |
| S1 | [`withdraw` misses a release whose folder does not lie beside the key's](release-keys-leaves-no-way-to-its-out.md) | new |
| S1 | [`withdraw` misses copies that `promote` made](withdraw-misses-copies-that-promote-made.md) | new |
| S1 | [`withdraw` moved another release's withdrawal away](withdraw-moved-another-releases-withdrawal-away.md) | new |
| S1 | [`withdraw` passed over the address that the release lists](withdraw-passed-over-an-origins-listed-address.md) | new |
| S1 | [`withdraw` says that an origin has it which has not](withdraw-says-that-an-origin-has-it-which-has-not.md) | new |
| S1 | [`withdraw` skips a public folder that has no statement](withdraw-skips-an-earlier-formats-public-folder.md) | new |
| S1 | [`withdraw` succeeds though the web folder was not written](withdraw-succeeds-though-the-web-folder-was-not-written.md) | new |
| S1 | [`withdraw` takes a granted key while the store is down](withdraw-takes-a-granted-key-while-the-store-is-down.md) | K16 |
| S1 | [`withdraw` tells no origin in some outages of the store](withdraw-tells-no-origin-in-some-outages-of-the-store.md) | new |
| S1 | [`withdraw` with a key in a folder of its own misses the release's other sites](withdraw-with-the-new-key-misses-copies.md) | new |
| S2 | [1,100 tickets could keep an isolated peer from its only way in](guest-queue-shuts-out.md) | K12 |
| S2 | [A 65th release restarted a server's node for ever](a-65th-release-restarted-the-node.md) | new |
| S2 | [A Rust launcher gets no yes behind a redirect](rust-gets-no-yes-behind-a-redirect.md) | new |
| S2 | [A URL's token showed on the dashboard and in logs](a-urls-token-shows-on-the-dashboard-and-in-logs.md) | new |
| S2 | [A `cancel` after a `stop` said that it had deleted the download](cancel-after-stop-says-deleted.md) | new |
| S2 | [A backup of a release's folder takes the withdrawal in its place](a-backup-folder-takes-the-withdrawal.md) | new |
| S2 | [A bad sector in a shared object is never repaired](a-bad-sector-in-a-shared-object-is-never-repaired.md) | new |
| S2 | [A bad sector or a damaged identity ended every run](rot-needed-a-manual-step.md) | F14 |
| S2 | [A beta under the retired key ended the origins' yes for the live channel](a-retired-keys-beta-stopped-the-live-channel.md) | new |
| S2 | [A call back by UDP undid the turn to TCP](a-call-back-by-udp-undoes-the-turn-to-tcp.md) | new |
| S2 | [A call through an origin's relay ended the player's link by TCP to that origin](a-relayed-call-ended-a-link-by-tcp.md) | new |
| S2 | [A caller aims a player's probes at any IPv6 address](a-caller-aims-probes-at-any-ipv6-address.md) | new |
| S2 | [A caller with no ticket could stop a peer from dialling anyone but origins](stranger-says-full.md) | L4 |
| S2 | [A cancelled fetch takes back the game's choice of parts](a-cancelled-fetch-of-the-same-release-takes-back-parts.md) | new |
| S2 | [A change after 90 quiet days, or a game's first, freed yesterday's polluters](a-change-after-a-quiet-time-freed-recent-polluters.md) | new |
| S2 | [A change of release made a player forget its seeders](a-hotfix-makes-a-player-forget-its-seeders.md) | new |
| S2 | [A channel on an absent share stranded a half updated game](an-absent-share-strands-a-half-updated-game.md) | new |
| S2 | [A check of a beta deleted the live release that had been fetched beside it, and took its parts](a-check-of-a-beta-deletes-a-fetched-step-back.md) | new |
| S2 | [A clock that ran fast was never refused](a-fast-clock-was-never-refused.md) | B4 |
| S2 | [A clock that was wrongly called synchronised outranked all evidence](a-synchronised-clock-was-trusted-too-far.md) | new |
| S2 | [A colluder could keep a witness from every holder, by giving a forwarder the case first](a-planted-case-swallowed-the-true-one.md) | J9 |
| S2 | [A computer whose name changed used up its account's machines](a-renamed-computer-used-up-its-accounts-machines.md) | new |
| S2 | [A copy that could not end kept a following server off the swarm](a-copy-that-cannot-end-keeps-a-follower-off-the-swarm.md) | new |
| S2 | [A crowd at an origin held up its seeders' tag pages](a-crowd-at-an-origin-held-up-its-seeders-pages.md) | new |
| S2 | [A damaged amendment's file stopped `withdraw`](a-damaged-amendment-stopped-a-withdrawal.md) | new |
| S2 | [A damaged statement in a read-only folder stopped a withdrawal](a-damaged-file-in-a-read-only-folder-stopped-a-withdrawal.md) | new |
| S2 | [A damaged ticket kept a game half updated, in the C library](a-damaged-ticket-strands-a-half-updated-game-in-the-library.md) | new |
| S2 | [A dead mount beside the keys stopped the studio](a-dead-mount-beside-the-keys-stops-the-studio.md) | new |
| S2 | [A dead staging share blocked the live channel's rollback](a-dead-staging-share-blocks-the-live-rollback.md) | new |
| S2 | [A deadline covered only the download](a-deadline-covered-only-the-download.md) | new |
| S2 | [A deadline left no time to sync many files](a-deadline-left-no-time-for-syncs.md) | new |
| S2 | [A deadline left no time to sync many folders](a-deadline-left-no-time-to-sync-folders.md) | new |
| S2 | [A download that was deleted freed its polluter](a-deleted-download-frees-its-polluter.md) | new |
| S2 | [A dropped file that the game wrote again was set aside at every check](a-file-that-the-game-writes-is-set-aside-for-ever.md) | new |
| S2 | [A dropped part stayed if the first try failed](a-second-run-keeps-a-dropped-part.md) | new |
| S2 | [A dropped release still decides who fits the port](a-dropped-release-still-decides-who-fits-the-port.md) | new |
| S2 | [A failed fix and a rollback deleted a pre-load](a-failed-fix-and-a-rollback-delete-a-pre-load.md) | new |
| S2 | [A failed listing of the site gave a new channel another renewal key](a-failed-listing-gives-a-channel-another-renewal-key.md) | new |
| S2 | [A failed push that was overtaken lost its base and its patterns](a-failed-push-loses-its-base.md) | new |
| S2 | [A fetch that was cancelled while it checked the game deleted the earlier, finished fetch](an-early-cancel-deletes-a-finished-fetch.md) | new |
| S2 | [A file named `public` beside the publisher's key stopped `withdraw`](a-file-named-public-stopped-a-withdrawal.md) | new |
| S2 | [A finished beta fills a restarted server's disk](a-finished-beta-fills-a-restarted-servers-disk.md) | new |
| S2 | [A finished pre-load asked no origin before `fetched`](a-pre-load-asks-no-origin-before-fetched.md) | new |
| S2 | [A fix cannot be fetched after a rollback](a-fix-after-a-rollback-cannot-be-fetched.md) | new |
| S2 | [A fix of the old game is refused as another game](a-fix-of-the-old-game-is-refused.md) | new |
| S2 | [A fleet kept its service's line full](a-fleet-kept-its-services-line-full.md) | new |
| S2 | [A folder did not finish from a mirror that limits connections](a-folder-passed-a-mirrors-connection-limit.md) | new |
| S2 | [A folder of small files did not finish from a mirror that failed now and then](small-files-did-not-come-from-a-mirror.md) | new |
| S2 | [A folder on another disk, or a link on exFAT, left the game half updated on every run](commit-that-could-never-end.md) | F13 |
| S2 | [A folder that cannot be synced stopped every command](a-folder-that-cannot-be-synced-stopped-every-command.md) | new |
| S2 | [A folder's download that was replaced by a copy was fetched over and over](a-copied-partial-was-fetched-for-ever.md) | new |
| S2 | [A forged source address took over a new link](a-forged-address-took-over-a-link.md) | T3 |
| S2 | [A fork keeps an install from a granted key's release](a-fork-keeps-an-install-from-a-granted-keys-release.md) | new |
| S2 | [A frozen origin outranked a synchronised one](a-frozen-origin-outranks-a-synchronised-one.md) | new |
| S2 | [A full downlink fetched each proof many times](a-full-downlink-fetched-each-proof-many-times.md) | new |
| S2 | [A full or read-only folder kept `withdraw` from telling anybody](a-full-disk-stopped-a-withdrawal.md) | new |
| S2 | [A game that was started while its update was paused was updated all the same](a-game-started-during-a-pause-was-not-seen.md) | new |
| S2 | [A game's first ledger pardoned every culprit](a-first-ledger-pardoned-everyone.md) | new |
| S2 | [A gap in a peer's copy of a log hides the later culprits from its neighbours](a-gap-in-a-log-hides-later-culprits.md) | new |
| S2 | [A generation was refetched while a mirror's copy of it was being written](refetch-during-an-import.md) | J6, L7 |
| S2 | [A go-between whose copy had changed was taken for a liar](a-rotten-go-between-was-taken-for-a-liar.md) | new |
| S2 | [A half fetched hotfix destroyed what a half updated game needed](a-hotfix-destroys-what-a-half-updated-game-needs.md) | new |
| S2 | [A half updated game could not be finished without the server of its manifest](a-rewrite-needed-its-manifests-server.md) | new |
| S2 | [A handover keeps a serial that is used up](a-handover-keeps-a-used-up-serial.md) | new |
| S2 | [A handover stops a granted key's live release](a-handover-stops-a-granted-keys-live-release.md) | new |
| S2 | [A holder's answer came just after a round of inquiries, and cost an interval](a-holders-late-answer-was-ignored.md) | new |
| S2 | [A hostile relay made a player keep memory without limit](a-relay-filled-its-client.md) | T7 |
| S2 | [A hotfix draws a second key for an origin that the beta has added](a-hotfix-gets-a-second-key-for-an-origin.md) | new |
| S2 | [A hotfix overwrote a stopped fetch's evidence](a-hotfix-overwrites-a-stopped-fetchs-evidence.md) | new |
| S2 | [A kept file that may not be read stopped every rewrite in place](an-unreadable-kept-file-stops-a-rewrite.md) | new |
| S2 | [A key that was replaced comes back with a restored site](a-replaced-renewal-key-comes-back.md) | new |
| S2 | [A kill in the repair of a shared object is not resumed](a-kill-in-the-repair-of-a-shared-object-is-not-resumed.md) | new |
| S2 | [A large server that was killed in a repair took its other rot for an edit](unfound-rot-stopped-a-killed-server.md) | new |
| S2 | [A late origin made players drop their deltas](a-late-origin-makes-players-drop-their-delta.md) | new |
| S2 | [A lawful answer from the router aborted a player that maps a port](a-pcp-option-aborted-a-player.md) | A3 |
| S2 | [A lone right clock is refused beside a wrong origin and a crowd that is wrong in another way](a-lone-right-clock-beside-a-wrong-crowd.md) | B34 |
| S2 | [A lost delta stalled an update although the whole build was there](a-lost-delta-stalls-an-update-beside-the-whole-build.md) | new |
| S2 | [A mirror that had lost a delta was asked for it for ever](a-mirror-that-lost-a-delta-is-asked-for-ever.md) | new |
| S2 | [A mirror that was slow on each connection was never given a second](a-slow-mirror-kept-one-connection.md) | new |
| S2 | [A mistyped move that was corrected hid where the origin still was](a-corrected-typo-hid-where-an-origin-still-was.md) | new |
| S2 | [A mistyped origin address was signed, and then nothing could start](a-mistyped-address-was-signed.md) | O4 |
| S2 | [A move by channel skips served releases](a-move-by-channel-skips-served-releases.md) | new |
| S2 | [A moved site refuses players who are behind](a-moved-site-refuses-players-who-are-behind.md) | new |
| S2 | [A neighbour that called itself a seeder aborted whoever dialled it](a-false-seeder-aborted-its-players.md) | T2 |
| S2 | [A new channel took another team's renewal key](a-new-channel-takes-another-teams-renewal-key.md) | new |
| S2 | [A new origin's file held a running origin's key](a-new-origins-file-holds-a-running-origins-key.md) | new |
| S2 | [A new origin's key at a new address locks out the live release](a-new-origin-key-at-a-new-address-locks-out-the-live-release.md) | new |
| S2 | [A new token in the URL stranded a half updated game](a-new-token-strands-a-half-updated-game.md) | new |
| S2 | [A newcomer to an open patch got nothing from a seeder while no origin was in reach](a-newcomer-to-an-open-patch-needs-an-origin.md) | new |
| S2 | [A pak that outgrew the limit on a file left the game unplayable for good](a-pak-that-could-not-grow-was-never-put-back.md) | new |
| S2 | [A pak was rewritten under a game that had it open through another mount](update-missed-a-game-in-a-sandbox.md) | F17 |
| S2 | [A panic in any parser of the relay ended the process](a-parsers-panic-ended-the-process.md) | A7 |
| S2 | [A path through a player that has only a delta carries nothing](a-path-through-a-player-of-a-delta-carries-nothing.md) | new |
| S2 | [A paused player collected no proofs, and let culprits in again once their holders had gone](a-paused-player-collected-no-proofs.md) | new |
| S2 | [A paused server stopped the other servers' tickets and bans](a-paused-server-held-the-records-lock.md) | new |
| S2 | [A paused update said `withdrawn`, and did not end](a-paused-update-outlived-a-withdrawal.md) | new |
| S2 | [A peer ignored the offer of a proof that it had asked for, and then let the culprit back in](an-offered-proof-was-ignored.md) | J10, K7 |
| S2 | [A peer said `suspended`, lost power, and then served that culprit](suspended-was-said-before-the-sync.md) | new |
| S2 | [A peer that woke from a pause answered every call that had piled up](a-thawed-peer-answered-every-stale-call.md) | new |
| S2 | [A peer with eight stranded guests called no further contact](stranded-contacts-beyond-eight-were-never-called.md) | new |
| S2 | [A pending choice of parts counted too long, or too little](a-pending-choice-counts-too-long-or-too-little.md) | new |
| S2 | [A plan that just fitted filled the disk for good](a-plan-that-just-fits-fills-the-disk-for-good.md) | new |
| S2 | [A player never dialled a seeder's new address](a-moved-seeder-was-never-dialled.md) | new |
| S2 | [A player that was linked to an origin never got its later channel](a-linked-player-never-got-the-origins-channel.md) | new |
| S2 | [A player tried only one address of an origin's name, and could wait for ever beside a live origin](only-one-address-of-an-origin-was-tried.md) | new |
| S2 | [A player tries only four seeders of its list](a-player-tries-only-four-seeders-of-its-list.md) | new |
| S2 | [A player whose disk was slower than its line expelled a polluter late](a-slow-disk-delayed-verdicts.md) | new |
| S2 | [A player whose estimate of its downlink had collapsed could stay at a few kB a second](a-downlink-stayed-at-its-floor.md) | new |
| S2 | [A player whose events were not read ignored `stop` and never exited](unread-events-made-a-player-deaf.md) | O5 |
| S2 | [A player whose network passed only some UDP never tried TCP](partial-udp-stranded-a-player.md) | T10, K10 |
| S2 | [A player whose upload budget was spent exited with bad blocks unjudged](a-witness-with-no-budget-left-at-once.md) | new |
| S2 | [A player without UDP cannot use a seeder in a cloud](a-player-without-udp-cannot-use-a-cloud-seeder.md) | new |
| S2 | [A player without UDP never links over a long round trip](tcp-never-links-over-a-long-round-trip.md) | new |
| S2 | [A player's own lookups kept it from a mirror that allows one connection](a-players-own-lookups-kept-it-from-a-mirror.md) | new |
| S2 | [A polluter went free if the player that had its bad block was restarted](a-restart-freed-a-polluter.md) | new |
| S2 | [A polluter went free if the seeder that had its bad block was restarted](a-fetching-seeder-forgot-its-polluter.md) | new |
| S2 | [A power cut during a seeder's repair left it needing `--repair`](a-power-cut-emptied-a-repairs-record.md) | new |
| S2 | [A power cut lost one pak while the next was tried for a mapping](a-power-cut-lost-the-first-of-two-paks.md) | new |
| S2 | [A pre-load deleted a fetched hotfix](a-pre-load-deletes-a-fetched-hotfix.md) | new |
| S2 | [A pre-load left no room to install it](a-pre-load-leaves-no-room-to-install-it.md) | new |
| S2 | [A promotion deleted unchecked blocks before their verdict, or read them all into memory](a-promotion-lost-unchecked-blocks-or-read-them-into-memory.md) | new |
| S2 | [A proof that came late was fetched by every player, from the same busy origin](one-late-proof-was-fetched-by-everyone.md) | new |
| S2 | [A proof that held under only one release got its messengers banned](an-unnamed-ticket-framed-messengers.md) | new |
| S2 | [A proof was asked of everyone but the neighbour that had told of it](a-proof-was-asked-of-all-but-the-informant.md) | B91 |
| S2 | [A public player's refusal kept a caller from a seeder's relay](a-players-refusal-outran-a-seeders-relay.md) | new |
| S2 | [A push started from nothing after each passing error](a-push-started-over-after-each-passing-error.md) | new |
| S2 | [A redirect lost the login for the proxy](a-redirect-lost-the-proxys-login.md) | new |
| S2 | [A refused choice of parts took back the one before it too](a-refused-part-takes-back-an-earlier-choice-too.md) | new |
| S2 | [A refused or cancelled fetch of other parts deleted a finished pre-load](a-refused-or-cancelled-part-deletes-a-finished-pre-load.md) | new |
| S2 | [A refused part blocked every later update](a-refused-part-blocks-every-later-update.md) | new |
| S2 | [A relay noted every pair of clients that had exchanged a datagram](a-relay-noted-every-pair.md) | new |
| S2 | [A release that does not fit blocks the live one](a-release-that-does-not-fit-blocks-the-live-one.md) | new |
| S2 | [A release that renames its program is refused after an event](a-release-that-renames-its-program-is-refused-after-an-event.md) | new |
| S2 | [A release that retires the first origin cannot be installed](a-release-that-retires-an-origin-cannot-be-installed.md) | new |
| S2 | [A release under `--also` ran on a closed port](also-went-deaf.md) | new |
| S2 | [A remembered withdrawal keeps the port](a-remembered-withdrawal-keeps-the-port.md) | new |
| S2 | [A rename may not have worked on a Windows share](a-rename-could-not-work-on-a-windows-share.md) | new |
| S2 | [A repair took the game away and then had no room to copy a whole file](a-whole-copy-took-a-repairs-room.md) | new |
| S2 | [A restarted update never handed over its proof](a-restarted-update-never-hands-over-its-proof.md) | new |
| S2 | [A rewrite in place began on bytes that nobody had read](a-rewrite-begins-on-a-source-that-nobody-read.md) | new |
| S2 | [A rewrite in place began without the room to finish](a-rewrite-began-without-room-to-finish.md) | new |
| S2 | [A rewrite in place of a pak with holes filled the disk](a-pak-with-holes-filled-the-disk.md) | new |
| S2 | [A rollback found a player's allowance spent](a-rollback-found-the-allowance-spent.md) | new |
| S2 | [A rollback goes back to a moved origin's old address](a-rollback-goes-back-to-a-moved-origins-old-address.md) | new |
| S2 | [A rollback with no withdrawal misses those who pre-loaded](a-rollback-misses-those-who-pre-loaded.md) | new |
| S2 | [A rotten origin took so long to mend itself that polluters went unnoticed](rotten-origin-mends-slowly.md) | C5 |
| S2 | [A rotten proof let its culprit in at once](a-rotten-proof-lets-a-culprit-in-at-once.md) | new |
| S2 | [A routine `--fetch-only` of the live game ended a pre-load's new part](a-routine-fetch-forgets-a-pre-loaded-part.md) | new |
| S2 | [A running origin's address got another key](a-running-origins-address-gets-another-key.md) | new |
| S2 | [A running player never looked beside its manifest again](a-running-player-never-looked-beside-its-manifest.md) | new |
| S2 | [A running server read the amendment beside its manifest, and threw it away](a-running-server-ignored-an-amendment-beside-it.md) | new |
| S2 | [A sealed live channel is called fine](a-sealed-live-channel-is-called-fine.md) | new |
| S2 | [A sealed replacement in another channel forgets a pre-load's parts](a-replaced-pre-load-in-the-live-channel-loses-its-parts.md) | new |
| S2 | [A second move destroyed a game's identity](a-second-move-destroys-a-games-identity.md) | new |
| S2 | [A second site locks players out of the first](a-second-site-locks-players-out-of-the-first.md) | new |
| S2 | [A second update got in beside a lingering one](a-second-update-got-in-beside-a-lingering-one.md) | new |
| S2 | [A seeder diverts a player's calls at the origin](a-seeder-diverts-a-players-calls-at-the-origin.md) | new |
| S2 | [A seeder that was started as `withdraw` advised did not tell a moved origin](a-seeder-that-was-started-as-advised-missed-a-moved-origin.md) | new |
| S2 | [A seeder whose file has holes ended over rot on a full disk](a-source-with-holes-ended-on-a-full-disk.md) | new |
| S2 | [A server would not start without a withdrawn release's payloads](a-withdrawn-release-needed-its-payloads.md) | new |
| S2 | [A short id could shut out an honest peer](a-short-id-could-shut-out-an-honest-peer.md) | B86 |
| S2 | [A short unmount made a saved folder seem changed](a-short-unmount-makes-a-saved-folder-changed.md) | new |
| S2 | [A site that is made again after a handover shuts out every launcher](a-rebuilt-site-drops-the-handover.md) | new |
| S2 | [A site that is made again forgets the renewal key that it had](a-site-that-is-made-again-forgets-its-renewal-key.md) | new |
| S2 | [A site that is made again gets a lower serial than it had](a-rebuilt-site-falls-behind-its-own-serial.md) | new |
| S2 | [A slow clock renews a channel into the past](a-slow-clock-renews-a-channel-into-the-past.md) | new |
| S2 | [A slow uplink kept its router's queue full, so evidence took seconds to cross it](a-slow-uplink-never-saw-its-queue.md) | H3 |
| S2 | [A socket that was once full ended the signals for good](a-full-socket-ended-the-signals.md) | T5 |
| S2 | [A source that mended scattered rot was banned by all its neighbours](rot-got-a-source-banned.md) | new |
| S2 | [A start with the clock ahead let a suspended culprit in for good](a-fast-clock-let-a-culprit-in-for-good.md) | new |
| S2 | [A stranger could have any peer probe addresses of its choice](a-stranger-had-us-probe.md) | T9 |
| S2 | [A stranger that finished handshakes and vanished took all of a slow source's uplink](callers-that-vanished-stopped-a-slow-source.md) | new |
| S2 | [A stranger that never finished its handshakes could still stop a slow origin from serving](unfinished-handshakes-stopped-a-slow-source.md) | new |
| S2 | [A stranger's WebSocket pings filled a source](pings-filled-a-relay.md) | A1 |
| S2 | [A stranger's closed connections were kept for a minute, and not counted](closed-connections-were-kept.md) | T8 |
| S2 | [A stranger's pings could fill a slow source's uplink with acknowledgements](pings-can-starve-a-slow-source.md) | new |
| S2 | [A stranger's statements of empty strings filled an origin's memory](empty-strings-filled-an-origin.md) | new |
| S2 | [A stranger's unfinished messages filled a source](unfinished-messages-filled-a-relay.md) | A2 |
| S2 | [A stuck beta keeps a hotfix off an empty disk](a-stuck-beta-keeps-a-hotfix-off-an-empty-disk.md) | new |
| S2 | [A suspect with no hops left could be sent again without end](a-suspect-with-no-hops-was-free.md) | J8 |
| S2 | [A suspension was forgotten if the disk was full from the first start](a-suspension-is-forgotten-if-the-disk-was-full.md) | B106 |
| S2 | [A swap that root left locked the store's owner out](a-swap-that-root-left-locked-the-studio-out.md) | new |
| S2 | [A volume that is unmounted is taken for a wrong copy](a-volume-that-is-unmounted-is-taken-for-a-wrong-copy.md) | new |
| S2 | [A way back that failed kept players on the withdrawn release](a-way-back-that-failed-stranded-its-players.md) | new |
| S2 | [A wiped store forgets the state folder's withdrawals](a-wiped-store-forgets-the-state-folders-withdrawals.md) | new |
| S2 | [A withdrawal erased the amended addresses](a-withdrawal-erased-the-addresses.md) | O6 |
| S2 | [A withdrawal on the web took the addresses of moved and added origins with it](a-withdrawal-on-the-web-lost-the-addresses.md) | new |
| S2 | [A withdrawn beta kept servers from serving after a revocation](a-withdrawn-beta-kept-the-port.md) | new |
| S2 | [A withdrawn hotfix stranded a half updated game](a-withdrawn-hotfix-strands-a-half-updated-game.md) | new |
| S2 | [A witness threw away every accusation but the last 32](a-witness-dropped-accusations.md) | J2 |
| S2 | [A witness waited two intervals for an origin that could not answer](a-witness-waited-for-a-deaf-origin.md) | new |
| S2 | [A wrong origin refused a whole swarm that reached it through one peer](a-swarm-behind-one-neighbour-of-a-wrong-origin.md) | new |
| S2 | [A wrong origin that only one peer could reach refused the swarm behind it, though it had evidence of its error](a-frozen-origin-with-one-neighbour.md) | new |
| S2 | [After `amend`, a server with `--also` could not start](also-could-not-restart-after-amend.md) | O3 |
| S2 | [After a handover, `renew` refuses the latest channel](a-handover-stops-renew-for-good.md) | new |
| S2 | [After a kill on a short disk, part of a pre-load was fetched again](a-kill-on-a-short-disk-loses-part-of-a-pre-load.md) | new |
| S2 | [After a long pause, an origin on a slow line gets no link for two intervals](a-thawed-origin-is-slow-to-get-links.md) | new |
| S2 | [After a pause a rewrite in place began unchecked, and with its stage gone could never end](a-rewrite-began-on-what-was-seen-before-a-pause.md) | new |
| S2 | [After a release with all new keys, a seeder never serves the live one](all-new-keys-leave-the-leaked-release-served.md) | new |
| S2 | [After a rollback, a chosen part's name ended updates with 2](a-rollback-makes-a-parts-name-a-usage-error.md) | new |
| S2 | [After a run with read errors, a half updated game could not be finished while its URL was down](read-errors-left-a-mixed-game-without-its-manifest.md) | new |
| S2 | [After one stall, a busy origin never again made a tag page in time](origin-never-catches-up-with-tags.md) | L1 |
| S2 | [After the studio's folder has moved, `withdraw` leaves its site unwritten](a-moved-studio-withdraws-past-its-site.md) | new |
| S2 | [An abstaining origin stranded a slow clock](an-abstaining-origin-stranded-a-slow-clock.md) | new |
| S2 | [An added origin cannot serve an imported release](an-added-origin-cannot-serve-an-imported-release.md) | new |
| S2 | [An added origin gets another key for each channel](an-added-origin-gets-another-key-for-each-channel.md) | new |
| S2 | [An added origin never starts after one failure](an-added-origin-never-starts-after-one-failure.md) | new |
| S2 | [An archive that was unreadable at the start was never read again](an-archive-that-was-unreadable-stays-partial.md) | new |
| S2 | [An earlier program's install cannot leave a large beta](an-earlier-programs-install-cannot-leave-a-large-beta.md) | new |
| S2 | [An earlier program's journal of proofs was cut off](an-earlier-programs-journal-of-proofs-was-cut-off.md) | new |
| S2 | [An earlier statement that could not be read stopped `withdraw`](an-unreadable-statement-stopped-a-withdrawal.md) | new |
| S2 | [An empty file on a mirror stopped an update whose neighbour was behind a NAT](a-mirror-stopped-an-update-behind-a-nat.md) | new |
| S2 | [An empty file on a mirror stops a later run of an update whose neighbour is behind a NAT](a-mirror-stops-a-later-run-behind-a-nat.md) | new |
| S2 | [An import revives a replaced renewal key](an-import-revives-a-replaced-renewal-key.md) | new |
| S2 | [An older C launcher's limits were dropped unseen](an-old-launchers-limits-are-silently-dropped.md) | new |
| S2 | [An origin disputes a promotion with itself](an-origin-disputes-a-promotion-with-itself.md) | new |
| S2 | [An origin lost a player's question](an-origin-loses-a-players-question.md) | new |
| S2 | [An origin or a seeder that found rot while its disk was full ended, and could not start again](source-that-found-rot-on-a-full-disk-ended.md) | new |
| S2 | [An origin served a culprit from another of the game's nodes](a-culprit-was-served-by-an-origins-other-node.md) | new |
| S2 | [An origin that is paused twice refuses lone right players, though it has been outvoted](an-origin-paused-twice-refuses-lone-right-players.md) | new |
| S2 | [An origin that starts to follow forgets its culprits](an-origin-that-starts-to-follow-forgets-its-culprits.md) | new |
| S2 | [An origin that went back from `--follow` forgot a withdrawal](going-back-from-follow-forgets-a-withdrawal.md) | new |
| S2 | [An origin whose clock drifted refused lone right players, though it had been outvoted](a-drifting-origin-refused-lone-right-players.md) | new |
| S2 | [An origin with `--also` went back to the port of a withdrawn release](also-listened-on-a-withdrawn-releases-port.md) | new |
| S2 | [An origin with no release to serve opens no port](an-origin-with-no-release-opens-no-port.md) | new |
| S2 | [An origin's full disk stopped updates from the mirror](an-origins-full-disk-stops-updates-from-the-mirror.md) | new |
| S2 | [An origin's small clock error came out of its players' allowance](two-small-clock-errors.md) | J12, C7, B39 |
| S2 | [An unlock by the manifest is lost with the origin's disk](an-unlock-by-the-manifest-is-lost-with-the-origins-disk.md) | B109 |
| S2 | [An unreadable note of a redirect hid a withdrawal](an-unreadable-note-of-a-redirect-hides-a-withdrawal.md) | new |
| S2 | [An unsigned manifest or statement made a pinned player take 1.6 GB](unsigned-bytes-filled-memory.md) | O8 |
| S2 | [An untouched game stayed half updated while the player was offline](an-untouched-game-stays-half-updated-offline.md) | new |
| S2 | [An update left with the only proof against a polluter](an-update-leaves-with-the-only-proof.md) | new |
| S2 | [An update left without judging a bad block](an-update-leaves-without-judging-a-bad-block.md) | B96 |
| S2 | [An update that only added files stayed half updated while the player was offline](an-update-that-only-adds-stays-half-updated-offline.md) | new |
| S2 | [An update that waited behind a stale CDN asked nobody else](a-wait-behind-a-stale-cdn-asked-nobody-else.md) | new |
| S2 | [An update took its yes, and left with the only proof](an-update-takes-its-yes-and-leaves-with-the-only-proof.md) | new |
| S2 | [An upgraded player misses its own channel's rollback](an-upgraded-player-misses-its-own-channels-rollback.md) | new |
| S2 | [An upgraded seeder did not go on with a repair](an-upgrade-ended-a-killed-repair.md) | new |
| S2 | [Another account's files left a game half updated, or stopped every update](another-accounts-files-are-met-only-in-the-commit.md) | new |
| S2 | [Any device in the home could hang a player that maps a port](a-device-hung-a-player.md) | A5 |
| S2 | [Any device in the home could make a player that maps a port take all memory](a-device-filled-a-player.md) | A4 |
| S2 | [Asking again and again for a short log filled a source's control lane](repeated-requests-for-a-log.md) | K13 |
| S2 | [Audits were charged for the loop's naps](audits-were-charged-for-the-loops-naps.md) | new |
| S2 | [Beside a following origin, a lost delta stalled an update for ever](beside-a-following-origin-a-lost-delta-stalls-for-ever.md) | new |
| S2 | [Beside three origins that could not hear it, a witness asked no seeder](a-third-origin-kept-audits-from-the-seeders.md) | new |
| S2 | [Blocks that took over five seconds each were all thrown away, and slower senders were banned](slow-blocks-thrown-away.md) | L5 |
| S2 | [Callers could push out the honest holder before its turn, again and again](callers-push-out-a-waiting-holder.md) | new |
| S2 | [Cancelling a hotfix during play deleted a finished pre-load](a-cancelled-hotfix-took-a-pre-load-with-it.md) | new |
| S2 | [Cancelling a pre-load took back a part of the live game](cancelling-a-pre-load-takes-back-the-live-games-parts.md) | new |
| S2 | [Cancelling a pre-load while its channel loaded took back a part of the live game](a-fetch-cancelled-early-takes-back-a-part.md) | new |
| S2 | [Channels that are begun anew end an origin's yes](channels-begun-anew-end-an-origins-yes.md) | new |
| S2 | [Dials to dead addresses filled a slow uplink](dead-dials-filled-a-slow-uplink.md) | new |
| S2 | [Earlier dials held up the search for a route](calm-dials-held-up-the-search-for-a-route.md) | B90 |
| S2 | [Eight colluders can hold the places for calls to stranded peers](colluders-hold-the-places-for-the-stranded.md) | new |
| S2 | [Four obstacles were met only in the middle of a commit](four-obstacles-stopped-a-commit-halfway.md) | new |
| S2 | [Hostile children could keep tag pages from a seeder's other children](children-keep-pages-from-each-other.md) | K6 |
| S2 | [Importing a staging site takes production down](importing-a-staging-site-takes-production-down.md) | new |
| S2 | [In Node, an option of the wrong type could crash the launcher or name another file](node-passed-anything-as-a-string.md) | new |
| S2 | [Large clusters, or too few inodes, stopped a commit halfway](large-clusters-and-few-inodes-stopped-a-commit.md) | new |
| S2 | [Liars could push an isolated peer out of its place as soon as it had got one](a-guest-was-pushed-out-at-once.md) | new |
| S2 | [Links of dropped releases fill an origin for good](links-of-dropped-releases-fill-an-origin-for-good.md) | new |
| S2 | [Lying seeders used up a witness's audits](lying-seeders-used-up-the-audits.md) | new |
| S2 | [Moving a dead origin leaves the earlier releases behind](moving-a-dead-origin-leaves-the-earlier-releases-behind.md) | new |
| S2 | [Neighbours that invented culprits could take a source past its stated memory](invented-names-filled-a-source.md) | new |
| S2 | [Neighbours that made a downlink seem full could sit on its requests for ever](false-full-downlink-stops-timeouts.md) | new |
| S2 | [Neighbours that passed for slow could have the only honest holder banned before each of its blocks](sitters-got-a-slow-holder-banned.md) | new |
| S2 | [Neighbours that passed for slow could hold all the room for requests for nine minutes](sitters-passed-for-slow.md) | new |
| S2 | [Of two servers on one copy, one ends when the other repairs it](two-servers-cannot-share-a-copy.md) | new |
| S2 | [Old and new programs linked as one version, and then cut each other off](old-and-new-peers-cut-each-other-off.md) | new |
| S2 | [On Windows, a kept file that the running game held stopped `--fetch-only`, `status` and `verify`](a-held-kept-file-stops-a-fetch-on-windows.md) | new |
| S2 | [On Windows, a shell in a dropped folder left the game half updated, and a briefly held file ended the run](windows-held-folder-stopped-the-commit.md) | W12 |
| S2 | [On Windows, one read-only file left every `update` half done](windows-read-only-file-stopped-the-commit.md) | W10 |
| S2 | [On a disk without modes, every `get --repair` took a sound folder away](a-repair-of-modes-took-a-sound-folder-away.md) | new |
| S2 | [On a full disk, the news of one culprit ended origins, seeders and players that had saved](a-full-disk-ended-a-peer.md) | J7, H8 |
| S2 | [On exFAT through FUSE, `update` missed a game that had a file open in another case](a-game-that-spelled-a-name-otherwise-was-not-seen.md) | new |
| S2 | [One bad block stopped a peer for as long as its state disk stalled](a-stalled-state-disk-stopped-the-loop.md) | new |
| S2 | [One caller made a player forget its seeder's address](a-neighbour-erased-the-only-address.md) | new |
| S2 | [One caller that kept hanging up could stop a slow origin or seeder from serving](a-redialler-stopped-a-slow-source.md) | new |
| S2 | [One dead time server of two stranded wrong clocks](one-dead-time-server-stranded-wrong-clocks.md) | new |
| S2 | [One failed `open` spoiled a rewrite in place, which then needed the network](one-error-spoiled-a-rewrite.md) | F15 |
| S2 | [One failed bind ended UDP for good](a-failed-bind-ended-udp.md) | T4 |
| S2 | [One failed sync made a seeder call its own file the wrong one](a-failed-sync-of-a-claim-ended-a-source.md) | new |
| S2 | [One key passes the relay's limit many times over](one-key-passes-the-relays-limit-many-times-over.md) | new |
| S2 | [One line of HTTP from a stranger aborted any origin or seeder](one-request-aborted-a-source.md) | T1 |
| S2 | [One neighbour could make players fetch every proof, ahead of those that they owed](one-request-fetched-every-proof.md) | J5 |
| S2 | [One neighbour's audits could make a player ban an honest holder](audits-got-a-holder-banned.md) | new |
| S2 | [One origin whose clock went wrong got right clocks refused](one-wrong-origin-refuses-right-clocks.md) | H4, C7, B41, B105 |
| S2 | [One read-only file made `get` fail, and after rot the game's folder stayed away](a-read-only-file-stopped-get.md) | W11 |
| S2 | [One release's repair ends another](one-releases-repair-ends-another.md) | new |
| S2 | [One release's repair looks like an edit to another](one-releases-repair-looks-like-an-edit-to-another.md) | new |
| S2 | [One silent connection held a push for ten minutes](a-silent-connection-held-a-push.md) | new |
| S2 | [One ticket that called again and again filled a source's queue of mixes without limit](calling-again-queues-mixes.md) | L3 |
| S2 | [One unreadable file in a state folder stopped every start](a-bad-sector-in-a-state-folder-stopped-every-start.md) | new |
| S2 | [One wrong order number ended `ban` and `unban` for good](one-wrong-order-number-ended-all-bans.md) | new |
| S2 | [Only a run for the same release found out that an update had changed nothing](only-the-same-release-took-a-record-back.md) | new |
| S2 | [Players dropped every block of an unsure origin](players-dropped-an-unsure-sources-blocks.md) | new |
| S2 | [Players on a site whose border dropped only QUIC never tried a seeder by TCP](a-site-that-drops-quic-never-tried-a-seeder.md) | new |
| S2 | [Players that lose every region's seeders hear of a polluter late](players-that-lose-every-region-hear-of-a-polluter-late.md) | new |
| S2 | [Players who could reach each other by UDP, but not the origin, never tried TCP](one-udp-link-kept-a-player-from-tcp.md) | new |
| S2 | [Playing during the download made a rewrite in place depend on the network](playing-during-the-download-stranded-a-rewrite.md) | new |
| S2 | [Pre-loaded parts that lacked room blocked the live game](a-pre-loaded-part-that-does-not-fit-blocks-the-live-game.md) | new |
| S2 | [Repairing a shared object ends the other release](repairing-a-shared-object-ends-the-other-release.md) | new |
| S2 | [Right clocks were refused for good beside a wrong origin and a crowd that was wrong in another way](a-third-time-was-refused.md) | new |
| S2 | [Rot at a lingering player stranded everyone behind it for good](rot-at-a-lingering-player.md) | K11 |
| S2 | [Rot in a base keeps the hotfix's server from starting](rot-in-a-base-keeps-the-hotfixs-server-from-starting.md) | new |
| S2 | [Rot in a large folder freezes an origin](rot-in-a-large-folder-freezes-an-origin.md) | new |
| S2 | [Rot in a linked object ends its server](rot-in-a-linked-object-ends-its-server.md) | new |
| S2 | [Rot in a running origin's kept statement ended its yes until a restart](rot-in-a-kept-statement-ends-an-origins-yes.md) | new |
| S2 | [Saves stayed under another release's spelling](saves-stay-under-another-releases-spelling.md) | new |
| S2 | [Silent name servers use up a player's open files](silent-name-servers-use-up-a-players-open-files.md) | new |
| S2 | [Some stress launches expelled late, for causes that had not been traced](some-stress-launches-expel-late.md) | new |
| S2 | [Staging a release stops the live channel](staging-stops-the-live-channel.md) | new |
| S2 | [Strangers who read slowly filled a source's memory through its relay](slow-readers-filled-a-relay.md) | T6 |
| S2 | [Strangers' forged statements kept an origin from serving](forged-statements-stopped-an-origin.md) | new |
| S2 | [Strangers' forged statements made a seeder expel polluters late](strangers-delayed-a-seeders-expulsions.md) | new |
| S2 | [Terminating a Node worker aborted the whole launcher](terminating-a-worker-aborts-the-node-launcher.md) | new |
| S2 | [The library said `DOWNLOADING` of a game that was being rewritten](the-library-says-downloading-while-it-rewrites.md) | new |
| S2 | [The mends for backups and lost sites broke plain uses](the-mends-for-backups-and-lost-sites-broke-plain-uses.md) | new |
| S2 | [The only way out for stranded players filled its line with blocks](a-new-bridge-filled-its-line-with-blocks.md) | new |
| S2 | [The pin remembered a release that was never installed](a-pin-kept-a-release-that-was-taken-back.md) | new |
| S2 | [The room for handshakes made expulsions late among slow players](room-for-handshakes-slows-a-slow-witness.md) | B92 |
| S2 | [The same parts in another order counted as a new choice, and ended a pre-load's](parts-in-another-order-count-as-a-new-choice.md) | new |
| S2 | [Three hotfixes let a beta's culprit back in](three-hotfixes-let-a-betas-culprit-back-in.md) | new |
| S2 | [Throttled UDP keeps a player from TCP](throttled-udp-keeps-a-player-from-tcp.md) | new |
| S2 | [Two copies of one game closed each other's links, and crawled](copies-of-a-game-closed-each-others-links.md) | new |
| S2 | [Two failed reads in a row spoiled a rewrite in place](a-passing-read-error-spoiled-a-rewrite.md) | new |
| S2 | [Two linked seeders did not link for a new release](linked-seeders-do-not-link-for-a-new-release.md) | new |
| S2 | [Two neighbours could keep a player from its last blocks for ever](colluders-hold-the-last-blocks.md) | L2 |
| S2 | [Two origins with the same wrong clock got every right clock refused](origins-share-a-wrong-time.md) | C1, K5, H1 |
| S2 | [Two parents could keep every key from a player](parents-kept-keys-back.md) | J4 |
| S2 | [Two sites that a job stages at one path stop `renew`](two-sites-at-one-path-stop-renew.md) | new |
| S2 | [Under `--down-mbit`, one failed request threw a generation away, and a download from a mirror might never finish](one-failed-slice-threw-a-generation-away.md) | new |
| S2 | [Under a limit, a mirror whose links expired into a page gave nothing](an-expired-link-gave-a-page.md) | new |
| S2 | [What blocked a new spelling was met only in the commit, and left the game half updated](a-new-spelling-strands-a-half-updated-game.md) | new |
| S2 | [What was staged for one release kept the next from fitting, for good](stale-stage-filled-the-disk.md) | F16 |
| S2 | [While no origin could be reached, a polluter beside a seeder stayed for up to 21 key intervals](no-deadline-without-keys.md) | C2, K9, H2 |
| S2 | [Whoever had many tickets could fill a holder's memory with suspects](suspects-filled-a-holder.md) | new |
| S2 | [With every release withdrawn, an origin went back to its old port](all-withdrawn-went-back-to-the-old-port.md) | new |
| S2 | [With little room, an update of many files was silent and deaf for minutes](many-paks-were-taken-in-silence.md) | new |
| S2 | [With no keys, two polluters could keep a failed generation to themselves for ever](polluters-take-turns-at-a-refetch.md) | J3, L6 |
| S2 | [With no ticket, a half updated game was not finished](no-ticket-strands-a-half-updated-game.md) | new |
| S2 | [`--correct-clock` does not get past a channel](correct-clock-does-not-get-past-a-channel.md) | new |
| S2 | [`--fetch-only` with nothing to fetch asked no origin](fetch-only-asks-no-origin-behind-a-stale-cache.md) | new |
| S2 | [`--keep-current` exited at a rollback while the CDN lagged](keep-current-exited-at-a-rollback-while-the-cdn-lagged.md) | new |
| S2 | [`cancel` said that it had deleted a pre-load that it kept](cancel-says-deleted-and-keeps-the-pre-load.md) | new |
| S2 | [`get --repair` took a game apart for a patch that was withdrawn](a-repair-took-a-game-apart-for-a-withdrawn-patch.md) | new |
| S2 | [`get` called a release saved in an old game's folder](get-calls-a-release-saved-in-an-old-game.md) | new |
| S2 | [`get` could not lock its output on NFS](get-could-not-lock-its-output-on-nfs.md) | new |
| S2 | [`get` took the player's link for rot, and deleted it](get-took-a-link-for-rot.md) | F18 |
| S2 | [`installed` ignored damage that `verify` had found](installed-ignores-damage-that-verify-found.md) | new |
| S2 | [`promote --copy` from a restored site drops an origin's move](promote-copies-a-release-without-its-move.md) | new |
| S2 | [`promote` does not say that an origin needs another key](promote-does-not-name-an-origin-with-another-key.md) | new |
| S2 | [`promote` makes a release live that a running origin knows to be withdrawn](promote-asks-no-origin-about-a-withdrawal.md) | new |
| S2 | [`promote` takes its release from an old copy of another channel](promote-takes-an-old-copy-of-its-source.md) | new |
| S2 | [`release` gives a new origin the key of one that was retired](release-revives-a-retired-origins-key.md) | new |
| S2 | [`release`'s advice revived a replaced origin key](releases-advice-revived-a-replaced-origin-key.md) | new |
| S2 | [`renew` passes over a later channel of the first format on a mirror](renew-passes-over-a-later-channel-of-the-first-format.md) | new |
| S2 | [`repair` does not mend a wrong URL](a-wrong-url-is-not-mended-by-repair.md) | new |
| S2 | [`revoke` skips a lost manifest, and other servers stop serving](revoke-skips-a-lost-manifest-and-other-servers-stop-serving.md) | new |
| S2 | [`status` offers a release that `update` refuses](status-offers-a-release-that-update-refuses.md) | new |
| S2 | [`unlock` succeeds though the web folder was not written](unlock-succeeds-though-the-web-folder-was-not-written.md) | new |
| S2 | [`withdraw` did not call an origin that had not moved yet](withdraw-missed-an-origin-that-had-not-moved-yet.md) | new |
| S2 | [`withdraw` missed a site beside other copies of the key](withdraw-missed-a-site-beside-other-copies-of-the-key.md) | new |
| S3 | [A 409 was taken for a lost swap](a-409-was-taken-for-a-lost-swap.md) | new |
| S3 | [A Node worker that was terminated left its job running](a-terminated-worker-kept-its-job.md) | new |
| S3 | [A SOCKS5 login failed where none was needed](a-socks5-login-fails-where-none-is-needed.md) | new |
| S3 | [A VPN that came on silenced a player's neighbours for 15 s](a-vpn-silenced-a-players-neighbours.md) | new |
| S3 | [A backup of the rules restored bans that could not be lifted](restored-bans-could-not-be-lifted.md) | new |
| S3 | [A backup that hangs or cannot be read keeps an origin from starting](a-dead-backup-keeps-an-origin-from-starting.md) | new |
| S3 | [A backup's note keeps `withdraw` waiting for a site that is gone](a-backups-note-waits-for-a-site-that-is-gone.md) | new |
| S3 | [A ban that waited for the records stopped all tickets](a-waiting-ban-stopped-all-tickets.md) | new |
| S3 | [A bucket told caches to keep manifests for a year](a-bucket-stored-manifests-as-immutable.md) | new |
| S3 | [A cancel freed nothing on a full disk](cancel-frees-nothing-on-a-full-disk.md) | new |
| S3 | [A cancel while the manifest was still being fetched deleted nothing](cancel-during-the-manifests-fetch.md) | new |
| S3 | [A cancelled fetch of a fix deleted the earlier fetch](a-cancelled-fetch-of-a-fix-deletes-the-earlier-fetch.md) | new |
| S3 | [A certificate that no player accepted replaced the good one](a-bad-certificate-replaced-a-good-one.md) | new |
| S3 | [A changed setting spoiled a pre-load](a-changed-setting-spoils-a-pre-load.md) | new |
| S3 | [A channel behind links with a token in the path installed nothing](a-channel-behind-opaque-links-installs-nothing.md) | new |
| S3 | [A channel behind signed links installed nothing](a-channel-behind-signed-links-installs-nothing.md) | new |
| S3 | [A channel cannot be a base](a-channel-cannot-be-a-base.md) | new |
| S3 | [A channel that was never read stops all deleting](a-channel-that-was-never-read-stops-all-deleting.md) | new |
| S3 | [A channel's ticket that had been kept was not tried for the next release](a-kept-channel-ticket-was-not-tried-for-the-next-release.md) | new |
| S3 | [A check of the live game deleted a download that had become staged files](a-check-deletes-a-drained-download.md) | new |
| S3 | [A check of the live game deleted an early download](a-check-of-the-live-game-deletes-an-early-download.md) | new |
| S3 | [A closed folder above the studio's stopped `renew`](a-closed-parent-folder-stops-renew.md) | new |
| S3 | [A connection that drained with no reason given would have aborted the peer](a-drained-connection-might-abort.md) | new |
| S3 | [A copy beside its peer doubled the limit, and outlasted a withdrawal](a-copy-beside-its-peer-heeds-no-limit-or-withdrawal.md) | new |
| S3 | [A culprit that had been let in again got two more intervals when it injected again](a-culprit-let-in-again-was-convicted-late.md) | J14 |
| S3 | [A damaged copy of a channel is not mended](a-damaged-copy-of-a-channel-is-not-mended.md) | new |
| S3 | [A day-one patch gives every player a sealed release's new part](a-day-one-patch-loses-a-sealed-releases-part.md) | new |
| S3 | [A deadline that had been met sent every later hotfix to the CDN](a-deadline-that-was-met-sent-later-hotfixes-to-the-cdn.md) | new |
| S3 | [A dial that failed on a lossy path sent hundreds of full packets](a-failed-dial-sent-a-storm.md) | H6 |
| S3 | [A disk that is slower at the commit than at the plan makes an update miss its deadline](a-disk-that-slows-down-misses-the-deadline.md) | B118 |
| S3 | [A download by TCP passed `--up-mbit` with its acknowledgements](a-download-by-tcp-passed-the-limit.md) | new |
| S3 | [A download of which nothing can be read is not fetched again](a-wholly-unreadable-download-is-not-fetched-again.md) | new |
| S3 | [A download with a relative path failed when its launcher changed directory](a-job-followed-its-launchers-directory.md) | new |
| S3 | [A false seeder could leave a peer with any number of connections to relays](a-false-seeder-left-connections-behind.md) | new |
| S3 | [A fault test needed the MAC to win a race](a-fault-test-needed-the-mac-to-win-a-race.md) | new |
| S3 | [A fetch counted on a kept file that the release renames](a-fetch-counts-on-a-kept-file-that-is-renamed.md) | new |
| S3 | [A fetch counted on staged files that a later run could delete](a-fetch-counts-on-another-releases-stage.md) | new |
| S3 | [A fetch did not wait for the origin that it had just reached](a-fetch-did-not-wait-for-the-origin-that-it-had-reached.md) | new |
| S3 | [A few neighbours could take all the room for requests, and sit on it](hogs-take-the-room-for-requests.md) | L9 |
| S3 | [A few seconds of bad radio slowed a player for ten minutes](bad-radio-capped-udp-for-ten-minutes.md) | new |
| S3 | [A few slow clocks outvoted an origin whose backers had just been cut off](slow-clocks-forced-a-recount.md) | new |
| S3 | [A file that was stored in several zstd frames was cut](a-file-stored-in-several-zstd-frames-is-cut.md) | new |
| S3 | [A file with a plus in its name never came from a bucket](a-plus-in-a-name-missed-a-bucket.md) | new |
| S3 | [A folder at an object's name ended its server](a-folder-at-an-objects-name-ends-a-server.md) | new |
| S3 | [A folder that could not be deleted kept every old release](one-stuck-folder-kept-every-old-release.md) | new |
| S3 | [A folder that may be entered but not read left an update half done](an-unreadable-folder-left-an-update-half-done.md) | new |
| S3 | [A folder that was changed under the name of a download does not get its name back](a-changed-folder-did-not-get-its-name-back.md) | new |
| S3 | [A folder that was made again after a killed update stayed, or was in the way](a-remade-folder-was-not-surveyed.md) | new |
| S3 | [A folder's download failed under a low limit on open files](a-folder-took-every-descriptor.md) | new |
| S3 | [A follower on a state folder in use does not exit](a-follower-on-a-state-folder-in-use-does-not-exit.md) | new |
| S3 | [A following seeder runs without the list of seeders](a-following-seeder-runs-without-the-list-of-seeders.md) | new |
| S3 | [A following seeder's identity had no spare](a-following-seeders-identity-has-no-spare.md) | new |
| S3 | [A following server ignores `pause` and `set_limits`](a-following-server-ignores-pause-and-set-limits.md) | new |
| S3 | [A following server's memory grows with promotions](a-following-servers-memory-grows-with-promotions.md) | new |
| S3 | [A full line was taken for a firewall](a-full-line-is-taken-for-a-firewall.md) | new |
| S3 | [A game in a container changed sides of a rollout at every update](a-game-in-a-container-changed-sides-of-a-rollout.md) | new |
| S3 | [A game is called ready with the empty folders of an update that was cut short](finishing-first-calls-a-game-ready-with-stray-folders.md) | new |
| S3 | [A game that began on its beta showed the beta as its launch](a-game-that-began-on-beta-showed-the-beta.md) | new |
| S3 | [A game that root had installed could not be updated by its player](a-game-that-root-installed-could-not-be-updated.md) | new |
| S3 | [A game that saved ended its own install](a-game-that-saves-ends-its-own-install.md) | new |
| S3 | [A game that was moved to another disk was taken back out of its rollout](a-moved-game-was-taken-out-of-its-rollout.md) | new |
| S3 | [A good ticket was turned away just after a promotion or a rollback](a-good-ticket-was-turned-away-at-a-promotion.md) | new |
| S3 | [A half updated game could not finish once its URL gave an older release](a-rolled-back-url-left-a-game-half-updated.md) | new |
| S3 | [A half updated game waited minutes for a dead network](a-half-updated-game-waited-for-a-dead-network.md) | new |
| S3 | [A handover to a key that lay apart stopped half way](a-handover-to-a-key-that-lies-apart-stops-half-way.md) | new |
| S3 | [A hotfix is refused for a sealed release's parts](a-hotfix-is-refused-for-a-later-releases-parts.md) | new |
| S3 | [A hotfix of the old game deleted a pre-load](a-hotfix-deletes-a-pre-load.md) | new |
| S3 | [A hotfix reads the whole game beside an old channel](a-hotfix-reads-the-whole-game-beside-an-old-channel.md) | new |
| S3 | [A hotfix strands an earlier run's proof](a-hotfix-strands-an-earlier-runs-proof.md) | new |
| S3 | [A hotfix with one file of a pre-load made that older](a-backported-fix-makes-a-pre-load-older.md) | new |
| S3 | [A housemate's link has an upload limit of its own](a-housemates-link-has-an-upload-limit-of-its-own.md) | new |
| S3 | [A journal of culprits that one start could not read was never read again](unread-journal-of-culprits-was-never-read-again.md) | new |
| S3 | [A kept file that may not be read stopped every update](an-unreadable-kept-file-stops-every-update.md) | new |
| S3 | [A kill and a rollback left a file executable that no release marks so](a-rollback-leaves-a-killed-updates-modes.md) | new |
| S3 | [A killed `promote --copy` keeps sealed releases from leaving its site](a-killed-promote-blocks-a-sealed-release.md) | new |
| S3 | [A killed player leaves a port forwarded for good](a-killed-player-leaves-a-port-forwarded-for-good.md) | new |
| S3 | [A large fleet served a banned account for minutes](a-large-fleet-heard-of-bans-late.md) | new |
| S3 | [A late reader was not told of every file that was set aside](set-aside-files-went-unreported.md) | new |
| S3 | [A later channel gets another renewal key](a-later-channel-gets-another-renewal-key.md) | new |
| S3 | [A later part took `playable` back](a-later-part-takes-playable-back.md) | new |
| S3 | [A launcher kept downloads past its cap, or never shared again](a-launcher-kept-too-much-or-never-shared-again.md) | new |
| S3 | [A lease of one second made a player flood its router and its origin](a-short-lease-made-a-flood.md) | A6 |
| S3 | [A lifted limit kept its small receive buffer](a-lifted-limit-keeps-its-small-buffer.md) | new |
| S3 | [A limit on the download added two seconds to each release](a-download-limit-added-two-seconds-to-each-release.md) | new |
| S3 | [A lingering `get` kept a game from locking its own file](a-lingering-get-kept-the-game-from-its-file.md) | new |
| S3 | [A lingering update stuck to a release that did not fit](a-lingering-update-stuck-to-a-release-that-did-not-fit.md) | new |
| S3 | [A link that had moved to TCP kept a player from calling seeders by TCP](a-link-on-tcp-passed-for-working-udp.md) | new |
| S3 | [A list of seeders does not spare a lone origin](a-list-of-seeders-does-not-spare-a-lone-origin.md) | new |
| S3 | [A login key with padding was dropped with no warning](a-padded-login-key-was-dropped.md) | new |
| S3 | [A lost reply made the bill count twice](a-lost-reply-counted-twice.md) | new |
| S3 | [A mirror passed `--down-mbit` in bursts](a-mirror-passes-the-limit-in-bursts.md) | new |
| S3 | [A missing key exited with 1, and a new seeder's `--repair` wanted its folder to exist](a-missing-key-gave-the-wrong-code.md) | O16 |
| S3 | [A mode that could not be set was found out only after a rewrite in place](a-mode-was-found-out-after-the-rewrite.md) | new |
| S3 | [A move that stops at a retired origin says that nothing was written](a-move-stops-half-way-at-a-retired-origin.md) | new |
| S3 | [A moved origin keeps its old address in a push that overlaps](a-moved-origin-keeps-its-address-in-a-push-that-overlaps.md) | new |
| S3 | [A neighbour that flooded a link with packets of no frame could come straight back](a-frameless-flood-was-not-banned.md) | K19c |
| S3 | [A new login key was refused for good](a-new-login-key-was-refused-for-good.md) | new |
| S3 | [A new outside port silenced neighbours behind NATs](a-new-outside-port-silences-neighbours.md) | new |
| S3 | [A new seeder never serves an earlier release](a-new-seeder-never-serves-an-earlier-release.md) | new |
| S3 | [A pace held a slow line back until it could not meet the deadline](a-slow-line-was-held-back-past-its-deadline.md) | new |
| S3 | [A part that was fetched of a beta kept the live game out](a-fetched-betas-part-blocks-the-live-game.md) | new |
| S3 | [A password in a URL was printed in errors](passwords-in-urls-were-printed.md) | O16 |
| S3 | [A path under 1,500 bytes stalled each new link](a-narrow-path-stalls-each-new-link.md) | new |
| S3 | [A peer said `withdrawn` before that was on its disk](withdrawn-was-said-before-it-was-kept.md) | new |
| S3 | [A peer that was cut off forgot its contacts if one reading of their note failed](an-unread-note-of-contacts-forgets-them.md) | new |
| S3 | [A pipe in a proof's place hung an origin's web pages](a-pipe-hung-the-dashboard.md) | new |
| S3 | [A playable game was refused a fetch](a-playable-game-is-refused-a-fetch.md) | new |
| S3 | [A player blamed its firewall for a cut that had just healed](udp-was-blamed-for-a-cut.md) | new |
| S3 | [A player exited without confirming a withdrawal that it had kept](a-player-exited-without-a-receipt.md) | new |
| S3 | [A player fetched the rest of a withdrawn release from the CDN](a-player-fetched-a-withdrawn-release-from-the-cdn.md) | new |
| S3 | [A player said that UDP was blocked while its links by UDP were working](udp-was-blamed-for-a-lost-handshake.md) | new |
| S3 | [A player that had moved kept to its old router's lease](a-moved-player-keeps-the-old-routers-lease.md) | new |
| S3 | [A player that was short of processor time never emptied its socket, and blamed the firewall](a-starved-player-never-emptied-its-socket.md) | new |
| S3 | [A player waited 22 s for its last two blocks, beside a seeder that was delivering](the-last-blocks-waited-out-backlogged-players.md) | new |
| S3 | [A player with no ticket called an origin, and was banned](a-player-with-no-ticket-was-banned.md) | new |
| S3 | [A player's new IPv6 address is never told](a-new-ipv6-address-is-never-told.md) | new |
| S3 | [A power cut could bring back the journal of a rewrite that had ended](finished-rewrite-came-back.md) | new |
| S3 | [A pre-load fetched parts that nobody chose](a-pre-load-fetches-parts-that-nobody-chose.md) | new |
| S3 | [A pre-load left out a part that its release renames](a-pre-load-misses-a-renamed-part.md) | new |
| S3 | [A pre-load outlived the fix of its release](a-pre-load-outlives-the-fix-of-its-release.md) | new |
| S3 | [A promotion during a call fails the update](a-promotion-during-a-call-fails-the-update.md) | new |
| S3 | [A promotion fails every server's health check](a-promotion-fails-every-servers-health-check.md) | new |
| S3 | [A promotion from another folder fails players behind a cache](an-up-to-date-game-does-not-wait-for-the-web.md) | new |
| S3 | [A promotion that fits is refused at first](a-promotion-that-fits-is-refused-at-first.md) | new |
| S3 | [A proof that rotted was not fetched again until a restart](a-rotten-proof-was-not-fetched-again.md) | J11 |
| S3 | [A proxy of an unknown kind was silently gone past](an-unknown-proxy-was-gone-past.md) | new |
| S3 | [A proxy that appended the caller's port hid every caller](a-proxys-port-hid-every-caller.md) | new |
| S3 | [A public player whose UDP was blocked later took a minute to try TCP](udp-lost-later-went-unnoticed.md) | H7 |
| S3 | [A push gave up on an origin that was only opening its port anew](a-push-gave-up-on-an-origin-that-was-opening-its-port.md) | new |
| S3 | [A queue that drops starved the household](a-queue-that-drops-starved-the-household.md) | new |
| S3 | [A read error let an origin delete a served release](a-read-error-let-an-origin-delete-a-release.md) | new |
| S3 | [A read-only backup makes `withdraw` and `amend` fail](a-read-only-backup-fails-withdraw-and-amend.md) | new |
| S3 | [A read-only old release keeps the live one from starting](a-read-only-old-release-keeps-the-live-one-from-starting.md) | new |
| S3 | [A refusal that came late did not stop a player with no ticket](a-late-refusal-did-not-stop-a-ticketless-player.md) | new |
| S3 | [A refusal waited for an origin that might have thawed, beyond the time allowed](a-refusal-waited-for-a-thaw-too-often.md) | new |
| S3 | [A release that was cut short cannot be run again](a-release-that-was-cut-short-cannot-be-run-again.md) | new |
| S3 | [A renewal at a hung mirror blocked a promotion](a-renewal-at-a-hung-mirror-blocks-a-promotion.md) | new |
| S3 | [A repair at full speed is called stalled](a-repair-at-full-speed-is-called-stalled.md) | new |
| S3 | [A repair that kept failing set the same part aside at each try](a-failing-repair-sets-the-same-part-aside-again.md) | new |
| S3 | [A replaced pre-load forgot its parts](a-replaced-pre-load-forgets-its-parts.md) | new |
| S3 | [A rerun deletes the whole build that it had turned to](a-rerun-deletes-the-whole-build-that-it-had-turned-to.md) | new |
| S3 | [A rerun of `revoke` takes the name's new key](a-rerun-of-revoke-takes-the-names-new-key.md) | new |
| S3 | [A restarted server counted a player twice](a-restarted-server-counted-a-player-twice.md) | new |
| S3 | [A restarting origin makes a rollback a refusal](a-restarting-origin-makes-a-rollback-a-refusal.md) | new |
| S3 | [A resumed download reported less than it had](a-resumed-download-seemed-to-start-again.md) | new |
| S3 | [A resumed update passed `--max-disk`](a-resumed-update-passes-max-disk.md) | new |
| S3 | [A revoked key's date stays in the ledger](a-revoked-keys-date-stays-in-the-ledger.md) | new |
| S3 | [A revoked key's release number blocks later pushes](a-revoked-keys-number-is-inherited.md) | new |
| S3 | [A right clock was refused until a wrong origin had come to doubt itself](a-newcomer-is-refused-for-a-moment.md) | new |
| S3 | [A right pattern needs `--force` for each new file](a-right-pattern-needs-force-every-week.md) | new |
| S3 | [A rollback after a move by release gets no warning](a-rollback-after-a-move-by-release-gets-no-warning.md) | new |
| S3 | [A rollback behind a stale cache ended an update that could have gone on](a-rollback-behind-a-stale-cache-ends-the-update.md) | new |
| S3 | [A rollback forgot a new player's parts](a-rollback-forgets-a-new-players-parts.md) | new |
| S3 | [A rollback in mid-download demanded a ticket for the installed release](a-rollback-to-the-installed-release-needs-a-ticket.md) | new |
| S3 | [A rollback was refused for a player of a new part](a-rollback-is-refused-for-a-player-of-a-new-part.md) | new |
| S3 | [A rotating name server gave dials the same dead address again and again](a-rotating-name-server-gave-dials-a-dead-address.md) | new |
| S3 | [A running push overrides a promotion](a-running-push-overrides-a-promotion.md) | new |
| S3 | [A saved `get` failed for the sake of a proof](a-saved-get-fails-for-the-sake-of-a-proof.md) | new |
| S3 | [A scanner's brief look at a file ended an update on Windows](a-scanners-look-ended-an-update.md) | new |
| S3 | [A scene walked into a folder that the launcher was deleting](the-node-scene-walked-into-a-folder-that-was-being-deleted.md) | K63 |
| S3 | [A sealed pre-load was taken for a live channel that was unread](a-sealed-pre-load-is-taken-for-the-live-channel.md) | new |
| S3 | [A second rollback, or a new rollout, takes the delta back away](a-second-rollback-gets-no-delta-back.md) | new |
| S3 | [A second run deleted a whole download, and fetched the same change from another payload](a-rerun-gave-up-a-whole-download.md) | new |
| S3 | [A second upload stalled a limited player at the cache](a-second-upload-stalls-a-limited-player-at-the-cache.md) | new |
| S3 | [A seeder keeps the blocks of a dropped release for ever](a-seeder-keeps-the-blocks-of-a-dropped-release-for-ever.md) | new |
| S3 | [A seeder's failed note was not written again](a-seeders-failed-note-stayed-unwritten.md) | new |
| S3 | [A seeder's key lay in the public folder if the manifest did not](a-seeders-key-lay-beside-the-payloads.md) | new |
| S3 | [A seeder's sweep of its list called itself](a-seeders-sweep-calls-itself.md) | new |
| S3 | [A server in a container sent three times the bytes, and called itself healthy](a-server-does-not-know-how-it-is-reached.md) | new |
| S3 | [A server kept too much of the releases that it had dropped](a-server-kept-too-much-of-dropped-releases.md) | new |
| S3 | [A server never read its renewed credentials](a-server-never-read-its-renewed-credentials.md) | new |
| S3 | [A server that redirects queries away served nothing](a-server-that-strips-queries-serves-nothing.md) | new |
| S3 | [A server's later releases were told of a refusal that had ended](a-later-release-was-told-of-an-old-refusal.md) | new |
| S3 | [A short outage of UDP left a seeder on TCP](an-outage-leaves-a-seeder-on-tcp.md) | new |
| S3 | [A silent web server held a withdrawn or superseded update for 170 s](a-silent-web-holds-a-withdrawn-update.md) | new |
| S3 | [A site that sends missing files to a plain-HTTP page stopped every run](an-error-page-by-plain-http-stopped-every-run.md) | new |
| S3 | [A source that was given any free port could find it taken on TCP](a-free-port-was-taken-on-tcp.md) | new |
| S3 | [A source whose repair waited for room judged no block](a-full-disk-kept-a-source-from-judging.md) | new |
| S3 | [A stale channel is passed over, and not refused](a-stale-channel-is-passed-over-and-not-refused.md) | new |
| S3 | [A stampede for tickets shut out the operator, and made players give up](a-stampede-for-tickets-shut-out-the-operator.md) | new |
| S3 | [A standard input that did not block was taken for a stop](an-input-that-did-not-block-was-a-stop.md) | new |
| S3 | [A starved neighbour drew repeats of most messages](a-starved-neighbour-drew-repeats-of-most-messages.md) | new |
| S3 | [A stash that passed the limit on a file left the game without its paks](a-stash-that-could-not-be-made-kept-the-paks.md) | new |
| S3 | [A state folder knows only its last download](a-state-folder-knows-only-its-last-download.md) | new |
| S3 | [A stopped peer's lock lived on in a child of the launcher](a-lock-outlived-its-peer.md) | C4 |
| S3 | [A stranger's flood of signals delayed every tunnel to a source that has `--up-mbit`](a-flood-of-signals-delayed-tunnels.md) | new |
| S3 | [A studio's folder that has moved loses its bases](a-moved-studio-folder-loses-its-bases.md) | new |
| S3 | [A switch that a variable turned off counted as given](a-switch-of-0-counts-as-given.md) | new |
| S3 | [A terminated worker left its job running](a-terminated-worker-leaves-its-job-running.md) | new |
| S3 | [A test failed if it did not kill an origin in time](a-test-had-to-kill-an-origin-in-time.md) | new |
| S3 | [A test of a relay's client waited for ever](a-relays-test-waited-for-ever.md) | new |
| S3 | [A test of fleets could miss its own start](a-fleet-test-missed-its-start.md) | new |
| S3 | [A thawed origin counted the votes of neighbours that had gone](a-thawed-origin-counts-old-votes.md) | K5 |
| S3 | [A thawed peer threw its stamps away, and asked for no new one](keys-voided-a-seal-and-none-followed.md) | new |
| S3 | [A ticket for the live release was refused after a rollback](a-ticket-for-the-live-release-was-refused-after-a-rollback.md) | new |
| S3 | [A ticket request that stalled once ended the update](a-stalled-ticket-request-ended-the-update.md) | new |
| S3 | [A token with a numeric `sub` was called no JWT](a-numeric-sub-was-called-no-jwt.md) | new |
| S3 | [A variable kept its carriage return](a-variable-kept-its-carriage-return.md) | new |
| S3 | [A wave of bans was refused in part](a-wave-of-bans-was-refused.md) | new |
| S3 | [A web page could read the dashboard, and idle callers held up `/health`](the-dashboard-answered-any-name.md) | O16 |
| S3 | [A whole build is refused because of an old `--from`](an-old-from-is-taken-for-a-folder-of-changed-files.md) | new |
| S3 | [A withdrawal left a rotten output under the name of a download](a-withdrawal-left-a-rotten-output-renamed.md) | new |
| S3 | [A withdrawal lost a seeder's unfinished objects](a-withdrawal-lost-a-seeders-unfinished-objects.md) | new |
| S3 | [A withdrawn first release hid another's end from `/health`](a-withdrawn-release-hid-anothers-end.md) | new |
| S3 | [A withdrawn origin went on counting neighbours that had gone](a-withdrawn-origins-metrics-froze.md) | new |
| S3 | [A withdrawn pre-load blocked a short disk](a-withdrawn-pre-load-blocks-a-short-disk.md) | new |
| S3 | [A withdrawn release's download blocked the rollback](a-withdrawn-download-blocks-the-rollback.md) | new |
| S3 | [A withdrawn release's download stayed for a month](a-withdrawn-download-stays.md) | new |
| S3 | [A wrong beta fails every server's health](a-wrong-beta-fails-every-servers-health.md) | new |
| S3 | [A wrong clock deleted a pre-load](a-wrong-clock-deletes-a-pre-load.md) | new |
| S3 | [A wrong clock passes beside a right origin, if it fits another that doubts itself](a-wrong-clock-fits-a-doubted-origin.md) | B45 |
| S3 | [A wrong clock passes if it is left alone with an origin that was outvoted](a-wrong-clock-alone-with-a-doubted-origin.md) | B46 |
| S3 | [A wrong clock passes if most of an origin's neighbours lean its way](a-crowd-of-wrong-clocks-passes.md) | B47 |
| S3 | [Acknowledgements pass a low upload limit](acknowledgements-pass-a-low-upload-limit.md) | new |
| S3 | [After a hotfix, a pre-load with the default number was refused as older](a-hotfix-makes-a-pre-load-older.md) | B113 |
| S3 | [After a hotfix, an update reported a stall and blamed the origins](a-hotfix-makes-a-false-stall.md) | new |
| S3 | [After a moment of jitter, playing mode filled the line](after-a-moment-of-jitter-playing-mode-fills-the-line.md) | new |
| S3 | [After a power cut, an update on a short disk may fetch its objects again](a-short-disk-plans-twice-after-a-power-cut.md) | new |
| S3 | [After a save on a full disk, later rot needed `--repair`](a-save-on-a-full-disk-was-never-noted.md) | new |
| S3 | [After a withdrawal, thousands of seeders would keep an origin busy with their calls](seeders-keep-calling-after-a-withdrawal.md) | new |
| S3 | [After the upgrade, one look at a stale server makes a game refuse its own channel](a-stale-server-takes-an-upgraded-games-home.md) | new |
| S3 | [All copies of an install fell on one side of a rollout](copies-of-an-install-shared-one-lot.md) | new |
| S3 | [An `--exclude` with a space is refused for a clean build](an-idle-exclude-with-a-space-is-refused.md) | new |
| S3 | [An `amend --add-origin` that has failed cannot be run again](a-cut-short-add-origin-cannot-be-run-again.md) | new |
| S3 | [An `update` exited without judging a block of another payload](an-update-left-a-spare-unjudged.md) | new |
| S3 | [An added origin sets off an alert for earlier releases](an-added-origin-sets-off-an-alert-for-earlier-releases.md) | new |
| S3 | [An early `unlock` does not end the deadline](an-early-unlock-does-not-end-the-deadline.md) | B111 |
| S3 | [An edit that blanked a file and kept its time left no trace](an-edit-of-zeros-was-not-set-aside.md) | new |
| S3 | [An empty `HTTP_PROXY` sent requests past the proxy in `http_proxy`](an-empty-variable-hid-a-proxy.md) | new |
| S3 | [An error showed a password that begins with digits](a-refused-url-shows-a-password-that-begins-with-digits.md) | B85 |
| S3 | [An event was dropped if its path was not Unicode](events-with-odd-paths-were-dropped.md) | new |
| S3 | [An expelled key kept a connection to a relay that it already had](an-expelled-key-kept-its-relay.md) | K19g |
| S3 | [An expired copy of the channel is not reported](an-expired-copy-of-the-channel-is-not-reported.md) | new |
| S3 | [An install forgot its pin, and another publisher's game could wipe it](install-forgot-its-pin.md) | F20, O16 |
| S3 | [An install with no record had its own empty folder refused as "in the way"](unrecorded-install-was-in-its-own-way.md) | F22 |
| S3 | [An old minimum speed came back](an-old-least-speed-came-back.md) | new |
| S3 | [An open launcher downloaded its rotten spare objects again, unasked](a-sharer-downloaded-rotten-objects-again.md) | new |
| S3 | [An origin at port 0 was signed](an-origin-could-have-port-zero.md) | new |
| S3 | [An origin could not start while the records' share was down](an-origin-needed-its-records-to-start.md) | new |
| S3 | [An origin ignored an NTP server's kiss of death](an-origin-ignored-a-kiss-of-death.md) | new |
| S3 | [An origin named four stranded peers to a newcomer, and left out the one that took calls](an-origin-named-only-the-newest-stranded.md) | new |
| S3 | [An origin of a very large patch needed more memory than was promised](an-origin-of-a-very-large-patch-needs-more-memory.md) | B115 |
| S3 | [An origin said that its wrong clock was right again when its doubters were cut off](a-doubt-went-unreported-behind-a-cut.md) | new |
| S3 | [An origin that is added on two sites gets two keys](an-origin-added-on-two-sites-gets-two-keys.md) | new |
| S3 | [An origin that was still copying had the live manifest called out of date](a-copying-origin-calls-the-live-manifest-out-of-date.md) | new |
| S3 | [An origin warned of a store that had not gone back, and of a channel that had not expired](two-false-warnings-of-an-origin.md) | new |
| S3 | [An origin went on handing out a rotten proof over HTTP](a-rotten-proof-was-served-over-http.md) | new |
| S3 | [An origin whose clock is wrong is not refused](a-wrong-origin-goes-on-serving.md) | B50 |
| S3 | [An origin whose clock was put right doubts it, if its only neighbour is still wrong](a-repaired-origin-goes-on-doubting.md) | B51 |
| S3 | [An origin whose system wrongly calls its clock synchronised is believed](a-time-service-does-not-notice-a-freeze.md) | new |
| S3 | [An origin with a new key reported that a release had ended](a-new-origin-key-reports-an-ended-release.md) | new |
| S3 | [An origin's slow save was called a failed one](a-slow-save-was-called-a-failed-one.md) | new |
| S3 | [An update failed between the steps of a revocation](an-update-failed-between-the-steps-of-a-revocation.md) | new |
| S3 | [An update said `saved` and then failed, and `saved` left bytes out](an-update-failed-after-saved.md) | new |
| S3 | [An update that had finished its game failed, if its URL was slow to fail](an-update-that-had-finished-its-game-failed.md) | new |
| S3 | [An update that has a mirror did not say that the origins speak another version](an-update-with-a-mirror-hides-another-version.md) | new |
| S3 | [An update that was aimed at the wrong folder left its pin there](the-wrong-folder-got-a-pin.md) | new |
| S3 | [An update that was stopped while it asked about a withdrawal began to rewrite the game](a-stop-while-asking-began-a-rewrite.md) | new |
| S3 | [An update was silent while it waited for a ticket](an-update-is-silent-while-it-waits-for-a-ticket.md) | new |
| S3 | [An update's last look is sent on top of `--up-mbit`](a-last-look-is-sent-on-top-of-the-limit.md) | new |
| S3 | [Another channel's dead web server blocks `amend --add-origin`](a-betas-dead-web-server-blocks-a-new-origin.md) | new |
| S3 | [Another install's game counted as running](another-installs-game-counts-as-running.md) | new |
| S3 | [Another release reset the budget for uploads](another-release-resets-the-upload-budget.md) | new |
| S3 | [Another release's stage made a later part fail `--max-disk`](a-leftover-stage-fails-a-later-part.md) | new |
| S3 | [Asking for the key voided a moved game's ticket](asking-for-the-key-voids-a-moved-games-ticket.md) | new |
| S3 | [Beside slow players, a deadline was missed with the origin idle](a-pace-leaves-the-origin-idle.md) | new |
| S3 | [Callers could take all of an origin's descriptors](callers-could-take-all-of-an-origins-descriptors.md) | new |
| S3 | [Callers that hung up made the service flood the login](callers-that-hung-up-flooded-the-login.md) | new |
| S3 | [Clocks that were known to have been frozen still counted as witnesses](frozen-clocks-were-taken-for-witnesses.md) | new |
| S3 | [Commands with two copies of a key take no turns](commands-with-two-copies-of-a-key-take-no-turns.md) | new |
| S3 | [Counters fall while an update runs](counters-fall-while-an-update-runs.md) | new |
| S3 | [Each ban sent every seeder the whole list](each-ban-sent-every-seeder-the-whole-list.md) | new |
| S3 | [Each new seeder cost a pass over the fleet](each-new-seeder-cost-a-pass-over-the-fleet.md) | new |
| S3 | [Errors still showed a password with a space, or with a mark that divides a URL](odd-passwords-were-still-printed.md) | new |
| S3 | [Every command from a launcher made a peer forget its uplink's speed](every-command-forgot-the-uplinks-speed.md) | new |
| S3 | [Exit code 13 called an updated game unchanged](exit-13-says-unchanged-of-an-updated-game.md) | new |
| S3 | [Finishing a half updated game ignored `--max-disk`](finishing-a-mix-ignores-max-disk.md) | new |
| S3 | [Finishing a mix set files aside without a word](finishing-a-mix-sets-files-aside-unreported.md) | new |
| S3 | [Finishing a withdrawn release said nothing of the withdrawal](finishing-a-withdrawn-release-says-nothing-of-it.md) | new |
| S3 | [Five sentences about options were false](options-did-not-work-as-documented.md) | O16 |
| S3 | [For a half updated game, `status` named other parts than `update` then gave](status-names-other-parts-than-the-update-of-a-mix.md) | new |
| S3 | [Friends that a caller named as stranded passed for our own choice](friends-named-as-stranded-passed-for-our-choice.md) | new |
| S3 | [HTTPS to an IPv6 address fails through a proxy](an-ipv6-address-fails-through-a-proxy.md) | new |
| S3 | [Honest links were cut as stalled in a long simulated launch](honest-links-are-cut-as-stalled-in-a-long-launch.md) | new |
| S3 | [Honest neighbours' departures made a player ask in turn, which slowed it beside a slow origin](honest-misses-started-turns.md) | new |
| S3 | [Idle launchers held up the example account service](idle-launchers-hold-up-the-account-service.md) | new |
| S3 | [Idle liars could cut an honest player's share of a source to a thousandth of a liar's](idle-liars-set-the-median.md) | L8 |
| S3 | [Idle seeders made the service want more](idle-seeders-made-more-wanted.md) | new |
| S3 | [If an update's plan changed, what was fetched and not applied was fetched again](changed-plan-fetched-everything-again.md) | K19h |
| S3 | [If the disk was still full when `get` ended, later rot needed `--repair`](disk-that-stayed-full-left-the-save-unnoted.md) | new |
| S3 | [In Node, an undefined `publisher` meant no pin](node-took-undefined-for-no-pin.md) | O16 |
| S3 | [In a flood of throwaway proofs, honest peers banned each other](honest-peers-banned-each-other-in-a-flood-of-proofs.md) | new |
| S3 | [In a sandbox, the library forked its launcher](the-library-forked-its-launcher.md) | new |
| S3 | [Late packets were taken for lost](late-packets-are-taken-for-lost.md) | new |
| S3 | [Liars that outvote two origins, one of them wrong, get right clocks refused](liars-back-a-wrong-origin.md) | K5, B52 |
| S3 | [Links that hold just under the memory mark may slow a seeder](links-just-under-the-memory-mark-may-slow-a-seeder.md) | B84 |
| S3 | [Looks for statements passed `--down-mbit`](looks-for-statements-pass-the-limit.md) | new |
| S3 | [Moving an origin fails on the second channel](moving-an-origin-fails-on-the-second-channel.md) | new |
| S3 | [NATs that track strangers could not be punched](nats-that-track-strangers-cannot-be-punched.md) | new |
| S3 | [NTS never tried a name's second address](nts-never-tried-a-second-address.md) | new |
| S3 | [Newcomers' blocks held up their first stamps](a-newcomers-blocks-held-up-its-first-stamp.md) | new |
| S3 | [News of a stranded peer aimed dials at a third party, and nobody paid](news-of-the-stranded-aimed-at-a-former-address.md) | new |
| S3 | [No alert fires for an origin that lacks the release](no-alert-fires-for-an-origin-that-lacks-the-release.md) | new |
| S3 | [No event came while a manifest was fetched](a-slow-manifest-is-fetched-in-silence.md) | new |
| S3 | [Nothing could stop a job that was fetching its manifest](the-manifests-fetch-could-not-be-stopped.md) | O11 |
| S3 | [Of two games that hand over to one key, the first loses its old key](one-new-key-for-two-games-loses-an-old-key.md) | new |
| S3 | [On Windows, `update` misjudged locked files, sparse files and protected folders](windows-update-smaller-faults.md) | W13 |
| S3 | [On Windows, a held folder that the release drops stopped the update in its commit](a-held-dropped-folder-strands-a-commit-on-windows.md) | new |
| S3 | [On Windows, a later part made the install forget that it had flushed its kept files](a-later-part-forgets-a-flush-on-windows.md) | new |
| S3 | [On Windows, keys were readable by other users, and three smaller things were wrong](small-faults-of-the-runtime-on-windows.md) | W13 |
| S3 | [On a disk without modes, `verify` called every plain file wrong](verify-failed-on-a-disk-without-modes.md) | F21 |
| S3 | [On a line that lost packets, acknowledgements to a mirror passed `--up-mbit`](acknowledgements-after-a-loss-passed-the-limit.md) | new |
| S3 | [On exFAT an update asked twice for room](exfat-asked-twice-for-room.md) | new |
| S3 | [Once its folder of proofs was moved away, a running peer kept no more](a-moved-evidence-folder-ended-the-keeping-of-proofs.md) | new |
| S3 | [One flipped bit in an amendment ended a running origin](a-flipped-bit-in-an-amendment-ended-an-origin.md) | new |
| S3 | [One lookup that hangs hides name servers that work](one-hung-lookup-hides-working-name-servers.md) | new |
| S3 | [One neighbour could keep a holder from giving proofs to those who collect them](one-neighbour-takes-the-share-for-collectors.md) | new |
| S3 | [One of the lab's attackers sent bad blocks while the checker counted it as honest](a-lab-attacker-turned-before-its-time.md) | new |
| S3 | [One outage of the origins links every seeder to every other for good](one-outage-links-every-seeder-to-every-other.md) | new |
| S3 | [One release's damaged statement stopped the next release](a-damaged-statement-stopped-the-next-release.md) | new |
| S3 | [One short pause hid a firewall for half a minute](one-pause-hid-a-firewall.md) | new |
| S3 | [One stray name broke a bucket's listing](a-stray-name-broke-a-buckets-listing.md) | new |
| S3 | [Parts changed the game before the disk was weighed](parts-change-the-game-before-the-disk-is-weighed.md) | new |
| S3 | [Players of an ended channel were told of a fork](an-ended-channel-is-called-a-fork.md) | new |
| S3 | [Players who came back after a rollback were not counted](a-way-back-was-counted-apart.md) | new |
| S3 | [Players whose only source was one slow line missed the random launches' deadline](late-behind-a-thin-source.md) | thin-source |
| S3 | [Playing mode kept a trickle's speed on TCP](playing-mode-keeps-the-trickles-speed-on-tcp.md) | new |
| S3 | [Publishing the same file with the same keys gave the withdrawn patch again](publishing-again-gave-the-withdrawn-patch.md) | new |
| S3 | [Racing swaps could fail on their folder of drafts](racing-swaps-failed-on-their-folder-of-drafts.md) | new |
| S3 | [Redirects led from HTTPS to HTTP](redirects-led-from-https-to-http.md) | new |
| S3 | [Refused offers ended the probing for accepted ones](refused-offers-ended-the-probing-for-accepted-ones.md) | new |
| S3 | [Releases that changed places lost their labels](releases-that-change-places-swap-their-labels.md) | new |
| S3 | [Rot in an earlier release fails an origin's health](rot-in-an-earlier-release-fails-an-origins-health.md) | new |
| S3 | [Rot that a server found at its start was mended, but not reported](rot-at-a-start-was-not-reported.md) | new |
| S3 | [Rot was weighed only after the download](rot-is-weighed-only-after-the-download.md) | B114 |
| S3 | [Servers that were cut off from their seeders emptied the list](servers-that-were-cut-off-emptied-the-list.md) | new |
| S3 | [Signals were not counted against `--up-mbit`](signals-pass-the-limit-on-what-is-sent.md) | new |
| S3 | [Sound seeders left the list after an outage](sound-seeders-left-the-list-after-an-outage.md) | new |
| S3 | [Sparing far players left their work to the seeders](sparing-far-players-left-the-work-to-seeders.md) | new |
| S3 | [Stalled handshakes from one address kept every other caller out](stalled-handshakes-took-every-place.md) | T12 |
| S3 | [Strangers filled an origin's register of players behind NATs](strangers-filled-the-register.md) | T11 |
| S3 | [Surveys missed most of the swarm after their origin's clock was set back](surveys-after-a-clock-goes-back.md) | R3 |
| S3 | [Tests passed without running, and said nothing](silent-skips.md) | C8 |
| S3 | [The 257th daily release cannot be promoted](a-year-of-daily-releases-cannot-be-promoted.md) | new |
| S3 | [The C library clamps rates that the command refuses](the-library-clamps-rates-that-the-command-refuses.md) | new |
| S3 | [The README and the tests had been narrowed around known failures](documents-and-tests-were-narrowed.md) | K18 |
| S3 | [The Rust example launcher ignored a statement beside its manifest](the-example-launcher-ignored-statements.md) | new |
| S3 | [The Rust example's `status` wrote a pin](the-example-launchers-status-wrote-a-pin.md) | new |
| S3 | [The advice on `--exclude` ships the symbols](the-advice-on-exclude-ships-the-symbols.md) | new |
| S3 | [The answer to a late command followed the `error`](an-answer-followed-the-error.md) | new |
| S3 | [The check before a release passed seeders that were empty or had a player's ticket](the-check-before-release-missed-bad-seeders.md) | O16 |
| S3 | [The check of killed updates failed by chance, when no kill hit the commit](no-kill-hit-the-commit.md) | new |
| S3 | [The check of those who only take broke by chance](the-check-of-takers-broke-by-chance.md) | new |
| S3 | [The dashboard did not count an origin that was added](the-dashboard-missed-an-added-origin.md) | new |
| S3 | [The dashboard is fine while every release is sealed](the-dashboard-is-fine-while-every-release-is-sealed.md) | B119 |
| S3 | [The dashboard kept voided expulsions](the-dashboard-kept-voided-expulsions.md) | new |
| S3 | [The example launcher in Rust stranded a half updated game](the-rust-example-strands-a-half-updated-game.md) | new |
| S3 | [The example launchers said nothing of a file that was set aside](launchers-said-nothing-of-what-was-set-aside.md) | new |
| S3 | [The fetch of a manifest ignored the limits](a-manifests-fetch-ignored-the-limits.md) | new |
| S3 | [The first push of the next beta to `live` was refused](a-push-of-the-next-beta-to-live-is-refused.md) | new |
| S3 | [The fuzz target for text failed on one of its own seeds](the-text-fuzzer-failed-on-a-seed.md) | A8 |
| S3 | [The fuzz targets did not build](the-fuzz-targets-did-not-build.md) | new |
| S3 | [The game's own release is called a stranger's](a-revoked-keys-release-is-called-a-strangers.md) | new |
| S3 | [The heads of a mirror's answers did not count against `--down-mbit`](the-heads-of-answers-were-not-counted.md) | new |
| S3 | [The help, and errors about a malformed URL, still showed its password](passwords-in-refused-urls-were-printed.md) | new |
| S3 | [The judge of histories and the lab's checker let too much pass](the-judges-let-too-much-pass.md) | new |
| S3 | [The judge of histories missed an amendment that a player had kept just before a kill](the-judge-missed-an-amendment-before-a-kill.md) | new |
| S3 | [The judge of histories took an `update` that had no peer for on line](the-judge-counted-an-update-without-a-peer.md) | new |
| S3 | [The lab blamed a player for rot that it had put into the finished output](the-lab-blamed-a-player-for-rot-after-its-save.md) | new |
| S3 | [The lab could not read a fleet's summaries](a-fleets-summary-could-not-be-read.md) | new |
| S3 | [The lab's attackers refused a release](the-labs-attackers-refused-a-release.md) | new |
| S3 | [The lab's commentary said that expulsions took minutes, when the checker said seconds](the-labs-commentary-ignored-suspensions.md) | R4 |
| S3 | [The live release's ticket is refused behind a stale cache](the-live-releases-ticket-is-refused-behind-a-stale-cache.md) | new |
| S3 | [The manual's way to load seeders was refused for a release](the-manuals-way-to-preload-seeders-is-refused.md) | new |
| S3 | [The next release gives an added origin another key](the-next-release-gives-an-added-origin-another-key.md) | new |
| S3 | [The programs aborted if the system refused them a thread](a-refused-thread-aborted.md) | new |
| S3 | [The removal of a mirror could not be run again while the origin was down](a-removal-could-not-be-run-again-with-the-origin-down.md) | new |
| S3 | [The repeats of unanswered dials passed `--up-mbit`](unanswered-dials-passed-the-limit.md) | new |
| S3 | [The same command did not resume after `set_ticket`](the-same-command-does-not-resume-after-set-ticket.md) | new |
| S3 | [The second checker rejects a proof against a seeder of all releases](the-second-checker-rejects-a-proof-of-version-2.md) | new |
| S3 | [The service did not listen on IPv6](the-service-did-not-listen-on-ipv6.md) | new |
| S3 | [The simulator queued calls in a downlink without limit](the-simulator-queued-calls-without-limit.md) | new |
| S3 | [The swarm and a mirror together exceeded `--down-mbit`](swarm-and-mirror-passed-the-limit.md) | O15 |
| S3 | [The systemd units did not suit releases](the-units-did-not-suit-releases.md) | new |
| S3 | [The test of a rotten proof hung once](the-test-of-a-rotten-proof-hung-once.md) | new |
| S3 | [The transport counted a shared frame once for each link, and closed honest links](a-shared-frame-counted-for-each-link.md) | K19e |
| S3 | [The transport's tests hid their skips, and one failed on starved cores](transport-tests-hid-skips.md) | C8 |
| S3 | [The weekly commands fail after a new key](the-weekly-commands-fail-after-a-new-key.md) | new |
| S3 | [Twenty handshakes a second from a stranger filled a slow uplink](handshakes-filled-a-slow-uplink.md) | K19d |
| S3 | [Two games shared one note of promotions](two-games-share-one-note-of-promotions.md) | new |
| S3 | [Two guards against stale channels stop steps forward](two-guards-stop-steps-forward.md) | new |
| S3 | [Two players behind one router that started together met late, and fetched the same blocks](housemates-meet-late.md) | C8 |
| S3 | [Two volumes were taken for one output](two-volumes-are-taken-for-one-output.md) | new |
| S3 | [What a player sent to a mirror did not count against `--up-mbit`](what-is-sent-to-a-mirror-is-not-counted.md) | new |
| S3 | [What an update fetched ahead did not count against `--max-disk`](fetching-ahead-passed-the-limit-on-disk.md) | new |
| S3 | [While `update` asked about a withdrawal, it ignored a stop and `--listen`](the-asking-ignored-a-stop-and-its-address.md) | new |
| S3 | [Whoever served the manifest could have a first pin dropped](a-first-pin-could-be-dropped-by-the-server.md) | new |
| S3 | [With `--also`, a seeder of open releases could not replace a lost identity](also-could-not-replace-a-lost-identity.md) | new |
| S3 | [With `--state`, `status` and `verify` miss a withdrawal that `update` has met](status-forgets-a-withdrawal-under-another-state.md) | new |
| S3 | [With a long key interval, a player that waited for a key was told that nobody sent blocks](a-far-key-was-blamed-on-the-neighbours.md) | new |
| S3 | [With the origins down, audits took the seeders from their uploads](audits-took-the-seeders.md) | new |
| S3 | [`--keep-current` ended at once if the game was up to date](keep-current-ended-at-once.md) | new |
| S3 | [`--max-disk` counted the whole game against a part](max-disk-counts-the-whole-game-against-a-part.md) | new |
| S3 | [`--up-mbit 0.01` sent nearly three times that](the-lowest-limits-were-not-kept.md) | O16 |
| S3 | [`/health` said nothing of a release under `--also` that had ended](an-ended-release-left-health-silent.md) | new |
| S3 | [`DiskRots` does not fire for a following server](disk-rots-does-not-fire-for-a-following-server.md) | new |
| S3 | [`PATCHSWARM_FOLLOW` split a URL at its commas](a-comma-splits-a-followed-url.md) | new |
| S3 | [`Retry-After` was forgotten while a channel was followed](retry-after-is-forgotten-while-a-channel-is-followed.md) | new |
| S3 | [`amend` and `withdraw` never printed a warning](amend-and-withdraw-printed-no-warning.md) | new |
| S3 | [`amend` and `withdraw` printed a mirror's password](statements-printed-a-mirrors-password.md) | new |
| S3 | [`amend` did not know a release's mirrors](amend-did-not-know-a-releases-mirrors.md) | O13 |
| S3 | [`amend` replaced a note of servers that it could not read](an-unreadable-note-of-servers-was-replaced.md) | new |
| S3 | [`cancel` after `install` deleted a fetched hotfix, and exited with 9](a-cancel-after-install-deleted-a-fetched-hotfix.md) | new |
| S3 | [`cancel` deleted a saved patch that was being repaired](cancel-deleted-a-saved-patch.md) | F19 |
| S3 | [`cancel` of a half updated game deleted the download that it said was kept](cancel-deleted-what-it-said-was-kept.md) | new |
| S3 | [`get --repair` took the output away and then found no room](a-repair-without-room-renamed-the-output.md) | new |
| S3 | [`get` of a release refuses its own state folder](get-refuses-its-own-state-folder.md) | new |
| S3 | [`get` repairs rot without saying `damaged`](get-repairs-rot-without-saying-damaged.md) | new |
| S3 | [`installed` called a verified game changed](installed-says-changed-of-a-verified-game.md) | new |
| S3 | [`mirror_down` stays after a promotion](mirror-down-stays-after-a-promotion.md) | new |
| S3 | [`patchswarm_free` returned while the job still held its folders](a-freed-job-still-held-its-folders.md) | O14 |
| S3 | [`planned` counted what was already fetched](planned-counts-what-is-already-fetched.md) | new |
| S3 | [`promote --earlier 0` could restart a server's node](dropping-the-last-release-restarted-a-servers-node.md) | new |
| S3 | [`promote` and `unlock` leave out what the studio must do](three-commands-keep-their-advice-back.md) | new |
| S3 | [`promote` makes a folder that the web server cannot read](promote-makes-a-folder-that-the-web-server-cannot-read.md) | new |
| S3 | [`publish` could write its keys inside the patch](keys-got-into-the-patch-by-a-missing-folder.md) | new |
| S3 | [`publish` could write its keys inside the patch by way of a link that led nowhere yet](keys-got-into-the-patch-by-a-dangling-link.md) | new |
| S3 | [`release` made the withdrawn release again](releasing-again-gave-the-withdrawn-release.md) | new |
| S3 | [`release` signs a product with a stray space, and an address that nobody can call](release-signs-two-slips.md) | new |
| S3 | [`release` signs with a key that has been handed over](release-signs-with-a-retired-key.md) | new |
| S3 | [`renew --live-at` calls the latest file old while the web is behind it](renew-calls-the-latest-file-old.md) | new |
| S3 | [`renew` signs an old copy after the folder has moved](renew-signs-an-old-copy-after-the-folder-moved.md) | new |
| S3 | [`repair` leaves the players of a restored game on a CDN stuck](repair-leaves-players-of-a-restored-cdn-game-stuck.md) | new |
| S3 | [`rollback` forgets the older release after 32 rollouts](a-rollback-forgets-the-older-release-after-32-rollouts.md) | new |
| S3 | [`scripts/break-builds` could not pass](a-stale-flaw.md) | C6 |
| S3 | [`status` beside a rewrite left the game half updated](status-beside-a-rewrite-leaves-the-game-half-updated.md) | new |
| S3 | [`status` cannot correct a clock](status-cannot-correct-a-clock.md) | new |
| S3 | [`status` counted on another release's staged files, which `update` puts away unread](status-counts-on-a-stage-that-update-parks.md) | new |
| S3 | [`status` ignored the limit on disk](status-ignored-the-limit-on-disk.md) | new |
| S3 | [`status` of a withdrawn game waited five seconds for a silent origin](status-of-a-withdrawn-game-waited-five-seconds.md) | new |
| S3 | [`status` offered a half updated game what `update` refused](status-still-offers-what-update-refuses.md) | new |
| S3 | [`status` overstated the download after a killed rewrite](status-overstates-after-a-killed-rewrite.md) | new |
| S3 | [`update` exited with 1 after it had said "saved", if its download could not be deleted](update-failed-after-it-had-saved.md) | new |
| S3 | [`update` failed at its last step if a folder of the game became a link](update-synced-through-a-new-link.md) | new |
| S3 | [`vouch` exits with 1 at a dead share](vouch-exits-with-1-at-a-dead-share.md) | new |
| S3 | [`withdraw URL` told nobody if an earlier upload was cut short](a-cut-upload-stopped-a-withdrawal.md) | new |
| S3 | [`withdraw` and `amend` blamed the manifest for a wrong key](a-wrong-key-was-blamed-on-the-manifest.md) | new |
| S3 | [`withdraw` cannot reach an origin that was replaced after it began](withdraw-cannot-follow-a-replaced-origin.md) | new |
| S3 | [`withdraw` never succeeds beside a slow mirror](withdraw-fails-beside-a-slow-mirror.md) | new |
| S3 | [`withdraw` waits out a broken mirror](withdraw-waits-out-a-broken-mirror.md) | new |
| S4 | [A trickle from withholders passed for a full downlink](a-trickle-passed-for-a-full-downlink.md) | new |
