# Pruning a store

## The problem

A store only grew. In a studio's trial a bucket held 123 MB, of which 55 were in use. Expiry by age would have broken it, since 41 of the 131 live objects came from the first release.

## The rules

A model of two pushes and two prunes, each of which may pause for ever at any step, holds in all its 328,871 states with six rules, and breaks without any one. The first four were already in `push`.

1. Each push writes to a folder of its own, so a deleted name is never used again.
2. It enters itself in the ledger before it uploads.
3. An open push keeps its base.
4. It commits only if it is still entered.
5. `prune` lists the files before it reads the ledger.
6. It deletes only after its swap, here only once every origin has confirmed that.

No lock and no clock is needed for safety. The grace only decides what is wanted.

## What the model left out

These came from reading the other commands, and not from a model.

| case | what could be lost | the rule |
| --- | --- | --- |
| The ledger is restored from a backup, and the objects are not. | The objects of every later release look unused, and `repair` could have brought those releases back. | A folder is named by the change that opened its push. Only one whose change is in the ledger's history is touched. |
| `revoke` writes a manifest before its swap, and a second try can make the same id. | A paused `prune` deletes a live manifest. | While any push is open or any kept release awaits a reissue, a manifest that the ledger does not know stays, unless it is withdrawn or was dropped by this run. |
| `promote --copy` writes into `objects/HH/` with no entry. | Rule 1 does not hold there. | Files that no push has brought are never deleted. The price is that an imported site's old objects stay. |
| A kept release's manifest is lost. | Its objects look unused. | The command changes nothing. |
| `--grace 0s` beside a running push. | Only the push, by rule 4. | A push is given up after a day at the earliest. |

Deleting a push's whole folder would have been simpler, and frees almost nothing, since a first release's folder nearly always has one live object.

## Tests

`crates/cli/tests/commands/pruning.rs` holds a push at its manifest's upload and prunes beside it, and holds a prune at its first deletion while the same content is pushed again. Each kept release is then installed from nothing. The scene `month` of `scripts/test-service` prunes while players update.
