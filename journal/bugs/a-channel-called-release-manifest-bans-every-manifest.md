# A channel called `release.manifest` bars every manifest

Found as new. Severity S3. Partly mended.

**Family.** Updates that stop or wait.

**Found by.** An independent test of the fixes to channels.

**Promises.** U1.

**How it showed.** Earlier programs let a studio name a channel `release.manifest`. Once an origin followed it, an update by the live release's own manifest exited with 3.

**Cause.** `update` [refuses a manifest](a-manifest-passes-for-a-channel-with-no-suffix.md) under a followed channel's name, and every release's manifest has this one.

**Fix.** The manifest of the release that is live on that channel passes, since the channel would give the same. Any other may have been uploaded over the channel, and a player cannot tell. To let it pass would bring back that bug, which is worse.

**Test.** `a_channel_that_is_named_as_a_manifest_lets_its_live_releases_pass`.

**Cost.** None.

**Still open.** While an origin follows a channel that is called `release.manifest`, `update` refuses a manifest of that name unless its release is live there. Give other releases a channel of their own.
The expected failure is `a_channel_that_is_named_as_a_manifest_lets_another_releases_pass`.
