//! `push`.

use weir_lib::ApiResult;
use weir_lib::operations::push::PushRequest;

use crate::client::LeafClient;
use crate::context::Context;

/// Runs `push`.
pub fn run_push(client: &LeafClient, context: &Context) -> ApiResult<()> {
    context.print_output(&client.run(&PushRequest {})?, |result| {
        if result.acknowledged_by.is_empty() {
            "This leaf has nothing to push.".to_owned()
        } else {
            format_acknowledgement(&result.acknowledged_by)
        }
    })
}

/// Returns the sentence that names the acknowledging hubs.
pub fn format_acknowledgement(hubs: &[String]) -> String {
    format!("Acknowledged by {}.", hubs.join(" and "))
}
