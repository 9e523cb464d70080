//! A minimal client of the wire protocol, without a store. Administration commands and load generators use it.
//!
//! Nothing here has a timeout: the caller bounds each wait.

use std::io;

use bytes::Bytes;
use tokio::io::{ReadHalf, WriteHalf};
use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::limits::MAX_FRAME_BYTES;
use weir_format::{Id, Lane, Record, Reference, VersionVector, encode_records};
use weir_protocol::{BranchMessage, BranchRequest, BranchResponse, Capabilities, SyncError};
use weir_sync::{Hello, HubAddress, Message, NodeState};

use crate::config::ClientConfig;
use crate::error::{IoContext, NodeError};
use crate::frames::{FrameError, FrameReader, write_parts};
use crate::tls::{ClientStream, WIRE_PROTOCOL, build_client_config, connect_to_hub};

/// A connection to one hub. The two halves may move to different tasks. The hub closes a connection that
/// has sent nothing for 30 seconds.
pub struct WireClient {
    /// The sending half.
    pub sender: WireSender,
    /// The receiving half.
    pub receiver: WireReceiver,
    /// Those of the hub, once it has answered a hello.
    capabilities: Capabilities,
}

/// The sending half of a [`WireClient`].
pub struct WireSender(WriteHalf<ClientStream>);

/// The receiving half of a [`WireClient`].
pub struct WireReceiver(FrameReader<ReadHalf<ClientStream>>);

impl WireClient {
    /// Connects to `hub` and authenticates as `client_name` with the token of `config`. Returns the client
    /// and the hub's state.
    pub async fn connect(
        config: &ClientConfig,
        hub: &HubAddress,
        client_name: &str,
        lane: Lane,
    ) -> Result<(Self, NodeState), NodeError> {
        let mut client = Self::connect_without_hello(config, hub).await?;
        let hello = Hello::new(&config.repository, client_name, lane, Some(&config.token));
        client.sender.send(&Message::Hello(hello)).await?;
        loop {
            if let Message::Welcome(welcome) = client.receiver.receive().await? {
                client.capabilities = welcome.capabilities;
                return Ok((client, welcome.state));
            }
        }
    }

    /// Completes the TLS handshake with `hub`, and sends nothing.
    pub async fn connect_without_hello(
        config: &ClientConfig,
        hub: &HubAddress,
    ) -> Result<Self, NodeError> {
        let tls_config = build_client_config(&config.ca_certificate, WIRE_PROTOCOL, None)?;
        let stream = connect_to_hub(tls_config, hub)
            .await
            .with_operation(|| format!("connect to hub {} at {}", hub.name, hub.address))?;
        Ok(Self::from_stream(stream))
    }

    /// Wraps an established connection.
    pub fn from_stream(stream: ClientStream) -> Self {
        let (read_half, write_half) = tokio::io::split(stream);
        Self {
            sender: WireSender(write_half),
            receiver: WireReceiver(FrameReader::new(read_half)),
            capabilities: Capabilities::SUPPORTED,
        }
    }

    /// Sends `request` to the leader through this hub, and returns the answer. Discards all other messages.
    pub async fn ask_leader(
        &mut self,
        mut request: BranchRequest,
    ) -> Result<BranchResponse, NodeError> {
        if !(self.capabilities).contains(request.get_required_capabilities()) {
            return Err(SyncError::not_finalized("this request").into());
        }
        loop {
            match self.send_branch_request(request.clone()).await? {
                BranchResponse::Fence(fence) => request.set_fence(fence),
                response => return Ok(response),
            }
        }
    }

    async fn send_branch_request(
        &mut self,
        request: BranchRequest,
    ) -> Result<BranchResponse, NodeError> {
        let sent_id = u64::from(rand::random::<u32>());
        self.sender
            .send(&Message::Branch(BranchMessage::Request {
                request_id: sent_id,
                request,
            }))
            .await?;
        loop {
            match self.receiver.receive().await? {
                Message::Branch(BranchMessage::Response {
                    request_id,
                    response,
                }) if request_id == sent_id => return Ok(response),
                Message::Branch(BranchMessage::Rejected { request_id, error })
                    if request_id == sent_id =>
                {
                    return Err(error.into());
                }
                _ => {}
            }
        }
    }

