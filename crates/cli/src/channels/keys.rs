//! The keys that a promotion signs into a channel.

use std::path::{Path, PathBuf};

use clap::Args;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::{Controls, Error, file_name_of, load_channel, seeder_list_location};
use patchswarm_trust::{Channel, Identity, Lineage, PeerId};

use super::file::folder_of;
use super::record::Record;
use super::renewers::{Choice, is_retired};
use crate::failure::Failure;
use crate::screen::print;
use crate::statement_files::take_turn_beside;
use crate::studio::{channels_in, with_its_target};
use crate::{handovers, retired_keys};

#[derive(Debug, Args)]
pub(super) struct KeyArgs {
    /// The publisher.key that signs the channel
    #[arg(long, value_name = "FILE")]
    pub(super) publisher_key: PathBuf,
    /// The key that may renew the channel, which is made if need be [default: the same as before or, for a
    /// new channel or publisher's key, renewal.key beside that key]
    #[arg(long, value_name = "FILE")]
    renewal_key: Option<PathBuf>,
    /// The publisher's key until now, which hands over to --publisher-key for good
    #[arg(long, value_name = "FILE")]
    previous_key: Option<PathBuf>,
    /// Take the publisher's changes of key from this other channel of the game
    #[arg(long, value_name = "CHANNEL")]
    handovers_from: Option<PathBuf>,
}

pub(super) struct Keys {
    /// It ends in the key that is to sign.
    pub(super) lineage: Lineage,
    pub(super) renewer: PeerId,
    /// The renewal key that this one replaces under the same publisher.
    pub(super) replaced: Option<PeerId>,
    /// The channel is begun again with the renewal key that it last had.
    is_renewer_noted: bool,
    /// The channel is begun again with another one.
    is_noted_renewer_dropped: bool,
    /// Installs may have seen a later serial than the file has.
    pub(super) serial_min: u64,
    /// The renewer's secret and its path, if that is yet to be written.
    unwritten: Option<(PathBuf, Identity)>,
    /// The key that this very promotion retires with its own signature.
    handing_over: Option<PeerId>,
    /// The game's other channels in the same folder.
    neighbours: Vec<Channel>,
}

impl KeyArgs {
    /// For the channel at `path`, which is `old` so far.
    pub(super) fn settle(
        &self,
        (path, old): (&Path, Option<&Channel>),
        product: &str,
        publisher: &Identity,
    ) -> Result<Keys, Failure> {
        let neighbours = match neighbours(path, product) {
            // A channel that keeps its publisher takes nothing from them, and may be rolling back.
            Err(_) if old.is_some_and(|it| it.publisher() == publisher.id()) => Vec::new(),
            read => read?,
        };
        let previous = self.previous_key.as_deref().map(files::read_key).transpose()?;
        let mut lineage = match (self.other_lineage(product)?, old) {
            (Some(other), _) => other,
            (None, Some(old)) => old.lineage().clone(),
            (None, None) => {
                self.first_lineage(product, &neighbours, (previous.as_ref(), publisher))?
            }
        };
        let is_due = |it: &&Identity| it.id() == lineage.present() && it.id() != publisher.id();
        let handing_over = previous.as_ref().filter(is_due);
        if let Some(previous) = handing_over {
            lineage.hand_over(product, previous, publisher.id());
        }
        let lost = old.filter(|old| !old.lineage().keys().all(|key| lineage.has(key)));
        if lineage.present() != publisher.id()
            || lost.is_some_and(|it| !lineage.has(it.publisher()))
        {
            let key = lost.map_or(lineage.present(), Channel::publisher);
            return Err(Failure::NotTheChannelsKey { path: self.publisher_key.clone(), key });
        } else if lost.is_some() {
            return Err(Failure::HandoverLost);
        } else if previous
            .as_ref()
            .is_some_and(|key| lineage.handovers(product).all(|it| it.old != key.id()))
        {
            return Err(Failure::NoHandover(self.previous_key.clone().unwrap_or_default()));
        }
        // The file may have been lost, or have come back from a backup.
        let record = self.record_of((path, product, publisher.id()), publisher.id())?;
        let noted = match record.keys_since(old) {
            Some((key, _)) if key != publisher.id() && old.is_some() => {
                return Err(Failure::HandedOverSince { path: path.into(), key });
            }
            since => since.filter(|it| it.0 == publisher.id()).and_then(|it| it.1),
        };
        let own = old.filter(|it| it.publisher() == publisher.id());
        let choice =
            Choice { named: self.renewal_key.as_deref(), publisher_key: &self.publisher_key };
        let is_alone = neighbours.iter().all(|it| it.publisher() != publisher.id());
        let so_far = match noted {
            Some(noted) if old.is_some() || is_alone && choice.may_inherit(noted)? => Some(noted),
            _ => own.map(|it| it.grant().renewer),
        };
        let (renewer, unwritten) = choice.settle(so_far, (old, &neighbours), &lineage)?;
        let dropped = noted.filter(|it| old.is_none() && *it != renewer);
        let replaced = (so_far.filter(|it| *it != renewer))
            .or(dropped.filter(|_| is_alone && choice.named.is_some()));
        Ok(Keys {
            lineage,
            renewer,
            replaced,
            is_renewer_noted: old.is_none() && so_far.is_some(),
            is_noted_renewer_dropped: dropped.is_some(),
            serial_min: record.next_serial(publisher.id()),
            unwritten,
            handing_over: handing_over.map(Identity::id),
            neighbours,
        })
    }

