# A slower clock for real processes

**The problem.** A player of `kestrel-1k` takes 4 to 6% of a core, so a core carries about twenty. Every test of scale on real processes was capped by that, and
one that went past it measured starvation: 50,000 players collapsed on full processors. The lines in those launches are slow and the cost is in waking up, so
smaller patches or rates do not help. If time passes K times more slowly, each peer does the same work in each of its seconds, and a core has K times as many of them.

## Options

- *A switch in the program.* It would have to reach every `Instant`, tokio's timers and the waits of other people's libraries, and it could slow a player's machine by accident. Not built.
- *A time namespace.* It shifts clocks, and cannot change their pace.
- *`libfaketime`.* It is one more package for every machine, and we would still have to find out which of Rust's waits it reaches. Not tried.
- *A preloaded library of our own.* Chosen. The lab carries it, puts it in an unnamed file, and starts itself again under it. So the lab's own timers, its delay line, the attackers, nginx, chronyd and
  miniupnpd are all slowed by one rule, and none of them knows. The lab then checks its clock against the kernel's, since a library that fails to load is only a warning.

The product's one change is that its monotonic clock now comes from the C library. rustix reads the kernel's directly, and clippy now forbids that call.

## What the kernel times

| what | under `--slower` |
| --- | --- |
| shapers | The rate is divided by K. Bursts and queues are in bytes, and stay. |
| NATs' and firewalls' memory of a UDP flow | multiplied by K |
| times of files | slowed, both when they are read and when they are set, or a file that was just written would seem to come from the future |
| packets' arrival times, and the time that `adjtimex` vouches for | slowed |
| TCP's least timeout, keep-alives and user timeout | multiplied by K |
| TCP's first timeout, delayed acknowledgements and congestion control | real time. So TCP recovers sooner than it should. |
| a fleet's real delays and cuts | The fleet file gives real time, and the lab divides by K. |
| processor time, a disk's speed, the cache's write-back | real, so they seem K times faster |
