//! The merge of a landing. `merge_texts` also compares it with a leaf's merge in each test that uses it.

use weir_format::Entry;
use weir_history::{MergeCache, PathMergeRequest, RecordSink, Tree};

use crate::support::Fixture;

#[test]
fn a_cache_answers_for_a_newer_tip_until_an_overlapping_file_changes() {
    let fixture = Fixture::new();
    let history = &fixture.history;
    let base = fixture.commit(
        &[],
        &[
            ("a", fixture.write_text("1\n2\n3\n")),
            (".gitattributes", fixture.write_text("* text")),
        ],
    );
    let source = fixture.commit(&[base], &[("a", fixture.write_text("1\n2\nsource\n"))]);
    let [base_tree, source] = [base, source].map(|id| history.load_tree(id).unwrap());
    let mut tips = vec![base_tree];
    for (path, text) in [
        ("b", "other"),
        ("a", "tip\n2\n3\n"),
        ("c", "other"),
        ("a", "later\n2\n3\n"),
    ] {
        let entry = Entry {
            path: path.as_bytes(),
            file: fixture.write_text(text),
        };
        tips.push(tips[tips.len() - 1].apply_changes([entry]).unwrap());
    }
    let bases = [base];
    let make_request = |index: usize| PathMergeRequest {
        bases: &bases,
        tip: &tips[index],
        source: &source,
    };
    let cache = &mut MergeCache::default();

    let merge = history.merge_paths(make_request(1), cache).unwrap();
    assert_eq!(
        (
            merge.source_paths,
            merge.tree.changes.len(),
            merge.records.len()
        ),
        (vec![b"a".to_vec()], 1, 0)
    );
    let merge = history.merge_paths(make_request(2), cache).unwrap();
    for record in merge.records {
        fixture.repository.write_record(record).unwrap();
    }
    assert_eq!(
        fixture.read_text(merge.tree.changes[0].new.unwrap()),
        "tip\n2\nsource\n"
    );

    for (_, file) in tips.iter().flat_map(Tree::iterate_files) {
        fixture.repository.remove_artifact(file.content);
    }
    assert_eq!(
        history.merge_paths(make_request(3), cache).unwrap().tree,
        merge.tree
    );
    assert!(history.merge_paths(make_request(4), cache).is_err());
}
