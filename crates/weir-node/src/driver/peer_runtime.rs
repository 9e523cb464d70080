//! The threads of a hub's connections to its peers. On those of the clients, a heartbeat or a Raft message would wait
//! for every runnable connection's decryption and verification (journal/design/hub-admission.md).

use std::io;
use std::os::fd::AsFd;
use std::sync::LazyLock;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

const MAX_THREAD_COUNT: usize = 4;

static PEER_RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(weir_os::threads::get_core_count().clamp(2, MAX_THREAD_COUNT))
        .thread_name("weir-peers")
        .enable_all()
        .build()
});

/// Returns the runtime of the process's connections to peers. The first call starts it.
pub(crate) fn get_peer_runtime() -> io::Result<&'static Handle> {
    let runtime = PEER_RUNTIME.as_ref().map(Runtime::handle);
    runtime.map_err(|error| io::Error::new(error.kind(), error.to_string()))
}

/// Makes the current runtime poll `socket`, instead of the one that accepted it.
pub(crate) fn register_socket(socket: &mut TcpStream) -> io::Result<()> {
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}
