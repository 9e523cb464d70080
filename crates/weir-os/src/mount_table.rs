//! Reads the tables of proc_pid_mountinfo(5), and compares what paths mean in two mount namespaces.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

/// The mounts that one process sees.
pub struct MountTable(Vec<Mount>);

struct Mount {
    id: u64,
    parent_id: u64,
    device: Vec<u8>,
    /// The mounted path, from the root of its file system.
    source_path: PathBuf,
    mount_point: PathBuf,
    /// Those `MOUNT_ATTR_` flags of mount_setattr(2) that restrict access.
    attributes: u64,
}

/// A mount on a file or directory below the root of another.
pub struct Submount<'a> {
    /// The id of the topmost mount at `path`.
    pub id: u64,
    /// The mount point, relative to that root.
    pub path: &'a Path,
    /// Those of the mounts below it that show files of the outer mount's file system, relative to `path`.
    pub bound_paths: Vec<&'a Path>,
    /// Those `MOUNT_ATTR_` flags of the topmost mount that restrict access.
    pub attributes: u64,
}

/// The file that a path leads to.
struct MountedFile<'a> {
    device: &'a [u8],
    source_path: PathBuf,
    is_read_only: bool,
}

impl MountTable {
    /// Returns `None` if a line is malformed.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let lines = text
            .split(|&byte| byte == b'\n')
            .filter(|line| !line.is_empty());
        lines
            .map(parse_mount)
            .collect::<Option<_>>()
            .map(MountTable)
    }

    /// Iterates over the mount points at and below the canonical `root`, relative to it. Another mount may hide one.
    pub fn iterate_mount_points(&self, root: &Path) -> impl Iterator<Item = &Path> {
        let mount_points = self.0.iter().map(|mount| &mount.mount_point);
        mount_points.filter_map(move |path| path.strip_prefix(root).ok())
    }

    /// Returns where the mount with `id` is.
    pub fn find_mount_point(&self, id: u64) -> Option<&Path> {
        Some(&self.0.iter().find(|mount| mount.id == id)?.mount_point)
    }

    /// Returns how many mounts are stacked at the canonical `path`.
    pub fn count_mounts_at(&self, path: &Path) -> usize {
        let mounts = self.0.iter();
        mounts.filter(|mount| mount.mount_point == path).count()
    }

    /// Lists the mounts that are directly on files of the mount with `id`, and that no other of them hides.
    pub fn list_submounts(&self, id: u64) -> Vec<Submount<'_>> {
        let Some(outer) = self.0.iter().find(|mount| mount.id == id) else {
            return Vec::new();
        };
        let children = self.0.iter().filter(|mount| mount.parent_id == id);
        let mut mount_points = Vec::from_iter(children.map(|mount| &*mount.mount_point));
        mount_points.retain(|path| *path != outer.mount_point);
        mount_points.sort();
        mount_points.dedup_by(|path, previous| path.starts_with(previous));
        let binds = Vec::from_iter(self.0.iter().filter(|mount| mount.device == outer.device));
        let submounts = mount_points.into_iter().filter_map(|mount_point| {
            let bound_paths =
                (binds.iter()).filter_map(|bind| bind.mount_point.strip_prefix(mount_point).ok());
            let find_child = |parent_id| {
                (self.0.iter())
                    .rfind(|mount| mount.parent_id == parent_id && mount.mount_point == mount_point)
            };
            let top = std::iter::successors(find_child(id), |mount| find_child(mount.id)).last()?;
            Some(Submount {
                id: top.id,
                attributes: top.attributes,
                path: mount_point.strip_prefix(&outer.mount_point).ok()?,
                bound_paths: bound_paths.collect(),
            })
        });
        submounts.collect()
    }

    /// Returns the path, relative to the root of the mount with `source_id`, of which the mount with `id` is a bind.
    pub fn find_bound_path(&self, id: u64, source_id: u64) -> Option<&Path> {
        let find_mount = |id| self.0.iter().find(|mount| mount.id == id);
        let (bind, source) = (find_mount(id)?, find_mount(source_id)?);
        let path = bind.source_path.strip_prefix(&source.source_path).ok()?;
        (bind.device == source.device).then_some(path)
    }

    /// Iterates over the mount points of the file system `device`, apart from those at which it is stacked on another one.
    pub fn iterate_unstacked_mounts<'a>(
        &'a self,
        device: &'a [u8],
    ) -> impl Iterator<Item = &'a Path> {
        let is_stacked = |mount: &Mount| {
            self.0.iter().any(|parent| {
                parent.id == mount.parent_id
                    && parent.mount_point == mount.mount_point
                    && parent.device != mount.device
            })
        };
        let mounts = self.0.iter();
        (mounts.filter(move |mount| mount.device == device && !is_stacked(mount)))
            .map(|mount| &*mount.mount_point)
    }

    /// Iterates over the paths that lead to the root directory of the file system `device`, which is `MAJOR:MINOR`.
    pub fn iterate_roots_of<'a>(&'a self, device: &'a [u8]) -> impl Iterator<Item = &'a Path> {
        let mounts = self.0.iter().filter(move |mount| mount.device == device);
        mounts.map(|mount| &*mount.mount_point).filter(move |path| {
            (self.resolve_path(path))
                .is_some_and(|file| file.device == device && file.source_path == Path::new("/"))
        })
    }

    /// Returns the mount points at and below `root`, relative to it and sorted, that lead to other files than its file
    /// system has there or, if `needs_write`, are read-only.
    pub fn list_masked_paths(&self, root: &Path, needs_write: bool) -> Vec<PathBuf> {
        let root_file = self.resolve_path(root);
        let is_masked = |path: &&Path| match (&root_file, self.resolve_path(&root.join(path))) {
            (Some(root_file), Some(file)) => {
                file.device != root_file.device
                    || file.source_path != root_file.source_path.join(path)
                    || (needs_write && file.is_read_only)
            }
            _ => true,
        };
        let paths = BTreeSet::from_iter(self.iterate_mount_points(root));
        (paths.into_iter().filter(is_masked).map(Path::to_owned)).collect()
    }

    /// Returns what the canonical `path` leads to, from the root of that file system.
    pub fn find_source_path(&self, path: &Path) -> Option<PathBuf> {
        Some(self.resolve_path(path)?.source_path)
    }

    /// Returns whether the canonical `path` is the same file here and for `caller`, and one that
    /// `caller` has mounted for writing if `needs_write`.
    pub fn is_shared(&self, caller: &MountTable, path: &Path, needs_write: bool) -> bool {
        let (Some(own), Some(other)) = (self.resolve_path(path), caller.resolve_path(path)) else {
            return false;
        };
        own.device == other.device
            && own.source_path == other.source_path
            && !(needs_write && other.is_read_only && !own.is_read_only)
    }

    /// Returns the mount points below `root`, in either table, that are not shared. They are
    /// relative to `root`.
    pub fn list_foreign_mounts(
        &self,
        caller: &MountTable,
        root: &Path,
        needs_write: bool,
    ) -> Vec<PathBuf> {
        let mut paths = BTreeSet::new();
        for mount in self.0.iter().chain(&caller.0) {
            if let Ok(path) = mount.mount_point.strip_prefix(root)
                && !self.is_shared(caller, &mount.mount_point, needs_write)
            {
                paths.insert(path.to_owned());
            }
        }
        paths.into_iter().collect()
    }

    /// Follows `path` through the mounts as the kernel does. Among the children of one mount, the
    /// one nearest to the root hides the others.
    fn resolve_path(&self, path: &Path) -> Option<MountedFile<'_>> {
        let mut candidates: Vec<&Mount> = self
            .0
            .iter()
            .filter(|mount| path.starts_with(&mount.mount_point))
            .collect();
        candidates.sort_by_key(|mount| mount.mount_point.as_os_str().len());
        let is_child =
            |child: &Mount, parent: &Mount| child.parent_id == parent.id && child.id != parent.id;
        let mut index = candidates
            .iter()
            .position(|mount| !candidates.iter().any(|other| is_child(mount, other)))?;
        loop {
            let mount = candidates.remove(index);
            match candidates.iter().position(|other| is_child(other, mount)) {
                Some(child_index) => index = child_index,
                None => {
                    return Some(MountedFile {
                        device: &mount.device,
                        source_path: mount
                            .source_path
                            .join(path.strip_prefix(&mount.mount_point).ok()?),
                        is_read_only: mount.attributes & libc::MOUNT_ATTR_RDONLY != 0,
                    });
                }
            }
        }
    }
}

