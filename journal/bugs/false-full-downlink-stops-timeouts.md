# Neighbours that made a downlink seem full could sit on its requests for ever

Found as new. Severity S2. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** By reading, while the turns were being written. On the rig, eight neighbours that sent nothing then kept a player from an honest
holder.

**Cause.** No request was cancelled while the downlink was full, and it is the senders who write the times from which that is worked out.

**Fix.** A full downlink is an excuse only for 60 s after the last block from anyone.

**Test.** `colluders_cannot_sit_on_requests_for_ever_by_making_our_downlink_seem_full` in `crates/protocol/tests/rules/turns.rs`.

**Cost.** On a line so slow that no block arrives for a minute, requests are cancelled. The blocks that were on their way are still kept.
