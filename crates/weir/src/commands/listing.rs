//! Printing a paged list in bounded memory.

use std::io::Write;

use serde::Serialize;
use serde_json::{Map, Value};
use weir_console::context::CommandContext;
use weir_console::output::to_json_object;
use weir_format::limits::MAX_PAGE_SIZE;
use weir_lib::{ApiResult, Page, PageRequest, Revision};

use super::options::PageOptions;

/// Text starts with a small page, so that `weir log | head` reads little. Each later page is larger.
const FIRST_TEXT_PAGE_SIZE: usize = 256;
const PAGE_GROWTH_FACTOR: usize = 8;

/// One list, as text lines or as the array `field` of a JSON document.
pub(crate) struct Listing<'a, R> {
    pub field: &'static str,

    /// Returns a record's lines, each ending with a newline.
    pub format_record: &'a dyn Fn(&R) -> String,
}

impl<R: Serialize> Listing<'_, R> {
    /// Fetches and prints one page at a time, until the list ends or `options.limit` is reached.
    /// The document also has the fields of the revision that comes with the first page.
    pub(crate) fn print<P: Page<Record = R>>(
        self,
        options: &PageOptions,
        context: &CommandContext,
        mut fetch_page: impl FnMut(PageRequest) -> ApiResult<(P, Option<Revision>)>,
    ) -> ApiResult<()> {
        self.print_with_fields(options, context, |request| {
            let (page, revision) = fetch_page(request)?;
            Ok((
                page,
                revision.as_ref().map(to_json_object).unwrap_or_default(),
            ))
        })
    }

    /// As [`Listing::print`]. The document also has the first value of each field that comes with a page.
    pub(crate) fn print_with_fields<P: Page<Record = R>>(
        self,
        options: &PageOptions,
        context: &CommandContext,
        mut fetch_page: impl FnMut(PageRequest) -> ApiResult<(P, Map<String, Value>)>,
    ) -> ApiResult<()> {
        let limit = options.limit.map_or(usize::MAX, |limit| limit as usize);
        let mut cursor = options.cursor.clone();
        let mut printed_count = 0;
        let mut fields = Map::new();
        let mut page_size = if context.json {
            MAX_PAGE_SIZE
        } else {
            FIRST_TEXT_PAGE_SIZE
        };
        let mut output = if context.json {
            format!("{{\"{}\":[", self.field).into_bytes()
        } else {
            Vec::new()
        };
        loop {
            let request = PageRequest {
                limit: Some((limit - printed_count).min(page_size)),
                cursor,
            };
            page_size = MAX_PAGE_SIZE.min(page_size * PAGE_GROWTH_FACTOR);
            let (page, page_fields) = fetch_page(request)?;
            for (name, value) in page_fields {
                fields.entry(name).or_insert(value);
            }
            let (records, next_cursor) = page.into_parts();
            cursor = next_cursor;
            for record in &records {
                if context.json {
                    output.extend((printed_count > 0).then_some(b','));
                    serde_json::to_writer(&mut output, record).expect("records serialize to JSON");
                } else {
                    output.extend((self.format_record)(record).bytes());
                }
                printed_count += 1;
            }
            if cursor.is_none() || printed_count >= limit {
                break;
            }
            context.mark_json_array_open();
            context
                .get_output()
                .write_all(&std::mem::take(&mut output))?;
        }
        if context.json {
            fields.insert("next_cursor".to_owned(), cursor.into());
            writeln!(output, "],{}", &Value::Object(fields).to_string()[1..])?;
        }
        Ok(context.get_output().write_all(&output)?)
    }
}
