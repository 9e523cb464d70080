//! The plain git repository, and git's equivalent of what weir records.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;

use crate::git_directory::GitUser;
use crate::support::{Agent, run_git};

pub(super) type Files = BTreeMap<String, String>;

pub(super) fn read_files(agent: &Agent) -> Files {
    let entries = agent.directory.read_dir().unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let names = names.filter(|name| !name.starts_with('.'));
    Files::from_iter(names.map(|name| (name.clone(), agent.read_file(name))))
}

pub(super) struct Twin {
    pub tree: Agent,
    /// The tip of `main` on the hubs.
    pub tip_id: String,
    /// The commits that stand for manifests. All others are private.
    published_ids: HashSet<String>,
    /// Each landing, and each amendment of one, with that landing.
    landing_ids: HashMap<String, String>,
}

impl Twin {
    /// Creates the repository in `directory`. Its first tip has the files of `source`.
    pub(super) fn create(directory: &Path, source: &Agent) -> Self {
        run_git(directory, &["init", "--initial-branch=start"], b"");
        let mut twin = Self {
            tree: Agent::new(directory.to_owned(), "twin"),
            tip_id: String::new(),
            published_ids: HashSet::new(),
            landing_ids: HashMap::new(),
        };
        twin.tip_id = twin.write_commit(&twin.write_tree(source), &[], "Root");
        twin
    }

    fn write_tree(&self, source: &Agent) -> String {
        let names = Vec::from_iter(read_files(source).into_keys());
        let paths = names.iter().map(|name| source.directory.join(name));
        let paths = String::from_iter(paths.map(|path| format!("{}\n", path.display())));
        let run =
            |arguments, input: String| run_git(&self.tree.directory, arguments, input.as_bytes());
        let ids = run(&["hash-object", "-w", "--stdin-paths"], paths);
        let entries = ids.lines().zip(names);
        let entries = entries.map(|(id, name)| format!("100644 blob {id}\t{name}\n"));
        run(&["mktree"], entries.collect()).trim().to_owned()
    }

    fn write_commit(&mut self, tree_id: &str, parent_ids: &[String], message: &str) -> String {
        let options = String::from_iter(parent_ids.iter().map(|id| format!(" -p {id}")));
        let id = (self.tree).run_git(&format!("commit-tree {tree_id}{options} -m {message}"));
        self.published_ids.insert(id.clone());
        id
    }

    fn write_landing(&mut self, tree_id: &str, parent_ids: &[String], message: &str) {
        self.tip_id = self.write_commit(tree_id, parent_ids, message);
        self.landing_ids
            .insert(self.tip_id.clone(), self.tip_id.clone());
    }

    /// Notes that `HEAD` amends `old_id`. A landing cannot be rewritten, so its amendment is committed as its child.
    pub(super) fn record_amendment(&mut self, old_id: &str) {
        if let Some(landing_id) = self.landing_ids.get(old_id).cloned() {
            self.landing_ids
                .insert(self.tree.run_git("rev-parse HEAD"), landing_id);
        }
    }

    /// Moves the branch to `id`, and `main` to the newest landing in it.
    pub(super) fn move_head(&self, id: &str) {
        self.tree.run_git(&format!("reset --hard {id}"));
        // The merge base with the tip can be a commit of a landed task, which `main` never pointed to.
        let ancestor_ids = self.tree.run_git("rev-list HEAD");
        let tip_ids = (self.tree).run_git(&format!("rev-list --first-parent {}", self.tip_id));
        let base_id = tip_ids.split(' ').find(|id| ancestor_ids.contains(id));
        let base_id = base_id.expect("HEAD contains the root");
        self.tree
            .run_git(&format!("update-ref refs/heads/main {base_id}"));
    }

    /// Commits all files on the nearest published commits of `start_ids`, which squashes the private ones.
    pub(super) fn commit_files(&mut self, start_ids: &[&str], message: &str) {
        let mut stack = Vec::from_iter(start_ids.iter().rev().map(|&id| id.to_owned()));
        let mut parent_ids = Vec::new();
        while let Some(id) = stack.pop() {
            let line = self.tree.run_git(&format!("rev-list --parents -1 {id}"));
            let ids = Vec::from_iter(line.split(' ').map(str::to_owned));
            if !self.published_ids.contains(&ids[0]) {
                stack.extend(self.landing_ids.get(&ids[0]).cloned());
                stack.extend(ids.into_iter().skip(1).rev());
            } else if !parent_ids.contains(&ids[0]) {
                parent_ids.push(ids[0].clone());
            }
        }
        if parent_ids.len() > 1 {
            let command_line = format!("merge-base --independent {}", parent_ids.join(" "));
            let independent_ids = self.tree.run_git(&command_line);
            parent_ids.retain(|id| independent_ids.contains(id));
        }
        self.tree.run_git("add --all");
        let id = self.write_commit(&self.tree.run_git("write-tree"), &parent_ids, message);
        self.move_head(&id);
    }

    /// Lands a task that starts at the tip and has the files of `source`.
    pub(super) fn land_files(&mut self, source: &Agent, message: &str) {
        let (tree_id, tip_id) = (self.write_tree(source), self.tip_id.clone());
        let id = self.write_commit(&tree_id, std::slice::from_ref(&tip_id), message);
        self.write_landing(&tree_id, &[tip_id, id], message);
    }

    /// Lands `HEAD`, and returns false if that conflicts.
    pub(super) fn land_head(&mut self, message: &str) -> bool {
        let parent_ids = [self.tip_id.clone(), self.tree.run_git("rev-parse HEAD")];
        let outcome = (self.tree).try_git(&format!("merge-tree {}", parent_ids.join(" ")));
        if outcome.exit_status == Some(0) {
            self.write_landing(outcome.get_text().trim(), &parent_ids, message);
        }
        outcome.exit_status == Some(0)
    }
}
