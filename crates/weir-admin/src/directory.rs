//! A cluster's directory: `admin.toml`, `client.toml`, and `NAME.toml` for each hub.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::secrets::{IGNORE_FILE, check_secret_path, exclude_from_commits};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::provision::{generate_cluster, generate_hub_config};
use weir_node::{
    AdminConfig, ClientConfig, HubConfig, IoContext, NodeError, keep_known_addresses,
    lock_directory, update_configured_hubs, write_private_file,
};
use weir_os::files::{allow_absence, sync_directory};
use weir_sync::{HubAddress, Membership};

use super::probes::Prober;

const ADMIN_FILE: &str = "admin.toml";
const CLIENT_FILE: &str = "client.toml";
/// Exists from before the first file of a new cluster is written until after the last.
const INCOMPLETE_FILE: &str = "weir-init-incomplete";

/// Locks the directory `path` once no other command uses it. If that takes too long, the error is retryable.
pub(super) fn wait_for_directory_lock(path: &Path, context: &CommandContext) -> ApiResult<File> {
    lock_directory(path, context.get_timeout()).map_err(|error| match &error {
        NodeError::Io { source, .. } if source.kind() == ErrorKind::ResourceBusy => {
            ApiError::new(ErrorCode::Timeout, error.to_string())
                .with_hint("run the same command again")
        }
        _ => error.into(),
    })
}

// The option that every command on a cluster takes.
#[derive(Debug, Args)]
pub struct DirectoryOption {
    /// The directory of the cluster's keys and configurations
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

impl DirectoryOption {
    pub(crate) fn resolve(&self, context: &CommandContext) -> PathBuf {
        context.resolve_path(&self.directory)
    }
}

/// The files of one cluster.
pub(crate) struct ClusterDirectory {
    pub path: PathBuf,
    pub admin: AdminConfig,
    pub prober: Prober,
    /// Serializes the commands that change the cluster.
    _lock: Option<File>,
}

impl ClusterDirectory {
    /// Opens the cluster in `path` for reading.
    pub(crate) fn open(path: &Path, context: &CommandContext) -> ApiResult<Self> {
        if !Self::exists(path)? {
            return Err(ApiError::new(
                ErrorCode::NotFound,
                format!("{} has no {ADMIN_FILE}", path.display()),
            )
            .with_hint(
                "pass the directory that `weir cluster up` or `weir cluster init` created",
            ));
        }
        Ok(Self {
            path: path.to_owned(),
            admin: AdminConfig::load(&path.join(ADMIN_FILE))?,
            prober: Prober::new(context),
            _lock: None,
        })
    }

    /// Opens the cluster in `path` for a change, after other changes have finished.
    pub(crate) fn open_locked(path: &Path, context: &CommandContext) -> ApiResult<Self> {
        Self::open(path, context)?;
        let lock = wait_for_directory_lock(path, context)?;
        Ok(Self {
            _lock: Some(lock),
            ..Self::open(path, context)?
        })
    }

    /// Whether `path` holds a cluster.
    pub(crate) fn exists(path: &Path) -> ApiResult<bool> {
        is_present(&path.join(ADMIN_FILE))
    }

    /// Generates a cluster of `hubs` in `path`. Never overwrites keys: fails with [`ErrorCode::AlreadyExists`].
    /// It finishes an interrupted call with the same arguments.
    pub(crate) fn create(
        path: &Path,
        hubs: Vec<HubAddress>,
        certificate_names: Vec<String>,
        context: &CommandContext,
    ) -> ApiResult<Self> {
        hubs.iter().try_for_each(|hub| check_file_name(&hub.name))?;
        let (mut admin, client) = generate_cluster(hubs)?;
        admin.certificate_names = certificate_names;
        let lock = wait_for_directory_lock(path, context)?;
        let mut cluster = Self {
            path: path.to_owned(),
            admin,
            prober: Prober::new(context),
            _lock: Some(lock),
        };
        if is_present(&path.join(INCOMPLETE_FILE))? {
            if Self::exists(path)? {
                let admin = Self::open(path, context)?.admin;
                if admin.client.hubs == cluster.get_hubs()
                    && admin.certificate_names == cluster.admin.certificate_names
                {
                    cluster.admin = admin;
                    return cluster.finish_creation();
                }
            } else {
                // No hub can accept its token, since the keys were never saved.
                remove_file_durably(&cluster.get_client_config_path())?;
            }
        }
        let hub_paths = cluster
            .get_hubs()
            .iter()
            .map(|hub| cluster.get_hub_config_path(&hub.name));
        let paths: Vec<_> = [path.join(ADMIN_FILE), cluster.get_client_config_path()]
            .into_iter()
            .chain(hub_paths)
            .collect();
        for path in &paths {
            if is_present(path)? {
                return Err(ApiError::new(
                    ErrorCode::AlreadyExists,
                    format!("{} exists", path.display()),
                )
                .with_hint("choose another directory; a cluster's keys are never overwritten"));
            }
        }
        // An interrupted attempt may have left an empty ignore file.
        let is_leftover = |entry: std::fs::DirEntry| {
            entry.file_name() == IGNORE_FILE
                && entry
                    .metadata()
                    .is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0)
        };
        if std::fs::read_dir(path)?.all(|entry| entry.is_ok_and(is_leftover)) {
            exclude_from_commits(path)?;
        }
        paths
            .iter()
            .try_for_each(|path| check_secret_path(path))
            .map_err(|error| error.with_hint("name a new or empty directory"))?;
        write_private_file(&path.join(INCOMPLETE_FILE), b"")?;
        // Only this file has the secret of its token. All later ones can be derived from `ADMIN_FILE`.
        client.save(&cluster.get_client_config_path())?;
        cluster.admin.save(&path.join(ADMIN_FILE))?;
        cluster.finish_creation()
    }

