# Any device in the home could make a player that maps a port take all memory

Found as A4. Severity S2. Mended.

**Found by.** The independent review of what bytes from the network can do.

**How it showed.** A UPnP description of 470 KiB took the player to 1,531 MiB in 3.3 s.

**Cause.** The XML parser gives every element its own copy of all the namespaces in scope.

**Fix.** Patch 21 looks at the bytes before any parser does. It refuses more than 32 namespaces, long ones, and more than 4,096 elements or attributes.

**Test.** `a_description_that_would_take_long_or_much_memory_costs_little` in `crates/net/tests/links/mapping.rs`, and the mutation test beside it.

**Cost.** A router whose description is beyond those limits, or in UTF-16, gives no port by UPnP.

**Independent check.** Read only. Both places that build a tree of XML check its cost first, and neither long names nor another encoding get round the check.
