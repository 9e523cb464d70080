//! The tokens of a leaf's trees on disk, and the handles that write under them (I16).

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use weir_format::{Artifact, Kind, Reference};
use weir_os::files::{allow_absence, sync_directory};
use weir_store::VerifiedRecords;
use weir_sync::{Identity, IdentityStatus, Request, Response};

use crate::LeafHandle;
use crate::driver::{DriverHandle, PendingRequest};
use crate::error::{IoContext, NodeError};
use crate::files::create_private_directory;
use crate::secret_files::{hide_secret_file, read_secret_file, write_secret_file};

/// Has a file for each identity, named by its number. Archivers and searches skip a directory called `.git`.
const TOKEN_DIRECTORY: &str = "identities/.git";
const FLUSH_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a write waits for a parent that another identity has yet to push.
const PARENT_TIMEOUT: Duration = Duration::from_secs(5);
/// The content after which copies start another write.
const MAX_COPY_BYTES: u64 = 1 << 20;
/// No leaf has this identity, so the state machine refuses its requests.
const REMOVED_IDENTITY: Identity = Identity(u32::MAX);

/// An identity with its token.
pub(crate) struct Binding {
    identity: Identity,
    pub token: RwLock<String>,
    /// The number may belong to another token afterwards.
    is_removed: RwLock<bool>,
}

impl Binding {
    pub(crate) fn new(identity: Identity, token: String) -> Arc<Self> {
        Arc::new(Self {
            identity,
            token: token.into(),
            is_removed: RwLock::new(false),
        })
    }

    pub(crate) fn begin_request(&self, driver: &DriverHandle, request: Request) -> PendingRequest {
        let is_removed = self.is_removed.read();
        driver.begin_request(Request::AsIdentity {
            identity: if *is_removed {
                REMOVED_IDENTITY
            } else {
                self.identity
            },
            request: Box::new(request),
        })
    }
}

/// Returns the identities of the leaf in `leaf_directory`, with their tokens.
pub(crate) fn read_tokens(leaf_directory: &Path) -> Result<Vec<(Identity, String)>, NodeError> {
    let directory = leaf_directory.join(TOKEN_DIRECTORY);
    let read_files = || -> std::io::Result<_> {
        let mut tokens = Vec::new();
        for entry in allow_absence(fs::read_dir(&directory))?
            .into_iter()
            .flatten()
        {
            let entry = entry?;
            // Any other name is that of a temporary file.
            if let Some(number @ 1..) = entry
                .file_name()
                .to_str()
                .and_then(|name| name.parse().ok())
            {
                hide_secret_file(&entry.path());
                tokens.push((Identity(number), read_secret_file(&entry.path())?));
            }
        }
        Ok(tokens)
    };
    read_files().with_operation(|| format!("read the tokens in {}", directory.display()))
}

impl LeafHandle {
    /// Returns whose token and outbox this handle uses.
    pub fn get_identity(&self) -> Identity {
        (self.binding.as_ref()).map_or(Identity::LEAF, |binding| binding.identity)
    }

    /// Returns the state of this handle's identity without a round trip, unless that is the leaf's own.
    pub fn get_identity_status(&self) -> Option<IdentityStatus> {
        self.shared().get_identity_status(self.get_identity())
    }

    /// Returns a handle for each identity but the leaf's own.
    pub fn list_identities(&self) -> Vec<Self> {
        let bindings = self.inner.bindings.lock();
        bindings
            .values()
            .map(|binding| self.bind(binding))
            .collect()
    }

    /// Durably adds an identity that writes under `token`, and returns its handle.
    pub fn add_identity(&self, token: &str) -> Result<Self, NodeError> {
        let mut bindings = self.inner.bindings.lock();
        let driver = &self.inner.driver;
        let request = Request::AddIdentity {
            token: token.to_owned(),
        };
        let Response::Identity(identity) = driver.begin_request(request).wait(FLUSH_TIMEOUT)?
        else {
            unreachable!("the request is answered with an identity");
        };
        let store_token = || {
            driver.begin_request(Request::Flush).wait(FLUSH_TIMEOUT)?;
            self.store_token(identity, token)
        };
        if let Err(error) = store_token() {
            drop(driver.begin_request(Request::RemoveIdentity { identity }));
            return Err(error);
        }
        let binding = Binding::new(identity, token.to_owned());
        Ok(self.bind(bindings.entry(identity).insert_entry(binding).get()))
    }

