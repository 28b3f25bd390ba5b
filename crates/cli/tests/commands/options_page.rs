//! Writes docs/options.md from the commands' help, and tests that the page is current.

use std::fmt::Write;
use std::{env, fs};

use clap::{Arg, Command, CommandFactory};
use patchswarm_cli::Cli;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/options.md");
const PEERS: [&str; 5] = ["update", "get", "serve", "origin", "seed"];
const HEAD: &str = "\
# Commands and options

<!-- written by `UPDATE_DOCS=1 scripts/test options_page` -->

This page is generated from `patchswarm help COMMAND`. An option that several commands share is described once. \
Every option can also be [a variable](reference.md#settings).
";

/// The page so far, and the command under which each option was first described.
struct Page {
    text: String,
    described: Vec<(String, String)>,
}

impl Page {
    fn add_commands(&mut self, prefix: &str, parent: &Command, peer_options: &[String]) {
        for command in parent.get_subcommands().filter(|it| it.get_name() != "help") {
            let name = format!("{prefix}{}", command.get_name());
            if command.has_subcommands() {
                self.add_commands(&format!("{name} "), command, peer_options);
                continue;
            }
            let about = command.get_about().expect("every command has help").to_string();
            write!(self.text, "\n## {name}\n\n{}.\n", escape(&about)).unwrap();
            let mut lines = lines_of(command);
            let is_peer = PEERS.contains(&&*name);
            lines.retain(|it| !is_peer || !peer_options.contains(it));
            self.add_options(&name, lines);
            if is_peer {
                self.text += "\nIt takes [the options of every peer](#every-peer).\n";
            }
        }
    }

    fn add_options(&mut self, command: &str, lines: Vec<String>) {
        let mut list = String::new();
        let mut shared = Vec::<(String, Vec<String>)>::new();
        for line in lines {
            let Some((_, first)) = self.described.iter().find(|(it, _)| *it == line) else {
                writeln!(list, "- {line}").unwrap();
                self.described.push((line, command.into()));
                continue;
            };
            let name = format!("`{}`", line.split(['`', ' ']).nth(1).unwrap());
            match shared.iter_mut().find(|(it, _)| it == first) {
                Some((_, names)) => names.push(name),
                None => shared.push((first.clone(), vec![name])),
            }
        }
        for (first, names) in shared {
            let anchor = first.replace(' ', "-");
            writeln!(list, "- As for [{first}](#{anchor}): {}", names.join(", ")).unwrap();
        }
        if !list.is_empty() {
            write!(self.text, "\n{list}").unwrap();
        }
    }
}

fn lines_of(command: &Command) -> Vec<String> {
    let is_listed = |it: &&Arg| !it.is_hide_set() && it.get_id() != "help";
    command.get_arguments().filter(is_listed).map(line_of).collect()
}

fn line_of(option: &Arg) -> String {
    let help = option.get_help().expect("every option has help").to_string();
    let mut line = format!("`{option}`: {}", escape(&help));
    if let [default] = option.get_default_values()
        && option.get_action().takes_values()
        && !default.is_empty()
    {
        write!(line, " \\[default: {}]", default.display()).unwrap();
    }
    if option.is_required_set() && !option.is_positional() {
        line += " (required)";
    }
    line
}

/// Keeps Markdown from taking the help's brackets for links, and its globs for emphasis.
fn escape(help: &str) -> String {
    help.replace('[', "\\[").replace('*', "\\*")
}

fn render() -> String {
    let mut cli = Cli::command();
    cli.build();
    let [mut peer_options, others @ ..] =
        PEERS.map(|it| lines_of(cli.find_subcommand(it).unwrap()));
    peer_options.retain(|line| others.iter().all(|it| it.contains(line)));
    let mut page = Page { text: HEAD.into(), described: Vec::new() };
    page.add_commands("", &cli, &peer_options);
    let list = String::from_iter(peer_options.iter().map(|it| format!("- {it}\n")));
    format!("{}\n## Every peer\n\n{list}", page.text)
}

#[test]
fn the_page_is_what_the_help_says() {
    if env::var_os("UPDATE_DOCS").is_some() {
        fs::write(PAGE, render()).unwrap();
    }
    let is_current = fs::read_to_string(PAGE).unwrap().lines().eq(render().lines());
    assert!(is_current, "docs/options.md is stale: run `UPDATE_DOCS=1 scripts/test options_page`");
}
