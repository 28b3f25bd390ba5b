# What the mends of 8d381e4a changed in its bugs' scripts

The independent tests of 8d381e4a left a script for each bug, with a control. Before any fix, 160 of them ran on d2126631: 150 showed their bug, five said mended, and five could not run, four of those for want of a Windows build.

Some sound fixes broke a script's set-up. Those scripts were run as copies, with only this changed:

| scripts | why the set-up broke | the change |
| --- | --- | --- |
| those of installs and of the upgrade, and some of earlier bugs | Their origin follows a URL of a game with no direct address, so it [confirms nothing until it is vouched for](stops-that-hold.md). | One `vouch`, or `--trust-disk`. |
| those of a studio's record | Their mock bucket lets anybody read the service's records, which `init` now refuses. | It answers 403 to unsigned requests for those. |
| a Windows and a Linux command on one folder | It waited until the folder's lock was taken. | It waits for [the turn](a-swap-with-no-lock.md). |
| a ban that waits for the records | It held that lock. | It hangs the sync. |
| a launcher with rotten spare objects | It waited for `sharing`, which never comes once they are deleted. | It does not wait for that, and still judges the traffic. |
| a promotion that deletes the bad block | It promotes another game, which `promote` now refuses. | `--force`. |
| an unbanned key that forges again | It had a fresh proof lapse at one hotfix, which was itself a bug. | Two ledgers, 91 and 100 days apart. |

With those, 82 of the 85 worst scripts said mended on the merged code, 14 of them as copies. The other three are [the late launches' rules](three-rules-that-were-not-kept.md). The mend of an origin's wrong clock was then [undone](when-an-origin-doubts-its-clock.md), since it gave two wrong answers, which leaves 81.
The script of an amnesty that misses a swarm broke twice in its set-up. A copy that printed the attacker's deeds then met such a round: it had forged nothing, since its victim had finished first.

## What the independent checks said of them

Three tests of the mends read the changed scripts and tests. They did not see the last two rows above. They found no assertion that was loosened to hide a bug, but for one test of an expired channel, whose old set-up [showed a new bug](when-an-origin-doubts-its-clock.md). These judge less than they did:

- The upgrade's copies trust the origin's disk everywhere, so they no longer try a default origin after an import. The test harness's plain origin does the same.
- In the copies of earlier bugs' scripts, `vouch` runs in the background and carries the ledger, so it could deliver the very withdrawal that is under test.
- The script of a paused server looks for the old lock, and so passes with no pause inside a swap. A new one did pause or kill a server inside its turn, 11 times. Another server then saved a ban within 1.1 s.
- The recorder always gives `promote` a `--drop`, and always vouches.

The same three tests found 21 bugs, 14 of them brought by the mends. Each has its page. Nobody independent has tried the mends of those.

The scripts of bugs that were mended before were run only in part, and as they are. None showed its bug again, but over a quarter proved nothing, mostly because their origin waits to be vouched for. The others' broken set-ups were not traced.