    /// Launchers go on pinning the first key, so a new channel needs the game's handovers too.
    fn first_lineage(
        &self,
        product: &str,
        neighbours: &[Channel],
        (previous, publisher): (Option<&Identity>, &Identity),
    ) -> Result<Lineage, Error> {
        let (previous, publisher) = (previous.map(Identity::id), publisher.id());
        let mut noted = handovers::noted(product, (publisher, &self.publisher_key))?;
        if noted.iter().any(|it| it.publisher() != publisher) {
            tracing::warn!(
                "this key has been handed over, so installs that have seen that refuse this channel; hand it over too"
            );
        }
        if let Some(previous) = previous.zip(self.previous_key.as_deref()) {
            noted.extend(handovers::noted(product, previous)?);
        }
        let first = previous.unwrap_or(publisher);
        let longest = (neighbours.iter().chain(&noted).map(Channel::lineage))
            .filter(|it| it.present() == publisher && it.has(first))
            .max_by_key(|it| it.keys().count());
        let so_far = || noted.iter().map(Channel::lineage).find(|it| it.present() == first);
        Ok(longest.or_else(so_far).cloned().unwrap_or_else(|| Lineage::new(first)))
    }

    /// The file of this `publisher`'s key, and those of the keys that have handed over to it. Notes lie beside each.
    pub(super) fn files(&self, publisher: PeerId) -> Result<Vec<PathBuf>, Error> {
        let retired = retired_keys::all((publisher, &self.publisher_key))?;
        let given =
            with_its_target(&self.publisher_key)?.into_iter().chain(self.previous_key.clone());
        Ok(given.chain(retired.into_iter().map(|it| it.1)).collect())
    }

    /// See [`Record::of`].
    pub(super) fn record_of(
        &self,
        file: (&Path, &str, PeerId),
        publisher: PeerId,
    ) -> Result<Record, Error> {
        Record::of(file, &Vec::from_iter(self.files(publisher)?.iter().map(PathBuf::as_path)))
    }

    /// Notes beside the publisher's key that this `channel` has been written at `path`.
    pub(super) fn note(&self, path: &Path, channel: &Channel) {
        Record::note(path, channel, &self.publisher_key);
        let last = channel.handovers().last().map(|it| it.old);
        let is_the_last =
            |file: &&PathBuf| files::read_key(file).is_ok_and(|it| Some(it.id()) == last);
        if let Some(previous) = self.previous_key.as_ref().filter(is_the_last) {
            retired_keys::note(previous, (channel.publisher(), &self.publisher_key));
            // As for that note, later releases lie beside the old key's folder, which may be read-only.
            handovers::note(channel, previous).ok();
        }
        if let Err(error) = handovers::note(channel, &self.publisher_key) {
            tracing::warn!(%error, "a channel that is begun in another folder will need --handovers-from");
        }
    }

