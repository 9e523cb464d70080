//! Which heads of a protected branch stay forks.

use std::collections::BTreeSet;

use weir_format::{Artifact, Entry, FileState, Id, Manifest, ManifestHeader, Mode, Record};
use weir_sync::JobKind;

use crate::support::{Cluster, make_blob, make_manifest, seconds};

#[test]
fn fork_that_lands_as_an_ancestor_of_a_task_is_closed_and_another_stays_open() {
    for is_leader_killed in [false, true] {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        let [landed_fork, other_fork] = [(); 2].map(|()| {
            let blob = make_blob(cluster.network.allocate_number(), 100);
            let manifest = make_manifest("main", &[root], Some(root), &[blob.reference()]);
            let id = manifest.id;
            cluster.push_to_hub(&leader, &[blob, manifest]).unwrap();
            id
        });
        let inner = cluster.push_task(&leader, landed_fork);
        let source = cluster.push_task(&leader, inner);
        let (tip, _) = cluster.land(&leader, source);
        if is_leader_killed {
            assert!(cluster.list_open_heads(&leader).contains(&landed_fork));
            cluster.network.kill(&leader);
        }
        cluster.run_for(seconds(2.0));
        assert_eq!(
            BTreeSet::from_iter(cluster.list_open_heads(&followers[0])),
            BTreeSet::from([tip, other_fork, inner])
        );
    }
}

/// Pushes a child of `root` that writes new content to one path, so that any two conflict.
fn push_conflicting_commit(cluster: &mut Cluster, hub: &str, branch: &str, root: Id) -> Id {
    let blob = make_blob(cluster.network.allocate_number(), 100);
    let header = ManifestHeader {
        parents: vec![root],
        branch: branch.to_owned(),
        ..ManifestHeader::default()
    };
    let entry = Entry {
        path: b"shared",
        file: Some(FileState {
            mode: Mode::File,
            content: blob.reference(),
        }),
    };
    let manifest = Manifest::build(&header, [entry]).unwrap();
    let id = manifest.id();
    let records = [blob, Record::from_artifact(&Artifact::Manifest(manifest))];
    cluster.push_to_hub(hub, &records).unwrap();
    cluster.run_for(seconds(0.01));
    id
}

#[test]
fn conflicting_fork_that_a_deposed_leader_retired_is_listed_until_it_lands() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    // The tip moves first, so that the fork needs a landing manifest.
    let first_task = cluster.push_task(&leader, root);
    cluster.land(&leader, first_task);
    let fork = push_conflicting_commit(&mut cluster, &leader, "main", root);
    let task = push_conflicting_commit(&mut cluster, &leader, "task", root);
    let request_id = cluster.begin_landing(&leader, fork);
    cluster.wait_until(|cluster| !cluster.list_open_heads(&leader).contains(&fork));
    cluster.isolate(&leader, &followers);
    assert!(cluster.wait_for_reply(&leader, request_id).is_err());
    let (tip, _) = cluster.land(&followers[0], task);
    cluster.network.blocked.clear();
    cluster.run_for(seconds(2.0));
    for hub in [&leader, &followers[0], &followers[1]] {
        let mut forks = cluster.list_open_heads(hub);
        forks.retain(|&head| head != tip);
        assert_eq!(forks.len(), 1);
        assert_eq!(cluster.list_parents(hub, forks[0]), [fork]);
    }

    let mut parents = [tip, fork];
    parents.sort();
    let resolution = make_manifest("resolution", &parents, None, &[]);
    cluster
        .push_to_hub(&leader, std::slice::from_ref(&resolution))
        .unwrap();
    let (tip, _) = cluster.land(&leader, resolution.id);
    cluster.run_for(seconds(1.0));
    assert_eq!(cluster.list_open_heads(&leader), [tip]);
}

#[test]
fn request_that_shares_a_landing_is_answered_once_the_source_is_closed() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, _) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    let request_ids = [(); 2].map(|()| cluster.begin_landing(&leader, source));
    let (landing, already_landed) = cluster.finish_landing(&leader, request_ids[1]);
    assert!(already_landed);
    assert!(!cluster.get_store(&leader).is_head(source).unwrap());
    assert_eq!(
        cluster.finish_landing(&leader, request_ids[0]),
        (landing, false)
    );
}

#[test]
fn hub_answers_already_landed_only_once_it_shows_the_source_as_closed() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (_, followers) = cluster.find_roles("hub-a");
    let hub = &followers[0];
    // It lands as an ancestor, so only a request for it closes it.
    let source = cluster.push_task(hub, root);
    let child = make_manifest("child", &[source], Some(source), &[]);
    let child_id = child.id;
    cluster.push_to_hub(hub, &[child]).unwrap();
    cluster.land(hub, child_id);
    cluster.run_for(seconds(1.0));
    cluster.network.get_node(hub).hung_job_kind = Some(JobKind::StoreFlush);
    let request_id = cluster.begin_landing(hub, source);
    cluster.run_for(seconds(0.3));
    cluster.network.get_node(hub).hung_job_kind = None;
    assert!(cluster.finish_landing(hub, request_id).1);
    assert!(!cluster.get_store(hub).is_head(source).unwrap());
}
