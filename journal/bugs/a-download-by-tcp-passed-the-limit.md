# A download by TCP passed `--up-mbit` with its acknowledgements

Found as new. Severity S3. Mended.

**Found by.** A developer, while looking for the cause of a break of that limit which an independent tester had seen before any partition.

**How it showed.** A player with no UDP and a limit of 0.1 Mbit/s sent 0.3 while it took 49 Mbit/s from an origin. By UDP it sent 0.09.

**Cause.** Only our own packets were counted, and not what the system's TCP sends for a tunnel or a relay.

**Fix.** Under a limit, each packet that comes or goes by TCP is charged 72 bytes. Acknowledgements cannot be held back, so the senders on such links are capped at ten times the limit in all.

**Test.** `a_download_by_tcp_keeps_to_the_limit_on_what_is_sent` in `crates/net/tests/links/firewalls.rs`. It was run without the fix, and failed.

**Cost.** A player with no UDP downloads at no more than ten times its `--up-mbit`. The one above now sends 0.04 Mbit/s, and takes 1.1.

**Independent check.** An independent tester ran players without UDP beside 17 sources, with limits of 0.03 to 0.5 Mbit/s, also set in mid-download.
In five runs they took eight to nine times the limit, and banned nobody.
