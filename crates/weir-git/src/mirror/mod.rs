//! A bare git repository that follows a leaf, for `git serve`.
//!
//! Only exports write to it, so it is a function of the leaf, and any two mirrors give a commit the same id. A push is
//! imported from a repository of its own. No object is ever pruned, so the id map alone says which commits it has.

mod packs;
mod protocol;
mod push;
mod push_checks;
mod refs;
mod selection;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use bstr::ByteSlice;
use parking_lot::Mutex;
use weir_format::Id;
use weir_os::files::allow_absence;

use self::packs::PackWriters;
pub use self::protocol::{FetchRequest, PushRequest, RefOutcome, RefUpdate, Service};
pub use self::push::{ImportedPush, PushOrder, PushedObjects, RefChange};
use self::refs::MirrorRefs;
use self::selection::{NamedRefs, Selection};
use crate::export::{CommitExporter, ExportPlan, ExportedTags};
use crate::id_map::IdMap;
use crate::lfs::LfsStore;
use crate::process::GitRepository;
use crate::sync::sync_paths;
use crate::tags::TAG_PREFIX;
use crate::{Bridge, GitError, ObjectFormat, Result, skip_ref_manifests};

const GIT_DIRECTORY: &str = "mirror.git";
/// Holds the body and the repository of each push in progress.
const PUSH_DIRECTORY: &str = "pushes";
/// Exists in the git directory once [`Mirror::compress_first_export`] has finished.
const COMPRESSED_MARKER: &str = "weir-compressed";
const BRANCH_PREFIX: &str = "refs/heads/";

const SETTINGS: [[&str; 2]; 12] = [
    // An object must be durable before the id map lists it.
    ["core.fsync", "all"],
    ["fastimport.unpackLimit", "0"],
    // One commit with a path such as `git~1` must not stop the mirror.
    ["core.protectNTFS", "false"],
    ["core.hooksPath", "/dev/null"],
    ["gc.auto", "0"],
    // A ref may move or be dropped between a client's two requests.
    ["uploadpack.allowAnySHA1InWant", "true"],
    ["uploadpack.allowFilter", "true"],
    ["uploadpack.hideRefs", refs::CHECKPOINT_NAMESPACE],
    ["receive.hideRefs", selection::MANIFEST_NAMESPACE],
    ["receive.advertiseAtomic", "false"],
    ["receive.advertisePushOptions", "true"],
    ["repack.updateServerInfo", "false"],
];

/// The repository that `git serve` serves. Its methods block, and may be called from many threads.
pub struct Mirror {
    git_directory: PathBuf,
    push_directory: PathBuf,
    id_map: IdMap,
    lfs_store: LfsStore,
    /// Held from an update until git has listed its result.
    state: Mutex<MirrorState>,
    /// Held while commits are written. Two `git fast-import` processes fail if they write the same pack.
    export_lock: Mutex<()>,
    pack_writers: PackWriters,
    /// The operator's choice.
    object_format: Option<ObjectFormat>,
}

/// The result of [`Mirror::advertise`].
pub struct Advertisement {
    /// The answer.
    pub body: Vec<u8>,
    /// The heads of the unprotected branches that a push is shown.
    pub heads: Vec<Id>,
}

struct MirrorState {
    refs: MirrorRefs,
    named_refs: NamedRefs,
    tags: ExportedTags,
    /// The version of the leaf's tags that has been exported, and the protected branches, which can hide tags.
    tags_version: Option<(Option<Id>, BTreeSet<String>)>,
}

impl Mirror {
    /// Opens or creates the mirror in `directory`, which no other process may be using.
    pub fn open(
        bridge: &Bridge<'_>,
        directory: &Path,
        object_format: Option<ObjectFormat>,
    ) -> Result<Self> {
        let git_directory = directory.join(GIT_DIRECTORY);
        let push_directory = directory.join(PUSH_DIRECTORY);
        allow_absence(fs::remove_dir_all(&push_directory))?;
        fs::create_dir_all(&push_directory)?;
        let records = bridge.store.list_branch_records()?.into_iter();
        let tips =
            records.filter_map(|record| Some((record.branch.clone(), vec![record.get_tip()?])));
        bridge.create_absent_repository(
            &git_directory,
            &tips.collect(),
            &SETTINGS,
            object_format,
        )?;
        let repository = GitRepository(&git_directory);
        packs::remove_temporary_files(&repository)?;
        let refs = MirrorRefs::load(&repository)?;
        let named_refs = NamedRefs::load(&git_directory, refs.iterate_names(BRANCH_PREFIX))?;
        Ok(Self {
            id_map: IdMap::open(&git_directory)?,
            lfs_store: LfsStore::open(&repository)?,
            state: Mutex::new(MirrorState {
                refs,
                named_refs,
                tags: ExportedTags::default(),
                tags_version: None,
            }),
            export_lock: Mutex::new(()),
            pack_writers: PackWriters::default(),
            object_format,
            git_directory,
            push_directory,
        })
    }

