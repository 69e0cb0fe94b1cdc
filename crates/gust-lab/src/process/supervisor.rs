//! A relay host: starts the relay process, applies crashes and pauses, and forwards its messages.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::Context;
use gust_check::{CrashMode, FaultKind, Record, RelayIndex, Time};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::clock::HarnessClock;
use super::disk;
use super::protocol::{
    Assignment, CoordinatorLink, CoordinatorMessage, HostMessage, HostRole, Receiver, Sender,
    get_fault,
};
use crate::actors::Output;
use crate::director::{Action, EventIndex};

const LOG_FILE_NAME: &str = "relay.log";
/// Holds the start time of the run that the directory's data belongs to.
const RUN_FILE_NAME: &str = "gust-lab-run";

pub async fn supervise_relay(
    coordinator: String,
    index: RelayIndex,
    directory: PathBuf,
) -> anyhow::Result<()> {
    let (mut link, mut assignment) =
        CoordinatorLink::join_run(&coordinator, HostRole::Relay(index)).await?;
    prepare_directory(&directory, assignment.start_unix_time)
        .with_context(|| format!("cannot use the relay directory {directory:?}"))?;
    let (start_time, end_time) = assignment.build_plan().map(|plan| {
        (
            plan.relays[index as usize].start_time,
            plan.get_shutdown_time(),
        )
    })?;
    let clock = HarnessClock::new(assignment.start_unix_time);
    let past_actions = std::mem::take(&mut assignment.past_actions);
    let mut supervisor = Supervisor {
        index,
        directory,
        assignment,
        process: None,
        is_due: false,
        crashes: BTreeSet::new(),
        pauses: BTreeSet::new(),
        power_loss: None,
    };
    past_actions
        .into_iter()
        .for_each(|action| supervisor.record_action(action));
    while clock.read_time() < end_time {
        tokio::select! {
            action = link.receive_action() => supervisor.handle_action(action?).await?,
            message = supervisor.receive_message() => link.sender.send_message(match message {
                Ok(message) => message,
                Err(_) => HostMessage::Output(Output::Record(clock.read_time(), supervisor.describe_exit().await?)),
            }),
            () = clock.sleep_until(if start_time == 0 { Time::MIN } else { start_time }), if !supervisor.is_due => {
                supervisor.is_due = true;
                supervisor.start_process()?;
            }
            () = clock.sleep_until(end_time) => {}
        }
    }
    supervisor.kill_process().await?;
    link.finish_run().await;
    Ok(())
}

/// Keeps the data of this run, as after a restart of the host, and deletes that of an earlier one.
fn prepare_directory(directory: &Path, start_unix_time: Time) -> anyhow::Result<()> {
    fs::create_dir_all(directory)?;
    let (path, run) = (directory.join(RUN_FILE_NAME), start_unix_time.to_string());
    match fs::read_to_string(&path) {
        Ok(stored_run) if stored_run == run => return Ok(()),
        Ok(_) => disk::destroy_disk(directory)?,
        Err(_) => anyhow::ensure!(
            directory.read_dir()?.next().is_none(),
            "it is not empty, and no lab run created it"
        ),
    }
    fs::write(&path, run)?;
    File::open(path)?.sync_all()?;
    File::create(directory.join(LOG_FILE_NAME))?;
    Ok(File::open(directory)?.sync_all()?)
}

struct Supervisor {
    index: RelayIndex,
    directory: PathBuf,
    assignment: Assignment,
    process: Option<RelayProcess>,
    /// The relay's `start_s` has come.
    is_due: bool,
    /// The crashes and pauses in force. They may overlap.
    crashes: BTreeSet<EventIndex>,
    pauses: BTreeSet<EventIndex>,
    /// The most destructive crash since the emulated machine lost power. The process stays stopped
    /// until the power returns, because the kernel would close the connections of a killed one.
    power_loss: Option<CrashMode>,
}

struct RelayProcess {
    child: Child,
    sender: Sender<CoordinatorMessage>,
    receiver: Receiver<HostMessage>,
}

impl Supervisor {
    fn record_action(&mut self, action: Action) {
        if let Some((event, fault, is_starting)) = self.get_own_fault(&action) {
            let events = if matches!(fault, FaultKind::Pause { .. } | FaultKind::Sleep { .. }) {
                &mut self.pauses
            } else {
                &mut self.crashes
            };
            if is_starting {
                events.insert(event);
            } else {
                events.remove(&event);
            }
        }
        self.assignment.past_actions.push(action);
    }

