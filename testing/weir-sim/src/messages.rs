//! Classifies and describes the messages that nodes exchange.

use weir_consensus::{MessageKind, get_message_kind};
use weir_protocol::OrderingMessage;
use weir_sync::Message;

pub(crate) fn find_consensus_kind(message: &Message) -> Option<MessageKind> {
    let Message::Ordering(body) = message else {
        return None;
    };
    let Ok(OrderingMessage::Consensus(payload)) = OrderingMessage::decode(body) else {
        return None;
    };
    get_message_kind(&payload).ok()
}

/// Describes `message` for a trace, with summaries in place of its encoded parts.
pub(crate) fn format_message(message: &Message) -> String {
    if let Message::Ordering(body) = message {
        return match find_consensus_kind(message) {
            Some(kind) => format!("Consensus({kind:?}, {} bytes)", body.len()),
            None => format!("Ordering({:?})", OrderingMessage::decode(body)),
        };
    }
    let text = format!("{message:?}");
    let Some(bytes) = message.get_records() else {
        return text;
    };
    let records = weir_format::parse_records(bytes.clone()).unwrap_or_default();
    let summary: Vec<_> = records
        .iter()
        .map(|record| (record.kind, record.id, record.base()))
        .collect();
    text.replace(&format!("{bytes:?}"), &format!("{summary:?}"))
}
