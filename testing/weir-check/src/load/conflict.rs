//! An agent's merge with conflicts, whose outcome docs/reference/merging.md fixes to the byte.

use std::collections::BTreeSet;
use std::fmt::Debug;

use anyhow::Result;
use rand::Rng;
use serde_json::{Value, json};

use super::agent::{Agent, COMMAND_TIMEOUT_SECONDS};
use crate::client::get_field;
use crate::record::{Expectation, Id};
use crate::tree::{Tree, generate_text, get_source_path};

/// The line of the first source file that both sides change, and the one that only theirs does.
const CONFLICT_LINE_INDEX: usize = 10;
const CLEAN_LINE_INDEX: usize = 30;

/// Replaces a line of a source file with `text`, and returns the old line.
fn replace_line(tree: &mut Tree, file_index: usize, line_index: usize, text: &str) -> String {
    let path = get_source_path(file_index);
    let content = String::from_utf8_lossy(&tree.0[&path].1).into_owned();
    let mut lines: Vec<&str> = content.split_inclusive('\n').collect();
    let old_line = std::mem::replace(&mut lines[line_index], text);
    tree.set_file(path, lines.concat());
    old_line.to_owned()
}

impl Agent<'_> {
    /// Commits two children of the root that conflict, merges them, and then resolves or aborts.
    pub(super) fn merge_conflicts(&mut self) -> Result<()> {
        let [our_line, their_line, clean_line] =
            [(); 3].map(|()| generate_text(&mut self.random, 1));
        let (mut ours, mut theirs) = (Tree::build_root(), Tree::build_root());
        let base_line = replace_line(&mut ours, 0, CONFLICT_LINE_INDEX, &our_line);
        replace_line(&mut ours, 1, 0, &our_line);
        replace_line(&mut theirs, 0, CONFLICT_LINE_INDEX, &their_line);
        replace_line(&mut theirs, 0, CLEAN_LINE_INDEX, &clean_line);
        theirs.0.remove(&get_source_path(1));
        let build_result = |text: &str| {
            let mut tree = ours.clone();
            replace_line(&mut tree, 0, CLEAN_LINE_INDEX, &clean_line);
            replace_line(&mut tree, 0, CONFLICT_LINE_INDEX, text);
            tree
        };
        let conflicted = build_result(&format!(
            "<<<<<<< ours\n{our_line}||||||| base\n{base_line}=======\n{their_line}>>>>>>> theirs\n"
        ));

        let Some(their_id) = self.commit_on_root(&theirs)? else {
            return Ok(());
        };
        let Some(our_id) = self.commit_on_root(&ours)? else {
            return Ok(());
        };
        self.tree = None;
        let Some(error) = self.run_conflicting_command(&["merge", &their_id.to_string()]) else {
            return Ok(());
        };
        let conflicts = json!([{"path": get_source_path(0), "kind": "content"},
                               {"path": get_source_path(1), "kind": "edit_delete"}]);
        self.record_merge_response(&conflicts, &error["conflicts"]);
        let actual_digest = Tree::read_directory(&self.cli.directory)?.compute_digest();
        self.record_merge_response(conflicted.compute_digest(), actual_digest);
        if self
            .run_conflicting_command(&["commit", "-m", "markers"])
            .is_none()
        {
            return Ok(());
        }

        if self.random.random_ratio(1, 3) {
            let start = self.session.recorder.get_time();
            return self
                .run_command(&["merge", "--abort"])
                .map_or(Ok(()), |_| self.record_tree(start, our_id));
        }
        let resolved = build_result(&format!("{our_line}{their_line}"));
        resolved.write_changes(&conflicted, &self.cli.directory)?;
        // The edited file that the other side deleted has no markers, so keeping it must be explicit.
        if self
            .run_conflicting_command(&["commit", "-m", "unresolved"])
            .is_none()
            || self.run_command(&["resolve", &get_source_path(1)]).is_err()
        {
            return Ok(());
        }
        let Some(merge_id) = self.commit_tree(&resolved, "resolution")? else {
            return Ok(());
        };
        if let Ok(log) = self.run_command(&["log", &merge_id.to_string(), "--limit", "1"]) {
            let parents = get_field(&log["manifests"][0], "parents").unwrap_or_default();
            self.record_merge_response(BTreeSet::from([our_id, their_id]), parents);
        }
        Ok(())
    }

    fn commit_on_root(&mut self, tree: &Tree) -> Result<Option<Id>> {
        self.check_out(self.root, &[])?;
        let Some(previous) = self.tree.take() else {
            return Ok(None);
        };
        tree.write_changes(&previous, &self.cli.directory)?;
        self.commit_tree(tree, "side")
    }

    /// Repeats a command until it has an outcome, which must be `merge_conflict`, and returns that error.
    fn run_conflicting_command(&self, arguments: &[&str]) -> Option<Value> {
        loop {
            let start = self.session.recorder.get_time();
            match self.cli.run_command(COMMAND_TIMEOUT_SECONDS, arguments) {
                Ok(document) => {
                    self.record_merge_response("merge_conflict", &document.to_string());
                    return None;
                }
                Err(failure) if failure.code == "merge_conflict" => {
                    return Some(failure.document["error"].clone());
                }
                Err(failure) => {
                    failure.record_as(&self.session.recorder, start, &self.cli.node, arguments[0]);
                    (failure.is_retryable && self.session.sleep_until(start + 200)).then_some(())?;
                }
            }
        }
    }

    fn record_merge_response<T: Debug>(&self, expected: T, actual: T) {
        self.session.recorder.record_response(
            &self.cli.node,
            Expectation::MergeConflict,
            expected,
            actual,
        );
    }
}
