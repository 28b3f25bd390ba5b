//! The keeper's driver, with real folders.
