# A rotating name server gave dials the same dead address again and again

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes, on real processes.

**How it showed.** With one of an origin's two addresses dead, a download took 14 s instead of 4. With two of three dead, `withdraw` reached nobody, and said so.

**Cause.** [Dials counted through the addresses](only-one-address-of-an-origin-was-tried.md) in the order of each answer, which moved in step with them.

**Fix.** The addresses are sorted first. The tester's script has not been run again.

**Test.** `every_address_gets_its_turn_though_the_name_server_rotates_them` in `crates/runtime/src/driver/addresses.rs`.

**Cost.** The name server's order no longer says which address a peer dials first.

**Independent check.** With rotating answers and the live address the last of two or three, `get` saved within 10 s (6 of 6) and `withdraw` told the
origin (3 of 3). But where the name server gave the live address first and it sorted last, a downloaded update installed a withdrawn release (two
addresses) and `withdraw` reached nobody (four), each in 3 of 3 runs, and in none of 3 before the addresses were sorted. [That is
mended](a-dead-address-hid-a-withdrawal.md).
