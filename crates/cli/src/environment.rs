//! Every argument can also come from the environment: `--up-mbit` from `PATCHSWARM_UP_MBIT`.

use std::env;

use clap::builder::BoolishValueParser;
use clap::{Arg, ArgAction, Command};

/// Applies to all subcommands, so that a new option cannot be forgotten.
pub(crate) fn with_variables(command: Command) -> Command {
    command.mut_args(with_variable).mut_subcommands(with_variables)
}

/// Whether `--json` is given, which must be known even if the rest cannot be read.
pub(crate) fn asks_for_json() -> bool {
    let is_on =
        |text: String| ["1", "y", "yes", "t", "true", "on"].contains(&&*text.to_lowercase());
    env::args_os().any(|word| word == "--json") || env::var("PATCHSWARM_JSON").is_ok_and(is_on)
}

fn with_variable(arg: Arg) -> Arg {
    let name = arg.get_long().unwrap_or(arg.get_id().as_str()).replace('-', "_").to_uppercase();
    let name = format!("PATCHSWARM_{name}");
    match (arg.get_action(), env::var(&name)) {
        // As in `PATCHSWARM_UP_MBIT=`, which a template of settings leaves behind.
        (_, Ok(value)) if value.trim().is_empty() => arg,
        (ArgAction::SetTrue, _) => arg.env(name).value_parser(BoolishValueParser::new()),
        // A variable cannot be repeated. A delimiter would split the command line's values too.
        (ArgAction::Append, Ok(list)) => {
            let items = if name.ends_with("MIRROR") { urls(&list) } else { items(&list) };
            arg.required(false).default_values(items)
        }
        _ => arg.env(name),
    }
}

fn items(list: &str) -> Vec<String> {
    list.split(',').map(str::trim).filter(|item| !item.is_empty()).map(String::from).collect()
}

/// A URL may hold a comma, but no space.
fn urls(list: &str) -> Vec<String> {
    let spaced =
        list.replace(", ", " ").replace(",http://", " http://").replace(",https://", " https://");
    spaced.split_whitespace().map(String::from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comma_parts_urls_only_where_another_begins() {
        let list = "http://a/1,2,https://b/3 http://c/4, http://d/5";
        assert_eq!(urls(list), ["http://a/1,2", "https://b/3", "http://c/4", "http://d/5"]);
    }
}
