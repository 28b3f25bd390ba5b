# No alert fires for an origin that lacks the release

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** Both origins stayed `incomplete`, and no alert fired.

**Cause.** `LaunchProblem` left out `this_origin`.

**Fix.** It includes that. `live_not_served` also lasts through the restarts of a stuck copy, and covers a first copy that takes over a minute.

**Test.** `an_origin_that_cannot_get_the_live_release_sets_off_an_alert`.

**Cost.** Rot or a doubted clock at an origin now fires two alerts. One fires for a copy of a live release that takes over three minutes, during which nobody can install it.
