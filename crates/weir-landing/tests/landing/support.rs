//! A leader with a scripted host.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use weir_format::{
    Artifact, Entry, FileState, Id, Kind, LandingTerm, Manifest, ManifestHeader, Mode, Origin,
    Record,
};
use weir_history::History;
use weir_landing::{Answer, Host, Job, Leader, LedgerTask, Proposal};
use weir_protocol::{
    BranchRecord, BranchState, ErrorCode, LandingKind, LandingOutcome, LandingRequest, Policy,
    SyncError, TipPosition,
};
use weir_store::disk::MemoryDisk;
use weir_store::{Arrival, HeadQuery, Store, StoreOptions, StoreWriter, VerifiedRecords};

pub const UNIX_TIME: u64 = 1_800_000_000;
pub const REVOKED_TOKEN_NAME: &str = "revoked";

pub struct TestHost {
    pub writer: StoreWriter,
    pub jobs: VecDeque<Job>,
    /// The uncommitted entries, each with its `ends_adoption`.
    pub entries: VecDeque<(BranchRecord, bool)>,
    /// The further records of each entry.
    companions: BTreeMap<TipPosition, Vec<BranchRecord>>,
    pub answers: BTreeMap<u64, Result<Answer, SyncError>>,
    pub warnings: Vec<String>,
    pub is_disk_full: bool,
    pub are_tokens_revoked: bool,
    pub is_finalized: bool,
    pub clock_offset_seconds: u64,
    last_index: u64,
}

impl Host for TestHost {
    fn is_visible(&self, id: Id) -> Result<bool, weir_store::StoreError> {
        self.writer.store().is_visible(id)
    }

    fn get_membership(&self) -> Arc<weir_protocol::Membership> {
        Arc::default()
    }

    fn is_finalized(&self) -> bool {
        self.is_finalized
    }

    fn get_unix_time(&self) -> u64 {
        UNIX_TIME + self.clock_offset_seconds
    }

    fn count_revocations(&mut self, name: &str) -> u64 {
        u64::from(name == REVOKED_TOKEN_NAME)
    }

    fn is_name_revoked(&mut self, _name: &str, _ticket: Option<u64>) -> bool {
        self.are_tokens_revoked
    }

    fn run_job(&mut self, job: Job) {
        self.jobs.push_back(job);
    }

    fn append_records(
        &mut self,
        records: VerifiedRecords,
        pushed_by: Option<Arc<str>>,
    ) -> Result<(), SyncError> {
        if self.is_disk_full {
            return Err(SyncError::new(
                ErrorCode::StorageFailure,
                "the disk is full",
            ));
        }
        let arrival = Arrival {
            time_seconds: 0,
            sender: "test".into(),
            pushed_by,
        };
        self.writer
            .append(Origin::LOCAL, 0, records, arrival)
            .unwrap();
        Ok(())
    }

    fn propose(&mut self, branch: &str, proposal: Proposal) -> Option<TipPosition> {
        self.last_index += 1;
        let position = TipPosition {
            epoch: 1,
            index: self.last_index,
        };
        let record = BranchRecord {
            branch: branch.to_owned(),
            position,
            state: proposal.state,
            policy: proposal.policy,
            is_adopting: false,
            former_tip: None,
        };
        if let Some(content) = record.get_content() {
            assert!(self.writer.store().has_closure(content).unwrap(), "I10");
        }
        let companions = proposal.companions.iter().map(|change| BranchRecord {
            branch: change.record_name.clone(),
            state: change.state,
            policy: change.controls.clone().into(),
            ..record.clone()
        });
        self.companions.insert(position, companions.collect());
        self.entries.push_back((record, proposal.ends_adoption));
        Some(position)
    }

    fn answer(&mut self, ticket: u64, result: Result<Answer, SyncError>) {
        assert_eq!(self.answers.insert(ticket, result), None);
    }

    fn answer_after_closing(&mut self, ticket: u64, closing_id: Id, outcome: LandingOutcome) {
        assert!(
            self.writer
                .store()
                .read_artifact(weir_format::Reference::manifest(closing_id))
                .unwrap()
                .is_some()
        );
        self.answer(ticket, Ok(Answer::Landing(outcome)));
    }

    fn log_warning(&mut self, message: String) {
        self.warnings.push(message);
    }
}

