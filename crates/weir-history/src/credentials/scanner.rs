//! Recognizes weir's own tokens and keys, private keys, and the tokens of well-known providers
//! (journal/design/what-a-commit-takes.md).

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use aho_corasick::{AhoCorasick, MatchKind};
use memchr::memmem;
use xxhash_rust::xxh3::xxh3_64;

/// A match is decided from this many bytes after its start.
const LOOKAHEAD_BYTES: usize = 512;
/// And from this many before it, which may be an escape sequence.
const LOOKBEHIND_BYTES: usize = 32;
const UNLIMITED: usize = LOOKAHEAD_BYTES;
const PEM_PREFIX: &str = "-----BEGIN ";
/// The first line of the smallest private key has this many base64 digits.
const MIN_KEY_LINE_BYTES: usize = 60;
/// A private key is taken for test data if a word of its path begins with one of these.
const TEST_DATA_WORDS: [&str; 9] = [
    "test", "example", "sample", "fixture", "bench", "demo", "mock", "fuzz", "dummy",
];
/// The same holds for a key in a file that has one of these, which introduce tests and examples beside the code.
const INLINE_TEST_MARKERS: [&str; 4] = ["#[cfg(test)]", "#[test]", "/// ```", "//! ```"];

/// A token that consists of a prefix and a run of certain characters.
struct TokenRule {
    description: &'static str,
    prefixes: &'static [&'static str],
    is_token_byte: fn(&u8) -> bool,
    /// The length of the run.
    length: RangeInclusive<usize>,
}

impl TokenRule {
    const fn new(
        description: &'static str,
        prefixes: &'static [&'static str],
        is_token_byte: fn(&u8) -> bool,
        length: RangeInclusive<usize>,
    ) -> Self {
        Self {
            description,
            prefixes,
            is_token_byte,
            length,
        }
    }
}

#[rustfmt::skip]
static TOKEN_RULES: [TokenRule; 21] = [
    TokenRule::new("a weir token", &["weir_"], u8::is_ascii_hexdigit, 64..=64),
    TokenRule::new("a weir token", &["weir_v4.public."], is_base64_url, 128..=UNLIMITED),
    TokenRule::new("a weir key", &["admin_private_key = \""], u8::is_ascii_hexdigit, 64..=UNLIMITED),
    TokenRule::new("a weir key", &["private_key = \"\"\"\n-----BEGIN PRIVATE KEY-----\n"], is_base64, 64..=64),
    TokenRule::new("an age key", &["AGE-SECRET-KEY-1"], u8::is_ascii_alphanumeric, 58..=58),
    TokenRule::new("an Anthropic key", &["sk-ant-"], is_base64_url, 40..=UNLIMITED),
    TokenRule::new("an AWS access key", &["AKIA", "ASIA"], is_uppercase_or_digit, 16..=16),
    TokenRule::new("a DigitalOcean token", &["dop_v1_"], u8::is_ascii_hexdigit, 64..=64),
    TokenRule::new("a Docker token", &["dckr_pat_"], is_base64_url, 27..=UNLIMITED),
    TokenRule::new("a GitHub token", &["ghp_", "gho_", "ghu_", "ghs_", "ghr_"], u8::is_ascii_alphanumeric, 36..=UNLIMITED),
    TokenRule::new("a GitHub token", &["github_pat_"], is_base64_url, 80..=UNLIMITED),
    TokenRule::new("a GitLab token", &["glpat-"], is_base64_url, 20..=UNLIMITED),
    TokenRule::new("a Google API key", &["AIza"], is_base64_url, 35..=35),
    TokenRule::new("a Hugging Face token", &["hf_"], u8::is_ascii_alphanumeric, 34..=40),
    TokenRule::new("an npm token", &["npm_"], u8::is_ascii_alphanumeric, 36..=36),
    TokenRule::new("an OpenAI key", &["sk-proj-", "sk-svcacct-", "sk-admin-"], is_base64_url, 40..=UNLIMITED),
    TokenRule::new("an OpenAI key", &["sk-"], u8::is_ascii_alphanumeric, 48..=48),
    TokenRule::new("a PyPI token", &["pypi-AgE"], is_base64_url, 50..=UNLIMITED),
    TokenRule::new("a Slack token", &["xoxb-", "xoxp-", "xoxa-", "xapp-"], is_base64_url, 30..=UNLIMITED),
    TokenRule::new("a Slack webhook", &["hooks.slack.com/services/T"], is_base64, 40..=UNLIMITED),
    TokenRule::new("a Stripe key", &["sk_live_", "rk_live_"], u8::is_ascii_alphanumeric, 24..=UNLIMITED),
];

