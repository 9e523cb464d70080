//! Answers one query of git, in version 2 of the protocol in githooks(5).

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::time::Duration;
use std::{env, fs, io, sync, thread};

use crate::index::{CachedPaths, has_leading_tree_extension};
use crate::mounts::read_mounts;
use crate::protocol::{
    REPLY_TIMEOUT, Reply, Request, SERVED_DIRECTORY_NAME, SOCKET_NAME, encode_identity,
};

/// git invalidates the listing of a directory only for a name in it, which need not exist.
const CHILD_NAME: &[u8] = b"_";
/// Before this version, `git diff HEAD` reads uninitialized stat data for an entry that the hook has not named, and so
/// may show its file as deleted.
const MIN_DIFF_VERSION: [u32; 2] = [2, 43];
/// About the CPU time in which git examines a file of a mounted tree that the kernel has not cached.
const MOUNTED_ENTRY_TIMEOUT: Duration = Duration::from_micros(50);

/// Prints a whole reply for git, or fails, after which git examines every file. git starts it in the tree's root.
pub fn run_hook() -> ExitCode {
    let arguments = Vec::from_iter(env::args_os().map(OsStringExt::into_vec));
    let output = match &arguments[..] {
        [_, version, token] if version == b"2" => build_output(token),
        _ => None,
    };
    let mut stdout = io::stdout();
    match output.map(|output| stdout.write_all(&output).and_then(|()| stdout.flush())) {
        Some(Ok(())) => ExitCode::SUCCESS,
        _ => ExitCode::FAILURE,
    }
}

fn build_output(token: &[u8]) -> Option<Vec<u8>> {
    // After a failure or the reply `/`, git would compare the times of directories in whole seconds, or save its
    // untracked cache unchecked. So everything is named instead.
    let mut reply = query_with_timeout(token.to_vec()).unwrap_or_else(|| Reply {
        token: format!("unmonitored:{:x}", RandomState::new().hash_one(())).into_bytes(),
        changed_paths: vec![Vec::new()],
        unobserved_paths: Vec::new(),
    });
    if !is_caller_free_of_tree_diffs() && read_git_version() < Some(MIN_DIFF_VERSION) {
        reply.changed_paths = vec![Vec::new()];
    }
    let mut output = [&reply.token, &b"\0"[..]].concat();
    let mut index_file = fs::File::open(locate_index()).ok()?;
    if reply.changed_paths.is_empty()
        && reply.unobserved_paths.is_empty()
        && has_leading_tree_extension(&index_file) == Some(true)
    {
        return Some(output);
    }
    let mut index = Vec::new();
    index_file.read_to_end(&mut index).ok()?;
    let cached_paths = CachedPaths::parse(&index)?;
    // dulwich changes entries, and copies the caches and the token unchanged. Unlike git and weir, it drops TREE.
    if !cached_paths.has_tree_extension {
        reply.changed_paths = vec![Vec::new()];
    }
    // git makes up a token for an index without one. Any other difference means that the file has been replaced.
    let is_whole_tree = reply.changed_paths.iter().any(Vec::is_empty);
    if cached_paths
        .token
        .map_or(!is_whole_tree, |own| own != token)
    {
        return None;
    }
    append_names(&mut output, &reply, &cached_paths);
    Some(output)
}

/// Whether the parent process is known to be a git command that compares no tree with the files.
fn is_caller_free_of_tree_diffs() -> bool {
    let path = format!("/proc/{}/cmdline", std::os::unix::process::parent_id());
    let command_line = fs::read(path).unwrap_or_default();
    let mut arguments = command_line.split(|&byte| byte == 0).skip(1);
    loop {
        match arguments.next() {
            Some(b"-c" | b"-C") => _ = arguments.next(),
            Some(b"--no-optional-locks" | b"--no-pager") => {}
            argument => return matches!(argument, Some(b"status" | b"ls-files")),
        }
    }
}

