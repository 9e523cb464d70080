//! `reclone`.

use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::text::format_count;

use crate::client::LeafClient;

/// Runs `reclone`.
pub(crate) fn run_reclone(client: &LeafClient, context: &CommandContext) -> ApiResult<()> {
    context.print_output(&client.reclone_leaf()?, |result| {
        format!(
            "Freed {} MB. The new store has {} in {} MB.",
            result.freed_bytes / 1_000_000,
            format_count(result.visible_count, "manifest"),
            result.store_bytes.div_ceil(1_000_000)
        )
    })
}
