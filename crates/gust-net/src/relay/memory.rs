//! Divides a relay's memory budget, and returns freed memory to the operating system.

use std::path::Path;
use std::time::Duration;

use gust_swarm::RelaySettings;
use rustix::process::{Resource, getrlimit};

use super::config::{BYTES_PER_MB, LimitsConfig};
use crate::server::UNCHARGED_BYTES_PER_CONNECTION;

/// The live cache, the connections' buffers and their fixed state get one share each. The last is
/// for the code, the records, the stores' queues and the allocator's slack.
const SHARE_COUNT: u64 = 4;
/// Its share holds five connections for each viewer of a 10 Gbit/s relay.
const MIN_DEFAULT_BYTES: u64 = 1 << 30;
/// An idle connection takes a little less than it may hold uncharged.
const BYTES_PER_CONNECTION: u64 = 2 * UNCHARGED_BYTES_PER_CONNECTION as u64;
const RELEASE_INTERVAL: Duration = Duration::from_secs(10);

/// The limits that follow from one memory budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct MemoryLimits {
    pub cache_bytes: u64,
    pub buffered_bytes: usize,
    pub connection_count: usize,
}

impl MemoryLimits {
    /// Divides `limits.memory_mb`, or else what a relay of `bandwidth_mbit` needs and may use.
    pub fn compute(limits: &LimitsConfig, bandwidth_mbit: u32) -> Self {
        let convert_mb =
            |megabytes: std::num::NonZeroU32| u64::from(megabytes.get()) * BYTES_PER_MB;
        let default_cache_bytes = RelaySettings::compute_default_cache_bytes(bandwidth_mbit);
        let total_bytes = limits.memory_mb.map(convert_mb).unwrap_or_else(|| {
            let needed_bytes = MIN_DEFAULT_BYTES.max(SHARE_COUNT * default_cache_bytes);
            list_system_limits().fold(needed_bytes, u64::min)
        });
        let share = total_bytes / SHARE_COUNT;
        Self {
            cache_bytes: (limits.cache_mb).map_or(default_cache_bytes.min(share), convert_mb),
            buffered_bytes: share as usize,
            connection_count: (share / BYTES_PER_CONNECTION) as usize,
        }
    }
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
