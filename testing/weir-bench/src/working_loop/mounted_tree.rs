//! A prototype of a read-only working tree that FUSE serves from the store (journal/mounted-trees.md).
//! It has only regular files, neither removes directories nor announces new ones, and never frees an inode.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use fuser::{
    BackgroundSession, Errno, FileAttr, FileHandle, FileType, Filesystem, Generation, INodeNo,
    InitFlags, KernelConfig, LockOwner, MountOption, OpenFlags, ReplyAttr, ReplyData,
    ReplyDirectoryPlus, ReplyEntry, ReplyOpen, Request,
};
use parking_lot::Mutex;
use weir_format::path::split_path;
use weir_format::{Id, Reference};
use weir_history::History;
use weir_store::Store;

/// The kernel is told of every change, so its caches need not expire.
const TIME_TO_LIVE: Duration = Duration::from_secs(86_400);
const ROOT_INODE: usize = 1;

struct Inode {
    /// `None` for a directory.
    content: Option<Reference>,
    children: BTreeMap<Vec<u8>, usize>,
    modified: SystemTime,
    /// Set while the kernel may have cached the attributes. A manifest has no sizes, so each takes a read of the store.
    size: Option<u64>,
}

impl Inode {
    fn new() -> Self {
        Self {
            content: None,
            children: BTreeMap::new(),
            modified: SystemTime::now(),
            size: None,
        }
    }
}

#[derive(Clone)]
struct Server {
    store: Store,
    /// By inode number.
    inodes: Arc<Mutex<Vec<Inode>>>,
}

/// Dropping it unmounts it.
pub(super) struct MountedTree {
    server: Server,
    session: BackgroundSession,
    id: Option<Id>,
}

impl MountedTree {
    pub(super) fn mount(root: &Path, store: Store) -> Result<Self> {
        let server = Server {
            store,
            inodes: Arc::new(Mutex::new(vec![Inode::new(), Inode::new()])),
        };
        let mut config = fuser::Config::default();
        config.mount_options = vec![MountOption::RO, MountOption::DefaultPermissions];
        let session = fuser::spawn_mount(server.clone(), root, &config)?;
        Ok(Self {
            server,
            session,
            id: None,
        })
    }

    /// Switches to `id`, and returns once no path shows the old tree.
    pub(super) fn check_out(&mut self, history: &History, id: Id) -> Result<()> {
        let mut stale_inodes = Vec::new();
        let mut stale_entries = Vec::new();
        let mut inodes = self.server.inodes.lock();
        for change in history.diff(self.id.replace(id), Some(id))? {
            let (prefix, name) = split_path(&change.path);
            let mut parent = ROOT_INODE;
            for component in prefix
                .split(|&byte| byte == b'/')
                .filter(|component| !component.is_empty())
            {
                parent = find_or_add_child(&mut inodes, parent, component);
            }
            let mut changed_inode = parent;
            if let Some(file) = change.new {
                let inode = find_or_add_child(&mut inodes, parent, name);
                inodes[inode].content = Some(file.content);
                if change.old.is_some() {
                    changed_inode = inode;
                }
            } else {
                inodes[parent].children.remove(name);
                stale_entries.push((parent, name.to_vec()));
            }
            inodes[changed_inode].modified = SystemTime::now();
            if inodes[changed_inode].size.take().is_some() {
                stale_inodes.push(changed_inode);
            }
        }
        // A notification can wait for a request, which needs the lock.
        drop(inodes);
        let notifier = self.session.notifier();
        for (parent, name) in stale_entries {
            notifier.expire_entry(INodeNo(parent as u64), OsStr::from_bytes(&name))?;
        }
        for inode in stale_inodes {
            // Only the attributes. The kernel drops the pages when it sees the new mtime.
            notifier.inval_inode(INodeNo(inode as u64), -1, 0)?;
        }
        Ok(())
    }
}

fn find_or_add_child(inodes: &mut Vec<Inode>, parent: usize, name: &[u8]) -> usize {
    if let Some(&inode) = inodes[parent].children.get(name) {
        return inode;
    }
    let inode = inodes.len();
    inodes.push(Inode::new());
    inodes[parent].children.insert(name.to_vec(), inode);
    inode
}

impl Server {
    fn get_attributes(&self, inodes: &mut [Inode], number: usize) -> Result<FileAttr, Errno> {
        let inode = &mut inodes[number];
        let size = match (inode.size, inode.content) {
            (Some(size), _) => size,
            (None, Some(content)) => self
                .store
                .load_record(content)
                .ok()
                .flatten()
                .ok_or(Errno::EIO)?
                .content_length
                .into(),
            (None, None) => 0,
        };
        inode.size = Some(size);
        Ok(FileAttr {
            ino: INodeNo(number as u64),
            size,
            blocks: size.div_ceil(512),
            atime: inode.modified,
            mtime: inode.modified,
            ctime: inode.modified,
            crtime: inode.modified,
            kind: if inode.content.is_some() {
                FileType::RegularFile
            } else {
                FileType::Directory
            },
            perm: 0o555,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        })
    }
}

impl Filesystem for Server {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        config
            .add_capabilities(InitFlags::FUSE_AUTO_INVAL_DATA | InitFlags::FUSE_DO_READDIRPLUS)
            .map_err(|missing| io::Error::other(format!("the kernel lacks {missing:?}")))
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let mut inodes = self.inodes.lock();
        let child = inodes[parent.0 as usize]
            .children
            .get(name.as_bytes())
            .copied();
        match child
            .ok_or(Errno::ENOENT)
            .and_then(|child| self.get_attributes(&mut inodes, child))
        {
            Ok(attributes) => reply.entry(&TIME_TO_LIVE, &attributes, Generation(0)),
            Err(error) => reply.error(error),
        }
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.get_attributes(&mut self.inodes.lock(), inode.0 as usize) {
            Ok(attributes) => reply.attr(&TIME_TO_LIVE, &attributes),
            Err(error) => reply.error(error),
        }
    }

    /// After this error, the kernel opens files without asking.
    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let content = self.inodes.lock()[inode.0 as usize].content;
        let Some(Ok(Some(bytes))) = content.map(|content| self.store.read_blob(content.id)) else {
            return reply.error(Errno::EIO);
        };
        let start = bytes.len().min(offset as usize);
        reply.data(&bytes[start..bytes.len().min(start + size as usize)]);
    }

    fn readdirplus(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        let mut inodes = self.inodes.lock();
        let children = inodes[inode.0 as usize].children.clone();
        for (index, (name, child)) in children.into_iter().enumerate().skip(offset as usize) {
            let attributes = match self.get_attributes(&mut inodes, child) {
                Ok(attributes) => attributes,
                Err(error) => return reply.error(error),
            };
            if reply.add(
                index as u64 + 1,
                OsStr::from_bytes(&name),
                &TIME_TO_LIVE,
                &attributes,
                Generation(0),
            ) {
                break;
            }
        }
        reply.ok();
    }
}
