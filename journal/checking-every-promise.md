# Checking every promise

[The list of promises](../docs/promise-list.md) is checked against real processes by two commands, which share no code with the system.

```sh
tools/independent-check/history SEED [PROGRAMS]     # a launch under random faults, judged from what its clients saw
tools/independent-check/situate [PROGRAMS]          # set situations, for what a random history does not reach
```
