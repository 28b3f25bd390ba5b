# Mirrors behind real proxies, caches and CDNs

It replaces what [the first page on mirrors](web-mirrors.md) says of requests. When to turn to a mirror is unchanged.

## The problem

A trial against troubles that other tools' users have reported left players at 0% in four ways: connections that break after 6 MiB, a scanner that holds an answer for
10 s, a 206 that is shorter than asked, and a server that ignores ranges. A cold nginx cache was made to fetch a file five or six times. One 503 ended a run, a portal's
page was called a forgery, and a cache hid a new release. The cause was one: a request was all or nothing, had 10 s, and taught the next one nothing.

## What was chosen

**A fetch that holds bytes does not give up** for two minutes. The other way was to store partial generations for the planner to hand out again. But the planner already lets
the swarm or another mirror overtake a fetch after 5 s, so holding on costs nothing and needs no store.

**Wait, and only then ask for less.** Halving after 10 s was the obvious cure for a scanner. It throws away the 8 MiB that the scanner has taken, is of no use against one that
holds every answer for a fixed time, and makes a cold cache start another whole fetch. So the first wait is 30 s. The trial's scanner now takes 16 MiB for a patch of 16.

**The first request is for a file's last byte.**

| against a cold cache | verdict |
| --- | --- |
| wait longer | the first range is answered when the fill gets there, and the next request starts a second fill; reasoned, not built |
| one request for the whole file | right for a first download, but it loses the random order and the parallel connections, and a delta is a small part; not built |
| `bytes=-1` | the true end even of a compressed copy, but a form that simple servers lack; not built |
| **the last byte, by its number** | 1.0 times the file, in 49 s; before, 5 to 6 times in about 60 s |

It costs a sound mirror one round trip for each file that is split. The request belongs to the mirror and not to a fetch, or a swarm that overtook the fetch would start a new fill.
A silent server cannot be told from a filling cache, so one lost probe costs 30 s and a second for each MiB.

**A whole file is read through, by generations in order,** and the open answer is handed from one fetch to the next.

**A second request gets past a cache that ignores `no-cache`,** as nginx does. Through such a cache a withdrawn release was installed on a stale "current" statement.
A random query on every first request would break signed links, and servers that refuse queries. So it is sent only after an answer that a cache may have kept, with `If-None-Match`.

**Proxy variables are parsed here,** and the library only matches `no_proxy`. It prefers upper case, lets an empty variable hide its twin, and cannot take `CORP\me`.

## What went wrong on the way

`bench/mirror/troubles` runs 100 seeds through a proxy that mixes the troubles. The cost is the greater of what the player and the proxy's cache fetched, over the patch's size.
A seed fixes the troubles and their chances; which request meets which depends on timing.

| seen | cause | change |
| --- | --- | --- |
| 1.46, after five whole answers | four at once passed for a server with no ranges | a mirror that has given ranges must keep it up for 5 s |
| 1.41, seed 2 | only files of 4 MiB or more were probed | 256 KiB |
| exit 3, seed 0 | a portal's page for a statement, gone by the next request, passed for a damaged file | a page is a refusal |
| 1.26, seed 6 | each compressed file of a folder was first asked for by range | the last file's encoding is remembered |
| not done in 120 s, seed 56 | each chance failure made the whole mirror rest, and two halved the requests | two in a row are borne |
| 2.00, seed 67 | a compressed copy is longer, so the probe ended before the fill | wait a tenth longer |

Then all 100 finished: the median cost was 1.006, and the worst three were 1.178, 1.113 and 1.105. The likely cause of what is left is whole answers that the player hangs up on, each of which has filled a socket's buffer.

## Against curl

`bench/mirror/against-curl`: 100 Mbit/s, 40 ms, nginx, by turns. The program was a debug build, on 3 cores of a machine with a load of 90 to 140. The target was 1.1.

| patch | curl, s | UDP blocked, over curl | origin dead, over curl |
| --- | --- | --- | --- |
| 128 MiB | 11.8 to 12.1 | 1.086, 1.062, 1.044 | 1.075, 1.073, 1.064 |
| 16 MiB | 1.7 to 1.9 | **1.44, 1.36, 1.34** | **4.8, 5.0, 5.0** |

The small patch misses. A player is about 0.7 s behind curl at any size: 0.25 s in which the swarm comes first, and the rest for its start, the ramp from one request to eight, and the save.
The 0.25 s alone is more than a tenth of curl's time, so no change to the requests can meet the target. With the origin dead, a save also waits until that origin has had about 8 s from the start
to tell of a withdrawal. Both waits were kept: the first keeps the studio's bill down, and the second keeps answers right.

The ramp was then tried by itself, by changing the `window` that the planner gives a new mirror. These are 16 MiB with UDP blocked, over curl's 1.7 s:

| requests at first | 1 | 4 | 8 |
| --- | --- | --- | --- |
| three runs | 1.42, 1.45, 1.63 | 1.26, 1.27, 1.30 | 1.23, 1.26, 1.28 |

It stays at one. More would save a stranded player 0.3 s and still miss, while every player whose first link takes over 0.25 s would cost the mirror four or eight generations.
To give a dead origin up at once when it refuses TCP was not built: a firewall that rejects only TCP, and an origin that is restarting, answer the same.

## What is not done

- A server that ignores ranges still passes `--down-mbit` in a burst, and behind connections that all break it cannot deliver more than one of them carries.
- A cached 404, and a CDN that ignores both `no-cache` and the query, can still be stale. Only the lifetimes in the manual help there.
- A compressed copy that is shorter than its file gets no probe's wait, so a cold cache may fetch it twice.
- No real CDN or bucket was used.
