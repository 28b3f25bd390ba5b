# Whose word on the time counts

## The problem

An origin judged its own clock by its neighbours' votes, so whoever held enough tickets could make it doubt a right clock, and serve wrong ones.
Ten bug pages shared one argument: add the same amount to every clock, and no peer can see it. A right origin among wrong players has the same inputs as a wrong origin among right ones.

## The choice

| option | verdict |
| --- | --- |
| Only origins vote, or none | One fault of NTP would again [strand every player](bugs/origins-share-a-wrong-time.md) |
| Listed seeders vote too | A listed seeder may be hostile |
| `--correct-clock` for all | The brief has a wrong clock refused |
| Origins ask time servers | It would send packets to hosts that the operator never named to us, and repeat what the system does |
| **Ask the kernel whether a time service keeps the clock** | Chosen. It is one call that sends nothing, and no neighbour can change its answer |

That answer is the input that tells the two histories apart. The rule is that a synchronised clock outranks every other.
Votes are left for an origin whose clock nothing keeps, which is the one that is likely to be wrong.

The kernel's bound on its error grows by 0.5 ms a second between checks, so with a usual service it passes `S` while the true error is a few milliseconds.
We accept up to 1.25 s, and do not add the bound to a stamp's span.

A system call filter may kill a process for `adjtimex`, since the same call can set the clock. Under a filter, a forked child therefore tries it first.

## Seventeen launches

These broke 5e or 5f in a sweep of 3,000 from seed 77000000, or after later changes. The usual draw gives no origin a time service, and is as it was.

| seed | cause | as drawn | with `--time-service` |
| --- | --- | --- | --- |
| 77000018 | [One origin's doubt kept putting off another's refusal](bugs/a-refusal-waited-for-a-thaw-too-often.md) | holds | holds |
| 77002227 | [A slow stamp put off the refusal of a clock that had itself jumped](bugs/a-refusal-waited-for-a-thaw-too-often.md) | 5e holds | 5e holds |
| 77000742 | [Frozen seeders bore each other out](bugs/frozen-clocks-were-taken-for-witnesses.md) | holds | holds |
| 77001814 | [Frozen seeders outvoted a right origin](bugs/frozen-clocks-were-taken-for-witnesses.md) | holds | holds |
| 77002650 | [Slow clocks had an origin drop its backers' votes](bugs/slow-clocks-forced-a-recount.md) | holds | holds |
| 77001178 | The link to a 0.7 Mbit/s origin took 1.2 s among 25 callers, and the first stamp 1.2 s more | holds, perhaps by chance | holds |
| 77001251 | Not traced: it already held | holds | holds |
| 77000723, 77002969 | [Most neighbours lean the wrong clock's way](bugs/a-crowd-of-wrong-clocks-passes.md). Set every clock back by 0.2 s and 0.7 s, and that clock must be served | breaks 5e | holds |
| 77001638 | [A cut leaves a repaired origin with one liar](bugs/a-wrong-clock-alone-with-a-doubted-origin.md). Set every clock 3 s ahead, and the doubt is right | breaks 5f | holds |
| 77000400, 77000889, 77001963, 77001965, 77002371, 77002522, 77002869 | [No way to an origin could be found](bugs/wrong-clock-with-no-origin.md). The checker follows every address that a peer was given or could have heard, and no chain of them led to an origin for as long as 5e allows | break 5e | all but 77001963 break 5e |

## Fresh launches

Before these changes, 21 launches of a sweep of over 5,000 from seed 90000000 broke 5e. In six, no way to an origin could be found for long enough. Of the other 15, three now hold as drawn, and 14 with `--time-service`.
The one that does not is 90003716, whose origin is [frozen and then restarted](bugs/a-time-service-does-not-notice-a-freeze.md). The twelve that fail as drawn were sorted by their plans and by when each origin doubted itself:

| cause | seeds |
| --- | --- |
| [The origin's neighbours lean the wrong clock's way](bugs/a-crowd-of-wrong-clocks-passes.md) | 90000680, 90003099, 90004970, 90005116, 90005783 |
| Wrong clocks outvote right origins | 90002619, 90002816, 90003716 |
| [One wrong neighbour raises or keeps up a doubt](bugs/a-wrong-clock-alone-with-a-doubted-origin.md) | 90001147, 90002807, 90003931 |
| [Wrong seeders fit the span of an origin that was stepped](bugs/a-wrong-clock-fits-a-doubted-origin.md) | 90004530 |

With the system's answer and the stamps' mark ignored, each of the tests in `synchronised_clocks.rs` that the bug pages name as a test of this rule failed.
A real origin and a real player both ran under a filter that kills for `adjtimex`.

## What was not tried

No test has run beside a real time service. Real processes take the answer from [a file](../crates/runtime/src/patch/mod.rs), and a unit test covers the reading of the kernel's.
Only Linux is asked.

Later rules [mend 77001638, 90001147, 90002807 and 90003931](bugs/a-wrong-clock-alone-with-a-doubted-origin.md) as they were drawn.
