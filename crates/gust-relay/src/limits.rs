//! The limits that follow from a relay's configuration and its machine.

use std::num::NonZeroU32;
use std::path::Path;
use std::time::Duration;

use gust_log::AdvertisedLimits;
use gust_swarm::{BufferShares, RelaySettings};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::config::{BYTES_PER_MB, LimitsConfig, MIN_MEMORY_MB};
use super::traffic_quota::Allowance;
use crate::schedule::MAX_INPUT_BYTES;
use crate::server::{ServerLimits, UNCHARGED_BYTES_PER_CONNECTION};

pub(super) const BYTES_PER_MBIT: u64 = 125_000;
/// File descriptors that incoming connections leave for stores, dialling and the admin server.
const RESERVED_FILE_COUNT: usize = 512;
/// The code, the stacks and the state of an idle relay.
const FIXED_BYTES: u64 = 32_000_000;
/// The live cache, the queued broadcasts, and the connections' fixed state each get one share of the remaining
/// memory, their buffers up to two, and the state machine gets [`STATE_SHARE_COUNT`]. These limits can add up to more
/// than the whole, which [`crate::memory_monitor`] enforces.
const SHARE_COUNT: u64 = 8;
const STATE_SHARE_COUNT: u64 = 4;
/// Holds five connections for each viewer of a 10 Gbit/s relay.
const MIN_DEFAULT_SHARE_BYTES: u64 = 256 << 20;
/// Below this limit, the free memory that each thread's arena keeps would be too large a part of it.
const MIN_MULTI_ARENA_BYTES: u64 = 512_000_000;
/// An idle connection takes a little less than it may hold uncharged.
const BYTES_PER_CONNECTION: u64 = 2 * UNCHARGED_BYTES_PER_CONNECTION as u64;
/// An idle WebTransport session takes 68 KiB, and a full receive window 16.
const BYTES_PER_SESSION: u64 = 84 << 10;
const RELEASE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    /// The configured cap, or else the certified weight.
    pub bandwidth_mbit: u32,
    is_bandwidth_capped: bool,
    /// What the traffic quota allows of that.
    pub allowance: Option<Allowance>,
    has_storage: bool,
    pub disk_bytes: u64,
    /// The cap on the resident memory of the process.
    pub resident_bytes: u64,
    /// The part of the limits below that the resident memory allows.
    pub buffer_shares: BufferShares,
    /// The value of [`RelaySettings::memory_bytes`].
    pub memory_bytes: u64,
    cache_bytes: u64,
    buffered_bytes: usize,
    broadcast_bytes: usize,
    pub connection_count: usize,
    connections_per_address: usize,
    session_count: usize,
}

impl Limits {
    /// Applies the defaults for a relay of `weight_mbit`. Raises the process's open-file limit.
    pub fn compute(config: &LimitsConfig, weight_mbit: u32) -> Self {
        let bandwidth_mbit = config.bandwidth_mbit.map_or(weight_mbit, u32::from);
        let default_cache_bytes = RelaySettings::compute_default_cache_bytes(bandwidth_mbit);
        let resident_bytes = find_memory_cap(config).max(u64::from(MIN_MEMORY_MB) * BYTES_PER_MB);
        let share = (resident_bytes - FIXED_BYTES) / SHARE_COUNT;
        let share = match config.memory_mb {
            Some(_) => share,
            None => share.min(MIN_DEFAULT_SHARE_BYTES.max(default_cache_bytes)),
        };
        // They must hold the segments that are being served, which may take a quarter of the memory.
        let buffered_bytes =
            ((SHARE_COUNT * share + FIXED_BYTES) / 4).min(share.max(MIN_DEFAULT_SHARE_BYTES));
        Self {
            bandwidth_mbit,
            is_bandwidth_capped: config.bandwidth_mbit.is_some(),
            allowance: None,
            has_storage: config.storage,
            disk_bytes: convert_mb(config.disk_mb),
            resident_bytes,
            buffer_shares: BufferShares::FULL,
            memory_bytes: STATE_SHARE_COUNT * share,
            cache_bytes: (config.cache_mb).map_or(default_cache_bytes.min(share), convert_mb),
            buffered_bytes: buffered_bytes as usize,
            broadcast_bytes: share as usize,
            connection_count: (config.connections.get())
                .min((share / BYTES_PER_CONNECTION) as usize)
                .min(raise_connection_limit()),
            session_count: (share / BYTES_PER_SESSION) as usize,
            connections_per_address: config.connections_per_address.get(),
        }
    }

