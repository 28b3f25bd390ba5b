//! The servers that amendments have named. A list replaces the last, but an origin may not have moved
//! yet, and a player may know only of a mirror that has been removed.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{Error, Exchange, exchange_statements};
use patchswarm_trust::{Manifest, Origin};

use crate::failure::Failure;
use crate::studio::folders_around;

/// A file beside the publisher's key, with a line for each server, the newest last.
pub(crate) struct Earlier {
    path: PathBuf,
    lines: Vec<String>,
    /// Why it could not be read. It is then not replaced.
    pub(super) unread: Option<Error>,
}

impl Earlier {
    /// It only adds to what is tried and printed, so a file that cannot be read holds up no statement.
    pub(crate) fn read(publisher_key: &Path, manifest: &Manifest) -> Self {
        let name = format!("{:.16}.servers-so-far", manifest.id());
        let mut path = publisher_key.with_file_name(&name);
        let mut find = || {
            // An earlier command may have been given another release's copy of the key.
            for folder in folders_around(&publisher_key.with_file_name(""))? {
                if files::is_taken(&folder.join(&name))? {
                    path = folder.join(&name);
                    break;
                }
            }
            files::read_own(path.as_path()).to("read", &path)
        };
        let read =
            find().inspect_err(|error| tracing::warn!(%error, "removed mirrors may go unnamed"));
        let text = files::text(read.as_ref().ok().and_then(Option::as_deref).unwrap_or_default());
        Self { path, lines: text.lines().map(String::from).collect(), unread: read.err() }
    }

    /// Where an `unmoved` origin has answered counts as later than an address at which it never did.
    pub(crate) fn note(&mut self, old: &Manifest, unmoved: &[Origin], new: &Manifest) {
        if self.unread.is_some() {
            return;
        }
        for (terms, found) in [(old.terms(), unmoved), (new.terms(), &[])] {
            let origins =
                terms.origins.iter().chain(found).map(|it| format!("{} {}", it.key, it.address));
            let mirrors = terms.mirrors.iter().map(|it| format!("mirror {it}"));
            for line in origins.chain(mirrors) {
                self.lines.retain(|it| *it != line);
                self.lines.push(line);
            }
        }
        let text = self.lines.join("\n") + "\n";
        if let Err(error) = files::write_durably(&self.path, text.as_bytes(), Readers::OwnerOnly) {
            tracing::warn!(%error, "a later withdrawal will not name the mirrors that are removed");
        }
    }

    /// With any passwords, since they are to be asked. Earlier programs noted `***` in their place.
    pub(crate) fn mirrors(&self) -> impl Iterator<Item = &str> {
        self.lines.iter().filter_map(|line| line.strip_prefix("mirror "))
    }

    /// Calls the `peers`, and then each silent origin where it was before. Also returns those who
    /// answered only there. They have not moved yet, or are machines that were left running, so they
    /// count as silent.
    pub(crate) fn exchange(
        &self,
        manifest: &Manifest,
        peers: &[Origin],
    ) -> Result<(Exchange, Vec<Origin>), Failure> {
        let (mut all, mut found) = (exchange_statements(manifest, peers)?, Vec::<Origin>::new());
        for round in 0..2 {
            let is_silent = |peer: &&Origin| {
                !all.answered.contains(&peer.key) && found.iter().all(|it| it.key != peer.key)
            };
            let formers = peers.iter().filter(is_silent).map(|peer| self.formers(manifest, peer));
            let moved = Vec::from_iter(formers.filter_map(|it| it.into_iter().nth(round)));
            if moved.is_empty() {
                break;
            }
            let more = exchange_statements(manifest, &moved)?;
            found.extend(moved.into_iter().filter(|it| more.is_done_with(manifest, &it.key)));
            all.manifest = all.manifest.amended_by_any(more.manifest.statements());
        }
        Ok((all, found))
    }

    /// Tells the machines that these origins have left, since one that still runs would say yes. Returns
    /// each address, and whether it has confirmed.
    pub(crate) fn tell_formers(
        &self,
        manifest: &Manifest,
        origins: &[Origin],
    ) -> Result<Vec<(String, bool)>, Failure> {
        let mut told = Vec::new();
        for round in 0..2 {
            let formers =
                origins.iter().filter_map(|it| self.formers(manifest, it).into_iter().nth(round));
            let formers = Vec::from_iter(formers);
            if !formers.is_empty() {
                let informed = exchange_statements(manifest, &formers)?.informed;
                told.extend(formers.into_iter().map(|it| (it.address, informed.contains(&it.key))));
            }
        }
        Ok(told)
    }

    /// The last address and the published one. Each that is dead costs a command 7 s.
    fn formers(&self, manifest: &Manifest, origin: &Origin) -> Vec<Origin> {
        let prefix = format!("{} ", origin.key);
        let mut noted = self.lines.iter().rev().filter_map(|line| line.strip_prefix(&prefix));
        let last = noted.find(|it| *it != origin.address);
        let last = last.map(|it| Origin { key: origin.key, address: it.into() });
        let mut published = manifest.published_origins().iter();
        let published = published.find(|it| it.key == origin.key && *it != origin);
        let mut formers = Vec::from_iter(last.into_iter().chain(published.cloned()));
        formers.dedup();
        formers
    }
}
