//! The messages between hubs, in weir's own encoding, which keeps the library's protobuf parser off the network.

use std::time::Duration;

use raft::prelude::{MessageType, Snapshot};
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::{FormatError, Id};
use weir_protocol::{BranchRecord, TipPosition, read_branch_records, write_branch_records};

use crate::state::{
    Command, LogPosition, Nodes, RaftId, ReplicatedState, make_tag_error, read_counter,
    read_entries, read_nodes, read_raft_id, write_entries, write_nodes,
};
use crate::{Output, Time};

/// The longest context is the library's marker of a leadership transfer.
const MAX_CONTEXT_BYTES: usize = 16;

/// The library's messages that hubs exchange. The index is the tag on the wire.
const RAFT_TYPES: [(MessageType, MessageKind); 10] = [
    (MessageType::MsgAppend, MessageKind::Append),
    (MessageType::MsgAppendResponse, MessageKind::AppendResponse),
    (MessageType::MsgHeartbeat, MessageKind::Heartbeat),
    (
        MessageType::MsgHeartbeatResponse,
        MessageKind::HeartbeatResponse,
    ),
    (MessageType::MsgRequestPreVote, MessageKind::PreVoteRequest),
    (
        MessageType::MsgRequestPreVoteResponse,
        MessageKind::PreVoteResponse,
    ),
    (MessageType::MsgRequestVote, MessageKind::VoteRequest),
    (
        MessageType::MsgRequestVoteResponse,
        MessageKind::VoteResponse,
    ),
    (MessageType::MsgSnapshot, MessageKind::Snapshot),
    (MessageType::MsgTimeoutNow, MessageKind::TimeoutNow),
];

/// The type of a message, for traces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    /// Asks for a report, and a leader for a barrier.
    Probe,
    /// Describes the sender's log.
    Report,
    /// Says that a barrier has committed.
    Barrier,
    /// Asks a hub without a leader to store a term, and then to report.
    RoundProbe,
    /// Describes the sender's log, once it has stored that term.
    RoundReport,
    /// Carries entries or a commit index.
    Append,
    /// Acknowledges or rejects an append or a snapshot.
    AppendResponse,
    /// Maintains leadership, and confirms it for reads.
    Heartbeat,
    /// Answers a heartbeat.
    HeartbeatResponse,
    /// Asks whether an election could succeed.
    PreVoteRequest,
    /// Answers a pre-vote request.
    PreVoteResponse,
    /// Asks for a vote.
    VoteRequest,
    /// Grants or refuses a vote.
    VoteResponse,
    /// Carries the whole replicated state.
    Snapshot,
    /// Transfers leadership to the receiver.
    TimeoutNow,
}

/// Validates the `payload` of an [`Output::Send`], and returns its type.
pub fn get_message_kind(payload: &[u8]) -> Result<MessageKind, FormatError> {
    Ok(match Message::decode(payload)? {
        Message::Probe(_) => MessageKind::Probe,
        Message::Report(_) => MessageKind::Report,
        Message::Barrier { .. } => MessageKind::Barrier,
        Message::RoundProbe(_) => MessageKind::RoundProbe,
        Message::RoundReport { .. } => MessageKind::RoundReport,
        Message::Raft(envelope) => RAFT_TYPES[get_raft_tag(&envelope.message)].1,
    })
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Message {
    Probe(Probe),
    Report(Box<Report>),
    /// The barrier for the probes with `nonce` has committed at `position`.
    Barrier {
        nonce: u64,
        position: LogPosition,
    },
    Raft(Box<RaftEnvelope>),
    RoundProbe(RoundProbe),
    /// Answers a [`RoundProbe`] with `term`.
    RoundReport {
        term: u64,
        report: Box<Report>,
    },
}

/// Asks a hub of `epoch` to store a term of at least `term`, and then to report. It needs a finalized cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct RoundProbe {
    pub(crate) nonce: u64,
    /// The sender's clock.
    pub(crate) time: Time,
    pub(crate) epoch: u64,
    /// 0 in the first round.
    pub(crate) term: u64,
}

