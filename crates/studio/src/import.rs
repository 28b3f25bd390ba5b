//! What a studio stored before ledgers. No other module here knows those files.
//!
//! [`Draft::import_statements`] takes a release's old statements, and an [`Import`] the old channels. Their files are
//! then overwritten with the ledger, so an import reads all that their site holds, whatever the ledger has already.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files;
use patchswarm_runtime::{Controls, file_name_of, is_url, read_place, unix_ms};
use patchswarm_store::Noted;
use patchswarm_trust::{
    ChannelState, Draft, EarlierChannel, GrantedKey, KeyRole, Manifest, PatchId, PeerId, Statement,
};
use patchswarm_update::Release;

use crate::given::{Channel, Contents, Located, shown};
use crate::paths::{
    folder_of, is_unread, manifest_at, public_manifest, read_if_file, real_path, unless_forbidden,
};
use crate::{Error, KeyError, derived, placing, roster, site};

/// The old channels that one command has found.
pub(crate) struct Import {
    /// Where the origins' keys and the old notes may lie.
    key_folders: Vec<PathBuf>,
    /// Whether nothing may hold up the command.
    is_urgent: bool,
    /// Every release that has been read.
    manifests: Vec<Manifest>,
    /// Those that the ledger lacked.
    entered: Vec<Manifest>,
    /// The releases that the imported channels serve, the live ones first.
    served: Vec<PatchId>,
    renewers: Vec<Renewer>,
}

/// What the command line says of a channel's file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mention {
    /// It lies in a folder that the command uses.
    None,
    Named,
    /// A promotion is to replace it, and has its own guard against a namesake.
    Target,
}

/// An imported channel's renewal key. The greatest has the best claim to renew the whole game.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Renewer {
    is_unexpired: bool,
    is_named: bool,
    serial: u64,
    /// Whether the ledger had an earlier state of that channel, as after a trial.
    has_gone_on: bool,
    key: PeerId,
}

impl Import {
    pub(crate) fn new(key_folders: Vec<PathBuf>, is_urgent: bool) -> Self {
        let (manifests, entered, served, renewers) = Default::default();
        Self { key_folders, is_urgent, manifests, entered, served, renewers }
    }

    /// Enters an old channel, with its releases and their statements. Returns whether the ledger now stands for the file.
    pub(crate) fn channel(
        &mut self,
        draft: &mut Draft,
        channel: &Channel,
        mention: Mention,
    ) -> Result<bool, Error> {
        let Contents::Earlier(old) = &channel.contents else { return Ok(true) };
        // A thief of the retired key may have chosen its release.
        if old.game().owner() != draft.game().owner() {
            return Ok(false);
        }
        let site =
            (!is_url(&channel.location)).then(|| placing::site_of(&folder_of(&channel.location)));
        let mut state = ChannelState { site: site.transpose()?, ..old.state() };
        let ours = draft.channel(&channel.name).cloned();
        if ours.as_ref().is_some_and(|it| is_a_namesake(it, &state)) {
            return match mention {
                Mention::Named => Err(Error::NamesakeChannel(shown(&channel.location))),
                Mention::None | Mention::Target => Ok(false),
            };
        }
        match self.releases(draft, channel, mention) {
            Err(error) if mention == Mention::None => {
                tracing::warn!("{} was not imported: {error}", channel.name);
                return Ok(false);
            }
            read => read?,
        }
        let before = ours.as_ref().and_then(|it| it.imported).zip(state.imported);
        let has_gone_on = before.is_some_and(|it| it.0.id == it.1.id && it.0.serial < it.1.serial);
        // A second site must not become the one from which the channel is promoted unasked.
        state.site = ours.filter(|_| !has_gone_on).map_or(state.site, |it| it.site);
        draft.import_channel(&channel.name, state.clone());
        if draft
            .channel(&channel.name)
            .is_some_and(|it| it.imported.is_some() && it.live == state.live)
        {
            self.served.insert(0, old.live());
            self.served.extend(&state.earlier);
            self.renewers.push(Renewer::of(old, mention, has_gone_on));
        }
        Ok(true)
    }

    /// Completes the game's keys, once all channels are in. The `others` are the releases that lie elsewhere.
    pub(crate) fn finish(mut self, draft: &mut Draft, others: Vec<Manifest>) -> Result<(), Error> {
        if self.served.is_empty() {
            return Ok(());
        }
        for patch in &self.served {
            self.manifests
                .iter()
                .filter(|it| it.id() == *patch)
                .for_each(|it| roster::add(draft, it));
        }
        self.manifests.extend(others);
        derived::enter(draft, &self.manifests);
        derived::enter_new(draft, &self.entered, &self.key_folders)?;
        self.grant_the_renewer(draft)
    }

