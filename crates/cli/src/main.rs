//! The `patchswarm` command.

use std::process::ExitCode;

#[allow(unsafe_code, reason = "only here is it known that no thread has been started")]
fn main() -> ExitCode {
    // SAFETY: no other thread has been started.
    unsafe { patchswarm_cli::trim_variables() };
    patchswarm_runtime::abort_on_fatal_panics();
    patchswarm_runtime::raise_descriptor_limit();
    patchswarm_cli::Cli::read().run()
}