    /// Writes the hubs' configurations that [`Self::create`] has not, unless it has finished. It needs the lock.
    pub(crate) fn finish_creation(self) -> ApiResult<Self> {
        let marker_path = self.path.join(INCOMPLETE_FILE);
        if is_present(&marker_path)? {
            for hub in self.get_hubs() {
                if !is_present(&self.get_hub_config_path(&hub.name))? {
                    self.write_hub_config(&hub.name, self.get_hubs())?;
                }
            }
            remove_file_durably(&marker_path)?;
        }
        Ok(self)
    }

    /// The hubs as of the last command that ran in this directory.
    pub(crate) fn get_hubs(&self) -> &[HubAddress] {
        &self.admin.client.hubs
    }

    /// Returns the hubs of `membership`, at the addresses through which this directory knows them.
    pub(crate) fn list_members(&self, membership: &Membership) -> Vec<HubAddress> {
        keep_known_addresses(membership.list_hubs(), self.get_hubs())
    }

    pub(crate) fn get_client_config_path(&self) -> PathBuf {
        self.path.join(CLIENT_FILE)
    }

    pub(crate) fn get_hub_config_path(&self, name: &str) -> PathBuf {
        self.path.join(format!("{name}.toml"))
    }

    /// Returns the configuration of the hub `name`, unless its file was moved to its machine.
    pub(crate) fn load_hub_config(&self, name: &str) -> ApiResult<Option<HubConfig>> {
        let path = self.get_hub_config_path(name);
        if !is_present(&path)? {
            return Ok(None);
        }
        Ok(Some(HubConfig::load(&path)?))
    }

    /// Issues a key to the hub `name`, one of `members`, and writes its configuration.
    pub(crate) fn write_hub_config(&self, name: &str, members: &[HubAddress]) -> ApiResult<()> {
        let path = self.get_hub_config_path(name);
        check_secret_path(&path)?;
        let mut admin = self.admin.clone();
        admin.client.hubs = members.to_vec();
        Ok(generate_hub_config(&admin, name)?.save(&path)?)
    }

    /// Replaces the result of [`ClusterDirectory::get_hubs`].
    pub(crate) fn save_listed_hubs(&mut self, hubs: Vec<HubAddress>) -> ApiResult<()> {
        self.admin.client.hubs = hubs;
        // A symlink may be in a working tree, where a file with the keys would be committed.
        let path = self.path.join(ADMIN_FILE);
        let target = path
            .canonicalize()
            .with_operation(|| format!("resolve {}", path.display()))?;
        Ok(self.admin.save(&target)?)
    }

    /// Returns the path of `client.toml`, and of each file here that `token create --output` wrote for this cluster.
    fn list_client_config_paths(&self) -> ApiResult<Vec<PathBuf>> {
        let mut paths = vec![self.get_client_config_path()];
        for entry in std::fs::read_dir(&self.path)? {
            let path = entry?.path();
            if path != paths[0]
                && path
                    .extension()
                    .is_some_and(|extension| extension == "toml")
                && path
                    .symlink_metadata()
                    .is_ok_and(|metadata| metadata.is_file())
                && ClientConfig::load(&path)
                    .is_ok_and(|config| config.repository == self.admin.client.repository)
            {
                paths.push(path);
            }
        }
        Ok(paths)
    }

    /// Lists `members` in the clients' and in their own configurations, for nodes that start with an empty disk.
    pub(crate) fn update_configs(&self, members: &[HubAddress]) -> ApiResult<()> {
        let hub_paths = members
            .iter()
            .map(|hub| self.get_hub_config_path(&hub.name));
        for path in hub_paths.chain(self.list_client_config_paths()?) {
            if is_present(&path)? {
                update_configured_hubs(&path, members)?;
            }
        }
        Ok(())
    }
}

/// Whether `path` exists. An I/O error is not absence.
pub(super) fn is_present(path: &Path) -> ApiResult<bool> {
    Ok(path
        .try_exists()
        .with_operation(|| format!("look up {}", path.display()))?)
}

/// Removes the file at the absolute `path` if it exists, and fsyncs its directory.
pub(super) fn remove_file_durably(path: &Path) -> ApiResult<()> {
    Ok(allow_absence(std::fs::remove_file(path))
        .and_then(|_| path.parent().map_or(Ok(()), sync_directory))
        .with_operation(|| format!("remove {}", path.display()))?)
}

/// Refuses a hub name whose configuration would replace another file of the directory.
pub(crate) fn check_file_name(hub_name: &str) -> ApiResult<()> {
    if [ADMIN_FILE, CLIENT_FILE].contains(&format!("{hub_name}.toml").as_str()) {
        return Err(ApiError::new(
            ErrorCode::InvalidInput,
            format!("the hub name {hub_name:?} is reserved"),
        ));
    }
    Ok(())
}
