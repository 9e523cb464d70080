//! Source-like text that compresses about 4:1.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{make_random, sample_zipf};

const VOCABULARY_SIZE: usize = 20_000;
const SYLLABLES: [&str; 24] = [
    "re", "con", "par", "ser", "buf", "in", "dex", "map", "val", "ue", "get", "set", "no", "de",
    "li", "st", "er", "or", "_", "to", "ken", "da", "ta", "ry",
];
/// Each `$` is replaced by an identifier.
const LINE_TEMPLATES: [&str; 12] = [
    "        let $ = self.$($)?;\n",
    "        if $.is_empty() {\n",
    "            return Err(Error::$($));\n",
    "        }\n",
    "    pub fn $(&self, $: &$) -> Result<$> {\n",
    "    }\n\n",
    "    /// Returns the $ of the $.\n",
    "        for $ in $.iter() {\n",
    "            $.push($.clone());\n",
    "        assert_eq!($.len(), $);\n",
    "        Ok($)\n",
    "        self.$ += 1;\n",
];

/// Generates and edits text from a seeded vocabulary.
pub(crate) struct TextGenerator {
    vocabulary: Vec<String>,
}

impl TextGenerator {
    /// Builds the vocabulary of `seed`.
    pub(crate) fn new(seed: u64) -> Self {
        let mut random = make_random(seed, u64::MAX);
        let mut generate_word = || {
            (0..random.random_range(2..6))
                .map(|_| SYLLABLES[random.random_range(0..SYLLABLES.len())])
                .collect()
        };
        Self {
            vocabulary: (0..VOCABULARY_SIZE).map(|_| generate_word()).collect(),
        }
    }

    /// Returns the word at `index`, modulo the vocabulary's size.
    pub(crate) fn get_word(&self, index: u64) -> &str {
        &self.vocabulary[(index % VOCABULARY_SIZE as u64) as usize]
    }

    /// Generates whole lines of at least `length` bytes.
    pub(crate) fn generate_text(&self, random: &mut impl Rng, length: usize) -> Vec<u8> {
        let words = self.choose_words(random, 12 + length.isqrt());
        let mut text = Vec::with_capacity(length + 128);
        while text.len() < length {
            write_line(random, &words, &mut text);
        }
        text
    }

    /// Replaces one line, inserts one and deletes one, each at a random position.
    pub(crate) fn edit_text(&self, random: &mut impl Rng, text: &[u8]) -> Vec<u8> {
        let words = self.choose_words(random, 8);
        let mut new_lines = [Vec::new(), Vec::new()];
        // A random number makes every edit's result distinct.
        new_lines[0]
            .extend(format!("        let {} = {};\n", words[0], random.random::<u32>()).bytes());
        write_line(random, &words, &mut new_lines[1]);
        let mut lines: Vec<&[u8]> = text.split_inclusive(|&byte| byte == b'\n').collect();
        if lines.len() > 2 {
            lines.remove(random.random_range(0..lines.len()));
            let index = random.random_range(0..lines.len());
            lines[index] = &new_lines[1];
        }
        lines.insert(random.random_range(0..=lines.len()), &new_lines[0]);
        lines.concat()
    }

    fn choose_words(&self, random: &mut impl Rng, count: usize) -> Vec<&str> {
        (0..count)
            .map(|_| self.vocabulary[sample_zipf(random, VOCABULARY_SIZE)].as_str())
            .collect()
    }
}

fn write_line(random: &mut impl Rng, words: &[&str], output: &mut Vec<u8>) {
    let template = LINE_TEMPLATES.choose(random).expect("there are templates");
    for (index, literal) in template.split('$').enumerate() {
        if index > 0 {
            output.extend_from_slice(words.choose(random).expect("there are words").as_bytes());
        }
        output.extend_from_slice(literal.as_bytes());
    }
}
