//! Translates the kernel's requests.
//!
//! Directories are opened without a request, and every answer is cached until an update invalidates it.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use fuser::{
    Errno, FallocateFlags, FileHandle, Filesystem, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, Mode, OpenAccMode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyWrite, Request, SecurityContext, SetAttr, Whence, WriteFlags,
};
use rustix::fs::{FileType, SeekFrom};

use super::Shared;
use super::access::{Access, begin_access, end_access};
use super::entries::{self, NewNode, NewNodeKind};
use super::git_settings::{FILE_NODE, open_served_file, read_served_file, stat_served_node};
use super::handles::{open_node, release_node};
use super::lookup::{list_directory, look_up_entry};
use super::mounting::is_isolated_thread;
use super::replies::{
    TIME_TO_LIVE, reply_with_attributes, reply_with_data, reply_with_entry, reply_with_status,
    to_errno, to_file_attributes,
};
use super::requester::Requester;
use super::scheduling::SearchScheduler;
use super::volume::AttributeChange;

pub(super) const THREAD_COUNT: usize = 4;
/// The handle of a file that a search has opened. Every other is 0.
const SEARCH_HANDLE: FileHandle = FileHandle(1);
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_NOFLUSH.union(FopenFlags::FOPEN_KEEP_CACHE);

pub(super) struct RequestHandler {
    shared: Arc<Shared>,
    /// How many of the threads that read requests are in [`Self::run_job`].
    busy_thread_count: AtomicUsize,
    scheduler: SearchScheduler,
}

