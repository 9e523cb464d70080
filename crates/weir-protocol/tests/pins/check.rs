//! Compares encodings with a file of pinned bytes, and finds the tags that no sample has.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

/// The bits of a branch record's state byte that are flags. No release may add one, since old leaves get these records.
const BRANCH_STATE_FLAGS: u8 = 0xe0;

/// One encoding, with the errors of its decoder as text.
pub(crate) struct Codec<T> {
    pub encode: fn(&T) -> Vec<u8>,
    pub decode: fn(&[u8]) -> Result<T, String>,
}

/// For each field, the tags that samples have, and those that the decoder accepts.
#[derive(Default)]
pub(crate) struct Tags(pub BTreeMap<String, (BTreeSet<u8>, BTreeSet<u8>)>);

impl Tags {
    /// Asserts that the search has found a tag in each of `fields`, and that each one that the decoder accepts there has a
    /// sample.
    pub(crate) fn assert_pinned_in(&self, fields: &[&str]) {
        for &field in fields {
            let Some((pinned, accepted)) = self.0.get(field) else {
                panic!("{field:?} is not among {:?}", self.0.keys());
            };
            let unpinned = Vec::from_iter(accepted.difference(pinned));
            assert!(
                unpinned.is_empty(),
                "no sample has the {field} {unpinned:?}"
            );
        }
    }
}

impl<T: Debug + PartialEq> Codec<T> {
    /// Asserts that each of `samples` encodes to its line of `pins`, and decodes from it. A line is the name of the
    /// variant and the bytes in hexadecimal.
    pub(crate) fn assert_pinned(&self, samples: &[T], pins: &str) {
        let mut actual_pins = String::new();
        for sample in samples {
            let bytes = (self.encode)(sample);
            assert_eq!((self.decode)(&bytes).as_ref(), Ok(sample));
            let description = format!("{sample:?}");
            let name = description.split([' ', '(']).next().unwrap();
            let digits: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
            actual_pins += &format!("{name} {digits}\n");
        }
        let mut expected_lines = pins.lines();
        for (line, sample) in actual_pins.lines().zip(samples) {
            assert_eq!(
                Some(line),
                expected_lines.next(),
                "the bytes of {sample:?} are not the pinned ones. All samples encode to:\n{actual_pins}"
            );
        }
        assert_eq!(expected_lines.next(), None, "a pin has no sample");
    }

    /// Adds the tags of `samples` to `tags`, in nested values too. A byte is a tag if the decoder calls another value
    /// there unknown.
    pub(crate) fn collect_tags(&self, samples: &[T], tags: &mut Tags) {
        for bytes in samples.iter().map(self.encode) {
            for offset in 0..bytes.len() {
                let Some(field) = self.find_unknown_field(&bytes, offset, u8::MAX) else {
                    continue;
                };
                let is_accepted =
                    |&tag: &u8| self.find_unknown_field(&bytes, offset, tag).is_none();
                let (pinned, accepted) = tags.0.entry(field).or_default();
                pinned.insert(bytes[offset]);
                accepted.extend((0..=u8::MAX).filter(is_accepted));
            }
        }
    }

    /// Returns the field in which the decoder calls `tag` unknown, if `bytes` have that at `offset`.
    fn find_unknown_field(&self, bytes: &[u8], offset: usize, tag: u8) -> Option<String> {
        let mut bytes = bytes.to_vec();
        bytes[offset] = tag;
        let error = (self.decode)(&bytes).err()?;
        let (field, reason) = error.strip_prefix("malformed ")?.split_once(": unknown ")?;
        let reported_tag = if field == "branch state" {
            tag & !BRANCH_STATE_FLAGS
        } else {
            tag
        };
        reason
            .ends_with(&format!(" {reported_tag}"))
            .then(|| field.to_owned())
    }
}
