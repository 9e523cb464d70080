//! Records what one node shows, over time.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::thread;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::Value;

use crate::client::{Cli, List, Node, Response, get_field};
use crate::load::{Phase, Session};
use crate::record::{Event, Id, Manifest, Missing, Role, Time};
use crate::sandbox::TREE_TOKEN_PREFIX;
use crate::tree::STORM_PREFIX;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Short, so that the observer gets a restarted node's earliest answer.
const RETRY_INTERVAL: Duration = Duration::from_millis(3);
const FIRST_PAGE_LIMIT: usize = 64;
const MAX_PAGE_LIMIT: usize = 16_384;
/// Complete listings are spaced by this multiple of the last one's duration, which bounds their load.
const COMPLETE_LISTING_SPACING: u64 = 50;
/// Short, because the observer lists nothing while it pulls.
const PULL_TIMEOUT_SECONDS: u64 = 1;
/// More generations than any branch has.
const WHOLE_DEPTH: &str = "1000000";

#[derive(Deserialize)]
struct Head {
    id: Id,
    branch: String,
    closed: bool,
}

#[derive(Deserialize)]
struct Deferred {
    id: Id,
    missing: BTreeSet<Missing>,
}

/// The only reader of a node's timeline, so its listings are totally ordered.
pub(crate) struct Observer<'a> {
    session: &'a Session,
    node: &'a dyn Node,
    role: Role,
    known: HashSet<Id>,
    /// The last recorded `pushed_by` of each commit of a tree with its own token.
    pushers: HashMap<Id, Option<String>>,
    next_complete_listing: Time,
    next_snapshot: Time,
    /// The error code of the last poll, if it failed.
    failure_code: Option<String>,
    /// The leaf to pull or widen under load, before some complete listings.
    pulling_leaf: Option<&'a Cli>,
    random: ChaCha8Rng,
}

impl<'a> Observer<'a> {
    pub(crate) fn new(session: &'a Session, node: &'a dyn Node, role: Role) -> Self {
        session.recorder.record_event(Event::Observer {
            node: node.get_name().to_owned(),
            role,
        });
        Self {
            session,
            node,
            role,
            known: HashSet::new(),
            pushers: HashMap::new(),
            next_complete_listing: 0,
            next_snapshot: 0,
            failure_code: None,
            pulling_leaf: None,
            random: session.create_random(node.get_name()),
        }
    }

    /// Makes the observer pull `leaf`, or widen its scope, from the next poll on. Other leaves depend on their feed.
    pub(crate) fn enable_pulls(&mut self, leaf: &'a Cli) {
        self.pulling_leaf = Some(leaf);
        self.next_complete_listing = self
            .next_complete_listing
            .min(self.session.recorder.get_time());
    }

    /// Pulls or widens. If that fetched whole branches, returns the event to record after the next listing.
    fn pull_leaf(&mut self, leaf: &Cli) -> Response<Option<Event>> {
        let node = leaf.node.clone();
        let (document, glob) = if self.role == Role::WidenedLeaf {
            let writer = ["agent", "api"]
                .choose(&mut self.random)
                .expect("the array has elements");
            let branch = format!("{writer}-{}", self.random.random_range(0..16));
            let depth = *["1", "2", "5", WHOLE_DEPTH]
                .choose(&mut self.random)
                .expect("the array has elements");
            let arguments = ["scope", "widen", "--branch", &branch, "--depth", depth];
            let document = leaf.run_command(PULL_TIMEOUT_SECONDS, &arguments)?;
            let is_whole = depth == WHOLE_DEPTH;
            let event = Event::Widened {
                node: node.clone(),
                branch: branch.clone(),
                is_whole,
            };
            self.session.recorder.record_event(event);
            (document, is_whole.then_some(branch))
        } else {
            let prefix = if self.role.is_scoped() {
                STORM_PREFIX
            } else {
                ""
            };
            (
                leaf.run_command(PULL_TIMEOUT_SECONDS, &["pull"])?,
                Some(format!("{prefix}*")),
            )
        };
        let Some(glob) = glob.filter(|_| document["state"] == "serving") else {
            return Ok(None);
        };
        // A relay's client keeps its feed if it loses its hub after the pull. The result then names no hub to compare with.
        if self.role == Role::FullLeaf && document.get("hub") == Some(&Value::Null) {
            return Ok(None);
        }
        Ok(Some(Event::Pulled {
            node,
            hub: get_field(&document, "hub")?,
            glob,
        }))
    }

