# Evidence across a change of release

An independent test found that a promotion, a withdrawal, a second node or a quiet quarter each freed polluters. These are the choices behind the fixes.

## Unchecked blocks at a promotion

A player can have 256 objects, or 2 GiB, of unchecked blocks when it learns that it no longer wants them.

| option | why it was or was not taken |
| --- | --- |
| Read them into memory, as before | 208 MiB at 400 Mbit/s, with no bound but the cap on the disk. |
| Move them to the shelf | The shelf holds 512 MiB, and lies in the file of the leading release, which changes at that very moment. Each block would be written again. |
| Keep their objects among the open ones | Every count of what is missing would need an exception, and a small hotfix would wait for the next key. |
| Keep them in their slots, apart from the open ones | Taken. It needs no copy and no memory. If the release comes back, its objects are open again with all that they had. |

The files must then outlive the installer's tidying. Keeping them open would take 256 descriptors, and a node that deletes them itself would also delete a pre-load's. So the installer stays the only one that deletes, and asks the node what to spare.

A block can also be one that nobody can judge any more, since no server has its release. Nothing says so, as there is no negative answer for a tag page. So it is dropped once keys have come for four intervals without a verdict, which is twice the promised time. Without keys it stays, unless the new download has no room to open an object.

## When a proof lapses

A block's date is that of its signer's ledger, and a signer may choose any date up to 30 days before the receiver's ledger.

The first plan was to let a proof lapse once its date is before that of the ledger in force 90 days ago. A polluter beats that: with ledgers on days 0 and 20 and then none, it dates a block 0 on day 200, and the hotfix of day 201 frees it.
So the rule follows what receivers do. A date is taken until a ledger is over 30 days ahead of it, and the proof lapses 60 days after that ledger. A game that changes often keeps proofs for 90 days as before, and none is ever younger than 60.

## Logs that outlast proofs

A log has one date, and its entries have none. After an amnesty an origin lists old culprits in a new log, which then outlives their proofs.
Voiding every log whenever any proof lapses would be exact. But each time, a peer without the proofs would let all culprits in until the new log came, and a busy game would do that every week.
A second date in a log's id would be exact too, and changes a stored format. For now a peer that sees a proof lapse lets its culprit in at once. [The rest is open](bugs/a-log-outlasts-a-proof.md).