/// What follows each searched string.
#[derive(Clone, Copy)]
enum Pattern {
    Token(&'static TokenRule),
    PemBlock,
    InlineTest,
}

static SEARCHER: LazyLock<(AhoCorasick, Vec<Pattern>)> = LazyLock::new(|| {
    let tokens = TOKEN_RULES.iter().flat_map(|rule| {
        rule.prefixes
            .iter()
            .map(|&prefix| (prefix, Pattern::Token(rule)))
    });
    let (strings, patterns): (Vec<_>, Vec<_>) = tokens
        .chain([(PEM_PREFIX, Pattern::PemBlock)])
        .chain(INLINE_TEST_MARKERS.map(|marker| (marker, Pattern::InlineTest)))
        .unzip();
    let searcher = AhoCorasick::builder()
        .match_kind(MatchKind::LeftmostLongest)
        .build(strings);
    (searcher.expect("the strings are few and short"), patterns)
});

/// The description of each credential in a file, by a hash of the credential.
pub type Credentials = BTreeMap<u64, &'static str>;

/// Returns the description of a credential in `text`, such as "a GitHub token", if there is one.
pub fn find_credential(text: &str) -> Option<&'static str> {
    let scanner = CredentialScanner {
        buffer: text.into(),
        ..CredentialScanner::default()
    };
    scanner.finish(b"").into_values().next()
}

/// Searches the bytes that are written to it, in bounded memory.
#[derive(Clone, Default)]
pub struct CredentialScanner {
    /// Up to [`LOOKBEHIND_BYTES`] searched bytes, and then those that are not searched yet.
    buffer: Vec<u8>,
    start: usize,
    tokens: Credentials,
    private_keys: Credentials,
    has_inline_test: bool,
    has_zero_byte: bool,
}

impl CredentialScanner {
    /// Returns the credentials in `content`, which is that of `path`.
    pub fn scan_content(path: &[u8], mut content: &[u8]) -> Credentials {
        let mut scanner = Self::default();
        io::copy(&mut content, &mut scanner).expect("a scanner's writes do not fail");
        scanner.finish(path)
    }

    /// Returns whether the searched bytes have a token or a private key. The last ones are searched only by `finish`.
    pub fn has_match(&self) -> bool {
        !self.tokens.is_empty() || !self.private_keys.is_empty()
    }

    /// Returns whether a zero byte was written.
    pub fn has_zero_byte(&self) -> bool {
        self.has_zero_byte
    }

    /// Returns the credentials in the content, which is that of `path`.
    pub fn finish(mut self, path: &[u8]) -> Credentials {
        self.search_until(self.buffer.len());
        if !self.private_keys.is_empty() && !self.has_inline_test && !is_test_data_path(path) {
            self.tokens.extend(self.private_keys);
        }
        self.tokens
    }

