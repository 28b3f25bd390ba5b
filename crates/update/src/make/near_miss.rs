//! Slips in typing a pattern.

use std::path::Path;

use patchswarm_trust::folded;

use crate::patterns::Patterns;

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
