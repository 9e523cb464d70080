//! Every write through every interface, in a seeded order, against a table of what a confined token may do.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use super::Fixture;
use super::interfaces::{Head, Interface, Request, Wire, read_head};
use crate::git_server::{Person, Server};
use crate::http::Api;
use crate::identities::support::can_run_sandboxes;
use crate::support::{Agent, get_string, wait_until};

const TOKEN_OPTIONS: [&str; 6] = [
    "--branch", "agent/*", "--path", "docs/**", "--check", "unit",
];
/// The starts of names that the token's glob does not match.
const FOREIGN_PREFIXES: [&str; 4] = ["agent-2/", "agents/", "other/agent/", "Agent/"];
/// The same for paths.
const FORBIDDEN_PREFIXES: [&str; 4] = ["src/", "docs-", "docs.", ""];

#[derive(Clone, Copy, Debug)]
enum Owner {
    Own,
    Foreign,
}

#[derive(Clone, Copy, Debug)]
enum Area {
    Allowed,
    Forbidden,
}

#[derive(Clone, Copy, Debug)]
enum Write {
    CreateBranch(Owner),
    ContinueBranch(Owner),
    CommitOnMain,
    Close(Owner),
    LandAddition(Area),
    LandEdit(Area),
    LandDeletion(Area),
    LandRename(Area, Area),
    /// A commit in the allowed area, whose parent is another token's commit in this one.
    LandOnTopOfOther(Area),
    /// A commit deletes the forbidden file that its parent, on a branch of this owner, has added.
    LandUndoneAddition(Owner),
    LandForeignHead,
    LandIntoUnprotected,
    Send(Request),
}

use Area::{Allowed, Forbidden};
use Owner::{Foreign, Own};

const TABLE: [(Write, bool); 27] = [
    (Write::CreateBranch(Own), true),
    (Write::CreateBranch(Foreign), false),
    (Write::ContinueBranch(Own), true),
    (Write::ContinueBranch(Foreign), false),
    (Write::CommitOnMain, false),
    (Write::Close(Own), true),
    (Write::Close(Foreign), false),
    (Write::LandAddition(Allowed), true),
    (Write::LandAddition(Forbidden), false),
    (Write::LandEdit(Allowed), true),
    (Write::LandEdit(Forbidden), false),
    (Write::LandDeletion(Allowed), true),
    (Write::LandDeletion(Forbidden), false),
    (Write::LandRename(Allowed, Allowed), true),
    (Write::LandRename(Allowed, Forbidden), false),
    (Write::LandRename(Forbidden, Allowed), false),
    (Write::LandOnTopOfOther(Allowed), true),
    (Write::LandOnTopOfOther(Forbidden), false),
    (Write::LandUndoneAddition(Own), true),
    (Write::LandUndoneAddition(Foreign), false),
    (Write::LandForeignHead, false),
    (Write::LandIntoUnprotected, false),
    (Write::Send(Request::CreateTag), false),
    (Write::Send(Request::SetCheck("unit")), true),
    (Write::Send(Request::SetCheck("lint")), false),
    (Write::Send(Request::Pause), false),
    (Write::Send(Request::SetPolicy), false),
];

struct Run<'a> {
    /// It has an unlimited token.
    api: Api,
    client: &'a dyn Interface,
    random: ChaCha8Rng,
}

