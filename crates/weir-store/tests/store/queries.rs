//! Paging, notes, bounded promotion, and concurrent readers on real files.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use weir_format::{Id, Kind, Origin, Record, Reference};
use weir_store::disk::{FileDisk, MemoryDisk};
use weir_store::{HeadQuery, Presence, StoreOptions, StoreWriter, verify_log};

use crate::support::{
    ORIGIN, Workload, append, commit, make_blob, make_header, make_manifest, open,
};

#[test]
fn pages_of_heads_and_of_the_timeline_concatenate_to_the_whole() {
    let mut writer = open(&MemoryDisk::new(0));
    Workload::generate(1, 100).deliver(&mut writer);
    let store = writer.store();
    let all_heads = store.list_heads(HeadQuery::default(), usize::MAX).unwrap();
    for (branch, open_only) in [
        (None, false),
        (None, true),
        (Some("main"), false),
        (Some("absent"), false),
    ] {
        let mut heads = store
            .list_heads(
                HeadQuery {
                    branch,
                    open_only,
                    after: None,
                },
                3,
            )
            .unwrap();
        while let Some(after) = heads.last().map(|head| head.id)
            && let page @ [_, ..] = &store
                .list_heads(
                    HeadQuery {
                        branch,
                        open_only,
                        after: Some(after),
                    },
                    3,
                )
                .unwrap()[..]
        {
            heads.extend_from_slice(page);
        }
        let mut expected = all_heads.clone();
        expected.retain(|head| {
            branch.is_none_or(|branch| head.branch == branch) && !(open_only && head.closed)
        });
        assert_eq!(heads, expected);
    }
    let timeline = store.list_timeline_after(0, usize::MAX).unwrap();
    assert_eq!(store.list_timeline_after(40, 7).unwrap(), timeline[40..47]);
    assert!(
        store
            .list_timeline_before(u64::MAX, 7)
            .unwrap()
            .iter()
            .eq(timeline[93..].iter().rev())
    );
    assert!(
        store
            .list_timeline_before(4, 7)
            .unwrap()
            .iter()
            .eq(timeline[..3].iter().rev())
    );
    assert_eq!(store.list_timeline_after(u64::MAX, 7).unwrap(), []);
    let checksum = timeline
        .iter()
        .fold(0, |sum: u64, info| sum.wrapping_add(info.id.get_prefix()));
    assert_eq!(timeline[99].timeline_checksum, checksum);
    let mut ids: Vec<_> = timeline.iter().map(|info| info.id).collect();
    ids.sort();
    for prefix in [
        "",
        "a",
        "f",
        "07",
        "xyz",
        &ids[50].to_string(),
        &"0".repeat(65),
    ] {
        let expected: Vec<_> = ids
            .iter()
            .copied()
            .filter(|id| id.to_string().starts_with(prefix))
            .collect();
        assert_eq!(
            store.find_visible_by_prefix(prefix, usize::MAX).unwrap(),
            expected
        );
    }
}

#[test]
fn notes_admin_artifacts_and_the_outbox_are_durable_only_after_a_flush() {
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    let admin = Record::from_content(Kind::Admin, "membership").unwrap();
    writer.set_metadata("cursor", "1".into()).unwrap();
    writer.set_metadata("cursor", "2".into()).unwrap();
    append(&mut writer, Origin::OUTBOX, std::slice::from_ref(&admin)).unwrap();
    assert_eq!(
        (
            writer.store().get_metadata("cursor"),
            writer.store().list_admin_ids()
        ),
        (None, Ok(Vec::new()))
    );
    assert_eq!(
        writer.store().get_batch_position(Origin::OUTBOX, 1),
        Ok(Some(3))
    );
    writer.flush().unwrap();
    for _ in 0..2 {
        disk.lose_power();
        let mut writer = open(&disk);
        let store = writer.store();
        assert_eq!(
            (store.get_metadata("cursor"), store.list_admin_ids()),
            (Some("2".into()), Ok(vec![admin.id]))
        );
        assert_eq!(
            (
                store.get_durable_sequence(Origin::OUTBOX),
                store.get_vector().is_empty()
            ),
            (1, true)
        );
        assert_eq!(
            store.get_presence(Reference::blob(admin.id)),
            Ok(Presence::Absent)
        );
        writer.request_checkpoint();
        writer.run_jobs().unwrap();
    }
}

