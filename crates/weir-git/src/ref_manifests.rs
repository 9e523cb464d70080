//! Manifests that only give a branch a head, or close one, since a git ref moves without a commit.

use std::collections::{BTreeSet, HashSet};

use weir_format::limits::MAX_TIME_MICROSECONDS;
use weir_format::{Id, LandingNumber, Manifest, ManifestHeader};
use weir_history::{DELETED_REF_VALUE, RecordSink, Tree};
use weir_protocol::BranchRecord;

use crate::commit::{REF_EXTENSION, is_from_git, is_imported};
use crate::export::find_landed_source;
use crate::{Bridge, ImportMatches, Result, Warning, WarningKind, skip_ref_manifests};

pub(crate) struct RefManifestWriter<'a> {
    pub bridge: &'a Bridge<'a>,
    pub sink: &'a dyn RecordSink,
}

/// The manifests that move one branch, after the commits of a push.
#[derive(Default)]
pub(crate) struct HeadChange {
    pub manifests: Vec<Manifest>,
    /// The new head, which is closed after a deletion.
    pub head: Option<Id>,
}

/// What a manifest does with its parent.
#[derive(Clone, Copy)]
enum RefAction {
    /// Makes it the commit of a branch.
    Point,
    /// As `Point`, with the commit's author, which a landing inherits.
    PointWithAuthor,
    /// Closes it, since the branch has another commit.
    Replace,
    /// Closes it, since the branch is deleted.
    Delete(Option<LandingNumber>),
}

