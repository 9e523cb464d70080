//! Turning a `REV` argument into a visible manifest.

use std::time::Instant;

use weir_format::Id;
use weir_node::Connectivity;
use weir_protocol::PASSED_SUFFIX;

use crate::context::Context;
use crate::history::hub_queries::{HUB_TIMEOUT, ask_hubs, start_id_lookup};
use crate::history::published_heads::replace_withheld_head;
use crate::leaf::Session;
use crate::local::strip_branch_prefix;
use crate::operations::branch::{fetch_passed_tip, refresh_branch};
use crate::text::escape_text;
use crate::{
    ApiError, ApiResult, ErrorCode, HubClient, LogQuery, ManifestRecord, PageRequest, Queries,
    Revision,
};

/// Names the checked-out manifest, even if someone has pushed a branch with this name.
pub(crate) const CURRENT_REVISION: &str = "HEAD";

/// How long a scoped leaf waits for a manifest before it asks a hub whether the id is a git commit's.
const GIT_ID_LOOKUP_DELAY: std::time::Duration = std::time::Duration::from_secs(1);

/// Resolves `text` without waiting for a push, with a notice if it is a branch that has several open heads. A scoped
/// leaf with a daemon fetches a manifest that a hub shows.
pub(crate) fn resolve_revision(
    text: &str,
    queries: &dyn Queries,
    session: &Session,
    context: &Context,
) -> ApiResult<Revision> {
    let wait_for_id = &|id: Id| {
        if queries.is_local()
            && !session.leaf.queries.store().is_visible(id)?
            && let Some(id) = resolve_id_on_hub(id, session, context)
        {
            session.leaf.wait_until_visible(id, context)?;
        }
        Ok(())
    };
    Resolver {
        queries,
        wait_for_id,
        skips_withheld_heads: false,
        session,
        context,
    }
    .resolve(text)
}

/// Resolves `text` on this leaf. A full id that is not visible yet is waited for, within the timeout.
pub(crate) fn wait_for_revision(
    text: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<Revision> {
    let wait_for_id = &|id| wait_for_manifest_or_git_id(id, session, context);
    let resolver = Resolver {
        queries: &session.leaf.queries,
        wait_for_id,
        skips_withheld_heads: true,
        session,
        context,
    };
    let revision = resolver.resolve(text)?;
    if text != CURRENT_REVISION {
        session.leaf.wait_until_published(revision.id, context)?;
    }
    Ok(revision)
}

/// Waits for the manifest `id`. A scoped leaf meanwhile asks whether `id` is a git commit's, and then waits for that.
fn wait_for_manifest_or_git_id(id: Id, session: &Session, context: &Context) -> ApiResult<()> {
    // A manifest's id needs no question to a hub, so the fetch comes first.
    let lookup_time = Instant::now() + GIT_ID_LOOKUP_DELAY.min(context.get_timeout() / 4);
    let (mut lookup, mut imported_id) = (None, None);
    let result = session.leaf.poll_until_visible(id, context, || {
        if lookup.is_none() && Instant::now() >= lookup_time && can_fetch_beyond_scope(session) {
            lookup = Some(start_id_lookup(id, session, context)?);
        }
        let answer = lookup
            .as_ref()
            .and_then(|receiver| receiver.try_recv().ok());
        imported_id = answer.filter(|&answer| answer != id);
        match imported_id {
            Some(_) => Err(ApiError::new(
                ErrorCode::UnknownId,
                "the id is a git commit's",
            )),
            None => Ok(()),
        }
    });
    imported_id.map_or(result, |id| session.leaf.wait_until_visible(id, context))
}

/// Returns whether `text` is an ancestor of `HEAD`, and so means another manifest after it has been checked out.
pub(crate) fn is_relative_to_current(text: &str) -> bool {
    matches!(split_ancestor_suffix(text), (CURRENT_REVISION, 1..))
}

/// Returns the checked-out manifest, or fails if the working tree has none yet.
pub(crate) fn require_current_id(session: &Session, context: &Context) -> ApiResult<Id> {
    session.get_current_id(context)?.ok_or_else(|| {
        ApiError::new(
            ErrorCode::InvalidState,
            "this working tree has no revision checked out",
        )
        .with_hint("run `weir checkout REV`, or `weir commit -m MESSAGE` in a new repository")
    })
}

/// Returns a hub's answer to `query`, if the leaf is scoped and could fetch what that names.
fn ask_beyond_scope<T>(
    session: &Session,
    context: &Context,
    query: impl Fn(&HubClient) -> ApiResult<T>,
) -> Option<ApiResult<T>> {
    can_fetch_beyond_scope(session).then(|| ask_hubs(session, context, HUB_TIMEOUT, query))
}

fn can_fetch_beyond_scope(session: &Session) -> bool {
    let leaf = session.leaf;
    leaf.connectivity != Connectivity::Offline && !leaf.node.get_config().scope.is_full()
}

/// Returns the manifest that a hub shows for `id`, which may also be the SHA-256 id of a git commit.
fn resolve_id_on_hub(id: Id, session: &Session, context: &Context) -> Option<Id> {
    let result = ask_beyond_scope(session, context, |hub| {
        hub.resolve_revision(&id.to_string())
    });
    Some(result?.ok()?.id)
}

struct Resolver<'a> {
    queries: &'a dyn Queries,
    /// Is called before a manifest is looked up by its id.
    wait_for_id: &'a dyn Fn(Id) -> ApiResult<()>,
    /// Whether a branch's name may pass over a head that another tree has not pushed.
    skips_withheld_heads: bool,
    session: &'a Session<'a>,
    context: &'a Context,
}

