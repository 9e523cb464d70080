//! The parts of git's smart HTTP protocol that the server reads or writes itself.

use std::collections::BTreeSet;
use std::io::{self, Read};

use bstr::ByteSlice;

use super::refs::CHECKPOINT_NAMESPACE;
use crate::commit::is_git_id;
use crate::{GitError, Result};

const FLUSH_PACKET: &[u8] = b"0000";
/// The most data in one packet, after the number of its band.
const MAX_BAND_DATA_BYTES: usize = 65_515;
const MAX_REF_PREFIX_COUNT: usize = 10_000;
const MAX_REF_UPDATE_COUNT: usize = 10_000;
const MAX_REF_NAME_BYTES: usize = 1024;
const MAX_REASON_CHARACTERS: usize = 4000;

/// The program that a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// A fetch in version 0 of the protocol.
    UploadPack,
    /// A fetch in version 2.
    UploadPackVersion2,
    /// A push.
    ReceivePack,
}

impl Service {
    /// Returns the name of the git command.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::UploadPack | Self::UploadPackVersion2 => "upload-pack",
            Self::ReceivePack => "receive-pack",
        }
    }

    /// Returns what precedes the program's advertisement.
    pub(super) fn encode_preamble(self) -> Vec<u8> {
        let mut preamble = Vec::new();
        if self != Self::UploadPackVersion2 {
            write_packet(
                &mut preamble,
                format!("# service=git-{}\n", self.get_name()).as_bytes(),
            );
            preamble.extend_from_slice(FLUSH_PACKET);
        }
        preamble
    }
}

/// A request of a fetch, in version 2 of the protocol.
#[derive(Debug, PartialEq, Eq)]
pub enum FetchRequest {
    /// Lists the refs that start with one of these prefixes.
    ListRefs(Vec<String>),
    /// Any other command.
    Other,
}

impl FetchRequest {
    /// Parses a request's `body`.
    pub fn parse(mut body: &[u8]) -> Result<Self> {
        let (mut lists_refs, mut prefixes) = (false, Vec::new());
        while let Some(line) = read_packet(&mut body)? {
            lists_refs |= line == b"command=ls-refs";
            if let Some(prefix) = line.strip_prefix(b"ref-prefix ") {
                prefixes.push(prefix.to_str_lossy().into_owned());
                check_count("ref prefixes", prefixes.len(), MAX_REF_PREFIX_COUNT)?;
            }
        }
        if prefixes.is_empty() {
            prefixes.push(String::new());
        }
        prefixes.sort_unstable();
        prefixes.dedup();
        Ok(if lists_refs {
            Self::ListRefs(prefixes)
        } else {
            Self::Other
        })
    }
}

/// One command of a push. `None` is the null id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefUpdate {
    /// The full name of the ref.
    pub name: String,
    /// What the client was shown.
    pub old_id: Option<String>,
    /// The object to set it to.
    pub new_id: Option<String>,
}

/// Success, or the reason why a ref was not updated.
pub type RefOutcome = Result<(), String>;

/// The commands of a push.
#[derive(Debug, Default)]
pub struct PushRequest {
    /// It is empty in the request with which git tests its credentials.
    pub updates: Vec<RefUpdate>,
    /// Whether the client passed `--push-option=allow-credentials`.
    pub allows_credentials: bool,
    /// Any other push option.
    pub unknown_option: Option<String>,
    uses_side_band: bool,
}

impl PushRequest {
    /// Reads a request's `body` up to its pack.
    pub fn read(body: &mut dyn Read) -> Result<Self> {
        let mut request = Self::default();
        let mut has_options = false;
        while let Some(line) = read_packet(body)? {
            if line.starts_with(b"shallow ") {
                continue;
            }
            let (command, capabilities) = line.split_once_str("\0").unwrap_or((&line, b""));
            for name in capabilities.split_str(" ") {
                request.uses_side_band |= name == b"side-band-64k";
                has_options |= name == b"push-options";
            }
            let update = parse_update(command).ok_or_else(|| {
                GitError::Request(format!(
                    "expected `OLD_ID NEW_ID REF` in UTF-8, found {:.200?}",
                    command.to_str_lossy()
                ))
            })?;
            check_count(
                "bytes in a ref's name",
                update.name.len(),
                MAX_REF_NAME_BYTES,
            )?;
            request.updates.push(update);
            check_count("refs", request.updates.len(), MAX_REF_UPDATE_COUNT)?;
        }
        while has_options && let Some(option) = read_packet(body)? {
            if option == b"allow-credentials" {
                request.allows_credentials = true;
            } else {
                request.unknown_option = Some(option.to_str_lossy().into_owned());
            }
        }
        Ok(request)
    }

    /// Returns the response with the outcome of each update. The client prints `messages`.
    pub fn encode_report(&self, outcomes: &[RefOutcome], messages: &[String]) -> Vec<u8> {
        assert_eq!(outcomes.len(), self.updates.len());
        let mut report = Vec::new();
        write_packet(&mut report, b"unpack ok\n");
        for (RefUpdate { name, .. }, outcome) in self.updates.iter().zip(outcomes) {
            let line = match outcome {
                Ok(()) => format!("ok {name}\n"),
                Err(reason) => format!("ng {name} {}", format_line(reason)),
            };
            write_packet(&mut report, line.as_bytes());
        }
        report.extend_from_slice(FLUSH_PACKET);
        if !self.uses_side_band {
            return report;
        }
        let text: String = messages
            .iter()
            .map(|message| format_line(message))
            .collect();
        let mut response = Vec::new();
        for (band, data) in [(2, text.as_bytes()), (1, &report)] {
            for chunk in data.chunks(MAX_BAND_DATA_BYTES) {
                write_packet(&mut response, &[&[band], chunk].concat());
            }
        }
        response.extend_from_slice(FLUSH_PACKET);
        response
    }
}

