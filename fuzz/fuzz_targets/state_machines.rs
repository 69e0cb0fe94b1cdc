//! Hostile messages into running relays, viewers and a publisher.
//!
//! The input is a list of rules that edit the messages of an otherwise honest broadcast. Editing
//! fields, not bytes, keeps most executions past the decoder and in a state that expects the message.
#![no_main]

use std::collections::BTreeMap;

use gust_fuzz::network::{Delivery, MessageKind, get_message_kind, run_broadcast};
use gust_fuzz::{FIRST_SEQUENCE, FIXTURE};
use gust_log::{ControlRecord, Part, Position, RaidNotice, SessionKey, Statement, Thumbnail};
use gust_wire::*;
use serde::{Deserialize, Serialize};
use serde_json::Value;

const MAX_RULE_COUNT: usize = 8;

gust_fuzz::define_target!(create_seeds(), check_input);

/// Applies `action` to `edit_count` messages of one kind, after the first `skip_count`.
#[derive(Serialize, Deserialize)]
struct Rule {
    kind: MessageKind,
    skip_count: u8,
    edit_count: u8,
    action: Action,
}

#[derive(Clone, Serialize, Deserialize)]
enum Action {
    Drop,
    Disconnect,
    /// Also delivers the message to its sender.
    Reflect,
    /// Delivers another message after it.
    Append(Box<Message>),
    Edit(FieldEdit),
    /// Edits a session-signed record and signs it again, as a malicious streamer can.
    EditAndSign(FieldEdit),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct FieldEdit {
    field_index: u8,
    operation: u8,
    operand: i8,
}

fn check_input(mut input: &[u8]) -> bool {
    let mut rules = Vec::new();
    while rules.len() < MAX_RULE_COUNT
        && let Ok((rule, rest)) = postcard::take_from_bytes::<Rule>(input)
    {
        rules.push(rule);
        input = rest;
    }
    if rules.is_empty() {
        return false;
    }
    let is_signer_honest = !rules
        .iter()
        .any(|rule| matches!(rule.action, Action::EditAndSign(_) | Action::Append(_)));
    run_broadcast(is_signer_honest, |message, key| {
        let kind = get_message_kind(&message);
        for rule in rules
            .iter_mut()
            .filter(|rule| rule.kind == kind && rule.edit_count > 0)
        {
            if rule.skip_count == 0 {
                rule.edit_count -= 1;
                return apply_action(&rule.action, message, key);
            }
            rule.skip_count -= 1;
        }
        vec![Delivery::Forward(message)]
    });
    true
}

fn apply_action(action: &Action, message: Message, key: Option<&SessionKey>) -> Vec<Delivery> {
    match (action, key) {
        (Action::Drop, _) => Vec::new(),
        (Action::Disconnect, _) => vec![Delivery::Disconnect],
        (Action::Reflect, _) => vec![
            Delivery::Forward(message.clone()),
            Delivery::Reflect(message),
        ],
        (Action::Append(other), _) => vec![
            Delivery::Forward(message),
            Delivery::Forward(*other.clone()),
        ],
        (Action::EditAndSign(edit), Some(key)) => vec![Delivery::Forward(sign_message(
            edit_message(message, *edit),
            key,
        ))],
        (Action::Edit(edit) | Action::EditAndSign(edit), _) => {
            vec![Delivery::Forward(edit_message(message, *edit))]
        }
    }
}

/// Returns `message` unchanged if the new value does not fit the field's type.
fn edit_message(message: Message, edit: FieldEdit) -> Message {
    let mut tree = serde_json::to_value(&message).unwrap();
    let mut pointers = Vec::new();
    collect_field_pointers(&tree, String::new(), &mut pointers);
    let Some(index) = usize::from(edit.field_index).checked_rem(pointers.len()) else {
        return message;
    };
    let magnitude = edit.operand.unsigned_abs();
    match (
        tree.pointer_mut(&pointers[index]).unwrap(),
        edit.operation % 3,
    ) {
        (Value::Bool(flag), _) => *flag = !*flag,
        (Value::Number(number), 0) => *number = (u64::MAX >> (magnitude % 64)).into(),
        (Value::Number(number), 1) => {
            *number = number
                .as_u64()
                .unwrap()
                .wrapping_add_signed(edit.operand.into())
                .into()
        }
        (Value::Number(number), _) => *number = magnitude.into(),
        (Value::Array(items), 0) => items.reverse(),
        (Value::Array(items), _) => {
            *items = items
                .iter()
                .cycle()
                .take(magnitude.into())
                .cloned()
                .collect()
        }
        (Value::String(hash), _) => *hash = format!("{magnitude:064x}"),
        _ => {}
    }
    serde_json::from_value(tree).unwrap_or(message)
}

fn collect_field_pointers(value: &Value, pointer: String, pointers: &mut Vec<String>) {
    match value {
        Value::Object(fields) => {
            for (name, field) in fields {
                if !["signature", "record_version", "channel", "delegation"]
                    .contains(&name.as_str())
                {
                    collect_field_pointers(field, format!("{pointer}/{name}"), pointers);
                }
            }
        }
        Value::Array(items) => {
            for (index, item) in items.iter().enumerate().take(2) {
                collect_field_pointers(item, format!("{pointer}/{index}"), pointers);
            }
            pointers.push(pointer);
        }
        Value::Null => {}
        _ => pointers.push(pointer),
    }
}

fn sign_message(mut message: Message, key: &SessionKey) -> Message {
    match &mut message {
        Message::Live(
            LiveMessage::Part(Part { header, .. })
            | LiveMessage::Header(header)
            | LiveMessage::Show(header)
            | LiveMessage::Compare(header)
            | LiveMessage::Subscribed {
                head: Head::Known(header),
                ..
            },
        )
        | Message::Ingest(IngestMessage::Accepted {
            head: Head::Known(header),
            ..
        }) => *header = key.sign_record(header.content().clone()),
        Message::Archive(
            ArchiveMessage::Store { part, .. } | ArchiveMessage::Data { part, .. },
        ) => {
            part.header = key.sign_record(part.header.content().clone());
        }
        Message::Live(LiveMessage::Freshness { statement, .. }) => {
            *statement = key.sign_record(statement.content().clone())
        }
        _ => {}
    }
    message
}

/// Returns each action for each kind of message, with every field set to its extremes.
fn create_seeds() -> Vec<Vec<u8>> {
    let mut messages = BTreeMap::new();
    let play_counts = run_broadcast(true, |message, _| {
        messages.insert(get_message_kind(&message), message.clone());
        vec![Delivery::Forward(message)]
    });
    assert!(
        !play_counts.contains(&0),
        "a viewer of the honest broadcast played nothing: {play_counts:?}"
    );
    let mut seeds = Vec::new();
    for (kind, message) in messages {
        for action in list_seed_actions(message) {
            seeds.push(
                postcard::to_vec(&Rule {
                    kind,
                    skip_count: 0,
                    edit_count: 16,
                    action,
                })
                .unwrap(),
            );
        }
    }
    seeds
}

fn list_seed_actions(message: Message) -> Vec<Action> {
    let mut pointers = Vec::new();
    collect_field_pointers(
        &serde_json::to_value(&message).unwrap(),
        String::new(),
        &mut pointers,
    );
    let is_signed = sign_message(message.clone(), &FIXTURE.session_key) != message;
    let create_action = if is_signed {
        Action::EditAndSign
    } else {
        Action::Edit
    };
    let mut actions = vec![Action::Drop, Action::Disconnect, Action::Reflect];
    for field_index in 0..pointers.len() as u8 {
        actions.extend([0, 2].map(|operation| {
            create_action(FieldEdit {
                field_index,
                operation,
                operand: 0,
            })
        }));
    }
    if matches!(
        message,
        Message::Live(LiveMessage::Part(_) | LiveMessage::Challenge { .. })
            | Message::Archive(ArchiveMessage::Receipt(_))
    ) {
        actions.extend(
            list_fault_messages()
                .into_iter()
                .map(Box::new)
                .map(Action::Append),
        );
    }
    actions.push(Action::Append(Box::new(message)));
    actions
}

/// Returns messages that a broadcast without faults does not produce.
fn list_fault_messages() -> Vec<Message> {
    let (channel, sequence) = (FIXTURE.channel, FIRST_SEQUENCE + 1);
    let (position, last) = (
        Position::new(sequence, 0),
        Position::new(u64::MAX, u16::MAX),
    );
    let revocation = FIXTURE.sign_revocation((FIRST_SEQUENCE + 3) * 1000);
    let block = InventoryBlock {
        first_sequence: u64::MAX - 63,
        sequence_mask: u64::MAX,
        digest: 0,
        statement_digest: 0,
    };
    let query = RecordQuery::Bucket {
        index: u16::MAX,
        start: None,
        known: vec![(revocation.key(), 1)],
    };
    let (key, header) = (&FIXTURE.session_key, FIXTURE.parts[0].header.clone());
    let delegation_hash = key.delegation.hash();
    let target = FIXTURE.relays[0].0.public_key().into();
    let reference = HeaderReference::new(&header);
    let entries = [
        OfferedHeader::Reference(reference.clone()),
        OfferedHeader::Whole(header.clone()),
        OfferedHeader::Query {
            witness: 0,
            reference,
        },
    ]
    .map(|header| OfferEntry { rank: 0, header });
    vec![
        LiveMessage::Raid(key.sign_record(RaidNotice {
            channel,
            delegation_hash,
            sequence,
            target,
        }))
        .into(),
        ArchiveMessage::Statement(Statement::sign_seal(key, header.link())).into(),
        ArchiveMessage::Statement(Statement::sign_vouches(key, &[header.link()]).remove(0)).into(),
        CheckpointMessage::Offer {
            id: 1,
            entries: entries.into(),
        }
        .into(),
        CheckpointMessage::Want {
            id: 1,
            indices: vec![0, 1],
        }
        .into(),
        DirectoryMessage::GetChanges { after: 0 }.into(),
        DirectoryMessage::GetListed(vec![channel]).into(),
        DirectoryMessage::Survey {
            request_id: 0,
            channels: vec![(channel, true)],
        }
        .into(),
        DirectoryMessage::PutThumbnail(key.sign_record(Thumbnail {
            channel,
            delegation_hash,
            sequence,
            image: vec![0xff, 0xd8, 0xff].into(),
        }))
        .into(),
        DirectoryMessage::GetThumbnail(channel).into(),
        SessionMessage::Draining.into(),
        SessionMessage::Load { percent: u8::MAX }.into(),
        ControlMessage::Query { session: 0, query }.into(),
        ControlMessage::Submit(revocation.clone()).into(),
        ControlMessage::Records(vec![revocation]).into(),
        ControlMessage::Records(vec![FIXTURE.sign_revocation(u64::MAX)]).into(),
        ControlMessage::Records(vec![ControlRecord::Conflict(FIXTURE.proof.clone())]).into(),
        LiveMessage::GetParts {
            channel,
            first: position,
            last,
        }
        .into(),
        LiveMessage::GetParts {
            channel,
            first: last,
            last: position,
        }
        .into(),
        LiveMessage::Unavailable {
            channel,
            position,
            oldest: Some(last),
        }
        .into(),
        LiveMessage::Regroup {
            channel,
            relays: vec![FIXTURE.relays[0].1.clone()],
        }
        .into(),
        ArchiveMessage::Store {
            part: FIXTURE.parts[0].clone(),
            is_final: true,
        }
        .into(),
        ArchiveMessage::StoreRefused { channel, sequence }.into(),
        ArchiveMessage::Offer(Box::new(Offer {
            channel,
            blocks: vec![block],
            audit: None,
        }))
        .into(),
    ]
}