impl Resolver<'_> {
    fn resolve(&self, text: &str) -> ApiResult<Revision> {
        let revision = self.resolve_text(text)?;
        self.session.leaf.recent_manifests.record_use(revision.id);
        Ok(revision)
    }

    fn resolve_text(&self, text: &str) -> ApiResult<Revision> {
        let (name, generation_count) = split_ancestor_suffix(text);
        let revision = match self.resolve_name(name) {
            Ok(revision) => revision,
            // An HTTP write may make a branch such as `a~1`.
            Err(error) if error.code == ErrorCode::NotFound && name != text => {
                return self
                    .resolve_name(text)
                    .map_err(|_| self.add_hint(error, name));
            }
            Err(error) => return Err(self.add_hint(error, name)),
        };
        let id = (0..generation_count).try_fold(revision.id, |id, _| self.find_parent(id))?;
        if generation_count > 0 {
            (self.wait_for_id)(id)?;
        }
        if name != text
            && name != CURRENT_REVISION
            && let Ok(head) = self.resolve_name(text)
        {
            let message = format!(
                "{text} is both an ancestor, {id}, and a branch, at {}",
                head.id
            );
            return Err(ApiError::new(ErrorCode::AmbiguousRevision, message)
                .with_hint("pass one of the two ids")
                .with_detail("candidates", [id, head.id]));
        }
        Ok(Revision { id, ..revision })
    }

    fn resolve_name(&self, name: &str) -> ApiResult<Revision> {
        if name == CURRENT_REVISION {
            return Ok(Revision {
                id: require_current_id(self.session, self.context)?,
                head_count: None,
            });
        }
        if name.parse::<Id>().is_ok() {
            (self.wait_for_id)(self.session.leaf.queries.resolve_id(name)?)?;
        } else if self.queries.is_local()
            && let Some(branch) = name.strip_suffix(PASSED_SUFFIX)
            && self.session.leaf.is_protected(branch, self.context)?
        {
            fetch_passed_tip(branch, self.session, self.context)?;
        } else if self.queries.is_local()
            && let Some(id) = self.session.leaf.queries.find_tagged_id(name)?
        {
            self.fetch_tag_target(name, id)?;
        } else if self.queries.is_local()
            && let Err(error) = refresh_branch(
                strip_branch_prefix(name).unwrap_or(name),
                self.session,
                self.context,
            )
            && self.session.leaf.queries.resolve_id(name).is_err()
        {
            // `name` is not an id prefix, which would need no hub.
            return Err(error);
        }
        let mut revision = match self.queries.resolve_revision(name) {
            Err(error)
                if matches!(error.code, ErrorCode::NotFound | ErrorCode::UnknownId)
                    && name.parse::<Id>().is_err() =>
            {
                self.resolve_prefix_on_hub(name).ok_or(error)??
            }
            result => result?,
        };
        let (leaf, branch) = (self.session.leaf, strip_branch_prefix(name).unwrap_or(name));
        if self.skips_withheld_heads
            && leaf.is_withheld(revision.id)
            && leaf.queries.find_tagged_id(name)?.is_none()
            && leaf
                .queries
                .history()
                .read_manifest(revision.id)?
                .header()
                .branch
                == branch
        {
            revision = replace_withheld_head(branch, revision, self.session, self.context)?;
        }
        if let Some(head_count) = revision.head_count {
            self.context.report_notice(&format!(
                "{} has {head_count} open heads; using the newest, {:.12}",
                escape_text(name),
                revision.id
            ));
        }
        Ok(revision)
    }

    /// Every leaf has all tags, but a scoped one fetches a target only when it is named.
    fn fetch_tag_target(&self, name: &str, id: Id) -> ApiResult<()> {
        let leaf = self.session.leaf;
        if !leaf.queries.list_open_heads(name)?.is_empty() {
            self.context.report_notice(&escape_text(&format!(
                "using the tag {name}; the branch of that name is refs/heads/{name}"
            )));
        }
        if leaf.connectivity != Connectivity::Offline {
            return leaf.wait_until_visible(id, self.context);
        }
        leaf.queries.require_visible(id)
    }

    /// Resolves the start of a manifest's or a git commit's id that is outside the leaf's scope.
    fn resolve_prefix_on_hub(&self, name: &str) -> Option<ApiResult<Revision>> {
        if !self.queries.is_local() || !name.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return None;
        }
        let result =
            ask_beyond_scope(self.session, self.context, |hub| hub.resolve_revision(name))?;
        Some(result.and_then(|revision| (self.wait_for_id)(revision.id).map(|()| revision)))
    }

    /// Returns the mainline parent of `id`, if it has exactly one. A pointer to a git commit has that commit's.
    fn find_parent(&self, id: Id) -> ApiResult<Id> {
        let mut manifest = self.read_manifest(id)?;
        while manifest.git_pointer {
            manifest = self.read_manifest(manifest.parents[0])?;
        }
        if let (Some(parent_id), _) | (None, &[parent_id]) =
            (manifest.mainline_parent, &manifest.parents[..])
        {
            return Ok(parent_id);
        }
        let mut parents = Vec::new();
        for &parent_id in &manifest.parents {
            if self.read_manifest(parent_id)?.branch == manifest.branch {
                parents.push(parent_id);
            }
        }
        match parents[..] {
            [parent_id] => Ok(parent_id),
            _ if manifest.parents.is_empty() => Err(ApiError::new(
                ErrorCode::NotFound,
                format!("{id:.12} has no parent"),
            )),
            _ => {
                let message = format!(
                    "{id:.12} is a merge with {} of its parents on {}",
                    parents.len(),
                    manifest.branch
                );
                Err(ApiError::new(ErrorCode::AmbiguousRevision, message)
                    .with_hint(format!(
                        "pass the id of a parent; `weir log {id:.12} --limit 1 --json` lists them"
                    ))
                    .with_detail("candidates", manifest.parents))
            }
        }
    }

    /// Asks a hub about a manifest outside the scope, which spares fetching its files.
    fn read_manifest(&self, id: Id) -> ApiResult<ManifestRecord> {
        let query = LogQuery {
            start: Some(id),
            ..LogQuery::default()
        };
        let page = PageRequest {
            limit: Some(1),
            cursor: None,
        };
        let mut page = if self.queries.is_local()
            && !self.session.leaf.queries.store().is_visible(id)?
            && let Some(Ok(page)) = ask_beyond_scope(self.session, self.context, |hub| {
                hub.list_manifests(&query, &page)
            }) {
            page
        } else {
            (self.wait_for_id)(id)?;
            self.queries.list_manifests(&query, &page)?
        };
        page.manifests
            .pop()
            .ok_or_else(|| ApiError::new(ErrorCode::Internal, format!("the log of {id} is empty")))
    }

    /// Explains the likeliest reason why nothing is called `name`.
    fn add_hint(&self, error: ApiError, name: &str) -> ApiError {
        let leaf = self.session.leaf;
        let hint = if error.code != ErrorCode::NotFound {
            return error;
        } else if name.starts_with("origin/") {
            "there are no remote branches: leave out `origin/`"
        } else if name.contains("..") && !name.contains("../") {
            "the only ranges are `weir log A..B` and `weir diff A...B`; `weir diff A B` compares two revisions"
        } else if !name.is_empty()
            && self
                .context
                .resolve_path(name.as_ref())
                .symlink_metadata()
                .is_ok()
        {
            "for a file, run `weir diff -- PATH`, `weir log -- PATH` or `weir restore PATH`"
        } else if leaf.connectivity == Connectivity::Offline
            && !leaf.node.get_config().scope.is_full()
        {
            "only a daemon asks a hub about a branch outside this leaf's scope: run `weir daemon start`"
        } else if leaf.connectivity != Connectivity::Daemon {
            "no daemon is running, so run `weir pull` first; `weir heads` lists the branches"
        } else {
            return error;
        };
        error.with_hint(hint)
    }
}

/// Splits `text` into a name and the generations that its `~N`, `~` and `^` suffixes go back.
pub(crate) fn split_ancestor_suffix(text: &str) -> (&str, usize) {
    let mut name = text;
    let mut generation_count = 0_usize;
    loop {
        let suffix = match name.strip_suffix(['^', '~']) {
            Some(rest) => Some((rest, 1)),
            None => name
                .rsplit_once('~')
                .and_then(|(rest, digits)| Some((rest, digits.parse().ok()?))),
        };
        let Some((rest, count)) = suffix else {
            return (name, generation_count);
        };
        name = rest;
        generation_count = generation_count.saturating_add(count);
    }
}
