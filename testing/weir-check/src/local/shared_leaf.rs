//! A leaf that sandboxes, mounted trees and plain ones share. It replaces its store every few seconds, and its daemon and
//! its mounts' servers keep being killed and paused, during the faults of the other nodes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;

use super::faults::sleep_randomly;
use crate::check::CONVERGENCE_LIMIT;
use crate::client::{Cli, get_field, load_hubs};
use crate::landing_files::{MAIN_BRANCH, get_path};
use crate::load::api::Writer;
use crate::load::shared_tree::{SEARCHED_DIRECTORY, SharedAgent, SharedTree};
use crate::load::token::{Issuer, create_unique_token};
use crate::machine::{Phase, Session, add_worktree};
use crate::process::DetachedProcess;
use crate::record::{Event, Expectation, Id, ProcessFault};
use crate::sandbox::{self, TREE_TOKEN_PREFIX};
use crate::tree::{Tree, generate_text};

const NODE_NAME: &str = "shared";
const RECLONE_AFTER: &str = "20 kB";
const SEARCHED_FILE_COUNT: usize = 96;
const PUSH_TIMEOUT_SECONDS: u64 = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// After this long without a new mount, a command has to make it: the daemon may not have used the tree.
const REMOUNT_TIMEOUT: Duration = Duration::from_secs(3);
const FAULTS: [ProcessFault; 4] = [
    ProcessFault::KillDaemon,
    ProcessFault::PauseDaemon,
    ProcessFault::KillMountServer,
    ProcessFault::PauseMountServer,
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum TreeKind {
    Plain,
    Mounted,
    Sandbox,
    /// A sandbox whose token the hubs refuse for writes until the load stops. The token's text does not show that, so the
    /// leaf stores its commits, and each reclone must copy them.
    RefusedSandbox,
}

const TREE_KINDS: [TreeKind; 6] = [
    TreeKind::Plain,
    TreeKind::Mounted,
    TreeKind::Mounted,
    TreeKind::Sandbox,
    TreeKind::Sandbox,
    TreeKind::RefusedSandbox,
];

/// Dropping it unmounts the trees and stops the daemon.
pub(super) struct SharedLeaf<'a> {
    session: &'a Session,
    cli: Cli,
    trees: Vec<SharedTree>,
    /// The commit with the searched files.
    base: String,
    base_tree: Tree,
    /// The secret of the token of a [`TreeKind::RefusedSandbox`].
    refused_secret: String,
    /// The directory and the commit of such a tree, which was removed before the load.
    removed_tree: Option<(PathBuf, Id)>,
}

impl<'a> SharedLeaf<'a> {
    /// Clones the leaf beside the directory of `operator`, which is that of a finalized cluster whose hubs all serve.
    pub(super) fn create(session: &'a Session, operator: &Cli, root: &str) -> Result<Self> {
        let client_config = operator.directory.join("client.toml");
        let hubs = load_hubs(&client_config)?;
        let (mut tree, mut random) = (Tree::build_root(), session.create_random(NODE_NAME));
        for index in 0..SEARCHED_FILE_COUNT {
            tree.set_file(
                format!("{SEARCHED_DIRECTORY}{index}"),
                generate_text(&mut random, 4),
            );
        }
        let mut writer = Writer::new(session, &hubs, "shared-base");
        let base = writer
            .land_first_commit(root)
            .and_then(|_| writer.push_tree(root, &tree));
        let base = base.context("no hub acknowledged the searched files")?;

        let config = format!(
            "reclone_after = {RECLONE_AFTER:?}\n{}",
            fs::read_to_string(client_config)?
        );
        fs::write(operator.directory.join("shared.toml"), config)?;
        let directory = operator.directory.with_file_name(NODE_NAME);
        let path = directory.display().to_string();
        operator.run_with_retries(&[
            "clone",
            "shared.toml",
            &path,
            "--branch",
            MAIN_BRANCH,
            "--depth",
            "1",
        ])?;
        let read_only = |_: &str| vec!["--read-only".to_owned()];
        let (_, document) = create_unique_token(session, operator, "refused", read_only)
            .context("no token was created")?;
        let mut leaf = Self {
            refused_secret: get_field(&document, "token")
                .map_err(|failure| anyhow!("{failure:?}"))?,
            removed_tree: None,
            session,
            cli: Cli::new(&operator.binary, &directory, NODE_NAME),
            trees: Vec::new(),
            base,
            base_tree: tree,
        };
        let prefix = format!("{TREE_TOKEN_PREFIX}{NODE_NAME}");
        let issuer =
            Issuer::create(session, operator, &prefix, &[]).context("no issuer was created")?;
        leaf.remove_refused_tree(&issuer)?;
        for (index, kind) in TREE_KINDS.into_iter().enumerate() {
            leaf.add_tree(&issuer, format!("{NODE_NAME}-{index}"), kind)?;
        }
        Ok(leaf)
    }

