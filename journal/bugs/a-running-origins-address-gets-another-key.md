# A running origin's address got another key

Found as new. Severity S2. Mended.

**Found by.** An independent test of the studio's commands.

**How it showed.** The origin confirmed nothing of the next release. Its former address had been listed again, or it had been added twice, or `--keys` had no manifest and the origins were typed in another order.

**Cause.** A published address counted as much as a present one. Neighbouring folders were tried by name. And with no manifest, keys went by their place in the list.

**Fix.** Present addresses are matched first, and neighbouring releases are tried by their numbers, the highest first. A folder with no manifest goes by the latest release beside it that has exactly its origins' keys.

**Test.** `a_moved_origin_keeps_its_key_though_its_former_address_is_used_again`, `an_added_origin_keeps_its_latest_key_and_comes_before_a_new_one` and `a_job_with_only_the_keys_keeps_each_at_its_address`.

**Cost.** With no manifest in or beside `--keys`, nothing tells the addresses, and keys go by the order of the `--origin`s.
