# For the maintainers of noq and iroh

Until commit 1607d67b patchswarm ran iroh between strangers, some of them hostile, on slow uplinks. This page lists what we changed in release 1.7.0 and what we would
ask of you. The numbers name the files in `vendor/patches/` at that commit, as do the paths of tests below. Each file starts with the cause and a way to reproduce it, and applies with `git apply`
at the top of the noq or the iroh repository. The five for the aborts are [copied here](#the-five-patches). You may use them under your own licences.
**We have not reported these yet, and the first group should go by a private channel.**

## Panics that a remote peer can cause

None needs more than a completed handshake, and each ends the process, because the panic poisons a lock that destructors then unwrap.

| patch | where | the peer | needs |
| --- | --- | --- | --- |
| 02 | `Connection::populate_acks` | leaves gaps in its packet numbers on eight paths | multipath |
| 04 | `Connection::handle_decode` | sends a Retry to the id of its second path | multipath |
| 05 | `AckFrequencyState::candidate_max_ack_delay` | names a `min_ack_delay` above the round trip | `ack_frequency_config` |
| 06 | `Connection::poll_transmit` | abandons the only path | multipath and `ack_frequency_config` |
| 03 | `Connection::populate_packet` | is honest, and loses handshake packets | `ack_frequency_config` and GSO |

We think that 02, 04, 05 and 06 can be merged as they are. Of 03 you may want only the check for room, since the other half ends the batching of small packets.

`cargo test -p patchswarm-net --test links harm` runs all five attacks on loopback. The attacker, in `crates/net/tests/links/quic/caller.rs`, drives
noq-proto directly. The fuzz target in `fuzz/src/quic` plays a peer that writes its own frames, over a handshake with no encryption, at about 1,200 connections a second.
It found some of these in minutes, and we suggest that you take it too.

07 makes the next such bug cost one connection. It needs `std`, and it belongs better in `noq`, around each call that is made
under the connection's lock. What `noq` would need from noq-proto is a way to kill a connection without running its code.

## The cost of opening a connection

At a round trip of 100 ms, a direct connection took 24 KB to open, and takes 5 KB with these four ([measurements](../journal/opening-a-link.md)).

| patch | saves | what we ask for |
| --- | --- | --- |
| 08 | with 09, 17 KB | A setting in iroh: punch holes only while a connection is relayed. Our patch has noq-proto recognise iroh's addresses, which you will not want. |
| 09 | | As it is. It also ends a sixteenfold amplification towards an address that is not validated. |
| 10 | 2.3 KB | A setting in `TransportConfig` for the ids issued to a path that is not open yet. |
| 11 | 0.9 KB | As it is. |

## Two requests of iroh

- 12: a way to send and receive datagrams that are not QUIC on the endpoint's sockets. We use it for the probes that open symmetric NATs, and for batches of our own packets. It also lets an application ping a path.
- 13: iroh-relay's `server` feature should not turn on ML-KEM for the whole program. A feature for the relay's protocol alone, without ACME and the command line, would spare us most of its dependencies.

## Other things that a stranger can do

14 works round a panic in `tokio-websockets` 0.13.3, which also panics as a server, on `GET /< HTTP/1.1`.
16 bounds what iroh keeps for each key, and 20 turns off the frames by which a
remote has us probe any address. 17, 18 and
19 mend faults, and can be merged as they are. 21 is for `portmapper` and `igd-next`.
23 bounds the answers that a peer can draw from a connection that carries no data.

## The five patches

### 02-acks-that-do-not-fit.patch

```diff
noq-proto: write an acknowledgement only if it fits

populate_acks writes the PATH_ACK of every path into one packet without checking the room, and
panics when they overflow it. The peer chooses how many ranges each has. To reproduce: open eight
paths, send one packet number in seventy on each, and read nothing. Issue 367 has a part of this.

A frame that does not fit is now dropped as if it had been lost. The next covers the same ranges.

Test: gaps_on_many_paths_harm_nobody in crates/net/tests/links/quic.rs

diff --git a/noq-proto/src/connection/mod.rs b/noq-proto/src/connection/mod.rs
--- a/noq-proto/src/connection/mod.rs
+++ b/noq-proto/src/connection/mod.rs
@@ -1690,6 +1690,7 @@ impl Connection {
                         &mut builder,
                         &mut self.path_stats.get_mut(*path_id).frame_tx,
                         self.crypto_state.has_keys(space_id.encryption_level()),
+                        frame::ConnectionClose::SIZE_BOUND + 1,
                     );
                 }
 
@@ -6197,7 +6198,7 @@ impl Connection {
                 .iter_mut()
                 .filter(|(_, pns)| pns.pending_acks.can_send())
             {
-                Self::populate_acks(
+                if !Self::populate_acks(
                     now,
                     self.receiving_ecn,
                     *path_id,
@@ -6207,7 +6208,12 @@ impl Connection {
                     builder,
                     stats,
                     space_has_keys,
-                );
+                    0,
+                ) {
+                    // As if it were lost: the next ACK covers the same ranges. Keeping it
+                    // pending would spin if no packet ever has room for it.
+                    pns.pending_acks.acks_sent();
+                }
             }
         }
 
@@ -6652,7 +6658,8 @@ impl Connection {
         }
     }
 
-    /// Write pending ACKs into a buffer
+    /// Write pending ACKs into a buffer, if they fit and leave `reserve` bytes; returns whether
+    /// they did
     fn populate_acks<'a, 'b>(
         now: Instant,
         receiving_ecn: bool,
@@ -6663,7 +6670,8 @@ impl Connection {
         builder: &mut PacketBuilder<'a, 'b>,
         stats: &mut FrameStats,
         space_has_keys: bool,
-    ) {
+        reserve: usize,
+    ) -> bool {
         // 0-RTT packets must never carry acks (which would have to be of handshake packets)
         debug_assert!(space_has_keys, "tried to send ACK in 0-RTT");
 
@@ -6691,14 +6699,19 @@ impl Connection {
         let ack_delay_exp = TransportParameters::default().ack_delay_exponent;
         let delay = delay_micros >> ack_delay_exp.into_inner();
 
-        if is_multipath_negotiated && space_id == SpaceId::Data {
-            if !ranges.is_empty() {
-                let frame = frame::PathAck::encoder(path_id, delay, ranges, ecn);
-                builder.write_frame(frame, stats);
-            }
-        } else {
-            builder.write_frame(frame::Ack::encoder(delay, ranges, ecn), stats);
+        let frame: frame::EncodableFrame<'_> =
+            if is_multipath_negotiated && space_id == SpaceId::Data {
+                frame::PathAck::encoder(path_id, delay, ranges, ecn).into()
+            } else {
+                frame::Ack::encoder(delay, ranges, ecn).into()
+            };
+        // The peer chooses the ranges, and so the size.
+        let fits = !ranges.is_empty()
+            && frame::ack_size(&frame) + reserve <= builder.frame_space_remaining();
+        if fits {
+            builder.write_frame(frame, stats);
         }
+        fits
     }
 
     fn close_common(&mut self) {
diff --git a/noq-proto/src/connection/spaces.rs b/noq-proto/src/connection/spaces.rs
--- a/noq-proto/src/connection/spaces.rs
+++ b/noq-proto/src/connection/spaces.rs
@@ -1419,7 +1419,7 @@ impl PacketNumberFilter {
 }
 
 /// Ensures we can always fit all our ACKs in a single minimum-MTU packet with room to spare
-const MAX_ACK_BLOCKS: usize = 64;
+pub(crate) const MAX_ACK_BLOCKS: usize = 64;
 
 #[cfg(test)]
 mod test {
diff --git a/noq-proto/src/frame.rs b/noq-proto/src/frame.rs
--- a/noq-proto/src/frame.rs
+++ b/noq-proto/src/frame.rs
@@ -1189,6 +1189,15 @@ impl<'a> AckEncoder<'a> {
     }
 }
 
+/// The encoded size of an ACK or PATH_ACK frame
+pub(crate) fn ack_size(frame: &EncodableFrame<'_>) -> usize {
+    // Nine fields and two for each range, all of at most 8 bytes.
+    const SIZE_BOUND: usize = (9 + 2 * crate::connection::spaces::MAX_ACK_BLOCKS) * 8;
+    let mut rest = &mut [0; SIZE_BOUND][..];
+    frame.encode(&mut rest);
+    SIZE_BOUND - rest.len()
+}
+
 impl<'a> Encodable for AckEncoder<'a> {
     fn encode<W: BufMut>(&self, buf: &mut W) {
         let AckEncoder { delay, ranges, ecn } = self;
```

### 03-small-packets-in-a-batch.patch

```diff
noq-proto: start no batch with a small packet, and check the room for ACK_FREQUENCY

All datagrams of a batch have the size of the first. If that is a bare acknowledgement, the next
packet may be too small for ACK_FREQUENCY, which is written unchecked, and the write panics. To
reproduce: configure ACK frequency, and lose and reorder packets during many handshakes.

The library's datagram_gso and gso_truncation expect small packets to be batched, and now fail.

Test: troubled_handshakes_harm_neither_end in crates/net/tests/links/lossy.rs

diff --git a/noq-proto/src/connection/mod.rs b/noq-proto/src/connection/mod.rs
--- a/noq-proto/src/connection/mod.rs
+++ b/noq-proto/src/connection/mod.rs
@@ -1581,7 +1581,12 @@ impl Connection {
 
                 // If the datagram is full (or there never was one started), we need to start a
                 // new one.
-                if transmit.num_datagrams() >= transmit.max_datagrams().get() {
+                // All datagrams of a batch have the size of the first. If that one was small,
+                // the next frames might not fit in another like it.
+                if transmit.num_datagrams() >= transmit.max_datagrams().get()
+                    || (transmit.num_datagrams() > 0
+                        && transmit.segment_size() < usize::from(MIN_INITIAL_SIZE))
+                {
                     // No more datagrams allowed.
                     // Previous iterations of this loop may have built packets already.
                     return match last_packet_number {
@@ -6221,6 +6226,7 @@ impl Connection {
         if !scheduling_info.is_abandoned
             && scheduling_info.can_send_data
             && scheduling_info.status_allows_data
+            && frame::AckFrequency::SIZE_BOUND <= builder.frame_space_remaining()
             && mem::replace(&mut space.pending.ack_frequency, false)
         {
             let sequence_number = self.ack_frequency.next_sequence_number();
diff --git a/noq-proto/src/frame.rs b/noq-proto/src/frame.rs
--- a/noq-proto/src/frame.rs
+++ b/noq-proto/src/frame.rs
@@ -2092,6 +2092,10 @@ pub(crate) struct AckFrequency {
     pub(crate) reordering_threshold: VarInt,
 }
 
+impl FrameStruct for AckFrequency {
+    const SIZE_BOUND: usize = 2 + 4 * 8;
+}
+
 impl AckFrequency {
     const fn get_type(&self) -> FrameType {
         FrameType::AckFrequency
```

### 04-long-headers-on-later-paths.patch

```diff
noq-proto: drop long-header packets on any path but the first

Only the first path has Initial and Handshake spaces, and a Retry needs no key to be read. To
reproduce the panic: complete a handshake, and send a Retry, marked for ECN, to a connection id of
the second path.

Test: a_retry_on_a_later_path_harms_nobody in crates/net/tests/links/quic.rs

diff --git a/noq-proto/src/connection/mod.rs b/noq-proto/src/connection/mod.rs
--- a/noq-proto/src/connection/mod.rs
+++ b/noq-proto/src/connection/mod.rs
@@ -4281,6 +4281,11 @@ impl Connection {
         ecn: Option<EcnCodepoint>,
         partial_decode: PartialDecode,
     ) {
+        // Only the Data space exists on other paths, and a Retry needs no keys to be read.
+        if partial_decode.has_long_header() && path_id != PathId::ZERO {
+            trace!(%path_id, "discarding long-header packet on a later path");
+            return;
+        }
         let qlog = QlogRecvPacket::new(partial_decode.len());
         if let Some(decoded) = self
             .crypto_state
```

### 05-long-min-ack-delay.patch

```diff
noq-proto: allow a peer's min_ack_delay to exceed the round trip

candidate_max_ack_delay calls clamp with a lower bound that the peer chooses, and clamp panics if
that exceeds the upper. To reproduce: call an endpoint that has ACK frequency configured, and send
10 s as the min_ack_delay transport parameter.

Test: a_caller_that_acknowledges_slowly_harms_nobody in crates/net/tests/links/quic.rs

diff --git a/noq-proto/src/connection/ack_frequency.rs b/noq-proto/src/connection/ack_frequency.rs
--- a/noq-proto/src/connection/ack_frequency.rs
+++ b/noq-proto/src/connection/ack_frequency.rs
@@ -47,7 +47,9 @@ impl AckFrequencyState {
         config
             .max_ack_delay
             .unwrap_or(self.peer_max_ack_delay)
-            .clamp(min_ack_delay, rtt.max(MIN_AUTOMATIC_ACK_DELAY))
+            // Not `clamp`, which panics: the peer chooses the lower bound, and it may be the larger.
+            .min(rtt.max(MIN_AUTOMATIC_ACK_DELAY))
+            .max(min_ack_delay)
     }
 
     /// Returns the `max_ack_delay` for the purposes of calculating the PTO
```

### 06-no-path-left.patch

```diff
noq-proto: allow for a connection with no path left

With ACK frequency configured, poll_transmit expects that "one path exists". To reproduce the panic:
send PATH_ABANDON for the only path, and wait until it is discarded.

Test: what_the_fuzzer_found_harms_nobody in crates/net/tests/links/quic.rs

diff --git a/noq-proto/src/connection/mod.rs b/noq-proto/src/connection/mod.rs
--- a/noq-proto/src/connection/mod.rs
+++ b/noq-proto/src/connection/mod.rs
@@ -1091,13 +1091,10 @@ impl Connection {
         };
 
         // Schedule an ACK_FREQUENCY frame if a new one needs to be sent.
-        if let Some(config) = &self.config.ack_frequency_config {
-            let rtt = self
-                .paths
-                .values()
-                .map(|p| p.data.rtt.get())
-                .min()
-                .expect("one path exists");
+        // The peer may have abandoned the last path.
+        if let Some(config) = &self.config.ack_frequency_config
+            && let Some(rtt) = self.paths.values().map(|p| p.data.rtt.get()).min()
+        {
             self.spaces[SpaceId::Data].pending.ack_frequency = self
                 .ack_frequency
                 .should_send_ack_frequency(rtt, config, &self.peer_params)
```
