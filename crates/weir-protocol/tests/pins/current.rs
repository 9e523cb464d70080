//! A sample of each variant that 0.6.0 adds. Append new ones.

use weir_protocol::{AdminChange, Capabilities, Hello, Message, OrderingMessage, Release, Welcome};

use crate::previous::{create_hello, create_welcome};

const RELEASE: Release = Release([0, 6, 0]);

pub(crate) fn list_messages() -> Vec<Message> {
    vec![
        Message::Hello(Hello {
            capabilities: Capabilities(3),
            release: RELEASE,
            ..create_hello()
        }),
        Message::Welcome(Welcome {
            capabilities: Capabilities(3),
            release: RELEASE,
            ..create_welcome()
        }),
    ]
}

pub(crate) fn list_ordering_messages() -> Vec<OrderingMessage> {
    Vec::new()
}

pub(crate) fn list_admin_changes() -> Vec<AdminChange> {
    vec![AdminChange::Finalize { release: RELEASE }]
}