    /// Returns the capacity up to which subscriptions are admitted.
    pub fn get_live_mbit(&self) -> u32 {
        (self.allowance)
            .map_or(u32::MAX, |allowance| allowance.live_mbit)
            .min(self.bandwidth_mbit)
    }

    pub fn get_bytes_per_second(&self) -> u64 {
        u64::from(self.get_live_mbit().max(1)) * BYTES_PER_MBIT
    }

    pub fn get_cache_bytes(&self) -> u64 {
        self.cache_bytes * self.buffer_shares.other_percent / 100
    }

    pub fn is_traffic_exhausted(&self) -> bool {
        self.allowance
            .is_some_and(|allowance| allowance.is_exhausted())
    }

    /// Returns the field of the advertisement, unless the relay offers all that is certified.
    pub fn to_advertised_limits(self) -> Option<AdvertisedLimits> {
        let capacity_mbit =
            self.allowance
                .map_or(u32::MAX, |allowance| match allowance.is_exhausted() {
                    true => 1,
                    false => allowance.mean_mbit,
                });
        let has_storage = self.has_storage && !self.is_traffic_exhausted();
        (self.allowance.is_some() || !has_storage).then_some(AdvertisedLimits {
            capacity_mbit,
            has_storage,
        })
    }

    pub fn to_server_limits(self) -> ServerLimits {
        let egress_caps = [
            (self.is_bandwidth_capped).then(|| u64::from(self.bandwidth_mbit) * BYTES_PER_MBIT),
            self.allowance
                .map(|allowance| allowance.egress_bytes_per_second),
        ];
        let scale_limit = |limit: usize| limit * self.buffer_shares.other_percent as usize / 100;
        ServerLimits {
            max_connections: scale_limit(self.connection_count).max(1),
            max_connections_per_address: self.connections_per_address,
            max_sessions: scale_limit(self.session_count),
            max_buffered_bytes: scale_limit(self.buffered_bytes),
            max_broadcast_bytes: scale_limit(self.broadcast_bytes),
            max_input_bytes: scale_limit(MAX_INPUT_BYTES),
            egress_bytes_per_second: egress_caps.into_iter().flatten().min(),
        }
    }
}

pub(super) fn convert_mb(megabytes: NonZeroU32) -> u64 {
    u64::from(megabytes.get()) * BYTES_PER_MB
}

/// Raises the soft open-file limit to the hard one, and returns the connections that it allows.
pub fn raise_connection_limit() -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, "cannot raise the open-file limit");
    }
    let file_limit = getrlimit(Resource::Nofile)
        .current
        .map_or(usize::MAX, |limit| limit as usize);
    file_limit - RESERVED_FILE_COUNT.min(file_limit / 2)
}

/// Returns the configured cap on memory, or else the lowest one of the system, in bytes.
fn find_memory_cap(config: &LimitsConfig) -> u64 {
    (config.memory_mb).map_or_else(|| list_system_limits().fold(u64::MAX, u64::min), convert_mb)
}

/// Lists the machine's memory, and the caps of this process and of its control groups, in bytes.
fn list_system_limits() -> impl Iterator<Item = u64> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/"));
    let directory = Path::new("/sys/fs/cgroup").join(group.unwrap_or_default());
    let group_limits: Vec<u64> = directory
        .ancestors()
        .flat_map(|directory| std::fs::read_to_string(directory.join("memory.max")))
        .flat_map(|text| text.trim().parse())
        .collect();
    let process_limits = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    let limits = process_limits.into_iter().flatten();
    limits.chain(group_limits).chain(read_machine_bytes())
}

fn read_machine_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let line = text
        .lines()
        .find_map(|line| line.strip_prefix("MemTotal:"))?;
    let kibibytes: u64 = line.trim_end_matches("kB").trim().parse().ok()?;
    Some(kibibytes << 10)
}

/// glibc reserves 64 MiB of address space for each thread's arena, which would use up a cap on it.
pub(super) fn limit_arena_count(config: &LimitsConfig) {
    if getrlimit(Resource::As).current.is_some() || find_memory_cap(config) < MIN_MULTI_ARENA_BYTES
    {
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        #[allow(unsafe_code, reason = "mallopt has no safe wrapper")]
        // SAFETY: it takes no pointer, and affects only arenas that do not exist yet.
        unsafe {
            libc::mallopt(libc::M_ARENA_MAX, 1);
        }
    }
}

