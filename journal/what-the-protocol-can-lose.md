# What the protocol can do without

**The problem.** We aimed to make `crates/protocol` a fifth smaller than its 11,880 lines, tests aside, by rewriting the control plane
once. The rewrite left 12,275, because suspensions that outlast restarts, NAT traversal and housemates came in as the old senders went
out. Much of the rest had been added for one failing seed at a time, so we suspected that the rewrite had made many rules needless.

**The trial.** At `04247e2` we put 24 rules behind a switch each, and turned them off one at a time. Each build ran the tests in
`crates/protocol/tests/rules`, 2,500 launches of the stress family from seed 3,100,000, and four scenarios on two seeds. With every rule
on, 17 of those launches fail. A difference of less than about 8 is within chance, so this finds only the rules that matter often.

| rule that was turned off | launches that fail | what else changed |
| --- | --- | --- |
| Accusing with a sketch and one chunk | **59** | `slow-witness` expels in 1.76 intervals, not 1.07; five tests fail |
| A source names what it has not sent yet | 18 | `scarce` scores **4.5**, not 1.47 |
| New peer ids wait while culprits keep returning | 17 | `slow-witness` scores **1.67**, not 1.46; four tests fail |
| Twelve rules against one attack or fault each (below) | 15 to 21 | one to three named tests fail for each |
| A neighbour that keeps answering is excused for a while | 20 | nothing |
| A peer whose evidence is not heard looks for new neighbours | 18 | nothing |
| A crowded peer stops taking places from others | 17 | nothing, but it is for large regions that are cut off, which this family lacks |
| A newcomer's first generations skip the wait for a key | 17 | `kestrel-100` scores 1.280, not 1.265 |
| Accusations go first to neighbours that have brought evidence | 14 | nothing |
| Unlisted proofs are pushed to a nearer neighbour whose tally differs | 16 | nothing |
| A key that comes unsealed brings a seal at once | 17 | nothing |
| A lost route is announced early | 16 | nothing |

The twelve are: keeping evidence that overtakes a hello, the early check far from the origins, the reserve of failed blocks, the backlog of
unlisted culprits, the queue of guests, naming a contact only once, the lonely peer's calls, a newcomer's calm dialling, the crowd's
back-off from origins, the budget of stamps, sending a page only once, and asking nearer neighbours for pages. The run without the
last switch, for neglected senders, was stopped before it ended.

**What we concluded.** The guess was wrong in the way that matters. The large rules pay for themselves, and most of the small ones guard
against an attack that a named test stages, although random launches seldom do. The four in the last rows come to about 50 lines,
and we removed them. Of 5,100 more launches, from seed 5,200,000, 25 failed with them and 26 without; 21 were the same launches.
Even all 24 together are under 1,000 lines, where the aim asks for more than 3,000.

| other ways to reach the figure | why we did not take them |
| --- | --- |
| Move `store` and the surveys into crates of their own | That is 1,270 lines, but the system would be no smaller. |
| Drop features: surveys, hints for cold disks, near players and housemates | Each was asked for, and each has a measured gain in its own entry. |
| Denser code | The aim rules it out, and the code is already too dense in places. |

**The aim is missed.** The crate will get smaller only through a design that needs fewer rules. The likeliest one is to give up promise 4 for
peers that reach no source at all. Guests, isolated dialling, passing suspects from hop to hop and flooding unlisted proofs all exist for them.
