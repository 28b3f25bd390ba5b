# Wrong answers that nothing tells apart

Three wrong answers were open, and each page said that nothing could tell the right case from the wrong one. That was true of the mocks in their tests. It was not true of the usual real case of two of them.

## A played copy as `--from`

| option | verdict |
| --- | --- |
| refuse every dropped file that no release is known to have had | never wrong, but it refuses the README's command for any build that drops a file |
| leave a player's file there if its bytes are unknown | a modded or rotted pak would stay in the game, which is promised not to happen |
| leave out what looks like a save, with a warning | a guess, with exit 0 |
| **stop and ask if a dropped file has a save's name, or came five minutes after the build** | a false alarm costs one option, once |

[A save with neither sign](bugs/a-played-copy-with-no-record-sets-saves-aside.md) still passes.

## A cache that ignores queries

The real case is nginx with `proxy_cache_key $uri`. It sends no `Age` and writes its own `Date`, so the first idea, to go by `Date`, was of no use.

| option | verdict |
| --- | --- |
| no yes without `Cache-Control: no-cache` | no plain static server would do any more |
| a current statement that expires | most withdrawals come before any bearable expiry, and a game that is left on a mirror would stop installing |
| another spelling of the path | nginx's `$uri` is normalised; reasoned, not built |
| **a withdrawal also lies under a new name** | nginx keeps no 404 unless told to; one more request for each yes |
| **a reported hit with no `Age` is no yes** | free |

The name has the patch's id, because releases share a folder, and a cache would keep an earlier withdrawal. [A cache that keeps 404s and tells nothing](bugs/a-cache-that-ignores-queries-says-yes.md) still says yes.
[The lone origin](bugs/a-lone-origin-with-an-empty-disk-says-yes.md) is as it was.

## Also mended

- In the fault history of seed 88618, a passing disk error ended an update's peer just before the commit. That old error then ended the lingering after 0.2 s. A failed peer is now started again, four times in 7 s.
- In that of seed 88621, `fetch_proof` went to a pre-load's peer, which was replaced 60 ms later. The proof came only with the slow collection, after 2.57 key intervals. Each later peer now gets the order too.
- Mirrors with a doubled scheme, a list with commas, an empty part in the host's name, a multicast address or a channel's name were signed.
