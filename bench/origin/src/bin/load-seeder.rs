//! See [`patchswarm_bench_origin::seeder`].

fn main() -> anyhow::Result<std::process::ExitCode> {
    patchswarm_bench_origin::seeder::main()
}