#[test]
fn a_large_promotion_takes_bounded_steps_and_resumes_after_a_restart() {
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    let blob = make_blob("held back");
    let mut records: Vec<Record> = Vec::new();
    for index in 0..2000 {
        let parents: Vec<Id> = records.last().map(|parent| parent.id).into_iter().collect();
        records.push(Record::from_artifact(&make_manifest(
            &make_header("main", index, &parents),
            &[blob.reference()],
        )));
    }
    records.reverse();
    assert_eq!(commit(&mut writer, &records).visible, []);
    let mut writer = open(&disk);
    assert_eq!(
        &*writer
            .store()
            .get_deferred(records[0].reference())
            .unwrap()
            .arrival
            .sender,
        "agent"
    );
    append(&mut writer, ORIGIN, &[Record::from_artifact(&blob)]).unwrap();
    let result = writer.begin_flush().unwrap().run();
    writer.finish_flush(result).unwrap();
    while writer.store().get_visible_count() < 1000 {
        assert!(
            writer.promote().unwrap().visible.len()
                <= StoreOptions::for_simulation().promotion_step_size
        );
    }
    writer.request_checkpoint();
    writer.run_jobs().unwrap();
    let status = open(&disk).store().get_status();
    assert_eq!(
        (
            status.visible_count,
            status.deferred_count,
            status.head_count
        ),
        (2000, 0, 1)
    );
}

#[test]
fn a_merge_of_more_parents_than_a_page_holds_keeps_them_all() {
    let mut writer = open(&MemoryDisk::new(0));
    let branch = "b".repeat(weir_format::limits::MAX_BRANCH_BYTES);
    let make_record = |time, parents: &[Id]| {
        Record::from_artifact(&make_manifest(&make_header(&branch, time, parents), &[]))
    };
    let roots: Vec<_> = (0..300).map(|time| make_record(time, &[])).collect();
    let parents: Vec<_> = roots.iter().map(|root| root.id).collect();
    let merge = make_record(0, &parents);
    commit(&mut writer, &roots);
    commit(&mut writer, std::slice::from_ref(&merge));
    assert_eq!(
        writer
            .store()
            .get_manifest_info(merge.id)
            .unwrap()
            .unwrap()
            .parents,
        parents
    );
    assert_eq!(
        writer
            .store()
            .list_heads(HeadQuery::default(), 10)
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn concurrent_readers_of_real_files_never_see_an_incomplete_manifest() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let workload = Workload::generate(2, 200);
    let (mut writer, report) =
        StoreWriter::open(disk.clone(), StoreOptions::for_simulation()).unwrap();
    assert!(report.is_new);
    let (store, is_done) = (writer.store().clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                for head in store.list_heads(HeadQuery::default(), 5).unwrap() {
                    assert!(store.is_visible(head.id).unwrap());
                    let manifest = store
                        .read_artifact(Reference::manifest(head.id))
                        .unwrap()
                        .unwrap();
                    for reference in manifest.references() {
                        assert_eq!(
                            store.read_artifact(reference).unwrap().as_ref(),
                            Some(&workload.artifacts[&reference])
                        );
                    }
                }
            }
        });
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                assert_eq!(verify_log(&*disk).unwrap().violations, [""; 0]);
            }
        });
        let result = workload.try_deliver(&mut writer);
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    let (writer, report) = StoreWriter::open(disk, StoreOptions::for_simulation()).unwrap();
    assert!(
        !report.is_new && !report.is_index_rebuilt && report.replayed_entry_count < 20,
        "{report:?}"
    );
    workload.check_visible_index(writer.store());
}
