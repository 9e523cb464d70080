//! Shared packs with deltas, checked by git.

use std::fs;
use std::process::Command;
use std::time::Instant;

use rand::Rng;
use weir_format::{Artifact, Record};

use super::tests::Fixture;
use super::*;

/// Lands an edit of each of the first `file_count` files, and packs it from a delta. Returns the new ids.
fn land_jump(fixture: &mut Fixture, file_count: usize) -> Vec<Id> {
    let mut blobs = Vec::new();
    for base_id in fixture.list_contents().into_iter().take(file_count) {
        let base = fixture.history.read_blob(base_id).unwrap();
        let mut literal = vec![0; fixture.random.random_range(1..base.len() / 5)];
        fixture.random.fill(&mut literal[..]);
        let offset = fixture.random.random_range(0..base.len() - literal.len());
        let content = [&base[..offset], &literal, &base[offset + 1..]].concat();
        let blob = Artifact::parse(weir_format::Kind::Blob, content.clone().into()).unwrap();
        blobs.push((
            Record::from_artifact_with_base(&blob, base_id, &base),
            content,
        ));
    }
    let contents = blobs.iter().map(|(_, content)| content.clone());
    fixture.land_files(contents.enumerate().collect());
    let pack = fixture.shared.start_pack().unwrap();
    (pack.add_blobs(blobs.iter().map(|(record, content)| (record, &content[..])))).unwrap();
    pack.finish().unwrap();
    blobs.iter().map(|(record, _)| record.id).collect()
}

/// Checks that git accepts each pack by itself, and finds each file of the tip in them.
fn verify_packs(fixture: &Fixture) {
    let (state, mut listing) = (fixture.shared.read_state().unwrap(), String::new());
    for pack in &state.packs {
        let mut command = Command::new("git");
        command.args(["verify-pack", "--verbose"]).arg(&pack.path);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        listing.push_str(str::from_utf8(&output.stdout).unwrap());
    }
    let git_ids = HashSet::from_iter(listing.split_whitespace());
    for id in fixture.list_contents() {
        let git_id = hash_object(Kind::Blob, &fixture.history.read_blob(id).unwrap()).unwrap();
        assert_eq!(state.find_blob(id).unwrap().0, git_id);
        assert!(git_ids.contains(&*git_id.to_string()));
    }
}

fn count_deltas(fixture: &Fixture, ids: &[Id]) -> usize {
    let state = fixture.shared.read_state().unwrap();
    let deltas = state.packs.iter().map(|pack| pack.list_deltas().unwrap());
    let base_ids = HashMap::from_iter(deltas.flatten());
    let git_ids = ids.iter().map(|&id| state.find_blob(id).unwrap().0);
    git_ids.filter(|id| base_ids.contains_key(id)).count()
}

#[test]
fn deltas_keep_their_bases_through_merges_and_rebuilds_and_their_chains_end() {
    let mut fixture = Fixture::new();
    // Its copies exceed one instruction of git's.
    let contents = fixture.land_files(vec![(0, (0..300_000).map(|index| index as u8).collect())]);
    (fixture
        .shared
        .add_contents(&fixture.history, contents, || Ok(())))
    .unwrap();
    let mut follower = fixture.create_follower();
    for round in 1..=12 {
        let ids = land_jump(&mut fixture, 500);
        assert_eq!(
            count_deltas(&fixture, &ids) > 400,
            round % 5 != 0,
            "{round}"
        );
        verify_packs(&fixture);
        follower.follow_tip(fixture.tip, Instant::now()).unwrap();
        verify_packs(&fixture);
    }
}

#[test]
fn bases_of_deltas_do_not_count_as_unused_bytes() {
    let mut fixture = Fixture::new();
    land_jump(&mut fixture, 1500);
    fixture
        .create_follower()
        .compact_packs(fixture.tip)
        .unwrap();
    assert_eq!(fixture.shared.read_state().unwrap().packs.len(), 2);
}

#[test]
fn blob_is_compressed_if_the_entry_of_its_base_is_damaged() {
    let mut fixture = Fixture::new();
    let pack = fixture.shared.read_state().unwrap().packs[0].clone();
    let path = pack.path.with_extension("pack");
    let mut content = fs::read(&path).unwrap();
    for entry in pack.list_entries().unwrap() {
        content[entry.range.end as usize - 10] ^= 1;
    }
    fs::write(&path, content).unwrap();
    let ids = land_jump(&mut fixture, 10);
    assert_eq!(count_deltas(&fixture, &ids), 0);
}
