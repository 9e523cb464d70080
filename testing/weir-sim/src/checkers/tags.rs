//! A tag never moves, and an acknowledged one reaches every node, also through rebuilds of the group.

use std::collections::BTreeMap;

use weir_format::Id;
use weir_protocol::{Tag, TagOutcome};
use weir_sync::{find_tag, list_tags};

use super::accept_read;
use crate::cluster::Cluster;
use crate::node::Node;
use crate::report::{CheckResult, require};

#[derive(Default)]
pub(crate) struct TagChecker {
    /// The target of each tag, as the first answer about it had it.
    targets: BTreeMap<String, Id>,
}

impl TagChecker {
    /// Checks the answer of `node` to a request for `tag`.
    pub(crate) fn check_outcome(
        &mut self,
        node: &Node,
        tag: &Tag,
        outcome: TagOutcome,
    ) -> CheckResult {
        require!(
            outcome != TagOutcome::ProtectedBranch && outcome != TagOutcome::Taken(tag.target),
            Ledger,
            "{tag:?} got {outcome:?}"
        );
        let target = match outcome {
            TagOutcome::Taken(target) => target,
            _ => tag.target,
        };
        let expected = *self.targets.entry(tag.name.clone()).or_insert(target);
        require!(
            target == expected,
            Ledger,
            "{tag:?} got {outcome:?}, after the target {expected:?}"
        );
        let store = node.get_store().expect("the node has replied");
        if let Some(shown) = accept_read(node, find_tag(&store, &tag.name))? {
            require!(
                shown.as_ref().is_some_and(|shown| shown.target == expected),
                Ledger,
                "{} answered {tag:?} with {outcome:?}, and shows {shown:?}",
                node.name
            );
        }
        Ok(())
    }

    /// Checks that all nodes list the same tags, with each one that an answer has had.
    pub(crate) fn check_convergence(&self, cluster: &Cluster) -> CheckResult {
        let mut first_tags = None;
        for node_index in cluster.select_nodes(|_| true) {
            let node = &cluster.nodes[node_index];
            let result = list_tags(&node.get_store().expect("every node is running"));
            require!(
                result.is_ok(),
                P5,
                "{} lists no tags: {result:?}",
                node.name
            );
            let tags = result.expect("it was just checked");
            for (name, target) in &self.targets {
                let matching = tags.iter().filter(|tag| tag.name == *name);
                require!(
                    matching.map(|tag| tag.target).eq([*target]),
                    Ledger,
                    "{} lists {tags:?}, and {name} was acknowledged at {target:?}",
                    node.name
                );
            }
            let expected = first_tags.get_or_insert_with(|| tags.clone());
            require!(
                tags == *expected,
                P5,
                "{} lists {tags:?}, not {expected:?}",
                node.name
            );
        }
        Ok(())
    }
}
