//! What `release` refuses unless it is forced.

/// What would reach every player if it were released. [`Recipe::force`](crate::Recipe::force) overrides each.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Mistake {
    #[error("the build has no files, or only empty ones; check the job that made it")]
    EmptyBuild,
    #[error(
        "the build is an install, and these would replace players' own files if they are saves; leave \
         them out with --exclude: {}", .0.join(", ")
    )]
    Played(Vec<String>),
    #[error(
        "the old build {name} seems to be a played copy, and players' own files would be moved away \
         from these paths; if they are a tester's, leave them out with --exclude: {}", .saves.join(", ")
    )]
    PlayedOldBuild { name: String, saves: Vec<String> },
    #[error("the old build {0} has no files, so nobody could use a delta from it; check --from")]
    EmptyOldBuild(String),
    #[error(
        "the build keeps too little of {earlier}, whose players would lose {}; for another game or an \
         add-on give a --product of its own, and for this game give its latest release to --keys and \
         only its own builds to --from", largest(.lost)
    )]
    Unrelated { earlier: String, lost: Vec<(String, u64)> },
    #[error(
        "{earlier} has --product {product:?}, and its players would refuse a release without it"
    )]
    NoProduct { earlier: String, product: String },
    #[error(
        "{earlier} has the number {number}, and its players tell a newer release by a higher --number"
    )]
    NumberDoesNotRise { earlier: String, number: u64 },
    #[error("the last release kept files that --keep now leaves out, so players' own would be reset: {}", .0.join(", "))]
    NoLongerKept(Vec<String>),
    #[error("no file is in the part {0}; check its --part")]
    EmptyPart(String),
    #[error(
        "the last release had the part {0}, which --part now leaves out, so its players would lose their choice"
    )]
    PartLeftOut(String),
    #[error(
        "the base {0} is still sealed, and this release would show its files; unlock it first, or add \
         --sealed"
    )]
    ShowsASealedBase(String),
    #[error(
        "the last release {0} is sealed and its unlock.key is not in --keys, so this one cannot take \
         over its kept files and its parts; give the live release to --keys or --base"
    )]
    FollowsOnlyASealedOne(String),
}

/// Names the largest of these files, which are given with their sizes.
fn largest(files: &[(String, u64)]) -> String {
    const NAMED: usize = 5;
    let mut files = Vec::from_iter(files);
    files.sort_by_key(|(_, size)| std::cmp::Reverse(*size));
    let named = files.iter().take(NAMED).map(|(path, size)| format!("{path} ({size} bytes)"));
    let named = Vec::from_iter(named).join(", ");
    match files.len() {
        0 => "what its files hold".into(),
        1..=NAMED => named,
        count => format!("{named} and {} more files", count - NAMED),
    }
}
