//! Drives the statements' machine alone, for those who run no peer: a player that is about to act on
//! what it has, and the publisher.

use std::net::SocketAddr;

use patchswarm_mirror::LazyClient;
use patchswarm_net::Config;
use patchswarm_protocol::statements::{Act, Cleared, Exchange, Heard, Order, Statements};
use patchswarm_protocol::wire::Contact;
use patchswarm_protocol::{Input, Now, Output, Time};
use patchswarm_trust::{Manifest, Origin};

use super::links::{Links, base_config};
use super::turns::{Timer, Turns};
use crate::clock::Clock;
use crate::report::Tell;
use crate::state::{amended_manifest, remembered_contacts};
use crate::statements::{Lookups, damage_at, superseded, unconfirmed};
use crate::{Controls, Error, Options, host};

/// Calls these origins or other peers, gives each the manifest's ledger and withdrawal, and takes theirs. They
/// pass it on to the whole swarm. Blocks for some seconds; not for asynchronous code.
pub fn exchange_statements(manifest: &Manifest, peers: &[Origin]) -> Result<Exchange, Error> {
    exchange_unless_stopped(manifest, peers, &Controls::default())
}

/// The same, but it ends in [`Error::Stopped`] once the `controls` are stopped. Unlike a question, it also works for a
/// withdrawn release.
pub fn exchange_unless_stopped(
    manifest: &Manifest,
    peers: &[Origin],
    controls: &Controls,
) -> Result<Exchange, Error> {
    let machine = |now| Statements::teller(manifest.clone(), peers, rand::random(), now);
    let mut config = base_config(manifest, rand::random());
    config.links_max += peers.len();
    match call((config, peers), machine, (controls, &drop, &|| false))? {
        (_, Some(Order::Exchanged(exchange))) => Ok(exchange),
        _ => Err(Error::Stopped),
    }
}

/// Asks whether the patch is withdrawn, for a player whose peer is not running. Returns the manifest
/// under all that it has heard, and no clearance if that is withdrawn or it should `give_up`. Blocks likewise.
pub fn ask_without_a_peer(
    options: &Options,
    act: Act,
    (controls, tell, give_up): (&Controls, Tell, &dyn Fn() -> bool),
) -> Result<(Manifest, Option<Cleared>), Error> {
    let manifest = amended_manifest(&options.state, &options.manifest)?;
    let (mut config, limits) = (base_config(&manifest, rand::random()), controls.wishes().limits);
    config.listen = options.listen.map_or(config.listen, |it| SocketAddr::new(it.ip(), 0));
    (config.up_limit, config.down_limit) = (limits.up, limits.down);
    let origins = manifest.terms().origins.clone();
    let machine = |now| {
        let (places, contacts) = (options.places(), known_peers(options));
        let mut machine = Statements::asker(manifest, places, &contacts, rand::random(), now);
        machine.take(now, Input::UplinkSpeed(limits.up.unwrap_or(u64::MAX)));
        machine.take(now, Input::ClockPolicy(options.clock_policy()));
        machine.take(now, Input::Statements(Heard::Question(act)));
        machine
    };
    match call((config, &origins), machine, (controls, tell, give_up))? {
        (_, Some(Order::Halt(place))) => Err(damage_at(&place)),
        (manifest, Some(Order::Cleared(cleared))) => Ok((manifest, Some(cleared))),
        (manifest, _) => Ok((manifest, None)),
    }
}

/// Those that the user has named, and then those from the last run, seeders first. Those behind a NAT
/// come last: it may let strangers in, as through a mapped port.
fn known_peers(options: &Options) -> Vec<Contact> {
    let mut remembered = remembered_contacts(&options.state, &options.manifest);
    remembered.sort_by_key(|contact| (contact.address.home.is_some(), !contact.seeder));
    remembered.iter_mut().for_each(|contact| contact.address.home = None);
    [options.contacts.as_slice(), &remembered].concat()
}

