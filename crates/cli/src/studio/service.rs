//! The options of `init` that set up the service, and the operator's commands. The comments on these items are the help text.

use std::path::PathBuf;

use clap::Args;
use indicatif::HumanBytes;
use patchswarm_service::Operator;
use patchswarm_store::{Address, LoginSettings, ServiceSettings, Settings, kbit_of};
use patchswarm_trust::PeerId;
use serde_json::Value;

use crate::failure::Failure;
use crate::screen::answer;

#[derive(Debug, Args)]
pub(crate) struct SetUpArgs {
    /// A private folder or s3://BUCKET/PREFIX for bans and accounts; with it, `serve` runs the game's service
    #[arg(long, value_name = "DIR_OR_URL", requires = "origins")]
    records: Option<Address>,
    /// Where players reach each server's service [default: https://HOST:7443 for each origin]
    #[arg(long = "service", value_name = "URL", num_args = 1.., requires = "records")]
    #[arg(value_parser = ServiceSettings::parse_url)]
    services: Vec<String>,
    /// The URL or the file of your login's public keys (a JWK set); the service then gives tickets for its tokens
    #[arg(long, value_name = "URL", value_parser = LoginSettings::parse_keys)]
    #[arg(requires_all = ["records", "login_issuer", "login_audience"])]
    login_keys: Option<String>,
    /// The issuer (`iss`) of your login's tokens
    #[arg(long, value_name = "TEXT", requires = "login_keys")]
    login_issuer: Option<String>,
    /// The audience (`aud`) of your login's tokens
    #[arg(long, value_name = "TEXT", requires = "login_keys")]
    login_audience: Option<String>,
}

#[derive(Debug, Args)]
pub(crate) struct OperatorArgs {
    /// The game's settings
    #[arg(long, value_name = "FILE", default_value = Settings::FILE)]
    config: PathBuf,
    /// The operator.token that `init` wrote
    #[arg(long, value_name = "FILE", default_value = "keys/operator.token")]
    operator_token: PathBuf,
    /// Print one line of JSON, for a script
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Args)]
pub(crate) struct LaunchArgs {
    /// A version's name or a release's id [default: the live one]
    #[arg(long, value_name = "VERSION")]
    release: Option<String>,
    /// First change the speed below which players turn to the CDN: Mbit/s, 0 for none, or `settings`
    #[arg(long, value_name = "N", value_parser = parse_least)]
    least_mbit: Option<Least>,
    #[command(flatten)]
    pub(crate) common: OperatorArgs,
}

#[derive(Debug, Args)]
pub(crate) struct SeedersArgs {
    /// Bar the seeder with this key for good, in place of showing them all
    #[arg(long, value_name = "KEY")]
    revoke: Option<PeerId>,
    #[command(flatten)]
    pub(crate) common: OperatorArgs,
}

#[derive(Debug, Args)]
pub(crate) struct AccountArgs {
    /// The `sub` in the account's login tokens
    account: String,
    #[command(flatten)]
    pub(crate) common: OperatorArgs,
}

/// In Mbit/s, or else as the settings say.
#[derive(Clone, Copy, Debug)]
struct Least(Option<f64>);

impl SetUpArgs {
    pub(crate) fn service(&self, origins: &[String]) -> Result<Option<ServiceSettings>, Failure> {
        let Some(records) = self.records.clone() else { return Ok(None) };
        let urls = match self.services.is_empty() {
            true => ServiceSettings::usual_urls(origins).map_err(Failure::NoServiceUrl)?,
            false => self.services.clone(),
        };
        Ok(Some(ServiceSettings { urls, records, least_mbit: None }))
    }

    pub(crate) fn login(&self) -> Option<LoginSettings> {
        Some(LoginSettings::new(
            self.login_keys.clone()?,
            self.login_issuer.clone()?,
            self.login_audience.clone()?,
        ))
    }
}

impl OperatorArgs {
    fn operator(&self) -> Result<Operator, Failure> {
        Ok(Operator::new(&self.config, &self.operator_token)?)
    }

    /// Prints the service's reply as this `event`, or else the `lines`.
    fn show(
        &self,
        event: &str,
        reply: Value,
        lines: impl FnOnce(&Value) -> Vec<String>,
    ) -> Result<(), Failure> {
        if self.json {
            return answer(super::event(event, [reply]));
        }
        lines(&reply).into_iter().try_for_each(answer)
    }
}

