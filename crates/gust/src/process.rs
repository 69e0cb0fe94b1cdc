//! Child processes that never outlive this one.

use std::ffi::OsStr;
use std::process::Stdio;

use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::process::Command;

/// The running program, even after an upgrade has replaced its file.
pub const OWN_PROGRAM: &str = "/proc/self/exe";

/// Creates a command whose process is killed on drop and when this process dies. It runs in its
/// own process group, so Ctrl-C reaches only this process, which stops its children in order.
#[allow(
    unsafe_code,
    reason = "the parent-death signal can be set only between fork and exec"
)]
pub fn create_child_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    command
        .stdin(Stdio::null())
        .process_group(0)
        .kill_on_drop(true);
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command
}
