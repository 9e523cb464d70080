//! Pins the bytes of every message, admin record and branch record (I18).
//!
//! The encoder of 0.5.0 wrote the files `0.5.0-*.txt`, which never change. A new variant gets a sample in
//! `release_0_7.rs`, and its line in the file of this release.

mod check;
mod controls;
mod current;
mod previous;
mod release_0_7;

use bytes::Bytes;
use weir_protocol::{
    AdminChange, AdminKey, Capabilities, EncodedMessage, FRAME_HEADER_BYTES, Message,
    OrderingMessage,
};

use self::check::{Codec, Tags};

const MESSAGES: Codec<Message> = Codec {
    encode: |message| message.encode()[FRAME_HEADER_BYTES..].to_vec(),
    decode: |bytes| Message::decode(&Bytes::copy_from_slice(bytes)).map_err(|error| error.message),
};

const ORDERING_MESSAGES: Codec<OrderingMessage> = Codec {
    encode: |message| message.encode().to_vec(),
    decode: |bytes| {
        OrderingMessage::decode(&Bytes::copy_from_slice(bytes)).map_err(|error| error.to_string())
    },
};

const ADMIN_RECORDS: Codec<AdminChange> = Codec {
    encode: |change| create_key().sign_change(change).unwrap().payload.to_vec(),
    decode: |bytes| {
        AdminChange::verify(bytes, &create_key().get_public_key())
            .map_err(|error| error.to_string())
    },
};

fn create_key() -> AdminKey {
    AdminKey::from_seed(&[1; 32])
}

#[test]
fn everything_that_0_5_0_encodes_keeps_its_bytes() {
    MESSAGES.assert_pinned(
        &previous::list_messages(),
        include_str!("0.5.0-messages.txt"),
    );
    ORDERING_MESSAGES.assert_pinned(
        &previous::list_ordering_messages(),
        include_str!("0.5.0-ordering.txt"),
    );
    ADMIN_RECORDS.assert_pinned(
        &previous::list_admin_changes(),
        include_str!("0.5.0-admin.txt"),
    );
}

#[test]
fn everything_that_0_6_0_adds_keeps_its_bytes() {
    MESSAGES.assert_pinned(
        &current::list_messages(),
        include_str!("0.6.0-messages.txt"),
    );
    ORDERING_MESSAGES.assert_pinned(
        &current::list_ordering_messages(),
        include_str!("0.6.0-ordering.txt"),
    );
    ADMIN_RECORDS.assert_pinned(
        &current::list_admin_changes(),
        include_str!("0.6.0-admin.txt"),
    );
}

#[test]
fn everything_that_0_7_0_adds_keeps_its_bytes_and_requires_its_capability() {
    let messages = release_0_7::list_messages();
    MESSAGES.assert_pinned(&messages, include_str!("0.7.0-messages.txt"));
    for message in messages {
        let capabilities = message.get_required_capabilities();
        assert!(
            capabilities.contains(Capabilities::RELEASE_0_7),
            "{message:?}"
        );
    }
    let messages = release_0_7::list_ordering_messages();
    ORDERING_MESSAGES.assert_pinned(&messages, include_str!("0.7.0-ordering.txt"));
    for message in messages {
        let capabilities = EncodedMessage::from(&message).required_capabilities;
        assert!(
            capabilities.contains(Capabilities::RELEASE_0_7),
            "{message:?}"
        );
    }
}

#[test]
fn every_tag_has_a_pin() {
    let changes = [
        previous::list_admin_changes(),
        current::list_admin_changes(),
    ]
    .concat();
    // A signature hides the tags of a record from the search, so each change is also sent unsigned.
    let unsigned_changes = changes
        .into_iter()
        .map(|change| Message::HubChanges(vec![change]));
    let messages = [
        previous::list_messages(),
        current::list_messages(),
        release_0_7::list_messages(),
        unsigned_changes.collect(),
    ];
    let mut tags = Tags::default();
    MESSAGES.collect_tags(&messages.concat(), &mut tags);
    let ordering_messages = [
        previous::list_ordering_messages(),
        current::list_ordering_messages(),
        release_0_7::list_ordering_messages(),
    ];
    ORDERING_MESSAGES.collect_tags(&ordering_messages.concat(), &mut tags);
    tags.assert_pinned_in(&Vec::from_iter(tags.0.keys().map(String::as_str)));
    tags.assert_pinned_in(&[
        "message tag",
        "ordering message",
        "branch message",
        "branch request",
        "branch response",
        "branch state",
        "refusal reason",
        "error code",
        "admin record tag",
    ]);
}

#[test]
fn only_what_0_6_0_adds_requires_its_capability() {
    for (is_new, messages, ordering_messages, changes) in [
        (
            false,
            previous::list_messages(),
            previous::list_ordering_messages(),
            previous::list_admin_changes(),
        ),
        (
            true,
            current::list_messages(),
            current::list_ordering_messages(),
            current::list_admin_changes(),
        ),
    ] {
        let assert_gate = |capabilities: Capabilities, sample: &dyn std::fmt::Debug| {
            assert_eq!(
                capabilities.contains(Capabilities::RELEASE_0_6),
                is_new,
                "{sample:?}"
            );
        };
        // A handshake precedes the exchange of capabilities, and its decoders skip what they do not know.
        for message in messages
            .iter()
            .filter(|message| !matches!(message, Message::Hello(_) | Message::Welcome(_)))
        {
            assert_gate(message.get_required_capabilities(), message);
        }
        for message in &ordering_messages {
            assert_gate(EncodedMessage::from(message).required_capabilities, message);
        }
        for change in &changes {
            assert_gate(change.get_required_capabilities(), change);
        }
    }
}
