//! Writing and reading file content.

use rand::RngCore;
use weir_format::limits::MAX_BLOB_BYTES;
use weir_format::{Kind, Reference};
use weir_history::{HistoryError, hash_file};

use crate::support::{Fixture, make_random};

fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    make_random(length as u64).fill_bytes(&mut bytes);
    bytes
}

fn write_and_read_back(fixture: &Fixture, bytes: &[u8], previous: Option<Reference>) -> Reference {
    let content = fixture
        .history
        .write_file(bytes, previous, &*fixture.repository)
        .unwrap();
    let mut output = Vec::new();
    assert_eq!(
        fixture.history.copy_content(content, &mut output).unwrap(),
        bytes.len() as u64
    );
    assert!(output == bytes);
    assert_eq!(hash_file(bytes).unwrap(), content);
    assert_eq!(
        fixture
            .history
            .write_content(output.into(), None, &*fixture.repository)
            .unwrap(),
        content
    );
    content
}

#[test]
fn only_a_file_over_the_blob_limit_is_a_chunk_list() {
    let fixture = Fixture::new();
    for (length, kind) in [
        (0, Kind::Blob),
        (MAX_BLOB_BYTES, Kind::Blob),
        (MAX_BLOB_BYTES + 1, Kind::ChunkList),
    ] {
        assert_eq!(
            write_and_read_back(&fixture, &generate_bytes(length), None).kind,
            kind
        );
    }
}

#[test]
fn a_small_edit_is_written_as_a_small_delta_in_a_file_of_any_size() {
    for length in [50_000, 3 * MAX_BLOB_BYTES] {
        let fixture = Fixture::new();
        let mut bytes = generate_bytes(length);
        let previous = write_and_read_back(&fixture, &bytes, None);
        let written_bytes = fixture.repository.get_written_bytes();
        bytes.splice(length * 2 / 3..length * 2 / 3, *b"an insertion");
        write_and_read_back(&fixture, &bytes, Some(previous));
        assert!(fixture.repository.get_written_bytes() - written_bytes < 1_000);
    }
}

#[test]
fn a_missing_previous_version_fails_reads_but_not_writes() {
    let fixture = Fixture::new();
    let mut bytes = generate_bytes(10_000);
    let previous = write_and_read_back(&fixture, &bytes, None);
    fixture.repository.remove_artifact(previous);
    assert!(
        matches!(fixture.history.read_blob(previous.id), Err(HistoryError::Missing(missing)) if missing == previous)
    );
    bytes[0] ^= 1;
    write_and_read_back(&fixture, &bytes, Some(previous));
}
