# `amend` undid an amendment that only a silent origin held

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** One of two origins confirmed an amendment while the other was down. Later only the other was up, and a colleague amended with a copy of the keys. That exited
with 0, dropped an origin and a mirror, and handed out one origin's key twice.

**Cause.** One receipt confirms an amendment, and [one answer passed for the latest list](amend-built-on-a-stale-list.md). They need not come from the same peer.

**Fix.** Every origin must answer, those of any later list that is found too. Otherwise it writes nothing, names the silent one and exits with 7, unless it is given
`--origins-down`.

**Test.** `nor_on_a_list_that_only_some_origins_have_confirmed` in `crates/cli/tests/commands/amendments.rs`. It was run without the fix, and failed.

**Cost.** That option is now needed whenever an origin is dead, or was added and has not started, even if a seeder answers. Two tests that amend beside such an origin
now give it.

**Independent check.** The first script passes, and so did a drill that added an origin, moved one, and added and removed a mirror by the guide, with
no need for `--origins-down`.
