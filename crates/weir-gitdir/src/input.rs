//! The only way in which this crate reads a file, since a sandbox can write all of them (I17,
//! journal/design/sandbox-boundary.md). It opens no FIFO, maps nothing, and charges each byte to a [`ReadBudget`].

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::marker::PhantomData;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use weir_format::limits::MAX_SANDBOX_GIT_MEMORY_BYTES;
use weir_os::threads::run_concurrently;

/// The memory that a byte of text or of an object is charged for, which includes its parsed form.
pub(crate) const PARSED_BYTE_COST: u64 = 4;
/// Also without a budget, a larger length is taken for damage.
const MAX_ALLOCATION_BYTES: u64 = 1 << 32;

thread_local! {
    /// The budget of the thread's [`ReadScope`], and what the thread has charged to it.
    static SCOPE: RefCell<Option<(ReadBudget, u64)>> = const { RefCell::new(None) };
}

/// The memory that the running commands of one tree may use for what they read from its `.git`.
#[derive(Clone, Default)]
pub struct ReadBudget {
    used_bytes: Arc<AtomicU64>,
}

/// While it exists, its thread's reads are charged to a [`ReadBudget`]. Dropping it refunds them.
#[must_use]
pub struct ReadScope {
    outer_scope: Option<(ReadBudget, u64)>,
    _not_send: PhantomData<*const ()>,
}

impl ReadBudget {
    /// Starts to charge the reads of this thread.
    pub fn enter_scope(&self) -> ReadScope {
        ReadScope {
            outer_scope: SCOPE.replace(Some((self.clone(), 0))),
            _not_send: PhantomData,
        }
    }

    /// Returns the budget that this thread is charged to, for a thread that continues its work.
    pub fn get_current() -> Option<Self> {
        SCOPE.with_borrow(|scope| scope.as_ref().map(|(budget, _)| budget.clone()))
    }
}

impl Drop for ReadScope {
    fn drop(&mut self) {
        if let Some((budget, byte_count)) = SCOPE.replace(self.outer_scope.take()) {
            budget.used_bytes.fetch_sub(byte_count, Relaxed);
        }
    }
}

/// Charges `byte_count` bytes of memory. It precedes each allocation whose size a file determines.
pub fn charge_memory(byte_count: u64) -> io::Result<()> {
    let create_error = |limit: u64| {
        let message = format!("reading git's files needs over {} MiB", limit >> 20);
        io::Error::new(ErrorKind::FileTooLarge, message)
    };
    SCOPE.with_borrow_mut(|scope| match scope {
        Some((budget, charged_bytes)) => {
            let add_bytes = |used_bytes: u64| {
                Some(used_bytes.saturating_add(byte_count))
                    .filter(|&sum| sum <= MAX_SANDBOX_GIT_MEMORY_BYTES)
            };
            (budget.used_bytes.try_update(Relaxed, Relaxed, add_bytes))
                .map(|_| *charged_bytes += byte_count)
                .map_err(|_| create_error(MAX_SANDBOX_GIT_MEMORY_BYTES))
        }
        None if byte_count > MAX_ALLOCATION_BYTES => Err(create_error(MAX_ALLOCATION_BYTES)),
        None => Ok(()),
    })
}

/// Returns how many more bytes this thread may charge, or `None` if it has no budget.
pub fn get_remaining_budget() -> Option<u64> {
    let used_bytes = ReadBudget::get_current()?.used_bytes.load(Relaxed);
    Some(MAX_SANDBOX_GIT_MEMORY_BYTES.saturating_sub(used_bytes))
}

/// Calls `work`, and refunds its charges. The caller charges for what it keeps of the result.
pub(crate) fn refund_after<T>(work: impl FnOnce() -> T) -> T {
    let _scope = ReadBudget::get_current().map(|budget| budget.enter_scope());
    work()
}

/// Returns `length` zeros, after charging them.
pub(crate) fn allocate_bytes(length: u64) -> io::Result<Vec<u8>> {
    charge_memory(length).map(|()| vec![0; length as usize])
}

/// Opens a regular file or a directory for reading. A plain `open` would block on a FIFO.
pub(crate) fn open_regular_file(path: &Path) -> io::Result<File> {
    let flags = libc::O_NONBLOCK | libc::O_NOCTTY;
    let file = File::options().read(true).custom_flags(flags).open(path)?;
    match file.metadata()?.file_type() {
        kind if kind.is_file() || kind.is_dir() => Ok(file),
        _ => {
            let message = format!("{} is not a regular file", path.display());
            Err(io::Error::new(ErrorKind::InvalidInput, message))
        }
    }
}

/// Returns the content of the file at `path`, up to the length that it had when it was opened.
pub(crate) fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    let file = open_regular_file(path)?;
    read_content(&file, file.metadata()?.len()).map_err(|error| add_path(&error, path))
}

/// Returns up to `length` bytes of `file`.
pub(crate) fn read_content(file: &File, length: u64) -> io::Result<Vec<u8>> {
    charge_memory(length.saturating_mul(PARSED_BYTE_COST))?;
    let mut content = Vec::with_capacity(length as usize);
    file.take(length).read_to_end(&mut content)?;
    Ok(content)
}

/// Returns the `LENGTH` bytes at `offset` in `file`.
pub(crate) fn read_array<const LENGTH: usize>(
    file: &File,
    offset: u64,
) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

/// Returns `error` with `path` before its message.
pub(crate) fn add_path(error: &io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// As [`run_concurrently`], for a `background` that may be absent and is charged to this thread's [`ReadBudget`].
pub(crate) fn run_beside<Foreground, Background: Send>(
    foreground: impl FnOnce() -> crate::Result<Foreground>,
    background: Option<impl FnOnce() -> crate::Result<Background> + Send>,
) -> crate::Result<(Foreground, Option<Background>)> {
    if background.is_none() {
        return Ok((foreground()?, None));
    }
    let (background, budget) = (
        parking_lot::Mutex::new(background),
        ReadBudget::get_current(),
    );
    let (foreground, background) = run_concurrently(foreground, || {
        let _scope = budget.as_ref().map(ReadBudget::enter_scope);
        background.lock().take().map(|work| work()).transpose()
    });
    Ok((foreground?, background?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_share_a_budget_until_their_scopes_end() {
        let budget = ReadBudget::default();
        let charge_on_other_thread = || {
            let budget = ReadBudget::get_current().unwrap_or(budget.clone());
            let thread = std::thread::spawn(move || {
                let _scope = budget.enter_scope();
                charge_memory(2).map_err(|error| error.kind())
            });
            thread.join().unwrap()
        };
        let scope = budget.enter_scope();
        charge_memory(MAX_SANDBOX_GIT_MEMORY_BYTES - 1).unwrap();
        assert_eq!(charge_on_other_thread(), Err(ErrorKind::FileTooLarge));
        drop(scope);
        assert_eq!(charge_on_other_thread(), Ok(()));
        assert_eq!(budget.used_bytes.load(Relaxed), 0);
    }
}
