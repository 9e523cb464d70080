//! Selects checks by name, runs them, and compares each result with the expected one.

use stateright::{Checker, Model, UniformChooser};
use std::fmt::Debug;
use std::hash::Hash;
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Outcome {
    Holds,
    Fails,
    /// The search met its timeout, and had found no violation.
    Unfinished,
}

/// The result of a run.
#[derive(Debug, Default)]
pub struct Summary {
    /// How many checks ran.
    pub check_count: usize,
    /// The checks whose outcome was not the expected one.
    pub unexpected_names: Vec<String>,
}

pub(crate) struct Runner {
    prefixes: Vec<String>,
    pub(crate) thread_count: usize,
    /// The limit of each exhaustive search.
    pub(crate) timeout: Option<Duration>,
    pub(crate) summary: Summary,
}

impl Runner {
    pub(crate) fn new(
        prefixes: Vec<String>,
        thread_count: usize,
        timeout: Option<Duration>,
    ) -> Self {
        Runner {
            prefixes,
            thread_count,
            timeout,
            summary: Summary::default(),
        }
    }

    pub(crate) fn is_selected(&self, name: &str) -> bool {
        self.prefixes.iter().any(|prefix| name.starts_with(prefix))
    }

    pub(crate) fn record_result(
        &mut self,
        name: &str,
        expected: Outcome,
        actual: Outcome,
        detail: &str,
    ) {
        self.summary.check_count += 1;
        let marker = if expected == actual {
            ""
        } else {
            self.summary.unexpected_names.push(name.to_owned());
            " UNEXPECTED"
        };
        println!("{name}: {actual:?}{marker} ({detail})");
    }

    /// Searches every state. A quick check that must fail is searched breadth first, which gives a shortest trace
    /// but needs far more memory.
    pub(crate) fn check_model<M>(&mut self, name: &str, expected: Outcome, model: M)
    where
        M: Model<State: Clone + Hash + PartialEq + Send + Sync> + Send + Sync + 'static,
        M::Action: Clone + Debug + PartialEq + Send + Sync,
    {
        if !self.is_selected(name) {
            return;
        }
        let (start, mut builder) = (Instant::now(), model.checker());
        if let Some(timeout) = self.timeout {
            builder = builder.timeout(timeout);
        }
        if expected == Outcome::Fails && name.starts_with("quick/") {
            self.report_search(name, expected, start, builder.spawn_bfs());
        } else {
            let checker = builder.threads(self.thread_count).spawn_dfs();
            self.report_search(name, expected, start, checker);
        }
    }

    /// Takes random walks with about `step_count` steps in total.
    pub(crate) fn sample_model<M>(
        &mut self,
        name: &str,
        expected: Outcome,
        step_count: usize,
        model: M,
    ) where
        M: Model<State: Clone + Hash + PartialEq + Send + Sync> + Send + Sync + 'static,
        M::Action: Clone + Debug + PartialEq + Send + Sync,
    {
        if self.is_selected(name) {
            let builder = model
                .checker()
                .threads(self.thread_count)
                .target_state_count(step_count);
            self.report_search(
                name,
                expected,
                Instant::now(),
                builder.spawn_simulation(1, UniformChooser),
            );
        }
    }

    fn report_search<M>(
        &mut self,
        name: &str,
        expected: Outcome,
        start: Instant,
        checker: impl Checker<M>,
    ) where
        M: Model<State: Clone + PartialEq, Action: Clone + Debug + PartialEq>,
    {
        let checker = checker.join();
        let discovery = checker.discoveries().into_values().next();
        let actual = if discovery.is_some() {
            Outcome::Fails
        } else if self
            .timeout
            .is_some_and(|timeout| start.elapsed() >= timeout)
        {
            Outcome::Unfinished
        } else {
            Outcome::Holds
        };
        let detail = format!(
            "{} states, {:.0?}",
            checker.unique_state_count(),
            start.elapsed()
        );
        self.record_result(name, expected, actual, &detail);
        for action in discovery.map_or(Vec::new(), |path| path.into_actions()) {
            println!("    {action:?}");
        }
    }
}
