//! A thread for one future. A hub's state machine then keeps its core's cache, and never delays the connection
//! tasks that it wakes (journal/design/small-push-throughput.md).

use tokio::sync::oneshot;

use crate::error::{IoContext, NodeError};

/// Runs `future` on a new thread, which has timers and no sockets. The result yields its output, or `None` after a
/// panic. Dropping the result cancels `future`.
pub(super) fn spawn_on_thread<F: Future<Output: Send> + Send + 'static>(
    name: &str,
    future: F,
) -> Result<impl Future<Output = Option<F::Output>> + use<F>, NodeError> {
    let (mut sender, receiver) = oneshot::channel();
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build();
        let output = runtime
            .expect("a runtime without sockets needs no system resource")
            .block_on(async {
                tokio::select! {
                    biased;
                    () = sender.closed() => None,
                    output = future => Some(output),
                }
            });
        // The receiver is gone if the future was cancelled.
        let _ = sender.send(output);
    };
    std::thread::Builder::new()
        .name(name.into())
        .spawn(run)
        .with_operation(|| format!("start the thread {name}"))?;
    Ok(async { receiver.await.ok().flatten() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_result_reports_output_and_panic_and_dropping_it_cancels_the_future() {
        assert_eq!(
            spawn_on_thread("output", async { 7 }).unwrap().await,
            Some(7)
        );
        assert_eq!(
            spawn_on_thread("panic", async { panic!("expected") })
                .unwrap()
                .await,
            None::<()>
        );
        let (sender, receiver) = oneshot::channel::<()>();
        drop(spawn_on_thread("pending", async move {
            let _sender = sender;
            std::future::pending::<()>().await
        }));
        assert!(receiver.await.is_err());
    }
}
