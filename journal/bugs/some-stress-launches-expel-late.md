# Some stress launches expel late, for causes that have not been traced

Found as new. Severity S2. Open.

**Found by.** Developers, in sweeps of fresh stress launches.

**How it showed.** `patchswarm-lab sim --random 1 --seed N` breaks 4a or 4c for N = 92000117 and 92000599, and did for 33000108, 33000608 and
33003554. In 92000028 a suspension lapses; that launch held at `89e6924`, but any change reshuffles a launch. The same sweep of 1,000 had two that
break 5e, 92000433 (no path could be found) and 92000464, which were not traced either. None breaks promises 1 to 3.

**Cause.** Not known. They may be other open bugs: the lapse looks like [this one](a-partition-let-a-culprit-back-in.md).

**Fix.** None has been tried.

**Test.** `stress_launches_whose_lateness_has_not_been_traced_expel_in_time` in `lab/sim/tests/late_expulsions.rs`.

**Cost.** None.

**Still open.** A few stress launches in a thousand shut a polluter out late, or let one back in for a time, for causes that have not been traced.
Left to try: trace them. The expected failure is `stress_launches_whose_lateness_has_not_been_traced_expel_in_time`.
