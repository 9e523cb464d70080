//! The mainline of a merge.

use weir_format::{GIT_HEADERS_EXTENSION, LandingTerm};

use crate::support::Fixture;

#[test]
fn mainline_is_the_first_of_ordered_parents_and_else_those_on_the_branch() {
    let fixture = Fixture::new();
    let history = &fixture.history;
    let root = fixture.commit(&[], &[]);
    let [topic, first, second] =
        ["topic", "main", "main"].map(|branch| fixture.commit_on_branch(branch, &[root], &[]));

    let sorted = fixture.make_header("main", &[topic, first, second]);
    assert_eq!(
        history.list_mainline_parents(&sorted).unwrap(),
        [first, second]
    );
    assert_eq!(
        history.order_parents(&sorted).unwrap(),
        [first, second, topic]
    );
    assert_eq!(history.find_first_parent(&sorted).unwrap(), Some(first));

    let mut imported = sorted.clone();
    imported
        .extensions
        .insert(GIT_HEADERS_EXTENSION.to_owned(), Vec::new());
    let mut landing = sorted.clone();
    landing.mark_landing(LandingTerm { epoch: 1, term: 1 });
    for header in [imported, landing, fixture.make_header("main", &[topic])] {
        assert_eq!(history.list_mainline_parents(&header).unwrap(), [topic]);
        assert_eq!(history.order_parents(&header).unwrap(), header.parents);
    }

    let foreign = fixture.make_header("release", &[topic, first]);
    assert_eq!(history.list_mainline_parents(&foreign).unwrap(), []);
    assert_eq!(history.find_first_parent(&foreign).unwrap(), Some(topic));
    assert_eq!(
        history
            .find_first_parent(&fixture.make_header("main", &[]))
            .unwrap(),
        None
    );
}
