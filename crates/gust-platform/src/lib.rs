//! The operating system calls that differ between platforms, for everything that a client links.
//!
//! The relay runs only on Linux, and makes its further calls itself.

#[cfg(feature = "fixtures")]
pub mod fixtures;
mod panic;

use std::fs::{DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use socket2::Socket;

pub use panic::{PanicError, catch_future_panic, catch_panic, is_panic_caught};

#[cfg(target_os = "linux")]
const BOOT_CLOCK_ID: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const BOOT_CLOCK_ID: ClockId = ClockId::Monotonic;

/// Reads a monotonic clock that counts a suspend of the machine.
pub fn read_boot_time() -> Duration {
    Duration::try_from(clock_gettime(BOOT_CLOCK_ID)).unwrap_or_default()
}

/// Generates a seed from which keys and nonces can be derived.
pub fn generate_seed() -> io::Result<[u8; 32]> {
    #[cfg(feature = "fixtures")]
    if let Some(seed) = fixtures::take_seed() {
        return Ok(seed);
    }
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(seed)
}

/// Generates a seed for choices that need not be secret.
pub fn generate_short_seed() -> io::Result<u64> {
    Ok(u64::from_le_bytes(generate_seed()?.as_chunks().0[0]))
}

/// Converts the Unix permission bits `mode`.
pub fn convert_mode(mode: u32) -> Permissions {
    Permissions::from_mode(mode)
}

/// Returns the bytes that this user can still write to the file system of `path`.
pub fn measure_free_space(path: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(path)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Makes the content of the existing file or directory at `path` durable.
pub fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Creates the directory at `path` and its missing ancestors durably, with permissions `mode`.
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    create_directory_with(path, mode, sync_path)
}

/// Like [`create_directory`], but calls `sync_parent` for each directory that gained an entry.
pub fn create_directory_with(
    path: &Path,
    mode: u32,
    mut sync_parent: impl FnMut(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path
        .ancestors()
        .take_while(|ancestor| !ancestor.exists())
        .count();
    DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    for parent in path.ancestors().skip(1).take(missing_count) {
        match sync_parent(parent) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            result => result?,
        }
    }
    Ok(())
}

/// Sets the TCP options for low latency that this platform has.
#[cfg(target_os = "linux")]
pub fn tune_socket(socket: &Socket) -> io::Result<()> {
    /// Unsent bytes that the kernel accepts: one maximum-size part fits in a single write. The
    /// rest waits in the send queue, where a control message can overtake it.
    const UNSENT_LOW_WATERMARK: u32 = 80 * 1024;
    /// A peer that acknowledges or reads nothing for this long is disconnected.
    const USER_TIMEOUT: Duration = Duration::from_secs(60);

    socket.set_tcp_notsent_lowat(UNSENT_LOW_WATERMARK)?;
    socket.set_tcp_user_timeout(Some(USER_TIMEOUT))?;
    // BBR does not restart slow start between parts. Without it, the system default applies and
    // `gust relay doctor` reports that.
    let _ = socket.set_tcp_congestion(b"bbr");
    delay_acknowledgements(socket)
}

/// Sets the TCP options for low latency that this platform has.
#[cfg(not(target_os = "linux"))]
pub fn tune_socket(_socket: &Socket) -> io::Result<()> {
    Ok(())
}

/// Lets the handshake's acknowledgements ride on its data: 8 packets per join, not 11.
#[cfg(target_os = "linux")]
pub fn delay_acknowledgements(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_quickack(false)
}

/// Does nothing: only Linux has this option.
#[cfg(not(target_os = "linux"))]
pub fn delay_acknowledgements(_socket: &Socket) -> io::Result<()> {
    Ok(())
}

/// Returns whether an unprivileged process may use BBR congestion control. Trying it would not tell
/// root, for whom the kernel loads the module on demand.
pub fn is_bbr_permitted() -> bool {
    std::fs::read_to_string("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
        .is_ok_and(|names| names.split_whitespace().any(|name| name == "bbr"))
}
