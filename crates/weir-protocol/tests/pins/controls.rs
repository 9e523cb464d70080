//! The samples of controls, passed tips and the details of check results, which 0.6.0 adds.

use weir_format::Id;
use weir_protocol::{
    BranchMessage, BranchRecord, BranchRequest, BranchResponse, BranchState, CheckResult,
    CheckState, Companion, Controls, Fence, LandingOutcome, Message, PauseRequest, Policy,
    RefusalReason, TipPosition,
};

fn create_controls() -> Controls {
    Controls::new(vec!["unit".into()], vec!["review".into()]).unwrap()
}

fn create_result(state: CheckState) -> CheckResult {
    let result = CheckResult::new("unit".into(), state, 1).unwrap();
    result.with_details("reason", "https://ci/1").unwrap()
}

fn list_hub_messages() -> Vec<BranchMessage> {
    let create_record = |kind: Companion, state| BranchRecord {
        branch: kind.get_record_name("main"),
        position: TipPosition { epoch: 1, index: 2 },
        state,
        policy: Controls {
            paused_by: Some("ci".into()),
            ..create_controls()
        }
        .into(),
        is_adopting: false,
        former_tip: None,
    };
    let records = vec![
        create_record(Companion::Controls, BranchState::Unprotected),
        create_record(Companion::PassedTip, BranchState::Tip(Id([1; 32]))),
    ];
    let responses = [
        BranchResponse::ConfirmedTips(records.clone()),
        BranchResponse::Checks {
            results: [CheckState::Failed, CheckState::Passed, CheckState::Pending]
                .map(create_result)
                .into(),
            records: records[1..].to_vec(),
        },
        BranchResponse::Landing(LandingOutcome::Refused {
            reason: RefusalReason::BranchPaused,
            message: "paused".into(),
        }),
    ];
    let names = records.iter().map(|record| record.branch.clone()).collect();
    let mut messages = vec![
        BranchMessage::Epoch { epoch: 1, names },
        BranchMessage::Records(records),
    ];
    messages.extend(responses.map(|response| BranchMessage::Response {
        request_id: 1,
        response,
    }));
    messages
}

pub(crate) fn list_messages() -> Vec<Message> {
    let protection = BranchRequest::SetProtection {
        branch: "main".into(),
        policy: Some(
            Policy::new(Vec::new(), vec!["review".into()])
                .unwrap()
                .with_controls(create_controls()),
        ),
    };
    let pause = BranchRequest::SetPause(PauseRequest {
        branch: "main".into(),
        is_paused: true,
        requested_by: "ci".into(),
        token_checks: vec!["unit".into()],
    });
    let requests = [
        BranchRequest::SetCheck(Id([1; 32]), create_result(CheckState::Pending)),
        BranchRequest::Fenced(Fence::default(), protection.clone().into()),
        BranchRequest::Fenced(Fence::default(), pause.clone().into()),
        protection,
        pause,
    ];
    let messages = requests.map(|request| BranchMessage::Request {
        request_id: 1,
        request,
    });
    messages
        .into_iter()
        .chain(list_hub_messages())
        .map(Message::Branch)
        .collect()
}

#[test]
fn a_downgraded_message_needs_nothing_of_0_6_0() {
    for mut message in list_hub_messages() {
        message.downgrade();
        let capabilities = Message::Branch(message.clone()).get_required_capabilities();
        assert!(
            !capabilities.contains(weir_protocol::Capabilities::RELEASE_0_6),
            "{message:?}"
        );
    }
}