    fn other_lineage(&self, product: &str) -> Result<Option<Lineage>, Failure> {
        let Some(path) = &self.handovers_from else { return Ok(None) };
        let other = load_channel(path, None, &Controls::default())?.channel;
        match &other.grant().product {
            held if held == product => Ok(Some(other.lineage().clone())),
            held => Err(Failure::OtherChannel { held: held.clone(), offered: product.into() }),
        }
    }
}

impl Keys {
    /// Fails if a retired key has chosen the release, by the `source` channel. It may only while it hands
    /// over: by its own signature, or by leaving the release of the `old` channel as it is. Even then a
    /// thief may have used it, so the studio's `record` must bear the channel out.
    pub(super) fn ensure_may_choose(
        &self,
        source: &Channel,
        old: Option<&Channel>,
        record: impl FnOnce() -> Result<Record, Error>,
    ) -> Result<(), Failure> {
        let is_handing_over = self.handing_over == Some(source.publisher())
            || old.is_some_and(|old| {
                (old.grant(), old.lineage()) == (source.grant(), source.lineage())
            });
        let name = source.grant().name.clone();
        match is_retired(source, &self.lineage) {
            true if !is_handing_over => Err(Failure::RetiredSource(name)),
            true if !record()?.is_the_studios(source) => Err(Failure::NotOurChoice(name)),
            _ => Ok(()),
        }
    }

    /// The first promotion on another site than this `channel`'s may have made one meanwhile.
    pub(super) fn write_secret(&mut self, channel: &Path) -> Result<(), Error> {
        let Some((path, key)) = &self.unwritten else { return Ok(()) };
        let _turn = take_turn_beside(path, channel);
        if files::exists(path)? {
            self.renewer = files::read_key(path)?.id();
            return Ok(());
        }
        files::write_new(path, key.to_checked_text().as_bytes(), Readers::OwnerOnly)?;
        print(format_args!("secret     {}", path.display()));
        Ok(())
    }

    /// Says what a handover has left to do, now that the channel at `path` has gone from `old` to `new`.
    pub(super) fn print_what_is_left(&self, path: &Path, old: Option<&Channel>, new: &Channel) {
        if old.is_some_and(|it| it.publisher() != new.publisher())
            && seeder_list_location(path).exists()
        {
            print("to sign    the list of seeders again, with `list-seeders` and the new key");
        }
        let replaced = old.map(|it| it.grant().renewer).filter(|&it| it != self.renewer);
        if old.is_none() && self.unwritten.is_some() {
            print(
                "to give    that renewal key to the job that runs `renew`; no other renews this channel",
            );
        } else if self.is_renewer_noted {
            print(
                "renewed by the renewal key that this file last had; if that is lost, add --renewal-key",
            );
        } else if self.is_noted_renewer_dropped {
            print(
                "renewed by another renewal key than this file last had; see that the job that runs `renew` has it, or choose with --renewal-key",
            );
        } else if replaced.is_some() {
            print(
                "to give    the new renewal key to the job that runs `renew`; the old one no longer works",
            );
        }
        for other in &self.neighbours {
            let name = &other.grant().name;
            if is_retired(other, &self.lineage) {
                print(format_args!("to hand over {name} too, with --handovers-from"));
            } else if replaced == Some(other.grant().renewer) {
                print(format_args!(
                    "to give    {name} that --renewal-key too, since the old one still renews it"
                ));
            } else if is_retired(new, other.lineage()) {
                tracing::warn!(
                    "{name} says that this key has been handed over, so installs that have seen that refuse this channel"
                );
            }
        }
    }
}

fn neighbours(channel: &Path, product: &str) -> Result<Vec<Channel>, Failure> {
    let all = channels_in(&folder_of(channel)?)?.into_iter().map(|it| it.channel);
    Ok(all
        .filter(|it| it.grant().product == product && it.grant().name != file_name_of(channel))
        .collect())
}
