# Two players behind one router that started together met late, and fetched the same blocks

Found as C8. Severity S3. Mended.

**Found by.** The independent review of the checker and the tests.

**How it showed.** `two_players_behind_one_router_fetch_the_patch_about_once` failed once in 29 runs, with 1.53 copies against a limit of 1.5.

**Cause.** The records of 12 runs showed the two linking after 0.2 s in half of them, and mostly after 2.2 s in the others. An origin can name a
newcomer before that has found its home. The dial to it then fails, and the next waits `4T`, and the one after that `8T` more. Until they meet, each fetches
everything through the router. We infer that a second miss gave the 1.53, but did not see it again.

**Fix.** A contact whose dial failed counts as untried once an origin names its home.

**Test.** `a_player_that_was_named_before_it_had_a_home_is_dialled_again_as_soon_as_it_has_one` in `crates/protocol/tests/rules/dialling.rs`.

**Cost.** None.