    /// Adds a [`TreeKind::RefusedSandbox`], commits in it, and removes it by force.
    fn remove_refused_tree(&mut self, issuer: &Issuer) -> Result<()> {
        let (name, recorder) = (format!("{NODE_NAME}-removed"), &self.session.recorder);
        self.add_tree(issuer, name.clone(), TreeKind::RefusedSandbox)?;
        let cli = &self.trees[0].cli;
        let (mut tree, branch) = (self.base_tree.clone(), format!("{name}/task"));
        let text = generate_text(&mut self.session.create_random(&name), 4);
        tree.set_file(format!("{SEARCHED_DIRECTORY}0"), text);
        tree.write_changes(&self.base_tree, &cli.directory)?;
        recorder.record_event(Event::Intent {
            message: branch.clone(),
            tree: tree.compute_digest(),
        });
        let document = cli.run_with_retries(&["commit", "-m", &branch, "--branch", &branch])?;
        let id = get_field(&document, "id").map_err(|failure| anyhow!("{failure:?}"))?;
        recorder.record_event(Event::SharedCommit { id });
        let path = cli.directory.display().to_string();
        (self.cli).run_with_retries(&["worktree", "remove", "--force", &path])?;
        self.removed_tree = self.trees.pop().map(|tree| (tree.cli.directory, id));
        Ok(())
    }

    /// Checks that the leaf's `push` names the removed tree's commit, and then gives each refused commit a token.
    fn send_refused_commits(&self) -> Result<()> {
        for tree in self.trees.iter().filter(|tree| !tree.can_push) {
            sandbox::set_token(&self.cli, &tree.cli.directory)?;
        }
        let (directory, id) = self.removed_tree.as_ref().context("no tree was removed")?;
        let send = || {
            (
                NODE_NAME.to_owned(),
                self.cli.run_command(PUSH_TIMEOUT_SECONDS, &["push"]),
            )
        };
        let response = self
            .session
            .send_until_answered(Phase::Finished, "push", send);
        let failure = response.and_then(Result::err);
        let named_ids = failure
            .and_then(|failure| get_field::<Vec<Id>>(&failure.document["error"], "unpushed").ok());
        (self.session.recorder).record_response(
            NODE_NAME,
            Expectation::UnpushedCommit,
            Some(vec![*id]),
            named_ids,
        );
        let token_path = sandbox::get_token_path(directory).display().to_string();
        (self.cli)
            .run_with_retries(&["push", "--token-file", &token_path])
            .map(drop)
    }

    fn add_tree(&mut self, issuer: &Issuer, name: String, kind: TreeKind) -> Result<()> {
        let directory = self.cli.directory.with_file_name(&name);
        let mut cli = Cli {
            directory: directory.clone(),
            is_sandboxed: matches!(kind, TreeKind::Sandbox | TreeKind::RefusedSandbox),
            ..self.cli.clone()
        };
        let can_push = kind != TreeKind::RefusedSandbox;
        let server_root = if cli.is_sandboxed {
            let limits = ["--branch", &format!("{name}/*"), "--path", &get_path(&name)];
            let token = issuer
                .issue_token(&name, &limits)
                .map_err(|failure| anyhow!("{failure:?}"))?;
            let token_path = sandbox::get_token_path(&directory);
            fs::write(
                &token_path,
                if can_push {
                    &token.secret
                } else {
                    &self.refused_secret
                },
            )?;
            cli.author = token.name;
            sandbox::add_tree(&self.cli, &directory, &self.base)?;
            // A refused tree gets this one after the load.
            fs::write(&token_path, token.secret)?;
            let is_new = |root: &PathBuf| {
                self.trees
                    .iter()
                    .all(|tree| tree.server_root.as_ref() != Some(root))
            };
            let root = sandbox::list_private_roots(&self.cli)?
                .into_iter()
                .find(is_new);
            Some(root.context("the sandbox's tree has no private root")?)
        } else {
            add_worktree(&self.cli, &directory, &self.base, kind == TreeKind::Mounted)?;
            (kind == TreeKind::Mounted).then_some(directory)
        };
        let tree = SharedTree {
            cli,
            name,
            server_root,
            can_push,
            mount_generation: 0.into(),
        };
        self.trees.push(tree);
        Ok(())
    }

