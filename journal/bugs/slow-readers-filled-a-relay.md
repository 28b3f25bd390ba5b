# Strangers who read slowly filled a source's memory through its relay

Found as T6. Severity S2. Mended.

**Found by.** The independent review of the transport.

**How it showed.** 40 readers took an origin to 1,202 MiB in 40 s.

**Cause.** Each client had a queue of 512 frames of 64 KiB, and nothing counted them together.

**Fix.** Every frame is charged to one budget of 64 MiB, from before it is read until it has been written. An address may hold no more than is still free, and a client no more than its address may still take. The same attack now takes the origin to 49 MiB.

**Test.** `clients_that_do_not_read_share_one_budget` in `crates/net/tests/links/relays/hoarding.rs`, and the tests in `crates/net/src/nat/relay/ledger.rs`.

**Cost.** A frame that finds no room is dropped.

**Independent check.** When the newer of a key's two connections ended, the ledger forgot the key, and the owner's frames for it were dropped from then on. [That is mended](a-relayed-call-ended-a-link-by-tcp.md). Reading the frames, the socket and the ledger found no other fault.
