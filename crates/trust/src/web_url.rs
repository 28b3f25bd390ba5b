//! URLs on the web. Every URL that is made from another is made here.

use std::fmt;

use url::{Host, Url};

/// What web servers and proxies commonly accept.
const URL_LEN_MAX: usize = 2000;

/// The commands write these beside a patch, so a URL that ends in one was copied from the wrong line.
const NOT_PATCHES: [&str; 4] = ["/patch.manifest", "/release.manifest", ".channel", ".statement"];

/// An `http://` or `https://` URL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WebUrl(Url);

/// Why a URL can never work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum UrlError {
    #[error("write it as http://HOST/PATH or https://HOST/PATH")]
    Form,
    #[error("it has more than {URL_LEN_MAX} characters, which many servers refuse")]
    TooLong,
    #[error(
        "a URL cannot hold {0:?}; in a path write it as {escape}, and write a host's name in its \
         xn-- form",
        escape = escaped(*.0)
    )]
    Character(char),
    #[error("it cannot be parsed: {0}")]
    Malformed(url::ParseError),
    #[error("nobody can connect to port 0, to an address of only zeros, or to that of a group")]
    Nowhere,
    #[error("each part of a host's name, between its dots, must have 1 to 63 characters")]
    HostName,
    #[error("it holds a second http:// or https://; give each mirror an option of its own")]
    Several,
    #[error("what follows '#' is never sent to a server; leave it out, or write the '#' as %23")]
    Fragment,
    #[error(
        "it names the manifest, a channel or a statement; give the URL of the patch, or of a release's public folder"
    )]
    Manifest,
}

impl WebUrl {
    /// Takes whatever a request can be sent to.
    pub fn parse(text: &str) -> Result<Self, UrlError> {
        let url = Url::parse(text).map_err(UrlError::Malformed)?;
        matches!(url.scheme(), "http" | "https").then_some(Self(url)).ok_or(UrlError::Form)
    }

    /// Takes only what can work as a mirror. It is for URLs that a user gives: a manifest that has
    /// been signed with another still opens.
    pub fn parse_mirror(text: &str) -> Result<Self, UrlError> {
        check_printable(text)?;
        let url = Self::parse(text)?;
        let is_nobody = match url.0.host() {
            Some(Host::Ipv4(it)) => it.is_unspecified() || it.is_multicast() || it.is_broadcast(),
            Some(Host::Ipv6(it)) => it.is_unspecified() || it.is_multicast(),
            _ => false,
        };
        let name = url.0.domain().map(|it| it.strip_suffix('.').unwrap_or(it));
        let is_a_list = [",http://", ",https://"].iter().any(|it| url.0.path().contains(it));
        if is_nobody || url.0.port() == Some(0) {
            Err(UrlError::Nowhere)
        } else if is_a_list
            || name.is_some_and(|it| matches!(it, "http" | "https") || it.contains(','))
        {
            Err(UrlError::Several)
        } else if name.is_some_and(|it| it.split('.').any(|part| !(1..64).contains(&part.len()))) {
            Err(UrlError::HostName)
        } else if url.0.fragment().is_some() {
            Err(UrlError::Fragment)
        } else if NOT_PATCHES.iter().any(|end| url.0.path().ends_with(end)) {
            Err(UrlError::Manifest)
        } else {
            Ok(url)
        }
    }

    /// The last part of the path, still escaped. It is empty after a slash.
    pub fn file_name(&self) -> &str {
        self.0.path().rsplit('/').next().unwrap_or_default()
    }

    /// Whether it has a part in which passwords and tokens travel.
    pub fn has_login_or_query(&self) -> bool {
        !self.0.username().is_empty() || self.0.password().is_some() || self.0.query().is_some()
    }

    /// A file in this folder, by a `path` whose parts are divided by `/`. The query is kept, since it
    /// may hold a token for the whole folder.
    pub fn inside(&self, path: &str) -> Self {
        let mut url = self.with_path(self.folder()).0;
        if let Ok(mut parts) = url.path_segments_mut() {
            parts.pop_if_empty().extend(path.split('/'));
        }
        // Amazon S3 would read a plus as a space.
        let (folder, own) = url.path().split_at(self.folder().len());
        self.with_path(&format!("{folder}{}", own.replace('+', "%2B")))
    }

    /// The same for a `path` from the folder that holds this file. It may begin with `../`.
    pub fn beside(&self, path: &str) -> Self {
        let folder = self.with_path(self.folder().rsplit_once('/').map_or("", |it| it.0));
        match path.strip_prefix("../") {
            Some(rest) => folder.beside(rest),
            None => folder.inside(path),
        }
    }

