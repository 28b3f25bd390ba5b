# The simulator runs hosts side by side

> **Partly replaced.** [A faster simulator](a-faster-simulator.md) later put a keyed hash in place of the signatures.

**The problem.** The simulator is for tuning as well as for finding faults, so it has to run `kestrel-1k`, with
three million blocks, while someone waits. Every block is really signed and verified, and a seed must still
decide the whole run.

**Where the time goes.** `ten-colluders` on one thread took about 100 s of processor time for 580,000 blocks.
By `perf`, Ed25519 was a little over half, the network model and its agenda about a tenth, and the node's
scheduling about a tenth. A third-size `kestrel-1k` took 175 s for a million blocks.

**Options.**

- *Leave signatures out.* It would halve the time, and the simulator would no longer test what attackers forge.
- *Run only the store's jobs on a pool.* With those shares it could gain little more than a factor of two.
  Not built.
- *Run whole hosts in parallel.* Hosts share nothing but packets. If no packet is quicker than 1 ms, every host
  can run 1 ms ahead without hearing from another. Chosen.

The price is the floor of 1 ms each way, and that attackers, who share a memory, run on one thread in a fixed
order. A test compares every peer's record between one thread and three.

**What went badly.** Each slice ends in a barrier, so a thread that loses its core holds up all the others.
All our timings are from a machine with far more work than cores. `launch-100` without attacks took 36 s on
eight threads, for 108 s of processor time, at a load of about 15. `kestrel-1k` without attacks, run to its
deadline of 300 s, took 14 minutes on eight threads, for 16.5 minutes of processor time, at a load of 50 to 140:
no gain at all (on six threads at a load of 75 to 105, a run that ended at 169 s took 9 minutes, for 13 of
processor time). On a busy machine, set `RAYON_NUM_THREADS=1` and run several seeds at once, as the random mode
does. The gain on an idle machine has not been measured.

**A wrong guess.** We first modelled the transport from its description: one chunk a turn, dials that all
start at once, a downlink queue that is ours alone. The real one paces dials, and once the model did, it showed
that a peer without a route dialled faster than the transport would let it. The model now takes its rules from
`crates/net`, one by one.
