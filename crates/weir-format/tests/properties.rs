//! Seeded property tests of the encodings, and their refusal of bad input.

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::codec::{Reader, get_varint_length, write_varint};
use weir_format::delta::{SharedRanges, apply_delta, compose_deltas, encode_delta};
use weir_format::limits::MAX_BLOB_BYTES;
use weir_format::{
    Artifact, Encoding, Entry, FileState, FormatError, Id, Kind, Manifest, ManifestHeader, Mode,
    Record, Reference, encode_records, escape_path, parse_records, unescape_path,
};

const FILE: FileState = FileState {
    mode: Mode::File,
    content: Reference {
        id: Id([7; 32]),
        kind: Kind::Blob,
    },
};

fn build_manifest<'a>(paths: impl IntoIterator<Item = &'a [u8]>) -> Result<Manifest, FormatError> {
    let header = ManifestHeader {
        branch: "main".into(),
        parents: vec![Id([1; 32])],
        ..ManifestHeader::default()
    };
    Manifest::build(
        &header,
        paths.into_iter().map(|path| Entry {
            path,
            file: Some(FILE),
        }),
    )
}

fn generate_bytes(random: &mut ChaCha8Rng, alphabet: &[u8], max_length: usize) -> Vec<u8> {
    (0..random.random_range(0..=max_length))
        .map(|_| *alphabet.choose(random).unwrap())
        .collect()
}

#[test]
fn varints_round_trip_and_have_one_encoding() {
    for value in (0..64)
        .flat_map(|shift| [1_u64 << shift, (1 << shift) - 1])
        .chain([u64::MAX])
    {
        let mut bytes = Vec::new();
        write_varint(&mut bytes, value);
        assert_eq!(
            (Reader::new(&bytes).read_varint("value"), bytes.len()),
            (Ok(value), get_varint_length(value))
        );
    }
    for bytes in [
        &[0x80, 0][..],
        &[0xff; 11],
        &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 2],
        &[0x80],
    ] {
        assert!(
            Reader::new(bytes).read_varint("value").is_err(),
            "{bytes:?}"
        );
    }
}

#[test]
fn unsafe_paths_are_refused_by_name() {
    for path in [
        "/etc/passwd",
        "a//b",
        "a/",
        ".",
        "a/../b",
        ".weir/config",
        "a/.GIT/b",
        "a\0b",
        "",
        &"x".repeat(256),
    ] {
        let error = build_manifest([path.as_bytes()]).unwrap_err();
        assert!(
            matches!(&error, FormatError::InvalidPath { path: actual, .. } if actual == path),
            "{error}"
        );
    }
    assert!(build_manifest([&b".gitignore"[..], b"...", b"a\n\xff\\ b"]).is_ok());
}

#[test]
fn a_manifest_is_valid_exactly_when_its_paths_form_a_tree() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let generate_path = |random: &mut ChaCha8Rng| {
        let components = (0..random.random_range(1..4))
            .map(|_| *["a", "a.b", "a0", "b"].choose(random).unwrap());
        components.collect::<Vec<_>>().join("/")
    };
    for _ in 0..20_000 {
        let paths: Vec<String> = (0..4).map(|_| generate_path(&mut random)).collect();
        let overlaps = |left: usize, right: usize| {
            format!("{}/", paths[left]).starts_with(&format!("{}/", paths[right]))
        };
        let is_tree =
            (0..4).all(|left| (0..4).all(|right| left == right || !overlaps(left, right)));
        let manifest = build_manifest(paths.iter().map(String::as_bytes));
        assert_eq!(manifest.is_ok(), is_tree, "{paths:?}");
        if let Ok(manifest) = manifest {
            let probe = generate_path(&mut random);
            assert_eq!(
                manifest.find_entry(probe.as_bytes()).is_some(),
                paths.contains(&probe)
            );
        }
    }
}

#[test]
fn every_accepted_mutation_of_a_manifest_is_canonical() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let original = build_manifest([&b"a"[..], b"b/c"]).unwrap();
    let mut accepted_count = 0;
    for _ in 0..100_000 {
        let mut bytes = original.bytes().to_vec();
        let index = random.random_range(0..bytes.len());
        let replacement = generate_bytes(&mut random, &[0, 1, 2, 3, 5, 0x80, b'/', b'a'], 2);
        bytes.splice(index..=index, replacement);
        if let Ok(manifest) = Manifest::parse(bytes.into()) {
            assert_eq!(
                Manifest::build(manifest.header(), manifest.entries())
                    .unwrap()
                    .bytes(),
                manifest.bytes()
            );
            accepted_count += 1;
        }
    }
    assert!(accepted_count > 1_000);
}

