//! Cursors of the timeline, on another hub than the one that issued them.

use serde_json::{Value, json};
use weir_format::Id;

use super::{Api, build_manifest};
use crate::support::{Cluster, collect_field, get_string};

/// Returns two disjoint sets of as many indexes, whose `values` have the same sum. It takes the differences of
/// neighbours until one is zero.
fn find_equal_sums(values: &[u64]) -> [Vec<usize>; 2] {
    let indexes = values.iter().enumerate();
    let mut terms = Vec::from_iter(indexes.map(|(index, &value)| (value, [vec![index], vec![]])));
    while terms.len() > 1 {
        terms.sort();
        if terms[0].0 == 0 {
            return terms.swap_remove(0).1;
        }
        let subtract = |[(low, low_sets), (high, high_sets)]: &[(u64, [Vec<usize>; 2]); 2]| {
            let join = |side: usize| [&high_sets[side][..], &low_sets[1 - side]].concat();
            (high - low, [join(0), join(1)])
        };
        terms = terms.as_chunks().0.iter().map(subtract).collect();
    }
    panic!("the values have no equal sums");
}

#[test]
fn a_cursor_is_refused_although_the_ids_before_it_have_the_same_sum() {
    let build_root = |index: usize| {
        let mut manifest = build_manifest(&[], &index.to_string(), json!([]));
        manifest["branch"] = "topic".into();
        manifest
    };
    // Two clusters stand for two hubs that made the manifests visible in different orders.
    let clusters = [Cluster::start(2), Cluster::start(2)];
    let apis = clusters
        .each_ref()
        .map(|cluster| Api::connect(cluster, "hub-1"));
    let candidates = json!({"manifests": Value::from_iter((0..16_384).map(build_root))});
    let result = apis[0].post_json("/v1/push?dry_run=true", &candidates);
    let ids = collect_field(&result.expect_json()["manifests"], "id");
    let prefixes = Vec::from_iter(ids.iter().map(|id| id.parse::<Id>().unwrap().get_prefix()));
    let [first, second] = find_equal_sums(&prefixes);
    for (api, sets) in apis.iter().zip([[&first, &second], [&second, &first]]) {
        for indexes in sets {
            let manifests = Value::from_iter(indexes.iter().copied().map(build_root));
            api.post_json("/v1/push", &json!({"manifests": manifests}))
                .expect_json();
        }
    }

    let page = apis[0].get(&format!("/v1/timeline?limit={}", second.len()));
    let cursor = get_string(&page.expect_json(), "next_cursor");
    assert_eq!(
        apis[1].get(&format!("/v1/timeline?cursor={cursor}")).status,
        400
    );
}
