//! Patterns by which a studio names some of a build's paths.

use globset::{GlobBuilder, GlobSet, GlobSetBuilder};

use crate::Error;

/// As in `.gitignore`, one without a `/` matches a name at any depth, and one that matches a folder
/// covers all that is in it.
pub(crate) struct Patterns(GlobSet);

impl Patterns {
    pub(crate) fn new(patterns: &[String]) -> Result<Self, Error> {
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

    pub(crate) fn cover(&self, path: &str) -> bool {
        self.0.is_match(path)
    }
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
