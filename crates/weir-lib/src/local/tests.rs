//! Tests of the queries on a real store with an in-memory disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::limits::MAX_MESSAGE_BYTES;
use weir_format::{
    Artifact, Entry, Kind, Manifest, ManifestHeader, Mode, Origin, Record, Reference,
};
use weir_store::disk::MemoryDisk;
use weir_store::{Arrival, StoreOptions, StoreWriter};

use super::*;
use crate::{ManifestRecord, Page};

struct Node {
    writer: StoreWriter,
    queries: LocalQueries,
}

impl Node {
    /// Starts with the empty blob, which every file of [`build_manifest`] has as its content.
    fn new() -> Self {
        let (writer, _) =
            StoreWriter::open(Arc::new(MemoryDisk::new(0)), StoreOptions::for_leaf()).unwrap();
        let store = writer.store().clone();
        let queries = LocalQueries::new(
            store.clone(),
            History::new(Arc::new(store)),
            SharedState::default(),
        );
        let mut node = Self { writer, queries };
        node.add_records(&[Record::from_content(Kind::Blob, "").unwrap()]);
        node
    }

    fn add_records(&mut self, records: &[Record]) {
        let records = self.writer.store().verify_records(records).unwrap();
        self.writer
            .append(Origin::LOCAL, 0, records, Arrival::default())
            .unwrap();
        self.writer.flush().unwrap();
    }

    fn add_manifests<'a>(&mut self, manifests: impl IntoIterator<Item = &'a Manifest>) {
        for manifest in manifests {
            self.add_records(&[Record::from_artifact(&Artifact::Manifest(manifest.clone()))]);
        }
    }

    fn list_log_ids(&self, query: &LogQuery, page_size: usize) -> Vec<Id> {
        let records = read_in_pages(page_size, |page| self.queries.list_manifests(query, page));
        records
            .iter()
            .map(|record: &ManifestRecord| record.id)
            .collect()
    }
}

fn read_in_pages<P: Page>(
    page_size: usize,
    list: impl Fn(&PageRequest) -> ApiResult<P>,
) -> Vec<P::Record> {
    let (mut records, mut cursor) = (Vec::new(), None);
    loop {
        let page_records;
        (page_records, cursor) = list(&PageRequest {
            limit: Some(page_size),
            cursor,
        })
        .unwrap()
        .into_parts();
        records.extend(page_records);
        if cursor.is_none() {
            return records;
        }
    }
}

fn create_header(branch: &str, parents: &[Id], time_microseconds: i64) -> ManifestHeader {
    let (branch, baseline) = (branch.to_owned(), parents.first().copied());
    ManifestHeader {
        parents: parents.to_vec(),
        baseline,
        branch,
        time_microseconds,
        ..Default::default()
    }
}

fn build_manifest(header: &ManifestHeader, path: &str, mode: Mode) -> Manifest {
    let file = FileState {
        mode,
        content: Reference::blob(Id::compute(Kind::Blob, b"")),
    };
    Manifest::build(
        header,
        [Entry {
            path: path.as_bytes(),
            file: Some(file),
        }],
    )
    .unwrap()
}

fn build_empty_manifest(branch: &str, parents: &[Id], time_microseconds: i64) -> Manifest {
    Manifest::build(&create_header(branch, parents, time_microseconds), []).unwrap()
}

/// Returns forks and merges with random times, then one merge of 80 of them: more than a cursor holds.
fn generate_history(random: &mut ChaCha8Rng) -> Vec<Manifest> {
    let mut manifests = Vec::new();
    for index in 0..=150 {
        let ids: Vec<Id> = manifests.iter().map(Manifest::id).collect();
        let parent_count = if index == 150 {
            80
        } else {
            random.random_range(1..=2)
        };
        let parents: Vec<Id> = ids.choose_multiple(random, parent_count).copied().collect();
        let header = create_header(
            ["main", "topic"][index % 2],
            &parents,
            random.random_range(0..1 << 40),
        );
        let path = format!(
            "{}/{}",
            random.random_range(0..3),
            random.random_range(0..3)
        );
        manifests.push(build_manifest(
            &header,
            &path,
            *[Mode::File, Mode::Executable].choose(random).unwrap(),
        ));
    }
    manifests
}

