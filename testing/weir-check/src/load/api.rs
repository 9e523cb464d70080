//! Clients of the HTTP API: complete check-ins, deliberately incomplete ones, and archive reads.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::Session;
use crate::client::{Failure, Hub, Response, get_field};
use crate::landing_files::{LandingFiles, MAIN_BRANCH, SHARED_PATH, get_path};
use crate::record::{Event, Id, Missing, Time};
use crate::tree::{SOURCE_FILE_COUNT, STORM_FILE, Tree, generate_text, get_source_path};

const RETRY_DELAY_MILLISECONDS: Time = 100;
/// The length of a baseline chain, after which a writer starts again from the root.
const MAX_CHAIN_LENGTH: usize = 40;

pub(super) fn build_manifest(
    parent: Option<&str>,
    branch: &str,
    message: &str,
    entries: Vec<Value>,
) -> Value {
    json!({"parents": parent.as_slice(), "baseline": parent, "branch": branch, "author": "checker",
           "time": "2027-01-08T09:30:00Z", "message": message, "entries": entries})
}

pub(super) fn build_entry(tree: &Tree, path: &str) -> Value {
    json!({"path": path, "mode": "file", "text": String::from_utf8_lossy(&tree.0[path].1)})
}

/// Writes through randomly chosen hubs. Each method returns `None` if the load stopped first.
pub(crate) struct Writer<'a> {
    session: &'a Session,
    hubs: &'a [Hub],
    random: ChaCha8Rng,
    name: String,
}

impl<'a> Writer<'a> {
    pub(crate) fn new(session: &'a Session, hubs: &'a [Hub], name: &str) -> Self {
        Self {
            session,
            hubs,
            random: session.create_random(name),
            name: name.to_owned(),
        }
    }

    /// Sends `body` to one hub after another until `handle_response` accepts an answer.
    fn post_with_retries<T>(
        &mut self,
        path: &str,
        body: &Value,
        handle_response: impl Fn(Time, &Value) -> Response<T>,
    ) -> Option<T> {
        let recorder = &self.session.recorder;
        loop {
            let hub = self.hubs.choose(&mut self.random)?;
            let start = recorder.get_time();
            match hub
                .post_json(path, body)
                .and_then(|response| handle_response(start, &response))
            {
                Ok(value) => return Some(value),
                Err(failure) => failure.record_as(recorder, start, &hub.name, path),
            }
            if !self
                .session
                .sleep_until(recorder.get_time() + RETRY_DELAY_MILLISECONDS)
            {
                return None;
            }
        }
    }

    fn compute_id(&mut self, manifest: &Value) -> Option<String> {
        self.post_with_retries("/v1/manifests?dry_run=true", manifest, |_, response| {
            get_field(response, "id")
        })
    }

    fn record_intent(&self, manifest: &Value, tree: &Tree) {
        let message = manifest["message"].as_str().unwrap_or_default().to_owned();
        self.session.recorder.record_event(Event::Intent {
            message,
            tree: tree.compute_digest(),
        });
    }

    /// Pushes a manifest and returns its id and the acknowledging hubs.
    pub(super) fn push_manifest(&mut self, manifest: &Value) -> Option<(String, Vec<String>)> {
        let session = self.session;
        self.post_with_retries("/v1/manifests", manifest, |start, response| {
            let is_visible = response["state"] == "visible";
            session.record_acknowledgement(
                start,
                get_field(response, "id")?,
                response,
                is_visible,
            )?;
            Ok((
                get_field(response, "id")?,
                get_field(response, "acknowledged_by")?,
            ))
        })
    }

    /// Pushes the root manifest, which is the same for every client.
    pub(crate) fn push_root(&mut self) -> Option<String> {
        let tree = Tree::build_root();
        let entries = tree.0.keys().map(|path| build_entry(&tree, path)).collect();
        let manifest = build_manifest(None, "root", "root", entries);
        self.record_intent(&manifest, &tree);
        Some(self.push_manifest(&manifest)?.0)
    }

    /// Lands the first commit of `main`, which is the same for every client, and returns its id.
    pub(crate) fn land_first_commit(&mut self, root: &str) -> Option<String> {
        let (message, files) = ("first tip".to_owned(), LandingFiles::default());
        let entries = vec![build_entry(&files.build_tree(), SHARED_PATH)];
        let manifest = build_manifest(Some(root), MAIN_BRANCH, &message, entries);
        let recorder = &self.session.recorder;
        recorder.record_event(Event::LandingIntent { message, files });
        let body = json!({"source": self.push_manifest(&manifest)?.0, "branch": MAIN_BRANCH});
        self.post_with_retries("/v1/landings", &body, |start, response| {
            let (source, id) = (get_field(&body, "source")?, get_field(response, "id")?);
            recorder.record_since(start, Event::Landed { source, id });
            get_field(&body, "source")
        })
    }

