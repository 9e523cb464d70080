//! Pins the bytes of every consensus message and command (I18). The encoder of 0.5.0 wrote `0.5.0.txt`, which never
//! changes. A new variant gets a list of samples and a file of its own, and is sent only once the cluster is finalized.

#[path = "../../../weir-protocol/tests/pins/check.rs"]
mod check;
mod samples;

use self::check::{Codec, Tags};
use crate::message::Message;

const MESSAGES: Codec<Message> = Codec {
    encode: |message| message.encode(),
    decode: |bytes| Message::decode(bytes).map_err(|error| error.to_string()),
};

#[test]
fn everything_that_0_5_0_encodes_keeps_its_bytes() {
    MESSAGES.assert_pinned(&samples::list_messages(), include_str!("0.5.0.txt"));
}

#[test]
fn everything_that_0_6_0_adds_keeps_its_bytes() {
    MESSAGES.assert_pinned(
        &samples::list_messages_of_0_6_0(),
        include_str!("0.6.0.txt"),
    );
}

#[test]
fn every_tag_has_a_pin() {
    let mut tags = Tags::default();
    MESSAGES.collect_tags(&samples::list_messages(), &mut tags);
    MESSAGES.collect_tags(&samples::list_messages_of_0_6_0(), &mut tags);
    tags.assert_pinned_in(&[
        "consensus message",
        "probe purpose",
        "Raft message type",
        "command",
    ]);
}
