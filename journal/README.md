# The journal

Each entry records one decision: the problem and how we knew of it, the options with their figures, what failed, and where we guessed
wrong. A design that lost is still in the history, at the commit that its entry names.

**Start with [the decisions that stand today](decisions.md).** The other entries describe the system as it was when they were written, and
one that a later entry has replaced says so at its top. [Earlier measurements](earlier-measurements.md) and [measurements by build](measurements-by-build.md) have the results of past builds, and [sizing a launch](sizing-a-launch.md) the working behind the guide to capacity.

[The bugs](bugs/README.md) have a folder and an index of their own.

Older entries use some words that [the glossary](../docs/spec/README.md#glossary) has since replaced.

| an older entry says | we now say |
| --- | --- |
| relay, of a peer that passes on stamps or evidence; follower | parent, or forwarder; child |
| bar; mute | ban; probation |
| remote peer | isolated peer |
| a peer's key | its peer id |
| notice; to vouch | log entry; to list |
| case; inquest | accusation; refetching a generation that failed its hash |
| held block | unchecked block |
| a ticket's rank | its priority |

## Safety

- [Rules that only move forward](rules-that-only-move-forward.md)
- [Masked tags in signed pages](mac-and-tag-pages.md)
- [Slack for expulsions](slack-for-expulsions.md)
- [A proof is one column](proofs-of-one-column.md)
- [Stamps, keys and tags through neighbours](sealing-through-neighbours.md)
- [A witness among liars](a-witness-among-liars.md)
- [Getting evidence through a slow relay](getting-evidence-through.md)
- [The last percent of the random launches](the-last-percent.md)
- [A framer that offers the same names again and again](offering-the-same-names.md)
- [Why promises were late](why-promises-were-late.md)
- [Who still does not finish](who-still-does-not-finish.md)
- [Accusing with a sketch and one chunk](a-sketch-and-one-chunk.md)
- [One table of conduct](one-table-of-conduct.md), which replaces the rule in [Culprits that come back under new keys](returning-keys.md)
- [One log of culprits](one-log-of-culprits.md), which replaces [Getting the proof out behind its notice](proofs-behind-notices.md)
- [Short ids for a crowd of culprits](short-ids.md), and 26 late stress launches by their causes
- [Bytes before timers](bytes-before-timers.md): salts, four mends of late expulsions, and what is left
- [Bridges and shelves](bridges-and-shelves.md): blocks that wait on disk, copies of proofs, and sixteen trials
- [What the round of mends cost](what-the-mends-cost.md): launches of 100 and 1,000 real processes, before and after
- [Ten thousand launches](ten-thousand-launches.md): what the mends of clocks and evidence changed on fresh seeds
- [Seeders before crowds](seeders-before-crowds.md): why `slow-last` was late, relayed sketches, and each step measured
- [The seeds that failed after the tripwires](seeds-after-tripwires.md), with their causes and mends
- [The seeds that failed after five changes to the protocol](seeds-after-five-changes.md)
- [Three attacks on evidence, and one file for promise 2](evidence-that-cannot-be-erased.md)
- [What the protocol can do without](what-the-protocol-can-lose.md)
- [Everyone finishes](everyone-finishes.md)
- [Whose word on the time counts](whose-word-on-the-time.md)
- [When an origin doubts its clock](when-an-origin-doubts-its-clock.md)
- [Judging clocks by true time](clocks-by-true-time.md), which replaces [Judging clocks by round trips](clocks-by-round-trip.md) and [Noticing a wrong clock](noticing-a-wrong-clock.md)
- [Proofs and blocks on a busy line](proofs-on-a-busy-line.md)
- [Margins for the launches that held by luck](launches-that-held-by-luck.md)
- [What a free key buys](what-a-free-key-buys.md)
- [What a ticket buys](what-a-ticket-buys.md)
- [Tickets for a game](tickets-for-a-game.md)
- [What thousands of tickets can do](many-tickets.md)
- [Saving the output](saving-the-output.md), and [what follows the last byte](after-the-last-byte.md)
- [When a peer may overwrite a file](whose-file-is-it.md)
- [Repairs go through a spool](repairs-in-a-spool.md)

## Speed

- [Who is served next](who-is-served-next.md)
- [Fair waits, when downlinks differ](fair-waits.md)
- [The slowest player on uneven lines](uneven-lines.md)
- [Prices or forecasts: a second chooser, and what else sets the slowest wait](prices-or-forecasts.md)
- [Full lines in a long download](long-waits-on-uneven-lines.md)
- [A forecast that counts on the sources](a-forecast-that-counts-on-the-sources.md)
- [Who waits longest on home networks](who-waits-longest.md)
- [One loop that dials](one-dial-loop.md)
- [What a peer may spend on new links](spending-on-links.md)
- [Waits and news of culprits, with too few places at the sources](places-at-sources.md)
- [A list of seeders](a-list-of-seeders.md)
- [Equal waits, leeches and fast uplinks](equal-waits.md)
- [Idle uplinks, restarts and far sources](the-last-tenth.md)
- [Where the launch's time goes](the-launchs-time.md), at the largest sizes that we can run
- [Where the wait goes](where-the-wait-goes.md)
- [Standing credit](standing-credit.md), which replaces [Offers instead of request queues](offers-not-queues.md)
- [Avoiding useless blocks](useless-blocks.md)
- [Which generation, how many at once, and how large a block](which-generation.md)
- [What recoding buys](what-coding-buys.md)
- [Where held blocks wait](where-held-blocks-wait.md)
- [No line and no save waits for a key](no-wait-for-a-key.md)
- [What a player asks of its disk](a-players-disk.md)
- [Three controllers and one scheduler](three-controllers.md), which extends [Congestion control](congestion-control.md)
- [One governor for both directions](one-governor.md): the household's ping, and a share beside TCP
- [BBR under the pacer](bbr-under-the-pacer.md)
- [Patching the QUIC library](patching-quic.md)
- [What it costs to open a link](opening-a-link.md)
- [The mesh on slow uplinks](slow-uplinks.md)
- [Players behind NAT](nat.md)
- [Symmetric NATs](symmetric-nats.md)
- [Blocked UDP, port mapping and housemates](other-home-networks.md)
- [Repairing paths, and finding more of them](repairing-paths.md)
- [Servers in containers](servers-in-containers.md)
- [Near first: regions, and thirty players behind one router](near-first.md)
- [Filling a slow downlink](filling-a-slow-downlink.md)
- [A full downlink](a-full-downlink.md): where 6% of a slow line went, and the queue that it costs to fill it
- [Queues that drop](queues-that-drop.md): telling PIE from a lossy radio, leaving TCP its share, and ECN
- [Five changes, measured together](five-changes-together.md)
- [Why real launches were slower than simulated ones](one-disk-for-a-hundred.md)
- [The coding kernel](coding-kernel.md)
- [One loop, a few workers, one heap](the-runtime-loop.md)
- [CPU for each gigabyte](cpu-per-gigabyte.md)
- [A packet loop without tasks](a-packet-loop-without-tasks.md): a measured skeleton, and the loop that followed it
- [Giving a peer less to do](less-to-do.md): arrival times and a longer period, fewer packets, and deadlines in place of ticks
- [What an idle peer costs](what-an-idle-peer-costs.md): threads that polled, and a seeder at rest
- [The cost of a payload](the-cost-of-a-payload.md)
- [Fewer passes over a payload](fewer-passes-over-a-payload.md): aligned buffers, decoding in one pass, and why the workers cannot give much more
- [Whole batches, in turns](whole-batches-in-turns.md)
- [Three rules that were tried and not kept](three-rules-that-were-not-kept.md): a busy origin's first copy, a seeder with no keys, and a restarted origin
- [Packets beside QUIC](packets-beside-quic.md)
- [Links without iroh](links-without-iroh.md), [an attack on them](attacking-the-handshake.md), and [the reports that we owe its maintainers](reports-for-noq-and-iroh.md)
- [A 40 GB patch](a-40-gb-patch.md)
- [A seeder with a cold disk](a-seeder-with-a-cold-disk.md)

## Scale

- [Many machines](many-machines.md)
- [The stampede at full size](the-stampede.md)
- [20,000 players, and a launch at its real proportions](twenty-thousand.md)
- [The stampede again, and 50,000 real peers](fifty-thousand.md)
- [2,500 and 50,000 real players on a slower clock](fifty-thousand-on-a-slower-clock.md)
- [Overload and fixed costs, by turns with 8d381e4a](overload-and-idle-by-turns.md)
- [8,000 real seeders](eight-thousand-seeders.md)
- [50,000 players on the studio's path](the-studios-path-at-scale.md)
- [A restarted seeder's proofs](a-restarted-seeders-proofs.md)
- [A region that fails](a-region-that-fails.md)
- [The pace and a million players, in the flow model](a-million-in-the-model.md)
- [An origin under load](origin-under-load.md)
- [One budget of work](one-budget-of-work.md)
- [Why a starved player stopped uploading](a-starved-player.md)
- [Making overload cost only time](overload-costs-only-time.md): few senders, longer waits and a longer period for a starved peer
- [Tagging far ahead](tagging-far-ahead.md)
- [Tag pages in a file](tag-pages-in-a-file.md)
- [A seeder with 2,000 links](two-thousand-links.md)
- [A cheaper seeder](a-cheaper-seeder.md)
- [Mixing a series](mixing-a-series.md): a request's blocks by a fast transform, and what each pass over a payload costs
- [The packet path's last tenth](the-packet-paths-last-tenth.md): a whole launch's profile, servers' periods, and fewer hurries
- [A seeder in shards](a-seeder-in-shards.md): packet loops that start at need, and share one uplink fairly
- [A seeder's lock, and other mends](a-seeders-lock.md)
- [Three small savings](three-small-savings.md): profiles of a source and a waiting player, a wider prefetch, and two trials that were dropped.
- [Modelling the full launch](modelling-the-full-launch.md)
- [The swarm outlives a release](the-swarm-outlives-a-release.md)
- [Evidence across a change of release](evidence-across-releases.md)
- [Hotfixes in the lab](hotfixes-in-the-lab.md): what one costs in mid-launch, and what the random family found.
- [Following a channel on real processes](following-a-channel.md): one node under several peers, what a lingering update may do, and the delta back

## For the studio

- [Shipping through a store](the-store.md)
- [The studio's service](the-studios-service.md)
- [Pruning a store](pruning.md)
- [Updating an installed game](updates.md)
- [A shorter manual](a-shorter-manual.md)
- [A manual for newcomers](a-manual-for-newcomers.md)
- [A release as a folder of objects](a-folder-of-objects.md)
- [A hotfix costs what it changes](a-hotfix-costs-what-it-changes.md)
- [Guarding a release, and opening what users stored](guarding-a-release.md)
- [A channel records its own history](a-channels-history.md)
- [One state for an install](one-state-for-an-install.md)
- [The ledger: its format, and what the model changed](the-ledger.md)
- [The ledger's second format](the-second-ledger.md)
- [A swap with no lock](a-swap-with-no-lock.md), and a bucket's faults
- [What the mends of 8d381e4a changed in its bugs' scripts](what-the-mends-of-8d381e4a-changed.md)
- [Whose release is signed again](whose-release-is-signed-again.md): `revoke --keep`, and what a handover ends
- [Random histories of a game's life](a-games-life.md)
- [The studio's commands on the ledger](the-studios-folders.md)
- [Ledgers in the swarm](ledgers-in-the-swarm.md)
- [An install follows the ledger](an-install-follows-the-ledger.md)
- [Stops that hold](stops-that-hold.md)
- [What an import believes](what-an-import-believes.md)
- [Installing at the speed of the disk](installing-at-the-speed-of-the-disk.md)
- [One planner for an install, and a quick update in twice the time of `find`](one-planner.md)
- [One hash of a pak, one layer for files, and what holds a download](one-hash-and-one-layer.md)
- [The formats of a live game](formats-of-a-live-game.md), a design of which parts and the seal are still to build
- [A library for any launcher](embedding.md)
- [One call in C, Node and C#](bindings-for-one-call.md)
- [One way in](one-way-in.md): one call, one progress figure, the CDN with no ticket, and sharing between updates
- [How folders are laid out](how-folders-are-laid-out.md)
- [When to turn to a web mirror](web-mirrors.md)
- [Players first, and a pace](the-bill.md)
- [Meeting a signed deadline, and no sooner](meeting-a-deadline.md)
- [An allowance for each ticket](an-allowance-for-each-ticket.md)
- [Nothing from across an ocean](nothing-from-across-an-ocean.md)
- [Mirrors behind real proxies, caches and CDNs](mirrors-behind-real-paths.md)
- [Windows, and folders of many files](windows.md)
- [Changing a launch after it has begun](statements.md)
- [Only a yes changes a game](only-a-yes.md)
- [An origin after a start](an-origin-after-a-start.md)
- [A game on a CDN alone](a-cdn-alone.md)
- [Channels](channels.md)
- [Sealed releases and parts](sealed-releases-and-parts.md)
- [Attacking a live game](attacking-a-live-game.md)
- [Playing mode](playing-mode.md)
- [Saying why a download stands still](stalls.md)
- [What the dashboard can know](what-the-dashboard-can-know.md), and [Is something wrong?](is-something-wrong.md)
- [A studio's month](a-studios-month.md)
- [One rule for following a channel](one-rule-for-a-channel.md)

## Testing

- [What the random launches found](what-the-simulator-found.md)
- [Suspicions that did not hold](suspicions-that-did-not-hold.md)
- [An independent check](an-independent-check.md)
- [Trying the new features together](trying-the-new-features-together.md)
- [Reading the replaced tests](reading-the-replaced-tests.md)
- [Checking the ledger's tests](checking-the-ledgers-tests.md): promise 8, the three additions, and 254 tests that went
- [Checking the tests that changed with vouchers, real lines and repaired paths](checking-the-changed-tests.md)
- [Attacking the yes, the spool and the install's state](attacking-the-yes.md)
- [Wrong answers that nothing tells apart](what-cannot-be-told-apart.md)
- [Attacking channels, hotfixes and the install pipeline](attacking-a-live-game.md)
- [Checking every promise](checking-every-promise.md)
- [Checking the yes on real processes](checking-the-yes.md)
- [Who says yes](who-says-yes.md)
- [Checking objects, tripwires and channels on real processes](checking-objects-and-tripwires.md)
- [Checking pre-loads, lists of seeders and deadlines on real processes](checking-pre-loads-and-lists.md)
- [Checking paced scans and graded shares on real processes](checking-scans-and-shares.md)
- [Checking the features together](checking-the-features-together.md): one swarm, rollouts, `serve` and `prune` under faults
- [Checking a studio, its launchers and a seeder's shards on real processes](checking-a-studio.md)
- [Settling the promises](settling-the-promises.md)
- [Tests that were made strict again](tests-made-strict-again.md)
- [Finding tests that fail now and then by holding threads up](holding-threads-up.md)
- [Failing each call, and cutting the power at each step](each-call.md)
- [Do the tests guard the eleven rules?](the-eleven-rules.md)
- [A specification that a stranger can follow](a-specification.md)
- [A specification in plain words](a-specification-in-plain-words.md)
- [Attackers](attackers.md)
- [Circles of imports](import-circles.md)
- [Judging a record](judging-a-record.md)
- [A checker that can fail](a-checker-that-can-fail.md)
- [The test network](test-network.md)
- [Real lines: small packets, reordering and policers](real-lines.md)
- [A slower clock for real processes](a-slower-clock.md)
- [A studio's path in the lab](a-studios-path-in-the-lab.md)
- [CI in a quarter of an hour](ci-in-a-quarter-of-an-hour.md)
- [The simulator runs hosts side by side](simulator-hosts-in-parallel.md)
- [A small launch that fails as the stampede did](a-twin-of-the-stampede.md)
- [A faster simulator](a-faster-simulator.md)
- [A larger simulator](a-larger-simulator.md)
- [Simulating the whole launch](simulating-the-whole-launch.md)
- [The widest simulations](the-widest-simulations.md)
- [A leaner simulator](a-leaner-simulator.md)
- [Withdrawals in the simulator](simulating-withdrawals.md)
- [NATs in the simulator and the flow model](simulating-nats.md)
- [Charging simulated peers for processor time](charging-for-processor-time.md)

[Rules that were taken out again](rules-taken-out-again.md) says why the latest rules for scans, shares and introductions are not in the product.
