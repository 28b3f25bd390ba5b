# Terminating a Node worker aborted the whole launcher

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A worker that was calling the library was terminated. The process died of SIGABRT, or now and then of SIGSEGV.

**Cause.** Node's functions fail in a worker that is ending. koffi, through which the wrapper called C, then threw, which is fatal there. The SIGSEGV was not traced, and has not come since koffi went.

**Fix.** The C library is its own Node addon, in `bindings/c/src/node.rs`. It has one function, from JSON to JSON, which returns nothing if Node fails it, and never throws.

**Test.** `a_worker_may_be_terminated_at_any_moment_and_leaves_no_job` in `crates/cli/tests/commands/embedding/node.rs`. The test of the wrapper's fields no longer asks for their order, since they now go by name.

**Cost.** The library uses the crate `napi-sys`. Loading it into Node on Windows has not been tried.
