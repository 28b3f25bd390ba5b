//! Only the simulator, which builds sooner than the whole lab.
#[derive(clap::Parser)]
struct Args {
    #[command(flatten)]
    sim: patchswarm_sim::SimArgs,
}
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
fn main() {
    <Args as clap::Parser>::parse().sim.run().unwrap();
}
