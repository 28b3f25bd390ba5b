# A following seeder runs without the list of seeders

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** Listed seeders did not find each other after a restart, or for a release that came by the beta.

**Cause.** The list was read only with the first fetch of a manifest, and only from that channel.

**Fix.** Each start of a release reads the list of its channel, or else of any other. The store keeps a copy for when the web is down.

**Test.** `restarted_seeders_find_each_other_by_another_channels_list`.

**Cost.** A silent web server delays a release's start by 2 s for each channel.