fn parse_mount(line: &[u8]) -> Option<Mount> {
    let mut fields = line.split(|&byte| byte == b' ');
    let parse_id = |field: &[u8]| str::from_utf8(field).ok()?.parse().ok();
    Some(Mount {
        id: parse_id(fields.next()?)?,
        parent_id: parse_id(fields.next()?)?,
        device: fields.next()?.to_vec(),
        source_path: parse_path(fields.next()?)?,
        mount_point: parse_path(fields.next()?)?,
        attributes: parse_attributes(fields.next()?),
    })
}

fn parse_attributes(field: &[u8]) -> u64 {
    let flags = field
        .split(|&byte| byte == b',')
        .map(|option| match option {
            b"ro" => libc::MOUNT_ATTR_RDONLY,
            b"nodev" => libc::MOUNT_ATTR_NODEV,
            b"noexec" => libc::MOUNT_ATTR_NOEXEC,
            b"nosuid" => libc::MOUNT_ATTR_NOSUID,
            b"nosymfollow" => libc::MOUNT_ATTR_NOSYMFOLLOW,
            _ => 0,
        });
    flags.fold(0, |attributes, flag| attributes | flag)
}

/// Decodes the three-digit octal escapes of spaces, tabs, newlines and backslashes.
fn parse_path(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        bytes.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        bytes.extend(rest);
    }
    Some(OsString::from_vec(bytes).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOT: &str = "/data/my tree";

    fn parse_table(extra_lines: &str) -> MountTable {
        let text = format!("{extra_lines}\n2 1 8:1 / / rw - ext4 /dev/sda1 rw\n");
        MountTable::parse(text.as_bytes()).unwrap()
    }

    #[test]
    fn path_is_shared_only_if_it_leads_to_the_same_file() {
        let hidden = "3 2 0:9 / /data rw\n";
        let bound = r"8:1 /data/my\040tree /data/my\040tree";
        for (lines, is_readable, is_writable) in [
            (String::new(), true, true),
            (hidden.to_owned(), false, false),
            (format!("{hidden}4 3 {bound} rw"), true, true),
            (format!("{hidden}4 3 {bound} ro,nosuid"), true, false),
            (format!("4 2 {bound} rw\n{hidden}"), false, false),
            (format!("{hidden}4 3 8:1 /data /data rw"), true, true),
            (
                r"3 2 8:1 /data/other /data/my\040tree rw".to_owned(),
                false,
                false,
            ),
            ("3 2 0:9 / /data/my rw".to_owned(), true, true),
        ] {
            let is_shared = |needs_write| {
                parse_table("").is_shared(&parse_table(&lines), Path::new(ROOT), needs_write)
            };
            assert_eq!(
                [is_shared(false), is_shared(true)],
                [is_readable, is_writable],
                "{lines}"
            );
        }
    }

    #[test]
    fn foreign_mounts_of_both_tables_are_listed() {
        let own = parse_table(r"3 2 0:9 / /data/my\040tree/cache rw");
        let caller = parse_table(concat!(
            "3 2 0:5 /null /data/my\\040tree/.env rw\n",
            "4 2 8:1 /data/my\\040tree/ci /data/my\\040tree/ci ro",
        ));
        let list_mounts =
            |needs_write| own.list_foreign_mounts(&caller, Path::new(ROOT), needs_write);
        assert_eq!(list_mounts(false), [".env", "cache"].map(Path::new));
        assert_eq!(list_mounts(true), [".env", "cache", "ci"].map(Path::new));
    }

    #[test]
    fn malformed_line_is_refused() {
        for text in ["2 1 8:1 /", "x 1 8:1 / / rw", r"2 1 8:1 / /a\4 rw"] {
            assert!(MountTable::parse(text.as_bytes()).is_none(), "{text}");
        }
    }
}
