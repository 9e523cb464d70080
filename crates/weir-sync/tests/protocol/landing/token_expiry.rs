//! The leader evaluates a token's expiry when it uses the token's name.

use weir_sync::{AdminChange, Input, hash_token};

use crate::administration::{apply_change, make_token};
use crate::support::*;

#[test]
fn a_token_that_replaced_a_revoked_one_lands_once_the_leaders_clock_is_corrected() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let other_hub = &followers[0];
    let AdminChange::AddToken(mut token) = make_token("new secret", Some(3600)) else {
        unreachable!()
    };
    token.name = "writer".to_owned();
    let revocation = AdminChange::RevokeToken {
        hash: hash_token(WRITE_TOKEN),
    };
    for change in [revocation, AdminChange::AddToken(token)] {
        apply_change(&mut cluster, other_hub, &change);
    }
    cluster.start_leaf_with("leaf", other_hub, |options| {
        options.token = "new secret".to_owned()
    });
    let source = cluster.push_task(other_hub, root);
    cluster
        .network
        .give_input(&leader, Input::WallClock { unix_time: 7200 });
    // A change of the membership makes the leader look at the tokens again.
    apply_change(&mut cluster, other_hub, &make_token("other", None));
    cluster.run_for(seconds(0.1));
    let request_id = cluster.begin_landing("leaf", source);
    cluster.run_for(seconds(1.0));
    assert_eq!(cluster.get_shown_tip(other_hub), Some(root));
    cluster
        .network
        .give_input(&leader, Input::WallClock { unix_time: 10 });
    cluster.wait_for_reply("leaf", request_id).unwrap();
    assert_ne!(cluster.get_shown_tip(other_hub), Some(root));
}