    /// Reads the listed releases, and then the rest of the site. An old channel stopped listing a withdrawn release
    /// after a while, and its withdrawal must hold all the same.
    fn releases(
        &mut self,
        draft: &mut Draft,
        channel: &Channel,
        mention: Mention,
    ) -> Result<(), Error> {
        let state = channel.state()?;
        let may_skip_all = self.is_urgent && mention != Mention::None;
        let bear = |error: Error, is_needed: bool| {
            let is_lost = !matches!(&error, Error::Key(_))
                && !matches!(&error, Error::Runtime(it) if is_unread(it));
            if is_needed && !is_lost && !may_skip_all {
                return Err(error);
            }
            tracing::warn!("an earlier release of {} was not imported: {error}", channel.name);
            Ok(())
        };
        for patch in channel.hints.iter().map(|it| it.patch) {
            let is_live = state.live == Some(patch);
            match self.release(draft, channel, patch, is_live) {
                Ok(()) => {}
                Err(error) if is_live && draft.release(patch).is_none() => return Err(error),
                // The host of a release that is no longer served may be gone for good.
                Err(error) => {
                    bear(error, state.serves(patch) || !is_url(&channel.location_of(patch)))?
                }
            }
        }
        let releases = folder_of(&channel.location).join(site::RELEASES);
        if is_url(&channel.location) || !files::is_folder(&releases)? {
            return Ok(());
        }
        for path in files::children(&releases)?.into_iter().map(|it| it.join(Release::MANIFEST)) {
            let found = read_if_file(&path)?.and_then(|it| Located::parse(&it, &path).ok());
            let is_read = |it: &Located| {
                let patch = it.manifest.id();
                channel.hints.iter().any(|it| it.patch == patch)
                    && channel.location_of(patch) == path
            };
            if let Some(found) =
                found.filter(|it| draft.game().continues(it.game()) && !is_read(it))
            {
                self.statements(draft, channel, found).map(drop).or_else(|it| bear(it, true))?;
            }
        }
        Ok(())
    }

    fn release(
        &mut self,
        draft: &mut Draft,
        channel: &Channel,
        patch: PatchId,
        is_live: bool,
    ) -> Result<(), Error> {
        let (is_new, servers) = (draft.release(patch).is_none(), draft.servers(patch).cloned());
        let manifest = self.statements(draft, channel, channel.release(patch)?)?;
        placing::enter(draft, &Release::maybe_sealed(manifest.clone(), None)?, unix_ms());
        if is_live && (is_new || draft.servers(patch) != servers.as_ref()) {
            roster::take(draft, &manifest);
        }
        self.entered.extend(is_new.then_some(manifest));
        Ok(())
    }

    /// Enters the statements beside a manifest, and returns the manifest under them.
    ///
    /// Only a release's own key could sign for it, even after a handover. That key's word therefore counts on a channel
    /// that no ledger has changed. On any other, a thief may have brought the old file back.
    fn statements(
        &mut self,
        draft: &mut Draft,
        channel: &Channel,
        release: Located,
    ) -> Result<Manifest, Error> {
        let Located { manifest, location } = release;
        let found = read_place(&location, &manifest, &Controls::default())?.statements;
        let file = patchswarm_runtime::statement_location(&location);
        let manifest =
            manifest.amended_by_any(found.iter().chain(&servers_after_a_withdrawal(&file)));
        let is_unchanged = draft.channel(&channel.name).is_none_or(|it| it.imported.is_some());
        if is_unchanged || !draft.is_stopped(manifest.publisher()) {
            draft.import_statements(&manifest);
        } else if lacks_a_statement(draft, &manifest) {
            return Err(KeyError::RetiredStatement(shown(&file)).into());
        }
        self.manifests.push(manifest.clone());
        Ok(manifest)
    }

    /// One renewal now covers all channels, so the game gets one key. Another channel's may be one that has leaked.
    fn grant_the_renewer(&self, draft: &mut Draft) -> Result<(), Error> {
        let mut standing = Vec::new();
        for renewer in self.renewers.iter().filter(|it| !draft.is_stopped(it.key)) {
            let mut is_replaced = false;
            for folder in &self.key_folders {
                let note = folder.join(format!("{:.16}.replaced", renewer.key));
                is_replaced |= unless_forbidden(files::exists(&note))?;
            }
            standing.push((!is_replaced, renewer));
        }
        let Some(&(_, best)) = standing.iter().max() else { return Ok(()) };
        let present = Vec::from_iter(draft.keys().with_role(KeyRole::Renew));
        if present.is_empty() || (best.has_gone_on && !present.contains(&best.key)) {
            present.into_iter().for_each(|it| draft.revoke(it));
            let grant = GrantedKey { name: placing::RENEWER.into(), role: KeyRole::Renew };
            draft.keys_mut().grants.entry(best.key).or_insert(grant);
        }
        Ok(())
    }
}