pub struct Fixture {
    pub host: TestHost,
    pub leader: Leader,
    pub store: Store,
    pub history: History,
    pub records: BTreeMap<String, BranchRecord>,
    pub adopting_branches: Vec<String>,
    /// The time of the last commit.
    pub time_microseconds: i64,
    /// The token that pushes and requests landings.
    pub token_name: Option<&'static str>,
    term: u64,
    pub now: Duration,
    last_ticket: u64,
}

impl Fixture {
    /// Starts with a `main` that awaits its first tip.
    pub fn new() -> Self {
        let (writer, _) =
            StoreWriter::open(Arc::new(MemoryDisk::new(1)), StoreOptions::for_leaf()).unwrap();
        let store = writer.store().clone();
        let history = History::new(Arc::new(store.clone()));
        let record = BranchRecord {
            branch: "main".to_owned(),
            position: TipPosition { epoch: 1, index: 0 },
            state: BranchState::AwaitingFirstTip,
            policy: Policy::default(),
            is_adopting: false,
            former_tip: None,
        };
        let term = LandingTerm { epoch: 1, term: 1 };
        Self {
            host: TestHost {
                writer,
                jobs: VecDeque::new(),
                entries: VecDeque::new(),
                companions: BTreeMap::new(),
                answers: BTreeMap::new(),
                warnings: Vec::new(),
                is_disk_full: false,
                clock_offset_seconds: 0,
                are_tokens_revoked: false,
                is_finalized: false,
                last_index: 0,
            },
            leader: Leader::new(
                store.clone(),
                history.clone(),
                term,
                vec![record.clone()],
                &[],
            ),
            store,
            history,
            records: BTreeMap::from([("main".to_owned(), record)]),
            adopting_branches: Vec::new(),
            time_microseconds: 0,
            token_name: None,
            term: term.term,
            now: Duration::ZERO,
            last_ticket: 0,
        }
    }

    /// Starts with a root commit of `files` as the tip of `main`.
    pub fn with_root(files: &[(&str, &str)]) -> (Self, Id) {
        let mut fixture = Self::new();
        let root = fixture.commit("main", &[], files);
        assert_eq!(fixture.land_cleanly(root), root);
        (fixture, root)
    }

    /// Replaces the leader. Its manifests survive, and its jobs and uncommitted entries do not.
    pub fn elect_leader(&mut self) {
        self.flush();
        self.host.jobs.clear();
        self.host.entries.clear();
        self.term += 1;
        self.leader = Leader::new(
            self.store.clone(),
            self.history.clone(),
            LandingTerm {
                epoch: 1,
                term: self.term,
            },
            self.records.values().cloned().collect(),
            &self.adopting_branches,
        );
    }

    /// Commits `files` on the tree of the first parent. An empty text deletes the file.
    pub fn commit(&mut self, branch: &str, parents: &[Id], files: &[(&str, &str)]) -> Id {
        self.time_microseconds += 1;
        let header = ManifestHeader {
            parents: parents.to_vec(),
            branch: branch.to_owned(),
            author: format!("author of {branch}"),
            time_microseconds: self.time_microseconds,
            ..ManifestHeader::default()
        };
        let mut records = Vec::new();
        let mut entries = Vec::new();
        for (path, text) in files {
            let record = Record::from_content(Kind::Blob, text.to_string()).unwrap();
            let file = FileState {
                mode: Mode::File,
                content: record.reference(),
            };
            entries.push(Entry {
                path: path.as_bytes(),
                file: (!text.is_empty()).then_some(file),
            });
            records.push(record);
        }
        let manifest = self
            .history
            .build_manifest(header, parents.first().copied(), entries)
            .unwrap();
        self.write_manifest(records, manifest)
    }

    /// Deletes the first of `paths`, and adds the second as an empty file.
    pub fn commit_empty_file(&mut self, branch: &str, parent: Id, paths: [Option<&str>; 2]) -> Id {
        let record = Record::from_content(Kind::Blob, String::new()).unwrap();
        let file = FileState {
            mode: Mode::File,
            content: record.reference(),
        };
        let entries = paths
            .into_iter()
            .zip([None, Some(file)])
            .filter_map(|(path, file)| {
                let path = path?.as_bytes();
                Some(Entry { path, file })
            });
        let header = ManifestHeader {
            parents: vec![parent],
            branch: branch.to_owned(),
            ..ManifestHeader::default()
        };
        let manifest = self.history.build_manifest(header, Some(parent), entries);
        self.write_manifest(vec![record], manifest.unwrap())
    }

