# A VPN that came on silenced a player's neighbours for 15 s

Found as new. Severity S3. Mended.

**Found by.** The independent test of the network layer.

**How it showed.** A player fell from 20 to 1 Mbit/s for 17 s when a VPN added an address and a default route.

**Cause.** A link that a probe had found went on sending from the old address, which the machine still had. The VPN's server dropped that.

**Fix.** When its addresses change, a player lets the system choose the source address of every link.

**Test.** `an_unpinned_link_keeps_its_neighbour_and_leaves_the_choice_of_our_address_to_the_system` in `crates/net/src/route.rs`.

**Cost.** A link that did not need to move may have to be repaired.
