//! The library through its Node wrapper, where a launcher does what the example does not.

use std::path::Path;
use std::process::Command;

use super::{can, succeed};
use crate::channels;
use crate::harness::{BINARY, Launch, ROOT};

const IMPORTS: &str = r#"
    import assert from "node:assert";
    import { once } from "node:events";
    import { existsSync } from "node:fs";
    import { setTimeout as sleep } from "node:timers/promises";
    import { Worker, isMainThread, parentPort } from "node:worker_threads";
    import * as patchswarm from "./patchswarm.mjs";
    const usual = { manifest: "pub/patch.manifest", publisher: null, path: "out", listen: "127.0.0.1:0" };
"#;

fn run(launch: &Launch, script: &str) {
    if can("node --version", Path::new(ROOT)) {
        launch.write("patchswarm.mjs", include_str!("../../../../../bindings/node/patchswarm.js"));
        launch.write("test.mjs", [IMPORTS, script].concat());
        let mut node = Command::new("node");
        node.env("PATCHSWARM_LIBRARY", Path::new(BINARY).with_file_name("libpatchswarm_c.so"));
        succeed(node.arg("test.mjs").current_dir(launch.path("")));
    }
}

/// The workers do nothing but start jobs that never end by themselves, and call the library. Each job's
/// own thread is named after the library.
#[test]
#[ignore = "needs scripts/test-embedding"]
fn a_worker_may_be_terminated_at_any_moment_and_leaves_no_job() {
    let script = r#"
        import { readFile, readdir } from "node:fs/promises";
        if (isMainThread) {
            for (let round = 0; round < 100; round++) {
                const worker = new Worker(new URL(import.meta.url));
                await once(worker, "message");
                await sleep(round % 5);
                await worker.terminate();
            }
            const name = (id) => readFile(`/proc/self/task/${id}/comm`, "utf8").catch(String);
            const names = async () => Promise.all((await readdir("/proc/self/task")).map(name));
            for (let looks = 0; (await names()).includes("patchswarm\n"); looks++) {
                assert(looks < 600, "a job has outlived its worker");
                await sleep(100);
            }
        } else {
            parentPort.postMessage("running");
            for (let number = 0; ; number++) {
                if (number < 8) patchswarm.get({ ...usual, path: `out-${number}` });
                patchswarm.installed("game");
            }
        }"#;
    run(&Launch::new(1, "--open"), script);
}

/// The job cannot end while its events are unread, but its peer lets go of the state folder.
#[test]
#[ignore = "needs scripts/test-embedding"]
fn a_cancel_after_a_stop_says_deleted_only_if_it_has_deleted() {
    let script = r#"
        const job = patchswarm.get(usual);
        await sleep(20_000);
        job.stop();
        await sleep(2_000);
        job.cancel();
        const read = async () => { for await (const _ of job.events()); };
        const { message } = await read().catch((error) => error);
        assert.notEqual(message.includes("deleted"), existsSync("out.partial"), message);"#;
    run(&Launch::new(1, "--open"), script);
}

#[test]
#[ignore = "needs scripts/test-embedding"]
fn blank_parts_are_refused_as_the_command_refuses_them() {
    let script = r#"
        const manifest = "r1/public/release.manifest";
        assert.throws(() => patchswarm.update({ ...usual, manifest, parts: "\r\n" }).stop(), { code: 2 });"#;
    run(&channels::studio("--open --part hd=pak"), script);
}

#[test]
#[ignore = "needs scripts/test-embedding"]
fn rates_out_of_range_are_taken_as_in_c() {
    let script = r#"
        const job = patchswarm.get({ ...usual, up_bits_per_s: 20, down_bits_per_s: Infinity });
        job.setLimits(0, 31_999);
        job.setGoal(0, 2e12);
        job.setLimits(32_000, Infinity);
        job.setGoal(Infinity, 0);
        job.stop();"#;
    run(&Launch::new(1, "--open"), script);
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs scripts/test-embedding"]
fn a_half_updated_game_is_finished_before_a_damaged_ticket_is_refused() {
    let script = r#"
        const options = { ...usual, manifest: "beta.channel", path: "game", ticket };
        const read = async (job) => { for await (const _ of job.events()); };
        await assert.rejects(read(patchswarm.update(options)), { code });
        assert.throws(() => patchswarm.update(options), { code });"#;
    for (ticket, code) in [("", 2), ("torn", 4)] {
        let Some(launch) = crate::later_runs::half_updated() else { return };
        run(&launch, &format!("const ticket = {ticket:?}, code = {code};{script}"));
        crate::updates::assert_holds(&launch, "game", "v2");
    }
}

#[test]
#[ignore = "needs scripts/test-embedding"]
fn a_lingering_job_fetches_the_next_release_and_installs_it_when_told() {
    let script = r#"
        const job = patchswarm.update({ ...usual, manifest: "live.channel", path: "game", linger_s: 600 });
        const seen = [];
        for await (const { kind } of job.events()) {
            if (kind !== "saved" && kind !== "fetched") continue;
            seen.push(kind);
            [promote, job.install, job.stop][seen.length - 1]();
        }
        assert.deepEqual(seen, ["saved", "fetched", "saved"]);"#;
    let launch = channels::studio("--open");
    channels::promote(&launch, 1, "");
    let _origin = channels::origin(&launch, "r1/public", "--also r2/public");
    let promote = format!("{BINARY} {}", channels::promotion(2, channels::LIVE));
    let import = r#"import { execSync } from "node:child_process";"#;
    run(&launch, &format!("{import} const promote = () => execSync({promote:?});{script}"));
    crate::updates::assert_holds(&launch, "game", "v2");
}
