//! Writing history as a fast-import stream.

use std::collections::HashMap;
use std::io::Write;

use bstr::ByteSlice;
use weir_format::{Id, Kind, Manifest, Reference};
use weir_history::{get_git_mode, quote_path};

use super::ExportedRef;
use super::plan::ExportPlan;
use crate::commit::{CommitText, ID_EXTENSION, format_identity, parse_identity_time};
use crate::submodules::SubmoduleCache;
use crate::trees::TREES_EXTENSION;
use crate::{Bridge, Result, Warning, WarningKind};

/// Every commit is made on this ref. The stream resets it at its end, so git never creates it.
const TEMPORARY_REF: &str = "refs/weir/export";

/// A commit of the stream.
pub struct WrittenCommit {
    pub id: Id,
    pub mark: usize,
    /// What the stream cannot say about it.
    pub loss: Option<Warning>,
}

pub struct StreamWriter<'a> {
    bridge: &'a Bridge<'a>,
    plan: &'a ExportPlan,
    output: &'a mut dyn Write,
    marks: HashMap<Reference, usize>,
    submodules: SubmoduleCache,
}

impl<'a> StreamWriter<'a> {
    pub fn new(bridge: &'a Bridge<'a>, plan: &'a ExportPlan, output: &'a mut dyn Write) -> Self {
        Self {
            bridge,
            plan,
            output,
            marks: HashMap::new(),
            submodules: SubmoduleCache::default(),
        }
    }

    /// Writes the plan's new commits, and then sets `refs`. Returns the commits, parents first.
    pub fn write_stream(mut self, refs: &[ExportedRef]) -> Result<Vec<WrittenCommit>> {
        writeln!(
            self.output,
            "feature done\nfeature date-format=raw-permissive"
        )?;
        let mut commits = Vec::new();
        for (id, parents) in &self.plan.new_commits {
            commits.push(self.write_commit(&self.bridge.history.read_manifest(*id)?, parents)?);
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
        writeln!(self.output, "done")?;
        self.output.flush()?;
        Ok(commits)
    }

    /// Returns the git id of a commit that the destination has, or the mark of one that has been written.
    fn format_commit_name(&self, id: Id) -> String {
        let git_id = self.plan.existing_git_ids.get(&id).cloned();
        git_id.unwrap_or_else(|| format!(":{}", self.marks[&Reference::manifest(id)]))
    }

    fn write_commit(&mut self, manifest: &Manifest, parents: &[Id]) -> Result<WrittenCommit> {
        let (id, header) = (manifest.id(), manifest.header());
        let changes = self
            .bridge
            .history
            .diff(parents.first().copied(), Some(id))?;
        changes
            .iter()
            .filter_map(|change| change.new)
            .try_for_each(|file| self.write_blob(file.content))?;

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

        // Deletions come first, because `D` also removes a directory that has taken a file's place.
        let mut load_submodules = |&id| self.submodules.load(self.bridge.history, id);
        let old_submodules = parents
            .first()
            .map(&mut load_submodules)
            .transpose()?
            .unwrap_or_default();
        let submodules = load_submodules(&id)?;
        let deleted_files = changes
            .iter()
            .filter(|change| change.new.is_none())
            .map(|change| &change.path);
        for path in deleted_files.chain(
            old_submodules
                .keys()
                .filter(|path| !submodules.contains_key(*path)),
        ) {
            writeln!(self.output, "D {}", quote_path(path))?;
        }
        for (path, commit) in submodules
            .iter()
            .filter(|&(path, commit)| old_submodules.get(path) != Some(commit))
        {
            writeln!(self.output, "M 160000 {commit} {}", quote_path(path))?;
        }
        for (path, file) in changes
            .iter()
            .filter_map(|change| Some((&change.path, change.new?)))
        {
            writeln!(
                self.output,
                "M {} :{} {}",
                get_git_mode(file.mode),
                self.marks[&file.content],
                quote_path(path)
            )?;
        }
        writeln!(self.output)?;

        let loss = (carried.headers != text.headers || header.extensions.contains_key(TREES_EXTENSION)).then(|| {
            let name = header.extensions.get(ID_EXTENSION).map_or(id.to_string(), |git_id| git_id.to_str_lossy().into());
            let message = "a stream cannot carry it exactly, so its id and its descendants' change; export to a repository";
            let is_signed = ["gpgsig", "gpgsig-sha256", "mergetag"].iter().any(|name| text.find_header(name).is_some());
            Warning::new(if is_signed { WarningKind::Signature } else { WarningKind::Commit }, name, message)
        });
        Ok(WrittenCommit { id, mark, loss })
    }

    fn write_blob(&mut self, content: Reference) -> Result<()> {
        if self.marks.contains_key(&content) {
            return Ok(());
        }
        let (history, mark) = (self.bridge.history, self.assign_mark(content));
        let blob = (content.kind == Kind::Blob)
            .then(|| history.read_blob(content.id))
            .transpose()?;
        let length = blob.as_ref().map_or_else(
            || history.compute_content_length(content),
            |blob| Ok(blob.len() as u64),
        )?;
        writeln!(self.output, "blob\nmark :{mark}\ndata {length}")?;
        match blob {
            Some(blob) => self.output.write_all(&blob)?,
            None => drop(history.copy_content(content, self.output)?),
        }
        Ok(writeln!(self.output)?)
    }

    fn assign_mark(&mut self, reference: Reference) -> usize {
        let mark = self.marks.len() + 1;
        self.marks.insert(reference, mark);
        mark
    }
}
