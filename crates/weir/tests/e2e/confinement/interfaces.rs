//! The same writes through each interface. Each method returns whether the write was accepted, and panics on any
//! failure but a refusal to the token.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use weir_format::{Artifact, Entry, FileState, Id, Kind, Manifest, ManifestHeader, Mode, Record};
use weir_node::NodeError;
use weir_protocol::{
    BranchRequest, BranchResponse, CheckResult, CheckState, ErrorCode, LandingKind, LandingOutcome,
    LandingRequest, Limits, PauseRequest, Policy, RefusalReason, Tag,
};

use super::{Fixture, build_empty_child};
use crate::git_server::Person;
use crate::http::{Api, build_manifest, hash_blob};
use crate::support::hubs::block_on;
use crate::support::{Agent, get_string};

/// A branch's head.
#[derive(Clone, Debug)]
pub(super) struct Head {
    pub branch: String,
    pub id: String,
}

/// Paths in ascending order, each with its new content, or `None` for a deletion.
pub(super) type Changes = [(String, Option<String>)];

/// A write other than a commit, a close or a landing.
#[derive(Clone, Copy, Debug)]
pub(super) enum Request {
    CreateTag,
    SetCheck(&'static str),
    Pause,
    SetPolicy,
}

pub(super) trait Interface {
    fn commit(&self, parent: &Head, branch: &str, changes: &Changes) -> bool;
    fn close(&self, head: &Head) -> bool;
    fn land(&self, source: &Head, branch: &str) -> bool;
    /// Returns `None` if the interface has no such request.
    fn send_request(&self, request: Request, head: &Head) -> Option<bool>;
}

fn apply_changes(directory: &Path, changes: &Changes) {
    for (path, content) in changes {
        match content {
            Some(content) => fs::write(directory.join(path), content).unwrap(),
            None => fs::remove_file(directory.join(path)).unwrap(),
        }
    }
}

fn run_command(agent: &Agent, arguments: &[&str]) -> bool {
    let outcome = agent.try_json(arguments);
    if outcome.exit_status != Some(0) {
        outcome.expect_error(1, "forbidden");
    }
    outcome.exit_status == Some(0)
}

impl Interface for Agent {
    fn commit(&self, parent: &Head, branch: &str, changes: &Changes) -> bool {
        self.run_json(&["checkout", "--force", &parent.id]);
        apply_changes(&self.directory, changes);
        let is_accepted = run_command(
            self,
            &["commit", "-m", "Change", "--branch", branch, "--push"],
        );
        if !is_accepted {
            fs::remove_file(self.directory.join(&changes[0].0)).unwrap();
        }
        is_accepted
    }

    fn close(&self, head: &Head) -> bool {
        run_command(self, &["close", &head.id, "--push"])
    }

    fn land(&self, source: &Head, branch: &str) -> bool {
        self.run_json(&["checkout", &source.id]);
        run_command(self, &["land", "--into", branch])
    }

    fn send_request(&self, request: Request, head: &Head) -> Option<bool> {
        Some(match request {
            Request::CreateTag => run_command(self, &["tag", "v1", &head.id]),
            Request::SetCheck(name) => {
                run_command(self, &["check", "set", &head.id, name, "passed"])
            }
            Request::Pause => run_command(self, &["branch", "pause", "main"]),
            Request::SetPolicy => return None,
        })
    }
}

fn send_document(api: &Api, method: &str, target: &str, document: Value) -> bool {
    let reply = api.send(method, target, document.to_string().as_bytes());
    if reply.status != 200 {
        reply.expect_error(403, "forbidden");
    }
    reply.status == 200
}

impl Interface for Api {
    fn commit(&self, parent: &Head, branch: &str, changes: &Changes) -> bool {
        let entries = changes.iter().map(|(path, content)| match content {
            Some(content) => json!({"path": path, "mode": "file", "id": hash_blob(content)}),
            None => json!({"path": path, "mode": "deleted"}),
        });
        let mut manifest = build_manifest(&[&parent.id], "Change", entries.collect());
        (manifest["branch"], manifest["baseline"]) = (json!(branch), json!("auto"));
        let blobs = changes
            .iter()
            .filter_map(|(_, content)| Some(json!({"text": content.as_ref()?})));
        send_document(
            self,
            "POST",
            "/v1/push",
            json!({"blobs": Value::from_iter(blobs), "manifests": [manifest]}),
        )
    }

    fn close(&self, head: &Head) -> bool {
        let mut manifest = build_manifest(&[&head.id], "Close", json!([]));
        (manifest["branch"], manifest["closed"]) = (json!(head.branch), json!(true));
        send_document(self, "POST", "/v1/manifests", manifest)
    }

    fn land(&self, source: &Head, branch: &str) -> bool {
        send_document(
            self,
            "POST",
            "/v1/landings",
            json!({"source": source.id, "branch": branch}),
        )
    }

    fn send_request(&self, request: Request, head: &Head) -> Option<bool> {
        Some(match request {
            Request::CreateTag => send_document(
                self,
                "POST",
                "/v1/tags",
                json!({"name": "v1", "id": head.id}),
            ),
            Request::SetCheck(name) => {
                let target = format!("/v1/manifests/{}/checks/{name}", head.id);
                send_document(self, "PUT", &target, json!({"state": "passed"}))
            }
            Request::Pause => send_document(
                self,
                "POST",
                "/v1/pauses",
                json!({"branch": "main", "paused": true}),
            ),
            Request::SetPolicy => return None,
        })
    }
}

/// A client of the wire protocol that checks nothing itself.
pub(super) struct Wire<'a> {
    pub fixture: &'a Fixture,
    pub secret: &'a str,
}