    /// Exports the tips of the protected branches, and the tags.
    pub fn update(&self, bridge: &Bridge<'_>) -> Result<()> {
        self.update_refs(bridge, &mut self.state.lock(), &[])
            .map(drop)
    }

    /// Exports the branches that a fetch of everything lists.
    pub fn update_branches(&self, bridge: &Bridge<'_>) -> Result<()> {
        self.update_refs(bridge, &mut self.state.lock(), &[BRANCH_PREFIX.to_owned()])
            .map(drop)
    }

    /// Returns whether the mirror has no refs. Its hash function, which every advertisement names, may then change.
    pub fn is_empty(&self) -> bool {
        self.state
            .lock()
            .refs
            .iterate_names("refs/")
            .next()
            .is_none()
    }

    /// Returns the heads of the unprotected branches that [`Mirror::advertise`] lists.
    pub fn list_advertised_heads(&self, bridge: &Bridge<'_>) -> Result<Vec<Id>> {
        let named_refs = &mut self.state.lock().named_refs;
        let mut selection = Selection::build(bridge, &[BRANCH_PREFIX.to_owned()], named_refs)?;
        selection
            .heads
            .retain(|name, _| !selection.protected_names.contains(name));
        Ok(selection.heads.into_values().collect())
    }

    /// Returns the answer to `GET info/refs`. In version 2 of git's protocol, that has no refs. A push is not shown
    /// the branches at `hidden_heads`.
    pub fn advertise(
        &self,
        bridge: &Bridge<'_>,
        service: Service,
        hidden_heads: &[Id],
    ) -> Result<Advertisement> {
        let needs_update = service != Service::UploadPackVersion2 || self.is_empty();
        let mut state = needs_update.then(|| self.state.lock());
        let (mut arguments, mut null_names) = (Vec::new(), BTreeSet::new());
        let mut shown_heads = Vec::new();
        if let Some(state) = &mut state {
            // A fetch would prune a branch that is omitted, but a push needs only the branches that it names.
            let failed_names = (service == Service::ReceivePack).then_some(&mut null_names);
            let prefixes = [BRANCH_PREFIX.to_owned()];
            let mut heads = self.update_exportable_refs(bridge, state, &prefixes, failed_names)?;
            if service == Service::ReceivePack {
                // git would send nothing for a branch that only a push of the same commit can reopen.
                null_names.extend(state.named_refs.list_merged_names(bridge, &heads)?);
                null_names.extend(state.refs.protected_names.iter().cloned());
                let shown = heads.extract_if(.., |_, head| !hidden_heads.contains(head));
                shown_heads.extend(
                    shown
                        .filter(|(name, _)| !null_names.contains(name))
                        .map(|(_, head)| head),
                );
                for name in null_names.iter().chain(heads.keys()) {
                    arguments.extend(["-c".to_owned(), format!("receive.hideRefs={name}")]);
                }
            }
        }
        let mut arguments: Vec<&str> = arguments.iter().map(String::as_str).collect();
        arguments.extend([
            service.get_name(),
            "--stateless-rpc",
            "--advertise-refs",
            ".",
        ]);
        let mut output = read_command_output(
            self.build_service_command(service, &arguments, b"")?,
            service.get_name(),
        )?;
        // git refuses by itself to push to a branch that has moved, so a push is not shown the tips. It is shown
        // the names, without which it cannot expand the `main` of `HEAD:main`.
        if service == Service::ReceivePack {
            output = protocol::append_null_refs(&output, &null_names)?;
        }
        Ok(Advertisement {
            body: [service.encode_preamble(), output].concat(),
            heads: shown_heads,
        })
    }

    /// Exports the refs that the `ls-refs` command in `body` asks for, and returns the answer.
    pub fn list_refs(
        &self,
        bridge: &Bridge<'_>,
        prefixes: &[String],
        body: &[u8],
    ) -> Result<Vec<u8>> {
        let mut state = self.state.lock();
        self.update_refs(bridge, &mut state, prefixes)?;
        read_command_output(
            self.build_upload_command(Service::UploadPackVersion2, body)?,
            "upload-pack",
        )
    }

