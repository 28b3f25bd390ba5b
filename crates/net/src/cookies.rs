//! Proof that a sender can read what is sent to its address, for which we keep no state.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

/// A keyed hash of an address and port, of what the sender wants, and of the time.
pub type Cookie = [u8; 8];

/// Makes cookies, and knows them again. Each is good in the period in which it was made, and in the next.
pub struct Cookies {
    secret: [u8; 32],
    period: Duration,
    started_at: Instant,
}

impl Cookies {
    /// The `secret` must be random.
    pub fn new(secret: [u8; 32], period: Duration, now: Instant) -> Self {
        Self { secret, period, started_at: now }
    }

    /// The cookie to send to this address.
    pub fn make(&self, address: SocketAddr, purpose: u64, now: Instant) -> Cookie {
        self.of_period(address, purpose, self.period_at(now))
    }

    /// Whether we have lately made this cookie for this address and purpose.
    pub fn is_ours(&self, cookie: Cookie, address: SocketAddr, purpose: u64, now: Instant) -> bool {
        let period = self.period_at(now);
        let is_of = |period| {
            u64::from_ne_bytes(self.of_period(address, purpose, period))
                == u64::from_ne_bytes(cookie)
        };
        is_of(period) || is_of(period.wrapping_sub(1))
    }

    fn period_at(&self, now: Instant) -> u64 {
        (now - self.started_at).div_duration_f64(self.period) as u64
    }

    fn of_period(&self, address: SocketAddr, purpose: u64, period: u64) -> Cookie {
        let input = postcard::to_stdvec(&(address, purpose, period)).expect("a vector has room");
        *blake3::keyed_hash(&self.secret, &input).as_bytes().first_chunk().expect("it is longer")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cookie_holds_for_one_port_and_one_purpose_for_two_periods_at_most() {
        let (period, now) = (Duration::from_secs(10), Instant::now());
        let [here, next_port] = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
        let cookies = Cookies::new([1; 32], period, now);
        let cookie = cookies.make(here, 7, now);
        assert!(cookies.is_ours(cookie, here, 7, now + period));
        assert!(!cookies.is_ours(cookie, here, 7, now + 2 * period));
        assert!(!cookies.is_ours(cookie, next_port, 7, now));
        assert!(!cookies.is_ours(cookie, here, 8, now));
        assert!(!Cookies::new([2; 32], period, now).is_ours(cookie, here, 7, now));
    }
}
