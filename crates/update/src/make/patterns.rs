//! Patterns by which a studio names some of a build's paths.

use std::path::Path;

use globset::{GlobBuilder, GlobSet, GlobSetBuilder};
use patchswarm_trust::folded;

use crate::Error;

/// As in `.gitignore`, one without a `/` matches a name at any depth, and one that matches a folder
/// covers all that is in it.
pub(super) struct Patterns(GlobSet);

impl Patterns {
    pub(super) fn new(patterns: &[String]) -> Result<Self, Error> {
        let mut set = GlobSetBuilder::new();
        for pattern in patterns {
            // No listed name has a backslash, so one that was typed is Windows' separator.
            let path = pattern.replace('\\', "/");
            let path = match path.trim_end_matches('/') {
                path if path.contains('/') => path.trim_start_matches("./").replace("//", "/"),
                name => format!("**/{name}"),
            };
            let path = path.trim_start_matches('/');
            for glob in [path, &format!("{path}/**")] {
                let glob = GlobBuilder::new(glob).literal_separator(true).build();
                set.add(glob.map_err(|error| bad(pattern, &error))?);
            }
        }
        set.build().map(Self).map_err(|error| bad(&patterns.join(" "), &error))
    }

    pub(super) fn cover(&self, path: &str) -> bool {
        self.0.is_match(path)
    }
}

/// What a pattern would cover but for a slip in typing it.
pub(super) struct NearMiss(Vec<Patterns>);

impl NearMiss {
    /// Any pattern may have the wrong case. One that matches nothing in its `build` may also be a list, have kept
    /// its quotes, or begin with the way to that build, whose `paths` are [`folded`].
    pub(super) fn of(pattern: &str, build: Option<&Path>, paths: &[String]) -> Self {
        let plain = |text: &str| folded(&text.replace('\\', "/"));
        let pattern = plain(pattern);
        let mut meant = vec![pattern.clone()];
        if let Some(build) = build {
            let typed = build.file_name().unwrap_or_default().to_string_lossy();
            let names = [&*typed, &super::name_of(build)].map(|it| format!("/{}/", plain(it)));
            let items = pattern.split([',', ';']);
            let words =
                items.clone().filter(|it| is_list(it, paths)).flat_map(str::split_whitespace);
            for item in items.chain(words).chain([&*pattern]) {
                let item = item.trim().trim_matches(['\'', '"']);
                let rooted = format!("/{item}");
                let inside = names.iter().flat_map(|name| rooted.match_indices(name));
                meant.extend(inside.map(|(at, name)| rooted[at + name.len() - 1..].to_owned()));
                meant.push(item.into());
            }
        }
        meant.retain(|it| !it.trim_matches('/').is_empty());
        Self(meant.into_iter().filter_map(|it| Patterns::new(&[it]).ok()).collect())
    }

    /// The path must be [`folded`].
    pub(super) fn covers(&self, path: &str) -> bool {
        self.0.iter().any(|it| it.cover(path))
    }
}

/// Whether each word is a pattern by itself, unlike those of one name such as `* - Copy*`.
fn is_list(text: &str, paths: &[String]) -> bool {
    text.split_whitespace().map(|it| it.trim_matches(['\'', '"'])).all(|word| {
        let names_a_path = |set: Patterns| paths.iter().any(|it| set.cover(it));
        word.contains(char::is_alphanumeric)
            && (word.contains(['*', '.', '/'])
                || Patterns::new(&[word.into()]).is_ok_and(names_a_path))
    })
}

fn bad(pattern: &str, error: &globset::Error) -> Error {
    Error::Pattern { pattern: pattern.into(), reason: error.kind().to_string() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_matches_at_any_depth_and_a_path_only_from_the_root() {
        let paths = ["a.pdb", "bin", "bin/game", "bin/x/a.pdb", "tools/bin", "tools/bin/cook"];
        for (pattern, expected) in [
            ("*.pdb", &["a.pdb", "bin/x/a.pdb"][..]),
            ("/*.pdb", &["a.pdb"]),
            ("bin/", &paths[1..]),
            ("./bin", &paths[1..4]),
            ("bin/*.pdb", &[]),
            ("bin/**/*.pdb", &["bin/x/a.pdb"]),
            (r".\bin\game", &["bin/game"]),
            ("{game,cook}", &["bin/game", "tools/bin/cook"]),
        ] {
            let patterns = Patterns::new(&[pattern.into()]).unwrap();
            let covered = Vec::from_iter(paths.into_iter().filter(|path| patterns.cover(path)));
            assert_eq!(covered, expected, "{pattern}");
        }
    }
}
