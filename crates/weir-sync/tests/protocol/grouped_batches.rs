//! Batches that arrive together, and are verified together.

use weir_format::{Batch, Origin, Record};
use weir_store::Presence;
use weir_sync::{Message, NodeState};

use crate::support::*;

fn start_cluster() -> (Cluster, [Origin; 2]) {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf("leaf", "hub-a");
    cluster.wait_for_state("leaf", NodeState::Serving);
    (cluster, [Origin(1 << 63 | 2), Origin(1 << 63 | 4)])
}

fn send_together(cluster: &mut Cluster, batches: &[(Origin, u64, &Record)]) {
    let mut frames = Vec::new();
    for &(origin, sequence, record) in batches {
        Message::Batch(Batch::from_records(
            origin,
            sequence,
            std::slice::from_ref(record),
        ))
        .write_frame(&mut frames);
    }
    cluster
        .network
        .inject_frames("hub-a", "leaf", frames.into());
    cluster.run_for(seconds(0.005));
}

#[test]
fn a_batch_waits_for_the_queued_batch_that_lent_its_base_and_follows_it_at_once() {
    let (mut cluster, [base_batch, delta_batch]) = start_cluster();
    let (first, base) = (make_blob(1, 500), make_blob(2, 500));
    let delta = make_delta(&base, "edit");
    send_together(
        &mut cluster,
        &[(base_batch, 2, &base), (delta_batch, 1, &delta)],
    );
    assert_eq!(
        cluster.get_store("leaf").get_presence(delta.reference()),
        Ok(Presence::Absent)
    );
    send_together(&mut cluster, &[(base_batch, 1, &first)]);
    assert!(
        cluster
            .get_store("leaf")
            .read_blob(delta.id)
            .unwrap()
            .is_some()
    );
}

#[test]
fn a_batch_that_took_its_base_from_an_invalid_batch_is_not_appended() {
    let (mut cluster, [base_batch, delta_batch]) = start_cluster();
    let base = make_blob(1, 500);
    let delta = make_delta(&base, "edit");
    let invalid = Record {
        payload: make_blob(2, 500).payload,
        ..base
    };
    send_together(
        &mut cluster,
        &[(base_batch, 1, &invalid), (delta_batch, 1, &delta)],
    );
    cluster.run_for(seconds(1.0));
    for record in [&invalid, &delta] {
        assert_eq!(
            cluster.get_store("leaf").get_presence(record.reference()),
            Ok(Presence::Absent)
        );
    }
}

/// A job takes 0.5 ms here, so one for each batch would take half a second.
#[test]
fn batches_that_wait_for_each_other_are_verified_in_few_jobs() {
    for origin_count in [1, 2] {
        let (mut cluster, origins) = start_cluster();
        let mut base = make_blob(1, 500);
        let mut records = vec![base.clone()];
        for _ in 0..1000 {
            let delta = make_delta(&base, "x");
            base.id = delta.id;
            base.payload = [&base.payload[..], b"x"].concat().into();
            records.push(delta);
        }
        let batches = Vec::from_iter(records.iter().enumerate().map(|(index, record)| {
            let sequence = (index / origin_count + 1) as u64;
            (origins[index % origin_count], sequence, record)
        }));
        let get_last_presence = |cluster: &Cluster| {
            let store = cluster.get_store("leaf");
            store.get_presence(base.reference()).unwrap()
        };
        send_together(&mut cluster, &batches[1..]);
        assert_eq!(get_last_presence(&cluster), Presence::Absent);
        send_together(&mut cluster, &batches[..1]);
        assert_ne!(get_last_presence(&cluster), Presence::Absent);
    }
}