/// Asks for a [`Report`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Probe {
    pub(crate) nonce: u64,
    /// The sender's clock.
    pub(crate) time: Time,
    pub(crate) purpose: ProbePurpose,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ProbePurpose {
    /// The sender only needs the report.
    Discover,
    /// The sender is below its lower bound, so the leader of `epoch` also commits a barrier.
    ObtainBound { epoch: u64 },
    /// The sender will form a group if every member consents.
    FormGroup,
}

/// What a hub holds, at some time after the probe that it answers.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Report {
    pub(crate) probe_nonce: u64,
    pub(crate) probe_time: Time,
    pub(crate) raft_id: RaftId,
    /// The newest position of a committed record in the hub's store.
    pub(crate) stored_position: TipPosition,
    /// `None` while the hub is joining.
    pub(crate) log: Option<LogSummary>,
    /// Present if the hub would be part of a group that the receiver forms.
    pub(crate) consent: Option<Consent>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct LogSummary {
    pub(crate) epoch: u64,
    pub(crate) term: u64,
    pub(crate) last_position: LogPosition,
    /// Whether the hub knows that the group has committed an entry.
    pub(crate) is_established: bool,
    /// The voters of the applied configuration, of the one before it and of any after it.
    pub(crate) required_reporters: Nodes,
    /// The learners of the applied configuration and of any after it.
    pub(crate) learners: Nodes,
}

/// What a hub contributes to a new group.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Consent {
    /// The epoch of a group that the hub has left, or 0.
    pub(crate) abandoned_epoch: u64,
    /// The committed records of that group and of the hub's store.
    pub(crate) records: Vec<BranchRecord>,
    /// The end of that group's log on the hub.
    pub(crate) last_position: LogPosition,
    pub(crate) applied_index: u64,
    /// The records of the entries after `applied_index`, in order. A lost leader may have acknowledged them.
    pub(crate) unapplied_records: Vec<BranchRecord>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct RaftEnvelope {
    pub(crate) epoch: u64,
    /// The sender's nonce. The response to a vote request has it as its context.
    pub(crate) nonce: u64,
    /// Whether the sender serves, has reached its bound and can flush.
    pub(crate) can_lead: bool,
    /// The longest of the sender's recent and unfinished flushes, in whole milliseconds.
    pub(crate) flush_duration: Duration,
    /// The other voters to which the sender has no connection.
    pub(crate) disconnected_voters: Vec<RaftId>,
    pub(crate) message: raft::prelude::Message,
}

impl Message {
    pub(crate) fn into_output(self, to: &str) -> Output {
        let manifests = match &self {
            Self::Raft(envelope) => list_manifests(&envelope.message),
            _ => Vec::new(),
        };
        Output::Send {
            to: to.to_owned(),
            payload: self.encode().into(),
            manifests,
        }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(128);
        match self {
            Self::Probe(probe) => {
                output.push(0);
                probe.write_to(&mut output);
            }
            Self::Report(report) => {
                output.push(1);
                report.write_to(&mut output);
            }
            Self::Barrier { nonce, position } => {
                output.push(2);
                write_varint(&mut output, *nonce);
                position.write_to(&mut output);
            }
            Self::Raft(envelope) => {
                output.push(3);
                envelope.write_to(&mut output);
            }
            Self::RoundProbe(probe) => {
                output.push(4);
                let time = probe.time.as_nanos() as u64;
                for field in [probe.nonce, time, probe.epoch, probe.term] {
                    write_varint(&mut output, field);
                }
            }
            Self::RoundReport { term, report } => {
                output.push(5);
                write_varint(&mut output, *term);
                report.write_to(&mut output);
            }
        }
        output
    }

    pub(crate) fn decode(payload: &[u8]) -> Result<Self, FormatError> {
        let reader = &mut Reader::new(payload);
        let message = match reader.read_byte("consensus message")? {
            0 => Self::Probe(Probe::read_from(reader)?),
            1 => Self::Report(Box::new(Report::read_from(reader)?)),
            2 => Self::Barrier {
                nonce: reader.read_varint("nonce")?,
                position: LogPosition::read_from(reader)?,
            },
            3 => Self::Raft(Box::new(RaftEnvelope::read_from(reader)?)),
            4 => Self::RoundProbe(RoundProbe {
                nonce: reader.read_varint("nonce")?,
                time: Time::from_nanos(reader.read_varint("probe time")?),
                epoch: read_counter(reader, "epoch")?,
                term: read_counter(reader, "term")?,
            }),
            5 => Self::RoundReport {
                term: read_counter(reader, "term")?,
                report: Box::new(Report::read_from(reader)?),
            },
            tag => return Err(make_tag_error("consensus message", tag)),
        };
        reader.finish("consensus message")?;
        Ok(message)
    }
}

