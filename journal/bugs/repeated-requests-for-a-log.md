# Asking again and again for a short log filled a source's control lane

Found as K13. Severity S2. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** One ticket drew a megabyte of answers in an instant. In stress seed 7301264 they were 79% of what the origin sent, and a newcomer
could not link for 2.5 intervals.

**Cause.** A short `Log` goes ahead of everything, is larger than the request, and was sent whenever it was asked for.

**Fix.** A link loses nothing, so a page is sent on it again only if it has grown. One answer settles all the requests that it covers.

**Test.** `a_page_of_a_log_is_sent_on_one_link_again_only_if_it_has_grown` and `one_answer_settles_all_the_requests_that_were_made_for_its_page` in
`crates/protocol/tests/rules/culprit_log.rs`. Seed 7301264 held afterwards.

**Cost.** Protocol: a repeated `GetLog` is no longer answered.

**Independent check.** The test that first showed the bug passes. By reading, no honest asker can need an answer that is now held back, since its requests for a page never
go backwards. A neighbour that calls again still gets each page once more.
