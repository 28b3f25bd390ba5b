# Whose release is signed again

**The problem.** A revoked key stops every release that names it, so `revoke` signed each live release again with the owner's key. If the thief of a build machine's key had pushed, the command that was meant to stop the theft made it permanent. A handover had the opposite fault: it stopped a granted key's live release, and left the origins' keys that follow from the old key standing.

| option | outcome |
| --- | --- |
| Sign again by default, with `--stop-only` for a theft | Built first. The default was wrong just when it mattered. |
| Sign again unless the key that is being revoked has made the release | Not built. Revoking the admission key first turns the thief's release into the owner's. The model shows that for a rule which signs such a release, in `breaks_if_another_revocation_does`. |
| Note in the ledger who has made each build | Not built. The thief of a granted key writes those entries. |
| **Sign again only an owner's manifest, or one that `--keep` names by its id** | Chosen. A name would not do, since the thief can give its release a good one's name. |
| Have `--keep` also undo an earlier step back | Not built. The ledger does not tell that step from a promotion that the studio meant, so it takes a `promote`. |

**The step back waits for the second step,** like signing again, since a restored store may show a channel that has gone on. It uses `rollback`'s rule. If the release's key still stands, nothing speaks against the build, so the channel stops and the command fails, and no player is sent back unasked.

**A handover** could have signed a granted key's live release again, which is the same laundering. It ends the grant instead: the key signs nothing more, and its releases count while the ledger keeps them. For derived origins' keys it runs `revoke`'s routine, at the price of a pause in updates until every origin knows. Letting a release stand though a spare key of it is revoked would avoid that pause, but every check of a stamp or a tag page would then have to ask the ledger.

**The model** has eight more scenes, and all its 39 tests take 11 s on four cores. With a revocation's two steps and a withdrawal it held. With a fourth command to fold the fork, it found in one second that [a withdrawn build came back under its new id](bugs/a-fork-brings-back-a-withdrawn-build-under-a-new-id.md). A scene that can fork needs a command to spare.

**What stands in the way.** A manifest does not name the one that it replaces, so only a ledger that has seen both can stop the new one. The model's step back goes to the first release, and does not run the studio's own choice among older ones.
