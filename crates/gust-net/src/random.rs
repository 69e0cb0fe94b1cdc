//! Seeds from the operating system's random source.

use std::io;

/// Generates a seed from which keys and nonces can be derived.
pub(crate) fn generate_seed() -> io::Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(seed)
}

/// Generates a seed for choices that need not be secret.
pub(crate) fn generate_short_seed() -> io::Result<u64> {
    Ok(getrandom::u64()?)
}