    /// Examines the matches that start before `end`.
    fn search_until(&mut self, end: usize) {
        let (searcher, patterns) = &*SEARCHER;
        for found in searcher.find_iter(&self.buffer[self.start..]) {
            let (before, text) = self.buffer.split_at(self.start + found.start());
            if before.len() >= end {
                break;
            }
            let rest = &text[found.len()..text.len().min(LOOKAHEAD_BYTES)];
            match patterns[found.pattern()] {
                Pattern::Token(rule) => {
                    if let Some(token) = match_token(rule, before, found.len(), rest) {
                        self.tokens.insert(xxh3_64(token), rule.description);
                    }
                }
                Pattern::PemBlock => {
                    if let Some(key) = match_private_key(rest) {
                        self.private_keys.insert(xxh3_64(key), "a private key");
                    }
                }
                Pattern::InlineTest => self.has_inline_test = true,
            }
        }
    }
}

impl Write for CredentialScanner {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.has_zero_byte = self.has_zero_byte || memchr::memchr(0, bytes).is_some();
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() > 2 * LOOKAHEAD_BYTES {
            let end = self.buffer.len() - LOOKAHEAD_BYTES;
            self.search_until(end);
            self.buffer.drain(..end - LOOKBEHIND_BYTES);
            self.start = LOOKBEHIND_BYTES;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the secret part of a token, given the bytes before and after its prefix.
fn match_token<'a>(
    rule: &TokenRule,
    before: &[u8],
    prefix_length: usize,
    rest: &'a [u8],
) -> Option<&'a [u8]> {
    let length = rest
        .iter()
        .take_while(|byte| (rule.is_token_byte)(byte))
        .count();
    // A short prefix occurs by chance in other words and in base64.
    let is_inside_word = prefix_length <= 4
        && (ends_in_word(before) || rest.get(length).is_some_and(u8::is_ascii_alphanumeric));
    if is_inside_word || !rule.length.contains(&length) || is_placeholder(&rest[..length]) {
        return None;
    }
    Some(&rest[..length])
}

/// Returns whether `text` ends with a letter or digit that is not the end of an escape sequence: `\n` or `\u003d` as
/// in JSON, `%20` as in a URL, or a terminal's colour code.
fn ends_in_word(text: &[u8]) -> bool {
    match &text[text.len().saturating_sub(LOOKBEHIND_BYTES)..] {
        [.., b'\\', b'n' | b'r' | b't'] | [.., b'\\', b'u', b'0', b'0', _, _] | [] => false,
        [.., b'%', high, low] if high.is_ascii_hexdigit() && low.is_ascii_hexdigit() => false,
        [start @ .., b'm'] => {
            let is_parameter_byte = |byte: &u8| byte.is_ascii_digit() || *byte == b';';
            start.iter().rfind(|byte| !is_parameter_byte(byte)) != Some(&b'[')
        }
        [.., last] => last.is_ascii_alphanumeric(),
    }
}

fn is_placeholder(token: &[u8]) -> bool {
    let token = token.to_ascii_lowercase();
    ["example", "xxxxxxxxxx", "0000000000"]
        .iter()
        .any(|word| memmem::find(&token, word.as_bytes()).is_some())
}

/// Returns the start of an unencrypted private key, given the bytes after [`PEM_PREFIX`].
fn match_private_key(rest: &[u8]) -> Option<&[u8]> {
    let (label, body) = rest.split_at(memmem::find(rest, b"-----")?);
    let body = &body[..memmem::find(body, b"-----END").unwrap_or(body.len())];
    let is_key = memmem::find(label, b"PRIVATE KEY").is_some()
        && [label, body]
            .iter()
            .all(|part| memmem::find(part, b"ENCRYPTED").is_none())
        && body
            .split(|byte| !is_base64(byte))
            .any(|line| line.len() >= MIN_KEY_LINE_BYTES);
    is_key.then_some(body)
}

fn is_test_data_path(path: &[u8]) -> bool {
    let path = path.to_ascii_lowercase();
    path.split(|byte| !byte.is_ascii_alphabetic()).any(|word| {
        let is_test_word = |stem: &&str| word.starts_with(stem.as_bytes());
        matches!(
            word,
            b"readme" | b"spec" | b"doc" | b"docs" | b"unittest" | b"unittests"
        ) || TEST_DATA_WORDS.iter().any(is_test_word)
    })
}

