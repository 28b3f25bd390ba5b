//! The studio's commands on a store that is slow or silent.

use crate::named::Game;
use crate::named_buckets::hold_a_put;

#[test]
fn an_upload_that_gets_no_answer_is_sent_again() {
    let Some(game) = Game::in_a_bucket() else { return };
    let (came, _never) = hold_a_put(&game, "/objects/");
    game.start(&game.push_line("1.0", "live")).expect_success();
    came.try_recv().unwrap();
    let _origin = game.origin(&["live"]);
    game.assert_gives("live", "1.0");
}
