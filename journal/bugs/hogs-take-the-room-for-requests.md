# A few neighbours could take all the room for requests, and sit on it

Found as L9. Severity S3. Partly mended.

**How it showed.** A download of 128 s took 331 s beside three attackers, and 635 s beside sixteen.

**Cause.** Cancelled requests kept their room for up to 27 s, one neighbour could owe half of it, and calling again cleared the record.

**Fix.** Blocks that are taken on and not delivered put a key in arrears, until it has delivered four times as many. All who are in arrears or
cancelled may together owe half of the room.

**Test.** `neighbours_that_sit_on_requests_do_not_take_the_room_for_all` in `crates/protocol/tests/rules/turns.rs`.

**Cost.** Honest neighbours that have stalled share that half for a while.

**Independent check.** Arrears belong to a key. With a fresh ticket at each call, three attackers still make that download take 331 s, and sixteen 611 s. The room of a
cancelled block cannot be given to another while the block may still come, or the limit on memory would not hold. No other fix has been tried.

**Still open.** Attackers that use a fresh ticket every half minute, which is free on an open patch, can make a player's download several times as long by
sitting on its requests. The expected failure is `fresh_tickets_that_sit_on_requests_do_not_take_the_room_for_all`.
