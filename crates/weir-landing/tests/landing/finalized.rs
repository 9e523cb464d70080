//! The results of landings that differ between a finalized cluster and one that may have hubs of 0.5.0.

use weir_format::Id;

use crate::support::Fixture;

fn start_fixture(is_finalized: bool) -> (Fixture, Id) {
    let (mut fixture, root) = Fixture::with_root(&[("root", "1")]);
    fixture.host.is_finalized = is_finalized;
    (fixture, root)
}

#[test]
fn several_commits_get_a_landing_manifest_and_one_fast_forwards() {
    for is_finalized in [false, true] {
        let (mut fixture, root) = start_fixture(is_finalized);
        let single = fixture.commit("main", &[root], &[("single", "1")]);
        assert_eq!(fixture.land_cleanly(single), single);
        let first = fixture.commit("main", &[single], &[("first", "1")]);
        let second = fixture.commit("main", &[first], &[("second", "1")]);
        let tip = fixture.land_cleanly(second);
        let expected = match is_finalized {
            true => vec![single, second],
            false => vec![first],
        };
        assert_eq!(fixture.read_header(tip).parents, expected);
        assert_eq!(fixture.list_open_heads(), [tip]);
    }
}

#[test]
fn landing_into_main_closes_the_heads_that_it_includes() {
    for (is_finalized, has_failover) in [(false, false), (true, false), (true, true)] {
        let (mut fixture, root) = start_fixture(is_finalized);
        let release = fixture.commit("release", &[root], &[("release", "1")]);
        fixture.set_protection("release", true);
        let included = fixture.commit("part-1", &[release], &[("one", "1")]);
        let continued = fixture.commit("part-2", &[included], &[("two", "1")]);
        let unlanded = fixture.commit("part-2", &[continued], &[("two", "2")]);
        let source = fixture.commit("part-3", &[continued], &[("three", "1")]);
        fixture.submit(source, "main");
        fixture.drain();
        if has_failover {
            assert!(fixture.list_open_heads().contains(&included));
            fixture.elect_leader();
        }
        fixture.run_until_idle();
        let mut expected = vec![fixture.get_tip("main"), included, unlanded, release];
        expected.retain(|&id| id != included || !is_finalized);
        assert_eq!(fixture.list_open_heads(), expected);
    }
}

#[test]
fn landing_into_another_branch_closes_only_its_source() {
    let (mut fixture, root) = start_fixture(true);
    fixture.commit("release", &[root], &[("release", "1")]);
    let included = fixture.commit("part-1", &[root], &[("one", "1")]);
    let source = fixture.commit("part-2", &[included], &[("two", "1")]);
    fixture.land(source, "release");
    let expected = [root, included, fixture.get_tip("release")];
    assert_eq!(fixture.list_open_heads(), expected);
}
