//! Keeping the passwords in URLs out of what is shown.

/// A URL, or a message that may quote some, as it may be shown.
pub fn without_password(text: &str) -> String {
    let words = text.split_inclusive(char::is_whitespace);
    words.map(|word| hidden(word).unwrap_or_else(|| word.into())).collect()
}

/// Errors quote malformed URLs most of all, so any scheme counts, and a password may hold a slash.
fn hidden(word: &str) -> Option<String> {
    let (scheme, rest) = word.split_once("://")?;
    let authority = rest.split(['/', '?', '#']).next()?;
    let (login, _) = match authority.rsplit_once(':') {
        _ if authority.contains('@') => authority.rsplit_once('@')?,
        Some((_, port)) if port.parse::<u16>().is_err() && !port.ends_with(']') => {
            rest.rsplit_once('@')?
        }
        _ => return None,
    };
    let (user, _) = login.split_once(':')?;
    Some(format!("{scheme}://{user}:***{}", &rest[login.len()..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passwords_are_hidden_even_in_malformed_urls() {
        let shown = without_password("see htp://me:a@b@c/d@e and 'http://me:a/b@c/d'\n");
        assert_eq!(shown, "see htp://me:***@c/d@e and 'http://me:***@c/d'\n");
    }

    #[test]
    fn all_else_is_left_alone() {
        for text in ["http://a:80/b@c", "http://[::1]/b@c", "http://me@a:80/b:c@d", "me:a@b"] {
            assert_eq!(without_password(text), text);
        }
    }
}