#[test]
fn deltas_round_trip_and_stay_small() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for round in 0..3_000 {
        let alphabet = [&b"a"[..], b"ab", b"abcdefghijklmnop"][round % 3];
        let base = generate_bytes(&mut random, alphabet, 3_000);
        let mut target = base.clone();
        for _ in 0..3 {
            let start = random.random_range(0..=target.len());
            let end = target.len().min(start + random.random_range(0..40));
            target.splice(start..end, generate_bytes(&mut random, alphabet, 40));
        }
        let delta = encode_delta(&base, &target);
        assert_eq!(apply_delta(&base, &delta, target.len()).unwrap(), target);
        assert!(
            delta.len() < 300,
            "round {round}: the delta has {} bytes",
            delta.len()
        );
        assert!(apply_delta(&base, &delta, target.len() + 1).is_err());
    }
}

#[test]
fn a_composed_delta_yields_what_its_deltas_yield_in_turn() {
    let mut random = ChaCha8Rng::seed_from_u64(5);
    let (mut composed_count, mut invalid_count) = (0, 0);
    for round in 0..3_000 {
        let root = generate_bytes(&mut random, b"abcdefghijklmnop", 4_000);
        let (mut content, mut deltas) = (root.clone(), Vec::new());
        for _ in 0..random.random_range(0..8) {
            let mut target = content.clone();
            let start = random.random_range(0..=target.len());
            let end = target.len().min(start + random.random_range(0..40));
            target.splice(start..end, generate_bytes(&mut random, b"xyz", 40));
            let moved_length = if random.random_bool(0.3) {
                random.random_range(0..=target.len())
            } else {
                0
            };
            target.rotate_left(moved_length);
            let mut delta = encode_delta(&content, &target);
            if !delta.is_empty() && random.random_bool(0.1) {
                let index = random.random_range(0..delta.len());
                delta[index] ^= 1 << random.random_range(0..8);
            }
            deltas.push((delta, target.len()));
            content = target;
        }
        let expected = deltas
            .iter()
            .try_fold(root.clone(), |base, (delta, length)| {
                apply_delta(&base, delta, *length)
            });
        invalid_count += usize::from(expected.is_err());
        if let Some(delta) = compose_deltas(
            root.len(),
            deltas.iter().map(|(delta, length)| (&delta[..], *length)),
        ) {
            assert_eq!(
                apply_delta(&root, &delta, content.len()).unwrap(),
                expected.unwrap(),
                "round {round}"
            );
            composed_count += 1;
        }
    }
    assert!(
        composed_count > 2_000 && invalid_count > 200,
        "{composed_count} composed, {invalid_count} invalid"
    );
}

#[test]
fn a_rebased_delta_yields_the_same_content_from_another_version() {
    let mut random = ChaCha8Rng::seed_from_u64(6);
    let mut rebased_counts = [0, 0];
    for round in 0..3_000 {
        let root = generate_bytes(&mut random, b"abcdefghijklmnop", 4_000);
        let mut edit_content = |content: &[u8]| {
            let mut edited = content.to_vec();
            for _ in 0..3 {
                let start = random.random_range(0..=edited.len());
                let end = edited.len().min(start + random.random_range(0..40));
                let copied_start = random.random_range(0..=edited.len());
                let insertion = match random.random_range(0..3) {
                    0 => edited[copied_start..].iter().take(500).copied().collect(),
                    _ => generate_bytes(&mut random, b"xyz", 40),
                };
                edited.splice(start..end, insertion);
            }
            edited
        };
        let version = edit_content(&root);
        let version_delta = encode_delta(&root, &version);
        let ranges = SharedRanges::from_delta(root.len(), &version_delta, version.len()).unwrap();

        let (descendant, sibling) = (edit_content(&version), edit_content(&root));
        let descendant_delta = encode_delta(&version, &descendant);
        let chain = [
            (&version_delta[..], version.len()),
            (&descendant_delta[..], descendant.len()),
        ];
        if let Some(delta) = compose_deltas(root.len(), chain) {
            let rebased = ranges.rebase_delta(&delta, descendant.len()).unwrap();
            let actual = apply_delta(&version, &rebased, descendant.len());
            assert_eq!(actual.as_ref(), Ok(&descendant), "round {round}");
            assert_eq!(ranges.rebase_delta(&delta, descendant.len() + 1), None);
            rebased_counts[0] += 1;
        }
        if let Some(rebased) = ranges.rebase_delta(&encode_delta(&root, &sibling), sibling.len()) {
            let actual = apply_delta(&version, &rebased, sibling.len());
            assert_eq!(actual, Ok(sibling), "round {round}");
            rebased_counts[1] += 1;
        }
    }
    assert!(
        rebased_counts[0] > 2_000 && (100..2_000).contains(&rebased_counts[1]),
        "{rebased_counts:?}"
    );
}

