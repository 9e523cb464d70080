//! An agent in one tree of the shared leaf. After each step it compares the files and `git status` with its own model.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use super::agent::COMMAND_TIMEOUT_SECONDS;
use super::edit::{WriteMethod, edit_tree, overwrite_byte, store_through_mapping};
use super::{Phase, Session};
use crate::client::{Cli, Failure, Response, get_field};
use crate::landing_files::{LandingFiles, MAIN_BRANCH};
use crate::record::{Event, Expectation, Id, Time};
use crate::tree::{Mode, Tree};

/// The directory of the files that a search reads. There are enough of them for the server to recognize a search.
pub(crate) const SEARCHED_DIRECTORY: &str = "searched/";
const MAX_PAUSE_MILLISECONDS: Time = 120;
const MAX_EDIT_COUNT: usize = 5;
const LARGE_FILE_INTERVAL: u32 = 100_000;
/// Plain git also misses an edit that keeps the size and the mtime, within the second of the last one.
const WRITE_METHODS: [WriteMethod; 3] = [
    WriteMethod::Rename,
    WriteMethod::HardLink,
    WriteMethod::Mapping,
];

/// A tree of the shared leaf.
pub(crate) struct SharedTree {
    pub cli: Cli,
    /// Its agent's file on `main` has this key, and its branches this prefix.
    pub name: String,
    /// The directory whose `.weir/mount` its server has, if it is mounted.
    pub server_root: Option<PathBuf>,
    /// Is false while the hubs refuse its token's writes, so that its commits stay in the leaf's outbox.
    pub can_push: bool,
    /// Counts each kill of the mount's server and each new mount, so it is odd while there is none.
    pub mount_generation: AtomicU64,
}

impl SharedTree {
    /// Runs `operation`, and also returns whether the tree kept its mount meanwhile.
    fn run_on_mount<T>(&self, operation: impl FnOnce() -> T) -> (T, bool) {
        let generation = self.mount_generation.load(Ordering::SeqCst);
        let value = operation();
        let is_unchanged = self.mount_generation.load(Ordering::SeqCst) == generation;
        (value, is_unchanged && generation.is_multiple_of(2))
    }

    /// Runs `operation` on the tree's path. Returns `None` unless the tree kept its mount meanwhile.
    fn run_in_directory<T>(&self, operation: impl FnOnce(&Path) -> Result<T>) -> Option<Result<T>> {
        let (result, has_kept_mount) = self.run_on_mount(|| operation(&self.cli.directory));
        has_kept_mount.then_some(result)
    }
}

pub(crate) struct SharedAgent<'a> {
    pub session: &'a Session,
    pub tree: &'a SharedTree,
    /// The commit with the searched files, and the latest pushed commits of all trees.
    pub handoffs: &'a Mutex<Vec<(String, Tree)>>,
    pub random: ChaCha8Rng,
}

/// Whether a command may fail so if the mount of its working directory dies. bubblewrap prints no document.
fn is_dead_mount_failure(failure: &Failure) -> bool {
    matches!(&*failure.code, "io" | "spawn" | "malformed_response")
}

/// Returns the lines of `git status --porcelain` for the changes from `base` to `tree`.
fn list_changes(base: &Tree, tree: &Tree, lists_all_files: bool) -> BTreeSet<String> {
    let is_tracked = |prefix: &str| base.0.keys().any(|path| path.starts_with(prefix));
    let describe_change = |path: &String| match (base.0.get(path), tree.0.get(path)) {
        (old, new) if old == new => None,
        (_, None) => Some(format!(" D {path}")),
        (Some(old), Some(new)) if (old.0 == Mode::Symlink) != (new.0 == Mode::Symlink) => {
            Some(format!(" T {path}"))
        }
        (Some(_), _) => Some(format!(" M {path}")),
        (None, _) => {
            let mut directories = path.match_indices('/').map(|(index, _)| &path[..=index]);
            let directory =
                directories.find(|directory| !lists_all_files && !is_tracked(directory));
            Some(format!("?? {}", directory.unwrap_or(path)))
        }
    };
    base.0
        .keys()
        .chain(tree.0.keys())
        .filter_map(describe_change)
        .collect()
}

