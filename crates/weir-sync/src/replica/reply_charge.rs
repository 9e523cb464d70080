//! Counts a reply for as long as any queue holds a part of it.

use bytes::Bytes;

use crate::SharedState;

/// A shorter reply is not counted.
const MIN_CHARGED_BYTES: usize = 16 << 10;

struct ChargedReply {
    bytes: Bytes,
    shared: SharedState,
}

impl AsRef<[u8]> for ChargedReply {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ChargedReply {
    fn drop(&mut self) {
        self.shared
            .add_unsent_reply_bytes(-(self.bytes.len() as isize));
    }
}

/// Returns `bytes`, which are part of [`SharedState::get_unsent_reply_bytes`] until their last slice is dropped.
pub(super) fn charge_reply(shared: &SharedState, bytes: Bytes) -> Bytes {
    if bytes.len() < MIN_CHARGED_BYTES {
        return bytes;
    }
    shared.add_unsent_reply_bytes(bytes.len() as isize);
    let shared = shared.clone();
    Bytes::from_owner(ChargedReply { bytes, shared })
}

#[test]
fn a_reply_counts_until_its_last_slice_is_dropped() {
    let shared = SharedState::default();
    let mut reply = charge_reply(&shared, vec![0; 100_000].into());
    let slice = reply.split_to(10);
    drop(reply);
    assert_eq!(shared.get_unsent_reply_bytes(), 100_000);
    drop(slice);
    assert_eq!(shared.get_unsent_reply_bytes(), 0);
}
