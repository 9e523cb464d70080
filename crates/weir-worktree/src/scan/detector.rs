//! The ways to find the paths of a whole tree that may have changed.

use std::any::Any;
use std::time::Duration;

use parking_lot::Mutex;

use super::watcher::Watcher;
use super::{ChangeLog, ScanResult, Scanner, Scope};
use crate::Result;
use crate::system::System;

/// Finds the candidates of the whole tree. Every implementation gives the answer of [`FullScan`].
pub(crate) trait ChangeDetector: Any + Send + Sync {
    fn scan(&mut self, scanner: Scanner<'_>) -> Result<ScanResult>;

    /// Finds the candidates in a part of the tree.
    fn scan_scope(&mut self, scanner: Scanner<'_>, scope: &Scope) -> Result<ScanResult> {
        scanner.scan(scope)
    }

    /// Makes the next scan examine everything at and below `path`.
    fn mark_dirty(&mut self, path: &[u8]);

    /// Takes note of the changes so far. A command that writes many files calls this in between.
    fn drain_events(&mut self);

    /// Returns the log of changes, unless the detector misses some. It is as old as the last scan.
    fn get_change_log(&self) -> Option<&Mutex<ChangeLog>> {
        None
    }

    /// Brings [`Self::get_change_log`] up to date.
    fn update_change_log(&mut self, _scanner: Scanner<'_>) -> Result<()> {
        Ok(())
    }

    /// Returns whether [`Self::refresh`] has anything to do.
    fn get_backlog(&self) -> Backlog;

    /// Makes the next scan cheaper, and returns some of its candidates.
    /// Files that changed less than `min_age` ago may be left for a later refresh. Unless that is zero, so may all
    /// work while a search is running.
    fn refresh(&mut self, scanner: Scanner<'_>, min_age: Duration) -> Result<ScanResult>;
}

/// The work that a [`ChangeDetector`] can do between commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backlog {
    /// It keeps no state, so it will never have any.
    Unsupported,
    Empty,
    Pending,
}

/// Examines every file for each command.
pub(crate) struct FullScan;

impl ChangeDetector for FullScan {
    fn scan(&mut self, scanner: Scanner<'_>) -> Result<ScanResult> {
        scanner.scan(&Scope::all())
    }

    fn mark_dirty(&mut self, _path: &[u8]) {}

    fn drain_events(&mut self) {}

    fn get_backlog(&self) -> Backlog {
        Backlog::Unsupported
    }

    fn refresh(&mut self, _scanner: Scanner<'_>, _min_age: Duration) -> Result<ScanResult> {
        Ok(ScanResult::default())
    }
}

pub(crate) fn create_change_detector(
    should_watch: bool,
    system: &'static dyn System,
) -> Box<dyn ChangeDetector> {
    if should_watch {
        Box::new(Watcher::new(system))
    } else {
        Box::new(FullScan)
    }
}