impl RefManifestWriter<'_> {
    /// Gives `branch` a manifest at the commit `tip` and returns it, and closes the older heads that `tip` descends
    /// from. Any other head stays open: it is work that git lacks. So does the tip in the branch's `record`.
    pub(crate) fn advance_branch(
        &self,
        branch: &str,
        tip: Id,
        record: Option<&BranchRecord>,
        matches: &ImportMatches,
        warnings: &mut impl Extend<Warning>,
    ) -> Result<Id> {
        let history = self.bridge.history;
        let tree = history.load_tree(tip)?;
        let mut id = tip;
        if needs_pointer(&tree, branch) {
            let pointer = build_manifest(&tree, branch, RefAction::Point, get_time(&tree))?;
            id = pointer.id();
            if !self.bridge.is_visible(id)? {
                self.sink.write_manifest(&pointer)?;
            }
        }
        let heads = self.bridge.store.list_heads(Some(branch), false)?;
        let protected_tip = record.and_then(BranchRecord::get_tip);
        if !record.is_some_and(BranchRecord::is_protected)
            && self.bridge.is_visible(id)?
            && heads.iter().all(|head| head.id != id)
        {
            if let Some(head) = self.bridge.find_open_head(branch, tip)? {
                id = head;
            } else if !matches.current_branches.contains(branch)
                && self
                    .bridge
                    .is_rewound(branch, id, &heads, &matches.merge_closing_ids)?
            {
                let pointer =
                    self.build_new_pointer(&tree, branch, RefAction::Point, get_time(&tree))?;
                self.sink.write_manifest(&pointer)?;
                id = pointer.id();
                if heads.iter().any(|head| !head.closed) {
                    let message = "weir has later git commits on it, so its commit in git gets a second head; `weir close` the other if git dropped them";
                    warnings.extend([Warning::new(WarningKind::Branch, branch, message)]);
                }
            }
        }
        let kept_id = id;
        if !record.is_some_and(BranchRecord::is_protected)
            && let Some(time) = self.find_later_deletion_time(branch, &tree)?
        {
            self.sink.flush()?;
            let open_heads = self.bridge.store.list_heads(Some(branch), true)?;
            if open_heads
                .iter()
                .any(|head| head.id == id && head.time_microseconds <= time)
            {
                let head = history.load_tree(id)?;
                let pointer = self.build_new_pointer(&head, branch, RefAction::Point, time + 1)?;
                self.sink.write_manifest(&pointer)?;
                id = pointer.id();
            }
        }
        for head in heads.iter().filter(|head| !head.closed) {
            // A pointer retires `tip` itself.
            if head.id != kept_id
                && head.id != tip
                && Some(head.id) != protected_tip
                && history.find_independent_heads(&[skip_ref_manifests(history, head.id)?, tip])?
                    == [tip]
            {
                self.sink
                    .write_manifest(&self.build_closing_manifest(head.id, branch)?)?;
            }
        }
        Ok(id)
    }

    /// Returns an open head of `branch` at the commit `tip`, and writes a pointer if there is none.
    pub(crate) fn ensure_open_head(&self, branch: &str, tip: Id) -> Result<Id> {
        self.sink.flush()?;
        if let Some(head) = self.bridge.find_open_head(branch, tip)? {
            return Ok(head);
        }
        let tree = self.bridge.history.load_tree(tip)?;
        let pointer = self.build_new_pointer(&tree, branch, RefAction::Point, get_time(&tree))?;
        self.sink.write_manifest(&pointer)?;
        Ok(pointer.id())
    }

    /// Returns the manifests that close every open head of `branch`, or else delete its landed commit.
    pub(crate) fn plan_deletion(
        &self,
        branch: &str,
        number: Option<LandingNumber>,
    ) -> Result<HeadChange> {
        let heads = self.bridge.store.list_heads(Some(branch), false)?;
        let mut ids = Vec::from_iter(heads.iter().filter(|head| !head.closed).map(|head| head.id));
        if ids.is_empty() {
            ids.extend(find_landed_source(self.bridge, &heads)?);
        }
        let manifests = ids
            .into_iter()
            .map(|id| {
                let tree = self.bridge.history.load_tree(id)?;
                // Without a number, only its time ranks a deletion before the manifest that closes a landed commit.
                build_manifest(
                    &tree,
                    branch,
                    RefAction::Delete(number),
                    MAX_TIME_MICROSECONDS.min(heads[0].time_microseconds + 1),
                )
            })
            .collect::<Result<Vec<_>>>()?;
        Ok(HeadChange {
            head: manifests.first().map(Manifest::id),
            manifests,
        })
    }

    /// Returns the manifests after which the name of `branch` means the commit of `tip`, whatever its ancestry, and
    /// `old_head` is not open. They follow `new_commits`, those on `branch` that are not stored yet. Any other head
    /// stays open: it is work that git was not shown. The new head is newer than `expired_time`.
    pub(crate) fn plan_update(
        &self,
        branch: &str,
        old_head: Option<Id>,
        tip: &Tree,
        new_commits: &[&Manifest],
        expired_time: Option<i64>,
    ) -> Result<HeadChange> {
        let tip_id = tip.layers()[0].id();
        let retired_ids: HashSet<&Id> = new_commits
            .iter()
            .flat_map(|commit| &commit.header().parents)
            .collect();
        let mut heads = self.bridge.store.list_heads(Some(branch), true)?;
        heads.retain(|head| !retired_ids.contains(&head.id));
        let is_new = new_commits.iter().any(|commit| commit.id() == tip_id);
        let mut candidate = is_new.then_some((get_time(tip), tip_id));
        let (mut obsolete_ids, mut newest_other) = (Vec::new(), None);
        for head in &heads {
            let order = Some((head.time_microseconds, head.id));
            if skip_ref_manifests(self.bridge.history, head.id)? == tip_id {
                candidate = candidate.max(order);
                obsolete_ids.push(head.id);
            } else if Some(head.id) == old_head {
                obsolete_ids.push(head.id);
            } else {
                newest_other = newest_other.max(order);
            }
        }

        let mut action = RefAction::Point;
        let deletion_time = self.find_later_deletion_time(branch, tip)?;
        let order = deletion_time
            .max(expired_time)
            .map(|time| (time, Id([u8::MAX; 32])));
        if order > newest_other {
            (newest_other, action) = (order, RefAction::PointWithAuthor);
        }

        let mut change = HeadChange::default();
        let is_usable = |&(_, id): &(i64, Id)| id != tip_id || !needs_pointer(tip, branch);
        if let Some((_, id)) = candidate
            .filter(is_usable)
            .filter(|_| candidate > newest_other)
        {
            change.head = Some(id);
        } else {
            let time = newest_other.map_or(get_time(tip), |(time, _)| get_time(tip).max(time + 1));
            let pointer = self.build_new_pointer(tip, branch, action, time)?;
            change.head = Some(pointer.id());
            change.manifests.push(pointer);
        }
        // The pointer retires `tip` itself.
        obsolete_ids.retain(|&id| Some(id) != change.head && id != tip_id);
        for id in obsolete_ids {
            change
                .manifests
                .push(self.build_closing_manifest(id, branch)?);
        }
        Ok(change)
    }

    /// Returns the time of the newest deletion of `branch`, unless `tip` is newer. Once a head is closed, only its time
    /// ranks it before that deletion.
    fn find_later_deletion_time(&self, branch: &str, tip: &Tree) -> Result<Option<i64>> {
        for head in self.bridge.store.list_heads(Some(branch), false)? {
            if head.time_microseconds < get_time(tip) {
                break;
            }
            let manifest = self.bridge.history.read_manifest(head.id)?;
            let value = manifest.header().extensions.get(REF_EXTENSION);
            // No time follows the maximum, to which an import reduces any later one.
            if value.is_some_and(|value| value == DELETED_REF_VALUE)
                && head.time_microseconds < MAX_TIME_MICROSECONDS
            {
                return Ok(Some(head.time_microseconds));
            }
        }
        Ok(None)
    }

    /// An earlier pointer that was closed or continued never becomes a head again, so this takes a later time.
    fn build_new_pointer(
        &self,
        tip: &Tree,
        branch: &str,
        action: RefAction,
        mut time_microseconds: i64,
    ) -> Result<Manifest> {
        loop {
            let pointer = build_manifest(tip, branch, action, time_microseconds)?;
            if !self.bridge.is_visible(pointer.id())? {
                return Ok(pointer);
            }
            time_microseconds += 1;
        }
    }

    /// Returns the manifest that closes the commit of `tree` if only the tag `name` has given it a branch, since that is no task.
    pub(crate) fn plan_tag_closing(&self, name: &str, tree: &Tree) -> Result<Option<Manifest>> {
        let header = get_header(tree);
        if header.branch.strip_prefix("tags/") != Some(name) || !is_from_git(header) {
            return Ok(None);
        }
        build_manifest(tree, &header.branch, RefAction::Replace, get_time(tree)).map(Some)
    }

    pub(crate) fn build_closing_manifest(&self, head: Id, branch: &str) -> Result<Manifest> {
        let tree = self.bridge.history.load_tree(head)?;
        build_manifest(&tree, branch, RefAction::Replace, get_time(&tree))
    }
}