    /// Returns the vector of all that the hub has staged. Discards all other messages.
    pub async fn fetch_vector(&mut self) -> Result<VersionVector, NodeError> {
        self.sender.send(&Message::Pull { request_id: 0 }).await?;
        loop {
            if let Message::Position { vector, .. } = self.receiver.receive().await? {
                return Ok(vector);
            }
        }
    }

    /// Whether the hub answers a fetch of `reference` with the artifact. Discards all other messages.
    pub async fn has_artifact(&mut self, reference: Reference) -> Result<bool, NodeError> {
        let fetch = Message::Fetch {
            request_id: 0,
            references: vec![reference],
        };
        self.sender.send(&fetch).await?;
        loop {
            if let Message::Artifacts { records, .. } = self.receiver.receive().await? {
                return Ok(!records.is_empty());
            }
        }
    }

    /// Returns those of the manifests `ids` that the hub does not show. Discards all other messages.
    pub async fn find_absent_manifests(&mut self, ids: &[Id]) -> Result<Vec<Id>, NodeError> {
        let mut absent_ids = Vec::new();
        for page in ids.chunks(MAX_FETCH_REFERENCE_COUNT) {
            let request = Message::FindAbsent {
                request_id: 0,
                references: page.iter().copied().map(Reference::manifest).collect(),
            };
            self.sender.send(&request).await?;
            loop {
                if let Message::Absent { references, .. } = self.receiver.receive().await? {
                    absent_ids.extend(references.iter().map(|reference| reference.id));
                    break;
                }
            }
        }
        Ok(absent_ids)
    }

    /// Pushes `records`, and returns the two hubs that acknowledged them. Discards all other messages.
    pub async fn push(
        &mut self,
        records: &[Record],
        require_visible: bool,
    ) -> Result<[String; 2], NodeError> {
        let push_id = u64::from(rand::random::<u32>());
        let records = encode_records(records);
        self.sender
            .send(&Message::Push {
                request_id: push_id,
                require_visible,
                records,
            })
            .await?;
        loop {
            match self.receiver.receive().await? {
                Message::Acknowledged { request_id, hubs } if request_id == push_id => {
                    return Ok(hubs);
                }
                Message::Rejected { request_id, error } if request_id == push_id => {
                    return Err(error.into());
                }
                _ => {}
            }
        }
    }
}

impl WireSender {
    /// Sends one message.
    pub async fn send(&mut self, message: &Message) -> Result<(), NodeError> {
        self.send_frames(&[message.encode()]).await
    }

    /// Sends encoded frames in one write.
    pub async fn send_frames(&mut self, frames: &[Bytes]) -> Result<(), NodeError> {
        write_parts(&mut self.0, frames, || ())
            .await
            .with_operation(|| "send to the hub".into())
    }
}

impl WireReceiver {
    /// Returns the next message; [`Message::Refused`] becomes [`NodeError::Refused`]. It is cancel-safe.
    pub async fn receive(&mut self) -> Result<Message, NodeError> {
        let describe = |source: io::Error| NodeError::Io {
            operation: "receive from the hub".into(),
            source,
        };
        let body_length =
            self.0
                .read_header(MAX_FRAME_BYTES)
                .await
                .map_err(|error| match error {
                    FrameError::Io(error) => describe(error),
                    FrameError::Oversized(error) => error.into(),
                })?;
        loop {
            if let Some(body) = self.0.read_body_part(body_length).await.map_err(describe)? {
                return match Message::decode(&body)? {
                    Message::Refused(error) => Err(error.into()),
                    message => Ok(message),
                };
            }
        }
    }
}
