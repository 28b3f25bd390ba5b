# When an origin doubts its clock

**The problem.** By default an origin has no time servers, and [its clock is the time](clocks-by-true-time.md). [One that was eight days ahead](bugs/an-origins-wrong-clock-expired-a-channel.md) stopped every right player, and a step refused them all for a moment.
Promise 5e wants wrong clocks refused, and 5f wants right ones served. An origin that is ahead beside a right player sees just what a right origin sees beside a slow player, so it needs some other sign.

The options were weighed by reading, and only the last was built.

| option | what speaks against it |
| --- | --- |
| Require time servers. | Every present deployment and the tutorial would stop. |
| Abstain whenever the kernel calls the clock unsynchronised. | The machine that ran our tests has a right clock, and its kernel says so all the time. We cannot ask Windows or macOS at all. No default origin there would refuse any clock, which gives up 5e. |
| Let the players outvote such a clock. | [Votes were tried](whose-word-on-the-time.md), and let liars decide. |
| Compare with the `Date` of the channel's web server. | It would show an error of a minute. But a folder has none and a cache's is old. It remains the best next step. |
| Abstain on a sign that the origin sees itself, unless a time service vouches for the clock. | An error that was there at the start stays unseen. |

**The sign** is a step of more than `S/2` against the monotonic clock.
A step may be a repair, so the origin believes neither the old time nor the new. A span that held both would refuse clocks outside it and be too wide to correct them.
The doubt ends when the step is undone, a time service vouches for the clock, or drift at a thousandth could explain it.

**Two more signs were built and undone,** since each turned a delay into a wrong answer.

- A ledger from the future. Its date is only the pushing machine's clock, so [one push silenced a right origin](bugs/a-push-from-a-fast-clock-let-wrong-clocks-in.md).
- A channel that only this clock expires. Channels then expired by the ledger's date plus the time for which the origin had held it, so [each restart gave another term](bugs/a-restarted-origin-confirmed-an-expired-channel.md). A stored count would still miss downtime and an empty disk.

A middle way was weighed by reading: past the expiry, abstain and confirm nothing, and let players go by the direct URL. But a right origin beside a slow player looks the same, and that player would install from an expired channel with nobody to correct it. So an origin that starts eight days ahead still stops right players.

**A warning that we missed.** `a_lone_origin_with_an_empty_disk_says_no_yes_once_its_channel_has_expired` failed under the second sign, and we changed its set-up to fit. The test was right, and has its set-up back.
