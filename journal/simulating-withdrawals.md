# Withdrawals in the simulator

Statements used to live in `runtime`, where neither the simulator nor the checker saw them, and every fault in them was found by hand on real processes.
[They are now one state machine](only-a-yes.md), so random launches can try them among crashes, wipes, rollbacks and partitions.

## What the rules rest on

The node records `withdrawn` and `cleared`, and the first plan was to judge those lines. But a node that takes silence for a yes would also write that it had a yes.
So the simulator notes what goes into a process and what comes out: the withdrawal, each seal, each stamp that verifies for one of those seals, the receipt, the question and the act.
Only 8c and 8e read the record. The price is that real runs are not judged for promise 8, beyond 8e.

The rules say what must never happen, but "whoever it can reach" needs times. Each is the product's own with some room, and is listed in [the checker's page](../lab/checker/README.md).
The sharp edges need none: a nonce that was sent before the question is no yes for a commit, and an origin that has heard says no yes to any later nonce.

## Choices

| question | options | chosen |
| --- | --- | --- |
| Where are withdrawals drawn? | In the 400 launches of the tests, or in further ones. | Further ones, from a random stream of their own. A withdrawal ends a launch early, and would have hidden its late faults. |
| What of the other promises afterwards? | Switch them off, or treat a peer that has heard as stopped. | The second. Peers that have not heard must still expel in time among themselves. Only 5a is let off, since a player's sources may all have left. |
| How does the publisher call? | As a host on the network, or straight into the origin's process. | Straight in, until it has a receipt. A host that is no peer would need a place in every table of the plan. So `withdraw`'s own calls are left to the tests on real processes. |
| What do attackers do? | Their honest node would stop and pass the withdrawal on. | They are never shown it. They go on serving blocks and carrying seals, which is the worst for a player behind them. |
| When do faults come? | As the launch has them. | Also up to three at the origins, from a second before the withdrawal to seven after. |

## Results

At the machine's first commit, 650 launches broke no rule of promise 8. In them 9,090 peers heard of a withdrawal, and 3,678 commits were made, 96 on a mirror's yes.
153 commits and 362 saves came after the withdrawal was signed, by players that it had not reached. Three launches were late to expel, each before any withdrawal.
After its later fixes the first 200 were run again, and kept every promise.

Seven flaws in `scripts/flaws` show that the rules can fail on a running product. Two were missed at first, because the product has a second way: a peer that gets no stamps looks at the mirrors,
and so does one that uses them. Those two flaws now turn that off as well. 8e and 8g have only hand-written launches: a forged statement is refused in `trust`, where no flaw can be planted.
