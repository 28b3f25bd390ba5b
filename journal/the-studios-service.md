# The studio's service

## The problem

A trial as a studio ended with "I would have to write the product around it". It had to write a ticket service, and the advised rule of one key for each account locked out a second PC. Each seeder needed a ticket by hand, and each change of the fleet the publisher's key. The dashboard showed 6 players finished when 12 had. With every seeder stopped, players got 4 of 100 Mbit/s, the CDN sent nothing, and the verdict was `fine`.

[`serve`](../docs/guide/servers.md) is the answer. The options below were weighed by reasoning, unless they have a number.

## Where the facts live

| option | why not |
| --- | --- |
| On each origin's disk, with gossip | An old disk forgets a ban, and two servers can each give an account three machines. |
| In the ledger | Servers would need a key that signs it, and 250,000 accounts would pass through one swap. |
| A database | One more server for the studio to run. |
| **A private store, by compare-and-swap** | Chosen. The store's code and its test of the swap were there already. |

Each account has a file, so a crowd contends for nothing. Bans are in one file that every server polls, since the list of seeders needs them all, and a ticket is refused if that read is more than five seconds old. The origins' proofs are the queue for bans: the rules name each culprit that has been acted on, so a restart neither loses a ban nor undoes an unban.
An account's id was first to be a hash under the admission key. Revoking that key would then have lifted every ban, so the salt is in the records.

## A ban must reach tickets that exist

A ticket is checked with no clock and no server, so that downloads outlast the service. Refusing new tickets therefore left a forger's two other machines in the swarm. Short tickets would have made every player depend on the service. Expelling by account inside the protocol would have changed the logs of culprits.
The list of seeders is already signed, fetched by every newcomer and free to change, so it carries 8 bytes for each barred account: 100 KB for a full launch's attackers. Servers take a new list while they run. Players do not, which leaves those who are already running to expel each machine by its own proof. Revoking one seeder is the same mechanism.

## Seeders

- **Who signs.** The ledger has a role for a key that signs lists. But the admission key already says who is a seeder, so a further key would have protected nothing, and the list now may have its signature.
- **Where the list lies.** At the service, it would be gone with the origins. So servers write it beside each channel, the one thing in the game's store that their credentials may change.
- **Several servers.** If each published the seeders that it hears, one with a closed port would publish an empty list. Having every seeder call every server multiplies the load, and does not mend that. Each server instead writes what it has heard to the records, and publishes the union.
- **How seeders get the list.** In the heartbeat's reply, 16,000 seeders would take 700 KB each at every change. They poll the CDN, at 50 requests a second in all.
- **What is left.** A running player keeps the list that it began with, and a seeder its choice of parents. So a player cannot call another through a home that was listed after its start.

## The wait

Surveys cannot see it, since a player leaves as soon as it has finished. A new message to the origins would have missed the install's time, and players whom only the CDN serves. So `update` tells the service twice, over HTTPS. Servers keep counts in classes 2% apart, which add up across servers and restarts.

The first comparison with the players' own clocks was off by 15%: 17.4 s at the median against 20.5. The stopwatch began after the channel and the manifest had been fetched, which took 3 s on a starved machine. From the command's start, the page showed 24.8, 36.9 and 40.7 s for the median, nine in ten and the slowest, where the players had 24.7, 36.6 and 40.8.
In that same run five of twelve players had no region. They had given up on the list after 2 s while their manifest was still on its way, and the 2 s now count from the manifest's arrival.

## The least speed

A launcher's least rate already brought in mirrors, but it also holds seeders back to that rate, so as a setting for everyone it would have slowed a healthy launch. The studio's least speed only adds mirrors. It is capped at four fifths of a full line, or every slow home would move its bytes to the CDN, and it yields to a pace, or it would undo a pre-load's savings.
It travels in the origins' surveys, which already reach every peer every two key intervals. That costs one to three bytes in each, and no publisher's key.

With origins limited to 4 Mbit/s and no seeder, six players got 3.2 Mbit/s each on limits of 100. After `launch --least-mbit 50` all had their 60 MiB within 22 s, where the origins alone needed two minutes more (one run). It is off by default, since it spends the studio's money. The alarm is on, and says that none is set.

A slow player alone is no alarm, since its line may be slow. So each answer to a survey now says whether the player would take more.

## Tickets a second

250,000 players in half an hour are 139 a second. `bench/tickets/run.py` ran on one core that the server, MinIO and the callers in Python all shared, with a development build and 4,000 new accounts:

| | tickets a second | the server's time for each |
| --- | --- | --- |
| as first written | 94 | 2.69 ms |
| with no P-384 | 166 | 1.20 ms |

The guess was that the JWT library's RSA, which is plain Rust, would be the cost. It was under 5% of the profile. Over half was the TLS library's default key exchange, whose list begins with P-384. The web client had the same order, and now offers X25519 first.
What is left is a handshake, two signed requests to the bucket and two signatures. The callers take 3.6 of the 6 ms that a ticket costs this core, so the figure is a floor. By its own time the server would give about 800 a second for each core, which was not measured.

## What 200 seeders showed

Started all at once with a key interval of 1 s, on a machine with a load of 500, they never settled. One had opened 1,327 links in 150 s and held 100, while an origin's own requests timed out. With time to run, 60 seeders on one core opened at most one link more than they held, and idled at 1.3% of a core each.
The likely cause is that a seeder that gets no stamps goes through the whole list, and so takes more of the processor that the origins lack. It was not traced. The scene now starts them 25 at a time, with the default interval.

A simulation later showed the same signs. It had 200 listed seeders with 2% of a core each, two origins, and keys every second.

| origins | links that a seeder holds after 24 s | keys |
| --- | --- | --- |
| 30% of a core each | 45 | all come |
| the same, and down from 3 s to 8 s | 86 | none from 4 s to 16 s, and then about half |
| 3% of a core each | 133, of 230 that it has opened | next to none, to the end at 30 s |

So a seeder with no stamps does link to most of the fleet, and on a starved machine that delays its keys. We tried a rule that a seeder whose timers are late dials only origins once it has twelve links.
It gained nothing: 103 and 162 links, and no keys in the last row. The likely reason is that a simulated seeder falls behind in its network thread, which its timers do not show. The rule was not tried on real processes, and is not in the product.
