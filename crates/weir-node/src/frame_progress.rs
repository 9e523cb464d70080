//! The progress inside the frames of a leaf's connections, on a link so slow that one frame outlasts a timeout.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use weir_os::tcp::count_unacknowledged_bytes;
use weir_sync::FRAME_HEADER_BYTES;

/// Shorter frames are not tracked.
const MIN_TRACKED_BYTES: u64 = 16 << 10;
/// A frame counts only after this time in transit, so that the traffic of a fast link extends no timeout.
const MIN_TRANSIT_TIME: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// More than a socket's send buffer holds.
const MAX_BUFFERED_BYTES: u64 = 32 << 20;

/// Observes the hub connections of one leaf.
#[derive(Default)]
pub(crate) struct FrameProgress {
    connections: Mutex<Vec<Weak<Mutex<ConnectionProgress>>>>,
}

impl FrameProgress {
    /// Wraps `stream`, which owns the TCP socket `socket` and has carried no frame yet.
    pub(crate) fn observe_stream<S>(&self, stream: S, socket: RawFd) -> ObservedStream<S> {
        let progress = Arc::new(Mutex::new(ConnectionProgress {
            socket: Some(socket),
            ..Default::default()
        }));
        let mut connections = self.connections.lock();
        connections.retain(|entry| entry.strong_count() > 0);
        connections.push(Arc::downgrade(&progress));
        ObservedStream { stream, progress }
    }

    /// Returns when a slow frame that began before `start_limit` last advanced, in either direction.
    pub(crate) fn find_progress_time(&self, start_limit: Instant) -> Option<Instant> {
        let connections = self.connections.lock();
        let transfers = (connections.iter().filter_map(Weak::upgrade))
            .flat_map(|connection| connection.lock().get_slow_frames());
        (transfers.flatten())
            .filter(|transfer| transfer.start_time < start_limit)
            .map(|transfer| transfer.progress_time)
            .max()
    }
}

#[derive(Clone, Copy)]
struct FrameTransfer {
    /// The offset of the frame's end in its stream.
    end_offset: u64,
    start_time: Instant,
    progress_time: Instant,
}

/// Finds the frame boundaries in one direction of a stream.
#[derive(Default)]
struct FrameScanner {
    offset: u64,
    frame_end_offset: u64,
    header: [u8; FRAME_HEADER_BYTES],
    header_length: usize,
}

impl FrameScanner {
    /// Consumes `bytes`, and calls `handle_frame` for each frame to track whose header ends in them.
    fn scan_bytes(&mut self, mut bytes: &[u8], mut handle_frame: impl FnMut(FrameTransfer)) {
        while let Some(&first_byte) = bytes.first() {
            let body_bytes = self.frame_end_offset.saturating_sub(self.offset);
            let length = body_bytes.clamp(1, bytes.len() as u64);
            self.offset += length;
            bytes = &bytes[length as usize..];
            if body_bytes > 0 {
                continue;
            }
            self.header[self.header_length] = first_byte;
            self.header_length = (self.header_length + 1) % FRAME_HEADER_BYTES;
            if self.header_length == 0 {
                let body_length = u64::from(u32::from_le_bytes(self.header));
                self.frame_end_offset = self.offset + body_length;
                if body_length >= MIN_TRACKED_BYTES {
                    let now = Instant::now();
                    handle_frame(FrameTransfer {
                        end_offset: self.frame_end_offset,
                        start_time: now,
                        progress_time: now,
                    });
                }
            }
        }
    }
}

#[derive(Default)]
struct ConnectionProgress {
    /// `None` once it is closed.
    socket: Option<RawFd>,
    input: FrameScanner,
    output: FrameScanner,
    received_frame: Option<FrameTransfer>,
    /// The frames that may not have left the socket's buffer, oldest first.
    sent_frames: VecDeque<FrameTransfer>,
    /// The output that TCP had acknowledged at the last sample.
    acknowledged_offset: u64,
    /// Starts the sampling.
    frame_signal: Arc<Notify>,
}

impl ConnectionProgress {
    fn record_input(&mut self, bytes: &[u8]) {
        if let Some(frame) = &mut self.received_frame
            && self.input.offset < frame.end_offset
            && !bytes.is_empty()
        {
            frame.progress_time = Instant::now();
        }
        (self.input).scan_bytes(bytes, |frame| {
            self.received_frame = Some(frame);
            self.frame_signal.notify_one();
        });
    }

    fn record_output(&mut self, bytes: &[u8]) {
        (self.output).scan_bytes(bytes, |frame| {
            self.sent_frames.push_back(frame);
            self.frame_signal.notify_one();
        });
        self.remove_sent_frames(self.output.offset.saturating_sub(MAX_BUFFERED_BYTES));
    }

