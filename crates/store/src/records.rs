//! The beginning of the service's records. Servers never begin them, so a share that is not mounted cannot pass for
//! records with no bans.

use std::path::{Component, Path};

use patchswarm_runtime::{files, without_password};
use patchswarm_trust::WebUrl;
use url::Url;

use crate::credentials::{self, Access};
use crate::probe::Web;
use crate::settings::service::plain;
use crate::{Address, Error, ServiceSettings, Settings, Store};

const MARK_TEXT: &[u8] = b"These are the records of a patchswarm service. Keep them private.\n";

impl ServiceSettings {
    /// The file that shows the records to be there, even if [`Self::RULES`] is lost.
    pub const MARK: &str = "patchswarm-records";

    /// The file of the bans.
    pub const RULES: &str = "rules";

    /// Gives records their [`Self::MARK`], unless they have it.
    pub fn mark(records: &Store) -> Result<(), Error> {
        if records.read_versioned(Self::MARK)?.is_none() {
            records.swap(Self::MARK, None, MARK_TEXT)?;
        }
        Ok(())
    }
}

impl Settings {
    /// Begins the service's records, if there is a service. Those that have been begun stay as they are.
    pub fn begin_records(&self) -> Result<(), Error> {
        let Some(service) = &self.service else { return Ok(()) };
        let address = service.records.under(self.folder());
        if let Address::Folder(folder) = &address {
            files::create_folder(folder)?;
        }
        let records = Store::create(&address, &self.s3)?;
        ServiceSettings::mark(&records)?;
        let private = self.check_that_records_are_private();
        private.map_err(|reason| Error::Settings { path: self.path.clone(), reason })?;
        if records.read_versioned(ServiceSettings::RULES)?.is_none() {
            records.check_swap()?;
            let [high, low]: [u128; 2] = rand::random();
            let rules = format!(r#"{{"version":2,"salts":["{high:032x}{low:032x}"]}}"#);
            records.swap(ServiceSettings::RULES, None, rules)?;
        }
        Ok(())
    }

    /// Asks for the records' mark as a stranger would: at their bucket, and beside the game's site. Blocks.
    pub fn check_that_records_are_private(&self) -> Result<(), String> {
        let shows_the_mark = |url: &Url| {
            let (web, url) = (Web::new(url.as_str()), WebUrl::parse(url.as_str()));
            web.ok()
                .zip(url.ok())
                .is_some_and(|(web, url)| web.get(url).is_ok_and(|it| it == MARK_TEXT))
        };
        self.urls_of_the_mark().into_iter().find(shows_the_mark).map_or(Ok(()), |url| {
            let url = without_password(url.as_str());
            Err(format!(
                "everyone can read the records, as at {url}; give them a private place of their own"
            ))
        })
    }

    fn urls_of_the_mark(&self) -> Vec<Url> {
        let Some(service) = &self.service else { return Vec::new() };
        let path_of = |address: &Address| match address {
            Address::Folder(folder) => plain(folder),
            Address::Bucket { bucket, prefix } => Path::new(bucket).join(prefix),
        };
        let (records, mut urls) = (service.records.under(self.folder()), Vec::new());
        let (store, mark) =
            (path_of(&self.address()), path_of(&records).join(ServiceSettings::MARK));
        for site in self.direct.iter().chain([&self.url]) {
            urls.extend(beside(site, &store, &mark));
        }
        if let Address::Bucket { .. } = records
            && let Ok(Access { endpoint, region, .. }) =
                Access::find(&self.s3, &credentials::variable)
        {
            let region = region.as_deref().unwrap_or("us-east-1");
            let endpoint = endpoint.unwrap_or(format!("https://s3.{region}.amazonaws.com"));
            urls.extend(beside(&endpoint, Path::new(""), &mark));
        }
        urls.dedup();
        urls
    }
}

/// The URL of a `file`, if the web server that shows the `folder` at `site` shows its parents too.
fn beside(site: &str, folder: &Path, file: &Path) -> Option<Url> {
    let mut url = Url::parse(site).ok()?;
    let depth = url.path_segments()?.filter(|it| !it.is_empty()).count();
    let (ups, parent) =
        folder.ancestors().take(depth + 1).enumerate().find(|it| file.starts_with(it.1))?;
    let rest = file.strip_prefix(parent).ok()?;
    let name = |it| if let Component::Normal(name) = it { name.to_str() } else { None };
    let names = rest.components().map(name).collect::<Option<Vec<_>>>()?;
    let mut path = url.path_segments_mut().ok()?;
    (0..ups).fold(path.pop_if_empty(), |path, _| path.pop()).extend(names);
    drop(path);
    Some(url)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_a_url_only_within_the_web_servers_root() {
        let url = |site, folder: &str, file: &str| {
            beside(site, folder.as_ref(), file.as_ref()).map(String::from)
        };
        assert_eq!(
            url("https://cdn/sky/", "games/sky", "games/our bans/mark").unwrap(),
            "https://cdn/our%20bans/mark"
        );
        assert_eq!(
            url("https://s3/games/sky", "games/sky", "bans/mark").unwrap(),
            "https://s3/bans/mark"
        );
        assert_eq!(url("https://s3", "", "bans/mark").unwrap(), "https://s3/bans/mark");
        assert_eq!(url("https://cdn/sky", "games/sky", "bans/mark"), None);
    }
}
