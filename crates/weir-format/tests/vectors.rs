//! The test vectors of docs/internals/format.md. A separate implementation in Python produced the ids and encodings; the chunk
//! lengths pin the behaviour of the `fastcdc` crate.

use weir_format::{
    ChunkList, Entry, FileState, Id, Kind, Manifest, ManifestHeader, Mode, Reference, split_chunks,
};

const DOCUMENT: &str = include_str!("../../../docs/internals/format.md");

/// Asserts that the document has the table row `| name | actual |`.
#[track_caller]
fn assert_documented(name: &str, actual: impl ToString) {
    let row = format!("| {name} | `{}` |", actual.to_string());
    assert!(
        DOCUMENT.lines().any(|line| line == row),
        "docs/internals/format.md lacks the row {row}"
    );
}

#[test]
fn encodings_match_the_documented_vectors() {
    let blob_id = Id::compute(Kind::Blob, b"hello\n");
    assert_documented("Blob id", blob_id);
    let chunk_list = ChunkList::build(&[blob_id, blob_id]).unwrap();
    assert_documented("Chunk list id", chunk_list.id());

    let header = ManifestHeader {
        branch: "main".into(),
        author: "agent-17".into(),
        time_microseconds: 1_799_400_600_000_000,
        message: "Add a".into(),
        ..ManifestHeader::default()
    };
    let file = FileState {
        mode: Mode::File,
        content: Reference::blob(blob_id),
    };
    let full = Manifest::build(
        &header,
        [Entry {
            path: b"a",
            file: Some(file),
        }],
    )
    .unwrap();
    assert_documented("Full manifest bytes", hex::encode(full.bytes()));
    assert_documented("Full manifest id", full.id());

    let header = ManifestHeader {
        parents: vec![full.id()],
        baseline: Some(full.id()),
        closed: true,
        branch: "main".into(),
        time_microseconds: -1,
        extensions: [("k".into(), b"v".to_vec())].into(),
        ..ManifestHeader::default()
    };
    let file = FileState {
        mode: Mode::Executable,
        content: Reference::chunk_list(chunk_list.id()),
    };
    let entries = [
        Entry {
            path: b"b/c",
            file: Some(file),
        },
        Entry {
            path: b"a",
            file: None,
        },
    ];
    let delta = Manifest::build(&header, entries).unwrap();
    assert_documented("Delta manifest bytes", hex::encode(delta.bytes()));
    assert_documented("Delta manifest id", delta.id());
    assert_eq!(delta.header(), &header);
}

#[test]
fn chunk_boundaries_match_the_documented_vector() {
    let mut content = vec![0; 6 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    let lengths: Vec<String> = split_chunks(&content[..])
        .map(|chunk| chunk.len().to_string())
        .collect();
    assert_documented("Chunk lengths", lengths.join(" "));
}
