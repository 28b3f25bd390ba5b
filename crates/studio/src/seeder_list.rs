//! `list-seeders`: from the operator's text to the signed list.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::{is_url, seeder_list_location};
use patchswarm_trust::{KeyRole, ListedSeeder, PeerId, SeederList};

use crate::Error;
use crate::folders::{FolderList, Folders, Wanted};
use crate::given::Given;
use crate::paths::ensure_local;

/// What [`list_seeders`] has written.
#[derive(Clone, Debug)]
pub struct ListedSeeders {
    /// The signed list's file.
    pub path: PathBuf,
    /// How many seeders each region has.
    pub regions: BTreeMap<String, usize>,
}

/// Signs the list in the text file `seeders`, and writes it beside the file of a channel or a manifest.
pub fn list_seeders(
    manifest: &Path,
    seeders: &Path,
    key_file: &Path,
) -> Result<ListedSeeders, Error> {
    if is_url(manifest) {
        return Err(Error::ListOnTheWeb);
    }
    [seeders, key_file].into_iter().try_for_each(ensure_local)?;
    let (given, key) = (Given::read(manifest)?, files::read_key(key_file)?);
    let folders =
        Folders::open(FolderList::find(&[key_file], &[manifest])?, Wanted::new(key.id(), &given))?;
    let is_granted = folders.latest().is_some_and(|it| it.allows(key.id(), KeyRole::ListSeeders));
    if !folders.game().is_related_to(given.game())
        || (folders.game().owner() != key.id() && !is_granted)
    {
        return Err(Error::NotThePublisher(key_file.into()));
    }
    let mistake = |reason| Error::Seeders { path: seeders.into(), reason };
    let by_region = parse(&files::text(&files::read_small(seeders)?)).map_err(mistake)?;
    let regions = by_region.iter().map(|(name, it)| (name.clone(), it.len())).collect();
    let list = SeederList::sign(by_region.into_values().collect(), &key)
        .map_err(|error| mistake(error.to_string()))?;
    let path = seeder_list_location(manifest);
    files::write_durably(&path, &list.to_bytes(), Readers::Everyone)?;
    Ok(ListedSeeders { path, regions })
}

/// Reads `KEY@IP:PORT`.
pub fn parse_key_and_address(text: &str) -> Result<(PeerId, SocketAddr), &'static str> {
    let parse = || {
        let (key, address) = text.split_once('@')?;
        key.parse().ok().zip(address.parse().ok())
    };
    parse().ok_or("give the peer's key, then @, then its IP address and port")
}

/// The seeders by region. Case makes no difference to a region's name.
fn parse(text: &str) -> Result<BTreeMap<String, Vec<ListedSeeder>>, String> {
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    for (number, line) in (1_u64..).zip(text.lines().flat_map(|it| it.split('\r'))) {
        // Files that were joined have a byte order mark each.
        let line = line.trim_start_matches('\u{feff}');
        let words = Vec::from_iter(line.split_whitespace().take_while(|it| !it.starts_with('#')));
        let (region, seeder) = match words[..] {
            [] => continue,
            [region, seeder] => (region, seeder),
            _ => return Err(format!("line {number}: give a region, a space, and then KEY@ADDR")),
        };
        if region.contains(char::REPLACEMENT_CHARACTER) {
            return Err(format!(
                "line {number}: the region's name cannot be read; save the file as UTF-8"
            ));
        }
        let (key, address) =
            parse_key_and_address(seeder).map_err(|why| format!("line {number}: {why}"))?;
        regions.entry(region.to_lowercase()).or_default().push(ListedSeeder { key, address });
    }
    match regions.is_empty() {
        true => Err("it names no seeder; to list none, delete the signed list".into()),
        false => Ok(regions),
    }
}