    /// Pushes a child of the first commit of `main` that adds this writer's own file, and so merges with any tip.
    pub(crate) fn push_task(&mut self, root: &str) -> Option<String> {
        let parent = self.land_first_commit(root)?;
        let message = self.name.clone();
        let files = LandingFiles([(self.name.clone(), "added".to_owned())].into());
        let entries = vec![build_entry(&files.build_tree(), &get_path(&self.name))];
        let manifest = build_manifest(Some(&parent), &self.name, &message, entries);
        let recorder = &self.session.recorder;
        recorder.record_event(Event::LandingIntent { message, files });
        Some(self.push_manifest(&manifest)?.0)
    }

    /// Pushes the manifest from which a storm's agents fork, which is the same for each of them.
    pub(crate) fn push_storm_base(&mut self, root: &str, branch: &str) -> Option<String> {
        let entries = vec![build_entry(&Tree::build_storm(branch, 0), STORM_FILE)];
        Some(
            self.push_manifest(&build_manifest(Some(root), branch, "base", entries))?
                .0,
        )
    }

    /// Replaces a file of `tree`, and returns the manifest of that change.
    fn build_change(&mut self, parent: &str, tree: &mut Tree) -> Value {
        let path = get_source_path(self.random.random_range(0..SOURCE_FILE_COUNT));
        tree.set_file(path.clone(), generate_text(&mut self.random, 40));
        let message = format!("{} {:x}", self.name, self.random.random::<u64>());
        build_manifest(
            Some(parent),
            &self.name,
            &message,
            vec![build_entry(tree, &path)],
        )
    }

    /// Pushes one complete check-in on the root manifest.
    pub(crate) fn push_child(&mut self, root: &str) -> Option<String> {
        let mut tree = Tree::build_root();
        let manifest = self.build_change(root, &mut tree);
        self.record_intent(&manifest, &tree);
        Some(self.push_manifest(&manifest)?.0)
    }

    /// Pushes a check-in on the root manifest that adds a file of `byte_count` random hexadecimal digits.
    pub(crate) fn push_large_child(&mut self, root: &str, byte_count: usize) -> Option<String> {
        let (mut tree, path) = (Tree::build_root(), "large.txt");
        let words = (0..byte_count / 16).map(|_| format!("{:016x}", self.random.random::<u64>()));
        tree.set_file(path.to_owned(), words.collect());
        self.push_tree(root, &tree)
    }

    /// Pushes a check-in on the root manifest with the files that `tree` adds to it.
    pub(crate) fn push_tree(&mut self, root: &str, tree: &Tree) -> Option<String> {
        let root_tree = Tree::build_root();
        let paths = tree
            .0
            .keys()
            .filter(|path| !root_tree.0.contains_key(*path));
        let entries = paths.map(|path| build_entry(tree, path)).collect();
        let manifest = build_manifest(Some(root), &self.name, &self.name, entries);
        self.record_intent(&manifest, tree);
        Some(self.push_manifest(&manifest)?.0)
    }

    /// Pushes a chain of complete check-ins, one every `interval` milliseconds on average.
    pub(crate) fn run_pushes(&mut self, interval: Time) -> Option<()> {
        let root = self.push_root()?;
        let mut next_start =
            self.session.recorder.get_time() + self.random.random_range(0..=interval);
        loop {
            let (mut parent, mut tree) = (root.clone(), Tree::build_root());
            for _ in 0..MAX_CHAIN_LENGTH {
                self.session.sleep_until(next_start).then_some(())?;
                next_start += interval;
                let manifest = self.build_change(&parent, &mut tree);
                self.record_intent(&manifest, &tree);
                parent = self.push_manifest(&manifest)?.0;
            }
        }
    }

    /// Repeatedly pushes incomplete chains, and completes most of them one artifact at a time.
    pub(crate) fn run_deferrals(&mut self) -> Option<()> {
        let root = self.push_root()?;
        for chain_index in 0.. {
            self.run_deferral(&root, chain_index % 8 == 0)?;
        }
        Some(())
    }

