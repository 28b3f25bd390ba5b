# A swap with no lock

**The problem.** A folder store compared and renamed under one lock. [Windows and Linux did not see each other's](bugs/a-windows-and-a-linux-command-lost-a-hotfix.md), so a confirmed hotfix was lost. [A paused holder stopped everybody](bugs/a-paused-server-held-the-records-lock.md). Web servers and players must go on finding `ledger` and `live.channel` under those names, and operators restore a store by copying those files back.

## The options

Only the last was built. The others failed on paper.

| option | what is wrong with it |
| --- | --- |
| Take both kinds of lock. | A paused holder still stops everybody, and a share may pass on neither kind. |
| Create the next numbered file exclusively, and then rename a copy onto the usual name. | A winner that is paused before the rename later puts an old ledger under the name that players read. The store also gets two truths, so a restored or deleted `ledger` no longer counts. |
| A lock that expires. | Its holder wakes and renames all the same. |
| Write a draft, delete every other draft in the folder, compare, rename. | It is right only if a listing is fresh, and clients of NFS and SMB cache listings. |
| **A turn that holds the draft.** | A writer that is killed inside its turn costs the next one a second. |

The idea in the last two is that a rename fails if its source is gone. So whoever deletes a writer's draft has fenced that writer off, however long it sleeps. The turn is a folder that is renamed into place with the draft already in it, which every system refuses while another's is there. The file server decides both steps, and no cached listing or clock matters to safety. The file under its usual name stays the only truth, so a store of 8d381e4a needs no conversion.

**A wrong first design** revoked a turn by deleting the draft directly. Windows opens a file and then deletes it by the handle. Had the holder renamed the draft between those calls, the delete would have hit the new ledger. So the draft's folder is renamed first, which Windows refuses while anything in it is open. Renaming alone is not enough either, since NFS and Linux would finish a rename whose folder they had already looked up.

It was tried on ext4, on tmpfs and under Wine. No real NFS or SMB share was at hand.

## Visible is not durable

If the folder's sync fails after the rename, the file is written anew, twice at most, since a second sync alone may report success for a write that the system has dropped. After that the swap fails with `Unsynced`. A command that then finds its change in the store swaps once more before it believes that.

## A bucket's faults

The S3 library's retries went by count, and knew neither `400 RequestTimeout` nor a proxy's 404. They are off, and one loop repeats every request by time.

| the request | is tried for | a silence ends it after |
| --- | --- | --- |
| any, while the bucket has never answered | 3 s in all | as below |
| the ledger, its copies, the service's records | 15 s from the first failure | 20 s |
| objects, manifests and long listings | 120 s from the first failure | 40 s |

The first row is short because `withdraw` tries the store before it turns to the origins.

For silence we weighed a limit that grows with the object's size. An object of 16 MiB needs nine minutes on the slowest line that we allow for, so that limit would have stayed as it was. The library's client cannot show an upload's progress, so ours hands the body over in pieces of 64 KiB and notes when each is taken.

A push of 3 GB of random data went to a mock bucket on loopback, at which one request in a hundred failed or hung. It was killed half way, and run again.

| run | faults that were drawn | uploaded, of the build | both runs took |
| --- | --- | --- | --- |
| 1 | four foreign 404s, two closed connections, two 500s, one `RequestTimeout` | 1.011 | 41 s |
| 2, with half of the faults hangs | seven hangs, one 500, one `SlowDown` | 1.012 | 72 s |

The folder's swap was not timed by itself.