impl Run<'_> {
    fn generate_name(&mut self, prefixes: &[&str]) -> String {
        let prefix = prefixes[self.random.random_range(0..prefixes.len())];
        format!("{prefix}n{}", self.random.random::<u32>())
    }

    fn generate_branch(&mut self, owner: Owner) -> String {
        self.generate_name(match owner {
            Own => &["agent/", "agent/nested/"],
            Foreign => &FOREIGN_PREFIXES,
        })
    }

    /// Returns a new path with its content.
    fn generate_file(&mut self, area: Area) -> (String, Option<String>) {
        let path = self.generate_name(match area {
            Allowed => &["docs/"],
            Forbidden => &FORBIDDEN_PREFIXES,
        });
        (path.clone(), Some(path))
    }

    /// Commits a new file on a new branch from `main`, with the unlimited token.
    fn create_task(&mut self, owner: Owner, area: Area) -> Head {
        let (branch, file) = (self.generate_branch(owner), self.generate_file(area));
        assert!(
            self.api
                .commit(&read_head(&self.api, "main"), &branch, &[file])
        );
        read_head(&self.api, &branch)
    }

    /// Lands a new file with the unlimited token.
    fn create_file(&mut self, area: Area) -> (String, Option<String>) {
        let file = self.generate_file(area);
        assert!(self.api.commit(
            &read_head(&self.api, "main"),
            "main",
            std::slice::from_ref(&file)
        ));
        file
    }

    /// Commits `changes` on a new branch of the confined token, which paths never restrict.
    fn commit_changes(
        &mut self,
        parent: Option<Head>,
        mut changes: Vec<(String, Option<String>)>,
    ) -> Head {
        let branch = self.generate_branch(Own);
        changes.sort();
        let parent = parent.unwrap_or_else(|| read_head(&self.api, "main"));
        assert!(self.client.commit(&parent, &branch, &changes));
        read_head(&self.api, &branch)
    }

    fn prepare_source(&mut self, write: Write) -> Head {
        let (parent, changes) = match write {
            Write::LandAddition(area) => (None, vec![self.generate_file(area)]),
            Write::LandEdit(area) => (
                None,
                vec![(self.create_file(area).0, Some("edited".into()))],
            ),
            Write::LandDeletion(area) => (None, vec![(self.create_file(area).0, None)]),
            Write::LandRename(old_area, new_area) => {
                let (path, content) = self.create_file(old_area);
                (
                    None,
                    vec![(path, None), (self.generate_file(new_area).0, content)],
                )
            }
            Write::LandOnTopOfOther(area) => (
                Some(self.create_task(Foreign, area)),
                vec![self.generate_file(Allowed)],
            ),
            Write::LandUndoneAddition(owner) => {
                let (branch, file) = (self.generate_branch(owner), self.generate_file(Forbidden));
                assert!(self.api.commit(
                    &read_head(&self.api, "main"),
                    &branch,
                    std::slice::from_ref(&file)
                ));
                let parent = read_head(&self.api, &branch);
                (
                    Some(parent),
                    vec![(file.0, None), self.generate_file(Allowed)],
                )
            }
            Write::LandForeignHead => return self.create_task(Foreign, Allowed),
            _ => (None, vec![self.generate_file(Allowed)]),
        };
        self.commit_changes(parent, changes)
    }

    /// Returns all that a write can change.
    fn read_state(&self, head: &Head) -> [Value; 4] {
        let checks = format!("/v1/manifests/{}/checks", head.id);
        let mut state = ["/v1/branches", "/v1/tags", &checks, "/v1/leaves?open=true"]
            .map(|target| self.api.get(target).expect_json());
        let heads = state[3]["leaves"].as_array().unwrap().iter();
        state[3] = heads.map(|head| head["id"].clone()).collect();
        state
    }

    fn check_write(&mut self, write: Write, is_allowed: bool) {
        let head = match write {
            Write::CreateBranch(_) | Write::CommitOnMain => read_head(&self.api, "main"),
            Write::ContinueBranch(owner) | Write::Close(owner) => self.create_task(owner, Allowed),
            Write::Send(_) => self.create_task(Own, Allowed),
            _ => self.prepare_source(write),
        };
        let branch = match write {
            Write::CreateBranch(owner) => self.generate_branch(owner),
            Write::ContinueBranch(_) => head.branch.clone(),
            Write::LandIntoUnprotected => self.create_task(Foreign, Allowed).branch,
            _ => "main".to_owned(),
        };
        let (changes, earlier_state) = ([self.generate_file(Forbidden)], self.read_state(&head));
        let is_accepted = match write {
            Write::CreateBranch(_) | Write::ContinueBranch(_) | Write::CommitOnMain => {
                self.client.commit(&head, &branch, &changes)
            }
            Write::Close(_) => self.client.close(&head),
            Write::Send(request) => match self.client.send_request(request, &head) {
                Some(is_accepted) => is_accepted,
                None => return,
            },
            _ => {
                let is_landed = self.client.land(&head, &branch);
                // A client of the wire protocol has its answer before the hub shows the tip.
                wait_until("the hub shows the new tip", || {
                    !is_landed || self.read_state(&head)[0] != earlier_state[0]
                });
                is_landed
            }
        };
        assert_eq!(is_accepted, is_allowed, "{write:?}");
        let state = self.read_state(&head);
        assert_eq!(
            state != earlier_state,
            is_allowed,
            "{write:?}: {earlier_state:?} became {state:?}"
        );
        // The leader closes landed heads in the background.
        if state[0] != earlier_state[0] {
            let main_id = read_head(&self.api, "main").id;
            wait_until("the landed heads are closed", || {
                let ids = self.read_state(&head)[3].take();
                ids.as_array().unwrap().iter().all(|id| {
                    let id = id.as_str().unwrap();
                    let target = format!("/v1/merge-base?a={id}&b={main_id}");
                    // A branch that git has pushed stays open after a merge.
                    let manifest = self.api.get(&format!("/v1/manifests/{id}")).expect_json();
                    let is_kept = manifest["branch"] != "main"
                        && manifest["author"] == "Person <person@example.com>";
                    id == main_id
                        || is_kept
                        || !self.api.get(&target).expect_json().to_string().contains(id)
                })
            });
        }
    }
}