impl Probe {
    fn write_to(&self, output: &mut Vec<u8>) {
        write_varint(output, self.nonce);
        write_varint(output, self.time.as_nanos() as u64);
        match self.purpose {
            ProbePurpose::Discover => output.push(0),
            ProbePurpose::ObtainBound { epoch } => {
                output.push(1);
                write_varint(output, epoch);
            }
            ProbePurpose::FormGroup => output.push(2),
        }
    }

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            nonce: reader.read_varint("nonce")?,
            time: Time::from_nanos(reader.read_varint("probe time")?),
            purpose: match reader.read_byte("probe purpose")? {
                0 => ProbePurpose::Discover,
                1 => ProbePurpose::ObtainBound {
                    epoch: read_counter(reader, "epoch")?,
                },
                2 => ProbePurpose::FormGroup,
                tag => return Err(make_tag_error("probe purpose", tag)),
            },
        })
    }
}

impl Report {
    fn write_to(&self, output: &mut Vec<u8>) {
        write_varint(output, self.probe_nonce);
        write_varint(output, self.probe_time.as_nanos() as u64);
        write_varint(output, self.raft_id);
        write_varint(output, self.stored_position.epoch);
        write_varint(output, self.stored_position.index);
        // 0.5.0 sets this flag on a restored hub.
        output.push(0);
        output.push(u8::from(self.log.is_some()));
        if let Some(log) = &self.log {
            write_varint(output, log.epoch);
            write_varint(output, log.term);
            log.last_position.write_to(output);
            output.push(u8::from(log.is_established));
            write_nodes(output, &log.required_reporters);
            write_nodes(output, &log.learners);
        }
        output.push(u8::from(self.consent.is_some()));
        if let Some(consent) = &self.consent {
            write_varint(output, consent.abandoned_epoch);
            write_branch_records(output, consent.records.iter());
            consent.last_position.write_to(output);
            write_varint(output, consent.applied_index);
            write_branch_records(output, consent.unapplied_records.iter());
        }
    }

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let mut report = Self {
            probe_nonce: reader.read_varint("nonce")?,
            probe_time: Time::from_nanos(reader.read_varint("probe time")?),
            raft_id: read_raft_id(reader)?,
            stored_position: TipPosition {
                epoch: read_counter(reader, "stored epoch")?,
                index: read_counter(reader, "stored index")?,
            },
            log: None,
            consent: None,
        };
        read_flag(reader, "unused flag")?;
        if read_flag(reader, "has log")? {
            report.log = Some(LogSummary {
                epoch: read_counter(reader, "epoch")?,
                term: read_counter(reader, "term")?,
                last_position: LogPosition::read_from(reader)?,
                is_established: read_flag(reader, "is established")?,
                required_reporters: read_nodes(reader)?,
                learners: read_nodes(reader)?,
            });
        }
        if read_flag(reader, "has consent")? {
            report.consent = Some(Consent {
                abandoned_epoch: read_counter(reader, "abandoned epoch")?,
                records: read_branch_records(reader)?,
                last_position: LogPosition::read_from(reader)?,
                applied_index: read_counter(reader, "applied index")?,
                unapplied_records: read_branch_records(reader)?,
            });
        }
        Ok(report)
    }
}