impl Renewer {
    fn of(old: &EarlierChannel, mention: Mention, has_gone_on: bool) -> Self {
        Self {
            is_unexpired: old.expires_ms() > unix_ms(),
            is_named: mention != Mention::None,
            serial: old.state().promoted_ms,
            has_gone_on,
            key: old.renewer(),
        }
    }
}

/// Whether an old file is another channel than the ledger's of that name, such as a staging site's. Taking it in would
/// change what the players of one of the two get. A promotion forgets the old id, and leaves the history and the site.
fn is_a_namesake(ours: &ChannelState, theirs: &ChannelState) -> bool {
    let is_the_same = match ours.imported {
        Some(imported) => theirs.imported.is_some_and(|it| it.id == imported.id),
        None => {
            theirs.live.is_some_and(|it| ours.has_left(it))
                && ours.site.zip(theirs.site).is_none_or(|it| it.0 == it.1)
        }
    };
    !is_the_same && ours.live != theirs.live
}

/// Whether the statements under which `manifest` stands say anything that the draft does not.
pub(crate) fn lacks_a_statement(draft: &Draft, manifest: &Manifest) -> bool {
    let patch = manifest.id();
    let facts = |it: &Draft| {
        (
            it.withdrawal(patch).cloned(),
            it.servers(patch).cloned(),
            it.deadline(patch),
            it.unlock(patch),
        )
    };
    manifest.statements().next().is_some() && {
        let mut with_them = draft.clone();
        with_them.import_statements(manifest);
        facts(&with_them) != facts(draft)
    }
}

/// A withdrawal took the place of a release's last list of servers, which then lay in a file of its own.
pub(crate) fn servers_after_a_withdrawal(statement: &Path) -> Vec<Statement> {
    let list = (!is_url(statement)).then(|| files::with_suffix(statement, ".servers"));
    let bytes = list.and_then(|it| read_if_file(&it).ok().flatten());
    bytes.and_then(|it| Statement::from_file(&it).ok()).unwrap_or_default()
}

/// The folders to which the old notes lead from a folder of keys: its sites, the folders of earlier keys, and the
/// other releases' `--out`, the latest first. Any of them may hold a withdrawal.
pub(crate) fn folders(keys: &Path) -> Result<Vec<Noted>, patchswarm_runtime::Error> {
    let (mut outs, mut sites) = (Vec::from_iter(real_path(keys)?), Vec::new());
    let (mut next, mut searched) = (0, BTreeSet::new());
    while let Some(out) = outs.get(next).cloned() {
        next += 1;
        let mut found = Vec::new();
        for path in unless_forbidden(files::children(&out))? {
            let name = file_name_of(&path);
            let kind = name.split_once('.').filter(|it| it.0.len() == 16).map_or(&*name, |it| it.1);
            let levels_up = match kind {
                "out" => 0,
                "previous" => 1,
                "copies.txt" => 2,
                _ => continue,
            };
            let note = files::text(&unless_forbidden(read_if_file(&path))?.unwrap_or_default());
            // A line has the path from the note's folder, a tab, and the whole path.
            let place = |line: &str| {
                let in_reach = line.split('\t').find_map(|it| out.join(it).canonicalize().ok());
                let whole = line.rsplit('\t').next().map(PathBuf::from);
                in_reach.or(whole.filter(|it| levels_up == 2 && it.is_absolute()))
            };
            let places = note.lines().filter(|it| !it.is_empty()).filter_map(place);
            let folders = places.filter_map(|it| it.ancestors().nth(levels_up).map(PathBuf::from));
            if levels_up == 2 { sites.extend(folders) } else { found.extend(folders) }
        }
        let own = manifest_at(&public_manifest(&out))?.filter(|it| it.terms().game.is_none());
        if let Some((own, parent)) =
            own.zip(out.parent()).filter(|it| searched.insert(it.1.to_owned()))
        {
            found.extend(releases_in(parent, &own));
        }
        for folder in found {
            outs.extend((!outs.contains(&folder)).then_some(folder));
        }
    }
    let noted = |is_site| move |folder| Noted { folder, is_site };
    Ok(sites.into_iter().map(noted(true)).chain(outs.into_iter().map(noted(false))).collect())
}

/// The `--out` folders in `parent` whose releases share a key with `own`, the latest first. Other folders there may
/// be strangers', or dead mounts.
fn releases_in(parent: &Path, own: &Manifest) -> Vec<PathBuf> {
    let is_related = |it: &Manifest| {
        it.publisher() == own.publisher() || it.terms().admission == own.terms().admission
    };
    let dated = files::children(parent).unwrap_or_default().into_iter().filter_map(|folder| {
        let path = public_manifest(&folder);
        manifest_at(&path).ok()?.filter(is_related)?;
        Some((path.metadata().ok()?.modified().ok()?, folder))
    });
    BTreeSet::from_iter(dated).into_iter().rev().map(|(_, folder)| folder).collect()
}