/// Returns the major and minor version of the calling git, which has put its own directory first in `PATH`.
fn read_git_version() -> Option<[u32; 2]> {
    let output = Command::new("git").arg("version").output().ok()?;
    let text = str::from_utf8(&output.stdout).ok()?;
    let mut numbers = text.strip_prefix("git version ")?.trim_end().split('.');
    Some([numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?])
}

fn locate_index() -> PathBuf {
    let git_directory = env::var_os("GIT_DIR").unwrap_or(".git".into());
    env::var_os("GIT_INDEX_FILE").map_or(Path::new(&git_directory).join("index"), PathBuf::from)
}

/// A socket's own timeouts would not bound the sum of the waits.
fn query_with_timeout(token: Vec<u8>) -> Option<Reply> {
    let (sender, receiver) = sync::mpsc::channel();
    let query = move || sender.send(query_daemon(&token));
    thread::Builder::new().spawn(query).ok()?;
    let result = (receiver.recv_timeout(REPLY_TIMEOUT).ok())
        .or_else(|| receiver.recv_timeout(find_mounted_tree_timeout()?).ok());
    Reply::decode(&result?.ok()?)
}

/// In a mounted tree, the hook waits about as long again as git would need without it. Otherwise an overloaded machine
/// would get seconds of work for each late reply.
fn find_mounted_tree_timeout() -> Option<Duration> {
    fs::symlink_metadata(SERVED_DIRECTORY_NAME).ok()?;
    let mut header = [0; 12];
    (fs::File::open(locate_index()).and_then(|mut file| file.read_exact(&mut header))).ok()?;
    let entry_count = u32::from_be_bytes(*header.strip_prefix(b"DIRC")?.last_chunk()?);
    Some(MOUNTED_ENTRY_TIMEOUT * entry_count)
}

fn query_daemon(token: &[u8]) -> io::Result<Vec<u8>> {
    let root = fs::metadata(".")?;
    let request = Request {
        token,
        root_identity: &encode_identity(root.dev(), root.ino()),
        root_path: &env::current_dir()?.into_os_string().into_vec(),
        mount_table: &read_mounts(Path::new("."))?,
    };
    let mut stream = UnixStream::connect(Path::new(".weir").join(SOCKET_NAME))?;
    stream.write_all(&request.encode())?;
    stream.shutdown(Shutdown::Write)?;
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).map(|_| reply)
}

/// Appends the names that invalidate each entry and each listing in `cached_paths` that `reply` covers.
fn append_names(output: &mut Vec<u8>, reply: &Reply, cached_paths: &CachedPaths<'_>) {
    let mut append_name = |parts: [&[u8]; 2]| {
        output.extend_from_slice(parts[0]);
        output.extend_from_slice(parts[1]);
        output.push(0);
    };
    let mut prefixes = BTreeSet::new();
    for path in &reply.changed_paths {
        prefixes.insert(&path[..0]);
        let separator_indexes = (0..path.len()).filter(|&index| path[index] == b'/');
        prefixes.extend(separator_indexes.map(|index| &path[..=index]));
    }
    for path in reply.changed_paths.iter().chain(&reply.unobserved_paths) {
        let prefix = [path, &b"/"[..usize::from(!path.is_empty())]].concat();
        if cached_paths.entry_paths.binary_search(&&path[..]).is_ok() {
            append_name([path, b""]);
        }
        for entry_path in iterate_with_prefix(&cached_paths.entry_paths, &prefix) {
            append_name([entry_path, b""]);
        }
        let directories = iterate_with_prefix(&cached_paths.directory_prefixes, &prefix);
        prefixes.extend(directories.map(Vec::as_slice));
    }
    for prefix in prefixes {
        append_name([prefix, CHILD_NAME]);
    }
}

fn iterate_with_prefix<'a, T: AsRef<[u8]>>(
    sorted_paths: &'a [T],
    prefix: &[u8],
) -> impl Iterator<Item = &'a T> {
    let start = sorted_paths.partition_point(|path| path.as_ref() < prefix);
    let paths = sorted_paths[start..].iter();
    paths.take_while(move |path| path.as_ref().starts_with(prefix))
}
