//! `list-seeders`: from the operator's text to the signed list.

use std::collections::BTreeMap;
use std::path::PathBuf;

use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::{
    Controls, file_name_of, is_url, load_channel, load_manifest_as_published, seeder_list_location,
};
use patchswarm_trust::{Channel, ListedSeeder, SeederList};

use crate::failure::Failure;
use crate::screen::answer;

#[derive(Debug, clap::Args)]
pub(crate) struct ListSeedersArgs {
    /// The file of the channel or manifest that players are given; the list becomes MANIFEST.seeders
    manifest: PathBuf,
    /// A text file with a line for each seeder: REGION KEY@ADDR
    seeders: PathBuf,
    /// The publisher.key that signed the channel or the manifest
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

pub(crate) fn list_seeders(args: &ListSeedersArgs) -> Result<(), Failure> {
    if is_url(&args.manifest) {
        return Err(Failure::ListOnTheWeb);
    }
    let signer = match file_name_of(&args.manifest).ends_with(Channel::SUFFIX) {
        true => load_channel(&args.manifest, None, &Controls::default())?.channel.publisher(),
        false => load_manifest_as_published(&args.manifest, None)?.signer(),
    };
    let publisher = files::read_key(&args.key)?;
    if publisher.id() != signer {
        return Err(Failure::NotThePublisher(args.key.clone()));
    }
    let mistake = |reason| Failure::Seeders { path: args.seeders.clone(), reason };
    let regions = parse(&files::text(&files::read_small(&args.seeders)?)).map_err(mistake)?;
    let counts: String =
        regions.iter().map(|(name, it)| format!("\n  {name}: {}", it.len())).collect();
    let list = SeederList::sign(regions.into_values().collect(), &publisher)
        .map_err(|error| mistake(error.to_string()))?;
    let path = seeder_list_location(&args.manifest);
    files::write_durably(&path, &list.to_bytes(), Readers::Everyone)?;
    answer(format_args!("listed {} seeders in {}{counts}", list.count(), path.display()))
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
        let (key, address) = crate::args::parse_key_and_address(seeder)
            .map_err(|why| format!("line {number}: {why}"))?;
        regions.entry(region.to_lowercase()).or_default().push(ListedSeeder { key, address });
    }
    match regions.is_empty() {
        true => Err("it names no seeder; to list none, delete the signed list".into()),
        false => Ok(regions),
    }
}
