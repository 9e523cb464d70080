//! `.gitignore` and `.weirignore` rules, loaded only for directories that hold an untracked name.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::rc::Rc;

use gix_ignore::glob::pattern::Case;
use gix_ignore::glob::{Pattern, wildmatch};
use weir_format::limits::MAX_IGNORE_FILE_BYTES;
use weir_format::path::{IGNORE_FILE_NAMES, iterate_ancestors, split_path, to_path};
use weir_format::{Mode, normalize_encoding};
use weir_gitdir::settings::is_linked_git_worktree;

use crate::disk::{DirectoryCursor, Disk, open_file};
use crate::error::IoContext;
use crate::git::read_local_excludes;
use crate::{Error, Result};

/// A directory below the root that holds this name is another working tree.
const NESTED_TREE_MARKER: &[u8] = b".weir";
/// A directory that holds this name is a git working tree, whose `info/exclude` precedes its ignore files.
const GIT_NAME: &[u8] = b".git";

/// Whether a change to `name` can change what is ignored in its directory.
pub(crate) fn affects_ignore_rules(name: &[u8]) -> bool {
    name == NESTED_TREE_MARKER || name == GIT_NAME || is_ignore_file_name(name)
}

pub(crate) fn is_ignore_file_name(name: &[u8]) -> bool {
    IGNORE_FILE_NAMES.contains(&name)
}

/// Returns false if `new_text` only adds rules to `old_text` that ignore more.
pub(crate) fn may_unignore_paths(old_text: &[u8], new_text: &[u8]) -> bool {
    let mut old_patterns = parse_patterns(old_text).into_iter().peekable();
    for pattern in parse_patterns(new_text) {
        if old_patterns.next_if_eq(&pattern).is_none() && pattern.is_negative() {
            return true;
        }
    }
    old_patterns.peek().is_some()
}

fn parse_patterns(text: &[u8]) -> Vec<Pattern> {
    let mut text = normalize_encoding(text);
    if text.contains(&0) {
        // git ends a rule at a NUL byte. The parser removes one carriage return, which must not be the rule's own.
        let lines = text.split_inclusive(|&byte| byte == b'\n');
        let parts = lines.flat_map(|line| match memchr::memchr(0, line) {
            Some(length) => [&line[..length], b"\r\n"],
            None => [line, b""],
        });
        text = Vec::from_iter(parts.flatten().copied()).into();
    }
    gix_ignore::parse(&text, false)
        .map(|(pattern, ..)| pattern)
        .collect()
}

/// Returns whether the last of `patterns` that matches `path` is a positive one.
fn match_patterns(
    patterns: &[Pattern],
    path: &[u8],
    is_directory: bool,
    case: Case,
) -> Option<bool> {
    let name_offset = Some(split_path(path).0.len()).filter(|&offset| offset > 0);
    let pattern = patterns.iter().rfind(|pattern| {
        let mode = wildmatch::Mode::NO_MATCH_SLASH_LITERAL;
        pattern.matches_repo_relative_path(path.into(), name_offset, Some(is_directory), case, mode)
    })?;
    Some(!pattern.is_negative())
}

/// Returns a test of whether the sparse checkout with the patterns `text` includes a file. The innermost match decides.
pub(crate) fn build_sparse_matcher(text: &[u8]) -> impl Fn(&[u8]) -> bool + use<> {
    let patterns = parse_patterns(text);
    move |path| {
        let mut paths = iterate_ancestors(path).chain([path]).rev();
        paths.find_map(|other| match_patterns(&patterns, other, other != path, Case::Sensitive))
            == Some(true)
    }
}

/// Identifies the content of an ignore file as it was read.
#[derive(PartialEq, Eq)]
pub(crate) struct IgnoreFileVersion {
    pub inode: u64,
    content_hash: u64,
}

impl IgnoreFileVersion {
    fn new(inode: u64, text: &[u8]) -> Self {
        Self {
            inode,
            content_hash: xxhash_rust::xxh3::xxh3_64(text),
        }
    }
}

