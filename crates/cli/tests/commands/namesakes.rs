//! Channels that share a name, a product and a key.

use crate::channels::{assert_gives, promotion, studio};
use crate::following::{expect, origin};

const FIRST: &str = "first/live.channel";
const SECOND: &str = "second/live.channel";

#[test]
fn an_origin_keeps_two_channels_of_one_name_apart() {
    let launch = studio("--open");
    launch.succeed(&promotion(1, FIRST));
    launch.succeed(&promotion(2, SECOND));
    let mut origin = origin(&launch, &format!("{FIRST} {SECOND}"), "");
    (1..=2).for_each(|number| expect(&mut origin, "started", &launch, number));
    assert_gives(&launch, FIRST, "v1");
    assert_gives(&launch, SECOND, "v2");
}

#[test]
fn a_second_site_does_not_make_an_old_copy_of_the_first() {
    let launch = studio("--open");
    launch.succeed(&promotion(1, FIRST));
    launch.succeed(&promotion(1, SECOND));
    let mut origin = origin(&launch, SECOND, "");
    expect(&mut origin, "started", &launch, 1);
    (0..2).for_each(|_| assert_gives(&launch, FIRST, "v1"));
    launch.succeed(&format!("renew {FIRST} --key r1/renewal.key"));
}
