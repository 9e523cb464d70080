//! A sample of each message and command, by the release that introduced it.

use std::time::Duration;

use raft::prelude::MessageType;
use weir_format::Id;
use weir_protocol::{BranchRecord, BranchState, Policy, TipPosition};

use crate::message::{
    Consent, LogSummary, Message, Probe, ProbePurpose, RaftEnvelope, Report, RoundProbe,
    make_snapshot,
};
use crate::state::{Command, Configuration, LogPosition, Nodes, ReplicatedState};

const POSITION: LogPosition = LogPosition {
    term: 3,
    index: 300,
};

fn create_nodes(ids: &[u64]) -> Nodes {
    ids.iter().map(|&id| (id, format!("hub-{id}"))).collect()
}

fn create_configuration() -> Configuration {
    Configuration {
        voters: create_nodes(&[1, 2, 3]),
        learners: create_nodes(&[4]),
    }
}

fn create_record(index: u64) -> BranchRecord {
    BranchRecord {
        branch: "main".into(),
        position: TipPosition {
            epoch: 1_800_000_000,
            index,
        },
        state: BranchState::Tip(Id([0x11; 32])),
        policy: Policy::default(),
        is_adopting: false,
        former_tip: None,
    }
}

fn create_raft_message(
    msg_type: MessageType,
    fill: impl FnOnce(&mut raft::prelude::Message),
) -> Message {
    let mut message = raft::prelude::Message {
        msg_type,
        from: 1,
        to: 2,
        term: 9,
        log_term: 8,
        index: 299,
        commit: 298,
        commit_term: 7,
        reject_hint: 297,
        context: b"context".to_vec().into(),
        ..Default::default()
    };
    fill(&mut message);
    Message::Raft(Box::new(RaftEnvelope {
        epoch: 1_800_000_000,
        nonce: 5,
        can_lead: true,
        flush_duration: Duration::from_millis(6),
        disconnected_voters: vec![3],
        message,
    }))
}

fn create_append(command: &Command) -> Message {
    let mut entry = command.to_entry();
    (entry.term, entry.index) = (9, 300);
    create_raft_message(MessageType::MsgAppend, |message| {
        message.entries = vec![entry].into()
    })
}

pub(super) fn list_messages() -> Vec<Message> {
    let report = Report {
        probe_nonce: 5,
        probe_time: Duration::from_millis(6),
        raft_id: 2,
        stored_position: TipPosition {
            epoch: 1_800_000_000,
            index: 299,
        },
        ..Report::default()
    };
    let log = LogSummary {
        epoch: 1_800_000_001,
        term: 4,
        last_position: POSITION,
        is_established: true,
        required_reporters: create_nodes(&[1, 2, 3]),
        learners: create_nodes(&[4]),
    };
    let consent = Consent {
        abandoned_epoch: 1_800_000_000,
        records: vec![create_record(298)],
        last_position: POSITION,
        applied_index: 299,
        unapplied_records: vec![create_record(300)],
    };
    let state = ReplicatedState {
        position: POSITION,
        configuration: create_configuration(),
        previous_voters: create_nodes(&[1, 2]),
        records: [("main".into(), create_record(300))].into(),
    };
    let mut messages = vec![
        Message::Report(Box::new(report.clone())),
        Message::Report(Box::new(Report {
            log: Some(log),
            consent: Some(consent),
            ..report
        })),
        Message::Barrier {
            nonce: 5,
            position: POSITION,
        },
        create_raft_message(MessageType::MsgSnapshot, |message| {
            message.set_snapshot(make_snapshot(&state))
        }),
        create_raft_message(MessageType::MsgAppendResponse, |message| {
            message.reject = true
        }),
    ];
    let purposes = [
        ProbePurpose::Discover,
        ProbePurpose::ObtainBound { epoch: 7 },
        ProbePurpose::FormGroup,
    ];
    messages.extend(purposes.map(|purpose| {
        Message::Probe(Probe {
            nonce: 5,
            time: Duration::from_millis(6),
            purpose,
        })
    }));
    let types = [
        MessageType::MsgHeartbeat,
        MessageType::MsgHeartbeatResponse,
        MessageType::MsgRequestPreVote,
        MessageType::MsgRequestPreVoteResponse,
        MessageType::MsgRequestVote,
        MessageType::MsgRequestVoteResponse,
        MessageType::MsgTimeoutNow,
    ];
    messages.extend(types.map(|message_type| create_raft_message(message_type, |_| ())));
    let commands = [
        Command::BeginTerm,
        Command::Barrier { nonce: 5 },
        Command::Configure(create_configuration()),
        Command::SetBranches {
            records: vec![create_record(300)],
            adopted_branches: ["main".into()].into(),
        },
    ];
    messages.extend(commands.iter().map(create_append));
    messages
}

pub(super) fn list_messages_of_0_6_0() -> Vec<Message> {
    vec![
        Message::RoundProbe(RoundProbe {
            nonce: 5,
            time: Duration::from_nanos(6),
            epoch: 1_800_000_000,
            term: 9,
        }),
        Message::RoundReport {
            term: 9,
            report: Box::new(Report {
                raft_id: 2,
                ..Report::default()
            }),
        },
    ]
}