    /// Returns the command that answers the `body` of any other request of a fetch.
    pub fn build_upload_command(&self, service: Service, body: &[u8]) -> Result<Command> {
        self.build_service_command(service, &["upload-pack", "--stateless-rpc", "."], body)
    }

    /// Exports the history of the manifest `id`, and returns its git id.
    pub fn export_commit(&self, bridge: &Bridge<'_>, id: Id) -> Result<String> {
        let id = skip_ref_manifests(bridge.history, id)?;
        Ok(self.export_commits(bridge, &[id])?[&id].clone())
    }

    /// The content of the files that git holds as Git LFS pointers.
    pub fn lfs_store(&self) -> &LfsStore {
        &self.lfs_store
    }

    /// Returns a file without a name, for the body of a push.
    pub fn create_spool_file(&self) -> Result<File> {
        Ok(tempfile::tempfile_in(&self.push_directory)?)
    }

    /// Computes the deltas of a new mirror again. Those of `git fast-import` would make each clone several times as large.
    pub fn compress_first_export(&self) -> Result<()> {
        let marker_path = self.git_directory.join(COMPRESSED_MARKER);
        if !marker_path.try_exists()? {
            let arguments = [
                "repack",
                "--quiet",
                "-adf",
                "--keep-unreachable",
                "--write-bitmap-index",
            ];
            let repository = self.get_repository();
            (self.pack_writers).run_writer(&repository, || repository.run(&arguments, b""))?;
            fs::write(marker_path, "")?;
        }
        Ok(())
    }

    /// Merges packs if there are many, so that their number stays logarithmic. It blocks no other method.
    pub fn repack(&self) -> Result<()> {
        let repository = self.get_repository();
        (self.pack_writers).run_writer(&repository, || packs::merge_packs(&repository))
    }

