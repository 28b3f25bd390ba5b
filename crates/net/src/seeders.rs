//! The publisher's seeders, as the homes of players behind NATs.

use std::net::SocketAddr;

/// Seeders by region. With none, the origins are the only homes.
#[derive(Debug, Default)]
pub struct Seeders(Vec<Vec<Seeder>>);

/// One of [`Seeders`].
#[derive(Clone, Copy, Debug)]
pub struct Seeder {
    /// Its public key.
    pub key: [u8; 32],
    /// Where it takes calls.
    pub address: SocketAddr,
}

impl Seeder {
    /// Names it as [a home](crate::Address::home), whichever list a peer has.
    pub fn number(&self) -> u32 {
        u32::from_be_bytes([self.key[0], self.key[1], self.key[2], self.key[3]])
    }
}

impl Seeders {
    /// Leaves out any whose number is an origin's, or an earlier seeder's.
    pub fn new(mut regions: Vec<Vec<Seeder>>) -> Self {
        let mut taken = std::collections::HashSet::<u32>::from_iter(0..=u8::MAX.into());
        for region in &mut regions {
            region.sort_unstable_by_key(|it| it.key);
            region.retain(|it| taken.insert(it.number()));
        }
        regions.retain(|region| !region.is_empty());
        Self(regions)
    }

    pub(crate) fn regions(&self) -> &[Vec<Seeder>] {
        &self.0
    }

    /// The region of the seeder with this number, and that seeder.
    pub(crate) fn find(&self, number: u32) -> Option<(&[Seeder], Seeder)> {
        self.0.iter().find_map(|region| {
            Some((&region[..], region[region.binary_search_by_key(&number, Seeder::number).ok()?]))
        })
    }
}
