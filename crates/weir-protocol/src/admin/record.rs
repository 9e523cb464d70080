//! Signed administration records: the artifacts of [`Kind::Admin`].

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::MAX_NAME_BYTES;
use weir_format::{FormatError, Id, Kind, Record};

use crate::Release;
use crate::codec::{read_names, write_names};

const PREAMBLE: [u8; 3] = *b"WA\x01";
const SIGNATURE_BYTES: usize = 64;

/// What a token allows. `Write` includes `Read`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// Queries, fetches and the feed.
    Read,
    /// Also pushes.
    Write,
}

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HubAddress {
    /// The name in the hub's certificate.
    pub name: String,
    /// `HOST:PORT`.
    pub address: String,
}

/// A token, without its secret.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    /// The name in status output and quotas.
    pub name: String,
    /// The result of [`hash_token`].
    pub hash: Id,
    /// What the token allows.
    pub access: Access,
    /// When the token stops working, in seconds since the Unix epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expiry_time: Option<u64>,
    /// The checks whose results the token may record, whatever its `access`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checks: Vec<String>,
}

/// Returns the hash under which hubs know the token `secret`.
pub fn hash_token(secret: &str) -> Id {
    Id(blake3::derive_key("weir token", secret.as_bytes()))
}

/// One change to the membership or the tokens. The result of a set of changes does not depend on their order.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(
    missing_docs,
    reason = "the description of each change covers its fields"
)]
pub enum AdminChange {
    /// Adds a hub, or moves it. The highest generation of a name wins; configured hubs have generation 0.
    AddHub { hub: HubAddress, generation: u64 },
    /// Removes a hub. The greatest removal of a name wins.
    RemoveHub { name: String, removal: Removal },
    /// Adds a token.
    AddToken(Token),
    /// Revokes the token with `hash` permanently.
    RevokeToken { hash: Id },
    /// Makes the hubs abandon a consensus group whose epoch is below `min_epoch`, and form one from their stored tips. No
    /// group forms without it.
    RebuildGroup { min_epoch: u64 },
    /// Means the same as [`Self::RebuildGroup`]. Only 0.5.0 wrote it.
    RebuildAfterRemoval { min_epoch: u64 },
    /// Enables the formats of `release`, and excludes the hubs of earlier ones. The highest release wins.
    Finalize { release: Release },
}

/// How far a hub has been removed. Each variant overrides those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Removal {
    /// The generations up to this one are removed, and a later one makes the name a member again.
    UpToGeneration(u64),
    /// The hub is no member, but may connect to the members to hand over its data.
    Draining,
    /// The hub's certificate is revoked permanently.
    Revoked,
}

impl Removal {
    /// Records that 0.3.0 signed have tag 1 for every removal, and these two generations for the others.
    fn from_generation(generation: u64) -> Self {
        const DRAINING: u64 = u64::MAX - 1;
        match generation {
            u64::MAX => Self::Revoked,
            DRAINING => Self::Draining,
            _ => Self::UpToGeneration(generation),
        }
    }
}

/// The cluster's Ed25519 signing key.
#[derive(Debug)]
pub struct AdminKey(Ed25519KeyPair);

impl AdminKey {
    /// Derives the key from 32 secret random bytes.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    /// Returns the key that verifies this key's records.
    pub fn get_public_key(&self) -> [u8; 32] {
        self.0
            .public_key()
            .as_ref()
            .try_into()
            .expect("an Ed25519 public key has 32 bytes")
    }

    /// Returns the signed record of `change`, to be pushed like any other artifact.
    pub fn sign_change(&self, change: &AdminChange) -> Result<Record, FormatError> {
        let mut content = PREAMBLE.to_vec();
        change.write_to(&mut content);
        content.extend_from_slice(self.0.sign(&content).as_ref());
        AdminChange::verify(&content, &self.get_public_key())?;
        Record::from_content(Kind::Admin, content)
    }
}