impl RequestHandler {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            busy_thread_count: AtomicUsize::new(0),
            scheduler: SearchScheduler::default(),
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
        // A kernel without this sends no request for `syncfs`, and `Volume::write_back_edits` bounds the loss.
        let _ = config.add_capabilities(InitFlags::FUSE_HAS_SYNCFS);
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
                let attributes = to_file_attributes(result.unwrap());
                return reply.entry(&Default::default(), &attributes, fuser::Generation(0));
            }
            reply_with_entry(reply, result)
        });
    }

    fn forget(&self, _: &Request, INodeNo(id): INodeNo, count: u64) {
        self.shared.volume.state.lock().forget_node(id, count);
    }

    fn getattr(&self, request: &Request, id: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        if let Some(stat) = stat_served_node(id.0) {
            return reply_with_attributes(reply, Ok(stat));
        }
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
            modified: changes.mtime,
        };
        self.run_job(request, move |shared, requester| {
            let volume = &shared.volume;
            let begun = match access {
                Some(access) => begin_access(&mut volume.state.lock(), requester, id.0, access),
                None => Ok(()),
            };
            if let Err(error) = begun {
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
            // A stored file becomes an edit.
            let volume = &shared.volume;
            if let Err(error) =
                begin_access(&mut volume.state.lock(), requester, id.0, Access::Write)
            {
                return reply.error(to_errno(error));
            }
            let result = entries::link_node(volume, requester, id.0, parent.0, &name);
            end_access(&mut volume.state.lock(), id.0, Access::Write);
            reply_with_entry(reply, result);
        });
    }

    fn open(&self, request: &Request, id: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if id.0 == FILE_NODE {
            let requester = Requester(request.pid());
            return open_served_file(&self.shared, requester, flags.acc_mode(), reply);
        }
        #[cfg(test)]
        crate::tests::mounted::delayed_replies::delay_edit(request.pid());
        let open = move |shared: &Shared, requester| match open_node(
            shared,
            requester,
            id.0,
            flags.acc_mode(),
        ) {
            Ok(true) => reply.opened(SEARCH_HANDLE, OPEN_FLAGS),
            Ok(false) => reply.opened(FileHandle(0), OPEN_FLAGS),
            Err(error) => reply.error(to_errno(error)),
        };
        if flags.acc_mode() != OpenAccMode::O_RDONLY {
            return self.run_job(request, open);
        }
        let (shared, requester) = (&self.shared, Requester(request.pid()));
        // A reader waits for no other request, and for the daemon only briefly.
        let Some(delay) = shared.throttle.reserve_delay(&shared.volume, requester) else {
            return open(shared, requester);
        };
        self.run_job(request, move |shared, requester| {
            let mut delay = Some(delay);
            while let Some(duration) = delay.filter(|_| !requester.is_being_killed()) {
                std::thread::sleep(duration);
                delay = shared.throttle.reserve_delay(&shared.volume, requester);
            }
            open(shared, requester)
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let name = name.as_bytes().to_vec();
        let new = describe_node(NewNodeKind::File(FileType::RegularFile), mode, owner);
        self.run_job(request, move |shared, requester| {
            let stat = match entries::create_node(&shared.volume, parent.0, &name, new) {
                Ok(stat) => stat,
                // An update has added the file since the kernel's lookup, which it now repeats.
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    return reply.error(Errno::ESTALE);
                }
                Err(error) => return reply.error(to_errno(error)),
            };
            let (attributes, generation) = (to_file_attributes(stat), Generation(0));
            match open_node(shared, requester, stat.id, flags.acc_mode()) {
                Ok(_) => reply.created(
                    &TIME_TO_LIVE,
                    &attributes,
                    generation,
                    FileHandle(0),
                    OPEN_FLAGS,
                ),
                Err(error) => {
                    shared.volume.state.lock().forget_node(stat.id, 1);
                    reply.error(to_errno(error))
                }
            }
        });
    }

    fn release(
        &self,
        _: &Request,
        id: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        if id.0 == FILE_NODE {
            return reply.ok();
        }
        release_node(&self.shared, id.0, flags.acc_mode());
        reply.ok();
        if handle == SEARCH_HANDLE {
            self.scheduler.schedule_current_thread();
        }
    }

    /// After this error, the kernel opens directories without asking.
    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn read(
        &self,
        request: &Request,
        id: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        if id.0 == FILE_NODE {
            return read_served_file(handle, offset, length, reply);
        }
        if handle == SEARCH_HANDLE && offset == 0 {
            let mut state = self.shared.volume.state.lock();
            state.searches.record_miss(Requester(request.pid()));
        }
        self.run_job(request, move |shared, requester| {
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
        flags: WriteFlags,
        open_flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let bytes = bytes.to_vec();
        self.run_job(request, move |shared, requester| {
            let volume = &shared.volume;
            if !flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
                // The kernel sends no fsync after an asynchronous direct write.
                const DIRECT_SYNC: i32 = libc::O_DIRECT | libc::O_DSYNC;
                let write = |file: &File| file.write_at(&bytes, offset);
                let result = volume.edit_file(requester, id.0, write).and_then(|length| {
                    if open_flags.0 & DIRECT_SYNC == DIRECT_SYNC {
                        volume.sync_node(id.0)?;
                    }
                    Ok(length)
                });
                return match result {
                    Ok(length) => reply.written(length as u32),
                    Err(error) => reply.error(to_errno(error)),
                };
            }
            // The kernel would take a short write for a complete one.
            let write = |file: &File| file.write_all_at(&bytes, offset);
            let Err(error) = volume.edit_file(requester, id.0, write) else {
                return reply.written(bytes.len() as u32);
            };
            shared.mappable_files.record_failed_writeback(id.0);
            reply.error(to_errno(error));
            // The kernel keeps the page as clean, so reads would show bytes that no status or commit has.
            if let Err(error) = shared.notifier.wait().inval_inode(id, 0, 0) {
                tracing::warn!(%error, "cannot drop the pages of a failed writeback");
            }
        });
    }

    fn lseek(
        &self,
        request: &Request,
        id: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let position = match whence {
            Whence::Data => SeekFrom::Data(offset),
            Whence::Hole => SeekFrom::Hole(offset),
        };
        self.run_job(request, move |shared, requester| {
            match shared.volume.seek_file(requester, id.0, position) {
                Ok(offset) => reply.offset(offset as _),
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

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.run_job(request, move |shared, _| {
            let volume = &shared.volume;
            let result = rustix::fs::syncfs(volume.files.directory()).map_err(io::Error::from);
            reply_with_status(reply, result.and_then(|()| volume.sync_log()))
        });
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

fn describe_node(kind: NewNodeKind, mode: Mode, owner: Owner) -> NewNode {
    NewNode {
        kind,
        permissions: mode.bits(),
        user_id: owner.uid,
        group_id: owner.gid,
    }
}
