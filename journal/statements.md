# Changing a launch after it has begun

How players ask for a withdrawal has since been replaced: see [Only a yes changes a game](only-a-yes.md).

## The problem

A studio could not add or move an origin, and could not stop a bad patch: players finished it from each other with every origin stopped.
A review of the plan found two traps. If statements are simply numbered, a later one that adds a mirror undoes a withdrawal. And a peer that has
missed the statement that adds an origin would ban honest neighbours for relaying that origin's stamps.

## An origin that others have not heard of

| option | verdict |
| --- | --- |
| Treat an unknown origin as a question: hold the message, and ask for the statement | Stamps, keys, pages, tickets, logs and surveys would each need it. A proof whose ticket that origin issued would not verify with the manifest alone (promise 3b) |
| Send the statement first on every link, and rely on the order | Right for one lane, but the evidence lane can overtake it. The same trouble with proofs |
| Attach the statement to all that an added origin signs | Hundreds of bytes on every tag page |
| **Name spare keys in the manifest** | Chosen. No origin is ever unknown, so no verifier changed |

The spare keys are derived from the publisher's key, so there are no more secrets to keep. They cost up to 480 bytes of manifest. A thief of the publisher's key can now act as an origin of
a running launch, which any design that adds origins allows. No statement takes a key back: a proof must stay valid for good.

## Order

A statement gives whole lists, not changes, and a peer keeps only the greatest under one total order, in which a withdrawal is the top. So delivery order and
replay cannot matter, and the tests try every order. Whole lists have one danger: a publisher that has lost its last statement would drop what that one added.
`amend` therefore asks the origins for theirs before it builds on it.

## Who carries it

The runtime does, not the state machine: it needs no timer, no route and no ticket. It is a plain flood, which costs one small message a link each way.
The simulator therefore does not exercise it, and the tests use real processes.

We first meant a withdrawn player to exit at once. But it may be its neighbours' only way to hear, so it waits for each to answer with its own copy, for 2 s at most.
Origins and seeders stay up to tell players who come back wiped. A player that reaches only a mirror asks for `URL.statement`.

## Figures

`bench/withdrawal/run.py`, with 100 real players on loopback, 10 of them lingering with a saved patch, and a key interval of 5 s. The machine was shared. Times run from the start of the command.

| told | the last player stopped | the last exited | saved patches kept |
| --- | --- | --- | --- |
| the origin | 0.02 s | 0.54 s | 10 of 10 |
| one player, with the origin killed | 0.04 s | 2.26 s | 10 of 10 |

A second pair of runs, at `7c442aa`, stopped the last player in 0.04 and 0.05 s. The `formats` fuzz target, which now covers statements, found nothing in 6.7 million inputs.

Loopback has no delay. A real swarm adds half a round trip for each hop, and 250,000 players with a dozen links each are about six hops across. We have not measured that.
