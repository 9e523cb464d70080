//! Lists the files that a recovery rewrites, and saves the content that the repository lacks.
//!
//! No timestamp shows an edit of these files. But that proves nothing during an unfinished update, or if the clock was
//! set back.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use weir_format::escape_path;
use weir_os::files::{allow_absence, replace_file, sync_directory};

use super::plan::{Action, PathState, check_is_stored};
use crate::disk::{DirectoryCursor, open_file};
use crate::error::IoContext;
use crate::open_tree::OpenTree;
use crate::{Result, TreeContext};

/// The list of repaired paths, relative to the root. Each line has a path, a tab and what was found there.
pub const REPAIR_REPORT_PATH: &str = ".weir/repaired/paths";

/// Durably adds the files of `actions` to the report, and returns how many it lists.
pub(super) fn report_repairs<'a>(
    tree: &OpenTree,
    context: TreeContext<'_>,
    actions: impl Iterator<Item = &'a Action<'a>>,
) -> Result<usize> {
    let report_path = tree.disk.root_path.join(REPAIR_REPORT_PATH);
    let directory = report_path.parent().expect("the path has a directory");
    let path_bytes = REPAIR_REPORT_PATH.as_bytes();
    fs::create_dir_all(directory).in_operation("create the directory of", path_bytes)?;
    // The first line of a path stays: a later one may describe the remains of an interrupted repair.
    let earlier_report = match tree.journal.repaired_file_count() {
        0 => String::new(),
        _ => allow_absence(fs::read_to_string(&report_path))
            .in_operation("read", path_bytes)?
            .unwrap_or_default(),
    };
    let mut lines = BTreeMap::new();
    let mut cursor = tree.disk.create_cursor();
    for action in actions {
        lines.insert(
            escape_path(&action.path),
            save_found_file(context, &mut cursor, action, directory)?,
        );
    }
    let earlier_lines = earlier_report
        .lines()
        .filter_map(|line| line.rsplit_once('\t'));
    lines.extend(earlier_lines.map(|(path, found)| (path.into(), found.to_owned())));
    let report: String = lines
        .iter()
        .map(|(path, found)| format!("{path}\t{found}\n"))
        .collect();
    write_atomically(&report_path, |output| output.write_all(report.as_bytes()))
        .and_then(|()| directory.ancestors().take(2).try_for_each(sync_directory))
        .in_operation("write", path_bytes)?;
    Ok(lines.len())
}

/// Copies the file of `action` into `directory` unless it can be rebuilt, and returns its description in the report.
fn save_found_file(
    context: TreeContext<'_>,
    cursor: &mut DirectoryCursor<'_>,
    action: &Action<'_>,
    directory: &Path,
) -> Result<String> {
    let PathState::File {
        file: Some(file),
        stat,
        ..
    } = action.found
    else {
        return Ok("absent".to_owned());
    };
    let id = file.content.id;
    if stat.size == 0 {
        return Ok("empty".to_owned());
    }
    if check_is_stored(context.history, file.content).is_ok() {
        return Ok(format!("stored {id}"));
    }
    if let Some(mut input) = open_file(cursor, &action.path)? {
        write_atomically(&directory.join(id.to_string()), |output| {
            io::copy(&mut input, output).map(drop)
        })
        .in_operation("save a copy of", &action.path)?;
    }
    Ok(format!("saved {id}"))
}

/// The file is durable once its directory is synced.
fn write_atomically(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    replace_file(path, &path.with_file_name("temporary"), 0o666, write)
}
