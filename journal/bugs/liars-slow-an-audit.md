# While no keys come, a few colluders could keep an audit from an honest holder

Found as new. Severity S2. Partly mended.

**Family.** Late expulsions on slow lines.

**Found by.** An independent check of the audits. A developer found the colluding parents, in the trace of a stress launch.

**Promises.** 4a, Z128.

**How it showed.** In an independent check a witness had one honest forwarder between it and a holder. The polluter was still there after ten intervals in each of these cases.

1. One colluder flooded the forwarder with audits, and the witness had two generations to audit.
2. The forwarder had two silent seeders beside its honest holder, a player.
3. It had one lying holder beside the honest one, and the witness had eight generations to audit.

Also, six colluders that sent a player the same four audits made it overspend its budget, and so doubled the time to an expulsion.

**Cause.** In turn: the audit that found something took the last of the witness's share, so the narrowing one was never passed on. A forwarder asked only the two holders of best rank. The witness
followed up four disagreements of a neighbour's in an interval, and the lies came first. And a holder answered everyone who had asked during a read, whatever its budget.

**Fix.** A narrowing audit may overdraw the share by one, and a witness audits its generations in a random order. A forwarder with nobody else to ask draws a third holder from those that are outranked.
A witness follows up more disagreements than a forwarder hands back. Those who ask for an audit that is being read wait for their turns.

**Test.** `crates/protocol/tests/rules/audits_under_attack.rs`.

**Cost.** A forwarder may pass an audit to three holders and not two, and a lying forwarder can have 24 audits narrowed in an interval and not four.

**Mended later.** The budgets that keep audits cheap still slowed them. A flooded forwarder took 5 intervals with eight generations, and twenty lying holders beside an honest player took 2.5. One lying seeder
beside the witness, with the honest holder behind one of seventeen other neighbours, took 7.7. Now only an origin, and not a seeder, keeps a witness from asking all its forwarders, and a neighbour
may draw on a forwarder's common pool only while more is left than it has had. A forwarder also dropped every answer but the first from another forwarder, so a quick lie hid the truth.
The tests of all three cases now ask for under two intervals, with the twenty liars beside the witness. The cost is more audits while no keys come: up to eleven forwarders in `T/2` beside a seeder, and not one in `T`.

A forwarder also sent every audit that went up to one of its two parents. Where both colluded, an honest neighbour that was just as near to the origin got none for over two intervals. All who are nearer now take turns
at each asker's audits: `a_parent_that_colludes_does_not_get_all_the_audits_that_go_up`. The cost is that a colluder can now draw some audits away from an honest parent by claiming a route.

Sixteen flooders still emptied the forwarder's pool as soon as it filled, which left a witness its own two audits in an interval. With 8, 12 and 16 generations the expulsion took 5.0 intervals, over ten, and 3.3. Each neighbour that asks
is now assured of an equal part of all that the forwarder passes on, and the same cases take 2.2, 0.6 and 2.2. `a_crowd_that_floods_the_only_forwarder_leaves_the_witness_an_equal_part` fails without that. The limit on the whole is as it was.

In stress launch 77000806, a player that had just decoded a generation waited its turn behind fourteen that only claimed it. A neighbour that becomes a holder is now asked at once. A forwarder beside a seeder
sent no audit towards the origins, and now sends every other one. A witness's generations take turns at going first. Once keys have stopped, a block waits a quarter of an interval for its audit and not a half, which can double the audits.
The tests are `a_neighbour_that_decodes_the_generation_is_asked_at_once_however_many_lie` and `a_lying_seeder_does_not_keep_a_forwarders_audits_from_going_up`.

**What cannot be mended.** We did not build an audit that spans generations, since the flooders would send those too, and what is scarce is the holder's disk. Nothing tells their audits from the witness's, and to answer for a generation the holder must read it.
With blocks of 256 KiB a player reads 16 generations a second, which is 120 in the interval and a half that is left at `T` = 5 s. An equal part among seventeen is seven, and one of those narrows. So a witness that waits in more
than six generations can be late, whatever an audit's format. A larger budget only needs more flooders.

**Independent check.** Of the first mends, read only. They change who is asked and how often, and not what convicts.

**Still open.** While no origin can be reached, a player has its blocks judged by a peer that holds that part of the patch. If many attackers flood the only path to such a peer, the player gets just an equal share of that path, and a polluter can stay for more than two key intervals. Its blocks are never passed on.
The expected failure is `a_crowd_that_floods_the_only_forwarder_does_not_delay_an_expulsion`.