    /// Abandons `head`, as `weir close` does.
    pub fn close_head(&mut self, head: Id) -> Id {
        let header = ManifestHeader {
            parents: vec![head],
            closed: true,
            branch: self.read_header(head).branch,
            ..ManifestHeader::default()
        };
        let manifest = self.history.build_manifest(header, Some(head), []).unwrap();
        self.write_manifest(Vec::new(), manifest)
    }

    pub fn write_manifest(&mut self, mut records: Vec<Record>, manifest: Manifest) -> Id {
        let id = manifest.id();
        records.push(Record::from_artifact(&Artifact::Manifest(manifest)));
        self.host
            .append_records(
                self.store.verify_records(&records).unwrap(),
                self.token_name.map(Arc::from),
            )
            .unwrap();
        self.flush();
        id
    }

    pub fn flush(&mut self) {
        self.host.writer.flush().unwrap();
    }

    pub fn poll(&mut self) {
        self.leader.poll(self.now, &mut self.host).unwrap();
    }

    pub fn run_job(&mut self, job: Job) {
        self.leader.finish_job(job.run(), &mut self.host);
        self.poll();
    }

    /// Runs jobs until there is none, without a flush or a commit.
    pub fn run_jobs(&mut self) {
        self.poll();
        while let Some(job) = self.host.jobs.pop_front() {
            self.run_job(job);
        }
    }

    /// Runs jobs, flushes and proposes, without a commit.
    pub fn propose_all(&mut self) {
        self.run_jobs();
        self.flush();
        self.poll();
    }

    /// Commits the oldest entry. Returns false if there is none.
    pub fn commit_entry(&mut self) -> bool {
        let Some((mut record, ends_adoption)) = self.host.entries.pop_front() else {
            return false;
        };
        self.adopting_branches
            .retain(|branch| !(ends_adoption && *branch == record.branch));
        if !record.is_protected() {
            record.former_tip = self
                .records
                .get(&record.branch)
                .and_then(BranchRecord::get_tip)
                .map(Box::new);
        }
        let companions = self.host.companions.remove(&record.position);
        for record in [record].into_iter().chain(companions.into_iter().flatten()) {
            if let Some(tip) = record.get_tip() {
                self.host.writer.request_mainline_index(&record.branch, tip);
                self.host.writer.run_jobs().unwrap();
            }
            self.records.insert(record.branch.clone(), record.clone());
            self.leader.handle_commit(record, &mut self.host);
        }
        self.poll();
        true
    }

    /// Runs until nothing is left but what waits for a timer.
    pub fn drain(&mut self) {
        self.propose_all();
        while self.commit_entry() || !self.host.jobs.is_empty() {
            self.propose_all();
        }
    }

    /// Runs until the sources are closed too.
    pub fn run_until_idle(&mut self) {
        for _ in 0..3 {
            self.drain();
            self.now += Duration::from_secs(1);
        }
        self.drain();
    }

    pub fn submit(&mut self, source: Id, branch: &str) -> u64 {
        self.submit_kind(source, branch, LandingKind::Explicit)
    }

    pub fn submit_kind(&mut self, source: Id, branch: &str, kind: LandingKind) -> u64 {
        self.last_ticket += 1;
        let request = LandingRequest {
            source,
            branch: branch.to_owned(),
            message: None,
            limits: Default::default(),
            requested_by: self.token_name.map(str::to_owned),
            kind,
        };
        self.leader.land(self.last_ticket, request);
        self.last_ticket
    }

    pub fn set_protection(&mut self, branch: &str, is_protected: bool) -> Option<BranchState> {
        self.last_ticket += 1;
        self.leader
            .set_protection(self.last_ticket, branch, is_protected.then(Policy::default));
        self.run_until_idle();
        match &self.host.answers[&self.last_ticket] {
            Ok(Answer::Protection(record)) => record.as_ref().map(|record| record.state),
            answer => panic!("unexpected answer {answer:?}"),
        }
    }

    /// Protects `branch`, and returns the ticket of the answer.
    pub fn set_policy(&mut self, branch: &str, tokens: &[&str], checks: &[&str]) -> u64 {
        let [tokens, checks] =
            [tokens, checks].map(|names| names.iter().copied().map(String::from).collect());
        self.last_ticket += 1;
        self.leader.set_protection(
            self.last_ticket,
            branch,
            Some(Policy::new(tokens, checks).unwrap()),
        );
        self.run_until_idle();
        self.last_ticket
    }

