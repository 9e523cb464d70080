//! Keeps a leaf's token where archivers, packagers and searches do not look: in the root's `.git`, or else in an
//! extended attribute (journal/design/token-location.md).

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use weir_node::{
    ClientConfig, LEAF_CONFIG_FILE, LeafHandle, hide_secret_file, read_secret_file,
    remove_configured_token, write_private_file, write_secret_file,
};
use weir_os::files::{allow_absence, create_directory, sync_directory};
use weir_worktree::TreeRegistry;
use weir_worktree::mount::{is_mounted_tree, send_leaf_token};

use crate::{ApiResult, Context, Leaf, PathContext, SandboxedTree};

/// Relative to the root of the tree that `clone` created.
const GIT_TOKEN_FILE: &str = ".git/weir/token";
/// Relative to the leaf's directory. It is for a tree without a `.git` of weir's on disk.
const FALLBACK_TOKEN_FILE: &str = "secret/.git/token";

/// Reads the configuration of the leaf in `leaf_directory`, with its stored token.
pub fn read_leaf_config(leaf_directory: &Path) -> ApiResult<ClientConfig> {
    let mut config = ClientConfig::load(&leaf_directory.join(LEAF_CONFIG_FILE))?;
    config.token = StoredToken::read(leaf_directory)?
        .secret
        .unwrap_or_default();
    Ok(config)
}

/// The token that a leaf has on disk, which `WEIR_TOKEN` overrides.
pub(crate) struct StoredToken {
    leaf_directory: PathBuf,
    pub secret: Option<String>,
}

impl StoredToken {
    /// Makes `leaf_directory` a leaf with `config`, whose file does not get the token.
    pub(crate) fn create_leaf(leaf_directory: &Path, config: &ClientConfig) -> ApiResult<()> {
        let mut config = config.clone();
        let token = std::mem::take(&mut config.token);
        LeafHandle::create(leaf_directory, &config)?;
        if token.is_empty() {
            return Ok(());
        }
        write_token(
            &leaf_directory.join(FALLBACK_TOKEN_FILE),
            &token,
            leaf_directory,
        )
    }

    /// Returns the value for a sandboxed tree, which never writes a token.
    pub(crate) fn create_absent() -> Self {
        Self {
            leaf_directory: PathBuf::new(),
            secret: None,
        }
    }

    /// A token in the configuration is the newest, since a user or 0.5.0 has written it.
    pub(crate) fn read(leaf_directory: &Path) -> ApiResult<Self> {
        let mut stored = Self {
            leaf_directory: leaf_directory.to_owned(),
            secret: Some(ClientConfig::load(&leaf_directory.join(LEAF_CONFIG_FILE))?.token)
                .filter(|token| !token.is_empty()),
        };
        for path in [
            leaf_directory.join(FALLBACK_TOKEN_FILE),
            stored.get_git_path(),
        ] {
            if stored.secret.is_none() {
                let text = match read_secret_file(&path) {
                    // A sandbox may deny `.git`. Queries need no token, and `WEIR_TOKEN` may supply it.
                    Err(error) if error.kind() == ErrorKind::PermissionDenied => break,
                    result => allow_absence(result).with_path(&path)?,
                };
                stored.secret = text.filter(|text| !text.is_empty());
            }
        }
        Ok(stored)
    }

    /// Moves the token to its best location, and out of the configuration. Each old copy outlasts the fsync of the new.
    pub(crate) fn move_token(&self) -> ApiResult<()> {
        let Some(secret) = &self.secret else {
            return Ok(());
        };
        let path = self.choose_path()?;
        if read_secret_file(&path).ok().as_ref() != Some(secret) {
            write_token(&path, secret, &self.leaf_directory)?;
        }
        let fallback_path = self.leaf_directory.join(FALLBACK_TOKEN_FILE);
        if path == fallback_path {
            hide_secret_file(&path);
        } else if fallback_path.exists() {
            let directory = fallback_path
                .ancestors()
                .nth(2)
                .expect("the file is two levels deep");
            fs::remove_dir_all(directory).with_path(directory)?;
            sync_directory(&self.leaf_directory).with_path(&self.leaf_directory)?;
        }
        Ok(remove_configured_token(
            &self.leaf_directory.join(LEAF_CONFIG_FILE),
            secret,
        )?)
    }