pub(crate) fn launch(args: &LaunchArgs) -> Result<(), Failure> {
    let operator = args.common.operator()?;
    args.least_mbit.map(|it| operator.set_least_speed(it.0)).transpose()?;
    args.common.show("launch", operator.launch(args.release.as_deref())?, |it| {
        let bill = |name: &str| HumanBytes(it["bill"][name].as_u64().unwrap_or(0));
        let mut lines = vec![
            format!("version    {}", it["version"].as_str().unwrap_or("none is live")),
            format!("verdict    {}", text(&it["verdict"])),
        ];
        lines.extend(items(&it["problems"]).map(|it| format!("problem    {}", text(&it["text"]))));
        lines.extend([
            format!(
                "bill       {}: seeders {}, origins {}, CDN {}",
                bill("total_bytes"),
                bill("seeder_bytes"),
                bill("origin_bytes"),
                bill("mirror_bytes")
            ),
            format!(
                "seeders    {} listed, {} wanted",
                it["seeders"]["listed"], it["seeders_wanted"]
            ),
            match it["least_mbit"].as_f64().filter(|&it| it > 0.0) {
                Some(mbit) => format!("CDN        helps below {mbit} Mbit/s"),
                None => "CDN        helps only if the swarm fails; no minimum speed is set".into(),
            },
            format!(
                "\n{:<12}{:>9}{:>10}{:>10}{:>12}{:>9}",
                "region", "started", "finished", "median", "slowest 1%", "seeders"
            ),
        ]);
        for row in items(&it["regions"]).chain([it]) {
            let (name, players) = (row["name"].as_str().unwrap_or("all"), &row["players"]);
            let [started, finished, seeders] =
                [&players["started"], &players["finished"], &row["seeders"]["listed"]].map(text);
            let [median, slowest] = ["wait_p50_s", "wait_p99_s"].map(|it| wait(&players[it]));
            lines.push(format!(
                "{name:<12}{started:>9}{finished:>10}{median:>10}{slowest:>12}{seeders:>9}"
            ));
        }
        lines
    })
}

pub(crate) fn seeders(args: &SeedersArgs) -> Result<(), Failure> {
    let operator = args.common.operator()?;
    if let Some(key) = args.revoke {
        return args.common.show("seeder_revoked", operator.revoke_seeder(key)?, |it| {
            let unknown = if it["was_enrolled"] == true {
                ""
            } else {
                ", though no such seeder is enrolled now"
            };
            vec![format!("revoked    {key}{unknown}")]
        });
    }
    args.common.show("seeders", operator.seeders()?, |it| {
        let line = |it: &Value| {
            let [key, region, state, address] =
                ["key", "region", "state", "address"].map(|name| text(&it[name]));
            let mbit = it["bytes_per_s"].as_f64().unwrap_or(0.0) / 125_000.0;
            format!("{key}  {region:<10} {state:<9} {address:<22} {mbit:.0} Mbit/s")
        };
        let lines = Vec::from_iter(items(&it["seeders"]).map(line));
        if lines.is_empty() { vec!["no seeder is enrolled".into()] } else { lines }
    })
}

pub(crate) fn ban(args: &AccountArgs) -> Result<(), Failure> {
    let reply = args.common.operator()?.ban(&args.account)?;
    args.common.show("banned", reply, |_| vec![format!("banned     {}", args.account)])
}

pub(crate) fn unban(args: &AccountArgs) -> Result<(), Failure> {
    args.common.show("unbanned", args.common.operator()?.unban(&args.account)?, |it| {
        let label = if it["was_banned"] == true { "unbanned  " } else { "had no ban" };
        vec![
            format!("{label} {}", args.account),
            format!("freed      {} of its machines' places", it["machines_freed"]),
        ]
    })
}

fn parse_least(text: &str) -> Result<Least, &'static str> {
    let mbit = (text != "settings").then(|| text.parse().unwrap_or(f64::NAN));
    mbit.map(kbit_of).transpose().map(|_| Least(mbit))
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn text(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Null => "-".into(),
        value => value.to_string(),
    }
}

fn wait(seconds: &Value) -> String {
    match seconds.as_f64() {
        Some(seconds) if seconds < 100.0 => format!("{seconds:.1} s"),
        Some(seconds) => format!("{:.1} min", seconds / 60.0),
        None => "-".into(),
    }
}
