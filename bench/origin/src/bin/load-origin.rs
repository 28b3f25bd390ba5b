//! See [`patchswarm_bench_origin::origin`].

fn main() -> anyhow::Result<std::process::ExitCode> {
    patchswarm_bench_origin::origin::main()
}
