//! Properties of the ledger page parser, and seeds with tags, check results and policies for the other targets.

use bytes::Bytes;
use weir_consensus::BranchChange;
use weir_format::codec::Reader;
use weir_format::{Artifact, Id, Ledger, LedgerPage, Record, encode_records};
use weir_protocol::{
    Access, AdminChange, BranchMessage, BranchRecord, BranchRequest, BranchResponse, BranchState,
    CheckResult, CheckState, Message, Policy, Tag, TagOutcome, TipPosition, Token,
};

const TARGET: Id = Id([7; 32]);

/// An accepted page has one encoding, and so has each of its values that is a tag or a check result.
pub(crate) fn check_page(input: &[u8]) -> bool {
    let Ok(page) = LedgerPage::parse(Bytes::copy_from_slice(input)) else {
        return false;
    };
    let mut entries = Vec::new();
    for (key, value) in page.entries() {
        if let Ok(tag) = Tag::read_from(&mut Reader::new(value)) {
            let encoding = encode_tag(&tag);
            assert!(value.starts_with(&encoding));
            assert!(tag.name.len() + encoding.len() < tag.get_max_bytes());
        }
        if let Ok(result) = CheckResult::read_from(&mut Reader::new(value)) {
            assert!(value.starts_with(&encode_result(&result)));
        }
        entries.push((key.to_vec(), value.to_vec()));
    }
    assert_eq!(
        LedgerPage::build(page.to_head().ledger, page.get_previous(), &entries),
        Ok(page)
    );
    true
}

/// Valid inputs of [`check_page`].
pub(crate) fn create_page_seeds() -> Vec<Vec<u8>> {
    let entries = [(TARGET.0.to_vec(), encode_result(&create_result()))];
    let first = LedgerPage::build(Ledger::Checks, None, &entries).expect("the seed is valid");
    let second = LedgerPage::build(Ledger::Checks, Some(first.to_head()), &entries)
        .expect("the seed is valid");
    [create_tag_page(), first, second]
        .iter()
        .map(|page| page.bytes().to_vec())
        .collect()
}

pub(crate) fn create_policy() -> Policy {
    Policy::new(vec!["agent-*".to_owned()], vec!["unit".to_owned()]).expect("the seed is valid")
}

pub(crate) fn create_ledger_change() -> BranchChange {
    BranchChange {
        branch: BranchRecord::get_ledger_name(Ledger::Tags).to_owned(),
        state: BranchState::Ledger(create_tag_page().to_head()),
        policy: Policy::default(),
        ends_adoption: false,
    }
}

/// One message of each kind that has a tag, a check result, a policy or a page.
pub(crate) fn create_ledger_messages() -> impl Iterator<Item = Message> {
    let request_id = 1;
    let BranchChange {
        branch,
        state,
        policy,
        ..
    } = create_ledger_change();
    let fence = weir_protocol::Fence {
        epoch: 1,
        term: 2,
        number: 3,
        value_age_milliseconds: 4,
    };
    let requests = [
        BranchRequest::SetProtection {
            branch: "main".to_owned(),
            policy: Some(create_policy()),
        },
        BranchRequest::CreateTags(vec![create_tag()]),
        BranchRequest::SetCheck(TARGET, create_result()),
        BranchRequest::ListChecks(TARGET),
        BranchRequest::CreateTag(create_tag()),
        BranchRequest::Fenced(
            fence,
            BranchRequest::SetCheck(TARGET, create_result()).into(),
        ),
        BranchRequest::Lock(weir_protocol::LockRequest {
            owner: 1,
            action: weir_protocol::LockAction::Release,
            branches: vec![("task".to_owned(), Some(TARGET))],
        }),
    ];
    let responses = [
        BranchResponse::Fence(fence),
        BranchResponse::Tags {
            outcomes: vec![TagOutcome::Created, TagOutcome::Taken(TARGET)],
            record: Some(BranchRecord {
                branch,
                position: TipPosition::default(),
                state,
                policy,
                is_adopting: false,
                former_tip: None,
            }),
        },
        BranchResponse::Lock(weir_protocol::LockOutcome::Applied(vec![TARGET])),
        BranchResponse::Checks {
            results: vec![
                create_result(),
                create_result()
                    .with_details("a reason", "https://ci/1")
                    .unwrap(),
            ],
            records: Vec::new(),
        },
    ];
    let page = create_tag_page();
    let transfers = [
        BranchMessage::FetchPages {
            head: page.to_head(),
            known: Some(page.to_head()),
        },
        BranchMessage::Pages(encode_records([&Record::from_artifact(
            &Artifact::LedgerPage(page),
        )])),
    ];
    let token = Token {
        checks: vec!["unit".to_owned()],
        limits: weir_protocol::Limits::new(vec!["ci/*".to_owned()], vec!["docs/**".to_owned()])
            .unwrap(),
        ..Token::new("ci", TARGET, Access::Read)
    };
    transfers
        .into_iter()
        .chain(requests.map(|request| BranchMessage::Request {
            request_id,
            request,
        }))
        .chain(responses.map(|response| BranchMessage::Response {
            request_id,
            response,
        }))
        .map(Message::Branch)
        .chain([Message::HubChanges(vec![AdminChange::AddToken(token)])])
}

fn create_tag() -> Tag {
    Tag::new("release/v1".to_owned(), TARGET, b"annotation".to_vec()).expect("the seed is valid")
}

fn create_result() -> CheckResult {
    CheckResult::new("unit".to_owned(), CheckState::Passed, 9).expect("the seed is valid")
}

fn create_tag_page() -> LedgerPage {
    let tag = create_tag();
    let entry = (tag.name.clone().into_bytes(), encode_tag(&tag));
    LedgerPage::build(Ledger::Tags, None, &[entry]).expect("the seed is valid")
}

fn encode_tag(tag: &Tag) -> Vec<u8> {
    let mut encoding = Vec::new();
    tag.write_to(&mut encoding);
    encoding
}

fn encode_result(result: &CheckResult) -> Vec<u8> {
    let mut encoding = Vec::new();
    result.write_to(&mut encoding);
    encoding
}