/// After it frees a large buffer, glibc keeps up to twice that much free memory in every thread's arena.
pub(super) fn limit_retained_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "mallopt has no safe wrapper")]
    for parameter in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        // SAFETY: it takes no pointer, and existing allocations stay valid.
        unsafe { libc::mallopt(parameter, 1 << 20) };
    }
}

pub(super) async fn release_freed_memory() {
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        trim_heap();
    }
}

/// glibc keeps freed pages that lie below a live allocation until it is asked to release them.
pub(super) fn trim_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "malloc_trim has no safe wrapper")]
    // SAFETY: it takes no pointer and may be called at any time from any thread.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use gust_swarm::archive::ArchiveSettings;

    use super::*;
    use crate::memory_monitor::{SAMPLE_INTERVAL, compute_shares};

    fn compute_limits(memory_mb: u32) -> Limits {
        let config = LimitsConfig {
            memory_mb: NonZeroU32::new(memory_mb),
            ..LimitsConfig::default()
        };
        Limits::compute(&config, 100_000)
    }

    fn create_archive_settings(limits: &Limits) -> ArchiveSettings {
        ArchiveSettings {
            memory_bytes: limits.memory_bytes,
            buffer_shares: limits.buffer_shares,
            ..ArchiveSettings::new(gust_log::fixtures::derive_key("relay", 0), 0)
        }
    }

    /// Returns the limit of everything that traffic can fill. What the proxy forwards is in the connections' buffers.
    fn list_buffer_limits(limits: &Limits) -> [u64; 11] {
        let (archive, server) = (create_archive_settings(limits), limits.to_server_limits());
        [
            archive.max_read_bytes(),
            archive.max_assembly_bytes(),
            // Writes, and uploads.
            archive.max_buffered_bytes(),
            archive.max_buffered_bytes() / 2,
            // The live cache, and deferred messages.
            limits.get_cache_bytes(),
            (2 * limits.get_cache_bytes()).min(16 << 20),
            server.max_buffered_bytes as u64,
            server.max_broadcast_bytes as u64,
            server.max_input_bytes as u64,
            server.max_connections as u64 * BYTES_PER_CONNECTION,
            server.max_sessions as u64 * BYTES_PER_SESSION,
        ]
    }

    /// The buffers fill in random orders, and never free anything. Reads reach their limit at once, and the
    /// others at the speed of a network of 1 Gbit/s.
    #[test]
    fn buffers_and_the_live_cache_stay_within_the_memory_limit() {
        let step_bytes = 1000 * BYTES_PER_MBIT * SAMPLE_INTERVAL.as_millis() as u64 / 1000;
        for (memory_mb, seed) in [MIN_MEMORY_MB, 256, 1000, 2000, 4000]
            .into_iter()
            .cycle()
            .zip(0..1000)
        {
            let (mut limits, mut rng) = (compute_limits(memory_mb), fastrand::Rng::with_seed(seed));
            let (mut usages, mut order) = ([0; 11], Vec::from_iter(0..11));
            rng.shuffle(&mut order);
            loop {
                let used_bytes = FIXED_BYTES + usages.iter().sum::<u64>();
                assert!(
                    used_bytes < limits.resident_bytes,
                    "{memory_mb} MB: {usages:?}"
                );
                limits.buffer_shares = compute_shares(used_bytes, limits.resident_bytes);
                let buffer_limits = list_buffer_limits(&limits);
                let Some(&index) = order
                    .iter()
                    .find(|&&index| usages[index] < buffer_limits[index])
                else {
                    break;
                };
                let growth_bytes = if index == 0 {
                    buffer_limits[0]
                } else {
                    step_bytes
                };
                usages[index] = buffer_limits[index].min(usages[index] + growth_bytes);
            }
        }
    }

    #[test]
    fn readers_get_a_quarter_of_a_small_memory_limit() {
        for memory_mb in [MIN_MEMORY_MB, 256, 1000] {
            let limits = compute_limits(memory_mb);
            let read_bytes = create_archive_settings(&limits).max_read_bytes();
            assert!(
                read_bytes.min(limits.buffered_bytes as u64)
                    >= u64::from(memory_mb) * BYTES_PER_MB / 4
            );
        }
    }
}