/// Opens every searched file, and then changes one of the last while that is still open.
fn edit_after_search(tree: &mut Tree, directory: &Path, random: &mut ChaCha8Rng) -> Result<()> {
    let paths = tree
        .0
        .keys()
        .filter(|path| path.starts_with(SEARCHED_DIRECTORY));
    let paths = Vec::from_iter(paths.cloned());
    let Some(path) = paths[paths.len().saturating_sub(8)..].choose(random) else {
        return Ok(());
    };
    let search = || -> Result<File> {
        for other in paths.iter().filter(|other| *other != path) {
            fs::read(directory.join(other))?;
        }
        Ok(File::open(directory.join(path))?)
    };
    // Only a thread that has edited nothing counts as a search.
    let reader = thread::scope(|scope| scope.spawn(search).join())
        .map_err(|_| anyhow!("a search panicked"))??;
    let open_file = |path: &Path| File::options().read(true).write(true).open(path);
    let descriptor_path = format!("/proc/self/fd/{}", reader.as_raw_fd());
    let mut file = if random.random() {
        open_file(descriptor_path.as_ref())
    } else {
        open_file(&directory.join(path))
    }?;
    let content = &mut tree.0.get_mut(path).expect("path is of the tree").1;
    let offset = random.random_range(1..content.len());
    match random.random_range(0..3) {
        0 => {
            content[offset] ^= 1;
            file.write_all_at(&content[offset..=offset], offset as u64)?;
        }
        1 => {
            content[offset] ^= 1;
            store_through_mapping(&file, offset, content[offset])?;
        }
        _ => {
            content.rotate_left(offset);
            file.set_len(0)?;
            file.write_all(content)?;
            // This truncates an edited file, and the first one may have been of a stored file.
            file.write_all(b"truncated")?;
            file.set_len(content.len() as u64)?;
        }
    }
    Ok(())
}

fn edit_randomly(tree: &mut Tree, directory: &Path, random: &mut ChaCha8Rng) -> Result<()> {
    match random.random_range(0..4) {
        0 => edit_after_search(tree, directory, random),
        1 => overwrite_byte(tree, directory, &WRITE_METHODS, random).map(drop),
        _ => {
            let previous = tree.clone();
            *tree = edit_tree(&previous, random, LARGE_FILE_INTERVAL);
            let searched_files = (previous.0.clone().into_iter())
                .filter(|(path, _)| path.starts_with(SEARCHED_DIRECTORY));
            tree.0.extend(searched_files);
            tree.write_changes(&previous, directory)
        }
    }
}

