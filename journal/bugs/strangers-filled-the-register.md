# Strangers filled an origin's register of players behind NATs

Found as T11. Severity S3. Mended.

**Found by.** The independent review of the transport.

**How it showed.** After 1,024 registrations from each of 256 addresses, no newcomer could register.

**Cause.** A full register refused everybody.

**Fix.** A full register halves what one address may hold, and drops the excess. The share grows back while the register is under half full.

**Test.** `strangers_who_fill_the_register_displace_only_themselves` in `crates/net/src/nat/rendezvous/tests.rs`.

**Cost.** While the register is full, a very large campus may lose entries too.

**Independent check.** Read only. An address loses entries only while the register is full, and then keeps as many as any other.
