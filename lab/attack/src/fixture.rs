//! A small published patch, for tests.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::store::Disk;
use patchswarm_protocol::{LinkId, Now, Role, Settings, Stored, Time};
use patchswarm_scenario::{AttackKind, Patch};
use patchswarm_trust::{Chain, Identity, Layout, Manifest, Origin, Terms, Ticket};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::link::{Link, Side};
use crate::stage::Stage;
use crate::{MemoryCoven, Plot};

pub(crate) const VICTIM: LinkId = LinkId(1);

pub(crate) struct Launch {
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) origin: Identity,
    pub(crate) chain: Chain,
    pub(crate) rng: ChaCha8Rng,
    admission: Identity,
    patch: Patch,
}

struct TruePatch(Patch);

impl Disk for TruePatch {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.fill(offset, buffer);
        Ok(())
    }

    fn write(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}

impl Launch {
    /// Two whole generations, and a third that is trimmed and padded.
    pub(crate) fn new(block_len: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let [publisher, admission, origin] = [(); 3].map(|()| Identity::generate(&mut rng));
        let size = block_len as u64 * 80 - 100;
        let terms = Terms {
            origins: vec![Origin { key: origin.id(), address: "127.0.0.1:9".into() }],
            mirrors: Vec::new(),
            admission: admission.id(),
            open: false,
            key_interval: Duration::from_secs(1),
            max_skew: Duration::from_millis(500),
            deadline: None,
            game: None,
            spare_origins: Vec::new(),
        };
        let (patch, layout) = (Patch::new(1, size), Layout::new(size, block_len).unwrap());
        let manifest = Manifest::publish(patch.reader(), layout, terms, &publisher).unwrap();
        let chain = Chain::new(&manifest, 0, 64, &mut rng);
        Self { manifest: Arc::new(manifest), origin, chain, rng, admission, patch }
    }

    /// For a new player.
    pub(crate) fn settings(&mut self) -> Settings {
        let identity = Identity::generate(&mut self.rng);
        Settings {
            manifest: self.manifest.clone(),
            ticket: Some(Ticket::issue(&self.manifest, &identity.id(), &self.admission)),
            identity,
            role: Role::Player,
            stored: Stored::Nothing,
            convicted: Vec::new(),
            convicted_late: Vec::new(),
            memos: Vec::new(),
            contacts: Vec::new(),
            unproven_contacts: 0,
            register: Default::default(),
            places: Vec::new(),
            waited: Duration::ZERO,
            linger: Duration::MAX,
            block_cost: self.manifest.layout().block_len(),
            selection: None,
            chain_len: 64,
            seed: self.rng.random(),
        }
    }

    pub(crate) fn plot(&self, kind: AttackKind) -> Plot {
        let (patch, coven) =
            (Arc::new(TruePatch(self.patch.clone())), Arc::new(MemoryCoven::default()));
        Plot { kind, from: Time::ZERO, per_s: None, seed: 1, patch, coven }
    }

    /// A new attacker's stage, with one link.
    pub(crate) fn stage(&mut self) -> Stage {
        let mut stage =
            Stage::new(&self.settings(), Now::default(), &self.plot(AttackKind::Corrupt));
        let victim = self.settings().identity.id();
        stage.links.insert(VICTIM, Link::new(victim, Side::Victim, Time::ZERO, 0));
        stage
    }
}