    /// The file that lies beside this file or folder, and has its name and then `suffix`. A site's
    /// root has no name, and is called `patch`.
    pub fn with_suffix(&self, suffix: &str) -> Self {
        let name = if self.folder().is_empty() { "/patch" } else { self.folder() };
        self.with_path(&format!("{name}{suffix}"))
    }

    /// Without its login and its query.
    pub fn bare(&self) -> Self {
        let mut url = self.0.clone();
        url.set_username("").and(url.set_password(None)).expect("it has a host");
        url.set_query(None);
        Self(url)
    }

    fn folder(&self) -> &str {
        self.0.path().trim_end_matches('/')
    }

    fn with_path(&self, path: &str) -> Self {
        let mut url = self.0.clone();
        url.set_path(path);
        url.set_fragment(None);
        Self(url)
    }
}

impl fmt::Display for WebUrl {
    /// With its password, if it has one.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl From<WebUrl> for Url {
    fn from(url: WebUrl) -> Self {
        url.0
    }
}

/// What holds for every mirror in a signed list, whichever program signed it.
pub(crate) fn check_printable(text: &str) -> Result<(), UrlError> {
    let rest = text.strip_prefix("http://").or_else(|| text.strip_prefix("https://"));
    if text.len() > URL_LEN_MAX {
        Err(UrlError::TooLong)
    } else if let Some(character) = text.chars().find(|it| !it.is_ascii_graphic()) {
        Err(UrlError::Character(character))
    } else if rest.is_none_or(|rest| rest.is_empty() || rest.starts_with('/')) {
        Err(UrlError::Form)
    } else {
        Ok(())
    }
}

fn escaped(character: char) -> String {
    character.to_string().bytes().map(|byte| format!("%{byte:02X}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn url(text: &str) -> WebUrl {
        WebUrl::parse(text).unwrap()
    }

    #[test]
    fn a_file_in_a_folder_keeps_the_login_and_the_token() {
        for folder in ["a+b", "a+b/", "a+b//"] {
            let file = url(&format!("https://me:pw@cdn/{folder}?token=x/y")).inside("c++/50% #1?");
            let expected = "https://me:pw@cdn/a+b/c%2B%2B/50%25%20%231%3F?token=x/y";
            assert_eq!(file.to_string(), expected);
        }
        assert_eq!(url("http://cdn?t").inside("a").to_string(), "http://cdn/a?t");
    }

    #[test]
    fn a_path_from_a_files_folder_may_lead_up_and_keeps_the_token() {
        let channel = url("http://cdn/a/b/live.channel?t");
        assert_eq!(channel.beside("1 0/m").to_string(), "http://cdn/a/b/1%200/m?t");
        assert_eq!(channel.beside("../1/m").to_string(), "http://cdn/a/1/m?t");
        assert_eq!(channel.beside("../../../m").to_string(), "http://cdn/m?t");
    }

    #[test]
    fn a_suffix_goes_on_the_name_and_never_on_the_host_or_the_query() {
        for (given, expected) in [
            ("http://cdn/a.bin?t=1/2#part", "http://cdn/a.bin.x?t=1/2"),
            ("http://cdn/folder/", "http://cdn/folder.x"),
            ("http://cdn:81", "http://cdn:81/patch.x"),
            ("http://cdn/?t", "http://cdn/patch.x?t"),
        ] {
            assert_eq!(url(given).with_suffix(".x").to_string(), expected);
        }
    }

    #[test]
    fn a_mirror_that_can_never_work_is_refused_with_the_reason() {
        for (text, reason) in [
            ("http://cdn:99999/a", "invalid port"),
            ("http://cdn:0/a", "port 0"),
            ("http://0.0.0.0/a", "zeros"),
            ("http://224.0.0.1/a", "a group"),
            ("http://255.255.255.255/a", "a group"),
            ("https://.example.com/a", "between its dots"),
            ("https://https://cdn/a", "a second"),
            ("https://cdn/a,https://other/a", "a second"),
            ("https://cdn,https://other", "a second"),
            ("https://cdn/live.channel", "a channel"),
            ("http://[::1/a", "IPv6"),
            ("http://10.0.0.256/a", "IPv4"),
            ("http://me@/a", "empty host"),
            ("http://cdn/a#b", "%23"),
            ("http://cdn/public/release.manifest?t", "names the manifest"),
            ("http://cdn/my game", "' '; in a path write it as %20"),
            ("http://cdn/spiel-ä", "'ä'; in a path write it as %C3%A4"),
            ("http://cdn/a\r", "'\\r'"),
            ("ftp://cdn/a", "http://HOST/PATH"),
            ("http:///a", "http://HOST/PATH"),
        ] {
            let said = WebUrl::parse_mirror(text).unwrap_err().to_string();
            assert!(said.contains(reason), "{text}: {said}");
        }
    }
}