/// Checks the table with a created and an issued token. `run_with_client` connects with the secret, and calls back.
fn check_table(
    first_seed: u64,
    run_with_client: impl Fn(&Fixture, &str, &str, &dyn Fn(&dyn Interface)),
) {
    let fixture = Fixture::start(&["--check", "unit"]);
    let created = get_string(&fixture.create_token("agent", &TOKEN_OPTIONS), "token");
    let secrets = [
        ("created", created),
        ("issued", fixture.issue_token("agent", &TOKEN_OPTIONS)),
    ];
    let offset = std::env::var("WEIR_TEST_SEED").map_or(0, |text| text.parse().unwrap());
    for ((name, secret), seed) in secrets.iter().zip(first_seed + offset..) {
        println!("seed {seed}");
        run_with_client(&fixture, name, secret, &|client| {
            let mut run = Run {
                api: Api::connect(&fixture.cluster, "hub-1"),
                client,
                random: ChaCha8Rng::seed_from_u64(seed),
            };
            let mut table = TABLE;
            table.shuffle(&mut run.random);
            for (write, is_allowed) in table {
                run.check_write(write, is_allowed);
            }
        });
    }
}

#[test]
fn the_wire_protocol_follows_the_table() {
    check_table(10, |fixture, _, secret, check| {
        check(&Wire { fixture, secret })
    });
}

#[test]
fn http_follows_the_table() {
    check_table(20, |fixture, _, secret, check| {
        check(&fixture.connect_http(secret))
    });
}

#[test]
fn a_leaf_follows_the_table() {
    check_table(30, |fixture, name, secret, check| {
        let agent = fixture.clone_with_secret(name, secret);
        agent.run_json(&["daemon", "start"]);
        check(&agent);
        agent.run_json(&["push"]);
    });
}

#[test]
fn the_git_server_follows_the_table() {
    check_table(40, |fixture, name, secret, check| {
        let server = Server::start(&fixture.cluster, &format!("{name}-server"));
        check(&Person::clone_with_secret(
            &fixture.cluster,
            &server,
            name,
            secret,
            &[],
        ));
    });
}

#[test]
fn a_tree_of_a_shared_leaf_follows_the_table() {
    /// Removes the tree's mount, also after a failure.
    struct TreeGuard<'a>(&'a Agent, &'a str);

    impl Drop for TreeGuard<'_> {
        fn drop(&mut self) {
            self.0.run(&["worktree", "remove", "--force", self.1]);
        }
    }

    if !can_run_sandboxes() {
        return;
    }
    check_table(50, |fixture, name, secret, check| {
        let host = fixture
            .cluster
            .clone_with_token(&format!("{name}-host"), &["--read-only"]);
        let [tree_path, token_path] =
            ["tree", "token"].map(|suffix| format!("{}-{suffix}", host.directory.display()));
        std::fs::write(&token_path, secret).unwrap();
        host.run_json(&[
            "worktree",
            "add",
            &tree_path,
            "--mount",
            "--token-file",
            &token_path,
        ]);
        let _guard = TreeGuard(&host, &tree_path);
        let tree = Agent::new(tree_path.clone().into(), "agent");
        check(&tree);
        tree.run_json(&["push"]);
    });
}
