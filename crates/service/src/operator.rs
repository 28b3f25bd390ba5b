//! An operator's side. Each call returns the service's JSON, which docs/reference.md describes.

use std::path::Path;
use std::time::Duration;

use patchswarm_runtime::Controls;
use patchswarm_runtime::service::{Asker, Request, read_token};
use patchswarm_store::Settings;
use patchswarm_trust::PeerId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::Error;
use crate::messages::{Delivery, Numbered, OfAccount};
use crate::records::Order;

/// Outlasts a server's first reading of its records.
const PATIENCE: Duration = Duration::from_secs(5);

/// Asks whichever of the game's servers answers first.
pub struct Operator {
    servers: Vec<String>,
    token: String,
}

impl Operator {
    /// For the game with these settings, and with the operator's token in that file.
    pub fn new(settings: &Path, token_file: &Path) -> Result<Self, Error> {
        let service =
            Settings::read(settings)?.service.ok_or_else(|| Error::NoService(settings.into()))?;
        Ok(Self { servers: service.urls, token: read_token(token_file)? })
    }

    /// The figures of this version or release, or else of the first channel's live one.
    pub fn launch(&self, release: Option<&str>) -> Result<Value, Error> {
        let query = url::form_urlencoded::Serializer::new(String::new())
            .extend_pairs(release.map(|it| ("release", it)))
            .finish();
        self.ask("GET", &format!("/v1/launch?{query}"), &())
    }

    /// 0 is none, and `None` goes back to the settings.
    pub fn set_least_speed(&self, least_mbit: Option<f64>) -> Result<Value, Error> {
        self.ask("PUT", "/v1/delivery", &Delivery { least_mbit, order: self.number()? })
    }

    /// The enrolled seeders.
    pub fn seeders(&self) -> Result<Value, Error> {
        self.ask("GET", "/v1/seeders", &())
    }

    /// Bars one seeder's key for good.
    pub fn revoke_seeder(&self, key: PeerId) -> Result<Value, Error> {
        self.ask("DELETE", &format!("/v1/seeders/{key}"), &())
    }

    /// Bans the account with this `sub`.
    pub fn ban(&self, account: &str) -> Result<Value, Error> {
        self.ask("POST", "/v1/ban", &OfAccount { account: account.into(), order: self.number()? })
    }

    /// Lifts its ban, and frees its machines' places.
    pub fn unban(&self, account: &str) -> Result<Value, Error> {
        self.ask("POST", "/v1/unban", &OfAccount { account: account.into(), order: self.number()? })
    }

    /// An order is numbered before it is sent, so a copy that waits at some server cannot land over a later order.
    fn number(&self) -> Result<Option<Order>, Error> {
        self.ask("POST", "/v1/orders", &()).map(|Numbered { order }| Some(order))
    }

    fn ask<T: DeserializeOwned + Send>(
        &self,
        method: &str,
        path: &str,
        body: &(impl Serialize + Sync),
    ) -> Result<T, Error> {
        let (servers, asker) = (&self.servers, Asker::Bearer(&self.token));
        Ok(Request { servers, method, path, asker, body, patience: PATIENCE }
            .send(&Controls::default())?)
    }
}