    /// Writes the token again if `.git` was created or deleted since the leaf was opened.
    pub(crate) fn restore_absent_file(&self) -> ApiResult<()> {
        if self.secret.is_none() || self.choose_path()?.exists() {
            return Ok(());
        }
        self.move_token()
    }

    /// Returns why the leaf in `leaf_directory` may have no token.
    pub(crate) fn describe_absence(leaf_directory: &Path) -> &'static str {
        match read_secret_file(&leaf_directory.join(FALLBACK_TOKEN_FILE)) {
            Ok(secret) if secret.is_empty() => {
                "since its token file was copied or moved without its extended attribute, and this user lacks the key to its content"
            }
            _ => "as when its .git is deleted or unreadable",
        }
    }

    fn get_git_path(&self) -> PathBuf {
        self.leaf_directory.with_file_name(GIT_TOKEN_FILE)
    }

    /// A mounted tree's `.git` needs the daemon, which needs the token.
    fn choose_path(&self) -> ApiResult<PathBuf> {
        let (root, path) = (self.leaf_directory.with_file_name(""), self.get_git_path());
        let is_directory = |path: &Path| {
            path.symlink_metadata()
                .is_ok_and(|metadata| metadata.is_dir())
        };
        if !is_mounted_tree(&root)? && path.ancestors().skip(1).take(2).all(is_directory) {
            return Ok(path);
        }
        Ok(self.leaf_directory.join(FALLBACK_TOKEN_FILE))
    }
}

impl Leaf {
    /// Tells each mounted tree's server the `WEIR_TOKEN` of `context`, which is the daemon's. A server starts the next
    /// daemon if this one is killed, and the token of its own environment may have been revoked by then.
    pub fn announce_token(&self, context: &Context) {
        /// How long the daemon's start waits for that. A paused server keeps only its own thread waiting.
        const TIMEOUT: Duration = Duration::from_secs(1);
        if !self.trees.has_mounted_trees() {
            return;
        }
        let (sender, receiver) = mpsc::channel::<()>();
        // The tree keeps its uncovered root valid.
        let announce = |root: PathBuf, tree: Option<Arc<SandboxedTree>>| {
            let (token, sender) = (context.environment.token.clone(), sender.clone());
            let send = move || {
                if let Err(error) = send_leaf_token(&root, token.as_deref()) {
                    tracing::warn!(%error, "cannot send the leaf's token to a tree's server");
                }
                drop((sender, tree));
            };
            let _ = std::thread::Builder::new().spawn(send);
        };
        for tree in self.sandboxes.list() {
            announce(tree.get_uncovered_root(), Some(tree));
        }
        let entries = TreeRegistry::new(&self.directory).list_entries();
        for root in entries
            .unwrap_or_default()
            .into_iter()
            .chain([self.directory.with_file_name("")])
        {
            announce(root, None);
        }
        drop(sender);
        let _ = receiver.recv_timeout(TIMEOUT);
    }
}

/// Root gives the file to the owner of `leaf_directory`, whose commands could not read it otherwise.
fn write_token(path: &Path, token: &str, leaf_directory: &Path) -> ApiResult<()> {
    let directory = path.parent().expect("the file has a directory");
    create_directory(directory, 0o700).with_path(directory)?;
    if path.ends_with(FALLBACK_TOKEN_FILE) {
        write_secret_file(path, token)?;
    } else {
        write_private_file(path, format!("{token}\n").as_bytes())?;
    }
    let metadata = leaf_directory.metadata().with_path(leaf_directory)?;
    if rustix::process::geteuid().is_root() && metadata.uid() != 0 {
        for path in path.ancestors().take(3) {
            chown(path, Some(metadata.uid()), Some(metadata.gid())).with_path(path)?;
        }
    }
    Ok(())
}
