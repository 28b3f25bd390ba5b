# On a line that lost packets, acknowledgements to a mirror passed `--up-mbit`

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the promises.

**How it showed.** With 8% loss, a mirror and a limit of 0.5 Mbit/s, a player sent 0.59 to 0.73 over 5 s.

**Cause.** [The estimate](what-is-sent-to-a-mirror-is-not-counted.md) was one byte sent for 32 received. After a loss TCP acknowledges every packet, and lists what is missing.

**Fix.** That worst case is 100 bytes for a full packet, or one for 14. With that estimate the most in 5 s was still 0.51 to 0.55 in four runs, probably
because the system acknowledges what comes behind a gap before we can read and count it. So the estimate is one for 10, and four runs gave 0.42 to 0.45. That is a margin, and no proof.

**Test.** `there_is_room_to_acknowledge_every_packet_as_after_a_loss` in `crates/mirror/src/uplink.rs`. The test beside it now receives 50,000 bytes for
the same 5,000 sent.

**Cost.** Under a limit, mirrors deliver at most 5 times `--up-mbit`, where it was 16, on any line. Without a limit nothing changes.

**Independent check.** With one byte reckoned for 14, and 8% or 15% loss, an independent tester's player sent at most 0.48, 0.50 and 0.51 Mbit/s in 5 s under a limit of
0.5. The changed test asks for the same wait and the same count as before, and is as strict.
