//! Tree objects that git would not write today, which a list of files cannot reproduce.
//!
//! Old tools wrote modes such as `040000` and `100664`, unsorted entries and empty directories. One such tree changes
//! the id of its commit and of every descendant, so the commit keeps the object, and those of the directories above it.

use std::collections::{BTreeSet, HashMap};

use bstr::ByteSlice;
use weir_format::codec::{Reader, write_bytes};
use weir_format::limits::MAX_EXTENSION_VALUE_BYTES;

use crate::Result;
use crate::process::GitRepository;

/// The commit's irregular tree objects, each after its length. The root is the first.
pub(crate) const TREES_EXTENSION: &str = "git-trees";

/// The tree objects that are irregular or contain an irregular one, by id.
#[derive(Default)]
pub(crate) struct IrregularTrees(HashMap<String, Vec<u8>>);

impl IrregularTrees {
    /// Reads the trees that `revisions` select, once more for each directory level above an irregular one.
    pub(crate) fn find(repository: &GitRepository<'_>, revisions: &[u8]) -> Result<Self> {
        let arguments = [
            "rev-list",
            "--objects",
            "--no-object-names",
            "--filter=object:type=tree",
            "--filter-provided-objects",
            "--stdin",
        ];
        let ids = repository.run(&arguments, revisions)?;
        let mut trees = HashMap::new();
        loop {
            let previous_count = trees.len();
            repository.read_objects(&ids, |id, object| {
                let has_irregular_subtree =
                    || list_subtrees(&object, id).any(|subtree| trees.contains_key(&subtree));
                if !is_regular(&object, id.len() / 2)
                    || !trees.is_empty() && has_irregular_subtree()
                {
                    trees.insert(id.to_owned(), object);
                }
                Ok(())
            })?;
            if trees.len() == previous_count {
                return Ok(Self(trees));
            }
        }
    }

    /// Returns the value of [`TREES_EXTENSION`] for a commit of the tree `root_id`, if it needs one and it fits.
    pub(crate) fn encode_extension(&self, root_id: &str) -> Option<Vec<u8>> {
        // An empty root needs none, but an empty directory does.
        self.0.get(root_id).filter(|root| !root.is_empty())?;
        let (mut value, mut seen_ids, mut stack) =
            (Vec::new(), BTreeSet::new(), vec![root_id.to_owned()]);
        while let Some(id) = stack.pop() {
            if let Some(object) = self.0.get(&id)
                && seen_ids.insert(id.clone())
            {
                write_bytes(&mut value, object);
                stack.extend(list_subtrees(object, &id));
            }
        }
        Some(value).filter(|value| value.len() <= MAX_EXTENSION_VALUE_BYTES)
    }
}

/// Writes the objects of a [`TREES_EXTENSION`], and returns the root's id if it has the files of the tree `regular_id`.
pub(crate) fn restore_tree(
    repository: &GitRepository<'_>,
    extension: &[u8],
    regular_id: &str,
) -> Result<Option<String>> {
    let mut reader = Reader::new(extension);
    let mut root_id = None;
    while let Ok(object) = reader.read_bytes("tree object", MAX_EXTENSION_VALUE_BYTES) {
        let id = repository.run(
            &["hash-object", "-w", "-t", "tree", "--literally", "--stdin"],
            object,
        )?;
        root_id.get_or_insert_with(|| id.trim().to_str_lossy().into_owned());
    }
    let list_files = |id: &str| {
        let lines = repository.run(&["ls-tree", "-r", "-z", id], b"").ok()?;
        Some(
            lines
                .split_str("\0")
                .map(<[u8]>::to_vec)
                .collect::<BTreeSet<_>>(),
        )
    };
    Ok(root_id.filter(|root_id| {
        list_files(root_id).is_some_and(|files| Some(files) == list_files(regular_id))
    }))
}

/// Yields the mode, name and id of each entry, until the first malformed one.
fn iterate_entries(mut object: &[u8], id_length: usize) -> impl Iterator<Item = [&[u8]; 3]> {
    std::iter::from_fn(move || {
        let (label, rest) = object.split_at(object.find_byte(0)?);
        let (mode, name) = label.split_at(label.find_byte(b' ')?);
        let id;
        (id, object) = rest[1..].split_at_checked(id_length)?;
        Some([mode, &name[1..], id])
    })
}

fn list_subtrees<'a>(object: &'a [u8], object_id: &str) -> impl Iterator<Item = String> + use<'a> {
    let subtrees =
        iterate_entries(object, object_id.len() / 2).filter(|[mode, ..]| mode.ends_with(b"40000"));
    subtrees.map(|[.., id]| hex::encode(id))
}

fn is_regular(object: &[u8], id_length: usize) -> bool {
    let mut previous: Option<(&[u8], bool)> = None;
    // git sorts a directory as if its name ended in a slash.
    let to_key =
        |(name, is_directory): (_, bool)| <[u8]>::iter(name).chain(is_directory.then_some(&b'/'));
    !object.is_empty()
        && iterate_entries(object, id_length).all(|[mode, name, _]| {
            let current = (name, mode == b"40000");
            matches!(
                mode,
                b"40000" | b"100644" | b"100755" | b"120000" | b"160000"
            ) && previous
                .replace(current)
                .is_none_or(|previous| to_key(previous).lt(to_key(current)))
        })
}
