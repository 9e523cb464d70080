//! Lets a walk stop at each indexed mainline commit, and still give its marks to that commit's ancestors.

use weir_format::Id;
use weir_store::{Mainline, MainlinePosition, Store};

use crate::Result;

/// The mainline commits at which one walk has stopped. The walk must visit manifests in exact order of generation.
pub(super) struct MainlineMarks<'a, Marks> {
    /// `None` if the walk cannot use the index.
    store: Option<&'a Store>,
    /// The first indexed commit that the walk visited. One on another mainline is walked like any manifest.
    mainline: Option<Mainline>,
    /// The ordinal of each commit, newest first, with its marks. Those include the marks of the newer ones.
    commits: Vec<(u64, Marks)>,
}

impl<'a, Marks> MainlineMarks<'a, Marks> {
    pub(super) fn new(store: Option<&'a Store>) -> Self {
        Self {
            store,
            mainline: None,
            commits: Vec::new(),
        }
    }

    /// Returns the position of `id`, which the walk is visiting, if a commit at which it stops contains it.
    pub(super) fn find_position(&mut self, id: Id) -> Result<Option<MainlinePosition>> {
        let Some(store) = self.store else {
            return Ok(None);
        };
        if let Some(mainline) = &self.mainline {
            return Ok(store.find_mainline_position(mainline, id)?);
        }
        self.mainline = store.find_mainline(id)?;
        Ok(self.mainline.as_ref().map(Mainline::get_tip_position))
    }

    /// Returns the marks that a manifest at `position` inherits.
    pub(super) fn get_marks(&self, position: Option<MainlinePosition>) -> Option<&Marks> {
        let min_ordinal = position?.ordinal;
        let count = (self.commits).partition_point(|&(ordinal, _)| ordinal >= min_ordinal);
        self.commits[..count].last().map(|(_, marks)| marks)
    }

    /// Records that the walk stops at `position` with `marks`, which include those of [`Self::get_marks`].
    pub(super) fn add_commit(&mut self, position: MainlinePosition, marks: Marks) {
        self.commits.push((position.ordinal, marks));
    }

    /// Returns the newest commit at which the walk has stopped, with its store and its marks.
    pub(super) fn get_newest_commit(&self) -> Option<(&'a Store, &Mainline, &Marks)> {
        let (_, marks) = self.commits.first()?;
        Some((self.store?, self.mainline.as_ref()?, marks))
    }
}
