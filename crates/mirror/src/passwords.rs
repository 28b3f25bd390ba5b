//! Keeping the secrets in URLs out of what is shown.

/// What may follow a URL in a sentence.
const CLOSERS: [char; 10] = [':', ';', ',', '.', ')', ']', '\'', '"', '`', '?'];

/// A URL, or a message that may quote some, as it may be shown: with no password, and no value of a
/// query, which may be a token or a signature.
pub fn without_password(text: &str) -> String {
    let shown = without_logins(text);
    // A path may hold spaces, so a query may be in any later word.
    let (before, rest) = shown.split_at(shown.find("://").unwrap_or(shown.len()));
    let word = |word: &str| without_values(word).unwrap_or_else(|| word.into());
    before.to_owned() + &String::from_iter(rest.split_inclusive(char::is_whitespace).map(word))
}

fn without_values(word: &str) -> Option<String> {
    let url = word.trim_end().trim_end_matches(CLOSERS);
    // Windows begins a long path with `\\?\`.
    let (place, query) = url.split_once('?').filter(|(place, _)| !place.ends_with('\\'))?;
    let pair = |it: &str| it.split_once('=').map_or("***".into(), |it| format!("{}=***", it.0));
    let query = Vec::from_iter(query.split('&').map(pair)).join("&");
    Some(format!("{place}?{query}{}", &word[url.len()..]))
}

fn without_logins(text: &str) -> String {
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
/// Even a port may be the start of a password.
fn hidden(rest: &str) -> Option<String> {
    let authority = rest.split('/').next()?;
    let ipv6 = authority.strip_prefix('[').and_then(|it| it.split_once(']'));
    if !ipv6.map_or(authority, |it| it.1).contains(':') {
        return None;
    }
    let (login, place) = rest.rsplit_once('@')?;
    let (user, password) = login.split_once(':')?;
    // That `@` may lie within a query, whose rest is secret too.
    Some(match password.split_once('?').is_some_and(|(_, query)| query.contains('=')) {
        true => format!("{user}:***{}", place.trim_start_matches(|it: char| !it.is_whitespace())),
        false => format!("{user}:***@{place}"),
    })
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
    fn a_password_may_begin_as_a_port_does() {
        assert_eq!(without_password("https://me:2468/a b@c/d"), "https://me:***@c/d");
    }

    #[test]
    fn every_value_in_a_query_is_hidden() {
        for (text, shown) in [
            ("at http://a:1/b?token=c&d=e=: no", "at http://a:1/b?token=***&d=***: no"),
            ("'http://me:pw@a/b?secret'\n", "'http://me:***@a/b?***'\n"),
            ("http://a/my game?token=c", "http://a/my game?token=***"),
            ("(http://a/b?to=http://c/d&e=f)", "(http://a/b?to=***&e=***)"),
            ("http://a:1/b?who=c@d&token=e fails", "http://a:*** fails"),
        ] {
            assert_eq!(without_password(text), shown);
            assert_eq!(without_password(shown), shown);
        }
    }

    #[test]
    fn all_else_is_left_alone() {
        for text in [
            "http://a:80/b",
            "http://[::1]/b@c",
            "http://me@a/b:c@d",
            "me:a@b",
            "a?b=c",
            "is it http://a/b?",
        ] {
            assert_eq!(without_password(text), text);
        }
    }
}
