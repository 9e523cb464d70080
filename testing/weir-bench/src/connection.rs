//! A connection to a hub that many tasks share.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::sync::{mpsc, oneshot};
use weir_format::{Id, Lane, Record, Reference, encode_records, parse_records};
use weir_node::{ClientConfig, WireClient};
use weir_protocol::{
    BranchMessage, BranchRecord, BranchRequest, BranchResponse, CheckResult, CheckState, ErrorCode,
    HubAddress, LandingKind, LandingOutcome, LandingRequest, Message, SyncError,
};

/// A hub closes a connection that is silent for 30 s.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(10);
const RECONNECT_DELAY: Duration = Duration::from_millis(200);

/// A request with its id, and the receiver of its answer.
type Call = (u64, Message, oneshot::Sender<Message>);

#[derive(Clone)]
pub(crate) struct Connection(mpsc::UnboundedSender<Call>);

impl Connection {
    pub(crate) async fn open(config: &ClientConfig, hub: &HubAddress) -> Result<Self> {
        Self::open_as(config, hub, "agent").await
    }

    pub(crate) async fn open_as(
        config: &ClientConfig,
        hub: &HubAddress,
        client_name: &str,
    ) -> Result<Self> {
        let (client, _) = WireClient::connect(config, hub, client_name, Lane::Small).await?;
        let (sender, mut calls) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            if let Err(error) = serve_calls(client, &mut calls).await {
                eprintln!("a connection failed: {error:#}");
            }
        });
        Ok(Self(sender))
    }

    /// As [`Self::open_as`], but connects again after a failure. Only the calls that were then in flight fail.
    pub(crate) async fn open_reconnecting(
        config: &ClientConfig,
        hub: &HubAddress,
        client_name: &str,
    ) -> Result<Self> {
        let (config, hub, name) = (config.clone(), hub.clone(), client_name.to_owned());
        let (mut client, _) = WireClient::connect(&config, &hub, &name, Lane::Small).await?;
        let (sender, mut calls) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while serve_calls(client, &mut calls).await.is_err() {
                (client, _) = loop {
                    tokio::time::sleep(RECONNECT_DELAY).await;
                    match WireClient::connect(&config, &hub, &name, Lane::Small).await {
                        Ok(connection) => break connection,
                        Err(_) if calls.is_closed() => return,
                        Err(_) => {}
                    }
                };
            }
        });
        Ok(Self(sender))
    }

    pub(crate) async fn push(&self, records: &[Record]) -> Result<()> {
        let records = encode_records(records);
        match self
            .call(|request_id| Message::Push {
                request_id,
                require_visible: true,
                records,
            })
            .await?
        {
            Message::Acknowledged { hubs, .. } if hubs[0] != hubs[1] => Ok(()),
            message => bail!("a push got {message:?}"),
        }
    }

    pub(crate) async fn land(&self, source: Id) -> Result<LandingOutcome> {
        let request = LandingRequest {
            source,
            branch: "main".to_owned(),
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Explicit,
        };
        match self.request(BranchRequest::Land(request)).await? {
            BranchResponse::Landing(outcome) => Ok(outcome),
            response => bail!("a landing got {response:?}"),
        }
    }

    pub(crate) async fn pass_check(&self, id: Id, name: &str) -> Result<()> {
        let result = CheckResult::new(name.to_owned(), CheckState::Passed, rand::random())?;
        match self.request(BranchRequest::SetCheck(id, result)).await? {
            BranchResponse::Checks { .. } => Ok(()),
            response => bail!("a check result got {response:?}"),
        }
    }

    pub(crate) async fn confirm_tips(&self) -> Result<Vec<BranchRecord>> {
        match self.request(BranchRequest::ConfirmTips).await? {
            BranchResponse::ConfirmedTips(mut records) => {
                records.retain(|record| record.get_ledger_head().is_none());
                Ok(records)
            }
            response => bail!("a confirmation got {response:?}"),
        }
    }

    pub(crate) async fn confirm_main_tip(&self) -> Result<Option<Id>> {
        let mut records = self.confirm_tips().await?.into_iter();
        Ok(records
            .find(|record| record.branch == "main")
            .and_then(|record| record.get_tip()))
    }

    /// Returns those of the manifests `ids` that the hub has, as far as they fit one reply.
    pub(crate) async fn fetch_manifests(&self, ids: &[Id]) -> Result<Vec<Record>> {
        let references = ids.iter().copied().map(Reference::manifest).collect();
        match self
            .call(|request_id| Message::Fetch {
                request_id,
                references,
            })
            .await?
        {
            Message::Artifacts { records, .. } => Ok(parse_records(records)?),
            message => bail!("a fetch got {message:?}"),
        }
    }

    async fn request(&self, request: BranchRequest) -> Result<BranchResponse> {
        match self
            .call(|request_id| {
                Message::Branch(BranchMessage::Request {
                    request_id,
                    request,
                })
            })
            .await?
        {
            Message::Branch(BranchMessage::Response { response, .. }) => Ok(response),
            message => bail!("a request got {message:?}"),
        }
    }

    /// Returns the answer to a request. A rejection is a [`SyncError`].
    pub(crate) async fn call(&self, make_message: impl FnOnce(u64) -> Message) -> Result<Message> {
        let request_id = rand::random();
        let (sender, answer) = oneshot::channel();
        self.0
            .send((request_id, make_message(request_id), sender))
            .context("the connection has failed")?;
        let make_error = |_| SyncError::new(ErrorCode::Unavailable, "the connection has failed");
        match answer.await.map_err(make_error)? {
            Message::Rejected { error, .. }
            | Message::Branch(BranchMessage::Rejected { error, .. }) => Err(error.into()),
            message => Ok(message),
        }
    }
}

async fn serve_calls(
    mut client: WireClient,
    calls: &mut mpsc::UnboundedReceiver<Call>,
) -> Result<()> {
    let mut callers = HashMap::new();
    let mut heartbeats = tokio::time::interval(HEARTBEAT_INTERVAL);
    loop {
        let message = tokio::select! {
            call = calls.recv() => {
                let Some((request_id, message, caller)) = call else { return Ok(()) };
                callers.insert(request_id, caller);
                client.sender.send(&message).await?;
                continue;
            }
            _ = heartbeats.tick() => {
                client.sender.send(&Message::Progress(Default::default())).await?;
                continue;
            }
            message = client.receiver.receive() => message?,
        };
        if let Message::Acknowledged { request_id, .. }
        | Message::Rejected { request_id, .. }
        | Message::Listing { request_id, .. }
        | Message::Artifacts { request_id, .. }
        | Message::Branch(
            BranchMessage::Response { request_id, .. } | BranchMessage::Rejected { request_id, .. },
        ) = message
            && let Some(caller) = callers.remove(&request_id)
        {
            // A caller that has timed out reports that itself.
            let _ = caller.send(message);
        }
    }
}
