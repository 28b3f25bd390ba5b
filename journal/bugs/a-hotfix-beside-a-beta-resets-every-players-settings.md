# A hotfix beside a beta resets every player's settings

Found as new. Severity S1. Mended.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** A beta had moved the kept settings. A hotfix had the live release as its base and the beta in `--keys`. It marked nothing, so `update` set each player's settings aside. It also took over the beta's parts, and could be refused as another game.

**Cause.** A release inherited only from the one with the highest number.

**Fix.** A release follows its base, and also the one in `--keys` if that is later. It has the marks of both. It has the base's parts, and the later one's only for files that the base lacks. A build with none of the later one's new paths need not resemble that one.

**Test.** `a_hotfix_has_its_bases_marks_and_parts_whatever_a_beta_has_changed`. `a_release_on_an_old_base_has_the_parts_for_files_that_came_since` guards what worked before.

**Cost.** A hotfix also keeps a file that only the beta has marked, [until that file changes](a-betas-mark-holds-a-hotfix-back.md).
