# A wrong clock is refused late when its way to an origin is found late

Found as K17. Severity S3. Partly mended.

**Family.** Wrong clocks.

**Found by.** The independent review of what the documents admitted.

**Promises.** 5e.

**How it showed.** In 14 of [the kept stress launches](../who-still-does-not-finish.md#the-kept-launches) a wrong clock was refused later than 5e allows, though a path to an origin could be found for some or
all of that time.

**Cause.** It is the search for links, and not the judging of clocks. In each of the launches that we traced, most of the delay went by before any chain of links joined the peer to a right origin.
In 502298 the peer knew nobody that it could call. In 7501041 the origin's line was so full that a round trip took 0.86 s.
[Expulsions have the same trouble](a-path-was-found-late.md), with twice the time.

**Fix.** [Four causes are mended](../clocks-by-true-time.md#the-last-late-refusals): seals keep to the parent that has proved quickest, an isolated peer asks those who call it for contacts too, a first seal does not wait for the origin's hello, and the simulator's handshakes no longer wait behind each other.

Before that, we looked for evidence that needs no path, and found none that liars cannot forge. We tried letting an isolated peer that knows few others dial up to four times as fast, within an eighth of its uplink.
Of 14 kept launches that were late, 2 then held and 2 got later. Of 13 fresh ones, 3 held. Any change reshuffles about as many, and a real newcomer does not know its uplink's speed, so it was dropped.

Left to try: an isolated peer spends most of its dials on contacts behind NATs, which no introducer in its reach can put through, and could leave those out. A neighbour that gains a route could call its former callers back.

**Test.** `a_wrong_clock_is_refused_in_time_though_its_way_is_crowded_or_lied_about` and the expected failure below, in `lab/sim/tests/clocks.rs`.

**Cost.** A seal sometimes has a third parent.

**Still open.** A peer with a wrong clock whose only way to an origin is a peer behind a NAT, which must call it, can trade blocks for longer than a key interval before it is refused. No bad block passes for it.
The expected failure is `a_wrong_clock_is_refused_in_time_wherever_a_path_could_be_found`.