    fn get_repository(&self) -> GitRepository<'_> {
        GitRepository(&self.git_directory)
    }

    fn build_service_command(
        &self,
        service: Service,
        arguments: &[&str],
        input: &[u8],
    ) -> Result<Command> {
        let input_file = self.create_spool_file()?;
        input_file.write_all_at(input, 0)?;
        let mut command = self.get_repository().build_command(arguments)?;
        let version = if service == Service::UploadPackVersion2 {
            2
        } else {
            0
        };
        command
            .env("GIT_PROTOCOL", format!("version={version}"))
            .stdin(input_file);
        Ok(command)
    }

    /// Makes the protected branches, the tags and the refs that start with one of `prefixes` current. Returns the
    /// manifests of those branches.
    fn update_refs(
        &self,
        bridge: &Bridge<'_>,
        state: &mut MirrorState,
        prefixes: &[String],
    ) -> Result<BTreeMap<String, Id>> {
        self.update_exportable_refs(bridge, state, prefixes, None)
    }

    /// As [`Self::update_refs`]. With `failed_names`, an unprotected branch whose export fails is added to those, and omitted.
    fn update_exportable_refs(
        &self,
        bridge: &Bridge<'_>,
        state: &mut MirrorState,
        prefixes: &[String],
        failed_names: Option<&mut BTreeSet<String>>,
    ) -> Result<BTreeMap<String, Id>> {
        let mut selection = Selection::build(bridge, prefixes, &mut state.named_refs)?;
        self.update_tags(bridge, state, &selection.protected_names)
            .map_err(mark_retryable)?;
        selection.heads.retain(|name, head| {
            !(name.strip_prefix(BRANCH_PREFIX))
                .is_some_and(|branch| state.tags.replaces_head(branch, *head))
        });
        let mut ids = BTreeMap::new();
        for (name, &head) in &selection.heads {
            let id = match self.id_map.find_commit(head)? {
                Some(_) => head,
                None => skip_ref_manifests(bridge.history, head)?,
            };
            ids.insert(name.clone(), id);
        }
        let export = |ids: &BTreeMap<String, Id>| {
            self.export_commits(bridge, &Vec::from_iter(ids.values().copied()))
        };
        let git_ids = match (export(&ids), failed_names) {
            (Err(_), Some(failed_names)) => {
                for (name, &id) in &ids {
                    if !selection.protected_names.contains(name)
                        && self.export_commits(bridge, &[id]).is_err()
                    {
                        failed_names.insert(name.clone());
                    }
                }
                ids.retain(|name, _| !failed_names.contains(name));
                (selection.heads).retain(|name, _| !failed_names.contains(name));
                export(&ids)?
            }
            (result, _) => result?,
        };
        let targets = ids
            .into_iter()
            .map(|(name, id)| (name, git_ids[&id].clone()));
        state
            .refs
            .update(
                &self.get_repository(),
                targets.collect(),
                prefixes,
                &selection,
            )
            .map_err(mark_retryable)?;
        Ok(selection.heads)
    }

    /// Also deletes and replaces the tags that the hubs have lost in a restore.
    fn update_tags(
        &self,
        bridge: &Bridge<'_>,
        state: &mut MirrorState,
        protected_names: &BTreeSet<String>,
    ) -> Result<()> {
        let version = Some((bridge.store.get_tags_version()?, protected_names.clone()));
        if version == state.tags_version {
            return Ok(());
        }
        let tags = ExportedTags::list(bridge, &mut Vec::new())?;
        let ids = Vec::from_iter(tags.list_refs().iter().map(|exported| exported.id));
        let git_ids = self.export_commits(bridge, &ids)?;
        let repository = self.get_repository();
        let old_tags = std::mem::take(&mut state.tags).tags;
        let old_tags: HashMap<_, _> = old_tags.iter().map(|(_, tag)| (&tag.name, tag)).collect();
        let written_names = tags
            .tags
            .iter()
            .filter(|(_, tag)| old_tags.get(&tag.name) == Some(&tag))
            .map(|(exported, _)| exported.ref_name.clone())
            .collect();
        state.tags_version = None;
        let deletions = state
            .refs
            .iterate_names(TAG_PREFIX)
            .filter(|name| !tags.get_ref_names().contains(*name))
            .map(|name| (name.clone(), None))
            .collect();
        state.refs.write_refs(&repository, deletions)?;
        let changes = tags
            .write_new_objects(&repository, &written_names, &git_ids)?
            .into_iter()
            .filter(|(name, git_id)| state.refs.get_git_id(name) != Some(git_id))
            .map(|(name, git_id)| (name, Some(git_id)))
            .collect();
        state.refs.write_refs(&repository, changes)?;
        // A tag may arrive before its commit.
        if tags.absent_count == 0 {
            state.tags_version = version;
        }
        state.tags = tags;
        Ok(())
    }

    /// Exports the history of the commits `ids`, and returns the git ids of at least those.
    fn export_commits(&self, bridge: &Bridge<'_>, ids: &[Id]) -> Result<HashMap<Id, String>> {
        let find_commit = |id| self.id_map.find_commit(id);
        let mut is_exported = true;
        for &id in ids {
            is_exported &= find_commit(id)?.is_some();
        }
        let guard = (!is_exported).then(|| self.export_lock.lock());
        let repository = self.get_repository();
        // A mirror that was created before the first import takes that import's hash function.
        if guard.is_some()
            && !packs::remove_keep_files(&repository)?
            && self.object_format.is_none()
            && bridge.choose_object_format()? == ObjectFormat::Sha256
        {
            repository.run(&["config", "core.repositoryFormatVersion", "1"], b"")?;
            repository.run(&["config", "extensions.objectFormat", "sha256"], b"")?;
            sync_paths(["config", "."].map(|name| self.git_directory.join(name)))?;
        }
        let plan = ExportPlan::build(bridge.history, ids.iter().copied(), find_commit)?;
        let exporter = CommitExporter {
            bridge,
            repository: &repository,
            lfs_store: &self.lfs_store,
            id_map: &self.id_map,
        };
        (self.pack_writers)
            .run_writer(&repository, || {
                exporter.write_commits(&plan, &mut Vec::new())
            })
            .map_err(mark_retryable)
    }
}

/// A git process that fails to write the mirror has had no input from a client.
fn mark_retryable(error: GitError) -> GitError {
    match error {
        GitError::Process { .. } => GitError::Interrupted(error.to_string()),
        error => error,
    }
}

/// Returns the output of `command`, which is `git SUBCOMMAND` and has its input.
fn read_command_output(mut command: Command, subcommand: &str) -> Result<Vec<u8>> {
    let output = command.output()?;
    if !output.status.success() {
        let reason = output.stderr.trim().to_str_lossy().into_owned();
        return Err(GitError::from_process(&[subcommand], reason));
    }
    Ok(output.stdout)
}
