# Who says yes

This replaces the rules about files in [Only a yes changes a game](only-a-yes.md).

## The problem

Independent tests found two dozen ways in which `update` ended with 0 on a withdrawn or replaced release. Most came from two rules: a static file could say yes, and a stamp said nothing of the channel.

## The rules now

1. A signed withdrawal counts from anywhere, and a commit looks everywhere.
2. An origin's fresh answer beats any file. It tells of the player's channel, and can be a no.
3. A file says yes only on the web, and only if the manifest allows it.

## Can a mirror say yes safely?

No. A player that reaches only static files gets the same bytes from a silent cache after a withdrawal as from the server before it. It must install in both cases or in neither.

A lease would tell them apart: the statement expires in a minute, somebody renews it, and `withdraw` waits it out. But that rests on the player's clock, which nothing can check with no origin in reach.
It also needs a signing key and an upload to every mirror each minute, from machines that are likely to be down when the origins are. We did not build it.

So the choice is the studio's, and the default is the one that is never wrong. It is in the manifest, since a choice that a later statement could take back would itself be open to a stale copy.

## How a stamp tells of a channel

Stamps pass through other players, who may withhold anything that is not signed into them. A serial would need a second copy of the rule that orders grants across handovers.
So the stamp has only a hash. A player that does not know the hash calls the origin, gets the channel, and orders the two as it would any others.

The count of marks shares a number with `speaks_for`, so a launch with no channel sends the same bytes as before.

An origin takes no channel from a player, and a player none from another: a thief of a retired key would need no web server then.
