//! Reads `~/.aws/credentials` and `~/.aws/config` by the rules of the AWS tools. A general INI library may take
//! an indented comment, or a line's last backslash, to join two lines.

use std::collections::BTreeMap;

/// One section's settings, by their names in lower case.
pub(super) type Section = BTreeMap<String, String>;

/// The sections by their titles, or the number of the first line that cannot be read.
pub(super) fn parse(text: &str) -> Result<BTreeMap<String, Section>, usize> {
    let mut sections = BTreeMap::<String, Section>::new();
    let (mut title, mut setting_indent) = (None, None);
    for (number, whole) in (1_usize..).zip(text.lines()) {
        let (line, indent) =
            (whole.trim(), whole.chars().take_while(|it| it.is_whitespace()).count());
        // What is indented under a setting belongs to that one, as the options under `s3 =` do. We read none of those.
        if line.is_empty()
            || line.starts_with(['#', ';'])
            || setting_indent.is_some_and(|it| indent > it)
        {
            continue;
        } else if let Some(rest) = line.strip_prefix('[') {
            let (words, _) = rest.split_once(']').ok_or(number)?;
            title = Some(Vec::from_iter(words.split_whitespace().map(unquoted)).join(" "));
            setting_indent = None;
            sections.entry(title.clone().unwrap_or_default()).or_default();
        } else {
            let (name, value) = line.split_once(['=', ':']).ok_or(number)?;
            let section = title.as_ref().and_then(|it| sections.get_mut(it)).ok_or(number)?;
            section.insert(name.trim().to_lowercase(), unquoted(uncommented(value).trim()).into());
            setting_indent = Some(indent);
        }
    }
    Ok(sections)
}

/// A comment after a value begins with a space.
fn uncommented(value: &str) -> &str {
    let starts = [" #", " ;", "\t#", "\t;"].into_iter().filter_map(|it| value.find(it));
    &value[..starts.min().unwrap_or(value.len())]
}

fn unquoted(text: &str) -> &str {
    let inner = |quote: char| text.strip_prefix(quote)?.strip_suffix(quote);
    inner('"').or_else(|| inner('\'')).unwrap_or(text)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const CLEAN: [&str; 6] = [
        "[default]",
        "region = eu",
        "[profile ci]",
        "aws_access_key_id = a/b+c=",
        "token = t#1",
        "[last]",
    ];

    #[test]
    fn comments_blank_lines_and_indents_change_nothing() {
        let (mut rng, clean) = (StdRng::seed_from_u64(1), parse(&CLEAN.join("\n")).unwrap());
        assert_eq!(clean["profile ci"]["aws_access_key_id"], "a/b+c=");
        assert_eq!((clean["default"].len(), &*clean["profile ci"]["token"]), (1, "t#1"));
        for _ in 0..1000 {
            let (indent, mut text) = (" ".repeat(rng.random_range(0..3)), String::new());
            for line in CLEAN {
                let before =
                    ["", "\r\n", "  # take care\n", "\t; a = b\n", "# C:\\\n", "#[other]\n"];
                let after = ["\n", "\r\n", " # old\n", "\t; old\r\n"];
                let [before, after] = [&before[..], &after].map(|it| it.choose(&mut rng).unwrap());
                text += &format!("{before}{indent}{line}{after}");
            }
            assert_eq!(parse(&text).as_ref(), Ok(&clean), "{text}");
        }
    }

    #[test]
    fn capitals_quotes_backslashes_and_nested_settings_are_read_as_meant() {
        let text = "[a]\nca_bundle = C:\\\nREGION: \"eu\"\ns3 =\n  region = nested\n";
        let expected = [("ca_bundle", "C:\\"), ("region", "eu"), ("s3", "")];
        assert_eq!(parse(text).unwrap()["a"], expected.map(|(a, b)| (a.into(), b.into())).into());
    }

    #[test]
    fn a_mistake_has_its_line_and_no_text_causes_a_panic() {
        assert_eq!([parse("a = b"), parse("[a]\nb"), parse("\n\n[a")], [Err(1), Err(2), Err(3)]);
        let (mut rng, parts) =
            (StdRng::seed_from_u64(2), Vec::from_iter("[]=:#; \t\r\n\n\"'aé\u{a0}".chars()));
        for _ in 0..50_000 {
            let text = String::from_iter(
                (0..rng.random_range(0..24)).map(|_| parts.choose(&mut rng).unwrap()),
            );
            assert!(parse(&text).err().is_none_or(|line| line <= text.lines().count()));
        }
    }
}
