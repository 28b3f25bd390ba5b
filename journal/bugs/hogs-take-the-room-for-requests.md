# A few neighbours could take all the room for requests, and sit on it

Found as L9. Severity S3. Mended.

**How it showed.** A download of 128 s took 331 s beside three attackers, and 635 s beside sixteen.

**Cause.** Cancelled requests kept their room for up to 27 s, one neighbour could owe half of it, and calling again cleared the record.

**Fix.** Blocks that are taken on and not delivered put a key in arrears, until it has delivered four times as many. All who are in arrears or
cancelled may together owe half of the room.

**Test.** `neighbours_that_sit_on_requests_do_not_take_the_room_for_all` in `crates/protocol/tests/rules/turns.rs`.

**Cost.** Honest neighbours that have stalled share that half for a while. A fresh ticket can still sit on its credit once.
