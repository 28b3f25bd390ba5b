# A neighbour that called itself a seeder aborted whoever dialled it

Found as T2. Severity S2. Mended.

**Found by.** The independent review of the transport.

**How it showed.** One offer of a call drew the player to the neighbour's relay, whose answer ended the process.

**Cause.** The WebSocket library panics on a long `Sec-WebSocket-Accept`, and buffers an answer of any length. The player also believed `Hello.seeder` before it had looked at a ticket.

**Fix.** Patch 14 bounds and checks the answer first. A player registers only with a neighbour whose ticket lets it be a seeder. On an open patch that is still anybody.

**Test.** `no_answer_from_a_relay_fills_its_client` in `crates/net/tests/links/relays/answers.rs`, and the mutation test beside it. `only_a_valid_seeders_ticket_makes_a_seeder` in `crates/runtime/src/driver/seeders.rs`.

**Cost.** One more signature check for each seeder that is dialled.
