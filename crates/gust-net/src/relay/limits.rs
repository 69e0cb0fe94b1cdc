//! The limits that follow from a relay's configuration and its machine.

use std::num::NonZeroU32;
use std::path::Path;
use std::time::Duration;

use gust_swarm::RelaySettings;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::config::{BYTES_PER_MB, LimitsConfig};
use crate::server::{ServerLimits, UNCHARGED_BYTES_PER_CONNECTION};

const BYTES_PER_MBIT: u64 = 125_000;
/// File descriptors that incoming connections leave for stores, dialling and the admin server.
const RESERVED_FILE_COUNT: usize = 512;
/// The live cache, the connections' buffers and their fixed state each get one share of the memory.
/// The last is for the code, the records, the stores' queues and the allocator's slack.
const SHARE_COUNT: u64 = 4;
/// Its share holds five connections for each viewer of a 10 Gbit/s relay.
const MIN_DEFAULT_BYTES: u64 = 1 << 30;
/// An idle connection takes a little less than it may hold uncharged.
const BYTES_PER_CONNECTION: u64 = 2 * UNCHARGED_BYTES_PER_CONNECTION as u64;
const RELEASE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    /// The configured cap, or else the certified weight.
    pub bandwidth_mbit: u32,
    is_bandwidth_capped: bool,
    pub disk_bytes: u64,
    pub memory_bytes: u64,
    pub cache_bytes: u64,
    buffered_bytes: usize,
    pub connection_count: usize,
    connections_per_address: usize,
}

impl Limits {
    /// Applies the defaults for a relay of `weight_mbit`. Raises the process's open-file limit.
    pub fn compute(config: &LimitsConfig, weight_mbit: u32) -> Self {
        let bandwidth_mbit = config.bandwidth_mbit.map_or(weight_mbit, u32::from);
        let default_cache_bytes = RelaySettings::compute_default_cache_bytes(bandwidth_mbit);
        let memory_bytes = config.memory_mb.map(convert_mb).unwrap_or_else(|| {
            let needed_bytes = MIN_DEFAULT_BYTES.max(SHARE_COUNT * default_cache_bytes);
            list_system_limits().fold(needed_bytes, u64::min)
        });
        let share = memory_bytes / SHARE_COUNT;
        Self {
            bandwidth_mbit,
            is_bandwidth_capped: config.bandwidth_mbit.is_some(),
            disk_bytes: convert_mb(config.disk_mb),
            memory_bytes,
            cache_bytes: (config.cache_mb).map_or(default_cache_bytes.min(share), convert_mb),
            buffered_bytes: share as usize,
            connection_count: (config.connections.get())
                .min((share / BYTES_PER_CONNECTION) as usize)
                .min(raise_connection_limit()),
            connections_per_address: config.connections_per_address.get(),
        }
    }

    pub fn get_bytes_per_second(&self) -> u64 {
        u64::from(self.bandwidth_mbit.max(1)) * BYTES_PER_MBIT
    }

    pub fn to_server_limits(self) -> ServerLimits {
        ServerLimits {
            max_connections: self.connection_count,
            max_connections_per_address: self.connections_per_address,
            max_buffered_bytes: self.buffered_bytes,
            egress_bytes_per_second: (self.is_bandwidth_capped)
                .then(|| self.get_bytes_per_second()),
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
pub(super) fn limit_arena_count() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "mallopt has no safe wrapper")]
    if getrlimit(Resource::As).current.is_some() {
        // SAFETY: it takes no pointer, and affects only arenas that do not exist yet.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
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

/// glibc keeps freed pages that lie below a live allocation until it is asked to release them.
pub(super) async fn release_freed_memory() {
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        #[allow(unsafe_code, reason = "malloc_trim has no safe wrapper")]
        // SAFETY: it takes no pointer and may be called at any time from any thread.
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
