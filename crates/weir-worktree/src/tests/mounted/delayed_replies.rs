//! A checkout that runs while the kernel has yet to cache an answer from before it.

use std::fs;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use parking_lot::Mutex;

use super::run_mounted;
use crate::tests::fixture::{Fixture, make_files};

/// A correct checkout waits for the delayed reply, so the delay must end by itself.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(1);

struct ReplyDelay {
    thread_id: u32,
    start_sender: Sender<()>,
    end_receiver: Receiver<()>,
}

static REPLY_DELAYS: Mutex<Vec<ReplyDelay>> = Mutex::new(Vec::new());

/// The server calls this between computing and sending the answer to a lookup or a listing by `thread_id`.
pub(crate) fn delay_reply(thread_id: u32) {
    let delay = REPLY_DELAYS
        .lock()
        .extract_if(.., |delay| delay.thread_id == thread_id)
        .next();
    if let Some(delay) = delay {
        delay.start_sender.send(()).unwrap();
        let _ = delay.end_receiver.recv_timeout(MAX_REPLY_DELAY);
    }
}

#[test]
fn answer_that_a_checkout_overtakes_is_not_cached() {
    run_mounted(|| {
        // A listing, a lookup of a file, and a lookup of an absent one.
        for name in [None, Some("changed"), Some("added")] {
            let mut fixture =
                Fixture::with_files(false, &[("d/changed", "old"), ("d/deleted", "")]);
            let files = make_files(&[("d/changed", "new"), ("d/added", "new")]);
            let id = fixture.store_files(None, &files);
            let path = fixture.get_path("d");
            assert!(path.is_dir());
            let ((start_sender, start_receiver), (end_sender, end_receiver)) =
                (channel(), channel());
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    REPLY_DELAYS.lock().push(ReplyDelay {
                        thread_id: rustix::thread::gettid().as_raw_pid() as u32,
                        start_sender,
                        end_receiver,
                    });
                    match name {
                        Some(name) => drop(path.join(name).metadata()),
                        None => drop(path.read_dir().unwrap().next()),
                    }
                });
                start_receiver
                    .recv_timeout(Duration::from_secs(60))
                    .unwrap();
                fixture.checkout(id).unwrap();
                drop(end_sender);
            });
            let actual = ["changed", "added", "deleted"]
                .map(|name| fs::read_to_string(path.join(name)).ok());
            assert_eq!(
                actual,
                [Some("new".into()), Some("new".into()), None],
                "{name:?}"
            );
        }
    });
}
