# Unlocking one sealed release shows another that is its base

Found as new. Severity S1. Mended.

**Found by.** A lead of an independent test of the studio's commands.

**How it showed.** A script gave the last release to `--base`, and that was a sealed sequel. `release --sealed` took it for a small event, whose index then listed the sequel's files for whoever had the event's key.

**Cause.** Only an open release was refused on a sealed base, and that refusal advised `--sealed`.

**Fix.** `release` refuses a sealed base that has new paths which the build lacks. The advice names the live release first.

**Test.** `a_sealed_release_is_not_made_on_a_sealed_base_whose_own_files_it_would_show`.

**Cost.** A day-one patch that drops one of its sealed base's new files needs `--force`.
