//! Token files in a directory that may be archived (journal/design/token-location.md).
//!
//! An extended attribute holds the token. Since copies may drop it, the content is the token encrypted under a key in
//! the user's state directory.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustix::fs::{XattrFlags, fsetxattr, getxattr};
use rustix::io::Errno;

use crate::LEAF_DIRECTORY;
use crate::error::{IoContext, NodeError};
use crate::files::{
    MAX_ATTRIBUTE_BYTES, create_private_directory, get_parent_directory, replace_private_file,
    sync_parent_directory,
};

const SECRET_ATTRIBUTE: &str = "user.weir.token";
/// Starts each line, and precedes the nonce, the ciphertext and its tag, in hexadecimal.
const ENCRYPTED_PREFIX: &str = "weir-encrypted:";
/// Relative to the user's state directory.
const KEY_FILE: &str = "weir/token-key";
/// How many keys can decrypt a file. A user has several with several state directories, as in temporary containers.
const MAX_CIPHERTEXT_COUNT: usize = 4;
const KEY_BYTES: usize = 32;

/// Durably replaces `path` with a file of mode 0600 for `secret`. On a file system without extended attributes, its
/// content is `secret` as text.
pub fn write_secret_file(path: &Path, secret: &str) -> Result<(), NodeError> {
    replace_private_file(path, |file| match set_attribute(file, secret) {
        Ok(()) => file.write_all(encrypt_secret(secret, path).unwrap_or_default().as_bytes()),
        Err(_) => writeln!(file, "{secret}"),
    })
    .and_then(|()| sync_parent_directory(path))
    .with_operation(|| format!("write {}", path.display()))
}

/// Returns the secret in the content of the file at `path`, or else in its attribute. It is empty if a copy lacks the
/// attribute and this user lacks the key.
pub fn read_secret_file(path: &Path) -> io::Result<String> {
    let content = read_content(path)?;
    let secret = match content.starts_with(ENCRYPTED_PREFIX) {
        true => content.lines().find_map(decrypt_secret),
        false => Some(content).filter(|content| !content.is_empty()),
    };
    secret.map_or_else(|| read_attribute(path), Ok)
}

/// Gives the file at `path` the attribute and the content of [`write_secret_file`], if this process can.
pub fn hide_secret_file(path: &Path) {
    let hide = || -> io::Result<()> {
        let (content, secret) = (read_content(path)?, read_secret_file(path)?);
        if secret.is_empty() {
            return Ok(());
        }
        let open_file = || File::options().write(true).open(path);
        if read_attribute(path)? != secret {
            let file = open_file()?;
            set_attribute(&file, &secret)?;
            file.sync_all()?;
        }
        let mut lines = Vec::from_iter(
            content
                .lines()
                .filter(|line| line.starts_with(ENCRYPTED_PREFIX)),
        );
        // The file's owner could not decrypt what another user, such as root, has encrypted.
        let is_owner = fs::metadata(path)?.uid() == rustix::process::geteuid().as_raw();
        if lines
            .iter()
            .any(|line| !is_owner || decrypt_secret(line).is_some())
        {
            return Ok(());
        }
        // The first key is the likeliest to be a permanent one.
        if lines.len() >= MAX_CIPHERTEXT_COUNT {
            lines.remove(1);
        }
        let new_content =
            encrypt_secret(&secret, path).map(|line| [&lines[..], &[&line]].concat().join("\n"));
        if new_content.is_some() || content == secret {
            // The attribute serves a reader, or a crash, between these steps.
            let mut file = open_file()?;
            file.set_len(0)?;
            file.sync_all()?;
            file.write_all(new_content.unwrap_or_default().as_bytes())?;
            file.sync_all()?;
        }
        Ok(())
    };
    // After any failed step, the content or the attribute has the secret.
    let _ = hide();
}

fn read_content(path: &Path) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(path)?).trim().to_owned())
}

fn set_attribute(file: &File, secret: &str) -> rustix::io::Result<()> {
    fsetxattr(
        file,
        SECRET_ATTRIBUTE,
        secret.as_bytes(),
        XattrFlags::empty(),
    )
}

