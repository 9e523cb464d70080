//! The tokens and revocations that an operator has requested, kept in the cluster's directory, which outlives the hubs'
//! disks. journal/design/restores-and-revocations.md has the rule.
//!
//! Each is a file of its own, so concurrent commands need no lock.

use std::collections::BTreeSet;
use std::fs::DirEntry;
use std::io;
use std::path::Path;

use weir_format::Id;
use weir_lib::ApiResult;
use weir_node::{IoContext, write_private_file};
use weir_os::files::create_directory;
use weir_sync::{AdminChange, Membership, Removal, Token};

use super::directory::{ClusterDirectory, is_present};
use super::reconfiguration_plan::make_removal;

/// Its files are named by the hashes of the tokens.
const TOKEN_DIRECTORY: &str = "revoked-tokens";
/// Its files are named by the hubs that did not answer at their forced removal.
const HUB_DIRECTORY: &str = "lost-hubs";
/// Its files are named by the hashes of the tokens, and hold their names.
const CREATED_TOKEN_DIRECTORY: &str = "created-tokens";
/// Its files are named by the hubs whose certificates were revoked.
const REMOVED_HUB_DIRECTORY: &str = "removed-hubs";

fn record_name(cluster: &ClusterDirectory, directory_name: &str, name: &str) -> ApiResult<()> {
    write_record(cluster, directory_name, name, "")
}

fn write_record(
    cluster: &ClusterDirectory,
    directory_name: &str,
    name: &str,
    content: &str,
) -> ApiResult<()> {
    let directory = cluster.path.join(directory_name);
    create_directory(&directory, 0o700)
        .with_operation(|| format!("create {}", directory.display()))?;
    Ok(write_private_file(
        &directory.join(name),
        content.as_bytes(),
    )?)
}

fn list_names(cluster: &ClusterDirectory, directory_name: &str) -> ApiResult<Vec<String>> {
    let directory = cluster.path.join(directory_name);
    if !is_present(&directory)? {
        return Ok(Vec::new());
    }
    read_names(&directory)
}

/// Reads no entry's metadata, since a concurrent command renames its temporary file.
fn read_names(directory: &Path) -> ApiResult<Vec<String>> {
    let read_all = || -> io::Result<Vec<String>> {
        let to_name = |entry: DirEntry| entry.file_name().to_string_lossy().into_owned();
        (directory.read_dir()?.map(|entry| entry.map(to_name))).collect()
    };
    let mut names = read_all().with_operation(|| format!("list {}", directory.display()))?;
    names.sort();
    Ok(names)
}

/// Records that the token with `hash` is revoked.
pub(super) fn record_revoked_token(cluster: &ClusterDirectory, hash: Id) -> ApiResult<()> {
    record_name(cluster, TOKEN_DIRECTORY, &hash.to_string())
}

/// Records that the hubs have acknowledged `token`.
pub(super) fn record_created_token(cluster: &ClusterDirectory, token: &Token) -> ApiResult<()> {
    write_record(
        cluster,
        CREATED_TOKEN_DIRECTORY,
        &token.hash.to_string(),
        &token.name,
    )
}

/// Records the tokens and removals of `membership` that an earlier release or another copy of the directory made.
pub(super) fn record_membership(
    cluster: &ClusterDirectory,
    membership: &Membership,
) -> ApiResult<()> {
    let created_hashes = list_hashes(cluster, CREATED_TOKEN_DIRECTORY)?;
    let revoked_hashes = list_hashes(cluster, TOKEN_DIRECTORY)?;
    for (token, is_revoked) in membership.list_tokens() {
        if is_revoked && !revoked_hashes.contains(&token.hash) {
            record_revoked_token(cluster, token.hash)?;
        } else if !is_revoked && !created_hashes.contains(&token.hash) {
            record_created_token(cluster, token)?;
        }
    }
    let removed_names = list_removed_hubs(cluster)?;
    for change in membership.list_hub_changes() {
        if let AdminChange::RemoveHub {
            name,
            removal: Removal::Revoked,
        } = change
            && !removed_names.contains(&name)
        {
            record_removed_hub(cluster, &name)?;
        }
    }
    Ok(())
}

fn list_hashes(cluster: &ClusterDirectory, directory_name: &str) -> ApiResult<BTreeSet<Id>> {
    let names = list_names(cluster, directory_name)?;
    Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
}

/// Returns the hash and the name of each recorded token that `membership` lacks. A backup may still hold it.
pub(super) fn list_lost_tokens(
    cluster: &ClusterDirectory,
    membership: &Membership,
) -> ApiResult<Vec<(Id, String)>> {
    let mut hashes = list_hashes(cluster, CREATED_TOKEN_DIRECTORY)?;
    hashes.retain(|&hash| membership.find_token(hash).is_none());
    let read_name = |hash: Id| {
        let path = cluster
            .path
            .join(CREATED_TOKEN_DIRECTORY)
            .join(hash.to_string());
        let name =
            std::fs::read_to_string(&path).with_operation(|| format!("read {}", path.display()))?;
        Ok((hash, name))
    };
    hashes.into_iter().map(read_name).collect()
}

/// Returns the recorded revocations that `membership` lacks, as after a restore. It omits the hubs that `membership`
/// lists as peers, which may hold the only copy of the restored data.
pub(super) fn list_missing_revocations(
    cluster: &ClusterDirectory,
    membership: &Membership,
) -> ApiResult<Vec<AdminChange>> {
    let mut hashes = list_hashes(cluster, TOKEN_DIRECTORY)?;
    hashes.retain(|&hash| !membership.is_revoked(hash));
    let mut names = list_removed_hubs(cluster)?;
    names.retain(|name| {
        !membership.is_member(name)
            && !membership.is_draining(name)
            && membership.get_removal(name) != Some(Removal::Revoked)
    });
    let token_changes = hashes
        .into_iter()
        .map(|hash| AdminChange::RevokeToken { hash });
    let hub_changes = names
        .iter()
        .map(|name| make_removal(name, Removal::Revoked));
    Ok(token_changes.chain(hub_changes).collect())
}

/// Records that the certificate of the hub `name` is revoked.
pub(super) fn record_removed_hub(cluster: &ClusterDirectory, name: &str) -> ApiResult<()> {
    record_name(cluster, REMOVED_HUB_DIRECTORY, name)
}

/// Returns the names that [`record_removed_hub`] has recorded.
pub(super) fn list_removed_hubs(cluster: &ClusterDirectory) -> ApiResult<Vec<String>> {
    list_names(cluster, REMOVED_HUB_DIRECTORY)
}

/// Records that the operator has given up the hub `name` with its data.
pub(super) fn record_lost_hub(cluster: &ClusterDirectory, name: &str) -> ApiResult<()> {
    record_name(cluster, HUB_DIRECTORY, name)
}

/// Returns the names that [`record_lost_hub`] has recorded.
pub(super) fn list_lost_hubs(cluster: &ClusterDirectory) -> ApiResult<Vec<String>> {
    list_names(cluster, HUB_DIRECTORY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_listed_while_another_command_writes_records() {
        let directory = tempfile::tempdir().unwrap();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for index in 0..300 {
                    write_private_file(&directory.path().join(index.to_string()), b"").unwrap();
                }
            });
            while !writer.is_finished() {
                read_names(directory.path()).unwrap();
            }
        });
        assert_eq!(read_names(directory.path()).unwrap().len(), 300);
    }
}
