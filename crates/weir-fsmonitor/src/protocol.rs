//! The messages between the hook and the daemon. Each is a sequence of fields that end in a NUL byte.
//!
//! A hook outlives upgrades of the daemon, so another format needs another [`SOCKET_NAME`].

use std::time::Duration;

/// The daemon's socket, in the directory that git sees as the tree's `.weir`.
pub const SOCKET_NAME: &str = "fsmonitor.sock";
/// An unlisted directory in the root of a mounted tree. Neither weir nor git checks out a path with this name.
pub const SERVED_DIRECTORY_NAME: &str = ".gIt";
/// How long the hook waits for a [`Reply`] at least, and the daemon for each step of a query.
pub const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// Ends a [`Reply`], so that a truncated one is refused.
const END_FIELD: &[u8] = b"/";

/// A query from git's view of the tree. The hook then shuts down its side of the connection.
#[derive(Debug, PartialEq, Eq)]
pub struct Request<'a> {
    /// That of an earlier [`Reply`], or any other text.
    pub token: &'a [u8],
    /// The [`encode_identity`] of the root.
    pub root_identity: &'a [u8],
    /// The canonical path of the root.
    pub root_path: &'a [u8],
    /// The lines of `/proc/self/mountinfo` that concern the root.
    pub mount_table: &'a [u8],
}

/// Identifies a directory in any mount namespace.
pub fn encode_identity(device: u64, inode: u64) -> Vec<u8> {
    format!("{device}:{inode}").into_bytes()
}

impl<'a> Request<'a> {
    /// Returns the bytes to send.
    pub fn encode(&self) -> Vec<u8> {
        join_fields([
            self.token,
            self.root_identity,
            self.root_path,
            self.mount_table,
        ])
    }

    /// Returns `None` if `bytes` is malformed.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let fields = Vec::from_iter(split_fields(bytes)?.take(5));
        let [token, root_identity, root_path, mount_table] = fields.try_into().ok()?;
        Some(Self {
            token,
            root_identity,
            root_path,
            mount_table,
        })
    }
}

/// What may have changed since the token of a [`Request`]. A path stands for everything at and below it, so the empty
/// one is the whole tree.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Reply {
    /// No other reply has it, so it identifies the index that git writes with it.
    pub token: Vec<u8>,
    /// Each may have appeared, changed or disappeared.
    pub changed_paths: Vec<Vec<u8>>,
    /// Unless it is among `changed_paths`, each still has its type, but the daemon cannot tell what it holds.
    pub unobserved_paths: Vec<Vec<u8>>,
}

impl Reply {
    /// Returns the bytes to send.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = join_fields([&*self.token]);
        for paths in [&self.changed_paths, &self.unobserved_paths] {
            bytes.extend(join_fields(paths.iter().map(|path| &**path)));
            bytes.extend(join_fields([END_FIELD]));
        }
        bytes
    }

    /// Returns `None` if `bytes` is malformed or truncated.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut fields = split_fields(bytes)?;
        let token = fields.next()?.to_vec();
        let mut read_paths = || {
            let mut paths = Vec::new();
            loop {
                match fields.next()? {
                    END_FIELD => return Some(paths),
                    path => paths.push(path.to_vec()),
                }
            }
        };
        Some(Self {
            token,
            changed_paths: read_paths()?,
            unobserved_paths: read_paths()?,
        })
    }
}

fn join_fields<'a>(fields: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for field in fields {
        bytes.extend_from_slice(field);
        bytes.push(0);
    }
    bytes
}

fn split_fields(bytes: &[u8]) -> Option<impl Iterator<Item = &[u8]>> {
    Some(bytes.strip_suffix(&[0])?.split(|&byte| byte == 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_reply_is_decoded() {
        let reply = Reply {
            token: b"token".into(),
            changed_paths: vec![b"".into(), b"a/b".into()],
            unobserved_paths: vec![b"c".into()],
        };
        let bytes = reply.encode();
        for length in 0..bytes.len() {
            assert_eq!(Reply::decode(&bytes[..length]), None, "{length}");
        }
        assert_eq!(Reply::decode(&bytes), Some(reply));
    }
}
