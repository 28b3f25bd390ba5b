# A false seeder could leave a peer with any number of connections to relays

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** By reading, and then in tests of iroh's endpoint alone. No real process was attacked in this way.

**Cause.** A peer connects to the relay of any seeder that offers it a call, and each new link can name another. iroh leaves a relay after a minute in which it has
sent nothing there, but a relay can draw an answer with every probe. One that took calls and never answered, as a frozen server does, was dialled for ever.

**Fix.** Patch 22 keeps 96 relays at most, and leaves the one that was used longest ago. Waiting for an answer no longer counts as use.

**Test.** `a_peer_keeps_only_so_many_relays_and_the_one_that_it_uses` and `a_relay_that_takes_calls_and_never_answers_is_given_up` in `crates/net/tests/links/relays/many.rs`.
The second waits for 80 s.

**Cost.** None.

**Independent check.** A siege of 150 s left the real player with at most 32 descriptors and 19 MiB. Its false seeder offered only six calls, so the limit of 96 was not reached.
