# A specification that a stranger can follow

[A later page](a-specification-in-plain-words.md) has replaced the layout, and the rule about which limits are cited.

## The problem

An independent review found that a senior engineer could not implement a peer from the protocol's one page. It gave rules as
riddles, mixed what a peer must do with what ours happens to do, and listed messages without their fields. *Relay*, *claim* and
*promise* each had several meanings, in the code as well.

## What we did

We wrote [the specification](../docs/spec/README.md) again from the code, and renamed in the code whatever the glossary gave another
word (`57309cf`). Reading every handler in order to fill in its "limit" row found three faults that no test had: an empty
`Shortfall` and a `Request` that yields nothing were both free to send for ever, and an honest peer that paused its uploads was
banned for refusing what it had been asked. They are mended in `e2d57a0`.

## Keeping it true

| option | verdict |
| --- | --- |
| Generate the pages from the code's comments | Not built. It would describe our peer, and could not say what another one must do. |
| List every constant in one table, and test that | Not built. The sentences would repeat the numbers, and those copies would go stale. |
| **Link each number in the text to its constant, and test the links** | Chosen. A test works out the constant from the source, and compares. Another traces the messages through serde, and compares their fields. |

The tests cannot see a rule that changes with no constant or field, or a number that the code writes inline, such as most
multiples of `T`.

## An independent reading

Somebody who had not seen the code explained the protocol back from the pages alone, and then checked their account against the
source. They had the design, the messages and the signed bytes right. They had seven details wrong, four of them in the packet
layer, and listed 30 gaps in all. The worst was that an acknowledgement's packet number is one *past* the highest packet. A peer
that was written from the page would have hung. They also found that the argument for promise 3 had left out its dependence on
true tags, and that the packet layer had no argument at all.

We mended those, and added test vectors. Our wrong guess was that precise prose would do without examples. Nobody has yet written
a second peer, which is the real test.
