//! `tag`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::operations::tag::{CreateTagRequest, ListTagsRequest};
use weir_lib::text::escape_text;
use weir_lib::{ApiResult, TagRecord};

use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct TagArguments {
    /// The new tag; without one, the tags are listed
    name: Option<String>,
    /// The revision that it names [default: HEAD]
    #[arg(value_name = "REV")]
    revision: Option<String>,
    /// List the tags
    #[arg(short, long, conflicts_with = "name")]
    list: bool,
}

/// Runs `tag`.
pub(crate) fn run_tag(
    arguments: TagArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let Some(name) = arguments.name else {
        let format_tag = |tag: &TagRecord| format!("{}  {}\n", tag.id, escape_text(&tag.name));
        return context.print_output(&client.run(&ListTagsRequest {})?, |list| {
            list.tags.iter().map(format_tag).collect()
        });
    };
    let request = CreateTagRequest {
        name,
        revision: arguments.revision,
    };
    context.print_output(&client.run(&request)?, |result| {
        let verb = if result.already_tagged {
            "Already tagged"
        } else {
            "Tagged"
        };
        format!("{verb} {} as {}", result.id, escape_text(&result.name))
    })
}
