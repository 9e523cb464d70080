# An import on a scoped leaf reopened landed branches

**Found by** the developer (a model) of [a related fix](scoped-import-drops-refs.md), and repeated with 0.6.0.

**How it showed.** A scoped leaf imported an unchanged source. A branch that `weir land` had closed was open again, one that an agent had continued had a second head, and an open one got a pointer. A full leaf changed nothing.

**Cause.** The import took a stored commit that is no head for one that git has [rewound to](import-ignores-rewound-branch.md), unless the branch's heads showed otherwise. A scoped leaf lacks those heads.

**Fix.** It sends each branch's commit to a hub, which makes a full leaf's decision. With a hub of 0.6.0 the leaf still decides by itself.

**Rejected.** Fetching the heads: the decision also needs the commits between them and git's.

**Cost.** One more request for each 2,048 branches. Not measured.

**Test.** `import_of_an_unchanged_source_changes_no_head_on_any_leaf`, in crates/weir/tests/e2e/git/outdated_leaves.rs.
