//! The publisher's list of its seeders, which newcomers call in place of the origins.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::domain::{Derive, Message, SEEDER_LIST_LABELS};
use crate::{Identity, PeerId, Signature};

/// A list whose signature and limits have been checked.
///
/// It names no patch, so one list serves all of a publisher's releases. It admits nobody, and an old
/// one costs only time.
#[derive(Debug, PartialEq, Eq)]
pub struct SeederList {
    signer: PeerId,
    regions: Vec<Vec<ListedSeeder>>,
    notes: ListNotes,
    signature: Signature,
}

/// What a list from the studio's service says besides.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListNotes {
    /// The name of each region, in the list's order, or of none.
    pub names: Vec<String>,
    /// The [marks](SeederList::mark_of) of the accounts whose tickets admit to nothing, in their order.
    pub barred: Vec<[u8; 8]>,
}

/// One entry of a [`SeederList`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListedSeeder {
    /// Its peer id.
    pub key: PeerId,
    /// Where it takes calls.
    pub address: SocketAddr,
}

/// Why a list cannot be signed or read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SeederListError {
    /// The bytes are cut short, altered or something else altogether.
    #[error("this is not a whole, signed list of seeders")]
    Malformed,
    /// Another key has signed it.
    #[error("the list is not signed by this patch's publisher")]
    Signer,
    /// There are too many regions, or one is empty.
    #[error(
        "a list has at most {} regions, each with a seeder; join those that are near each other",
        SeederList::REGIONS_MAX
    )]
    Regions,
    /// There are too many seeders.
    #[error("a list has at most {} seeders", SeederList::SEEDERS_MAX)]
    TooLong,
    /// Two entries have this key or this address.
    #[error("{0} is listed twice; give each seeder its own key and address")]
    Twice(String),
    /// The address is no one host's, or has no port.
    #[error("nobody can call {0}; give the address at which players reach the seeder")]
    Address(SocketAddr),
}

impl SeederList {
    /// A newcomer calls one seeder in each region to find the nearest, and makes so many calls at once.
    pub const REGIONS_MAX: usize = 12;

    /// Twice what a million players need.
    pub const SEEDERS_MAX: usize = 1 << 16;

    /// With no more seeders than this, the origins can meet everyone, and are much of the launch's uplink.
    pub const SHORT_MAX: usize = 16;

    /// The attackers of five full launches, in half a megabyte that every newcomer fetches.
    pub const BARRED_MAX: usize = 1 << 16;

    /// The most bytes in a region's name.
    pub const NAME_LEN_MAX: usize = 32;

    /// The most bytes that a valid list's file can have.
    pub const LEN_MAX: usize = 52 * Self::SEEDERS_MAX + 8 * Self::BARRED_MAX + 1024;

    /// Follows the name of the manifest or channel that a list lies beside.
    pub const SUFFIX: &str = ".seeders";

    /// Signs the seeders of each region. Their order makes no difference.
    pub fn sign(
        regions: Vec<Vec<ListedSeeder>>,
        publisher: &Identity,
    ) -> Result<Self, SeederListError> {
        Self::sign_with(regions, ListNotes::default(), publisher)
    }

    /// The same, with `notes`.
    pub fn sign_with(
        mut regions: Vec<Vec<ListedSeeder>>,
        mut notes: ListNotes,
        signer: &Identity,
    ) -> Result<Self, SeederListError> {
        regions.iter_mut().for_each(|region| region.sort_unstable());
        notes.barred.sort_unstable();
        check(&regions, &notes)?;
        let list = Self { signer: signer.id(), regions, notes, signature: Signature([0; 64]) };
        Ok(Self { signature: signer.sign(&list.message()), ..list })
    }

    /// Reads a list's file. Anyone can sign one, so see whose it is.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, SeederListError> {
        let read = || {
            let mut labels = SEEDER_LIST_LABELS.iter().enumerate();
            let (format, body) =
                labels.find_map(|(at, it)| Some((at, bytes.strip_prefix(*it)?)))?;
            let ((_, count), _) = postcard::take_from_bytes::<(PeerId, usize)>(body).ok()?;
            (count <= Self::REGIONS_MAX && bytes.len() <= Self::LEN_MAX).then_some(())?;
            let ((signer, regions), rest) = postcard::take_from_bytes(body).ok()?;
            let (notes, rest) = match format {
                0 => (ListNotes::default(), rest),
                _ if usize::from(*rest.first()?) > Self::REGIONS_MAX => return None,
                _ => postcard::take_from_bytes(rest).ok()?,
            };
            let (signature, rest) = postcard::take_from_bytes(rest).ok()?;
            let list = Self { signer, regions, notes, signature };
            list.signer.verify(&list.message(), &list.signature).ok()?;
            (rest.is_empty() && format == list.format()).then_some(list)
        };
        let list = read().ok_or(SeederListError::Malformed)?;
        check(&list.regions, &list.notes).map(|()| list)
    }

    /// Whether these bytes begin as a list's file does, and so are not a web server's own page.
    pub fn looks_like_file(bytes: &[u8]) -> bool {
        SEEDER_LIST_LABELS.iter().any(|it| bytes.starts_with(it))
    }

    /// How a list names the [account](crate::GameGrant::account) of a ticket.
    pub fn mark_of(account: &[u8]) -> [u8; 8] {
        *Derive::Account.hash(&[account]).first_chunk().expect("a hash has 32 bytes")
    }

    /// Whether this account's tickets admit to nothing.
    pub fn bars(&self, account: &[u8]) -> bool {
        let barred = &self.notes.barred;
        !barred.is_empty() && barred.binary_search(&Self::mark_of(account)).is_ok()
    }

    /// The [marks](Self::mark_of) of the accounts that it bars, in their order.
    pub fn barred(&self) -> &[[u8; 8]] {
        &self.notes.barred
    }

    /// Whether it bars any account.
    pub fn bars_any(&self) -> bool {
        !self.notes.barred.is_empty()
    }

    /// The name of a region, if the list has names.
    pub fn name_of(&self, region: usize) -> Option<&str> {
        self.notes.names.get(region).map(String::as_str)
    }

    /// The list as a file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [self.message().as_bytes(), &self.signature.0].concat()
    }

    /// The key that signed it.
    pub fn signer(&self) -> PeerId {
        self.signer
    }

    /// The seeders of each region, in the order of their keys. No region is empty.
    pub fn regions(&self) -> &[Vec<ListedSeeder>] {
        &self.regions
    }

    /// How many seeders there are in all.
    pub fn count(&self) -> usize {
        self.regions.iter().map(Vec::len).sum()
    }

    /// Whether it has seeders enough to stand in for the origins.
    pub fn is_long(&self) -> bool {
        self.count() > Self::SHORT_MAX
    }

    /// The region of this seeder and its index there, if it is listed.
    pub fn find(&self, key: &PeerId) -> Option<(usize, usize)> {
        self.regions.iter().enumerate().find_map(|(region, seeders)| {
            Some((region, seeders.binary_search_by_key(key, |it| it.key).ok()?))
        })
    }

    /// A list has the first format that can hold it.
    fn format(&self) -> usize {
        usize::from(self.notes != ListNotes::default())
    }

    fn message(&self) -> Message {
        match self.format() {
            0 => Message::seeder_list(0, &(self.signer, &self.regions)),
            format => Message::seeder_list(format, &(self.signer, &self.regions, &self.notes)),
        }
    }
}

