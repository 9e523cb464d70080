//! Known issues of landings and their reports.

use serde_json::json;

use crate::http::{Api, build_manifest};
use crate::landing::{list_main_files, start_repository};
use crate::submodules::can_revert_offline_without_list;
use crate::support::proxy::{BLOCKED, Network};
use crate::support::{Agent, Cluster, get_string, wait_until};

fn commit_file(agent: &Agent, path: &str) -> String {
    agent.write_file(path, path);
    get_string(&agent.run_json(&["commit", "-m", path]), "id")
}

#[test]
#[should_panic(expected = "known issue: the revert keeps a commit of the landing")]
fn revert_of_a_landing_id_undoes_every_commit_of_a_fast_forward() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_file(&agent, "first");
    commit_file(&agent, "second");
    let landing_id = get_string(&agent.run_json(&["push"]), "landing_id");
    agent.run_json(&["revert", &landing_id, "--push"]);
    assert_eq!(
        list_main_files(&agent),
        ["config"],
        "known issue: the revert keeps a commit of the landing"
    );
}

#[test]
#[should_panic(expected = "known issue: the hubs name different pushers")]
fn hubs_agree_on_the_pusher_of_a_commit_that_two_tokens_pushed_concurrently() {
    let cluster = Cluster::start(4);
    let token = cluster.run_admin_command(&["token", "create", "second"]);
    let authorization = format!("Bearer {}", get_string(&token.expect_json(), "token"));
    let network = Network::interpose(&cluster);
    let apis = [
        Api::connect(&cluster, "hub-1"),
        Api::connect(&cluster, "hub-3").with_authorization(&authorization),
    ];
    let is_in_first_half = |hub: &str| ["hub-1", "hub-2"].contains(&hub);
    network.set_rates(BLOCKED, |sender, receiver| {
        is_in_first_half(sender) != is_in_first_half(receiver)
    });
    let mut manifest = build_manifest(&[], "Twice", json!([]));
    manifest["branch"] = "task".into();
    let ids = apis.each_ref().map(|api| api.push_manifest(&manifest));
    assert_eq!(ids[0], ids[1]);
    network.heal();
    // Each hub has the other's batch once it shows a later write of that hub.
    for (index, api) in apis.iter().enumerate() {
        manifest["message"] = format!("Later {index}").into();
        let target = format!("/v1/manifests/{}", api.push_manifest(&manifest));
        wait_until("the later write has arrived", || {
            apis[1 - index].get(&target).status == 200
        });
    }
    let [first, second] = apis.map(|api| {
        let record = api.get(&format!("/v1/manifests/{}", ids[0])).expect_json();
        get_string(&record, "pushed_by")
    });
    assert_eq!(
        first, second,
        "known issue: the hubs name different pushers"
    );
}

#[test]
#[should_panic(expected = "known issue: the revert searches the history for submodules")]
fn scoped_leaf_reverts_a_new_file_offline_although_no_commit_lists_the_submodules() {
    assert!(
        can_revert_offline_without_list("new"),
        "known issue: the revert searches the history for submodules"
    );
}