#[test]
fn a_composition_gives_up_on_pieces_of_single_bytes() {
    // Each delta copies the whole of its base twice.
    let double_base = |exponent: u32| {
        let mut delta = Vec::new();
        [2 << exponent | 1, 0]
            .repeat(2)
            .into_iter()
            .for_each(|number| write_varint(&mut delta, number));
        (delta, 2 << exponent)
    };
    let deltas: Vec<(Vec<u8>, usize)> = (0..22).map(double_base).collect();
    let compose = |count| {
        compose_deltas(
            1,
            deltas[..count]
                .iter()
                .map(|(delta, length)| (&delta[..], *length)),
        )
    };
    assert_eq!(
        apply_delta(b"a", &compose(3).unwrap(), 8).unwrap(),
        b"aaaaaaaa"
    );
    assert_eq!(compose(22), None);
}

#[test]
fn records_round_trip_in_every_encoding_and_detect_damage() {
    let mut random = ChaCha8Rng::seed_from_u64(4);
    let base: Vec<u8> = (0..4_000)
        .map(|_| random.random_range(b'a'..b'e'))
        .collect();
    let edited = Artifact::parse(Kind::Blob, [&base[..], b"more"].concat().into()).unwrap();
    let base_id = Id::compute(Kind::Blob, &base);
    let records = [
        Record::from_content(Kind::Blob, &b"short"[..]).unwrap(),
        Record::from_artifact(&edited),
        Record::from_artifact_with_base(&edited, base_id, &base),
    ];
    assert_eq!(
        records.each_ref().map(|record| record.encoding),
        [
            Encoding::Raw,
            Encoding::Zstd,
            Encoding::Delta { base: base_id }
        ]
    );
    let bytes = encode_records(&records);
    assert_eq!(
        bytes.len(),
        records
            .iter()
            .map(Record::get_encoded_length)
            .sum::<usize>()
    );
    assert_eq!(parse_records(bytes.clone()).unwrap(), records);

    let expected: Vec<Artifact> = records
        .iter()
        .map(|record| record.decode(&base).unwrap())
        .collect();
    assert_eq!(expected[1..], [edited.clone(), edited]);
    for bit_index in 0..bytes.len() * 8 {
        let mut damaged = bytes.to_vec();
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        for record in parse_records(damaged.into()).unwrap_or_default() {
            assert!(
                record
                    .decode(&base)
                    .ok()
                    .is_none_or(|artifact| expected.contains(&artifact))
            );
        }
    }
}

#[test]
fn oversized_content_is_refused() {
    let error = Record::from_content(Kind::Blob, vec![0; MAX_BLOB_BYTES + 1]).unwrap_err();
    assert_eq!(
        error.to_string(),
        "blob size is 4194305, over the limit of 4194304"
    );
    let understated = Record {
        content_length: 100,
        ..Record::from_content(Kind::Blob, vec![0; MAX_BLOB_BYTES]).unwrap()
    };
    assert!(understated.decode(&[]).is_err());
}

#[test]
fn a_file_is_never_taken_for_a_manifest() {
    let manifest = build_manifest([&b"a"[..]]).unwrap();
    let record = Record::from_content(Kind::Blob, Bytes::clone(manifest.bytes())).unwrap();
    assert!(matches!(
        Record {
            kind: Kind::Manifest,
            ..record
        }
        .decode(&[]),
        Err(FormatError::HashMismatch { .. })
    ));
}

#[test]
fn escaped_paths_round_trip() {
    let mut random = ChaCha8Rng::seed_from_u64(5);
    for _ in 0..50_000 {
        let path = generate_bytes(&mut random, b"\"\\x4n \n\xc3\xa9\xff", 6);
        assert_eq!(unescape_path(&escape_path(&path)), path);
    }
    assert_eq!(
        [escape_path("é\\".as_bytes()), escape_path(b"a\xff")],
        ["é\\", "\"a\\xFF\""]
    );
}
