//! The globs of a token's limits: what one matches, and whether one matches all that another does.
//!
//! `*` matches any characters and `?` one. A path glob is matched by components from the root, as in `.gitignore`: the
//! component `**` matches any number of them, and a glob that matches a directory matches all in it.

use wildmatch::WildMatch;

const ANY_COMPONENTS: &str = "**";

pub(super) fn matches_branch(glob: &str, branch: &str) -> bool {
    WildMatch::new(glob).matches(branch)
}

/// Whether `outer` matches every branch that `inner` does. It may miss such a pair, and never reports another.
pub(super) fn covers_branch_glob(outer: &str, inner: &str) -> bool {
    // Read as text, a wildcard of `inner` is matched only by a wildcard, and `?` is too narrow for `*`.
    outer == inner
        || (!(outer.contains('?') && inner.contains('*')) && matches_branch(outer, inner))
}

pub(super) fn matches_path(glob: &str, path: &str) -> bool {
    matches_components(glob, &Vec::from_iter(path.split('/')), matches_branch)
}

/// As [`covers_branch_glob`], for paths.
pub(super) fn covers_path_glob(outer: &str, inner: &str) -> bool {
    let mut components = split_glob(inner);
    let covers = |components: &[&str]| {
        matches_components(outer, components, |outer, inner| {
            inner != ANY_COMPONENTS && covers_branch_glob(outer, inner)
        })
    };
    covers(&components) || {
        // The first `**` and the component after it stand for at least one component.
        let index = components
            .iter()
            .position(|&component| component == ANY_COMPONENTS);
        index.is_some_and(|index| {
            components.splice(index.., ["*"]);
            covers(&components)
        })
    }
}

/// A final `/` or `/**` needs one more component, so that it matches no file with the directory's name.
fn split_glob(glob: &str) -> Vec<&str> {
    let mut components = Vec::from_iter(glob.split('/'));
    if let Some(last @ &mut ("" | ANY_COMPONENTS)) = components.last_mut() {
        *last = "*";
    }
    components
}

/// Whether `glob` matches a prefix of `components`.
fn matches_components(glob: &str, components: &[&str], matches: fn(&str, &str) -> bool) -> bool {
    // The lengths of the prefixes that the glob's components so far match, in ascending order.
    let mut lengths = vec![0];
    for pattern in split_glob(glob) {
        lengths = match lengths.first() {
            None => break,
            Some(&first) if pattern == ANY_COMPONENTS => (first..=components.len()).collect(),
            Some(_) => (lengths.iter())
                .filter(|&&length| {
                    components
                        .get(length)
                        .is_some_and(|next| matches(pattern, next))
                })
                .map(|length| length + 1)
                .collect(),
        };
    }
    !lengths.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_glob_matches_from_the_root_by_components() {
        for (glob, path, expected) in [
            ("docs/**", "docs/a/b.md", true),
            ("docs/**", "docs", false),
            ("docs/**", "docs2/a", false),
            ("docs/**", "src/docs/a", false),
            ("docs/", "docs/a", true),
            ("docs", "docs/a/b", true),
            ("docs", "docs.md", false),
            ("*.md", "README.md", true),
            ("*.md", "docs/a.md", false),
            ("**/*.md", "README.md", true),
            ("**/*.md", "a/b/c.md", true),
            ("src/**/test_?.py", "src/test_a.py", true),
            ("src/**/test_?.py", "src/a/test_ab.py", false),
            ("app/[id].js", "app/[id].js", true),
        ] {
            assert_eq!(matches_path(glob, path), expected, "{glob} {path}");
        }
    }

    /// Returns every sequence of 1 to `max_length` of `parts`, joined by `separator`.
    fn list_sequences(parts: &[&str], separator: &str, max_length: usize) -> Vec<String> {
        let mut sequences = Vec::from_iter(parts.iter().map(|part| part.to_string()));
        if max_length > 1 {
            for rest in list_sequences(parts, separator, max_length - 1) {
                sequences.extend(parts.iter().map(|part| format!("{part}{separator}{rest}")));
            }
        }
        sequences
    }

    fn check_coverage(
        (globs, names): (Vec<String>, Vec<String>),
        covers: fn(&str, &str) -> bool,
        matches: fn(&str, &str) -> bool,
    ) {
        let list_matches =
            |glob: &String| Vec::from_iter(names.iter().map(|name| matches(glob, name)));
        let results = Vec::from_iter(globs.iter().map(list_matches));
        for (outer, outer_results) in globs.iter().zip(&results) {
            assert!(covers(outer, outer), "{outer}");
            for (inner, inner_results) in globs.iter().zip(&results) {
                let is_subset = inner_results
                    .iter()
                    .zip(outer_results)
                    .all(|(inner, outer)| inner <= outer);
                assert!(is_subset || !covers(outer, inner), "{outer} {inner}");
            }
        }
    }

    #[test]
    fn a_glob_covers_itself_and_none_that_matches_more() {
        let branches = (
            list_sequences(&["a", "/", "*", "?"], "", 4),
            list_sequences(&["a", "b", "/"], "", 5),
        );
        check_coverage(branches, covers_branch_glob, matches_branch);
        let paths = (
            list_sequences(&["a", "a*", "?", "*", "**"], "/", 3),
            list_sequences(&["a", "b", "ab"], "/", 5),
        );
        check_coverage(paths, covers_path_glob, matches_path);
        assert!(covers_branch_glob("agents/*", "agents/7/*"));
        assert!(covers_path_glob("docs/**", "docs/**/*.md"));
    }
}