fn is_base64(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'+' | b'/')
}

fn is_base64_url(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_')
}

fn is_uppercase_or_digit(byte: &u8) -> bool {
    byte.is_ascii_uppercase() || byte.is_ascii_digit()
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn scan_text(path: &str, text: &str, write_length: usize) -> Vec<&'static str> {
        let mut scanner = CredentialScanner::default();
        for part in text.as_bytes().chunks(write_length) {
            scanner.write_all(part).unwrap();
        }
        scanner.finish(path.as_bytes()).into_values().collect()
    }

    fn generate_run(
        random: &mut impl Rng,
        is_token_byte: fn(&u8) -> bool,
        length: usize,
    ) -> String {
        let alphabet: Vec<u8> = (0..128).filter(is_token_byte).collect();
        (0..length)
            .map(|_| char::from(*alphabet.choose(random).unwrap()))
            .collect()
    }

    #[test]
    fn every_token_is_found_at_any_offset_and_a_shorter_one_or_a_placeholder_is_not() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        for rule in TOKEN_RULES.iter().cycle().take(2000) {
            let prefix = rule.prefixes.choose(&mut random).unwrap();
            let run = generate_run(&mut random, rule.is_token_byte, *rule.length.start());
            let [before, after] = [(); 2].map(|()| " ".repeat(random.random_range(0..1600)));
            let write_length = random.random_range(1..2000);
            let scan_run = |run: &str| {
                scan_text(
                    "tests/a",
                    &format!("{before}{prefix}{run}{after}"),
                    write_length,
                )
            };
            assert_eq!(scan_run(&run), [rule.description], "{prefix}{run}");
            assert_eq!(scan_run(&run[1..]), [""; 0], "{prefix}{run}");
            assert_eq!(scan_run(&"0".repeat(run.len())), [""; 0], "{prefix}");
        }
    }

    #[test]
    fn a_token_is_found_after_an_escape_sequence_but_not_inside_a_word() {
        let run = generate_run(
            &mut ChaCha8Rng::seed_from_u64(0),
            u8::is_ascii_alphanumeric,
            36,
        );
        for (before, expected_count) in [
            (r"a\n", 1),
            (r"a\t", 1),
            (r"key\u003d", 1),
            ("Bearer%20", 1),
            ("\x1b[1;32m", 1),
            (r"\u001b[m", 1),
            ("an", 0),
            ("a32m", 0),
            ("a20", 0),
        ] {
            for offset in 480..540 {
                let text = format!("{before:>offset$}ghp_{run:<1000}");
                assert_eq!(
                    scan_text("log", &text, 1).len(),
                    expected_count,
                    "{before:?} at {offset}"
                );
            }
        }
    }

    #[test]
    fn a_private_key_is_found_unless_it_is_test_data_encrypted_or_only_mentioned() {
        let line = generate_run(&mut ChaCha8Rng::seed_from_u64(0), is_base64, 64);
        let format_block =
            |label: &str| format!("{PEM_PREFIX}{label}-----\n{line}\n-----END {label}-----\n");
        let key = format_block("RSA PRIVATE KEY");
        for (path, text, expected_count) in [
            ("deploy/latest/id_rsa", key.clone(), 1),
            ("service-account.json", key.replace('\n', "\\n"), 1),
            ("src/settings.py", format!("KEY = '''{key}'''"), 1),
            ("tests/server.key", key.clone(), 0),
            ("pkg/testdata/server.key", key.clone(), 0),
            ("src/tls.rs", format!("{key}#[test]"), 0),
            ("server.key", format_block("ENCRYPTED PRIVATE KEY"), 0),
            ("server.pem", format_block("CERTIFICATE"), 0),
            ("README", key.replace(&line, "..."), 0),
        ] {
            assert_eq!(scan_text(path, &text, 100).len(), expected_count, "{path}");
        }
    }
}
