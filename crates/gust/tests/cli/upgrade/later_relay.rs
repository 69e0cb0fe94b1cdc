//! A relay of a later version: it has one more message type, one more field in every message, and
//! one more kind of record. It runs as a process of this test binary.

use std::borrow::{Borrow, BorrowMut};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Stdio};

use gust_log::{AttributeValue, ChannelAttribute, ControlRecord};
use gust_relay::{RelayConfig, RelayEnvironment, RunningRelay};
use gust_swarm::Relay;
use gust_wire::{Command, FRAME_PREFIX_LENGTH, Input, Instant, Message, Node, Now, encode_frame};
use serde::{Deserialize, Serialize};

use crate::harness::{TIMEOUT, wait_until};

const CONFIG_VARIABLE: &str = "GUST_TEST_LATER_RELAY_CONFIG";
/// Message 200 of the live protocol, with its fields.
const ADDED_MESSAGE: &[u8] = b"\x02\xc8\x05hello";
/// `Some(7)`.
const ADDED_FIELD: &[u8] = &[1, 7];

/// The added kind of record.
#[derive(Serialize, Deserialize)]
pub struct Note(pub String);

impl AttributeValue for Note {
    type Record = ChannelAttribute;
    const KIND: u8 = 15;
}

/// A running process, killed on drop.
pub struct LaterRelay {
    child: Child,
    notes_path: PathBuf,
}

impl LaterRelay {
    pub fn spawn(config_path: &str) -> Self {
        let child = std::process::Command::new(std::env::current_exe().unwrap())
            .args([
                "--exact",
                "upgrade::later_relay::serve_relay",
                "--ignored",
                "--nocapture",
            ])
            .env(CONFIG_VARIABLE, config_path)
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        Self {
            child,
            notes_path: get_notes_path(config_path),
        }
    }

    pub fn wait_for_note(&self, expected: &str) {
        wait_until("the note arrives", TIMEOUT, || {
            std::fs::read_to_string(&self.notes_path).is_ok_and(|text| text == expected)
        });
    }
}

impl Drop for LaterRelay {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn get_notes_path(config_path: &str) -> PathBuf {
    PathBuf::from(config_path).with_file_name("notes.txt")
}

/// Sends everything as a broadcast, since only those pass through the replaceable encoder.
struct BroadcastingRelay(Relay);

impl Node for BroadcastingRelay {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.0.handle_input(now, input);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.0.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.0.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        Some(match self.0.poll_command()? {
            Command::Send {
                connection,
                message,
                priority,
            } => Command::Broadcast {
                connections: [connection].into(),
                message,
                priority,
            },
            command => command,
        })
    }
}

impl Borrow<Relay> for BroadcastingRelay {
    fn borrow(&self) -> &Relay {
        &self.0
    }
}

impl BorrowMut<Relay> for BroadcastingRelay {
    fn borrow_mut(&mut self) -> &mut Relay {
        &mut self.0
    }
}

/// Encodes the added message, and then `message` with the added field.
fn encode_later_frames(message: &Message) -> Vec<u8> {
    let body = [&encode_frame(message)[FRAME_PREFIX_LENGTH..], ADDED_FIELD].concat();
    [ADDED_MESSAGE, &body]
        .map(|body| [&(body.len() as u32).to_le_bytes(), body].concat())
        .concat()
}

/// The entry point of a [`LaterRelay`].
#[tokio::test]
#[ignore = "the tests of the parent module start it as a process"]
async fn serve_relay() {
    let Ok(config_path) = std::env::var(CONFIG_VARIABLE) else {
        return;
    };
    let config = RelayConfig::load(config_path.as_ref()).unwrap();
    let mut environment = RelayEnvironment::open(&config).unwrap();
    environment.server_options.broadcast_encoder = |message| Some(encode_later_frames(message));
    let mut notes = std::fs::File::create(get_notes_path(&config_path)).unwrap();
    environment.record_observer = Box::new(move |record| {
        if let ControlRecord::ChannelAttribute(attribute) = record
            && let Some(Note(text)) = attribute.decode_value()
        {
            notes.write_all(text.as_bytes()).unwrap();
        }
    });
    let mut relay = RunningRelay::start_with(&config, environment, BroadcastingRelay).unwrap();
    relay.wait_for_exit().await.unwrap();
}
