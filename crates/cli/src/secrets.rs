//! Keeps a secret that was given in place of its file's path out of every message, and so out of a job's log.

use clap::{Arg, ArgMatches, Command};
use patchswarm_runtime::listing::is_bare_digits;
use patchswarm_trust::Identity;

/// How every JSON Web Token begins.
const JWT_START: &str = "eyJ";

/// A refusal that names the first argument whose value is a secret, and does not repeat the value.
pub(crate) fn refusal(command: &Command, matches: &ArgMatches) -> Option<String> {
    let is_given_one = |arg: &&Arg| {
        let mut values = matches.try_get_raw(arg.get_id().as_str()).into_iter().flatten().flatten();
        values.any(|it| is_a_secret(arg, it.to_string_lossy().trim()))
    };
    if let Some(arg) = command.get_arguments().find(is_given_one) {
        let name = arg.get_long().map_or("an argument".into(), |it| format!("--{it}"));
        return Some(format!(
            "{name} or its variable holds a secret; put the secret in a file, and give that file's path"
        ));
    }
    let (name, inner) = matches.subcommand()?;
    refusal(command.find_subcommand(name)?, inner)
}

/// A token with no prefix is told by its shape, where the path of a key or a token is wanted.
fn is_a_secret(arg: &Arg, value: &str) -> bool {
    let wants_a_file = arg.get_value_names().is_some_and(|it| it.iter().any(|it| it == "FILE"));
    let is_for_a_secret =
        ["key", "token", "login"].iter().any(|it| arg.get_id().as_str().contains(it));
    let is_a_jwt = value.starts_with(JWT_START) && value.split('.').count() == 3;
    value.contains(Identity::TEXT_PREFIX)
        || wants_a_file && is_for_a_secret && (is_a_jwt || is_bare_digits(value))
}

/// The text, with stars for whatever follows a secret's prefix.
pub(crate) fn hidden_in(text: &str) -> String {
    let mut parts = text.split(Identity::TEXT_PREFIX);
    let first = parts.next().unwrap_or_default().to_owned();
    parts.fold(first, |shown, part| {
        let rest =
            part.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || ":-".contains(it));
        format!("{shown}{}***{rest}", Identity::TEXT_PREFIX)
    })
}