    /// Runs the agents and the faults under load, and the daemon until the session is finished.
    pub(super) fn run(self) -> Result<()> {
        let (session, handoffs) = (
            self.session,
            &Mutex::new(vec![(self.base.clone(), self.base_tree.clone())]),
        );
        thread::scope(|scope| {
            for tree in &self.trees {
                let mut agent = SharedAgent {
                    session,
                    tree,
                    handoffs,
                    random: session.create_random(&tree.name),
                };
                scope.spawn(move || agent.run());
            }
            scope.spawn(|| self.observe_store());
            let mut random = session.create_random("shared faults");
            while session.sleep_until(session.recorder.get_time() + random.random_range(200..2000))
            {
                self.inject_fault(&mut random)?;
            }
            self.send_refused_commits()
        })?;
        self.cli.verify_store(&session.recorder, &[]);
        Ok(())
    }

    /// Records each replacement of the store, and the tips, which must not go back with it.
    fn observe_store(&self) {
        let recorder = &self.session.recorder;
        let get_inode = || {
            Some(
                fs::metadata(self.cli.directory.join(".weir/store"))
                    .ok()?
                    .ino(),
            )
        };
        let mut inode = get_inode();
        while self.session.get_phase() != Phase::Finished {
            thread::sleep(Duration::from_millis(250));
            if std::mem::replace(&mut inode, get_inode()) != inode {
                recorder.record_event(Event::Recloned);
            }
            let start = recorder.get_time();
            if let Err(failure) = self.session.record_tips(start, &self.cli, false) {
                failure.record_as(recorder, start, NODE_NAME, "list");
            }
        }
    }

    fn inject_fault(&self, random: &mut ChaCha8Rng) -> Result<()> {
        let fault = *FAULTS.choose(random).expect("the array has elements");
        let tree = self.trees[1..].choose(random).expect("the leaf has trees");
        let server_root = tree
            .server_root
            .as_ref()
            .expect("only the first tree is plain");
        let pid_path = match fault {
            ProcessFault::KillDaemon | ProcessFault::PauseDaemon => {
                self.cli.directory.join(".weir/daemon.pid")
            }
            _ => server_root.join(".weir/mount/server.pid"),
        };
        let process = DetachedProcess::find(&pid_path, &self.cli.directory).with_context(|| {
            format!("the process of {} has ended by itself", pid_path.display())
        })?;
        self.session
            .recorder
            .record_event(Event::SharedLeafFault(fault));
        match fault {
            ProcessFault::PauseDaemon | ProcessFault::PauseMountServer => {
                process.send_signal(Signal::STOP)?;
                sleep_randomly(random);
                process.send_signal(Signal::CONT)
            }
            ProcessFault::KillDaemon => {
                process.kill()?;
                sleep_randomly(random);
                self.cli.run_with_retries(&["daemon", "start"]).map(drop)
            }
            ProcessFault::KillMountServer => {
                tree.mount_generation.fetch_add(1, Ordering::SeqCst);
                process.kill()?;
                self.wait_for_mount(&tree.cli)?;
                tree.mount_generation.fetch_add(1, Ordering::SeqCst);
                Ok(())
            }
        }
    }

    fn wait_for_mount(&self, tree: &Cli) -> Result<()> {
        let start = Instant::now();
        let is_mounted = |directory: &Path| {
            fs::File::open(directory.join("src/module_0/file_0.rs")).is_ok()
                && directory.join(".git/HEAD").exists()
        };
        while !is_mounted(&tree.directory) {
            ensure!(
                start.elapsed() < Duration::from_millis(CONVERGENCE_LIMIT),
                "{} was not mounted again",
                tree.directory.display()
            );
            if start.elapsed() > REMOUNT_TIMEOUT && !tree.is_sandboxed {
                let _ = (self.cli)
                    .run_command(1, &["-C", &tree.directory.display().to_string(), "status"]);
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

impl Drop for SharedLeaf<'_> {
    fn drop(&mut self) {
        let mut sandboxes = Vec::new();
        for SharedTree {
            cli, server_root, ..
        } in &self.trees
        {
            if cli.is_sandboxed {
                sandboxes.push(cli.directory.clone());
            } else if server_root.is_some() {
                let directory = cli.directory.display().to_string();
                let _ = self
                    .cli
                    .run_with_retries(&["-C", &directory, "worktree", "unmount"]);
            }
        }
        let _ = self.cli.run_with_retries(&["daemon", "stop"]);
        let _ = sandbox::unmount_trees(&self.cli, &sandboxes);
    }
}