/// Returns the `advertisement` of `git receive-pack` with each of `names` as a ref to the null id. Each checkpoint
/// becomes a `.have` line, which names a commit and no ref.
pub(super) fn append_null_refs(
    mut advertisement: &[u8],
    names: &BTreeSet<String>,
) -> Result<Vec<u8>> {
    let mut lines = Vec::new();
    while let Some(mut line) = read_packet(&mut advertisement)? {
        if let Some(start) = line.find(format!(" {CHECKPOINT_NAMESPACE}")) {
            line.splice(start..line.find_byte(0).unwrap_or(line.len()), *b" .have");
        }
        lines.push(line);
    }
    let first_line = lines.first().cloned().unwrap_or_default();
    let null_id = "0".repeat(first_line.find_byte(b' ').unwrap_or_default());
    lines.extend(
        names
            .iter()
            .map(|name| format!("{null_id} {name}").into_bytes()),
    );
    // This line stands for the first ref if there is none, and no ref may follow it.
    if let Some((_, capabilities)) = first_line.split_once_str(" capabilities^{}")
        && lines.len() > 1
    {
        lines.remove(0);
        lines[0].extend(capabilities);
    }
    let mut output = Vec::new();
    for line in lines {
        write_packet(&mut output, &[&line, &b"\n"[..]].concat());
    }
    Ok([&output, FLUSH_PACKET].concat())
}

fn parse_update(command: &[u8]) -> Option<RefUpdate> {
    let [old_id, new_id, name] = command.to_str().ok()?.split(' ').collect::<Vec<_>>()[..] else {
        return None;
    };
    // The name becomes part of the input of `git update-ref`.
    gix_validate::reference::name(name.into()).ok()?;
    let parse_id = |git_id: &str| {
        let is_null = git_id.bytes().all(|digit| digit == b'0');
        is_git_id(git_id.as_bytes()).then(|| (!is_null).then(|| git_id.to_ascii_lowercase()))
    };
    Some(RefUpdate {
        name: name.to_owned(),
        old_id: parse_id(old_id)?,
        new_id: parse_id(new_id)?,
    })
}

/// Returns `text` as one line that is safe on a terminal.
fn format_line(text: &str) -> String {
    format!(
        "{:.MAX_REASON_CHARACTERS$}\n",
        text.replace(char::is_control, " ")
    )
}

fn check_count(description: &str, count: usize, max_count: usize) -> Result<()> {
    if count > max_count {
        return Err(GitError::Request(format!(
            "it has more than {max_count} {description}"
        )));
    }
    Ok(())
}

/// Returns the next packet without its line feed, or `None` for a flush packet. A delimiter is an empty packet.
fn read_packet(input: &mut dyn Read) -> Result<Option<Vec<u8>>> {
    let mut read_bytes = |length: usize| {
        let mut bytes = vec![0; length];
        match input.read_exact(&mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(GitError::Request(
                "it ends before its flush packet".to_owned(),
            )),
            result => Ok(result.map(|()| bytes)?),
        }
    };
    let digits = read_bytes(4)?;
    let length = hex::FromHex::from_hex(&digits)
        .map(u16::from_be_bytes)
        .map_err(|_| {
            GitError::Request(format!(
                "{:?} is not the length of a packet",
                digits.as_bstr()
            ))
        })?;
    if length == 0 {
        return Ok(None);
    }
    let mut line = read_bytes(length.saturating_sub(4).into())?;
    line.pop_if(|byte| *byte == b'\n');
    Ok(Some(line))
}

fn write_packet(output: &mut Vec<u8>, data: &[u8]) {
    output.extend_from_slice(format!("{:04x}", data.len() + 4).as_bytes());
    output.extend_from_slice(data);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_packets(lines: &[&str]) -> Vec<u8> {
        let mut body = Vec::new();
        for line in lines {
            write_packet(&mut body, line.as_bytes());
        }
        [&body, FLUSH_PACKET].concat()
    }

    #[test]
    fn a_push_is_read_up_to_its_pack_and_every_truncation_is_refused() {
        let command = format!("{:040} {:040} refs/heads/a\0 side-band-64k", 0, 1);
        let commands = encode_packets(&[&format!("shallow {:040}", 2), &command]);
        let body = [&commands, &b"PACK"[..]].concat();
        let mut remaining = &body[..];
        let expected = RefUpdate {
            name: "refs/heads/a".to_owned(),
            old_id: None,
            new_id: Some(format!("{:040}", 1)),
        };
        assert_eq!(
            PushRequest::read(&mut remaining).unwrap().updates,
            [expected]
        );
        assert_eq!(remaining, b"PACK");
        for length in 0..commands.len() {
            assert!(matches!(
                PushRequest::read(&mut &body[..length]),
                Err(GitError::Request(_))
            ));
        }
    }

    #[test]
    fn a_listing_without_a_prefix_asks_for_every_ref() {
        let parse = |lines| FetchRequest::parse(&encode_packets(lines)).unwrap();
        assert_eq!(
            parse(&["command=ls-refs\n"]),
            FetchRequest::ListRefs(vec![String::new()])
        );
        assert_eq!(
            parse(&["command=ls-refs", "ref-prefix HEAD\n"]),
            FetchRequest::ListRefs(vec!["HEAD".to_owned()])
        );
        assert_eq!(parse(&["command=fetch"]), FetchRequest::Other);
    }
}
