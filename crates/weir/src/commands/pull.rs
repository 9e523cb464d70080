//! `pull`.

use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::pull::{PullRequest, PullResult};
use weir_lib::text::format_count;

use crate::client::LeafClient;

/// Runs `pull`.
pub(crate) fn run_pull(client: &LeafClient, context: &CommandContext) -> ApiResult<()> {
    context.print_output(&client.run(&PullRequest {})?, format_summary)
}

/// Returns the sentence that counts the leaf's manifests.
pub(crate) fn format_summary(result: &PullResult) -> String {
    let visible = format_count(result.summary.visible_count, "manifest");
    let deferred_count = result.summary.deferred_count;
    format!("This leaf has {visible} visible, and {deferred_count} deferred.")
}
