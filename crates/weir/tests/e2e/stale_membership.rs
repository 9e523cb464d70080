//! Administration commands while both hubs that hold an acknowledged change are down.

use weir_lib::HubClient;
use weir_node::provision::generate_token;
use weir_node::{AdminConfig, ClientConfig};
use weir_sync::{Access, AdminChange, AdminKey, HubAddress, NodeState, hash_token};

use crate::support::hubs::{block_on, push_records};
use crate::support::{
    Cluster, CommandExt, Outcome, TEST_TIMEOUT, build_command, get_string, wait_until,
};

fn run_weir(cluster: &Cluster, command_line: &str) -> Outcome {
    let mut command = build_command(["--json"]);
    command
        .args(command_line.split(' '))
        .arg("--directory")
        .arg(cluster.get_directory())
        .run()
}

/// Has `changes` acknowledged by hub-1 and hub-2 alone, and leaves hub-3 and hub-4 stopped.
fn publish_to_two_hubs(cluster: &Cluster, changes: &[AdminChange]) {
    ["hub-3", "hub-4"]
        .into_iter()
        .for_each(|name| cluster.kill_hub(name));
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let key = AdminKey::from_seed(&admin.admin_private_key);
    let records: Vec<_> = changes
        .iter()
        .map(|change| key.sign_change(change).unwrap())
        .collect();
    wait_until("the changes are acknowledged", || {
        block_on(push_records(&admin.client, "hub-1", &records, false)).is_ok()
    });
}

fn is_accepted_by(cluster: &Cluster, hub_name: &str, secret: &str) -> bool {
    let config = ClientConfig {
        token: secret.to_owned(),
        ..cluster.load_client_config()
    };
    let hub = HubClient::connect(&config, hub_name, TEST_TIMEOUT).unwrap();
    hub.get_status().is_ok()
}

#[test]
fn commands_give_no_final_answer_until_at_most_one_hub_is_absent() {
    let cluster = Cluster::start(4);
    let [old_secret, leaked_secret] = ["rotated", "leaked"].map(|name| {
        get_string(
            &run_weir(&cluster, &format!("token create {name}")).expect_json(),
            "token",
        )
    });
    let [(new_token, new_secret), (rotated_token, rotated_secret)] =
        ["new", "rotated"].map(|name| generate_token(name, Access::Write, None));
    let hub = HubAddress {
        name: "hub-5".to_owned(),
        address: "127.0.0.1:1".to_owned(),
    };
    let changes = [
        AdminChange::AddToken(new_token),
        AdminChange::RevokeToken {
            hash: hash_token(&old_secret),
        },
        AdminChange::AddToken(rotated_token),
        AdminChange::AddHub { hub, generation: 1 },
    ];
    publish_to_two_hubs(&cluster, &changes);
    ["hub-1", "hub-2"]
        .into_iter()
        .for_each(|name| cluster.kill_hub(name));
    let _stale_hubs = ["hub-3", "hub-4"].map(|name| cluster.spawn_hub(name));
    ["hub-3", "hub-4"]
        .into_iter()
        .for_each(|name| drop(cluster.wait_for_state(name, NodeState::Serving)));

    for command_line in [
        "token revoke new",
        "token revoke rotated",
        "token revoke leaked",
        "token create new",
        "token list",
        "cluster remove-hub hub-5",
        "cluster replace-hub hub-5 hub-6",
    ] {
        let error = run_weir(&cluster, command_line).expect_error(4, "unavailable");
        assert!(
            get_string(&error, "message").contains("hub-1, hub-2"),
            "{error}"
        );
    }
    assert!(
        !is_accepted_by(&cluster, "hub-3", &leaked_secret),
        "a known token is revoked all the same"
    );

    let _holders = ["hub-1", "hub-2"].map(|name| cluster.spawn_hub(name));
    ["hub-1", "hub-2"]
        .into_iter()
        .for_each(|name| drop(cluster.wait_for_state(name, NodeState::Serving)));
    // hub-5 never starts, so one hub is still absent.
    run_weir(&cluster, "token revoke absent").expect_error(1, "not_found");
    run_weir(&cluster, "token create new").expect_error(1, "already_exists");
    for (name, secret) in [("new", new_secret), ("rotated", rotated_secret)] {
        assert!(is_accepted_by(&cluster, "hub-1", &secret));
        run_weir(&cluster, &format!("token revoke {name}")).expect_success();
        assert!(!is_accepted_by(&cluster, "hub-1", &secret));
    }
    run_weir(&cluster, "cluster remove-hub hub-5").expect_success();
}
