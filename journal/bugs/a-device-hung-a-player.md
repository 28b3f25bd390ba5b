# Any device in the home could hang a player that maps a port

Found as A5. Severity S2. Mended.

**Found by.** The independent review of what bytes from the network can do.

**How it showed.** The player used a whole core, saved nothing in 60 s and ignored SIGTERM.

**Cause.** The description defined a long entity, and each use was parsed anew, on the player's one thread.

**Fix.** Patch 21 refuses a `DOCTYPE`. Port mapping also has a thread of its own.

**Test.** `a_description_that_would_take_long_or_much_memory_costs_little` in `crates/net/tests/links/mapping.rs`.

**Cost.** A router whose description has a `DOCTYPE` gives no port by UPnP. One more thread with `--map-port`.
