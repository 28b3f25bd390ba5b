# An origin on a new machine says yes to a withdrawn release

Found as B3. Severity S1. Mended.

**Found by.** An independent review of the known bugs, which refuted [the claim that no fix was possible](a-lone-origin-with-an-empty-disk-says-yes.md).

**How it showed.** The only origin confirmed a withdrawal, and was then set up afresh with the same public folder and key. A player installed the release, with exit 0.

**Cause.** An origin that found nobody to ask took that for "not withdrawn".

**Fix.** An origin says no yes to a release until its state folder has been vouched for, by the publisher's `vouch` or by an origin that says yes. `vouch` reads the studio's own statements first, so it is safe in a script.
It calls under the publisher's key, so the link shows that the word is fresh, and there is no token that an image could carry along. An origin that follows a channel, or has its key in the folder that `release` wrote, reads the statements there instead.

**Test.** `a_lone_origin_on_a_new_machine_says_no_yes_to_what_the_last_one_was_told_is_withdrawn`, `an_origin_whose_key_lies_in_the_studios_folder_finds_a_withdrawal_there`, `an_origin_vouches_for_another_only_if_it_says_yes_itself`.

**Cost.** One more command for each release, and for each new disk of a lone origin, where origins follow no channel. Updates wait until it has run.
