//! Where tokens come from.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use crate::service_error::ServiceError;
use crate::{Error, files};

/// How soon the wait for a token notices a stop.
const POLL: Duration = Duration::from_millis(20);

/// The most bytes in a token. Web servers commonly allow this much in one header.
pub const TOKEN_LEN_MAX: usize = 8192;

/// Gives the player's login token. It is called only when a ticket is needed, on a thread that may block.
#[derive(Clone)]
pub struct Login(Arc<dyn Fn() -> Result<String, Error> + Send + Sync>);

impl Login {
    /// With a function that gives the token, or says why it cannot.
    pub fn new(token: impl Fn() -> Result<String, String> + Send + Sync + 'static) -> Self {
        Self(Arc::new(move || Ok(token().map_err(ServiceError::NoToken)?)))
    }

    /// The token is in this file, which is read each time.
    pub fn in_file(path: PathBuf) -> Self {
        Self(Arc::new(move || read_token(&path)))
    }

    /// The function may wait for the player, so a stop leaves it behind on its thread.
    pub(crate) fn token(&self, is_stopped: &dyn Fn() -> bool) -> Result<String, Error> {
        let (login, (sender, token)) = (self.clone(), mpsc::channel());
        let ask = move || sender.send(login.0()).ok();
        std::thread::Builder::new().name("login".into()).spawn(ask).map_err(Error::System)?;
        while !is_stopped() {
            match token.recv_timeout(POLL) {
                Ok(token) => return token,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(ServiceError::NoToken("its function has panicked".into()).into());
                }
            }
        }
        Err(Error::Stopped)
    }
}

impl fmt::Debug for Login {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Login")
    }
}

/// Reads a token's file, as any system saves it.
pub fn read_token(path: &Path) -> Result<String, Error> {
    let token = files::text(&files::read_small(path)?);
    let in_file = |error| ServiceError::NoToken(format!("in {}, {error}", path.display()));
    Ok(fault_of(token.trim()).map_or(Ok(token.trim().into()), |it| Err(in_file(it)))?)
}

pub(crate) fn checked_token(token: &str) -> Result<&str, ServiceError> {
    fault_of(token.trim()).map_or(Ok(token.trim()), |it| Err(ServiceError::NoToken(it.into())))
}

fn fault_of(token: &str) -> Option<&'static str> {
    match token.len() {
        0 => Some("it is empty"),
        len if len > TOKEN_LEN_MAX => Some("it is longer than 8,192 bytes"),
        _ if !token.bytes().all(|it| it.is_ascii_graphic()) => {
            Some("it has a space or a character that no token has; give the token alone")
        }
        _ => None,
    }
}
