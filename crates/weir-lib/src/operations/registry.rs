//! Finds an operation by its name.

use super::Operation;

/// Work that is generic in the operation, such as parsing and running a request.
pub trait OperationVisitor {
    /// The result of the work.
    type Output;

    /// Does the work for the operation `R`.
    fn visit<R: Operation>(self) -> Self::Output;
}

macro_rules! register_operations {
    ($($module:ident::$request:ident,)*) => {
        /// The name of every operation.
        pub const OPERATION_NAMES: &[&str] = &[$(super::$module::$request::NAME,)*];

        /// Calls `visitor` for the operation `name`, if there is one.
        pub fn visit_operation<V: OperationVisitor>(name: &str, visitor: V) -> Option<V::Output> {
            match name {
                $(super::$module::$request::NAME => {
                    Some(visitor.visit::<super::$module::$request>())
                })*
                _ => None,
            }
        }
    };
}

register_operations! {
    blame::BlameRequest,
    blob::PutBlobsRequest,
    branch::ListBranchesRequest,
    check::ListChecksRequest,
    check::SetCheckRequest,
    tag::CreateTagRequest,
    tag::ListTagsRequest,
    cat::CatRequest,
    checkout::CheckoutRequest,
    clone::PopulateRequest,
    close::CloseRequest,
    commit::PreviewCommitRequest,
    commit::CommitRequest,
    deferred::DeferredRequest,
    diff::DiffRequest,
    files::FilesRequest,
    git::ExportStreamRequest,
    git::FinishImportRequest,
    worktree::InitializeGitRequest,
    heads::HeadsRequest,
    land::LandRequest,
    log::LogRequest,
    merge::MergeRequest,
    merge::AbortMergeRequest,
    merge_base::MergeBaseRequest,
    merged_files::MergedFilesRequest,
    pause::PauseBranchRequest,
    pause::ResumeBranchRequest,
    pull::PullRequest,
    push::PushRequest,
    resolve::ResolveRequest,
    restore::RestoreRequest,
    revert::CherryPickRequest,
    revert::RevertRequest,
    scope::WidenScopeRequest,
    show::ShowRequest,
    status::StatusRequest,
    status::HubStatusRequest,
    store::StoreRequest,
    wait::WaitRequest,
    worktree::AddWorktreeRequest,
    worktree::ListWorktreesRequest,
    worktree::RemoveWorktreeRequest,
    worktree::SetWorktreeTokenRequest,
}
