//! Starts after a power loss has dropped unsynced writes of the log, of the position file, or of both.

use weir_store::StoreOptions;
use weir_store::disk::MemoryDisk;

use super::*;

const SECTOR_BYTES: usize = 512;
const NOTE_KEY: &str = "note";

/// A store and its position file.
struct Node {
    _directory: tempfile::TempDir,
    disk: MemoryDisk,
    file: Arc<PositionFile>,
    writer: StoreWriter,
    /// The position that the start has compared with the log.
    recorded_position: LogPosition,
}

impl Node {
    fn start(disk: MemoryDisk, content: &[u8]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("hub.position");
        fs::write(&path, content).unwrap();
        let open_store = || {
            Ok(StoreWriter::open(
                Arc::new(disk.clone()),
                StoreOptions::for_simulation(),
            )?)
        };
        let (file, writer, report, content) =
            PositionFile::open_with_store(&path, true, open_store).unwrap();
        assert_eq!(report.lost_entry_count, 0);
        let (recorded_position, _) = Hub::decode_position_header(&content.unwrap()).unwrap();
        Self {
            _directory: directory,
            disk,
            file,
            writer,
            recorded_position,
        }
    }

    /// Starts a new hub whose position file has slots.
    fn create() -> Self {
        let content = Hub::add_position_header(None);
        let mut node = Self::start(MemoryDisk::new(1), &content);
        node.flush_note(0, 10);
        node.file.replace_content(&content, true).unwrap();
        node
    }

    fn flush_note(&mut self, number: u8, size: usize) {
        self.writer
            .set_metadata(NOTE_KEY, vec![number; size].into())
            .unwrap();
        self.writer.flush().unwrap();
    }

    fn read_note(&self) -> u8 {
        self.writer.store().get_metadata(NOTE_KEY).unwrap()[0]
    }

    fn read_file(&self) -> Vec<u8> {
        fs::read(&self.file.path).unwrap()
    }

    /// Returns the store's disk as a power loss would leave it.
    fn copy_disk(&self, seed: u64) -> MemoryDisk {
        let disk = self.disk.snapshot(seed);
        disk.lose_power();
        disk
    }

    fn is_rollback_detected(&self) -> bool {
        self.recorded_position > self.writer.store().get_durable_position()
    }
}

/// Returns `content` with the header of `earlier`.
fn revert_header(content: &[u8], earlier: &[u8]) -> Vec<u8> {
    [&earlier[..SECTOR_BYTES], &content[SECTOR_BYTES..]].concat()
}

#[test]
fn power_loss_during_a_flush_is_no_rollback_and_hides_none() {
    let mut node = Node::create();
    node.flush_note(1, 900);
    // The last synced header is two frames behind the running flush.
    let (old_disk, synced_header) = (node.copy_disk(1), node.read_file());
    node.flush_note(2, 900);
    let (shown_disk, before) = (
        node.copy_disk(2),
        revert_header(&node.read_file(), &synced_header),
    );
    node.flush_note(3, 900);
    let after = revert_header(&node.read_file(), &synced_header);
    let sectors = (0..before.len() / SECTOR_BYTES)
        .map(|index| index * SECTOR_BYTES..(index + 1) * SECTOR_BYTES);
    let written =
        Vec::from_iter(sectors.filter(|range| before[range.clone()] != after[range.clone()]));
    assert_eq!(written.len(), 2);
    for subset in 0..4 {
        let mut content = before.clone();
        for (index, range) in written.iter().enumerate() {
            if subset & (1 << index) != 0 {
                content[range.clone()].copy_from_slice(&after[range.clone()]);
            }
        }
        for (disk, expected_note) in [
            (node.copy_disk(subset), 3),
            (shown_disk.snapshot(subset), if subset == 3 { 3 } else { 2 }),
        ] {
            let restarted = Node::start(disk, &content);
            assert!(!restarted.is_rollback_detected());
            assert_eq!(restarted.read_note(), expected_note);
        }
        // The hub has shown the note 2.
        let rolled_back = Node::start(old_disk.snapshot(subset), &content);
        assert!(rolled_back.is_rollback_detected() || rolled_back.read_note() == 2);
    }
}

#[test]
fn frame_that_cannot_be_restored_counts_as_a_rollback_until_the_file_is_replaced() {
    let mut node = Node::create();
    let (disk, earlier) = (node.copy_disk(1), node.read_file());
    node.flush_note(1, 30_000);
    disk.set_capacity(Some(disk.get_used_bytes() + 1000));
    let restarted = Node::start(disk.clone(), &revert_header(&node.read_file(), &earlier));
    assert!(restarted.is_rollback_detected());
    let content = restarted.read_file();
    drop(restarted);
    disk.set_capacity(None);
    assert!(Node::start(disk, &content).is_rollback_detected());
}

#[test]
fn header_is_synced_after_a_frame_that_has_no_slot() {
    let mut node = Node::create();
    node.flush_note(1, 900);
    // This device accepts a write, and fails an fsync.
    let open_device = || File::options().write(true).open("/dev/null").ok();
    node.file.headers.lock().current_file = open_device();
    let position = node.writer.store().get_durable_position();
    node.file.write_headers(position).unwrap();
    node.file.write_headers(position + 1).unwrap_err();

    for size in [900, 100_000] {
        let mut node = Node::create();
        node.file.headers.lock().current_file = open_device();
        node.writer
            .set_metadata(NOTE_KEY, vec![1; size].into())
            .unwrap();
        let error = node.writer.flush().unwrap_err();
        assert!(error.to_string().contains("hub.position"), "{error}");
        assert_eq!(node.read_note(), 0);
    }
}