/// Returns the content of the ignore file at `path`. Like git, this does not follow a symlink.
/// A path that ends in `.git` stands for the `info/exclude` of that repository.
pub(crate) fn read_ignore_file(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
) -> Result<Option<(Vec<u8>, IgnoreFileVersion)>> {
    if let (prefix, GIT_NAME) = split_path(path) {
        let text = read_local_excludes(&cursor.disk.root_path.join(OsStr::from_bytes(prefix)))?;
        let version = IgnoreFileVersion::new(0, &text);
        return Ok(Some((text, version)));
    }
    let Some(mut file) = open_file(cursor, path)?.filter(|file| file.mode != Mode::Symlink) else {
        return Ok(None);
    };
    if file.stat.size > MAX_IGNORE_FILE_BYTES as u64 {
        return Err(Error::IgnoreFileTooLarge(path.to_vec(), file.stat.size));
    }
    let mut text = Vec::new();
    file.read_to_end(&mut text).in_operation("read", path)?;
    let version = IgnoreFileVersion::new(file.stat.inode, &text);
    Ok(Some((text, version)))
}

/// The rules that apply in one directory.
struct Rules {
    parent: Option<Rc<Rules>>,
    prefix_length: usize,
    patterns: Vec<Pattern>,
    case: Case,
    /// Whether the directory itself is ignored, and with it everything below.
    is_excluded: bool,
}

impl Rules {
    fn is_ignored(&self, path: &[u8], is_directory: bool) -> bool {
        let find_match = |rules: &Rules| {
            match_patterns(
                &rules.patterns,
                &path[rules.prefix_length..],
                is_directory,
                self.case,
            )
        };
        let mut chain = std::iter::successors(Some(self), |rules| rules.parent.as_deref());
        self.is_excluded || chain.find_map(find_match).unwrap_or(false)
    }
}

/// What git's configuration adds to the ignore files.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct GlobalExcludes {
    pub text: String,
    /// `core.ignoreCase`, which applies to all rules.
    pub ignores_case: bool,
    /// Whether `text` stands for a file that this process cannot find or read.
    pub is_unreadable: bool,
    /// What git may choose, if that depends on a condition. The other fields then ignore no more than any of them.
    pub variants: Vec<GlobalExcludes>,
}

impl GlobalExcludes {
    /// `texts` has each text that git may choose. A parameter is `None` if it is unknown.
    pub(crate) fn new(texts: Option<Vec<String>>, ignores_case: Option<bool>) -> Self {
        let is_unreadable = texts.is_none();
        let mut texts = texts.unwrap_or_default();
        texts.dedup();
        let mut variants = Vec::new();
        if texts.len() > 1 || ignores_case.is_none() {
            for text in &texts {
                for case in ignores_case.map_or(vec![false, true], |case| vec![case]) {
                    variants.push(Self::new(Some(vec![text.clone()]), Some(case)));
                }
            }
        }
        Self {
            text: <[String; 1]>::try_from(texts).map_or(String::new(), |[text]| text),
            ignores_case: ignores_case == Some(true),
            is_unreadable,
            variants,
        }
    }
}

/// Which rules a matcher applies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RuleSource {
    All,
    /// Those that git reads.
    Git,
    /// `.weirignore` and nested working trees.
    Weir,
}

/// One thread's cache of rules, for one scan.
pub(crate) struct IgnoreMatcher<'a> {
    cursor: DirectoryCursor<'a>,
    global_excludes: &'a GlobalExcludes,
    source: RuleSource,
    replaced_files: HashMap<Vec<u8>, Vec<u8>>,
    rules_by_prefix: HashMap<Vec<u8>, Rc<Rules>>,
    /// Each ignore file that was read, with its path.
    pub loaded_files: Vec<(Vec<u8>, IgnoreFileVersion)>,
}

impl<'a> IgnoreMatcher<'a> {
    pub(crate) fn new(disk: &'a Disk, global_excludes: &'a GlobalExcludes) -> Self {
        Self {
            cursor: disk.create_cursor(),
            global_excludes,
            source: RuleSource::All,
            replaced_files: HashMap::new(),
            rules_by_prefix: HashMap::new(),
            loaded_files: Vec::new(),
        }
    }

