//! Refuses new credentials before they are stored, since whatever is stored is replicated permanently
//! (journal/design/credentials-at-every-entry.md).

mod scanner;

use std::io::{self, Read};

use weir_format::{FileState, Id, ManifestHeader, Reference, escape_path};

pub use self::scanner::{CredentialScanner, Credentials, find_credential};
use crate::{History, HistoryError, Result};

impl History {
    /// Returns the description of one of `credentials` that none of `previous_files`, the earlier versions of `path`, has.
    pub fn select_new_credential(
        &self,
        path: &[u8],
        mut credentials: Credentials,
        previous_files: impl IntoIterator<Item = FileState>,
    ) -> Result<Option<&'static str>> {
        for file in previous_files {
            let mut scanner = CredentialScanner::default();
            self.copy_content(file.content, &mut scanner)?;
            let previous_credentials = scanner.finish(path);
            credentials.retain(|hash, _| !previous_credentials.contains_key(hash));
        }
        Ok(credentials.into_values().min())
    }

    /// Fails if `content`, which `reference` names, has a credential, unless the repository holds that content or one
    /// of `parents` has the credential at `path`. `path` is empty if it is unknown.
    pub fn check_content_credentials(
        &self,
        path: &[u8],
        content: &[u8],
        reference: Reference,
        parents: &[Id],
    ) -> Result<()> {
        let credentials = CredentialScanner::scan_content(path, content);
        if credentials.is_empty() || self.repository().contains_artifact(reference)? {
            return Ok(());
        }
        let previous_files = self.list_previous_files(path, parents)?;
        let description = self.select_new_credential(path, credentials, previous_files)?;
        refuse_credential(description, || describe_file(path))
    }

    /// Fails if `path` itself has a credential, unless one of `parents` has that path.
    pub fn check_path_credentials(&self, path: &[u8], parents: &[Id]) -> Result<()> {
        match find_credential(&String::from_utf8_lossy(path)) {
            Some(_) if !self.list_previous_files(path, parents)?.is_empty() => Ok(()),
            description => refuse_credential(description, || "the path of a new file".to_owned()),
        }
    }

    fn list_previous_files(&self, path: &[u8], parents: &[Id]) -> Result<Vec<FileState>> {
        let mut files = Vec::new();
        for &parent in parents {
            files.extend(self.load_tree(parent)?.find_file(path));
        }
        Ok(files)
    }
}

/// Fails if the message or the branch name in `header` has a credential.
pub fn check_header_credentials(header: &ManifestHeader) -> Result<()> {
    check_text_credentials("a commit's message", &header.message)?;
    check_text_credentials("the branch name", &header.branch)
}

/// Fails if `text`, which the error calls `subject`, has a credential.
pub fn check_text_credentials(subject: &str, text: &str) -> Result<()> {
    refuse_credential(find_credential(text), || subject.to_owned())
}

/// Fails if the bytes that `scanner` has received, of a file whose path is unknown, have a credential.
pub fn check_scanned_credentials(scanner: &CredentialScanner) -> Result<()> {
    let credentials = scanner.clone().finish(b"");
    refuse_credential(credentials.into_values().min(), || describe_file(b""))
}

/// A file whose path is unknown. The read that completes a credential fails with [`HistoryError::Credential`].
pub struct CredentialCheckingReader<R> {
    source: R,
    scanner: CredentialScanner,
}

impl<R: Read> CredentialCheckingReader<R> {
    /// Wraps `source`.
    pub fn new(source: R) -> Self {
        Self {
            source,
            scanner: CredentialScanner::default(),
        }
    }
}

impl<R: Read> Read for CredentialCheckingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.read(buffer)?;
        io::copy(&mut &buffer[..length], &mut self.scanner)?;
        // A match near the end of the bytes so far is not final, since the run of a token's characters may go on.
        if length == 0 || self.scanner.has_match() {
            check_scanned_credentials(&self.scanner).map_err(io::Error::other)?;
        }
        Ok(length)
    }
}

fn describe_file(path: &[u8]) -> String {
    match path {
        [] => "a file".to_owned(),
        _ => escape_path(path).into_owned(),
    }
}

fn refuse_credential(
    description: Option<&'static str>,
    get_subject: impl FnOnce() -> String,
) -> Result<()> {
    description.map_or(Ok(()), |description| {
        Err(HistoryError::Credential {
            subject: get_subject(),
            description,
        })
    })
}