    fn remove_sent_frames(&mut self, offset: u64) {
        let count = (self.sent_frames).partition_point(|frame| frame.end_offset <= offset);
        self.sent_frames.drain(..count);
    }

    /// A write returns once the kernel has the bytes, and its buffer can hold a whole frame, so the output advances only
    /// with TCP's acknowledgements.
    fn sample_output(&mut self) {
        if let Some(socket) = self.socket.filter(|_| !self.sent_frames.is_empty())
            && let Ok(byte_count) = count_unacknowledged_bytes(socket)
            && let offset = self.output.offset.saturating_sub(byte_count)
            && offset > self.acknowledged_offset
        {
            self.acknowledged_offset = offset;
            self.remove_sent_frames(offset);
            if let Some(frame) = self.sent_frames.front_mut() {
                frame.progress_time = Instant::now();
            }
        }
    }

    /// Returns the current frame of each direction, if it has advanced after [`MIN_TRANSIT_TIME`].
    fn get_slow_frames(&self) -> [Option<FrameTransfer>; 2] {
        let is_slow =
            |frame: &FrameTransfer| frame.progress_time >= frame.start_time + MIN_TRANSIT_TIME;
        [self.received_frame, self.sent_frames.front().copied()].map(|frame| frame.filter(is_slow))
    }

    fn has_frame_in_transit(&self) -> bool {
        !self.sent_frames.is_empty()
            || (self.received_frame).is_some_and(|frame| self.input.offset < frame.end_offset)
    }
}

/// A stream of frames that reports to a [`FrameProgress`].
pub(crate) struct ObservedStream<S> {
    stream: S,
    progress: Arc<Mutex<ConnectionProgress>>,
}

impl<S> ObservedStream<S> {
    /// Returns a task that samples the frames in transit, and calls `report_progress` whenever a slow one has advanced.
    pub(crate) fn sample_frames<F: Fn()>(
        &self,
        report_progress: F,
    ) -> impl Future<Output = Infallible> + use<S, F> {
        let progress = self.progress.clone();
        let frame_signal = progress.lock().frame_signal.clone();
        async move {
            let mut report_time = Instant::now();
            loop {
                if !progress.lock().has_frame_in_transit() {
                    frame_signal.notified().await;
                }
                tokio::time::sleep(SAMPLE_INTERVAL).await;
                progress.lock().sample_output();
                let frames = progress.lock().get_slow_frames();
                if (frames.iter().flatten()).any(|frame| frame.progress_time > report_time) {
                    report_time = Instant::now();
                    report_progress();
                }
            }
        }
    }
}

impl<S> Drop for ObservedStream<S> {
    fn drop(&mut self) {
        self.progress.lock().socket = None;
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ObservedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start_index = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        (self.progress.lock()).record_input(&buffer.filled()[start_index..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ObservedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        let (mut progress, mut remaining_bytes) = (self.progress.lock(), byte_count);
        for slice in slices {
            let length = slice.len().min(remaining_bytes);
            progress.record_output(&slice[..length]);
            remaining_bytes -= length;
        }
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_frame(body_length: u32) -> Vec<u8> {
        [&body_length.to_le_bytes(), &*vec![7; body_length as usize]].concat()
    }

    #[test]
    fn scanner_finds_the_long_frames_for_every_read_size() {
        let bytes = [0, 20_000, 5, 30_000, 1].map(encode_frame).concat();
        for read_size in [1, 3, 4, 7, 16_384, bytes.len()] {
            let (mut scanner, mut end_offsets) = (FrameScanner::default(), Vec::new());
            for part in bytes.chunks(read_size) {
                scanner.scan_bytes(part, |frame| end_offsets.push(frame.end_offset));
            }
            assert_eq!(end_offsets, [20_008, 50_021], "read_size={read_size}");
        }
    }

    #[test]
    fn only_the_bytes_of_a_slow_frame_that_began_before_the_limit_are_progress() {
        let observer = FrameProgress::default();
        let stream = observer.observe_stream((), -1);
        let receive_bytes = |bytes: &[u8]| stream.progress.lock().record_input(bytes);
        let (frame, early_limit) = (encode_frame(20_000), Instant::now());
        let limit = early_limit + Duration::from_secs(3600);
        receive_bytes(&frame[..100]);
        assert_eq!(observer.find_progress_time(limit), None);
        std::thread::sleep(MIN_TRANSIT_TIME);
        receive_bytes(&frame[100..]);
        let progress_time = observer.find_progress_time(limit).unwrap();
        assert_eq!(observer.find_progress_time(early_limit), None);
        receive_bytes(&encode_frame(10));
        assert_eq!(observer.find_progress_time(limit), Some(progress_time));
    }
}
