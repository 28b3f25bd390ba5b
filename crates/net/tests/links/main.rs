//! Real links, on loopback and through NATs in network namespaces.

mod hostile;
#[cfg(target_os = "linux")]
mod internet;
mod lossy;
#[cfg(target_os = "linux")]
mod nat;
mod ordinary;
mod peer;
mod quic;
mod wide;