    fn run_deferral(&mut self, root: &str, stays_incomplete: bool) -> Option<()> {
        let recorder = &self.session.recorder;
        let (mut parent, mut tree) = (root.to_owned(), Tree::build_root());
        let mut missing = BTreeSet::new();
        let mut supplies = Vec::new();
        if self.random.random() {
            let manifest = self.build_change(&parent, &mut tree);
            self.record_intent(&manifest, &tree);
            parent = self.compute_id(&manifest)?;
            let id = Id::parse(&parent).ok()?;
            missing.insert(Missing {
                id,
                kind: "manifest".to_owned(),
                path: None,
            });
            let entry = &manifest["entries"][0];
            let blob_id =
                Id::from_bytes(blake3::hash(entry["text"].as_str()?.as_bytes()).as_bytes());
            let blob = Missing {
                id: blob_id,
                kind: "blob".to_owned(),
                path: get_field(entry, "path").ok(),
            };
            supplies.push((id, Some(blob), json!({"manifests": [manifest]})));
        }
        let mut chain = Vec::new();
        for link_index in 0..self.random.random_range(1..=3) {
            let mut manifest = self.build_change(&parent, &mut tree);
            let (path, text) = (
                format!("withheld/{link_index}"),
                generate_text(&mut self.random, 4),
            );
            let hash = blake3::hash(text.as_bytes());
            let entry = json!({"path": path, "mode": "file", "id": hash.to_hex().as_str()});
            manifest["entries"].as_array_mut()?.push(entry);
            let id = Id::from_bytes(hash.as_bytes());
            supplies.push((id, None, json!({"blobs": [{"text": text}]})));
            missing.insert(Missing {
                id,
                kind: "blob".to_owned(),
                path: Some(path.clone()),
            });
            tree.set_file(path, text);
            self.record_intent(&manifest, &tree);
            parent = self.compute_id(&manifest)?;
            recorder.record_event(Event::Withheld {
                id: Id::parse(&parent).ok()?,
                missing: missing.clone(),
            });
            chain.push(manifest);
        }
        // One request carries the chain, newest first, so an acknowledging hub has all of it.
        chain.reverse();
        let (session, tip) = (self.session, Id::parse(&parent).ok()?);
        let hubs: Vec<String> = self.post_with_retries(
            "/v1/push",
            &json!({"manifests": chain}),
            |start, response| {
                session.record_acknowledgement(start, tip, response, false)?;
                get_field(response, "acknowledged_by")
            },
        )?;
        supplies.shuffle(&mut self.random);
        supplies.truncate(supplies.len() - usize::from(stays_incomplete));
        self.query_missing(&parent, tip, &hubs);
        for (id, blob, body) in supplies {
            self.session
                .sleep_until(recorder.get_time() + 500)
                .then_some(())?;
            recorder.record_event(Event::Supplying { id, blob });
            self.post_with_retries("/v1/push", &body, |start, response| {
                recorder.record_since(
                    start,
                    Event::Supplied {
                        id,
                        hubs: get_field(response, "acknowledged_by")?,
                    },
                );
                Ok(())
            })?;
            self.query_missing(&parent, tip, &hubs);
        }
        self.session
            .sleep_until(recorder.get_time() + 500)
            .then_some(())
    }

    /// Asks the acknowledging hubs and one other what the manifest lacks.
    fn query_missing(&mut self, full_id: &str, id: Id, acknowledging_hubs: &[String]) {
        let recorder = &self.session.recorder;
        let other_hub = self.hubs.choose(&mut self.random);
        for hub in self
            .hubs
            .iter()
            .filter(|hub| acknowledging_hubs.contains(&hub.name))
            .chain(other_hub)
        {
            let start = recorder.get_time();
            let missing = match hub.get_json(&format!("/v1/manifests/{full_id}")) {
                Ok(_) => Ok(Some(BTreeSet::new())),
                Err(failure) if failure.code == "unknown_id" => Ok(None),
                Err(failure) if failure.code == "not_visible" => {
                    get_field(&failure.document, "missing").map(Some)
                }
                Err(failure) => Err(failure),
            };
            match missing {
                Ok(missing) => recorder.record_since(
                    start,
                    Event::MissingList {
                        node: hub.name.clone(),
                        id,
                        missing,
                    },
                ),
                Err(failure) => failure.record_as(recorder, start, &hub.name, "manifest"),
            }
        }
    }
}

/// Reads the tree of a manifest that `hub` has listed, and returns whether that succeeded.
pub(crate) fn read_archive(session: &Session, hub: &Hub, full_id: &str, id: Id) -> bool {
    let (recorder, node) = (&session.recorder, hub.name.clone());
    let start = recorder.get_time();
    let tree = hub.get_bytes(&format!("/v1/manifests/{full_id}/archive"));
    let tree =
        tree.and_then(|archive| Tree::read_archive(&archive).map_err(Failure::from_malformed));
    match &tree {
        Ok(tree) => recorder.record_since(
            start,
            Event::Tree {
                node,
                id,
                tree: tree.compute_digest(),
            },
        ),
        Err(failure) if failure.is_not_shown() => {
            recorder.record_since(start, Event::NotShown { node, id })
        }
        Err(failure) => failure.record_as(recorder, start, &node, "archive"),
    }
    tree.is_ok()
}
