# One neighbour's audits could make a player ban an honest holder

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check sent a player made-up audits, each eight times with one more hop. The player passed every copy on, and banned its holder for a flood when that answered them all.
It did the same when 32 answers came three intervals late, as they may from a full uplink. Both were at blocks of 1 MiB. And an answer could be padded to 8 KiB at no cost to its sender.

**Cause.** An answer was free only if it was one of the first three to an audit that was still remembered. Any other counted as unasked, though we had asked for it.

**Fix.** Every audit that is sent makes room in the neighbour's budget for its answers, as other questions do. An answer that no holder could give is a forgery.

**Test.** `a_holder_is_not_banned_for_answering_an_audit_as_often_as_it_is_sent_it`, `nor_for_answering_late` and `an_answer_that_no_holder_could_give_costs_the_link` in
`crates/protocol/tests/rules/audits_under_attack.rs`.

**Cost.** A neighbour may spend on other messages the room that it does not use for answers. That is 5 KB for each audit at blocks of 256 KiB.

**Independent check.** Read only. A forwarder refuses an impossible answer before it could hand it back, so it cannot be blamed for one. No other fault was found.
