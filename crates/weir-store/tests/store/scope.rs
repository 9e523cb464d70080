//! Scope records: exempt parents, and baselines that are not heads.

use weir_format::{Artifact, Id, ManifestHeader, Record};
use weir_store::disk::MemoryDisk;
use weir_store::{HeadQuery, ScopeRecord, Store, verify_log};

use crate::support::{commit, make_header, make_manifest, open, remove_index};

/// Returns a linear history on one branch, in which manifest 2 has the baseline 0.
fn make_history() -> (Vec<Record>, Vec<Id>) {
    let mut manifests: Vec<Artifact> = Vec::new();
    for index in 0..3 {
        let parents: Vec<_> = manifests
            .last()
            .map(|parent| parent.reference().id)
            .into_iter()
            .collect();
        let baseline = manifests.first().map(|first| first.reference().id);
        manifests.push(make_manifest(
            &ManifestHeader {
                baseline,
                ..make_header("main", index, &parents)
            },
            &[],
        ));
    }
    manifests
        .iter()
        .map(|manifest| (Record::from_artifact(manifest), manifest.reference().id))
        .unzip()
}

fn list_head_ids(store: &Store) -> Vec<Id> {
    let heads = store.list_heads(HeadQuery::default(), usize::MAX).unwrap();
    assert_eq!(store.get_status().head_count, heads.len() as u64);
    heads.iter().map(|head| head.id).collect()
}

#[test]
fn widening_a_scope_hides_nothing_and_adds_no_false_head() {
    let (records, ids) = make_history();
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    commit(&mut writer, &records[2..]);
    writer
        .append_scope_record(ScopeRecord::ExemptParent {
            manifest: ids[2],
            parent: ids[1],
        })
        .unwrap();
    writer
        .append_scope_record(ScopeRecord::SuppressHead(ids[0]))
        .unwrap();
    assert_eq!(commit(&mut writer, &records[..1]).visible, [ids[0], ids[2]]);
    assert_eq!(list_head_ids(writer.store()), [ids[2]]);
    assert!(
        !writer
            .store()
            .get_manifest_info(ids[2])
            .unwrap()
            .unwrap()
            .has_complete_history
    );
    assert_eq!(verify_log(&disk).unwrap().visible_count, 2);

    let mut writer = open(&disk);
    assert_eq!(commit(&mut writer, &records[1..2]).visible, [ids[1]]);
    writer
        .append_scope_record(ScopeRecord::RestoreHead(ids[0]))
        .unwrap();
    writer.flush().unwrap();
    assert_eq!(list_head_ids(writer.store()), [ids[2]]);
    remove_index(&disk);
    assert_eq!(list_head_ids(open(&disk).store()), [ids[2]]);
}

#[test]
fn a_restored_baseline_without_a_child_is_a_head_once() {
    let (records, ids) = make_history();
    let mut writer = open(&MemoryDisk::new(0));
    writer
        .append_scope_record(ScopeRecord::SuppressHead(ids[0]))
        .unwrap();
    commit(&mut writer, &records[..1]);
    assert_eq!(list_head_ids(writer.store()), []);
    for record in [
        ScopeRecord::RestoreHead(ids[0]),
        ScopeRecord::SuppressHead(ids[0]),
        ScopeRecord::RestoreHead(ids[0]),
    ] {
        writer.append_scope_record(record).unwrap();
        writer.flush().unwrap();
        assert_eq!(list_head_ids(writer.store()), [ids[0]]);
    }
}

#[test]
fn an_exemption_never_covers_a_baseline() {
    let (records, ids) = make_history();
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    writer
        .append_scope_record(ScopeRecord::ExemptParent {
            manifest: ids[1],
            parent: ids[0],
        })
        .unwrap();
    assert_eq!(commit(&mut writer, &records[1..2]).visible, []);
    assert_eq!(verify_log(&disk).unwrap().deferred_count, 1);
}
