//! The revocations that an operator has requested, kept in the cluster's directory, which outlives the hubs' disks.
//!
//! Each is an empty file, so concurrent commands need no lock.

use weir_format::Id;
use weir_lib::ApiResult;
use weir_node::{IoContext, write_private_file};
use weir_os::files::create_directory;
use weir_sync::{AdminChange, Membership};

use super::directory::{ClusterDirectory, is_present};
use super::store_copy::list_files;

/// Its files are named by the hashes of the tokens.
const TOKEN_DIRECTORY: &str = "revoked-tokens";
/// Its files are named by the hubs that did not answer at their forced removal.
const HUB_DIRECTORY: &str = "lost-hubs";

fn record_name(cluster: &ClusterDirectory, directory_name: &str, name: &str) -> ApiResult<()> {
    let directory = cluster.path.join(directory_name);
    create_directory(&directory, 0o700)
        .with_operation(|| format!("create {}", directory.display()))?;
    Ok(write_private_file(&directory.join(name), b"")?)
}

fn list_names(cluster: &ClusterDirectory, directory_name: &str) -> ApiResult<Vec<String>> {
    let directory = cluster.path.join(directory_name);
    if !is_present(&directory)? {
        return Ok(Vec::new());
    }
    Ok(list_files(&directory)?.into_keys().collect())
}

/// Records that the token with `hash` is revoked.
pub(super) fn record_revoked_token(cluster: &ClusterDirectory, hash: Id) -> ApiResult<()> {
    record_name(cluster, TOKEN_DIRECTORY, &hash.to_string())
}

/// Returns the recorded revocations of tokens that `membership` lacks, as after a restore.
pub(super) fn list_missing_revocations(
    cluster: &ClusterDirectory,
    membership: &Membership,
) -> ApiResult<Vec<AdminChange>> {
    let names = list_names(cluster, TOKEN_DIRECTORY)?;
    let mut hashes: std::collections::BTreeSet<Id> =
        names.iter().filter_map(|name| name.parse().ok()).collect();
    hashes.retain(|&hash| !membership.is_revoked(hash));
    Ok(Vec::from_iter(
        hashes
            .into_iter()
            .map(|hash| AdminChange::RevokeToken { hash }),
    ))
}

/// Records that the operator has given up the hub `name` with its data.
pub(super) fn record_lost_hub(cluster: &ClusterDirectory, name: &str) -> ApiResult<()> {
    record_name(cluster, HUB_DIRECTORY, name)
}

/// Returns the names that [`record_lost_hub`] has recorded.
pub(super) fn list_lost_hubs(cluster: &ClusterDirectory) -> ApiResult<Vec<String>> {
    list_names(cluster, HUB_DIRECTORY)
}
