//! Which paths mean the same, and nothing else, on Linux, macOS and Windows.

use std::hash::{Hash, Hasher};

use unicode_normalization::UnicodeNormalization;

/// What common file systems allow one name, in bytes.
const NAME_LEN_MAX: usize = 255;

/// macOS allows 1,024 bytes, and the output's own path comes first.
const PATH_LEN_MAX: usize = 768;

/// Why `path` may not be listed, as the end of a sentence about it. Only its last name is looked at:
/// its folder must be listed too, and answers for its own.
pub(super) fn objection(path: &str) -> Option<&'static str> {
    if path.len() > PATH_LEN_MAX {
        return Some("is too long");
    }
    path.rsplit('/').next().and_then(|name| match name {
        "" | "." | ".." => Some("could lead outside its folder"),
        _ if name.len() > NAME_LEN_MAX => Some("is too long"),
        _ if name.contains(is_forbidden) => Some("has a character that some systems misread"),
        _ if name.ends_with(['.', ' ']) => Some("ends a name with what Windows would drop"),
        _ if is_device(name) => Some("names a device on Windows"),
        _ if is_short_alias(name) => Some("could be Windows' short name for another"),
        _ => None,
    })
}

/// Equal for paths that differ only in case, or in how their accents are encoded.
pub fn folded(path: &str) -> String {
    if path.is_ascii() {
        return path.to_ascii_uppercase();
    }
    path.nfd().flat_map(char::to_lowercase).flat_map(char::to_uppercase).nfd().collect()
}

/// A path that is compared as it is [`folded`], with no copy kept.
#[derive(Eq)]
pub(super) struct Folded<'p>(pub(super) &'p str);

impl PartialEq for Folded<'_> {
    fn eq(&self, other: &Self) -> bool {
        folded(self.0) == folded(other.0)
    }
}

impl Hash for Folded<'_> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        folded(self.0).hash(hasher);
    }
}

/// Windows' separator, its drive letters and streams, its wildcards, and what HFS+ skips.
fn is_forbidden(c: char) -> bool {
    c.is_control()
        || matches!(c, '\\' | ':' | '<' | '>' | '"' | '|' | '?' | '*' | '\u{feff}')
        || matches!(c, '\u{200c}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{206a}'..='\u{206f}')
}

/// With any extension, too.
fn is_device(name: &str) -> bool {
    let stem = stem(name).trim_end_matches(' ').to_ascii_uppercase();
    let port = stem.strip_suffix(|c| matches!(c, '0'..='9' | '¹' | '²' | '³'));
    matches!(stem.as_str(), "CON" | "PRN" | "AUX" | "NUL" | "CONIN$" | "CONOUT$")
        || matches!(port, Some("COM" | "LPT"))
}

/// Such as `PROGRA~1`.
fn is_short_alias(name: &str) -> bool {
    let number = stem(name).rsplit_once('~').map_or("", |(_, number)| number);
    stem(name).chars().count() <= 8 && number.parse::<u32>().is_ok()
}

fn stem(name: &str) -> &str {
    name.split_once('.').map_or(name, |(stem, _)| stem)
}