struct Caller<'a> {
    machine: Statements,
    links: Links,
    lookups: Lookups,
    clock: Clock,
    inputs: Vec<Input>,
    owner: (&'a Controls, Tell<'a>, &'a dyn Fn() -> bool),
    /// What has ended the calls. Of two such orders in one turn, the later stands.
    last: Option<Order>,
}

fn call(
    (config, called): (Config, &[Origin]),
    machine: impl FnOnce(Now) -> Statements,
    owner: (&Controls, Tell, &dyn Fn() -> bool),
) -> Result<(Manifest, Option<Order>), Error> {
    let work = async {
        let (bound, mut clock) = (host::bind(config, None, None).await?, Clock::new(None)?);
        let machine = machine(clock.read().now);
        let links = Links::new(bound, machine.manifest().clone());
        let lookups = Lookups::new(LazyClient::default(), machine.manifest().clone());
        let mut caller =
            Caller { machine, links, lookups, clock, inputs: Vec::new(), owner, last: None };
        caller.take_turns(Timer::of_runtime()).await?;
        caller.name_other_versions(called);
        caller.links.shutdown().await;
        Ok((caller.machine.manifest().clone(), caller.last))
    };
    let runtime = patchswarm_net::build_runtime(&mut tokio::runtime::Builder::new_current_thread());
    let runtime = runtime.map_err(Error::System)?;
    let result = runtime.block_on(work);
    // A name that is still being looked up is of no more use.
    runtime.shutdown_background();
    result
}

impl Caller<'_> {
    /// To the machine, such a peer's answer is only a dial that has failed.
    fn name_other_versions(&mut self, called: &[Origin]) {
        for Origin { key, address } in
            called.iter().filter(|it| self.links.speaks_another_version(&it.key))
        {
            match &mut self.last {
                Some(Order::Exchanged(exchange)) => _ = exchange.other_version.insert(*key),
                _ => tracing::warn!(
                    "the origin at {address} speaks another version of the protocol, and so could not be asked"
                ),
            }
        }
    }
}

impl Turns for Caller<'_> {
    async fn turn(&mut self) -> Result<Option<(Time, Time)>, Error> {
        let (controls, tell, give_up) = self.owner;
        self.links.gather(&mut self.inputs);
        self.inputs.push(match controls.wishes().unconfirmed {
            true => Input::Statements(Heard::GoOnUnconfirmed),
            false => Input::Woke,
        });
        let now = self.clock.read().now;
        for input in self.inputs.drain(..) {
            if let Some(Input::Garbage(link)) = self.machine.take(now, input) {
                self.links.close(link);
            }
        }
        while let Some(output) = self.machine.poll() {
            match output {
                Output::Dial(peer, address) => self.links.dial(peer, address),
                Output::Send(link, message) => self.links.send(link, &message),
                Output::Statements(Order::Fetch(place)) => self.lookups.fetch(place),
                Output::Statements(Order::LookUp(origin)) => {
                    self.lookups.look_up(origin, self.links.local_addr());
                }
                Output::Statements(Order::Unconfirmed(why)) => {
                    let is_other = self.links.has_met_an_origin_of_another_version();
                    tell(unconfirmed(why, self.links.manifest(), is_other))
                }
                Output::Statements(Order::Superseded(by)) => tell(superseded(by)),
                Output::Statements(Order::Changed(_)) => {}
                Output::Statements(last) => self.last = Some(last),
                _ => {}
            }
        }
        self.links.flush();
        let has_ended = self.last.is_some() || controls.is_stopped() || give_up();
        Ok((!has_ended).then(|| (now.monotonic, self.machine.wake_at())))
    }

    async fn wait(&mut self) -> Result<(), Error> {
        self.inputs.push(tokio::select! {
            input = self.links.next() => input,
            heard = self.lookups.next() => Input::Statements(heard),
        });
        Ok(())
    }
}