    /// Returns the fault of `action` if it crashes or pauses this relay.
    fn get_own_fault<'a>(&self, action: &'a Action) -> Option<(EventIndex, &'a FaultKind, bool)> {
        get_fault(action).filter(|(_, fault, _)| match fault {
            FaultKind::Crash { targets, .. } | FaultKind::Pause { targets } => {
                targets.relays.contains(&self.index)
            }
            FaultKind::Sleep { relays } => relays.contains(&self.index),
            _ => false,
        })
    }

    async fn handle_action(&mut self, (time, action): (Time, Action)) -> anyhow::Result<()> {
        self.record_action(action.clone());
        if let Some(process) = &self.process {
            process
                .sender
                .send_message(CoordinatorMessage::Action(time, action.clone()));
        }
        match self.get_own_fault(&action) {
            Some((_, &FaultKind::Crash { mode, .. }, true)) => self.crash_process(mode).await,
            Some((_, FaultKind::Crash { .. }, false)) => {
                self.restore_power().await?;
                self.start_process()
            }
            Some(_) => self.apply_pauses(),
            None => Ok(()),
        }
    }

    fn start_process(&mut self) -> anyhow::Result<()> {
        if self.process.is_some() || !self.is_due || !self.crashes.is_empty() {
            return Ok(());
        }
        let mut child = Command::new(super::locate_executable())
            .arg0("gust-lab")
            .args(["relay-process", &self.index.to_string()])
            .arg(std::path::absolute(&self.directory)?)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(
                File::options()
                    .append(true)
                    .create(true)
                    .open(self.directory.join(LOG_FILE_NAME))?,
            )
            // Key derivation would otherwise leave an idle thread per core in every relay.
            .env("RAYON_NUM_THREADS", "1")
            .kill_on_drop(true)
            .spawn()
            .context("cannot start a relay process")?;
        let sender = Sender::spawn(child.stdin.take().expect("stdin is piped"));
        let receiver = Receiver::new(child.stdout.take().expect("stdout is piped"));
        sender.send_message(CoordinatorMessage::Start(Box::new(self.assignment.clone())));
        self.process = Some(RelayProcess {
            child,
            sender,
            receiver,
        });
        self.apply_pauses()
    }

    fn apply_pauses(&self) -> anyhow::Result<()> {
        if let Some(pid) = self
            .process
            .as_ref()
            .and_then(|process| Pid::from_raw(process.child.id()? as i32))
        {
            kill_process(
                pid,
                if self.pauses.is_empty() && self.power_loss.is_none() {
                    Signal::CONT
                } else {
                    Signal::STOP
                },
            )?;
        }
        Ok(())
    }

    async fn crash_process(&mut self, mode: CrashMode) -> anyhow::Result<()> {
        match (mode, self.power_loss) {
            (CrashMode::Kill, None) => self.kill_process().await?,
            (CrashMode::Destroy, _) | (CrashMode::PowerLoss, None) => self.power_loss = Some(mode),
            _ => {}
        }
        self.apply_pauses()
    }

    /// Once no crash is in force, kills the stopped process and applies the damage to its disk.
    async fn restore_power(&mut self) -> anyhow::Result<()> {
        let Some(mode) = self.power_loss.take_if(|_| self.crashes.is_empty()) else {
            return Ok(());
        };
        self.kill_process().await?;
        let directory = self.directory.clone();
        let damage_disk = move || match mode {
            CrashMode::Kill => Ok(()),
            CrashMode::PowerLoss => disk::discard_unsynced_writes(&directory),
            CrashMode::Destroy => disk::destroy_disk(&directory),
        };
        tokio::task::spawn_blocking(damage_disk)
            .await?
            .with_context(|| format!("cannot apply {mode:?} to relay {}", self.index))
    }

    async fn kill_process(&mut self) -> std::io::Result<()> {
        match self.process.take() {
            Some(mut process) => process.child.kill().await,
            None => Ok(()),
        }
    }

    /// Cancel-safe. It never completes while no process is running.
    async fn receive_message(&mut self) -> anyhow::Result<HostMessage> {
        match &mut self.process {
            Some(process) => process.receiver.receive_message().await,
            None => std::future::pending().await,
        }
    }

    async fn describe_exit(&mut self) -> anyhow::Result<Record> {
        let RelayProcess { mut child, .. } =
            self.process.take().context("no relay process is running")?;
        let reason = format!(
            "{}; see {:?}",
            child.wait().await?,
            self.directory.join(LOG_FILE_NAME)
        );
        Ok(Record::UnexpectedExit {
            process: HostRole::Relay(self.index).to_string(),
            reason,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustix::process::{WaitOptions, waitpid};

    use super::*;
    use crate::process::hosts::Layout;

    /// Supervises `cat`, which echoes what it is sent, in place of a relay.
    fn create_supervisor(directory: &Path) -> (Supervisor, Pid) {
        let mut child = Command::new("cat")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let pid = Pid::from_raw(child.id().unwrap() as i32).unwrap();
        let supervisor = Supervisor {
            index: 0,
            directory: directory.into(),
            assignment: Assignment {
                scenario: String::new(),
                layout: Layout {
                    relay_addresses: Vec::new(),
                    load_sites: Vec::new(),
                    emulates_links: false,
                    clock_uncertainty: 0,
                },
                start_unix_time: 0,
                past_actions: Vec::new(),
            },
            process: Some(RelayProcess {
                sender: Sender::spawn(child.stdin.take().unwrap()),
                receiver: Receiver::new(child.stdout.take().unwrap()),
                child,
            }),
            is_due: true,
            crashes: [0].into(),
            pauses: BTreeSet::new(),
            power_loss: None,
        };
        (supervisor, pid)
    }

    #[tokio::test]
    async fn process_without_power_neither_answers_nor_closes_its_streams() {
        let directory = tempfile::tempdir().unwrap();
        let data_directory = directory.path().join(disk::DATA_DIRECTORY_NAME);
        fs::create_dir(&data_directory).unwrap();
        let (mut supervisor, pid) = create_supervisor(directory.path());
        for mode in [CrashMode::Destroy, CrashMode::Kill, CrashMode::PowerLoss] {
            supervisor.crash_process(mode).await.unwrap();
            supervisor.restore_power().await.unwrap();
        }
        let (_, status) = waitpid(Some(pid), WaitOptions::UNTRACED).unwrap().unwrap();
        assert!(status.stopped());
        let sender = &supervisor.process.as_ref().unwrap().sender;
        sender.send_message(CoordinatorMessage::Refusal("echo".into()));
        let answer = tokio::time::timeout(Duration::from_millis(200), supervisor.receive_message());
        assert!(answer.await.is_err());

        supervisor.crashes.clear();
        supervisor.restore_power().await.unwrap();
        assert!(supervisor.process.is_none() && !data_directory.exists());
    }
}