#[test]
fn tag_is_listed_only_once_its_commit_is_visible() {
    let mut node = Node::new();
    let header = ManifestHeader {
        branch: "main".to_owned(),
        ..ManifestHeader::default()
    };
    let commit = Manifest::build(&header, []).unwrap();
    let mut value = Vec::new();
    let tag = weir_protocol::Tag::new("v1".to_owned(), commit.id(), Vec::new());
    tag.unwrap().write_to(&mut value);
    let ledger = weir_format::Ledger::Tags;
    let page = weir_format::LedgerPage::build(ledger, None, &[(b"v1".to_vec(), value)]).unwrap();
    let record = weir_protocol::BranchRecord {
        branch: weir_protocol::BranchRecord::get_ledger_name(ledger).to_owned(),
        position: Default::default(),
        state: weir_protocol::BranchState::Ledger(page.to_head()),
        policy: Default::default(),
        is_adopting: false,
        former_tip: None,
    };
    let mut value = vec![1];
    record.write_to(&mut value);
    let key = format!("branch/{}", record.branch);
    node.writer.set_metadata(&key, value.into()).unwrap();
    node.add_records(&[Record::from_artifact(&Artifact::LedgerPage(page))]);
    assert_eq!(node.queries.list_tags().unwrap().tags.len(), 0);
    node.add_manifests([&commit]);
    assert_eq!(node.queries.list_tags().unwrap().tags.len(), 1);
}

#[test]
fn first_tip_that_is_stored_during_a_listing_is_not_a_fork() {
    use weir_protocol::{BranchRecord, BranchState};

    let mut node = Node::new();
    let tip = build_empty_manifest("release", &[], 0);
    node.add_manifests([&tip]);
    let Node { writer, queries } = &mut node;
    let query = HeadsQuery {
        branch: Some("release".to_owned()),
        ..HeadsQuery::default()
    };
    let states = [BranchState::AwaitingFirstTip, BranchState::Tip(tip.id())];
    std::thread::scope(|scope| {
        let writer_thread = scope.spawn(|| {
            for state in states.into_iter().cycle().take(4000) {
                let record = BranchRecord {
                    branch: "release".to_owned(),
                    position: Default::default(),
                    state,
                    policy: Default::default(),
                    is_adopting: false,
                    former_tip: None,
                };
                let mut value = vec![1];
                record.write_to(&mut value);
                writer.set_metadata("branch/release", value.into()).unwrap();
                writer.flush().unwrap();
            }
        });
        while !writer_thread.is_finished() {
            let page = queries.list_heads(&query, &PageRequest::default()).unwrap();
            let heads = Vec::from_iter(page.leaves.iter().map(|head| (head.id, head.fork)));
            assert_eq!(heads, [(tip.id(), false)]);
        }
    });
}

#[test]
fn every_page_size_gives_the_same_list() {
    for seed in 0..4 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut manifests = generate_history(&mut random);
        let tip = manifests.last().unwrap().id();
        let tip_path =
            String::from_utf8(manifests[150].get_entry(0).unwrap().path.to_vec()).unwrap();
        manifests.shuffle(&mut random);
        let mut node = Node::new();
        node.add_manifests(&manifests);

        let timeline = node.list_log_ids(&LogQuery::default(), 1000);
        assert_eq!(
            BTreeSet::from_iter(timeline.clone()),
            manifests.iter().map(Manifest::id).collect()
        );
        for (start, path) in [
            (None, None),
            (Some(tip), None),
            (None, Some("1/")),
            (Some(tip), Some(&*tip_path)),
        ] {
            let query = LogQuery {
                start,
                path: path.map(str::to_owned),
                ..LogQuery::default()
            };
            let expected = node.list_log_ids(&query, 1000);
            assert!(!expected.is_empty());
            for page_size in [1, 7] {
                assert_eq!(
                    node.list_log_ids(&query, page_size),
                    expected,
                    "seed {seed}, {query:?}"
                );
            }
        }
        let list_heads = |size| {
            read_in_pages(size, |page| {
                node.queries.list_heads(&Default::default(), page)
            })
        };
        assert_eq!(list_heads(3), list_heads(1000));
        let list_files = |size| read_in_pages(size, |page| node.queries.list_files(tip, page));
        assert_eq!(list_files(1), list_files(1000));
    }
}

#[test]
fn arrivals_between_pages_do_not_shift_the_timeline() {
    let manifests: Vec<_> = (0..5)
        .map(|time| build_empty_manifest("main", &[], time))
        .collect();
    let mut node = Node::new();
    node.add_manifests(&manifests[..3]);
    let mut page = PageRequest {
        limit: Some(2),
        cursor: None,
    };
    page.cursor = node
        .queries
        .list_manifests(&LogQuery::default(), &page)
        .unwrap()
        .next_cursor;
    node.add_manifests(&manifests[3..]);
    let last_page = node
        .queries
        .list_manifests(&LogQuery::default(), &page)
        .unwrap();
    assert_eq!(
        last_page
            .manifests
            .iter()
            .map(|record| record.id)
            .collect::<Vec<_>>(),
        [manifests[0].id()]
    );
    assert_eq!(last_page.next_cursor, None);
}