    /// Polls until the session ends, passing each newly visible manifest's JSON to `handle_manifest`.
    pub(crate) fn run(&mut self, mut handle_manifest: impl FnMut(Value)) {
        while self.session.get_phase() != Phase::Finished {
            self.poll_node(&mut handle_manifest);
            thread::sleep(if self.failure_code.is_some() {
                RETRY_INTERVAL
            } else {
                POLL_INTERVAL
            });
        }
    }

    /// Lists the timeline once. The first answer after a failure is a complete listing.
    pub(crate) fn poll_node(&mut self, handle_manifest: &mut impl FnMut(Value)) {
        let recorder = &self.session.recorder;
        let start = recorder.get_time();
        let takes_snapshot =
            self.session.get_phase() == Phase::Settling && start >= self.next_snapshot;
        let is_complete = takes_snapshot || start >= self.next_complete_listing;
        // The first answer after a failure must come from the node's own disk.
        let can_pull = is_complete && self.next_complete_listing != 0 && self.session.is_loading();
        let pull = self.pulling_leaf.filter(|_| can_pull).and_then(|leaf| {
            let pull = self.pull_leaf(leaf);
            pull.inspect_err(|failure| failure.record_as(recorder, start, &leaf.node, "pull"))
                .ok()?
        });
        let listing_start = recorder.get_time();
        let mut outcome = self.list_timeline(is_complete, handle_manifest);
        if let (Ok(()), Some(pull)) = (&outcome, pull) {
            recorder.record_since(start, pull);
        }
        if self.role.follows_main() {
            outcome = outcome.and_then(|()| self.record_tip());
        }
        if takes_snapshot {
            outcome = outcome.and_then(|()| self.take_snapshot());
        }
        let end = recorder.get_time();
        let previous_code = self.failure_code.take();
        if let Err(mut failure) = outcome {
            // A restart between two pages may invalidate the cursor.
            failure.is_retryable |= failure.code == "invalid_cursor";
            if previous_code.as_ref() != Some(&failure.code) {
                failure.record_as(recorder, start, self.node.get_name(), "list");
            }
            self.failure_code = Some(failure.code);
            self.next_complete_listing = 0;
        } else if is_complete {
            self.next_complete_listing =
                end + ((end - listing_start) * COMPLETE_LISTING_SPACING).clamp(1000, 60_000);
            if takes_snapshot {
                self.next_snapshot = end + ((end - start) * 3).min(5000);
            }
        }
    }

    /// Reads pages of growing size until the list ends or `is_last` accepts a page's last element.
    fn read_list(&self, list: List, is_last: impl Fn(&Value) -> bool) -> Response<Vec<Value>> {
        let mut elements = Vec::new();
        let mut cursor: Option<String> = None;
        let mut limit = FIRST_PAGE_LIMIT;
        loop {
            let mut page = self.node.get_page(list, limit, cursor.as_deref())?;
            cursor = get_field(&page, "next_cursor")?;
            if let Some(page_elements) = page[list.get_field_name()].as_array_mut() {
                elements.append(page_elements);
            }
            if cursor.is_none() || elements.last().is_some_and(&is_last) {
                return Ok(elements);
            }
            limit = (limit * 4).min(MAX_PAGE_LIMIT);
        }
    }