impl Bridge<'_> {
    /// Returns whether an import of `branch` at the commit `tip` needs no new head. The repository must be whole.
    pub(crate) fn is_branch_current(
        &self,
        branch: &str,
        tip: Id,
        merge_closing_ids: &BTreeSet<Id>,
    ) -> Result<bool> {
        if !self.is_visible(tip)? {
            return Ok(false);
        }
        let tree = self.history.load_tree(tip)?;
        let mut id = tip;
        if needs_pointer(&tree, branch) {
            id = build_manifest(&tree, branch, RefAction::Point, get_time(&tree))?.id();
        }
        let heads = self.store.list_heads(Some(branch), false)?;
        Ok(self.is_visible(id)?
            && (self.find_open_head(branch, tip)?.is_some()
                || !self.is_rewound(branch, id, &heads, merge_closing_ids)?))
    }

    /// Points a fork of the protected `branch` at the first of `sources`, unless one of them is an open head. CI checks
    /// only those. `sources` are those of a [`crate::RefChange::Landing`].
    pub fn open_fork(&self, branch: &str, sources: &[Id], sink: &dyn RecordSink) -> Result<()> {
        let &[commit] = sources else {
            return Ok(());
        };
        let tree = self.history.load_tree(commit)?;
        let writer = RefManifestWriter { bridge: self, sink };
        if self
            .find_open_head(&get_header(&tree).branch, commit)?
            .is_none()
        {
            let fork = writer.build_new_pointer(
                &tree,
                branch,
                RefAction::PointWithAuthor,
                get_time(&tree),
            )?;
            sink.write_manifest(&fork)?;
            sink.flush()?;
        }
        Ok(())
    }

    /// Closes the forks of `branch` that [`Self::open_fork`] has added to `sources`, once `landed_source` has landed.
    pub fn close_forks(
        &self,
        branch: &str,
        sources: &[Id],
        landed_source: Id,
        sink: &dyn RecordSink,
    ) -> Result<()> {
        let writer = RefManifestWriter { bridge: self, sink };
        for &id in sources.iter().skip(1).filter(|&&id| id != landed_source) {
            if self.history.read_manifest(id)?.header().branch == branch {
                sink.write_manifest(&writer.build_closing_manifest(id, branch)?)?;
                sink.flush()?;
            }
        }
        Ok(())
    }
}

fn get_header(tree: &Tree) -> &ManifestHeader {
    tree.layers()[0].header()
}

/// Returns whether the commit of `tree` cannot be the head of the git branch `branch` itself. An export takes an imported
/// commit that is the head of `tags/NAME` for one that only the tag reaches.
fn needs_pointer(tree: &Tree, branch: &str) -> bool {
    let header = get_header(tree);
    header.branch != branch || (branch.starts_with("tags/") && is_imported(header))
}

fn get_time(tree: &Tree) -> i64 {
    get_header(tree).time_microseconds
}

/// Returns an empty child of the manifest of `parent`.
fn build_manifest(
    parent: &Tree,
    branch: &str,
    action: RefAction,
    time_microseconds: i64,
) -> Result<Manifest> {
    let (closed, extension_value) = match action {
        RefAction::Point | RefAction::PointWithAuthor => (false, Vec::new()),
        RefAction::Replace => (true, Vec::new()),
        RefAction::Delete(_) => (true, DELETED_REF_VALUE.to_vec()),
    };
    let mut header = ManifestHeader {
        parents: Vec::from_iter(parent.id()),
        closed,
        branch: branch.to_owned(),
        author: match action {
            RefAction::PointWithAuthor => get_header(parent).author.clone(),
            _ => "weir".to_owned(),
        },
        time_microseconds,
        message: if closed {
            "Close a head that git has moved past".to_owned()
        } else {
            format!("Point {branch} at a git commit")
        },
        extensions: [(REF_EXTENSION.to_owned(), extension_value)].into(),
        ..ManifestHeader::default()
    };
    if let RefAction::Delete(Some(number)) = action {
        header.set_landing_number(number);
    }
    Ok(parent.build_child_manifest(header, &[])?)
}
