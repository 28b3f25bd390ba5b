//! Structured logs, on standard error.

use clap::{Args, ValueEnum};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::outlet::REMARKS;

#[derive(Clone, Debug, Args)]
pub(crate) struct LogArgs {
    /// Log what happens to standard error in this format [default: text for origin and seed,
    /// unless --json is given]
    #[arg(long, value_name = "FORMAT")]
    log_format: Option<Format>,
    /// One of off, error, warn and info; a debug build also has debug and trace
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Format {
    Text,
    Json,
}

impl LogArgs {
    pub(crate) fn is_asked_for(&self) -> bool {
        self.log_format.is_some()
    }

    /// For the whole process.
    pub(crate) fn install(&self) {
        let libraries = match self.log_level {
            LevelFilter::TRACE => LevelFilter::DEBUG,
            _ => LevelFilter::OFF,
        };
        let filter =
            Targets::new().with_default(libraries).with_target("patchswarm", self.log_level);
        let lines = tracing_subscriber::fmt::layer().with_writer(|| &REMARKS);
        let lines = match self.log_format {
            Some(Format::Json) => lines.json().flatten_event(true).boxed(),
            Some(Format::Text) | None => lines.with_ansi(false).with_target(false).boxed(),
        };
        tracing_subscriber::registry().with(filter).with(lines).try_init().ok();
    }
}

/// For a command that has no options for its log.
pub(crate) fn install_for_warnings() {
    LogArgs { log_format: None, log_level: LevelFilter::WARN }.install();
}
