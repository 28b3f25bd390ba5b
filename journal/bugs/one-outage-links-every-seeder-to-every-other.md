# One outage of the origins links every seeder to every other for good

Found as new. Severity S3. Mended.

**Found by.** The independent test of the system at its limits.

**Promises.** None.

**How it showed.** The only origin was down for 25 s. Each of 100 idle seeders went from about 40 links to 100, and still had them when keys had come again for 80 s, in 3 of 3 runs. Among 200 seeders on full cores, each had 184 of its 192 places taken.

**Cause.** A peer with no origin dials everyone until it is crowded, which for a seeder is 144 links. Only players close idle links. By reading, a link that a seeder has dialled never gives way to a player.

**Fix.** [One rule for spending on links](../spending-on-links.md) ends a seeder's search where a player's ends. Once it has a route again, a whole seeder closes the unused links that it made, down to four, and forgets the names that it gathered.

**Test.** `a_seeder_sheds_the_links_of_an_outage_once_an_origin_is_back`, in `crates/protocol/tests/rules/listed_seeders.rs`, was the expected failure, and now allows six links and not fifty.
`a_seeder_with_no_origin_stops_at_as_many_links_as_a_player` and `a_seeder_does_not_go_on_to_call_all_those_that_were_stranded_in_its_own_outage` are in `spending.rs` beside it.

**Cost.** A seeder with no origin tries fewer of its contacts.

**Independent check.** 100 seeders had 10 or 11 links before an outage, and 12 or 13 forty seconds after it, in [three runs](../overload-and-idle-by-turns.md). [A fleet of 8,000](../eight-thousand-seeders.md) had a median of 6 before, and 6 a minute after.