    /// Gives `main` these tip checks and stack checks as its whole policy.
    pub fn set_controls(&mut self, tip_checks: &[&str], stack_checks: &[&str]) {
        let [tip_checks, stack_checks] = [tip_checks, stack_checks]
            .map(|names| Vec::from_iter(names.iter().copied().map(String::from)));
        let policy = Policy::new(vec!["*".to_owned()], stack_checks.clone()).unwrap();
        let controls = weir_protocol::Controls::new(tip_checks, stack_checks).unwrap();
        self.last_ticket += 1;
        self.leader.set_protection(
            self.last_ticket,
            "main",
            Some(policy.with_controls(controls)),
        );
        self.run_until_idle();
    }

    pub fn submit_pause(&mut self, request: weir_protocol::PauseRequest) -> u64 {
        self.last_ticket += 1;
        self.leader.set_pause(self.last_ticket, request);
        self.last_ticket
    }

    pub fn submit_ledger_task(&mut self, task: LedgerTask) -> u64 {
        self.last_ticket += 1;
        self.leader.add_ledger_task(self.last_ticket, task);
        self.last_ticket
    }

    pub fn run_ledger_task(&mut self, task: LedgerTask) -> Result<Answer, SyncError> {
        let ticket = self.submit_ledger_task(task);
        self.drain();
        self.host.answers[&ticket].clone()
    }

    #[track_caller]
    pub fn get_outcome(&self, ticket: u64) -> LandingOutcome {
        match self.host.answers.get(&ticket) {
            Some(Ok(Answer::Landing(outcome))) => outcome.clone(),
            answer => panic!("unexpected answer {answer:?}"),
        }
    }

    /// Returns the `id` and `already_landed` of a successful landing.
    #[track_caller]
    pub fn get_landing(&self, ticket: u64) -> (Id, bool) {
        match self.get_outcome(ticket) {
            LandingOutcome::Landed {
                id, already_landed, ..
            } => (id, already_landed),
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    }

    /// Requests a landing, waits for its answer, and returns its ticket.
    pub fn land(&mut self, source: Id, branch: &str) -> u64 {
        let ticket = self.submit(source, branch);
        self.run_until_idle();
        ticket
    }

    #[track_caller]
    pub fn land_cleanly(&mut self, source: Id) -> Id {
        let ticket = self.land(source, "main");
        let (id, already_landed) = self.get_landing(ticket);
        assert!(!already_landed);
        id
    }

    pub fn get_tip(&self, branch: &str) -> Id {
        self.records[branch].get_tip().unwrap()
    }

    pub fn read_header(&self, id: Id) -> ManifestHeader {
        self.history.read_manifest(id).unwrap().header().clone()
    }

    /// Returns the paths in the tip of `branch`.
    pub fn list_paths(&self, branch: &str) -> Vec<String> {
        let tree = self.history.load_tree(self.get_tip(branch)).unwrap();
        tree.iterate_files()
            .map(|(path, _)| String::from_utf8_lossy(path).into_owned())
            .collect()
    }

    /// Returns the text of a file in the tip of `main`.
    pub fn read_text(&self, path: &str) -> String {
        let tree = self.history.load_tree(self.get_tip("main")).unwrap();
        let file = tree.find_file(path.as_bytes()).unwrap();
        String::from_utf8(self.history.read_blob(file.content.id).unwrap().into()).unwrap()
    }

    /// Returns the open heads of all branches, by branch and then newest first.
    pub fn list_open_heads(&self) -> Vec<Id> {
        let query = HeadQuery {
            open_only: true,
            ..HeadQuery::default()
        };
        self.store
            .list_heads(query, usize::MAX)
            .unwrap()
            .iter()
            .map(|head| head.id)
            .collect()
    }
}

/// Returns `line_count` numbered lines, of which those at the indexes of `edits` are replaced.
pub fn make_text(line_count: usize, edits: &[(usize, &str)]) -> String {
    let mut lines: Vec<String> = (0..line_count)
        .map(|index| format!("line {index:032}\n"))
        .collect();
    for (index, text) in edits {
        lines[*index] = format!("{text}\n");
    }
    lines.concat()
}
