//! The leaves of a run on one machine, which stop and start together as those of a failing machine do.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Result, anyhow};

use crate::machine::{LeafMachine, LeafOptions, Phase, Session};
use crate::record::Recorder;

/// One start of the leaves and their agents.
pub(super) struct LocalLeaves {
    pub machine: Arc<LeafMachine>,
    pub session: Arc<Session>,
    thread: Option<JoinHandle<Result<()>>>,
    options: LeafOptions,
    client_config: PathBuf,
    seed: u64,
}

impl LocalLeaves {
    /// Clones the leaves that do not exist, and runs them all in another thread.
    pub(super) fn start(options: LeafOptions, client_config: PathBuf, seed: u64) -> Result<Self> {
        let session = Arc::new(Session::new(
            Recorder::create(&options.directory.join("records"))?,
            seed,
        ));
        let machine = Arc::new(LeafMachine::open(
            &session,
            &client_config,
            options.clone(),
            &options.directory,
        )?);
        let (thread_machine, thread_session) = (machine.clone(), session.clone());
        let thread = Some(thread::spawn(move || thread_machine.run(&thread_session)));
        Ok(Self {
            machine,
            session,
            thread,
            options,
            client_config,
            seed,
        })
    }

    /// Ends the agents and observers, and then kills the daemons.
    pub(super) fn stop(&mut self) -> Result<()> {
        self.session.set_phase(Phase::Finished);
        let outcome = self.thread.take().map_or(Ok(Ok(())), JoinHandle::join);
        for leaf in &self.machine.leaves {
            leaf.stop_processes()?;
        }
        outcome.map_err(|_| anyhow!("a client panicked"))?
    }

    /// Starts the stopped leaves. The seed changes, so that no commit message is repeated.
    pub(super) fn restart(&mut self) -> Result<()> {
        *self = Self::start(
            self.options.clone(),
            self.client_config.clone(),
            self.seed.wrapping_add(1 << 32),
        )?;
        Ok(())
    }
}
