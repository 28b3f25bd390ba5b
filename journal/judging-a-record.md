# Judging a record

> **Partly replaced.** [A checker that can fail](a-checker-that-can-fail.md) has the present rules for witnesses, paths and suspensions.

**Problem.** One checker must serve thousands of small simulated launches, real runs with hundreds of megabytes of records, and
10,000 peers on machines that share no disk. It must also be hard to satisfy by accident. [docs/record.md](../lab/checker/README.md) has
the readings; this is how they came about. All times are from a machine that was busy with other work.

**Two steps.** Whatever concerns single blocks is decided where the peer ran. Only extremes leave the machine: for each key the
latest arrival that passed and the earliest acceptance, and for each sender a process's first bad block. The price is that, across
machines, sends and receipts are matched by count and not one by one. Both ends still judge every block against the patch.

A simulated `ten-colluders` leaves 340 MB of records, which take 1.2 s and 192 MiB to judge on eight threads. Its blocks are tiny, so
that figure leaves out most of a real run's encoding.

**One rule for the expulsion deadline.** Promise 4 has a main case and a list of edges. They all follow from one stopwatch, which runs
while a peer is linked to the same witness and has not shut the injector out. Counting anyone who holds the proof as a witness means
that the first victim's death excuses nothing once a proof exists.

**Paths by classes.** Peers that every cut treats alike have the same paths; a test compares this with a search over single peers.
The first version began a new era whenever any class emptied or filled, and sorted all pairs' windows afterwards. It was stopped after
more than a minute on made-up summaries of `kestrel-10k` with 300 injectors and 30 overlapping random partitions. Now only the cuts in
force divide time, and covered windows are dropped at once:

| random partitions of 500 peers | 0 | 1 | 8 | 30 |
| --- | --- | --- | --- | --- |
| time to merge 258 summaries | 5.7 s | 5.8 s | 7.4 s | stopped at 40 s |

The cost is still quadratic in the classes, so dozens of overlapping random partitions of a large swarm remain slow.

**Size.** One of those summaries, with 40 peers, is 421 KB in postcard and 102 KB after gzip. We had expected names of eight bytes to
be enough alone. Real times are less regular than the made-up ones, and will compress less well.

**A wrong guess: wiped proofs.** At first an expulsion whose proof a wipe had erased was accepted if any other honest peer had a proof,
or had received a bad block from that key. Two of the first 300 random launches failed this with nothing wrong in that peer: an
attacker had handed it a true proof against a throwaway key, and it was wiped. The rule was also too kind, since it never saw the
peer's own evidence. Now the harness copies the proofs before it erases a disk, and every expulsion needs its own.
