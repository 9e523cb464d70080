//! What an old task costs, in lookups of the store's index, on landings that a leader has made.

use weir_format::Id;
use weir_landing::select_landed_manifests;
use weir_store::disk::Cancellation;

use crate::support::Fixture;

/// A walk takes at least four for each landing.
const MAX_LOOKUP_COUNT: u64 = 100;
const LANDING_COUNT: usize = 1000;

fn land_tasks(fixture: &mut Fixture, landing_count: usize) {
    for index in 0..landing_count {
        let (tip, text) = (fixture.get_tip("main"), index.to_string());
        let source = fixture.commit(&format!("task-{index}"), &[tip], &[("counter", &text)]);
        fixture.land_cleanly(source);
    }
}

#[track_caller]
fn run_with_few_lookups<T>(work: impl FnOnce() -> T) -> T {
    let result = Cancellation::default().run_reads(MAX_LOOKUP_COUNT, work);
    result.expect("the work stays within MAX_LOOKUP_COUNT")
}

/// Returns a task that forked from the first landing, in its second, and that landing.
fn create_old_task() -> (Fixture, Id, Id) {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    let first = fixture.commit("first", &[root], &[("first", "first")]);
    let fork_point = fixture.land_cleanly(first);
    let landing_time = fixture.read_header(fork_point).time_microseconds;
    assert_eq!(landing_time % 1_000_000, 0);
    let previous_time = std::mem::replace(&mut fixture.time_microseconds, landing_time);
    let task = fixture.commit("old", &[fork_point], &[("old", "old")]);
    fixture.time_microseconds = previous_time;
    land_tasks(&mut fixture, LANDING_COUNT);
    (fixture, task, fork_point)
}

#[test]
fn queries_about_an_old_task_take_few_lookups() {
    let (fixture, task, fork_point) = create_old_task();
    let (tip, history) = (fixture.get_tip("main"), &fixture.history);
    let bases = run_with_few_lookups(|| history.find_merge_bases(task, tip));
    assert_eq!(bases.unwrap(), [fork_point]);
    let heads = run_with_few_lookups(|| history.find_independent_heads(&[fork_point, tip]));
    assert_eq!(heads.unwrap(), [tip]);
    let infos = [task, fork_point].map(|id| fixture.store.get_manifest_info(id).unwrap().unwrap());
    let landed_ids =
        run_with_few_lookups(|| select_landed_manifests(&fixture.store, tip, &infos.each_ref()));
    assert_eq!(landed_ids.unwrap(), [fork_point]);
}

#[test]
fn a_new_leader_lands_an_old_task_with_few_lookups() {
    let (mut fixture, task, _) = create_old_task();
    fixture.elect_leader();
    fixture.run_until_idle();
    let ticket = fixture.submit(task, "main");
    fixture.poll();
    while let Some(job) = fixture.host.jobs.pop_front() {
        let output = run_with_few_lookups(|| job.run());
        fixture.leader.finish_job(output, &mut fixture.host);
        fixture.poll();
    }
    fixture.drain();
    assert_eq!(
        fixture.get_landing(ticket),
        (fixture.get_tip("main"), false)
    );
}
