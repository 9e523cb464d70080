//! Writing history as a fast-import stream.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, BufRead, Write};

use bstr::ByteSlice;
use gix_validate::path::component;
use weir_format::{FileState, Id, Kind, ManifestHeader, Mode, Reference, escape_path};
use weir_history::{
    Change, SHA1_ID_LENGTH, SHA256_ID_LENGTH, SubmoduleCache, Submodules, Tree,
    convert_submodule_id, get_git_mode, is_occupied, quote_path,
};

use super::ExportedRef;
use super::plan::ExportPlan;
use super::tags::{ExportedTags, write_tag_command};
use crate::commit::{CommitText, RESTORED_EXTENSION, format_identity, parse_identity_time};
use crate::lfs::{LfsStore, read_lfs_changes};
use crate::lfs_rules::LfsRules;
use crate::process::GitRepository;
use crate::trees::TREES_EXTENSION;
use crate::{Bridge, Result, Warning, WarningKind};

/// Every commit is made on this ref. The stream resets it at its end, so git never creates it.
const TEMPORARY_REF: &str = "refs/weir/export";

/// The repository whose `git fast-import` reads the stream.
pub(super) struct Destination<'a> {
    pub repository: &'a GitRepository<'a>,
    pub lfs_store: &'a LfsStore,
    /// The output of `git fast-import`.
    pub replies: &'a mut dyn BufRead,
}

/// The parent to whose tree a commit's file commands apply.
struct Base {
    id: Option<Id>,
    /// From its tree to the commit's.
    changes: Vec<Change>,
    /// The commands that load its tree in place of the first parent's.
    commands: String,
}

/// A commit of the stream.
pub(super) struct WrittenCommit {
    pub id: Id,
    pub mark: usize,
    pub lacks_submodules: bool,
    /// What the stream cannot say about it.
    pub loss: Option<Warning>,
}

pub(super) struct StreamWriter<'a> {
    bridge: &'a Bridge<'a>,
    plan: &'a ExportPlan,
    output: &'a mut dyn Write,
    marks: HashMap<Reference, usize>,
    /// The mark of each content's Git LFS pointer.
    pointer_marks: HashMap<Reference, usize>,
    /// Without one, the stream has the content of LFS files.
    destination: Option<Destination<'a>>,
    lfs_rules: LfsRules<'a>,
    submodules: SubmoduleCache,
    /// The length of the ids of `destination`, once it is needed.
    id_length: Option<usize>,
    warnings: BTreeSet<Warning>,
}

impl<'a> StreamWriter<'a> {
    pub(super) fn new(
        bridge: &'a Bridge<'a>,
        plan: &'a ExportPlan,
        destination: Option<Destination<'a>>,
        output: &'a mut dyn Write,
    ) -> Self {
        let existing_commits = plan.existing_commits.iter();
        let ids_without_submodules: Vec<Id> = existing_commits
            .filter_map(|(&id, commit)| commit.lacks_submodules.then_some(id))
            .collect();
        Self {
            bridge,
            plan,
            output,
            marks: HashMap::new(),
            pointer_marks: HashMap::new(),
            destination,
            lfs_rules: LfsRules::new(bridge.history),
            submodules: SubmoduleCache::new(&ids_without_submodules),
            id_length: None,
            warnings: BTreeSet::new(),
        }
    }

    /// Writes the plan's new commits, and then sets `refs` and `tags`. Returns the commits, parents first.
    pub(super) fn write_stream(
        mut self,
        refs: &[ExportedRef],
        tags: &ExportedTags,
        warnings: &mut Vec<Warning>,
    ) -> Result<Vec<WrittenCommit>> {
        writeln!(
            self.output,
            "feature done\nfeature date-format=raw-permissive"
        )?;
        let mut commits = Vec::new();
        for (id, parents) in &self.plan.new_commits {
            commits.push(self.write_commit(*id, parents)?);
            (self.bridge.report_progress)(commits.len() as u64)?;
        }
        writeln!(self.output, "reset {TEMPORARY_REF}\n")?;
        for ExportedRef { ref_name, id } in refs {
            writeln!(
                self.output,
                "reset {ref_name}\nfrom {}\n",
                self.format_commit_name(*id)
            )?;
        }
        for (exported, tag) in &tags.tags {
            write_tag_command(
                tag,
                &self.format_commit_name(exported.id),
                self.output,
                warnings,
            )?;
        }
        writeln!(self.output, "done")?;
        self.output.flush()?;
        warnings.extend(self.warnings);
        Ok(commits)
    }

