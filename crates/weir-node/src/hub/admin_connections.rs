//! Recognizes the administrator's connections, which a hub admits past its limit of clients.

use bytes::Bytes;
use tokio::io::AsyncBufReadExt;
use weir_protocol::ADMIN_TOKEN_NAME;
use weir_sync::{FRAME_HEADER_BYTES, Message, parse_frame_header};

use super::HubHandle;
use super::listener::is_wire_protocol;
use crate::tls::ServerStream;

/// Returns whether the first TLS record of `stream` has the administrator's token. It consumes no input.
pub(super) async fn has_admin_token(hub: &HubHandle, stream: &mut ServerStream) -> bool {
    let find_token = if is_wire_protocol(stream) {
        find_hello_token
    } else {
        find_bearer_token
    };
    let secret = stream.fill_buf().await.ok().and_then(find_token);
    let token = secret.and_then(|secret| hub.authenticate_token(&secret).ok());
    token.is_some_and(|token| token.name == ADMIN_TOKEN_NAME)
}

fn find_hello_token(input: &[u8]) -> Option<String> {
    let (header, rest) = input.split_first_chunk::<FRAME_HEADER_BYTES>()?;
    let body = rest.get(..parse_frame_header(*header, rest.len()).ok()?)?;
    match Message::decode(&Bytes::copy_from_slice(body)) {
        Ok(Message::Hello(hello)) => hello.token,
        _ => None,
    }
}

fn find_bearer_token(input: &[u8]) -> Option<String> {
    String::from_utf8_lossy(input).lines().find_map(|line| {
        let (prefix, secret) = line.rsplit_once(' ')?;
        prefix
            .eq_ignore_ascii_case("authorization: bearer")
            .then(|| secret.to_owned())
    })
}