    fn list_timeline(
        &mut self,
        is_complete: bool,
        handle_manifest: &mut impl FnMut(Value),
    ) -> Response<()> {
        let start = self.session.recorder.get_time();
        let is_known =
            |manifest: &Value| get_field(manifest, "id").is_ok_and(|id| self.known.contains(&id));
        let manifests = self.read_list(List::Timeline, |manifest| {
            !is_complete && is_known(manifest)
        })?;
        let ids = manifests
            .iter()
            .map(|manifest| get_field(manifest, "id"))
            .collect::<Response<Vec<Id>>>()?;
        if self.role == Role::Hub {
            for (&id, manifest) in ids.iter().zip(&manifests) {
                self.record_pusher(id, manifest);
            }
        }
        let mut absent = Vec::new();
        if is_complete {
            let listed: HashSet<Id> = ids.iter().copied().collect();
            absent.extend(self.known.difference(&listed));
            self.known.retain(|id| listed.contains(id));
        }
        let (added, new_manifests): (Vec<Id>, Vec<Value>) = ids
            .into_iter()
            .zip(manifests)
            .filter(|(id, _)| self.known.insert(*id))
            .unzip();
        if is_complete || !added.is_empty() {
            let node = self.node.get_name().to_owned();
            self.session.recorder.record_since(
                start,
                Event::Listing {
                    node,
                    is_complete,
                    added,
                    absent,
                },
            );
        }
        for manifest in new_manifests {
            handle_manifest(manifest);
        }
        Ok(())
    }

    /// Records the pusher of the listed `manifest`, if that has changed and a tree's token is involved.
    fn record_pusher(&mut self, id: Id, manifest: &Value) {
        let [author, pushed_by] =
            ["author", "pushed_by"].map(|field| manifest[field].as_str().map(str::to_owned));
        let mut names = author.iter().chain(&pushed_by);
        if names.any(|name| name.starts_with(TREE_TOKEN_PREFIX))
            && self.pushers.insert(id, pushed_by.clone()).as_ref() != Some(&pushed_by)
        {
            self.session.recorder.record_event(Event::Pusher {
                node: self.node.get_name().to_owned(),
                id,
                author: author.unwrap_or_default(),
                pushed_by,
            });
        }
    }

    fn record_tip(&self) -> Response<()> {
        let start = self.session.recorder.get_time();
        self.session.record_tips(start, self.node, false)
    }

    fn take_snapshot(&self) -> Response<()> {
        let start = self.session.recorder.get_time();
        let heads: Vec<Head> = parse_value(self.read_list(List::Heads, |_| false)?.into())?;
        let (heads, others): (Vec<_>, Vec<_>) = heads
            .iter()
            .filter(|head| !self.role.is_scoped() || !head.closed)
            .partition(|head| self.role.follows_branch(&head.branch));
        let mut other_heads = BTreeMap::new();
        for head in others {
            let digest = other_heads.entry(head.branch.clone()).or_insert(Id(0));
            *digest = Id::compute_digest([*digest, head.id]);
        }
        let heads = Id::compute_digest(heads.iter().map(|head| head.id));
        let deferred: Vec<Deferred> =
            parse_value(self.read_list(List::Deferred, |_| false)?.into())?;
        let deferred: BTreeMap<_, _> = deferred
            .into_iter()
            .map(|entry| (entry.id, entry.missing))
            .collect();
        let node = self.node.get_name().to_owned();
        self.session.recorder.record_since(
            start,
            Event::Snapshot {
                node,
                heads,
                other_heads,
                deferred,
            },
        );
        Ok(())
    }
}

fn parse_value<T: serde::de::DeserializeOwned>(value: Value) -> Response<T> {
    serde_json::from_value(value).map_err(crate::client::Failure::from_malformed)
}

/// Parses an element of the timeline into its full id and its header.
pub(crate) fn parse_manifest(manifest: Value) -> Response<(String, Manifest)> {
    Ok((get_field(&manifest, "id")?, parse_value(manifest)?))
}
