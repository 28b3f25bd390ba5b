//! The patch and its keys.

use std::fs::{self, File};
use std::io::{BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use patchswarm_coding::Coefficients;
use patchswarm_trust::{Block, Identity, Layout, Manifest, Origin, Proof, Terms, Ticket};
use rand::Rng;

use crate::load::{CULPRITS, INTERVAL};

/// Below those that Linux hands out, or a newcomer might take the origin's while it is down.
const PORTS: std::ops::Range<u16> = 21_000..22_000;

/// The patch's bytes, and how many there are.
#[derive(Clone, Copy)]
pub(crate) enum Patch {
    /// A sparse file. It costs the same to hash and to tag as any other.
    Zeros(u64),
    Random(u64),
}

/// What every part of the generator knows.
pub(crate) struct Stage {
    pub(crate) manifest: Manifest,
    pub(crate) address: SocketAddr,
    admission: Identity,
    first_generation: Vec<u8>,
}

impl Stage {
    /// Writes the patch, its manifest and the key of an origin at `address` into `folder`.
    pub(crate) fn publish(folder: &Path, patch: Patch, address: SocketAddr) -> Result<Self> {
        let [publisher, admission, origin] = [(); 3].map(|()| Identity::generate(&mut rand::rng()));
        let terms = Terms {
            origins: vec![Origin { key: origin.id(), address: address.to_string() }],
            mirrors: Vec::new(),
            admission: admission.id(),
            open: false,
            key_interval: INTERVAL,
            max_skew: Duration::from_millis(500),
            deadline: None,
            game: None,
            spare_origins: Vec::new(),
        };
        let mut file = File::create(folder.join("patch.bin"))?;
        let (Patch::Zeros(len) | Patch::Random(len)) = patch;
        if let Patch::Random(_) = patch {
            let mut piece = vec![0; 1 << 20];
            for _ in 0..len.div_ceil(piece.len() as u64) {
                rand::rng().fill_bytes(&mut piece);
                file.write_all(&piece)?;
            }
        }
        file.set_len(len)?;
        let patch: Box<dyn Read> = match patch {
            // Reading the holes would fill the page cache at our expense, and not the origin's.
            Patch::Zeros(_) => Box::new(std::io::repeat(0).take(len)),
            Patch::Random(_) => Box::new(BufReader::new(File::open(folder.join("patch.bin"))?)),
        };
        let layout = Layout::new(len, Layout::default_block_len(len))?;
        let manifest = Manifest::publish(patch, layout, terms, &publisher)?;
        fs::write(folder.join("patch.manifest"), manifest.to_bytes())?;
        fs::write(folder.join("origin.key"), origin.to_text())?;
        let mut first_generation = vec![0; manifest.layout().padded_len(0)];
        File::open(folder.join("patch.bin"))?.read_exact(&mut first_generation)?;
        Ok(Self { manifest, address, admission, first_generation })
    }

    pub(crate) fn account(&self, seeder: bool) -> (Identity, Ticket) {
        let identity = Identity::generate(&mut rand::rng());
        let ticket = Ticket::issue_as(&self.manifest, &identity.id(), &self.admission, seeder);
        (identity, ticket)
    }

    /// True proofs, each against another account that signed the same wrong block.
    pub(crate) fn proofs(&self) -> Result<Vec<Proof>> {
        let layout = self.manifest.layout();
        let payload = vec![1; layout.block_len()];
        let sign = || {
            let (culprit, ticket) = self.account(false);
            let mix = Coefficients::unit(0);
            (Block::sign(&self.manifest, &culprit, 0, mix, payload.clone().into()).1, ticket)
        };
        let (header, ticket) = sign();
        let header = header.with_ticket(Arc::new(ticket));
        let first = Proof::build(&self.manifest, &header, &payload, &self.first_generation);
        let first = first.context("a wrong block gave no proof")?.proof().clone();
        let another = |_| {
            let (header, ticket) = sign();
            Proof {
                signer: header.signer(),
                signature: header.signature(),
                ticket,
                ..first.clone()
            }
        };
        Ok((0..CULPRITS).map(another).collect())
    }
}

/// Addresses on loopback for servers to listen on.
pub(crate) fn free_addresses<const N: usize>() -> Result<[SocketAddr; N]> {
    let addresses = PORTS.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let is_free = |at: &SocketAddr| UdpSocket::bind(at).is_ok() && TcpListener::bind(at).is_ok();
    let free: Vec<_> = addresses.filter(is_free).take(N).collect();
    free.try_into().ok().context("no port is free for the server")
}
