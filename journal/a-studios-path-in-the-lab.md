# A studio's path in the lab

## The problem

The lab's large launches used bare peers and ready tickets. A studio runs a store, a CDN, `serve`, enrolled seeders, and `update` with logins. That path had met 300 players on one machine, with no checker, and [even that showed five bugs](bugs/README.md).
The lab could already keep a game in a store, but only on one machine, with `origin` and `seed`, and with tickets of its own.

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| Where does it live? | A script beside the lab, as `tools/month` is; or a key of the scenario | The key `service`. The checker, the attackers, the faults, the kernel's links and the slower clock then all apply, and none is written twice. |
| How do origins share the store and the records? | An S3 server that all machines reach; or two folders, with all origins on one machine | Folders. An origin's site is only its address on the lab's network, so the delays stay right. **A bucket's latency and its limits are not tested.** |
| How do other machines learn a release? | Each repeats `push` from the seed; each reads the CDN; or the studio's machine sends it | It sends it. A release's number and its ledger depend on the time, so they cannot be repeated. Reading the CDN would add the harness's bytes to the studio's bill. Only files and the ledgers' times travel, and no orders. |
| What is the CDN? | A server in the lab; or nginx | nginx, which the lab had already. It has one site and plain HTTP, so neither an edge's cache nor its handshakes are tested. |
| How do attackers get in? | With the lab's tickets; or by logging in | They log in, so each conviction makes the service ban a real account and sign a new list. |
| When did a player get its ticket? | A new event in the product; or the time of the file | The file's time. The product has no switch for the lab. |

## What the first runs showed

- **Attackers died of the hotfix.** They run as `get` does, which ends when its channel moves on before it has saved. They now go on with the new release.
- **One nginx is not enough.** An `update` keeps about four connections to the CDN open (484 for about 130 peers), and a process had 20,000 descriptors. The lab starts one for each 2,048 peers.
- **The harness walked the whole fleet's peers three times at each wake-up,** though a hundredth of them are its own. We saw that by reading, and mended it before any run.
- **A peer makes about 57 requests of the CDN** in a launch with one hotfix, and 43% of them get a 404: the looks for a withdrawal.
- **500 peers on four shared cores at K = 4 collapsed,** and the CDN then sent a third of all that players received. 250 at K = 5 kept every promise.
