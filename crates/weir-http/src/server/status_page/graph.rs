//! The layout of recent history as a graph with one row for each manifest.

use maud::{Markup, html};
use weir_format::Id;
use weir_lib::ManifestRecord;

/// Must equal the row height in style.css.
const ROW_PIXELS: usize = 26;
const COLUMN_PIXELS: usize = 14;
/// Later columns are drawn on top of this one, so that a merge of 1,000 heads keeps the page readable.
const LAST_COLUMN: usize = 23;
const COLOR_COUNT: usize = 6;

/// What one row draws. A column carries the edges that lead down to one parent.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Row {
    /// The column of the manifest's dot.
    column: usize,
    has_child: bool,
    /// The columns that cross the row without touching the dot.
    crossing_columns: Vec<usize>,
    parent_columns: Vec<usize>,
}

/// Assigns columns to `manifests`, in which children precede their parents.
pub(super) fn lay_out_rows(manifests: &[ManifestRecord]) -> Vec<Row> {
    let mut columns: Vec<Option<Id>> = Vec::new();
    let lay_out_row = |manifest: &ManifestRecord| {
        let child_column = columns.iter().position(|&id| id == Some(manifest.id));
        let column = child_column.unwrap_or_else(|| find_free_column(&mut columns));
        columns[column] = None;
        let crossing_columns = (0..columns.len())
            .filter(|&index| columns[index].is_some())
            .collect();
        let assign_column = |&parent: &Id| {
            let index = columns
                .iter()
                .position(|&id| id == Some(parent))
                .unwrap_or_else(|| match columns[column] {
                    None => column,
                    Some(_) => find_free_column(&mut columns),
                });
            columns[index] = Some(parent);
            index
        };
        let parent_columns = manifest
            .parents
            .iter()
            .take(LAST_COLUMN)
            .map(assign_column)
            .collect();
        Row {
            column,
            has_child: child_column.is_some(),
            crossing_columns,
            parent_columns,
        }
    };
    manifests.iter().map(lay_out_row).collect()
}

fn find_free_column(columns: &mut Vec<Option<Id>>) -> usize {
    columns.iter().position(Option::is_none).unwrap_or_else(|| {
        columns.push(None);
        columns.len() - 1
    })
}

impl Row {
    /// Draws the row as an SVG element.
    pub(super) fn render_svg(&self) -> Markup {
        let get_x = |column: usize| column.min(LAST_COLUMN) * COLUMN_PIXELS + COLUMN_PIXELS / 2;
        let get_class = |column: usize| format!("color-{}", column.min(LAST_COLUMN) % COLOR_COUNT);
        let (x, y) = (get_x(self.column), ROW_PIXELS / 2);
        let last_column = self
            .crossing_columns
            .iter()
            .chain(&self.parent_columns)
            .fold(self.column, |a, &b| a.max(b));
        html! {
            svg width=(get_x(last_column) + COLUMN_PIXELS / 2) height=(ROW_PIXELS) aria-hidden="true" {
                @for &column in self.crossing_columns.iter().take(LAST_COLUMN + 1) {
                    path class=(get_class(column)) d={ "M" (get_x(column)) " 0V" (ROW_PIXELS) } {}
                }
                @if self.has_child {
                    path class=(get_class(self.column)) d={ "M" (x) " 0V" (y) } {}
                }
                @for &column in &self.parent_columns {
                    @let end_x = get_x(column);
                    path class=(get_class(column)) d=(format!("M{x} {y}Q{end_x} {y} {end_x} {ROW_PIXELS}")) {}
                }
                circle class=(get_class(self.column)) cx=(x) cy=(y) r="4" {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_format::ManifestHeader;

    use super::*;

    #[test]
    fn a_fork_and_its_merge_use_two_columns() {
        let create_record = |(id, parents): (u8, &[u8])| {
            let parents = parents.iter().map(|&parent| Id([parent; 32])).collect();
            ManifestRecord::new(
                Id([id; 32]),
                ManifestHeader {
                    parents,
                    ..ManifestHeader::default()
                },
            )
        };
        let manifests = [(4, &[2, 3][..]), (3, &[1]), (2, &[1]), (1, &[])].map(create_record);
        let create_row =
            |column, has_child, crossing_columns: &[usize], parent_columns: &[usize]| Row {
                column,
                has_child,
                crossing_columns: crossing_columns.to_vec(),
                parent_columns: parent_columns.to_vec(),
            };
        let expected = [
            create_row(0, false, &[], &[0, 1]),
            create_row(1, true, &[0], &[1]),
            create_row(0, true, &[1], &[1]),
            create_row(1, true, &[], &[]),
        ];
        assert_eq!(lay_out_rows(&manifests), expected);
    }
}
