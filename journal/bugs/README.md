# Bugs

One page for each: how it showed, what caused it, how it was mended, which test shows it, and what the fix cost. S1 is lost data or
a wrong answer, S2 a crash, a hang or a broken promise of [the brief](../../docs/brief.md), and S3 another broken promise. The ids are
those that the independent reviews gave them. `scripts/index-bugs` writes this page.

## Not mended, or not wholly

| severity | what went wrong | found as | state |
| --- | --- | --- | --- |

## Mended

| severity | what went wrong | found as | state |
| --- | --- | --- | --- |
| S1 | [A quick mirror installed a release whose withdrawal lay on that mirror](a-mirror-outran-the-withdrawal.md) | O10 | mended |
| S1 | [A server with `--also` served a withdrawn release again, and forgot its culprits](also-forgot-withdrawals-and-culprits.md) | O2 | mended |
| S1 | [An origin confirmed a withdrawal before it was on the disk](a-confirmed-withdrawal-was-lost.md) | O7 | mended |
| S1 | [`amend` undid an earlier amendment that it had failed to learn of](amend-built-on-a-stale-list.md) | O12 | mended |
| S2 | [1,100 tickets could keep an isolated peer from its only way in](guest-queue-shuts-out.md) | K12 | mended |
| S2 | [A caller with no ticket could stop a peer from dialling anyone but origins](stranger-says-full.md) | L4 | mended |
| S2 | [A generation was refetched while a mirror's copy of it was being written](refetch-during-an-import.md) | J6, L7 | mended |
| S2 | [A mistyped origin address was signed, and then nothing could start](a-mistyped-address-was-signed.md) | O4 | mended |
| S2 | [A player whose events were not read ignored `stop` and never exited](unread-events-made-a-player-deaf.md) | O5 | mended |
| S2 | [A rotten origin took so long to mend itself that polluters went unnoticed](rotten-origin-mends-slowly.md) | C5 | mended |
| S2 | [A withdrawal erased the amended addresses](a-withdrawal-erased-the-addresses.md) | O6 | mended |
| S2 | [After `amend`, a server with `--also` could not start](also-could-not-restart-after-amend.md) | O3 | mended |
| S2 | [After one stall, a busy origin never again made a tag page in time](origin-never-catches-up-with-tags.md) | L1 | mended |
| S2 | [An unsigned manifest or statement made a pinned player take 1.6 GB](unsigned-bytes-filled-memory.md) | O8 | mended |
| S2 | [Blocks that took over five seconds each were all thrown away, and slower senders were banned](slow-blocks-thrown-away.md) | L5 | mended |
| S2 | [Hostile children could keep tag pages from a seeder's other children](children-keep-pages-from-each-other.md) | K6 | mended |
| S2 | [One ticket that called again and again filled a source's queue of mixes without limit](calling-again-queues-mixes.md) | L3 | mended |
| S2 | [Two neighbours could keep a player from its last blocks for ever](colluders-hold-the-last-blocks.md) | L2 | mended |
| S2 | [With no keys, two polluters could keep a failed generation to themselves for ever](polluters-take-turns-at-a-refetch.md) | J3, L6 | mended |
| S3 | [A few neighbours could take all the room for requests, and sit on it](hogs-take-the-room-for-requests.md) | L9 | mended |
| S3 | [A password in a URL was printed in errors](passwords-in-urls-were-printed.md) | O16 | mended |
| S3 | [A web page could read the dashboard, and idle callers held up `/health`](the-dashboard-answered-any-name.md) | O16 | mended |
| S3 | [Five sentences about options were false](options-did-not-work-as-documented.md) | O16 | mended |
| S3 | [Idle liars could cut an honest player's share of a source to a thousandth of a liar's](idle-liars-set-the-median.md) | L8 | mended |
| S3 | [In Node, an undefined `publisher` meant no pin](node-took-undefined-for-no-pin.md) | O16 | mended |
| S3 | [Nothing could stop a job that was fetching its manifest](the-manifests-fetch-could-not-be-stopped.md) | O11 | mended |
| S3 | [The check before a release passed seeders that were empty or had a player's ticket](the-check-before-release-missed-bad-seeders.md) | O16 | mended |
| S3 | [The swarm and a mirror together exceeded `--down-mbit`](swarm-and-mirror-passed-the-limit.md) | O15 | mended |
| S3 | [`--up-mbit 0.01` sent nearly three times that](the-lowest-limits-were-not-kept.md) | O16 | mended |
| S3 | [`amend` did not know a release's mirrors](amend-did-not-know-a-releases-mirrors.md) | O13 | mended |
