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
use crate::client::{Cli, load_hubs};
use crate::landing_files::{MAIN_BRANCH, get_path};
use crate::load::api::Writer;
use crate::load::shared_tree::{SEARCHED_DIRECTORY, SharedAgent, SharedTree};
use crate::load::token::Issuer;
use crate::machine::{Phase, Session, add_worktree};
use crate::process::DetachedProcess;
use crate::record::{Event, ProcessFault};
use crate::sandbox::{self, TREE_TOKEN_PREFIX};
use crate::tree::{Tree, generate_text};

const NODE_NAME: &str = "shared";
const RECLONE_AFTER: &str = "20 kB";
const SEARCHED_FILE_COUNT: usize = 96;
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
}

const TREE_KINDS: [TreeKind; 5] = [
    TreeKind::Plain,
    TreeKind::Mounted,
    TreeKind::Mounted,
    TreeKind::Sandbox,
    TreeKind::Sandbox,
];

/// Dropping it unmounts the trees and stops the daemon.
pub(super) struct SharedLeaf<'a> {
    session: &'a Session,
    cli: Cli,
    trees: Vec<SharedTree>,
    /// The commit with the searched files.
    base: String,
    base_tree: Tree,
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
        let mut leaf = Self {
            session,
            cli: Cli::new(&operator.binary, &directory, NODE_NAME),
            trees: Vec::new(),
            base,
            base_tree: tree,
        };
        let prefix = format!("{TREE_TOKEN_PREFIX}{NODE_NAME}");
        let issuer =
            Issuer::create(session, operator, &prefix, &[]).context("no issuer was created")?;
        for (index, kind) in TREE_KINDS.into_iter().enumerate() {
            leaf.add_tree(&issuer, format!("{NODE_NAME}-{index}"), kind)?;
        }
        Ok(leaf)
    }

    fn add_tree(&mut self, issuer: &Issuer, name: String, kind: TreeKind) -> Result<()> {
        let directory = self.cli.directory.with_file_name(&name);
        let mut cli = Cli {
            directory: directory.clone(),
            is_sandboxed: kind == TreeKind::Sandbox,
            ..self.cli.clone()
        };
        let server_root = if cli.is_sandboxed {
            let limits = ["--branch", &format!("{name}/*"), "--path", &get_path(&name)];
            let token = issuer
                .issue_token(&name, &limits)
                .map_err(|failure| anyhow!("{failure:?}"))?;
            fs::write(sandbox::get_token_path(&directory), token.secret)?;
            cli.author = token.name;
            sandbox::add_tree(&self.cli, &directory, &self.base)?;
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
            anyhow::Ok(())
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