fn read_attribute(path: &Path) -> io::Result<String> {
    let mut value = vec![0; MAX_ATTRIBUTE_BYTES];
    let length = match getxattr(path, SECRET_ATTRIBUTE, &mut value[..]) {
        Err(Errno::NODATA | Errno::NOTSUP) => 0,
        length => length?,
    };
    Ok(String::from_utf8_lossy(&value[..length]).trim().to_owned())
}

/// Returns the content for the file at `path`, or `None` if there is no key, or an archive of its tree would have the key.
fn encrypt_secret(secret: &str, path: &Path) -> Option<String> {
    let key_path = get_key_path()?;
    let directory = get_parent_directory(path).canonicalize().ok()?;
    let leaf_directory = directory
        .ancestors()
        .find(|ancestor| ancestor.ends_with(LEAF_DIRECTORY))?;
    let key_ancestor = (key_path.ancestors()).find_map(|ancestor| ancestor.canonicalize().ok())?;
    if key_ancestor.starts_with(leaf_directory.parent()?) {
        return None;
    }
    // Under `sudo`, the state directory may be another user's.
    if key_ancestor.metadata().ok()?.uid() != rustix::process::geteuid().as_raw() {
        return None;
    }
    match fs::metadata(&key_path) {
        Err(_) => create_key(&key_path).ok()?,
        Ok(metadata) if is_truncated_key(&metadata) => replace_truncated_key(&key_path).ok()?,
        Ok(_) => {}
    }
    let nonce: [u8; NONCE_LEN] = rand::random();
    let mut ciphertext = secret.as_bytes().to_vec();
    read_key(&key_path)?
        .seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut ciphertext,
        )
        .ok()?;
    let encrypted = hex::encode([&nonce[..], &ciphertext].concat());
    Some(format!("{ENCRYPTED_PREFIX}{encrypted}\n"))
}

fn decrypt_secret(line: &str) -> Option<String> {
    let mut bytes = hex::decode(line.strip_prefix(ENCRYPTED_PREFIX)?).ok()?;
    let (nonce, ciphertext) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
    let plaintext = read_key(&get_key_path()?)?
        .open_in_place(
            Nonce::assume_unique_for_key(*nonce),
            Aad::empty(),
            ciphertext,
        )
        .ok()?;
    String::from_utf8(plaintext.to_vec()).ok()
}

fn get_key_path() -> Option<PathBuf> {
    let state_directory = std::env::var_os("XDG_STATE_HOME")
        .map(PathBuf::from)
        .filter(|path| path.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
    Some(state_directory.join(KEY_FILE))
}

/// Returns `None` unless only this user can read the file at `key_path`.
fn read_key(key_path: &Path) -> Option<LessSafeKey> {
    let mut file = File::open(key_path).ok()?;
    let metadata = file.metadata().ok()?;
    if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o077 != 0 {
        return None;
    }
    let mut key = [0; KEY_BYTES];
    file.read_exact(&mut key).ok()?;
    let key = UnboundKey::new(&CHACHA20_POLY1305, &key).ok()?;
    Some(LessSafeKey::new(key))
}

/// Keeps the key of a process that has created one meanwhile.
fn create_key(key_path: &Path) -> io::Result<()> {
    create_private_directory(get_parent_directory(key_path))?;
    let new_path = key_path.with_added_extension(format!("{:016x}", rand::random::<u64>()));
    let key: [u8; KEY_BYTES] = rand::random();
    replace_private_file(&new_path, |file| file.write_all(&key))?;
    let result = fs::hard_link(&new_path, key_path);
    fs::remove_file(&new_path)?;
    match result {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => sync_parent_directory(key_path),
    }
}

fn is_truncated_key(metadata: &fs::Metadata) -> bool {
    metadata.is_file() && metadata.len() < KEY_BYTES as u64
}

/// Such a file decrypts nothing. Its lock keeps a second process from replacing the new key.
fn replace_truncated_key(key_path: &Path) -> io::Result<()> {
    let old_file = File::options().write(true).open(key_path)?;
    old_file.lock()?;
    if is_truncated_key(&fs::metadata(key_path)?) {
        let key: [u8; KEY_BYTES] = rand::random();
        replace_private_file(key_path, |file| file.write_all(&key))?;
    }
    sync_parent_directory(key_path)
}
