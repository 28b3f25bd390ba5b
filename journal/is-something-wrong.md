# Is something wrong?

This extends [What the dashboard can know](what-the-dashboard-can-know.md). [The manual](../docs/guide/launch-day.md#watch-it) has the result. The costs here are arithmetic, and were not measured.

## The problem

In a trial, one of two origins was down, the only mirror was dead, and 10 of 12 players exited for want of disk. The page showed a green "healthy".
That was the origin's own health check, which must stay so, or a supervisor would restart sound servers. So the launch now has a verdict of its own, which says `checking` until every origin and mirror has been tried.

## How to learn that a player has failed

A player that lacks disk exits before it joins the swarm, so no survey finds it.

| option | verdict |
| --- | --- |
| The player stays for the next survey | It waits 10 s for its error, and in a full launch is picked once in 625. |
| The launcher tells the account service | That is glue which every studio must write, and the page would not have it. |
| The player calls every origin | Up to 16 handshakes, and a wait for each origin that is down. |
| **It calls one, which tells the others** | Chosen. That is one handshake, where joining takes two. So a launch in which everyone fails costs the origins less than one in which everyone joins. |

The message has an exit code and no text, so there is nothing to escape and no path of the player's to leak. A ticket counts once, and attackers with a twentieth of the tickets stay under the threshold of a tenth.
The price is that a failing player which reaches no origin exits 1.5 s later.

The threshold compares the failures of 15 minutes with the most players that were online in that time. For a hotfix, whose players come and go in seconds, that overstates the share that fails.

## How to learn that a mirror is dead

| option | verdict |
| --- | --- |
| Ask the players | They leave mirrors alone while the swarm works, so a dead one would show only when it is needed. |
| The origin's regular request for the statement | A site may rightly have none, and it says nothing of the objects. |
| Fetch a generation a minute, always | Up to 12 GB a day for each origin, mirror and release, at 8 MiB each, though nobody looks. |
| **The same, only for live releases and while somebody reads the page or the metrics** | Chosen. It begins with the last object, moves on after each success, and stays with one that fails. |

One missing object among thousands can go unseen for days.

## Found on the way

- A survey's `percent` took every wanted object for a full one, and its rate took every block for a full one. Both now use the real lengths.
- A following origin had no page and no `/health` until its first release had started, which is when an unreadable channel most needs showing.
