# Real lines

Every line in the lab carried 1,500 bytes, in order, behind a plain queue, so no score showed what players meet. Scenario files now have
[a `line`](../scenarios/README.md), and `bench/paths/real_paths.py` compares a lone player with TCP on random such lines.

## The size of packets

A link starts at 1,200 bytes, and its first probe tries the most. A wrong suspicion costs one probe, so three telling losses are enough to fall back.

## Reordering

The sender learns how late packets come. The receiver names late packets in its acknowledgements, and no longer counts them as missed.

## A race with TCP

A host whose download loss holds down moves its links with sources to TCP, and keeps them there if it then receives more.
