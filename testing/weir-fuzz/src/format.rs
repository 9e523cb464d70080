//! Properties of the manifest, chunk list, record and delta parsers.

use std::collections::BTreeSet;

use bytes::Bytes;
use weir_format::delta::{apply_delta, encode_delta};
use weir_format::limits::MAX_BLOB_BYTES;
use weir_format::{
    Artifact, ChunkList, Entry, FileState, Id, Kind, Manifest, ManifestHeader, Mode, Record,
    Reference, encode_records, escape_path, parse_records, unescape_path,
};

/// The content that every delta in the record and delta targets applies to.
fn create_base_content() -> Vec<u8> {
    (0..40)
        .flat_map(|line_number| format!("line {line_number} of the base\n").into_bytes())
        .collect()
}

fn create_edited_content() -> Vec<u8> {
    let mut content = create_base_content();
    content.splice(200..230, *b"an edit");
    content
}

/// An accepted manifest or chunk list has one encoding, and a manifest's paths stay inside a working tree.
pub(crate) fn check_manifest(input: &[u8]) -> bool {
    let bytes = Bytes::copy_from_slice(input);
    if let Ok(chunk_list) = ChunkList::parse(bytes.clone()) {
        assert_eq!(
            ChunkList::build(&chunk_list.chunk_ids().collect::<Vec<_>>()),
            Ok(chunk_list)
        );
        return true;
    }
    let Ok(manifest) = Manifest::parse(bytes) else {
        return false;
    };
    let rebuilt =
        Manifest::build(manifest.header(), manifest.entries().rev()).expect("it was valid");
    assert_eq!(rebuilt.bytes(), input);

    let file_paths: BTreeSet<&[u8]> = manifest
        .entries()
        .filter(|entry| entry.file.is_some())
        .map(|entry| entry.path)
        .collect();
    for entry in manifest.entries() {
        assert_eq!(manifest.find_entry(entry.path), Some(entry));
        assert_eq!(unescape_path(&escape_path(entry.path)), entry.path);
        let mut prefix_length = 0;
        for component in entry.path.split(|&byte| byte == b'/') {
            let lowercase = component.to_ascii_lowercase();
            assert!(!matches!(
                &lowercase[..],
                b"" | b"." | b".." | b".git" | b".weir"
            ));
            assert!(!component.contains(&0));
            if entry.file.is_some() && prefix_length > 0 {
                assert!(
                    !file_paths.contains(&entry.path[..prefix_length - 1]),
                    "a file is below a file"
                );
            }
            prefix_length += component.len() + 1;
        }
    }
    true
}

/// Valid inputs of [`check_manifest`].
pub(crate) fn create_manifest_seeds() -> Vec<Vec<u8>> {
    let ids = [1, 2, 3].map(|byte| Id([byte; 32]));
    let create_entry = |path, mode, content| Entry {
        path,
        file: Some(FileState { mode, content }),
    };
    let entries = [
        create_entry(b"a", Mode::File, Reference::blob(ids[0])),
        create_entry(b"a.b", Mode::Executable, Reference::chunk_list(ids[1])),
        create_entry(b"b/.gis/\xff\\", Mode::Symlink, Reference::blob(ids[2])),
        Entry {
            path: b"c/-./\"d\"",
            file: None,
        },
    ];
    let root = ManifestHeader {
        branch: "main".to_owned(),
        ..ManifestHeader::default()
    };
    let merge = ManifestHeader {
        parents: ids[..2].to_vec(),
        baseline: Some(ids[1]),
        author: "agent-17".to_owned(),
        time_microseconds: 1_800_000_000_000_000,
        message: "Merge".to_owned(),
        extensions: [("a".to_owned(), vec![0]), ("b".to_owned(), vec![])].into(),
        ..root.clone()
    };
    let skip_delta = ManifestHeader {
        baseline: Some(ids[2]),
        closed: true,
        ..merge.clone()
    };
    [root, merge, skip_delta]
        .iter()
        .map(|header| {
            Manifest::build(header, entries)
                .expect("the seed is valid")
                .bytes()
                .to_vec()
        })
        .chain([ChunkList::build(&ids)
            .expect("the seed is valid")
            .bytes()
            .to_vec()])
        .collect()
}

/// Accepted records have one encoding, and decode only to content of the declared length and id.
pub(crate) fn check_records(input: &[u8]) -> bool {
    let Ok(records) = parse_records(Bytes::copy_from_slice(input)) else {
        return false;
    };
    assert_eq!(encode_records(&records), input);
    assert_eq!(
        records
            .iter()
            .map(Record::get_encoded_length)
            .sum::<usize>(),
        input.len()
    );
    let base_content = create_base_content();
    for record in &records {
        if let Ok(artifact) = record.decode(&base_content) {
            assert_eq!(artifact.content().len(), record.content_length as usize);
            assert_eq!(Id::compute(record.kind, artifact.content()), record.id);
        }
    }
    true
}

/// Valid inputs of [`check_records`], in every encoding.
pub(crate) fn create_record_seeds() -> Vec<Vec<u8>> {
    let records = create_records();
    let singles = records
        .iter()
        .map(|record| encode_records([record]).to_vec());
    singles.chain([encode_records(&records).to_vec()]).collect()
}

/// One valid record of each encoding, and a manifest.
pub(crate) fn create_records() -> Vec<Record> {
    let base_content = create_base_content();
    let edited =
        Artifact::parse(Kind::Blob, create_edited_content().into()).expect("the seed is valid");
    vec![
        Record::from_content(Kind::Blob, "raw").expect("the seed is valid"),
        Record::from_artifact(&edited),
        Record::from_artifact_with_base(
            &edited,
            Id::compute(Kind::Blob, &base_content),
            &base_content,
        ),
        Record::from_content(Kind::Manifest, create_manifest_seeds().remove(1))
            .expect("the seed is valid"),
    ]
}

/// `input` is a two-byte target length and a delta. An accepted delta yields that length, and any bytes survive
/// being encoded as a delta.
pub(crate) fn check_delta(input: &[u8]) -> bool {
    let (base, target) = input.split_at(input.len() / 2);
    assert_eq!(
        apply_delta(base, &encode_delta(base, target), target.len()).as_deref(),
        Ok(target)
    );

    let Some((length, delta)) = input.split_first_chunk() else {
        return false;
    };
    let base = create_base_content();
    let target_length = usize::from(u16::from_le_bytes(*length));
    if let Ok(target) = apply_delta(&base, delta, MAX_BLOB_BYTES) {
        assert_eq!(target.len(), MAX_BLOB_BYTES);
    }
    let Ok(target) = apply_delta(&base, delta, target_length) else {
        return false;
    };
    assert_eq!(target.len(), target_length);
    assert_eq!(
        apply_delta(&base, &encode_delta(&base, &target), target_length),
        Ok(target)
    );
    true
}

/// Valid inputs of [`check_delta`].
pub(crate) fn create_delta_seeds() -> Vec<Vec<u8>> {
    let base = create_base_content();
    let rotated = [&base[400..], b"inserted", &base[..400]].concat();
    [create_edited_content(), rotated, b"unrelated".to_vec()]
        .iter()
        .map(|target| {
            [
                &(target.len() as u16).to_le_bytes()[..],
                &encode_delta(&base, target),
            ]
            .concat()
        })
        .collect()
}
