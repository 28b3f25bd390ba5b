//! Links that stay behind one router.

use std::time::{Duration, Instant};

use crate::internet::{Internet, Nat, PORT};
use crate::nat::{at_origin, home, member, origin, player, transfer};

#[tokio::test]
async fn the_limit_covers_a_housemates_link_and_the_internet_together() {
    let Some(mut internet) = Internet::new() else { return };
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut housemate, address, _power) = player(&mut internet, 3, Nat::Cone, &mut origin).await;
    let (mut sender, _power) = internet.start_beside(3, PORT + 1, member(4)).await;
    home(&mut sender).await;
    sender.network.dial(origin.network.id(), at_origin());
    let (outward, _) = (sender.linked().await, origin.linked().await);
    sender.network.dial(housemate.network.id(), address);
    let (local, _) = (sender.linked().await, housemate.linked().await);

    // Each megabyte takes 8 s of the limit.
    sender.network.set_limits(Some(1_000_000), None);
    let start = Instant::now();
    let times = tokio::join!(
        transfer(&sender, outward, &mut origin),
        transfer(&sender, local, &mut housemate)
    );
    assert!(start.elapsed() > Duration::from_secs(16), "each has the whole limit");
    assert!(
        times.0.min(times.1) > Duration::from_secs(11),
        "one has shut the other out: {times:?}"
    );
}
