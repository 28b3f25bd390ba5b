# A lone origin with an empty disk says yes to a withdrawn release

Found as new. Severity S1. Open.

**Found by.** An independent attack on withdrawals.

**How it showed.** The only origin confirmed a withdrawal, and was then started on a new machine, with the same key and a copy of the manifest from before. A newcomer saved the patch.

**Cause.** All that this origin can read or reach is just as if there had been no withdrawal.

**Fix.** An origin that starts [asks the other origins, the mirrors and its manifest's place](../only-a-yes.md), and a server notes a withdrawal beside its patch as well as in its state folder. Where none of those knows, only
an expiry can help. The current statement has a field for one, and nothing renews it yet.

**Cost.** None.

**Still open.** An origin that has missed a withdrawal, or has lost its whole disk, says yes if no other origin, seeder or mirror that it reaches knows of it. Put the statement's file beside its manifest.
The expected failure is `a_lone_origin_with_an_empty_disk_and_nobody_to_ask_says_no_yes`.