#[test]
fn a_position_is_valid_on_another_node_only_after_the_same_set() {
    let [a, b, c] = [0, 1, 2].map(|time| build_empty_manifest("main", &[], time));
    let mut issuer = Node::new();
    issuer.add_manifests([&a, &b]);
    let position = issuer
        .queries
        .get_timeline_end()
        .unwrap()
        .to_string()
        .parse()
        .unwrap();
    let check_position = |manifests: &[&Manifest]| {
        let mut node = Node::new();
        node.add_manifests(manifests.iter().copied());
        node.queries
            .check_timeline_position(position)
            .map_err(|error| error.code)
    };
    assert_eq!(check_position(&[&b, &a, &c]), Ok(()));
    // The second manifest is the same, but resuming after it would skip `c`.
    assert_eq!(check_position(&[&c, &b, &a]), Err(ErrorCode::InvalidCursor));
    assert_eq!(check_position(&[&a]), Err(ErrorCode::Unavailable));
}

#[test]
fn large_messages_shorten_a_page() {
    let header = ManifestHeader {
        message: "m".repeat(MAX_MESSAGE_BYTES),
        ..create_header("main", &[], 0)
    };
    let manifests: Vec<_> = (0..20)
        .map(|index| build_manifest(&header, &index.to_string(), Mode::File))
        .collect();
    let mut node = Node::new();
    node.add_manifests(&manifests);
    let first_page = node
        .queries
        .list_manifests(&LogQuery::default(), &PageRequest::default())
        .unwrap();
    assert_eq!(
        first_page.manifests.len(),
        MAX_PAGE_BYTES / MAX_MESSAGE_BYTES
    );
    assert_eq!(node.list_log_ids(&LogQuery::default(), 1000).len(), 20);
}

#[test]
fn a_branch_resolves_to_its_newest_open_head() {
    let [older, newer] = [1, 2].map(|time| build_empty_manifest("main", &[], time));
    let close_head = |parent: &Manifest, time| {
        Manifest::build(
            &ManifestHeader {
                closed: true,
                ..create_header("main", &[parent.id()], time)
            },
            [],
        )
        .unwrap()
    };
    let mut node = Node::new();
    let mut add_and_resolve = |manifest: &Manifest| {
        node.add_manifests([manifest]);
        node.queries.resolve_revision("main").unwrap()
    };
    assert_eq!(
        add_and_resolve(&newer),
        Revision {
            id: newer.id(),
            head_count: None
        }
    );
    assert_eq!(
        add_and_resolve(&older),
        Revision {
            id: newer.id(),
            head_count: Some(2)
        }
    );
    assert_eq!(
        add_and_resolve(&close_head(&newer, 3)),
        Revision {
            id: older.id(),
            head_count: None
        }
    );
    assert_eq!(
        add_and_resolve(&close_head(&older, 4)).id,
        close_head(&older, 4).id()
    );
}

#[test]
fn a_prefix_counts_deferred_manifests_too() {
    let absent_parent = Id([9; 32]);
    let visible: Vec<_> = (0..600)
        .map(|time| build_empty_manifest("main", &[], time))
        .collect();
    let (visible, deferred) = (0..)
        .map(|time| build_empty_manifest("main", &[absent_parent], time))
        .find_map(|deferred| {
            Some((
                visible
                    .iter()
                    .find(|m| m.id().0[..2] == deferred.id().0[..2])?,
                deferred,
            ))
        })
        .unwrap();
    let mut node = Node::new();
    node.add_manifests([visible, &deferred]);
    let resolve = |text: String| {
        node.queries
            .resolve_revision(&text)
            .map(|revision| revision.id)
    };

    assert_eq!(
        resolve(format!("{:.12}", visible.id()).to_uppercase()),
        Ok(visible.id())
    );
    assert_eq!(
        resolve(format!("{:.4}", visible.id())).unwrap_err().code,
        ErrorCode::AmbiguousRevision
    );
    assert_eq!(
        resolve(format!("{:.3}", visible.id())).unwrap_err().code,
        ErrorCode::NotFound
    );
    assert_eq!(
        resolve(absent_parent.to_string()).unwrap_err().code,
        ErrorCode::UnknownId
    );
    let git_id_error = resolve("f".repeat(40)).unwrap_err();
    assert_eq!(git_id_error.code, ErrorCode::UnknownId);
    assert_eq!(
        resolve("no-such-branch".to_owned()).unwrap_err().code,
        ErrorCode::NotFound
    );
    let error = resolve(format!("{:.12}", deferred.id())).unwrap_err();
    assert_eq!((error.code, error.retryable), (ErrorCode::NotVisible, true));
    assert!(
        error.message.contains(&absent_parent.to_string()),
        "{error}"
    );
}

#[test]
fn a_page_of_tasks_ends_at_its_deadline_with_a_cursor() {
    let mut node = Node::new();
    let heads = Vec::from_iter((0..600).map(|index| build_empty_manifest("task", &[], index)));
    node.add_manifests(&heads);
    let query = HeadsQuery {
        path: Some("absent".to_owned()),
        ..HeadsQuery::default()
    };
    let has_cursor = |timeout_seconds| {
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(timeout_seconds);
        let page = (node.queries).read_tasks_page(&query, Default::default(), 1000, deadline);
        page.unwrap().next_cursor.is_some()
    };
    assert_eq!([0, 3600].map(has_cursor), [true, false]);
}
