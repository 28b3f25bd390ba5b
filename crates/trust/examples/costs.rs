//! Prints the sizes and times that the journal quotes.
//!
//! `cargo run --release -p patchswarm-trust --example costs`

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use patchswarm_coding::{Coefficients, encode, kernel_name};
use patchswarm_trust::{
    Block, CHAIN_LEN_MAX, Chain, Digest, Identity, Layout, Manifest, NoncePath, Proof, Stamp,
    TagPage, Terms, Ticket,
};
use rand::RngExt;

const REPEATS: usize = 101;

fn main() {
    println!("kernel: {}; medians of {REPEATS} runs, with warm caches", kernel_name());
    let identity = Identity::generate(&mut rand::rng());
    for block_len in [16 << 10, 256 << 10] {
        println!("\nblocks of {} KiB", block_len >> 10);
        let mut patch = vec![0; 2 * 32 * block_len];
        rand::rng().fill(&mut patch[..]);
        let manifest = publish(&patch, block_len, &identity);
        blocks_and_proofs(&manifest, &identity, &patch[..32 * block_len]);
        keys_and_pages(&manifest, &identity, &patch[..32 * block_len]);
    }
}

fn publish(patch: &[u8], block_len: usize, identity: &Identity) -> Manifest {
    let terms = Terms::example(identity.id());
    let layout = Layout::new(patch.len() as u64, block_len).unwrap();
    Manifest::publish(patch, layout, terms, identity).unwrap()
}

fn blocks_and_proofs(manifest: &Manifest, identity: &Identity, generation: &[u8]) {
    let vector = Coefficients::random(&mut rand::rng());
    let mut payload = vec![0; generation.len() / 32];
    encode(generation, &[vector], &mut [&mut payload]);
    // The last column is the slowest to find.
    *payload.last_mut().unwrap() ^= 1;
    let payload = bytes::Bytes::from(payload);

    let uploader = Identity::generate(&mut rand::rng());
    let (block, header) =
        time("sign a block", || Block::sign(manifest, &uploader, 0, vector, payload.clone()));
    let header = header.with_ticket(Arc::new(Ticket::issue(manifest, &uploader.id(), identity)));
    time("verify a block", || block.verify(manifest, &header.signer()).unwrap());
    time("hash a generation", || assert!(manifest.matches(0, generation)));
    let conviction =
        time("build a proof", || Proof::build(manifest, &header, &payload, generation).unwrap());
    time("verify a proof", || conviction.proof().clone().verify(manifest).unwrap());
    size("block", &block);
    size("proof", conviction.proof());
}

fn keys_and_pages(manifest: &Manifest, origin: &Identity, generation: &[u8]) {
    let chain = Chain::new(manifest, 0, CHAIN_LEN_MAX, &mut rand::rng());
    let (known, last) = (chain.key(CHAIN_LEN_MAX - 1), chain.key(CHAIN_LEN_MAX).release());
    time("verify the next key", || last.verify(manifest, Some(&known)).unwrap());
    time("verify the last key alone", || last.verify(manifest, None).unwrap());
    let key = time("expand a key", || known.expand(manifest));
    time("tag a block", || key.tag(&generation[..generation.len() / 32]));

    let page = time("issue a page", || TagPage::issue(manifest, origin, &key, 0, generation));
    time("verify a page", || page.signed().clone().verify(manifest).unwrap());
    time("unmask a page", || key.unmask(&page).unwrap());

    let (nonce, now_ms) = (Digest::random(&mut rand::rng()), 1_800_000_000_000);
    let stamp = time("issue a stamp", || {
        Stamp::issue(manifest, origin, chain.id(), key.index(), nonce, now_ms, now_ms)
    });
    time("verify a stamp", || stamp.verify(manifest, &nonce, &NoncePath::default()).unwrap());
    size("page", page.signed());
    size("stamp", &stamp);
    size("key", &last);
}

fn time<T>(name: &str, work: impl Fn() -> T) -> T {
    let mut times = [(); REPEATS].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    });
    times.sort();
    println!("{name:<26} {:>9.1} µs", times[REPEATS / 2].as_secs_f64() * 1e6);
    work()
}

fn size(name: &str, value: &impl serde::Serialize) {
    println!("{name:<26} {:>9} bytes", postcard::to_stdvec(value).unwrap().len());
}
