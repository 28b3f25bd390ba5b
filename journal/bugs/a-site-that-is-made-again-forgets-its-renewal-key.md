# A site that is made again forgets the renewal key that it had

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** A site was made again with `--renewal-key`, since the old key had leaked. The next new site took the leaked key in silence.
A lost channel that had a renewal key of its own got the usual one with no word of it, and the daily job then exited with 4.

**Cause.** To keep one site's key from another at the same path, `promote` dropped [the lost file's noted key](a-replaced-renewal-key-comes-back.md) altogether. So it neither marked that key nor compared it with the new one.

**Fix.** A site's first channel that is given another key marks the noted one as replaced.
`promote` says whenever a channel that is begun again gets another key than its file last had.

**Test.** `a_renewal_key_that_is_replaced_while_its_site_is_made_again_does_not_come_back` and `a_lost_channel_that_gets_another_renewal_key_says_so`, which both failed before.

**Cost.** Once such a mark is on `renewal.key`, the first channel of every new site needs `--renewal-key`. A job that stages several sites at one path looks like a site that is made again, so a site for which it names no key gets the last one's, and `promote` says so.
