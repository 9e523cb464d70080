//! A thread that runs jobs in an environment of its own, such as a mount namespace or a descriptor table.

use std::io;
use std::sync::mpsc::{self, Sender};

type Job = Box<dyn FnOnce() + Send>;

/// The thread ends when this is dropped.
pub(super) struct Worker(Sender<Job>);

impl Worker {
    /// Returns once the new thread has run `prepare`.
    pub(super) fn start(
        prepare: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<Job>();
        std::thread::Builder::new().spawn(move || receiver.into_iter().for_each(|job| job()))?;
        let worker = Self(sender);
        worker.run(prepare).map(|()| worker)
    }

    pub(super) fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = mpsc::channel();
        // If the thread has panicked, `recv` fails.
        let _ = self.0.send(Box::new(move || drop(sender.send(work()))));
        receiver.recv().expect("the worker has not panicked")
    }
}
