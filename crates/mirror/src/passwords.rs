//! Keeping the passwords in URLs out of what is shown.

/// A URL, or a message that may quote some, as it may be shown.
pub fn without_password(text: &str) -> String {
    // A password may hold spaces, so a URL is taken to last until the next, or the end of its line.
    let parts = text.split_inclusive('\n').flat_map(|line| {
        let is_url = std::iter::once(false).chain(std::iter::repeat(true));
        line.split_inclusive("://").zip(is_url)
    });
    let shown = |(part, is_url): (&str, bool)| {
        is_url.then(|| hidden(part)).flatten().unwrap_or_else(|| part.into())
    };
    let shown: String = parts.map(shown).collect();
    // Or it may hold `://` itself.
    let whole = |word: &str| {
        let (scheme, rest) = word.split_once("://").filter(|(_, rest)| rest.contains("://"))?;
        Some(format!("{scheme}://{}", hidden(rest)?))
    };
    shown.split_inclusive(' ').map(|word| whole(word).unwrap_or_else(|| word.into())).collect()
}

/// Errors quote malformed URLs most of all, in which a password may hold anything. So unless what
/// follows the scheme plainly has none, all from the first `:` to the last `@` is hidden.
fn hidden(rest: &str) -> Option<String> {
    let authority = rest.split('/').next()?;
    let (login, host) = authority.rsplit_once('@').unwrap_or(("", authority));
    let past_ipv6 =
        host.strip_prefix('[').and_then(|it| it.split_once(']')).map_or(host, |it| it.1);
    let is_port = |(_, port): (&str, &str)| port.parse::<u16>().is_ok();
    if !login.contains(':') && past_ipv6.split_once(':').is_none_or(is_port) {
        return None;
    }
    let (login, place) = rest.rsplit_once('@')?;
    Some(format!("{}:***@{place}", login.split_once(':')?.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passwords_are_hidden_even_in_malformed_urls() {
        let shown = without_password("see htp://me:a@b@c/d@e and 'http://me:a/b@c/d'\n");
        assert_eq!(shown, "see htp://me:***@e and 'http://me:***@c/d'\n");
    }

    #[test]
    fn a_password_may_hold_spaces_and_the_marks_that_divide_a_url() {
        for user in ["me", "me@example.com"] {
            for password in [
                "my secret",
                "12#secret",
                "12?secret",
                "a@b/secret",
                "a/secret",
                "a]/b",
                "a:12/b",
                "a://b",
            ] {
                let shown = without_password(&format!("at http://{user}:{password}@a:1/b: no"));
                assert_eq!(shown, format!("at http://{user}:***@a:1/b: no"));
            }
        }
    }

    #[test]
    fn all_else_is_left_alone() {
        for text in ["http://a:80/b@c", "http://[::1]/b@c", "http://me@a:80/b:c@d", "me:a@b"] {
            assert_eq!(without_password(text), text);
        }
    }
}
