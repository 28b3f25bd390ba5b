# A game on a CDN alone

A studio that tries the patcher has a bucket and no server. So a game may have [no origins](../docs/guide/cdn.md#a-cdn-alone).
That is no mode of its own. It is a ledger whose origin keys are all spare, and players run the same peer with nobody to call.

| decision | why |
| --- | --- |
| `init` with no origin needs a direct URL, and `repair` refuses to remove it. | Nothing else could confirm a release, so every update would wait for ever. |
| It writes `open = true`. | The objects are public anyway. Had tickets merely gone unchecked, the first origin would have locked out every launcher that had shipped. |
| It refuses `--valid`. | An expiry bounds a withdrawal that cannot reach an origin, and there is none. The setting still works. |
| A player uses the mirror at once, and reports no `mirror_used`. | Each of that event's reasons is a fault of the swarm. |
| A stall has its own reason, `no_mirror`. | `no_peers` advises about origins and firewalls. |
| In a store, an added origin is listed for every release that a channel serves. | An origin follows the earlier releases too, and could not start on one that gave it no address. |

A player still opens its UDP socket, though nobody will call it. No real CDN or cloud bucket has been tried, only MinIO and scripted web servers on loopback.
