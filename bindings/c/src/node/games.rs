//! What `patchswarm.js` asks of a game.

use std::collections::HashMap;
use std::mem::MaybeUninit;

use serde_json::{Value, json};

use super::values::{Strings, outcome, string};
use crate::failure::answer;
use crate::game::{self as c, Game, GameEvent, GameOptions, Sharing};
use crate::inbox::Wake;

/// Those of one of Node's threads, by the numbers that the wrapper has given them.
#[derive(Default)]
pub(super) struct Games(HashMap<u64, Game>);

impl Games {
    pub(super) fn open(&mut self, id: u64, given: &Value, wake: Wake) -> Option<Value> {
        let mut strings = Strings::default();
        let mut text = |name: &str| strings.lend(&given[name]);
        let options = GameOptions {
            size: size_of::<GameOptions>(),
            url: text("url")?,
            publisher: text("publisher")?,
            path: text("path")?,
            parts: text("parts")?,
            product: text("product")?,
            cohort: text("cohort")?,
            listen: text("listen")?,
            disk_max_bytes: given["diskMaxBytes"].as_u64().unwrap_or(0),
            sharing: sharing(&given["sharing"]),
            gives_tokens: given["givesTokens"] == true,
            map_port: given["mapPort"] == true,
        };
        let code = answer(|| {
            // SAFETY: The strings outlive the call.
            self.0.insert(id, unsafe { Game::open(&options, Some(wake)) }?);
            Ok(())
        });
        Some(outcome(code, Value::Null))
    }

    /// `None` if the arguments are malformed.
    pub(super) fn answer(&mut self, name: &str, id: u64, given: [&Value; 2]) -> Option<Value> {
        let ([first, second], game) = (given, self.0.get(&id));
        let mut strings = Strings::default();
        let (text, second_text) = (strings.lend(first)?, strings.lend(second)?);
        let checked = |code| outcome(code, Value::Null);
        // SAFETY: Both texts are NULL or strings. The event has its room, and is read before the next call.
        Some(unsafe {
            match name {
                "game_update" => c::patchswarm_game_update(game).into(),
                "game_repair" => c::patchswarm_game_repair(game).into(),
                "game_check" => c::patchswarm_game_check(game).into(),
                "game_share" => checked(c::patchswarm_game_share(game, Some(&sharing(first)))),
                "game_set_channel" => checked(c::patchswarm_game_set_channel(game, text)),
                "game_set_download_limit" => {
                    checked(c::patchswarm_game_set_download_limit(game, first.as_u64()?))
                }
                "game_set_token" => {
                    c::patchswarm_game_set_token(game, text, second_text);
                    Value::Null
                }
                "game_next_event" => {
                    let mut event = MaybeUninit::uninit();
                    let is_there = c::patchswarm_game_next_event(game, 0, event.as_mut_ptr());
                    is_there.then(|| copied(&event.assume_init())).into()
                }
                "game_free" => self.0.remove(&id).is_some().into(),
                order => steer(order, game, first)?.into(),
            }
        })
    }
}

fn steer(order: &str, game: Option<&Game>, value: &Value) -> Option<()> {
    match order {
        "game_pause" => c::patchswarm_game_pause(game),
        "game_resume" => c::patchswarm_game_resume(game),
        "game_cancel" => c::patchswarm_game_cancel(game),
        "game_set_playing" => c::patchswarm_game_set_playing(game, value.as_bool()?),
        "game_stop" => c::patchswarm_game_stop(game),
        _ => return None,
    }
    Some(())
}

fn sharing(given: &Value) -> Sharing {
    let number = |name: &str| given[name].as_u64().unwrap_or(0);
    Sharing {
        disk_bytes: number("diskBytes"),
        upload_bytes: number("uploadBytes"),
        up_bits_per_s: number("upBitsPerSecond"),
        off: given["off"] == true,
    }
}

/// The wrapper reads a state and a status from the JSON.
unsafe fn copied(event: &GameEvent) -> Value {
    // SAFETY: The caller promises that the game has had no later event.
    let (message, json) = unsafe { (string(event.message), string(event.json)) };
    json!({
        "kind": event.kind as u8, "code": event.code as u8, "call": event.call,
        "message": message, "json": json,
    })
}