    /// Makes the ignore files at the paths of `replaced_files` read as the given text.
    pub(crate) fn with_replaced_files(self, replaced_files: HashMap<Vec<u8>, Vec<u8>>) -> Self {
        Self {
            replaced_files,
            ..self
        }
    }

    /// Applies only the rules of `source`.
    pub(crate) fn with_source(self, source: RuleSource) -> Self {
        Self { source, ..self }
    }

    /// Whether `path` is ignored or belongs to a nested working tree.
    pub(crate) fn is_ignored(&mut self, path: &[u8], is_directory: bool) -> Result<bool> {
        Ok(self
            .find_rules(split_path(path).0)?
            .is_ignored(path, is_directory))
    }

    /// Whether the directory with `prefix` is ignored or is a nested working tree.
    pub(crate) fn is_directory_excluded(&mut self, prefix: &[u8]) -> Result<bool> {
        Ok(self.find_rules(prefix)?.is_excluded)
    }

    fn find_rules(&mut self, prefix: &[u8]) -> Result<Rc<Rules>> {
        if let Some(rules) = self.rules_by_prefix.get(prefix) {
            return Ok(Rc::clone(rules));
        }
        let mut rules = self.load_rules(b"", None)?;
        for ancestor in iterate_ancestors(prefix) {
            rules = self.load_rules(&prefix[..ancestor.len() + 1], Some(rules))?;
        }
        Ok(rules)
    }

    fn load_rules(&mut self, prefix: &[u8], parent: Option<Rc<Rules>>) -> Result<Rc<Rules>> {
        if let Some(rules) = self.rules_by_prefix.get(prefix) {
            return Ok(Rc::clone(rules));
        }
        let is_excluded = match &parent {
            None => false,
            Some(parent) => {
                parent.is_ignored(to_path(prefix), true)
                    || self.source != RuleSource::Git && self.is_nested_tree(prefix)?
            }
        };
        let mut patterns = Vec::new();
        if !is_excluded {
            let git_path = [prefix, GIT_NAME].concat();
            let is_git_root = self.cursor.stat(&git_path)?.is_some();
            let uses_git_rules = self.source != RuleSource::Weir;
            if uses_git_rules && (is_git_root || parent.is_none()) {
                patterns = parse_patterns(self.global_excludes.text.as_bytes());
            }
            if uses_git_rules && is_git_root {
                patterns.extend(self.read_patterns(&git_path)?);
            }
            for (name, source) in IGNORE_FILE_NAMES
                .into_iter()
                .zip([RuleSource::Git, RuleSource::Weir])
            {
                if [RuleSource::All, source].contains(&self.source) {
                    patterns.extend(self.read_patterns(&[prefix, name].concat())?);
                }
            }
        }
        let rules = Rc::new(Rules {
            parent,
            prefix_length: prefix.len(),
            patterns,
            case: match self.global_excludes.ignores_case {
                true => Case::Fold,
                false => Case::Sensitive,
            },
            is_excluded,
        });
        self.rules_by_prefix
            .insert(prefix.to_vec(), Rc::clone(&rules));
        Ok(rules)
    }

    /// Whether the directory with `prefix` is a working tree of weir, or one from `git worktree add`.
    fn is_nested_tree(&mut self, prefix: &[u8]) -> Result<bool> {
        if self
            .cursor
            .stat(&[prefix, NESTED_TREE_MARKER].concat())?
            .is_some()
        {
            return Ok(true);
        }
        Ok(self.cursor.stat(&[prefix, GIT_NAME].concat())?.is_some()
            && is_linked_git_worktree(&self.cursor.disk.root_path.join(OsStr::from_bytes(prefix)))
                .in_operation("read", prefix)?)
    }

    fn read_patterns(&mut self, path: &[u8]) -> Result<Vec<Pattern>> {
        if let Some(text) = self.replaced_files.get(path) {
            return Ok(parse_patterns(text));
        }
        let Some((text, version)) = read_ignore_file(&mut self.cursor, path)? else {
            return Ok(Vec::new());
        };
        self.loaded_files.push((path.to_vec(), version));
        Ok(parse_patterns(&text))
    }
}
