# A paused mount server blocked the whole leaf

**Found by** a tester (a model).

**How it showed.** A starting daemon served nobody until that server resumed, and `worktree remove --force` hung.

**Cause.** The daemon mounted every tree before it accepted clients. Even a path to the tree's `.weir` can wait for its server, when the kernel's attributes of the root are outdated.

**Fix.** The daemon reaches a tree's state through a clone of the parent's mount without its submounts. Trees whose servers run are mounted on threads that are not joined, and the upkeep of other mounted trees has left the thread that accepts clients. A reclone first asks each sandbox's server for its version. A forced removal kills a server that does not answer in 3 s.

**Test.** `a_paused_server_blocks_no_other_tree_and_a_forced_removal_kills_it` in `crates/weir/tests/e2e/identities/isolation.rs`.
