//! Translates the kernel's requests.
//!
//! Directories are opened without a request, and every answer is cached until an update invalidates it.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use fuser::{
    Errno, FallocateFlags, FileHandle, Filesystem, FopenFlags, INodeNo, InitFlags, KernelConfig,
    LockOwner, Mode, OpenAccMode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyData,
    ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request,
    SecurityContext, SetAttr, WriteFlags,
};
use rustix::fs::FileType;

use super::Shared;
use super::access::{Access, begin_access, end_access};
use super::entries::{self, NewNode, NewNodeKind};
use super::lookup::{list_directory, look_up_entry};
use super::mounting::is_isolated_thread;
use super::replies::{
    reply_with_attributes, reply_with_data, reply_with_entry, reply_with_status, to_errno,
    to_nanoseconds,
};
use super::requester::Requester;
use super::volume::AttributeChange;

pub(super) const THREAD_COUNT: usize = 4;
pub(super) struct RequestHandler {
    shared: Arc<Shared>,
    /// How many of the threads that read requests are in [`Self::run_job`].
    busy_thread_count: AtomicUsize,
}

impl RequestHandler {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            busy_thread_count: AtomicUsize::new(0),
        }
    }

    /// Runs `job`, which may wait for other requests, such as those of a starting daemon. So one thread stays free.
    fn run_job(&self, request: &Request, job: impl FnOnce(&Shared, Requester) + Send + 'static) {
        let requester = Requester(request.pid());
        if self.busy_thread_count.fetch_add(1, Ordering::Relaxed) < THREAD_COUNT - 1 {
            job(&self.shared, requester);
        } else {
            let shared = Arc::clone(&self.shared);
            // Without a thread the reply is dropped, which answers with `EIO`.
            let _ = std::thread::Builder::new().spawn(move || job(&shared, requester));
        }
        self.busy_thread_count.fetch_sub(1, Ordering::Relaxed);
    }

    fn create_node(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new: NewNode,
        reply: ReplyEntry,
    ) {
        let name = name.as_bytes().to_vec();
        self.run_job(request, move |shared, _| {
            reply_with_entry(
                reply,
                entries::create_node(&shared.volume, parent.0, &name, new),
            )
        });
    }
}

