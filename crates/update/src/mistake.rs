//! What `release`, `push` and `promote` refuse unless they are forced.

/// What would reach every player if it were released. [`Recipe::force`](crate::Recipe::force) overrides each.
#[derive(Clone, Debug, thiserror::Error)]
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
        "--product {0:?} begins or ends with a space, and so is another game than the same name without"
    )]
    PaddedProduct(String),
    #[error(
        "{earlier} has the number {number}, and its players tell a newer release by a higher --number"
    )]
    NumberDoesNotRise { earlier: String, number: u64 },
    #[error("the last release kept files that --keep now leaves out, so players' own would be reset: {}", .0.join(", "))]
    NoLongerKept(Vec<String>),
    #[error(
        "a release on another branch, such as a beta or a sealed one, keeps files that have changed on this \
         one: {}; give all the patterns of --keep to leave players' own alone, or --force to replace them", some(.0)
    )]
    KeptOnAnotherBranch(Vec<String>),
    #[error(
        "only files can be kept, so players' own would be reset at these links; put a copy in the place of \
         each: {}", some(.0)
    )]
    KeptLink(Vec<String>),
    #[error("the last release let players run files that have lost their mode, or that --executable now leaves out: {}", some(.0))]
    NoLongerRuns(Vec<String>),
    #[error("the last release's --exclude left out files that every player would now get: {}", some(.0))]
    NoLongerExcluded(Vec<String>),
    #[error(
        "an earlier release's --exclude {pattern} would leave these out too: {}; give that pattern again, or \
         if players are to get them, give --force and all the other patterns in its excluded.txt, with \
         --exclude '' only if there are none", some(.paths)
    )]
    ExcludedBefore { pattern: String, paths: Vec<String> },
    #[error(
        "the sealed release keeps these by a pattern that may name its files, so later releases cannot \
         inherit it: {}; give --keep", some(.0)
    )]
    KeptInSecret(Vec<String>),
    #[error("{option} {pattern} matches no file; a pattern with a / starts inside the build")]
    NoMatch { option: &'static str, pattern: String },
    #[error(
        "{option} {pattern} does not match {}; give each pattern an option of its own, in the same upper and \
         lower case, and start it inside the build", some(.missed)
    )]
    NearMiss { option: &'static str, pattern: String, missed: Vec<String> },
    #[error(
        "the build lacks files of the game, and players would lose {}; give the whole game and not only the \
         changed files or, if these are meant to go, name them with --drop", largest(.0)
    )]
    UnnamedDrops(Vec<(String, u64)>),
    #[error(
        "these files move into the part {part}, so players who have chosen other parts would lose them; \
         have the launcher choose it too: {}", some(.paths)
    )]
    MovedIntoPart { part: String, paths: Vec<String> },
    #[error(
        "the old build {name} seems to be that of {version}, which is still sealed, and this release would \
         list its files; leave it out of --from"
    )]
    ShowsASealedBuild { name: String, version: String },
    #[error(
        "the last release cannot be read ({0}), so its kept files and parts would be lost; give it to \
         --base, or give all the patterns again, with --keep '' if there are none"
    )]
    LastReleaseUnknown(String),
    #[error(
        "the earlier release {0} left paths out, and the excluded.txt of its --out is not at hand; give \
         --exclude again"
    )]
    ExclusionsUnknown(String),
    #[error(
        "the sealed release has these files in other parts than the base has; give every --part or, for a \
         hotfix of the base, give the base to --keys: {}", some(.0)
    )]
    PartsInDoubt(Vec<String>),
    #[error("no file is in the part {0}; check its --part")]
    EmptyPart(String),
    #[error(
        "the last release had the part {0}, which --part now leaves out, so its players would lose their choice"
    )]
    PartLeftOut(String),
    #[error(
        "the base {0} is still sealed, and this release would show its files; unlock it first, give \
         the live release to --base or, if this one is to take its place, add --sealed"
    )]
    ShowsASealedBase(String),
    #[error(
        "the base {version} is still sealed, and unlocking this release would show files that only the base \
         has; give the live release to --base: {}", some(.paths)
    )]
    WouldShowASealedBase { version: String, paths: Vec<String> },
    #[error(
        "the last release {0} is sealed and its unlock.key is not in --keys, so this one cannot take \
         over its kept files and its parts; give the live release to --keys or --base"
    )]
    FollowsOnlyASealedOne(String),
    #[error(
        "{sealed} is sealed, and was not built on {replaced}, so this key cannot tell what players would lose; \
         use the key that pushed it or, with no store, put its unlock.key back in its folder"
    )]
    SealedAndUncompared { sealed: String, replaced: String },
    #[error(
        "no channel is called live, and the others have different releases ({}); give --base the one that this \
         channel's players have or may see, or give --no-base", some(.0)
    )]
    BaseInDoubt(Vec<String>),
}

/// How many paths of a long list a message names.
const NAMED: usize = 5;

impl Mistake {
    /// The mistake of this kind, if there is any path.
    pub(crate) fn about(paths: Vec<String>, kind: fn(Vec<String>) -> Self) -> Option<Self> {
        (!paths.is_empty()).then(|| kind(paths))
    }
}

fn some(paths: &[String]) -> String {
    match paths.split_at(paths.len().min(NAMED)) {
        (named, []) => named.join(", "),
        (named, rest) => format!("{} and {} more files", named.join(", "), rest.len()),
    }
}

/// Names the largest of these files, which are given with their sizes.
fn largest(files: &[(String, u64)]) -> String {
    let mut files = Vec::from_iter(files);
    files.sort_by_key(|(_, size)| std::cmp::Reverse(*size));
    let named = Vec::from_iter(files.iter().map(|(path, size)| format!("{path} ({size} bytes)")));
    if named.is_empty() { "what its files hold".into() } else { some(&named) }
}