    /// Durably replaces the token of this handle's identity, and returns the previous one.
    pub fn replace_token(&self, token: &str) -> Result<String, NodeError> {
        let binding = self.binding.as_ref().expect("it is not the leaf's own");
        let _bindings = self.inner.bindings.lock();
        if *binding.is_removed.read() {
            return Err(NodeError::InvalidArgument(
                "the tree has been removed".to_owned(),
            ));
        }
        self.store_token(binding.identity, token)?;
        let previous_token = std::mem::replace(&mut *binding.token.write(), token.to_owned());
        let request = Request::ReplaceToken {
            token: token.to_owned(),
        };
        self.begin_request(request).wait(FLUSH_TIMEOUT)?;
        Ok(previous_token)
    }

    /// Deletes this handle's identity and its token. Fails with a retryable error while it has unacknowledged writes.
    pub fn remove_identity(&self) -> Result<(), NodeError> {
        let binding = self.binding.as_ref().expect("it is not the leaf's own");
        let mut bindings = self.inner.bindings.lock();
        let mut is_removed = binding.is_removed.write();
        if *is_removed {
            return Ok(());
        }
        let identity = binding.identity;
        let mut request = (self.inner.driver).begin_request(Request::RemoveIdentity { identity });
        let result = request.wait(FLUSH_TIMEOUT);
        // The state machine has forgotten it even if the flush has failed.
        if self.get_identity_status().is_none() {
            *is_removed = true;
            bindings.remove(&identity);
        }
        result?;
        let path = self.get_token_path(identity);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            Err(_) => Ok(()),
            Ok(()) => sync_directory(path.parent().expect("the file has a directory")),
        }
        .with_operation(|| format!("delete {}", path.display()))
    }

    /// Makes the write of `records` independent of the other identities' outboxes: it first copies the content that it
    /// needs from there into its own, and waits until the hubs have the manifests.
    pub(crate) fn secure_dependencies(&self, records: &VerifiedRecords) -> Result<(), NodeError> {
        let bases = records.records().iter().filter_map(|record| {
            let id = record.base()?;
            Some(Reference {
                kind: record.kind,
                id,
            })
        });
        let references = records.artifacts().iter().flat_map(Artifact::references);
        let withheld =
            (self.shared()).select_withheld(bases.chain(references), self.get_identity());
        let mut withheld = BTreeSet::from_iter(withheld);
        for record in records.records() {
            withheld.remove(&record.reference());
        }
        let (mut copies, mut copied_bytes) = (Vec::new(), 0);
        while let Some(reference) = withheld.pop_first() {
            if reference.kind == Kind::Manifest {
                self.wait_until_published(reference.id)?;
            } else if let Some(record) = self.store().read_whole_record(reference)? {
                copied_bytes += u64::from(record.content_length);
                copies.push(record);
            }
            if !copies.is_empty() && (copied_bytes >= MAX_COPY_BYTES || withheld.is_empty()) {
                self.begin_write(&std::mem::take(&mut copies))?
                    .wait(FLUSH_TIMEOUT)?;
                copied_bytes = 0;
            }
        }
        Ok(())
    }

    fn wait_until_published(&self, id: weir_format::Id) -> Result<(), NodeError> {
        match self
            .begin_request(Request::WaitUntilPublished { id })
            .wait(PARENT_TIMEOUT)
        {
            Err(NodeError::Timeout { timeout, .. }) => Err(NodeError::Timeout {
                timeout,
                detail: Some(format!(
                    "another tree of this leaf has not pushed {id:.12} yet"
                )),
            }),
            result => result.map(drop),
        }
    }

    fn bind(&self, binding: &Arc<Binding>) -> Self {
        Self {
            inner: self.inner.clone(),
            binding: Some(binding.clone()),
        }
    }

    fn store_token(&self, identity: Identity, token: &str) -> Result<(), NodeError> {
        let path = self.get_token_path(identity);
        let directory = path.parent().expect("the file has a directory");
        create_private_directory(directory)
            .with_operation(|| format!("create {}", directory.display()))?;
        write_secret_file(&path, token)
    }

    fn get_token_path(&self, identity: Identity) -> PathBuf {
        let directory = self.inner.directory.join(TOKEN_DIRECTORY);
        directory.join(identity.0.to_string())
    }
}
