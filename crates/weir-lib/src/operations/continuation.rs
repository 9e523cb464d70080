//! Lets an operation that has yielded to an exchange of the store continue where it was (journal/design/reclone.md).
//!
//! Its working tree is not locked while it waits for a hub. A run from the start would commit or land whatever the tree
//! has by then, so each operation runs its remaining steps in [`run_resumably`] once it has chosen its commits.

use std::any::Any;

use parking_lot::Mutex;

use crate::{ApiResult, Context, Session};

type Steps<T> = Box<dyn FnMut(&Session, &Context) -> ApiResult<T> + Send>;

/// The remaining steps of one request, between two of its runs.
#[derive(Default)]
pub struct Continuation(Mutex<Option<Box<dyn Any + Send>>>);

impl Continuation {
    /// Drops the steps, before the caller's next request.
    pub fn clear(&self) {
        self.0.lock().take();
    }
}

/// Calls `steps`, which return the operation's output. If the request is run again, they replace the whole operation.
pub(crate) fn run_resumably<T: 'static>(
    session: &Session,
    context: &Context,
    steps: impl FnMut(&Session, &Context) -> ApiResult<T> + Send + 'static,
) -> ApiResult<T> {
    run_steps(Box::new(steps), session, context)
}

/// Runs the steps that an earlier run of the request has left, if there are any.
pub(super) fn resume_operation<T: 'static>(
    session: &Session,
    context: &Context,
) -> Option<ApiResult<T>> {
    let steps = context.get_caller().get_continuation()?.0.lock().take()?;
    let steps = steps
        .downcast()
        .expect("they return the operation's output");
    Some(run_steps(*steps, session, context))
}

fn run_steps<T: 'static>(
    mut steps: Steps<T>,
    session: &Session,
    context: &Context,
) -> ApiResult<T> {
    let result = steps(session, context);
    if let (Err(_), Some(continuation)) = (&result, context.get_caller().get_continuation()) {
        *continuation.0.lock() = Some(Box::new(steps));
    }
    result
}