fn check(regions: &[Vec<ListedSeeder>], notes: &ListNotes) -> Result<(), SeederListError> {
    let ListNotes { names, barred } = notes;
    let are_names_sound = [0, regions.len()].contains(&names.len())
        && names.iter().all(|it| it.len() <= SeederList::NAME_LEN_MAX);
    if !are_names_sound || barred.len() > SeederList::BARRED_MAX || !barred.is_sorted() {
        return Err(SeederListError::Malformed);
    }
    if regions.len() > SeederList::REGIONS_MAX || regions.iter().any(Vec::is_empty) {
        return Err(SeederListError::Regions);
    } else if regions.iter().map(Vec::len).sum::<usize>() > SeederList::SEEDERS_MAX {
        return Err(SeederListError::TooLong);
    } else if !regions.iter().all(|region| region.is_sorted()) {
        return Err(SeederListError::Malformed);
    }
    let (mut keys, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for &ListedSeeder { key, address } in regions.iter().flatten() {
        if address.port() == 0 || address.ip().is_unspecified() || address.ip().is_multicast() {
            return Err(SeederListError::Address(address));
        } else if !keys.insert(key) {
            return Err(SeederListError::Twice(key.to_string()));
        } else if !addresses.insert(address) {
            return Err(SeederListError::Twice(address.to_string()));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;
    use crate::Digest;
    use crate::fixture::{PUBLISHER, identity};

    fn seeder(number: usize) -> ListedSeeder {
        let address = (Ipv6Addr::from_bits(1 + number as u128), u16::MAX).into();
        ListedSeeder { key: PeerId(Digest::of(&number.to_le_bytes()).0), address }
    }

    fn sign(regions: Vec<Vec<ListedSeeder>>) -> Result<SeederList, SeederListError> {
        SeederList::sign(regions, &identity(PUBLISHER))
    }

    #[test]
    fn the_longest_list_is_read_back_and_a_longer_one_is_not_signed() {
        let of = |count| sign(vec![vec![seeder(0)], (1..count).map(seeder).collect()]);
        let list = of(SeederList::SEEDERS_MAX).unwrap();
        let (region, index) = list.find(&seeder(7).key).unwrap();
        assert_eq!(list.regions()[region][index], seeder(7));
        assert_eq!(SeederList::from_bytes(&list.to_bytes()), Ok(list));
        assert_eq!(of(SeederList::SEEDERS_MAX + 1), Err(SeederListError::TooLong));
    }

    #[test]
    fn no_byte_can_be_changed_dropped_or_added() {
        let noted = ListNotes { names: vec!["eu".into(), "us".into()], barred: vec![[7; 8]] };
        for notes in [ListNotes::default(), noted] {
            let regions = vec![vec![seeder(0), seeder(1)], vec![seeder(2)]];
            let list = SeederList::sign_with(regions, notes, &identity(PUBLISHER)).unwrap();
            let file = list.to_bytes();
            assert_eq!(SeederList::from_bytes(&file), Ok(list));
            for at in 0..file.len() {
                let mut changed = file.clone();
                changed[at] ^= 1;
                assert!(SeederList::from_bytes(&changed).is_err(), "{at}");
                assert!(SeederList::from_bytes(&file[..at]).is_err(), "{at}");
            }
            assert!(SeederList::from_bytes(&[&file[..], &[0]].concat()).is_err());
        }
    }

    #[test]
    fn mistakes_are_not_signed() {
        let at = |address| ListedSeeder { address, ..seeder(1) };
        for second in [seeder(0), at(seeder(0).address), at(([0; 4], 1).into())] {
            assert!(sign(vec![vec![seeder(0)], vec![second]]).is_err(), "{second:?}");
        }
        let regions = (0..=SeederList::REGIONS_MAX).map(|it| vec![seeder(it)]).collect();
        assert_eq!(sign(regions), Err(SeederListError::Regions));
    }
}