impl RaftEnvelope {
    fn write_to(&self, output: &mut Vec<u8>) {
        let message = &self.message;
        write_varint(output, self.epoch);
        write_varint(output, self.nonce);
        output.push(u8::from(self.can_lead));
        write_varint(output, self.flush_duration.as_millis() as u64);
        write_varint(output, self.disconnected_voters.len() as u64);
        for &id in &self.disconnected_voters {
            write_varint(output, id);
        }
        output.push(get_raft_tag(message) as u8);
        for field in [
            message.from,
            message.to,
            message.term,
            message.log_term,
            message.index,
            message.commit,
            message.commit_term,
            message.reject_hint,
        ] {
            write_varint(output, field);
        }
        output.push(u8::from(message.reject));
        write_bytes(output, &message.context);
        match message.msg_type {
            MessageType::MsgAppend => write_entries(output, message.entries.iter()),
            MessageType::MsgSnapshot => output.extend_from_slice(&message.get_snapshot().data),
            _ => {}
        }
    }

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let epoch = read_counter(reader, "epoch")?;
        let nonce = reader.read_varint("nonce")?;
        let can_lead = read_flag(reader, "can lead")?;
        let flush_duration = Duration::from_millis(reader.read_varint("flush duration")?);
        let disconnected_voters = (0..reader.read_varint("voter count")?)
            .map(|_| read_raft_id(reader))
            .collect::<Result<_, _>>()?;
        let tag = reader.read_byte("Raft message type")?;
        let Some(&(msg_type, _)) = RAFT_TYPES.get(usize::from(tag)) else {
            return Err(make_tag_error("Raft message type", tag));
        };
        let mut message = raft::prelude::Message {
            msg_type,
            from: read_raft_id(reader)?,
            to: read_raft_id(reader)?,
            term: read_counter(reader, "term")?,
            log_term: read_counter(reader, "log term")?,
            index: read_counter(reader, "log index")?,
            commit: read_counter(reader, "commit index")?,
            commit_term: read_counter(reader, "commit term")?,
            reject_hint: read_counter(reader, "rejection hint")?,
            reject: read_flag(reader, "is rejection")?,
            context: reader
                .read_bytes("context", MAX_CONTEXT_BYTES)?
                .to_vec()
                .into(),
            ..Default::default()
        };
        // The library takes a message with term 0 for a local one, and skips its checks.
        if message.term == 0 {
            return Err(FormatError::malformed("term", "it is 0"));
        }
        match msg_type {
            MessageType::MsgAppend => message.entries = read_entries(reader, message.index)?.into(),
            MessageType::MsgSnapshot => {
                message.set_snapshot(make_snapshot(&ReplicatedState::read_from(reader)?));
            }
            _ => {}
        }
        Ok(Self {
            epoch,
            nonce,
            can_lead,
            flush_duration,
            disconnected_voters,
            message,
        })
    }
}

pub(crate) fn make_snapshot(state: &ReplicatedState) -> Snapshot {
    let mut data = Vec::new();
    state.write_to(&mut data);
    let mut snapshot = Snapshot {
        data: data.into(),
        ..Snapshot::default()
    };
    let metadata = snapshot.mut_metadata();
    metadata.term = state.position.term;
    metadata.index = state.position.index;
    metadata.set_conf_state(state.configuration.to_conf_state());
    snapshot
}

/// Returns the state in a result of [`make_snapshot`].
pub(crate) fn read_snapshot(snapshot: &Snapshot) -> ReplicatedState {
    ReplicatedState::read_from(&mut Reader::new(&snapshot.data))
        .expect("a snapshot is made from a valid state")
}

/// Returns the tips in the entries or snapshot of `message`.
pub(crate) fn list_manifests(message: &raft::prelude::Message) -> Vec<Id> {
    if message.msg_type == MessageType::MsgSnapshot {
        return read_snapshot(message.get_snapshot()).list_tips();
    }
    let mut manifests = Vec::new();
    for entry in &message.entries {
        if let Command::SetBranches { records, .. } = Command::from_entry(entry) {
            manifests.extend(records.iter().filter_map(BranchRecord::get_content_id));
        }
    }
    manifests
}

fn get_raft_tag(message: &raft::prelude::Message) -> usize {
    RAFT_TYPES
        .iter()
        .position(|&(message_type, _)| message_type == message.msg_type)
        .expect("the library sends other types only to forward a follower's requests")
}

fn read_flag(reader: &mut Reader<'_>, field: &'static str) -> Result<bool, FormatError> {
    match reader.read_byte(field)? {
        0 => Ok(false),
        1 => Ok(true),
        tag => Err(make_tag_error(field, tag)),
    }
}
