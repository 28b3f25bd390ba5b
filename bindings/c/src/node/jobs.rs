//! What `patchswarm.js` asks of a job. Each call goes to the C function of its name, which checks the values.

use std::collections::HashMap;
use std::time::Duration;

use serde_json::{Value, json};

use super::values::{Strings, outcome, string};
use crate::event::Event;
use crate::failure::answer;
use crate::inbox::Wake;
use crate::job::Job;
use crate::options::Options;
use crate::work::Work;
use crate::{Condition, Installed};

/// Those of one of Node's threads, by the numbers that the wrapper has given them.
#[derive(Default)]
pub(super) struct Jobs(HashMap<u64, Job>);

impl Jobs {
    /// `None` if the arguments are malformed.
    pub(super) fn answer(&mut self, name: &str, id: u64, given: [&Value; 2]) -> Option<Value> {
        let ([first, second], job) = (given, self.0.get(&id));
        let mut strings = Strings::default();
        let text = strings.lend(first)?;
        // SAFETY: `text` is NULL or a string, each answer has its room, and is read before the next call.
        Some(unsafe {
            match name {
                "free" => self.0.remove(&id).is_some().into(),
                "next_event" => job?.next_event(Duration::ZERO).map(|it| copied(&it)).into(),
                "set_ticket" => outcome(crate::patchswarm_set_ticket(job, text), Value::Null),
                "peer_key" => {
                    let mut key = [0; 65];
                    let code = crate::patchswarm_peer_key(text, key.as_mut_ptr());
                    outcome(code, string(key.as_ptr()))
                }
                "inspect" => {
                    let mut found = Installed { ready: false, version: [0; _] };
                    let mut condition = Condition::Absent;
                    let code = crate::patchswarm_inspect(text, &mut found, &mut condition);
                    let (ready, version) = (found.ready, string(found.version.as_ptr()));
                    let condition = condition as u8;
                    outcome(
                        code,
                        json!({ "ready": ready, "version": version, "condition": condition }),
                    )
                }
                order => steer(order, job, first, second)?.into(),
            }
        })
    }

    pub(super) fn start(
        &mut self,
        work: Work,
        id: u64,
        given: &Value,
        wake: Wake,
    ) -> Option<Value> {
        let mut strings = Strings::default();
        let mut text = |name: &str| strings.lend(&given[name]);
        let number = |name: &str| given[name].as_u64().unwrap_or(0);
        let flag = |name: &str| given[name] == true;
        let options = Options {
            size: size_of::<Options>(),
            manifest: text("manifest")?,
            publisher: text("publisher")?,
            path: text("path")?,
            state: text("state")?,
            ticket: text("ticket")?,
            listen: text("listen")?,
            mirrors: text("mirrors")?,
            linger_s: number("linger_s"),
            up_bits_per_s: number("up_bits_per_s"),
            down_bits_per_s: number("down_bits_per_s"),
            upload_budget_bytes: number("upload_budget_bytes"),
            deadline_s: number("deadline_s"),
            least_bits_per_s: number("least_bits_per_s"),
            disk_max_bytes: number("disk_max_bytes"),
            playing: flag("playing"),
            map_port: flag("map_port"),
            correct_clock: flag("correct_clock"),
            repair: flag("repair"),
            allow_older: flag("allow_older"),
            replace: flag("replace"),
            quick: flag("quick"),
            keep_current: flag("keep_current"),
            parts: text("parts")?,
            product: text("product")?,
            cohort: text("cohort")?,
            strict_clock: flag("strict_clock"),
            trust_source: flag("trust_source"),
        };
        let code = answer(|| {
            // SAFETY: The strings outlive the call.
            self.0.insert(id, unsafe { work.start(&options, Some(wake)) }?);
            Ok(())
        });
        Some(outcome(code, Value::Null))
    }
}

fn steer(order: &str, job: Option<&Job>, first: &Value, second: &Value) -> Option<()> {
    match order {
        "pause" => crate::patchswarm_pause(job),
        "resume" => crate::patchswarm_resume(job),
        "set_limits" => crate::patchswarm_set_limits(job, first.as_u64()?, second.as_u64()?),
        "set_playing" => crate::patchswarm_set_playing(job, first.as_bool()?),
        "set_uploading" => crate::patchswarm_set_uploading(job, first.as_bool()?),
        "set_upload_budget" => crate::patchswarm_set_upload_budget(job, first.as_u64()?),
        "set_goal" => crate::patchswarm_set_goal(job, first.as_u64()?, second.as_u64()?),
        "go_on_unconfirmed" => crate::patchswarm_go_on_unconfirmed(job),
        "install" => crate::patchswarm_install(job),
        "stop" => crate::patchswarm_stop(job),
        "cancel" => crate::patchswarm_cancel(job),
        _ => return None,
    }
    Some(())
}

unsafe fn copied(event: &Event) -> Value {
    let &Event { kind, phase, code, done_bytes, total_bytes, bytes_per_s, left_s, message, json } =
        event;
    // SAFETY: The caller promises that the job has had no later event.
    let (message, json) = unsafe { (string(message), string(json)) };
    json!({
        "kind": kind as u8, "phase": phase as u8, "code": code as u8,
        "done_bytes": done_bytes, "total_bytes": total_bytes, "bytes_per_s": bytes_per_s, "left_s": left_s,
        "message": message, "json": json,
    })
}
