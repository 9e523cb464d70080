//! Configures and starts the production state machine of a node.

use std::sync::Arc;

use weir_store::{RecoveryReport, StoreError, StoreWriter};
use weir_sync::{
    Access, Hub, HubOptions, Leaf, LeafOptions, StateMachine, Time, Token, Tuning, hash_token,
};

use crate::identities::{IdentityRouter, get_token};
use crate::node::{Node, Role};
use crate::operator::ADMIN_KEY;
use crate::scenario::LeafKind;

const REPOSITORY: &str = "simulation";
const TOKEN: &str = "secret";

pub(crate) fn start_machine(
    node: &Node,
    writer: StoreWriter,
    recovery: &RecoveryReport,
    tuning: Tuning,
    seed: u64,
    unix_time: u64,
    identities: &IdentityRouter,
) -> Result<Box<dyn StateMachine>, StoreError> {
    let (repository, name) = (REPOSITORY.to_owned(), node.name.clone());
    let hubs = node.configured_hubs.clone();
    let machine: Box<dyn StateMachine> = match &node.role {
        Role::Hub => {
            let secrets = identities.iterate_identities().map(get_token);
            let secrets = secrets.map(|secret| (secret.clone(), secret));
            let tokens = [("agents".to_owned(), TOKEN.to_owned())]
                .into_iter()
                .chain(secrets);
            let options = HubOptions {
                repository,
                name,
                hubs,
                tokens: Vec::from_iter(tokens.map(|(name, secret)| Token {
                    checks: vec!["unit".into()],
                    ..Token::new(&name, hash_token(&secret), Access::Write)
                })),
                admin_public_key: ADMIN_KEY.get_public_key(),
                recorded_position: node
                    .recorded_position
                    .as_ref()
                    .map(|(bytes, _)| bytes.clone()),
                seed,
                unix_time,
                tuning,
            };
            // The tip log shares the store's disk, so that each fault hits both.
            let disk = Arc::new(node.disk.clone());
            Box::new(Hub::new(Time::ZERO, options, writer, recovery, disk)?)
        }
        Role::Leaf(kind) => {
            let options = LeafOptions {
                repository,
                name,
                token: TOKEN.to_owned(),
                hubs,
                preferred_hub: None,
                use_relay: *kind == LeafKind::Relayed,
                scope: if let LeafKind::Scoped(scope) = kind {
                    Some(scope.clone())
                } else {
                    None
                },
                seed,
                unix_time,
                tuning,
            };
            let mut leaf = Leaf::new(Time::ZERO, options, writer)?;
            for identity in identities.iterate_identities() {
                leaf.restore_identity(identity, get_token(identity));
            }
            Box::new(leaf)
        }
    };
    Ok(machine)
}