impl Filesystem for RequestHandler {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let required = InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_CACHE_SYMLINKS
            | InitFlags::FUSE_HAS_EXPIRE_ONLY;
        config.add_capabilities(required).map_err(|missing| {
            io::Error::other(format!(
                "the kernel lacks {missing:?}; Linux has it since 6.5"
            ))
        })
    }

    fn destroy(&self) {
        self.shared.request_stop();
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = name.as_bytes().to_vec();
        self.run_job(request, move |shared, requester| {
            let result = look_up_entry(shared, requester, parent.0, &name);
            #[cfg(test)]
            crate::tests::mounted::delayed_replies::delay_reply(requester.0);
            #[cfg(test)]
            if crate::tests::mounted::delayed_replies::take_reply_expiry(requester.0) {
                let attributes = super::replies::to_file_attributes(result.unwrap());
                return reply.entry(&Default::default(), &attributes, fuser::Generation(0));
            }
            reply_with_entry(reply, result)
        });
    }

    fn forget(&self, _: &Request, INodeNo(id): INodeNo, count: u64) {
        let mut state = self.shared.volume.state.lock();
        if let Ok(node) = state.table.get_mut(id) {
            node.lookup_count = node.lookup_count.saturating_sub(count);
            if node.lookup_count == 0 {
                state.unsettled_directories.remove_directory(id);
                state.release_node(id);
            }
        }
    }

    fn getattr(&self, request: &Request, id: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.run_job(request, move |shared, requester| {
            reply_with_attributes(reply, shared.volume.read_attributes(requester, id.0))
        });
    }

    fn setattr(
        &self,
        request: &Request,
        id: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        #[cfg(test)]
        crate::tests::mounted::delayed_replies::delay_edit(request.pid());
        let access = match (changes.size, changes.mode) {
            _ if handle.is_some() => None,
            (Some(_), _) => Some(Access::Write),
            (None, Some(_)) => Some(Access::ChangeMode),
            (None, None) => None,
        };
        let change = AttributeChange {
            permissions: changes.mode.map(|mode| mode.bits()),
            user_id: changes.uid,
            group_id: changes.gid,
            size: changes.size,
            modified: changes.mtime.map(to_nanoseconds),
        };
        self.run_job(request, move |Shared { volume, .. }, requester| {
            if let Some(access) = access
                && let Err(error) = begin_access(&mut volume.state.lock(), requester, id.0, access)
            {
                return reply.error(to_errno(error));
            }
            let result = volume.change_attributes(requester, id.0, change);
            if let Some(access) = access {
                end_access(&mut volume.state.lock(), id.0, access);
            }
            reply_with_attributes(
                reply,
                result.and_then(|()| volume.read_attributes(requester, id.0)),
            );
        });
    }

    fn readlink(&self, request: &Request, id: INodeNo, reply: ReplyData) {
        self.run_job(request, move |shared, requester| {
            reply_with_data(
                reply,
                shared.volume.read_bytes(requester, id.0, 0, usize::MAX),
            )
        });
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: fuser::FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let file_type = match kind {
            fuser::FileType::RegularFile => FileType::RegularFile,
            fuser::FileType::NamedPipe => FileType::Fifo,
            fuser::FileType::Socket => FileType::Socket,
            _ => return reply.error(Errno::EPERM),
        };
        self.create_node(
            request,
            parent,
            name,
            describe_node(NewNodeKind::File(file_type), mode, owner),
            reply,
        );
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.create_node(
            request,
            parent,
            name,
            describe_node(NewNodeKind::Directory, mode, owner),
            reply,
        );
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let new = describe_node(
            NewNodeKind::Symlink(target.to_owned()),
            Mode::empty(),
            owner,
        );
        self.create_node(request, parent, name, new, reply);
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        reply_with_status(
            reply,
            entries::remove_entry(&self.shared.volume, parent.0, name.as_bytes(), false),
        );
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        reply_with_status(
            reply,
            entries::remove_entry(&self.shared.volume, parent.0, name.as_bytes(), true),
        );
    }

    fn rename(
        &self,
        request: &Request,
        old_parent: INodeNo,
        old_name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let [old_name, new_name] = [old_name, new_name].map(|name| name.as_bytes().to_vec());
        let flags = rustix::fs::RenameFlags::from_bits_retain(flags.bits());
        self.run_job(request, move |shared, _| {
            let (old, new) = ((old_parent.0, &*old_name), (new_parent.0, &*new_name));
            reply_with_status(
                reply,
                entries::rename_entry(&shared.volume, old, new, flags),
            );
        });
    }

    fn link(
        &self,
        request: &Request,
        id: INodeNo,
        parent: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        let name = name.as_bytes().to_vec();
        self.run_job(request, move |shared, requester| {
            let result = entries::link_node(&shared.volume, requester, id.0, parent.0, &name);
            reply_with_entry(reply, result);
        });
    }

    fn open(&self, request: &Request, id: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        #[cfg(test)]
        crate::tests::mounted::delayed_replies::delay_edit(request.pid());
        let (state, access) = (&self.shared.volume.state, to_access(flags));
        if let Err(error) = begin_access(&mut state.lock(), Requester(request.pid()), id.0, access)
        {
            return reply.error(to_errno(error));
        }
        if flags.acc_mode() == OpenAccMode::O_RDWR
            && let Err(error) = self.shared.mappable_files.record_open(id.0)
        {
            end_access(&mut state.lock(), id.0, access);
            return reply.error(to_errno(error));
        }
        reply.opened(
            FileHandle(0),
            FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH,
        );
    }

    fn release(
        &self,
        _: &Request,
        id: INodeNo,
        _: FileHandle,
        flags: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        if flags.acc_mode() == OpenAccMode::O_RDWR {
            self.shared.mappable_files.record_release(id.0);
        }
        end_access(&mut self.shared.volume.state.lock(), id.0, to_access(flags));
        reply.ok();
    }

    /// After this error, the kernel opens directories without asking.
    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn read(
        &self,
        request: &Request,
        id: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.run_job(request, move |shared, requester| {
            if offset == 0 {
                shared
                    .read_ahead
                    .handle_read(&shared.volume, requester, id.0);
            }
            reply_with_data(
                reply,
                shared
                    .volume
                    .read_bytes(requester, id.0, offset, length as usize),
            )
        });
    }

    fn write(
        &self,
        request: &Request,
        id: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let bytes = bytes.to_vec();
        self.run_job(request, move |shared, requester| {
            match shared
                .volume
                .edit_file(requester, id.0, |file| file.write_at(&bytes, offset))
            {
                Ok(length) => reply.written(length as u32),
                Err(error) => reply.error(to_errno(error)),
            }
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        id: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        flags: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let flags = rustix::fs::FallocateFlags::from_bits_retain(flags.bits() as _);
        self.run_job(request, move |shared, requester| {
            let result = shared.volume.edit_file(requester, id.0, |file| {
                Ok(rustix::fs::fallocate(file, flags, offset, length)?)
            });
            reply_with_status(reply, result);
        });
    }

    fn fsync(&self, request: &Request, id: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        // The server's own fsync only collects dirty pages.
        if is_isolated_thread(Requester(request.pid())) {
            return reply.ok();
        }
        self.run_job(request, move |shared, _| {
            reply_with_status(reply, shared.volume.sync_node(id.0))
        });
    }

    fn fsyncdir(
        &self,
        request: &Request,
        id: INodeNo,
        handle: FileHandle,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.fsync(request, id, handle, false, reply);
    }

    fn readdirplus(
        &self,
        request: &Request,
        id: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        self.run_job(request, move |shared, requester| {
            let result = list_directory(shared, requester, id.0, offset, &mut reply);
            #[cfg(test)]
            crate::tests::mounted::delayed_replies::delay_reply(requester.0);
            match result {
                Ok(()) => reply.ok(),
                Err(error) => reply.error(to_errno(error)),
            }
        });
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        match rustix::fs::fstatvfs(self.shared.volume.files.directory()) {
            Ok(stat) => reply.statfs(
                stat.f_blocks,
                stat.f_bfree,
                stat.f_bavail,
                stat.f_files,
                stat.f_ffree,
                stat.f_bsize as u32,
                libc::NAME_MAX as u32,
                stat.f_frsize as u32,
            ),
            Err(error) => reply.error(to_errno(error.into())),
        }
    }
}

fn to_access(flags: OpenFlags) -> Access {
    match flags.acc_mode() {
        OpenAccMode::O_RDONLY => Access::Read,
        _ => Access::Write,
    }
}

fn describe_node(kind: NewNodeKind, mode: Mode, owner: Owner) -> NewNode {
    NewNode {
        kind,
        permissions: mode.bits(),
        user_id: owner.uid,
        group_id: owner.gid,
    }
}