    /// Returns the git id of a commit that the destination has, or the mark of one that has been written.
    fn format_commit_name(&self, id: Id) -> String {
        match self.plan.existing_commits.get(&id) {
            Some(commit) => commit.git_id.clone(),
            None => format!(":{}", self.marks[&Reference::manifest(id)]),
        }
    }

    fn choose_base(
        &mut self,
        tree: &Tree,
        header: &ManifestHeader,
        parents: &[Id],
    ) -> Result<Base> {
        let first_parent = parents.first().copied();
        // A stream cannot name another parent's tree.
        let candidates = match self.destination {
            Some(_) => parents,
            None => first_parent.as_slice(),
        };
        let (id, changes) = self.lfs_rules.choose_base(tree, header, candidates)?;
        let commands = match id {
            Some(base_id) => self.format_tree_commands(base_id, id == first_parent)?,
            None => String::new(),
        };
        Ok(Base {
            id,
            changes,
            commands,
        })
    }

    /// Returns the commands that give a new commit the regular tree of its parent `id`.
    fn format_tree_commands(&mut self, id: Id, is_first_parent: bool) -> Result<String> {
        let commit_name = self.format_commit_name(id);
        let Some(destination) = &mut self.destination else {
            return Ok(String::new());
        };
        let mut commands = "deleteall\n".to_owned();
        // A child that inherited an irregular tree would get another id than in an export together with its parent.
        if self.plan.existing_commits.contains_key(&id)
            && self
                .bridge
                .history
                .read_manifest(id)?
                .header()
                .extensions
                .contains_key(TREES_EXTENSION)
        {
            let listing = destination
                .repository
                .run(&["ls-tree", "-r", "-z", &commit_name], b"")?;
            for (label, path) in listing
                .split_str("\0")
                .filter_map(|entry| entry.split_once_str("\t"))
            {
                let label = label
                    .to_str_lossy()
                    .replace(" blob", "")
                    .replace(" commit", "");
                commands += &format!("M {label} {}\n", quote_path(path));
            }
            return Ok(commands);
        }
        if is_first_parent {
            return Ok(String::new());
        }
        let reply = self.read_entry(id, "\"\"")?;
        let ["040000", "tree", tree_id, ..] = reply.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return Err(
                io::Error::other(format!("git fast-import answered `ls` with {reply:?}")).into(),
            );
        };
        Ok(commands + &format!("M 040000 {tree_id} \"\"\n"))
    }

    fn write_commit(&mut self, id: Id, parents: &[Id]) -> Result<WrittenCommit> {
        let manifest = self.bridge.history.read_manifest(id)?;
        let header = manifest.header();
        let file_commands = self.write_changed_blobs(id, header, parents)?;

        let text = CommitText::from_header(header);
        let mut carried = CommitText::default();
        for name in ["author", "committer"] {
            match text
                .find_header(name)
                .filter(|identity| parse_identity_time(identity).is_some())
            {
                Some(identity) => carried.append_header(name, identity),
                None => carried.append_header(
                    name,
                    format_identity(&header.author, header.time_microseconds).as_bytes(),
                ),
            }
        }
        if let Some(encoding) = text.find_header("encoding") {
            carried.append_header("encoding", encoding);
        }
        let mark = self.assign_mark(Reference::manifest(id));
        if parents.is_empty() {
            writeln!(self.output, "reset {TEMPORARY_REF}")?;
        }
        writeln!(self.output, "commit {TEMPORARY_REF}\nmark :{mark}")?;
        self.output.write_all(&carried.headers)?;
        writeln!(self.output, "data {}", text.message.len())?;
        self.output
            .write_all(&[&text.message, &b"\n"[..]].concat())?;
        for (index, parent) in parents.iter().enumerate() {
            let command = if index == 0 { "from" } else { "merge" };
            writeln!(
                self.output,
                "{command} {}",
                self.format_commit_name(*parent)
            )?;
        }
        writeln!(self.output, "{file_commands}")?;

        let is_exact = carried.headers == text.headers
            && !header.extensions.contains_key(TREES_EXTENSION)
            && read_lfs_changes(header).is_empty();
        let loss = (!is_exact).then(|| describe_loss(id, header, &text));
        let lacks_submodules = self
            .submodules
            .load_submodules(self.bridge.history, id)?
            .is_empty();
        Ok(WrittenCommit {
            id,
            mark,
            lacks_submodules,
            loss,
        })
    }

    /// Writes the blobs that the manifest `id` adds to one of its `parents`, and returns the file commands of its commit.
    fn write_changed_blobs(
        &mut self,
        id: Id,
        header: &ManifestHeader,
        parents: &[Id],
    ) -> Result<String> {
        let history = self.bridge.history;
        let tree = history.load_tree(id)?;
        let Base {
            id: parent,
            changes,
            mut commands,
        } = self.choose_base(&tree, header, parents)?;
        let files = self
            .lfs_rules
            .list_written_files(&tree, header, parent, &changes)?;

        // Deletions come first, because `D` also removes a directory that has replaced a file.
        for change in changes.iter().filter(|change| change.new.is_none()) {
            commands += &format!("D {}\n", quote_path(&change.path));
        }
        commands += &self.format_submodule_commands(id, header, &tree, parent)?;
        if self.destination.is_some() {
            let conversions = self
                .lfs_rules
                .list_conversions(&tree, header, parent, &changes, parents)?;
            for (parent_id, path, file) in conversions {
                commands += &self.format_copy_command(parent_id, &path, file)?;
            }
        }
        let mut entries = Vec::new();
        let mut blob_ids = Vec::new();
        for (path, file, uses_lfs) in files {
            if !can_git_check_out(&path, file.mode) {
                let message =
                    "git refuses to check out a commit that has this path; rename or delete it";
                self.warnings
                    .insert(Warning::new(WarningKind::Path, escape_path(&path), message));
            }
            let lfs_store = match &self.destination {
                Some(destination) if uses_lfs => Some(destination.lfs_store),
                _ => None,
            };
            if lfs_store.is_none()
                && file.content.kind == Kind::Blob
                && !self.marks.contains_key(&file.content)
            {
                self.assign_mark(file.content);
                blob_ids.push(file.content.id);
            }
            entries.push((path, file, lfs_store));
        }
        self.write_marked_blobs(&blob_ids)?;
        for (path, file, lfs_store) in entries {
            let mark = match (lfs_store, self.marks.get(&file.content)) {
                (Some(lfs_store), _) => self.write_lfs_pointer(file.content, lfs_store)?,
                (None, Some(&mark)) => mark,
                (None, None) => self.write_chunked_file(file.content)?,
            };
            commands += &format!(
                "M {} :{mark} {}\n",
                get_git_mode(file.mode),
                quote_path(&path)
            );
        }
        Ok(commands)
    }

    /// Returns the command that gives `file` the blob that the commit `id` has at `path`.
    fn format_copy_command(&mut self, id: Id, path: &[u8], file: FileState) -> Result<String> {
        let path = quote_path(path);
        let reply = self.read_entry(id, &path)?;
        Ok(match reply.split_whitespace().collect::<Vec<_>>()[..] {
            [_, "blob", blob_id, ..] => format!("M {} {blob_id} {path}\n", get_git_mode(file.mode)),
            _ => String::new(),
        })
    }

    /// Returns the destination's answer to `ls` for `quoted_path` in the commit `id`.
    fn read_entry(&mut self, id: Id, quoted_path: &str) -> Result<String> {
        writeln!(
            self.output,
            "ls {} {quoted_path}",
            self.format_commit_name(id)
        )?;
        self.output.flush()?;
        let destination = self
            .destination
            .as_mut()
            .expect("only a destination answers");
        let mut reply = Vec::new();
        destination.replies.read_until(b'\n', &mut reply)?;
        Ok(reply.to_str_lossy().into_owned())
    }

    fn format_submodule_commands(
        &mut self,
        id: Id,
        header: &ManifestHeader,
        tree: &Tree,
        parent: Option<Id>,
    ) -> Result<String> {
        let history = self.bridge.history;
        let submodules = self.submodules.load_submodules(history, id)?;
        let old_submodules = match parent {
            Some(parent) => match self.read_legacy_submodules(parent)? {
                Some(submodules) => submodules.into(),
                None => self.submodules.load_submodules(history, parent)?,
            },
            None => Default::default(),
        };
        for path in self.submodules.iterate_conflicted_paths(id) {
            let message = format!(
                "both sides of the merge {id:.12} changed it, and the first parent's commit is kept"
            );
            self.warnings.insert(Warning::new(
                WarningKind::Submodule,
                escape_path(path),
                message,
            ));
        }
        // Files that were committed in weir at a submodule's path have replaced it.
        let mut commands = String::new();
        for path in old_submodules.keys() {
            if !submodules.contains_key(path) && !is_occupied(&history.load_tree(parent)?, path) {
                commands += &format!("D {}\n", quote_path(path));
            }
        }
        for (path, commit) in submodules.iter() {
            let is_changed = old_submodules.get(path) != Some(commit)
                || header.extensions.contains_key(RESTORED_EXTENSION);
            if is_changed && !is_occupied(tree, path) {
                let commit =
                    convert_submodule_id(commit, self.read_id_length()?.unwrap_or(commit.len()));
                commands += &format!("M 160000 {commit} {}\n", quote_path(path));
            }
        }
        Ok(commands)
    }

    /// Returns the submodules in the destination's commit of `id`, if 0.3.0 wrote that. It dropped some in merges.
    fn read_legacy_submodules(&self, id: Id) -> Result<Option<Submodules>> {
        let commit = self.plan.existing_commits.get(&id);
        let (Some(commit), Some(destination)) =
            (commit.filter(|commit| commit.is_legacy), &self.destination)
        else {
            return Ok(None);
        };
        let listing = destination
            .repository
            .run(&["ls-tree", "-r", "-z", "--full-tree", &commit.git_id], b"")?;
        let entries = listing.split_str("\0").filter_map(|entry| {
            let (git_id, path) = entry
                .strip_prefix(b"160000 commit ")?
                .split_once_str("\t")?;
            Some((path.to_vec(), git_id.to_str_lossy().into_owned()))
        });
        Ok(Some(entries.collect()))
    }

    fn read_id_length(&mut self) -> Result<Option<usize>> {
        if let (None, Some(destination)) = (self.id_length, &self.destination) {
            let format = destination
                .repository
                .run(&["rev-parse", "--show-object-format"], b"")?;
            self.id_length = Some(match format.trim() {
                b"sha256" => SHA256_ID_LENGTH,
                _ => SHA1_ID_LENGTH,
            });
        }
        Ok(self.id_length)
    }

    fn write_lfs_pointer(&mut self, content: Reference, lfs_store: &LfsStore) -> Result<usize> {
        if let Some(&mark) = self.pointer_marks.get(&content) {
            return Ok(mark);
        }
        let pointer = lfs_store
            .export_object(content, self.bridge.history)?
            .to_string();
        let mark = self.get_next_mark();
        self.pointer_marks.insert(content, mark);
        writeln!(
            self.output,
            "blob\nmark :{mark}\ndata {}\n{pointer}",
            pointer.len()
        )?;
        Ok(mark)
    }

    /// Writes the blobs `ids`, which have marks.
    fn write_marked_blobs(&mut self, mut ids: &[Id]) -> Result<()> {
        while !ids.is_empty() {
            let blobs = self.bridge.history.repository().read_blob_batch(ids)?;
            for (&id, blob) in ids.iter().zip(&blobs) {
                let mark = self.marks[&Reference::blob(id)];
                writeln!(self.output, "blob\nmark :{mark}\ndata {}", blob.len())?;
                self.output.write_all(blob)?;
                writeln!(self.output)?;
            }
            ids = &ids[blobs.len()..];
        }
        Ok(())
    }

    fn write_chunked_file(&mut self, content: Reference) -> Result<usize> {
        let history = self.bridge.history;
        let mark = self.assign_mark(content);
        let length = history.compute_content_length(content)?;
        writeln!(self.output, "blob\nmark :{mark}\ndata {length}")?;
        history.copy_content(content, self.output)?;
        writeln!(self.output)?;
        Ok(mark)
    }

    fn assign_mark(&mut self, reference: Reference) -> usize {
        let mark = self.get_next_mark();
        self.marks.insert(reference, mark);
        mark
    }

    fn get_next_mark(&self) -> usize {
        self.marks.len() + self.pointer_marks.len() + 1
    }
}

fn describe_loss(id: Id, header: &ManifestHeader, text: &CommitText) -> Warning {
    let name = header.get_git_id().map_or(id.to_string(), str::to_owned);
    let is_signed = ["gpgsig", "gpgsig-sha256", "mergetag"]
        .iter()
        .any(|name| text.find_header(name).is_some());
    let kind = if is_signed {
        WarningKind::Signature
    } else {
        WarningKind::Commit
    };
    Warning::new(
        kind,
        name,
        "a stream cannot carry it exactly, so its id and its descendants' change; export to a repository",
    )
}

/// git refuses the names that mean `.git` on NTFS and HFS+, and a symlink named `.gitmodules`.
fn can_git_check_out(path: &[u8], mode: Mode) -> bool {
    let options = component::Options {
        protect_windows: false,
        protect_hfs: true,
        protect_ntfs: true,
    };
    let mut names = path.rsplit(|byte| b"/\\".contains(byte)).enumerate();
    !names.any(|(index, name)| {
        let mode = (index == 0 && mode == Mode::Symlink).then_some(component::Mode::Symlink);
        matches!(
            component(name.as_bstr(), mode, options),
            Err(component::Error::DotGitDir | component::Error::SymlinkedGitModules)
        )
    })
}
