//! `.gitignore` and `.weirignore` rules, loaded only for directories that hold an untracked name.

use std::collections::HashMap;
use std::io::Read;
use std::rc::Rc;

use gix_ignore::glob::pattern::Case;
use gix_ignore::glob::{Pattern, wildmatch};
use weir_format::limits::MAX_IGNORE_FILE_BYTES;
use weir_format::path::{iterate_ancestors, split_path, to_path};
use weir_format::{FormatError, Mode, normalize_encoding};

use crate::Result;
use crate::disk::{DirectoryCursor, Disk, open_file};
use crate::error::IoContext;

/// The ignore files of a directory. A rule in a later one takes precedence.
const IGNORE_FILE_NAMES: [&[u8]; 2] = [b".gitignore", b".weirignore"];
/// A directory below the root that holds this name is another working tree.
const NESTED_TREE_MARKER: &[u8] = b".weir";

/// Whether a change to `name` can change what is ignored in its directory.
pub(crate) fn affects_ignore_rules(name: &[u8]) -> bool {
    name == NESTED_TREE_MARKER || IGNORE_FILE_NAMES.contains(&name)
}

/// Identifies the content of an ignore file as it was read.
#[derive(PartialEq, Eq)]
pub(crate) struct IgnoreFileVersion {
    pub inode: u64,
    content_hash: u64,
}

/// Returns the content of the ignore file at `path`. Like git, this does not follow a symlink.
pub(crate) fn read_ignore_file(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
) -> Result<Option<(Vec<u8>, IgnoreFileVersion)>> {
    let Some(mut file) = open_file(cursor, path)?.filter(|file| file.mode != Mode::Symlink) else {
        return Ok(None);
    };
    FormatError::check_limit("ignore file size", file.stat.size, MAX_IGNORE_FILE_BYTES)?;
    let mut text = Vec::new();
    file.read_to_end(&mut text).in_operation("read", path)?;
    let version = IgnoreFileVersion {
        inode: file.stat.inode,
        content_hash: xxhash_rust::xxh3::xxh3_64(&text),
    };
    Ok(Some((text, version)))
}

/// The rules that apply in one directory.
struct Rules {
    parent: Option<Rc<Rules>>,
    prefix_length: usize,
    patterns: Vec<Pattern>,
    /// Whether the directory itself is ignored, and with it everything below.
    is_excluded: bool,
}

impl Rules {
    fn is_ignored(&self, path: &[u8], is_directory: bool) -> bool {
        let find_match = |rules: &Rules| {
            let relative_path = &path[rules.prefix_length..];
            let name_offset = Some(split_path(relative_path).0.len()).filter(|&offset| offset > 0);
            let pattern = rules.patterns.iter().rfind(|pattern| {
                let mode = wildmatch::Mode::NO_MATCH_SLASH_LITERAL;
                let path = relative_path.into();
                pattern.matches_repo_relative_path(
                    path,
                    name_offset,
                    Some(is_directory),
                    Case::Sensitive,
                    mode,
                )
            })?;
            Some(!pattern.is_negative())
        };
        let mut chain = std::iter::successors(Some(self), |rules| rules.parent.as_deref());
        self.is_excluded || chain.find_map(find_match).unwrap_or(false)
    }
}

/// One thread's cache of rules, for one scan.
pub(crate) struct IgnoreMatcher<'a> {
    cursor: DirectoryCursor<'a>,
    rules_by_prefix: HashMap<Vec<u8>, Rc<Rules>>,
    /// Each ignore file that was read, with its path.
    pub loaded_files: Vec<(Vec<u8>, IgnoreFileVersion)>,
}

impl<'a> IgnoreMatcher<'a> {
    pub(crate) fn new(disk: &'a Disk) -> Self {
        Self {
            cursor: disk.create_cursor(),
            rules_by_prefix: HashMap::new(),
            loaded_files: Vec::new(),
        }
    }

    /// Whether `path` is ignored or belongs to a nested working tree.
    pub(crate) fn is_ignored(&mut self, path: &[u8], is_directory: bool) -> Result<bool> {
        if let Some(rules) = self.rules_by_prefix.get(split_path(path).0) {
            return Ok(rules.is_ignored(path, is_directory));
        }
        let mut rules = self.load_rules(b"", None)?;
        for ancestor in iterate_ancestors(path) {
            rules = self.load_rules(&path[..ancestor.len() + 1], Some(rules))?;
        }
        Ok(rules.is_ignored(path, is_directory))
    }

    fn load_rules(&mut self, prefix: &[u8], parent: Option<Rc<Rules>>) -> Result<Rc<Rules>> {
        if let Some(rules) = self.rules_by_prefix.get(prefix) {
            return Ok(Rc::clone(rules));
        }
        let is_excluded = match &parent {
            None => false,
            Some(parent) => {
                parent.is_ignored(to_path(prefix), true)
                    || self
                        .cursor
                        .stat(&[prefix, NESTED_TREE_MARKER].concat())?
                        .is_some()
            }
        };
        let mut patterns = Vec::new();
        if !is_excluded {
            for name in IGNORE_FILE_NAMES {
                self.read_patterns(&[prefix, name].concat(), &mut patterns)?;
            }
        }
        let rules = Rc::new(Rules {
            parent,
            prefix_length: prefix.len(),
            patterns,
            is_excluded,
        });
        self.rules_by_prefix
            .insert(prefix.to_vec(), Rc::clone(&rules));
        Ok(rules)
    }

    fn read_patterns(&mut self, path: &[u8], patterns: &mut Vec<Pattern>) -> Result<()> {
        if let Some((text, version)) = read_ignore_file(&mut self.cursor, path)? {
            self.loaded_files.push((path.to_vec(), version));
            patterns.extend(
                gix_ignore::parse(&normalize_encoding(&text), false).map(|(pattern, ..)| pattern),
            );
        }
        Ok(())
    }
}