fn is_accepted<T>(result: Result<T, NodeError>) -> bool {
    match result {
        Ok(_) => true,
        Err(NodeError::Refused(error)) if error.code == ErrorCode::PermissionDenied => false,
        Err(error) => panic!("{error}"),
    }
}

impl Wire<'_> {
    fn push(&self, records: &[Record]) -> bool {
        is_accepted(block_on(async {
            self.fixture
                .connect_wire(self.secret)
                .await?
                .push(records, true)
                .await
        }))
    }

    fn ask_leader(&self, request: BranchRequest) -> bool {
        match block_on(async {
            self.fixture
                .connect_wire(self.secret)
                .await?
                .ask_leader(request)
                .await
        }) {
            Ok(BranchResponse::Landing(LandingOutcome::Refused { reason, message })) => {
                assert_eq!(reason, RefusalReason::Forbidden, "{message}");
                false
            }
            result => is_accepted(result),
        }
    }
}

impl Interface for Wire<'_> {
    fn commit(&self, parent: &Head, branch: &str, changes: &Changes) -> bool {
        let (mut records, mut entries) = (Vec::new(), Vec::new());
        for (path, content) in changes {
            let record = content
                .clone()
                .map(|text| Record::from_content(Kind::Blob, text.into_bytes()).unwrap());
            let file = record.as_ref().map(|record| FileState {
                mode: Mode::File,
                content: record.reference(),
            });
            entries.push(Entry {
                path: path.as_bytes(),
                file,
            });
            records.extend(record);
        }
        let parent_id = parent.id.parse().unwrap();
        let header = ManifestHeader {
            parents: vec![parent_id],
            baseline: Some(parent_id),
            branch: branch.to_owned(),
            ..ManifestHeader::default()
        };
        records.push(Record::from_artifact(&Artifact::Manifest(
            Manifest::build(&header, entries).unwrap(),
        )));
        self.push(&records)
    }

    fn close(&self, head: &Head) -> bool {
        self.push(&[build_empty_child(
            head.id.parse().unwrap(),
            &head.branch,
            true,
        )])
    }

    fn land(&self, source: &Head, branch: &str) -> bool {
        self.ask_leader(BranchRequest::Land(LandingRequest {
            source: source.id.parse().unwrap(),
            branch: branch.to_owned(),
            message: None,
            // The hub replaces both.
            requested_by: Some("admin".to_owned()),
            limits: Limits::new(vec!["*".into()], vec!["*".into()]).unwrap(),
            kind: LandingKind::Explicit,
        }))
    }

    fn send_request(&self, request: Request, head: &Head) -> Option<bool> {
        let id: Id = head.id.parse().unwrap();
        Some(self.ask_leader(match request {
            Request::CreateTag => {
                BranchRequest::CreateTags(vec![Tag::new("v1".into(), id, Vec::new()).unwrap()])
            }
            Request::SetCheck(name) => BranchRequest::SetCheck(
                id,
                CheckResult::new(name.into(), CheckState::Passed, 1).unwrap(),
            ),
            Request::Pause => {
                BranchRequest::SetPause(PauseRequest::new("main".into(), true).unwrap())
            }
            Request::SetPolicy => BranchRequest::SetProtection {
                branch: head.branch.clone(),
                policy: Some(Policy::default()),
            },
        }))
    }
}

fn push_ref(person: &Person, refspec: &str) -> bool {
    let outcome = person.try_git(&["push", "origin", refspec]);
    let is_refused = outcome.stderr.contains("may not") && !outcome.stderr.contains("push again");
    assert!(
        outcome.exit_status == Some(0) || is_refused,
        "{}",
        outcome.stderr
    );
    !is_refused
}

fn check_out(person: &Person, head: &Head) {
    person.run_git(&["fetch", "origin", &head.branch]);
    person.run_git(&["checkout", "--detach", "FETCH_HEAD"]);
}

impl Interface for Person {
    fn commit(&self, parent: &Head, branch: &str, changes: &Changes) -> bool {
        check_out(self, parent);
        apply_changes(&self.directory, changes);
        self.run_git(&["add", "--all"]);
        self.run_git(&["commit", "-m", branch]);
        push_ref(self, &format!("HEAD:refs/heads/{branch}"))
    }

    fn close(&self, head: &Head) -> bool {
        push_ref(self, &format!(":refs/heads/{}", head.branch))
    }

    fn land(&self, source: &Head, branch: &str) -> bool {
        check_out(self, source);
        push_ref(self, &format!("+HEAD:refs/heads/{branch}"))
    }

    fn send_request(&self, request: Request, head: &Head) -> Option<bool> {
        check_out(self, head);
        matches!(request, Request::CreateTag).then(|| push_ref(self, "HEAD:refs/tags/v1"))
    }
}

/// Returns the head of `branch` on the hub of `api`.
pub(super) fn read_head(api: &Api, branch: &str) -> Head {
    let id = get_string(
        &api.get(&format!("/v1/revision?name={branch}"))
            .expect_json(),
        "id",
    );
    Head {
        branch: branch.to_owned(),
        id,
    }
}
