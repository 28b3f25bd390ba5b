//! Every argument can also come from the environment: `--up-mbit` from `PATCHSWARM_UP_MBIT`.

use std::env;

use clap::builder::{BoolishValueParser, TypedValueParser};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command};
use patchswarm_runtime::is_url;
use patchswarm_trust::ChannelFile;

/// Takes the white space off the ends of our variables, such as the carriage returns of a file of
/// settings that was saved on Windows. Clap reads them itself, so they are changed in place.
///
/// # Safety
///
/// No other thread may be running.
#[allow(unsafe_code, reason = "changing the environment races with other threads' reads")]
pub unsafe fn trim_variables() {
    for (name, value) in env::vars_os() {
        if let (Some(name), Some(value)) = (name.to_str(), value.to_str())
            && name.starts_with("PATCHSWARM_")
        {
            // SAFETY: the caller has no other thread.
            unsafe { env::set_var(name, value.trim()) };
        }
    }
}

/// Applies to all subcommands, so that a new option cannot be forgotten.
pub(crate) fn with_variables(command: Command) -> Command {
    let typed = command.clone().ignore_errors(true).try_get_matches().ok();
    bind(command, typed.as_ref())
}

/// The command line wins, so an option that it excludes gets no variable.
fn bind(command: Command, typed: Option<&ArgMatches>) -> Command {
    let is_typed = |arg: &&Arg| {
        typed.and_then(|it| it.value_source(arg.get_id().as_str()))
            == Some(ValueSource::CommandLine)
    };
    let excludes = |one: &Arg, other: &Arg| command.get_arg_conflicts_with(one).contains(&other);
    let is_excluded = |arg: &&Arg| {
        command.get_arguments().filter(is_typed).any(|it| excludes(it, arg) || excludes(arg, it))
    };
    let excluded = Vec::from_iter(command.get_arguments().filter(is_excluded).cloned());
    command
        .mut_args(|arg| if excluded.contains(&arg) { arg } else { with_variable(arg) })
        .mut_subcommands(|inner| {
            let typed =
                typed.and_then(ArgMatches::subcommand).filter(|it| it.0 == inner.get_name());
            bind(inner, typed.map(|it| it.1))
        })
}

/// Whether `--json` is given, which must be known even if the rest cannot be read.
pub(crate) fn asks_for_json() -> bool {
    let is_on = |text: String| switch(&text) == Some(true);
    env::args_os().any(|word| word == "--json") || env::var("PATCHSWARM_JSON").is_ok_and(is_on)
}

fn switch(text: &str) -> Option<bool> {
    BoolishValueParser::new().parse_ref(&Command::default(), None, text.as_ref()).ok()
}

fn with_variable(arg: Arg) -> Arg {
    let name = arg.get_long().unwrap_or(arg.get_id().as_str()).replace('-', "_").to_uppercase();
    let name = format!("PATCHSWARM_{name}");
    // The help would show the value, which may be a secret.
    let arg = arg.hide_env_values(true);
    match (arg.get_action(), env::var(&name)) {
        // As in `PATCHSWARM_UP_MBIT=`, which a template of settings leaves behind.
        (_, Ok(value)) if value.is_empty() => arg,
        // Clap would count it as given, for the options that it requires or excludes.
        (ArgAction::SetTrue, Ok(value)) if switch(&value) == Some(false) => arg,
        (ArgAction::SetTrue, _) => arg.env(name).value_parser(BoolishValueParser::new()),
        // A variable cannot be repeated. A delimiter would split the command line's values too.
        (ArgAction::Append, Ok(list)) => {
            let items = match name.rsplit('_').next() {
                Some("MIRROR") => urls(&list),
                Some("FOLLOW") => channels(&list),
                _ => items(&list),
            };
            arg.required(false).default_values(items).hide_default_value(true)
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

/// Paths and URLs. A comma is part of a URL, unless a channel's name ends there or a new place begins.
fn channels(list: &str) -> Vec<String> {
    let mut all = Vec::<String>::new();
    for item in list.split(',').filter(|it| !it.trim().is_empty()) {
        let is_new = item.starts_with([' ', '/']) || is_url(item.as_ref());
        match all.last_mut() {
            Some(last)
                if !is_new && is_url(last.as_ref()) && !last.ends_with(ChannelFile::SUFFIX) =>
            {
                last.extend([",", item.trim()]);
            }
            _ => all.push(item.trim().into()),
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_channels_url_may_hold_commas() {
        let all = ["https://a/x,y/live.channel", "b.channel", "http://c/d.channel?s=1,2", "/e f"];
        assert_eq!(channels(&all.join(",")), all);
        assert_eq!(channels(&(all.join(", ") + ",")), all);
    }

    #[test]
    fn a_comma_parts_urls_only_where_another_begins() {
        let list = "http://a/1,2,https://b/3 http://c/4, http://d/5";
        assert_eq!(urls(list), ["http://a/1,2", "https://b/3", "http://c/4", "http://d/5"]);
    }
}
