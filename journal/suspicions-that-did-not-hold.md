# Suspicions that did not hold

Independent tests left these without a reproduction. None breaks a promise.

| suspicion | how it was checked | what was found |
| --- | --- | --- |
| `copy_patch` takes an object with bytes after its end. | Two bytes were added to an object in a stopped origin's store. | The origin cut it to its length at the next start, and a player installed from it. `promote --copy` cuts such an object too. |
| `withdraw MANIFEST` misses a copy that fea3be8c's `promote --copy` made. | With both programs. | It does, since that program noted no copies, and it says to run it on the channel too. Such a copy cannot say yes: with the origin down, a player exited with 13. The changelog has the step. |
| A listed seeder that goes through the whole list calls itself. | A seeder ran for 20 key intervals with no origin, on a list of three. | It never had a link. By the code, the sweep does not leave out the seeder's own entry, which costs a call as any dead entry does. |
| An origin sends a withdrawal without the channel of the rollback. | By reading. | It does. A player whose cache is stale exits with 11, as promise H11 says, and gets the rollback once its cache does. |
| A killed seeder leaves a `*-new` draft. | By reading. | The draft's name is fixed for a server, a release and an object, so kills do not add up. A store deletes it with its object. |
| Two bad blocks got no verdict at a change of release. | From the judge's report. | The players had not asked for them, and promise 4e lets such blocks be dropped unchecked. |
| A game without `--product` cannot gain one. | By reading. | That is the rule which keeps an add-on from replacing such a game, and `release` warns of it. The change takes a new channel, and `--replace` once. |
| A server does not hash a large copy again at a restart. | By reading. | It checks each generation before it first serves it, as [the manual](../docs/commands.md) says. |