impl SharedAgent<'_> {
    /// Works until the load stops.
    pub(crate) fn run(&mut self) {
        while self.pause().is_some() {
            let branch = format!("{}/{:x}", self.tree.name, self.random.random::<u64>());
            match self.random.random_range(0..8) {
                0 => self.check_out_passed_tip(&branch),
                1 if self.tree.can_push => self.land_task(&branch),
                _ => self.continue_handoff(&branch),
            };
        }
    }

    /// Returns `None` once the load has stopped, as every step does. So does one that has recorded a violation.
    fn pause(&mut self) -> Option<()> {
        let delay = self.random.random_range(0..MAX_PAUSE_MILLISECONDS);
        let end = self.session.recorder.get_time() + delay;
        self.session.sleep_until(end).then_some(())
    }

    fn check_out_passed_tip(&mut self, branch: &str) -> Option<()> {
        let (session, cli) = (self.session, &self.tree.cli);
        let start = session.recorder.get_time();
        let is_confirmed = self.run_command(&["pull"])?["tips_confirmed"] == true;
        // A failure of this query shows in the next command.
        let _ = session.record_tips(start, cli, is_confirmed);
        // The checkout would wait for the first result.
        self.run_command(&["branch", "list"])?["branches"][0]["passed_tip"].as_str()?;
        let (id, _) = self.check_out(&format!("{MAIN_BRANCH}@passed"), branch)?;
        let event = Event::PassedTip {
            node: cli.node.clone(),
            id: Some(id),
            is_confirmed,
        };
        session.recorder.record_since(start, event);
        Some(())
    }

    fn land_task(&mut self, branch: &str) -> Option<()> {
        let recorder = &self.session.recorder;
        let (_, base) = self.check_out(MAIN_BRANCH, branch)?;
        let mut files = LandingFiles::parse_tree(&base);
        files.0.insert(self.tree.name.clone(), branch.to_owned());
        let tree = files.build_tree();
        self.write_tree(&tree)?;
        self.compare_tree(&base, &tree)?;
        let message = branch.to_owned();
        recorder.record_event(Event::LandingIntent { message, files });
        let source = self.get_id(&self.run_command(&["commit", "-m", branch])?)?;
        recorder.record_event(Event::SharedCommit { id: source });
        let start = recorder.get_time();
        let id = self.get_id(&self.run_command(&["land"])?)?;
        recorder.record_since(start, Event::Landed { source, id });
        Some(())
    }

    /// Edits a commit of any tree, and commits that. Half of the commits are left to the daemon's background push.
    fn continue_handoff(&mut self, branch: &str) -> Option<()> {
        let recorder = &self.session.recorder;
        let (revision, base) = self.handoffs.lock().choose(&mut self.random)?.clone();
        let generation = self.tree.mount_generation.load(Ordering::SeqCst);
        let mut tree = base.clone();
        if self.random.random_ratio(1, 3) {
            // `main` lacks the searched files, so the kernel has not cached them afterwards.
            self.run_command(&["checkout", MAIN_BRANCH, "--force"])?;
            self.run_command(&["checkout", &revision, "--force", "--new-branch", branch])?;
            self.edit_files(&mut tree, edit_after_search)?;
        } else {
            self.check_out(&revision, branch)?;
        }
        for _ in 0..self.random.random_range(1..=MAX_EDIT_COUNT) {
            self.pause()?;
            self.edit_files(&mut tree, edit_randomly)?;
            self.pause()?;
            // A new daemon answers git's hook only once a command has used the tree.
            if self.random.random() {
                self.run_command(&["status"])?;
            }
            self.compare_tree(&base, &tree)?;
        }
        let mut arguments = vec!["commit", "-m", branch];
        // The kill of a server marks the files that were open for writing. Their content has just been compared.
        let has_lost_mount = self.tree.mount_generation.load(Ordering::SeqCst) != generation;
        let status = if has_lost_mount {
            self.run_command(&["status"])?
        } else {
            Value::Null
        };
        for warning in status["warnings"].as_array().into_iter().flatten() {
            if warning["kind"] == "possibly_damaged" {
                arguments.extend(["--allow", warning["path"].as_str()?]);
            }
        }
        if tree.0 == base.0 {
            return Some(());
        }
        let is_confined = self.tree.cli.is_sandboxed && self.tree.can_push;
        if is_confined && self.random.random_ratio(1, 8) {
            self.expect_refusal(
                &[&arguments[..], &["--branch", &format!("other-{branch}")]].concat(),
            )?;
        }
        recorder.record_event(Event::Intent {
            message: branch.to_owned(),
            tree: tree.compute_digest(),
        });
        let (start, should_push) = (
            recorder.get_time(),
            self.tree.can_push && self.random.random(),
        );
        arguments.extend(should_push.then_some("--push"));
        let document = self.run_command(&arguments)?;
        let id = self.get_id(&document)?;
        recorder.record_event(Event::SharedCommit { id });
        if should_push {
            let response = self
                .session
                .record_acknowledgement(start, id, &document, true);
            self.session
                .expect_success(&self.tree.name, "commit", response)?;
            let mut handoffs = self.handoffs.lock();
            handoffs.truncate(4);
            handoffs.insert(1, (document["id"].as_str()?.to_owned(), tree.clone()));
        }
        self.compare_tree(&tree, &tree)?;
        if is_confined && self.random.random_ratio(1, 8) {
            recorder.record_event(Event::ForbiddenLanding { source: id });
            self.expect_refusal(&["land"])?;
        }
        Some(())
    }

    fn check_out(&mut self, revision: &str, branch: &str) -> Option<(Id, Tree)> {
        let document =
            self.run_command(&["checkout", revision, "--force", "--new-branch", branch])?;
        let id = self.get_id(&document)?;
        let tree = self.use_files(Tree::read_directory)?;
        self.session.recorder.record_event(Event::SharedCheckout {
            node: self.tree.name.clone(),
            id,
            tree: tree.compute_digest(),
        });
        self.compare_status(&tree, &tree)?;
        Some((id, tree))
    }

    /// Makes one edit of `tree` and of the files. Only an edit that a kill of the mount interrupts is made again.
    fn edit_files(
        &mut self,
        tree: &mut Tree,
        edit: fn(&mut Tree, &Path, &mut ChaCha8Rng) -> Result<()>,
    ) -> Option<()> {
        match self
            .tree
            .run_in_directory(|directory| edit(tree, directory, &mut self.random))
        {
            Some(result) => self.expect_file_access(result),
            None => self.write_tree(tree),
        }
    }

    fn write_tree(&mut self, tree: &Tree) -> Option<()> {
        self.use_files(|directory| tree.write_changes(&Tree::read_directory(directory)?, directory))
    }

    /// Compares `git status` before the files, since reading a file may tell the daemon about it.
    fn compare_tree(&mut self, base: &Tree, tree: &Tree) -> Option<()> {
        self.compare_status(base, tree)?;
        let actual = self.use_files(Tree::read_directory)?;
        self.session.recorder.record_response(
            &self.tree.name,
            Expectation::TreeContent,
            BTreeSet::new(),
            list_changes(tree, &actual, true),
        );
        Some(())
    }

    fn compare_status(&mut self, base: &Tree, tree: &Tree) -> Option<()> {
        let lists_all_files = self.random.random_ratio(1, 4);
        let cli = &self.tree.cli;
        let actual = self.use_files(|_| {
            let mut command = cli.build_program_command("git".as_ref());
            command.args(["status", "--porcelain", "-z", "--no-renames"]);
            command.args(lists_all_files.then_some("--untracked-files=all"));
            let output = command.output().context("cannot run git")?;
            let message = String::from_utf8_lossy(&output.stderr);
            ensure!(
                output.status.success(),
                "git status ended with {}: {message}",
                output.status
            );
            let text = String::from_utf8_lossy(&output.stdout);
            Ok(text.split_terminator('\0').map(str::to_owned).collect())
        })?;
        let expected = list_changes(base, tree, lists_all_files);
        (self.session.recorder).record_response(
            &self.tree.name,
            Expectation::GitStatus,
            expected,
            actual,
        );
        Some(())
    }

    /// Repeats `operation` until the tree has kept its mount throughout. It must then have succeeded.
    fn use_files<T>(&mut self, operation: impl Fn(&Path) -> Result<T>) -> Option<T> {
        loop {
            if let Some(result) = self.tree.run_in_directory(&operation) {
                return self.expect_file_access(result);
            }
            self.pause()?;
        }
    }

    fn expect_file_access<T>(&self, result: Result<T>) -> Option<T> {
        let describe = |error: &anyhow::Error| {
            (self.session.recorder).record_event(Event::Failure {
                node: self.tree.name.clone(),
                request: "files".to_owned(),
                code: "io".to_owned(),
                message: format!("{error:#}"),
                is_retryable: false,
            })
        };
        result.inspect_err(describe).ok()
    }

    fn send_command(&self, arguments: &[&str]) -> Option<Response> {
        let send = || {
            let run_command = || {
                self.tree
                    .cli
                    .run_command(COMMAND_TIMEOUT_SECONDS, arguments)
            };
            let (mut response, has_kept_mount) = self.tree.run_on_mount(run_command);
            if let Err(failure) = &mut response {
                failure.is_retryable |= !has_kept_mount && is_dead_mount_failure(failure);
            }
            (self.tree.name.clone(), response)
        };
        (self.session).send_until_answered(Phase::Settling, arguments[0], send)
    }

    fn run_command(&self, arguments: &[&str]) -> Option<Value> {
        let response = self.send_command(arguments)?;
        self.session
            .expect_success(&self.tree.name, arguments[0], response)
    }

    fn expect_refusal(&self, arguments: &[&str]) -> Option<()> {
        let code = self
            .send_command(arguments)?
            .err()
            .map(|failure| failure.code);
        self.session.recorder.record_response(
            &self.tree.name,
            Expectation::ConfinedAccess,
            (arguments, Some("forbidden")),
            (arguments, code.as_deref()),
        );
        Some(())
    }

    fn get_id(&self, document: &Value) -> Option<Id> {
        self.session
            .expect_success(&self.tree.name, "id", get_field(document, "id"))
    }
}