impl AdminChange {
    /// Checks the signature of a record's `content` against `public_key`, and decodes it.
    pub fn verify(content: &[u8], public_key: &[u8; 32]) -> Result<Self, FormatError> {
        let (signed, signature) = content.split_at(content.len().saturating_sub(SIGNATURE_BYTES));
        UnparsedPublicKey::new(&ED25519, public_key)
            .verify(signed, signature)
            .map_err(|_| {
                FormatError::malformed(
                    "admin record",
                    "it is not signed with this cluster's admin key",
                )
            })?;
        let reader = &mut Reader::new(signed);
        let preamble: [u8; 3] = reader.read_array("magic number")?;
        if preamble != PREAMBLE {
            return Err(FormatError::UnsupportedVersion {
                kind: Kind::Admin,
                version: preamble[2],
            });
        }
        let change = Self::read_from(reader)?;
        reader.finish("admin record")?;
        Ok(change)
    }

    /// Appends the change, without a signature.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::AddHub { hub, generation } => {
                output.push(0);
                write_bytes(output, hub.name.as_bytes());
                write_bytes(output, hub.address.as_bytes());
                write_varint(output, *generation);
            }
            Self::RemoveHub { name, removal } => {
                output.push(match removal {
                    Removal::UpToGeneration(_) => 1,
                    Removal::Draining => 5,
                    Removal::Revoked => 6,
                });
                write_bytes(output, name.as_bytes());
                if let Removal::UpToGeneration(generation) = removal {
                    write_varint(output, *generation);
                }
            }
            Self::AddToken(token) => {
                output.push(match (token.access, token.checks.is_empty()) {
                    (Access::Read, true) => 2,
                    (Access::Write, true) => 3,
                    (Access::Read, false) => 8,
                    (Access::Write, false) => 9,
                });
                write_bytes(output, token.name.as_bytes());
                output.extend_from_slice(&token.hash.0);
                write_varint(output, token.expiry_time.map_or(0, |time| time.max(1)));
                if !token.checks.is_empty() {
                    write_names(output, &token.checks);
                }
            }
            Self::RebuildGroup { min_epoch } => {
                output.push(7);
                write_varint(output, *min_epoch);
            }
            Self::RebuildAfterRemoval { min_epoch } => {
                output.push(10);
                write_varint(output, *min_epoch);
            }
            Self::Finalize { release } => {
                output.push(11);
                release.write_to(output);
            }
            Self::RevokeToken { hash } => {
                output.push(4);
                output.extend_from_slice(&hash.0);
            }
        }
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let read_name = |reader: &mut Reader<'_>, field| {
            reader.read_text(field, MAX_NAME_BYTES).map(str::to_owned)
        };
        Ok(match reader.read_byte("admin record tag")? {
            0 => Self::AddHub {
                hub: HubAddress {
                    name: read_name(reader, "hub name")?,
                    address: read_name(reader, "hub address")?,
                },
                generation: reader.read_varint("generation")?,
            },
            1 => Self::RemoveHub {
                name: read_name(reader, "hub name")?,
                removal: Removal::from_generation(reader.read_varint("generation")?),
            },
            tag @ (2 | 3 | 8 | 9) => Self::AddToken(Token {
                name: read_name(reader, "token name")?,
                hash: reader.read_id("token hash")?,
                access: if matches!(tag, 2 | 8) {
                    Access::Read
                } else {
                    Access::Write
                },
                expiry_time: Some(reader.read_varint("expiry time")?).filter(|&time| time != 0),
                checks: if matches!(tag, 8 | 9) {
                    read_names(reader, "check name")?
                } else {
                    Vec::new()
                },
            }),
            4 => Self::RevokeToken {
                hash: reader.read_id("token hash")?,
            },
            5 => Self::RemoveHub {
                name: read_name(reader, "hub name")?,
                removal: Removal::Draining,
            },
            6 => Self::RemoveHub {
                name: read_name(reader, "hub name")?,
                removal: Removal::Revoked,
            },
            7 => Self::RebuildGroup {
                min_epoch: reader.read_varint("minimum epoch")?,
            },
            10 => Self::RebuildAfterRemoval {
                min_epoch: reader.read_varint("minimum epoch")?,
            },
            11 => Self::Finalize {
                release: Release::read_from(reader)?,
            },
            tag => {
                return Err(FormatError::malformed(
                    "admin record tag",
                    format!("unknown tag {tag}"),
                ));
            }
        })
    }
}
