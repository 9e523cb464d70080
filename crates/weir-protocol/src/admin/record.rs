//! Signed administration records: the artifacts of [`Kind::Admin`].

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::MAX_NAME_BYTES;
use weir_format::{FormatError, Id, Kind, Record};

use crate::codec::{read_flag, read_names, read_option, write_names, write_option};
use crate::{Limits, Release};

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
    /// The result of [`hash_token`], or for an issued token of [`crate::hash_issued_name`].
    pub hash: Id,
    /// What the token allows.
    pub access: Access,
    /// When the token stops working, in seconds since the Unix epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expiry_time: Option<u64>,
    /// The checks whose results the token may record, whatever its `access`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checks: Vec<String>,
    /// The branches and paths to which the token is confined.
    #[serde(default, skip_serializing_if = "Limits::is_empty")]
    pub limits: Limits,
    /// For an issuer, the Ed25519 key that verifies its tokens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub issuer_key: Option<Id>,
    /// For an issued token, which no hub stores, the `hash` of its issuer.
    #[serde(skip)]
    pub issuer_hash: Option<Id>,
}

impl Token {
    /// Returns a token without an expiry, checks or limits.
    pub fn new(name: &str, hash: Id, access: Access) -> Self {
        Self {
            name: name.to_owned(),
            hash,
            access,
            expiry_time: None,
            checks: Vec::new(),
            limits: Limits::default(),
            issuer_key: None,
            issuer_hash: None,
        }
    }

    /// Whether its record has the form that 0.5.0 cannot decode, and so cannot take for that of an unlimited token.
    pub fn needs_finalization(&self) -> bool {
        !self.limits.is_empty() || self.issuer_key.is_some()
    }

    /// Reads the fields that every form of the record begins with.
    fn read_fields(reader: &mut Reader<'_>, access: Access) -> Result<Self, FormatError> {
        let name = reader.read_text("token name", MAX_NAME_BYTES)?;
        let mut token = Self::new(name, reader.read_id("token hash")?, access);
        token.expiry_time = Some(reader.read_varint("expiry time")?).filter(|&time| time != 0);
        Ok(token)
    }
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
    /// Permanently revokes the tokens that the issuer with `issuer_hash` has named `name`, or will.
    RevokeIssuedName { issuer_hash: Id, name: String },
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
        Self::decode_unverified(content)
    }

    /// Decodes the record without checking its signature, for a node that has it from a hub and lacks the key.
    pub fn decode_unverified(content: &[u8]) -> Result<Self, FormatError> {
        let reader = &mut Reader::new(&content[..content.len().saturating_sub(SIGNATURE_BYTES)]);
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
                let is_extended = token.needs_finalization();
                output.push(match (token.access, token.checks.is_empty()) {
                    _ if is_extended => 12,
                    (Access::Read, true) => 2,
                    (Access::Write, true) => 3,
                    (Access::Read, false) => 8,
                    (Access::Write, false) => 9,
                });
                write_bytes(output, token.name.as_bytes());
                output.extend_from_slice(&token.hash.0);
                write_varint(output, token.expiry_time.map_or(0, |time| time.max(1)));
                if is_extended || !token.checks.is_empty() {
                    write_names(output, &token.checks);
                }
                if is_extended {
                    output.push(u8::from(token.access == Access::Write));
                    token.limits.write_to(output);
                    write_option(output, token.issuer_key, |key, output| output.extend(key.0));
                }
            }
            Self::RevokeIssuedName { issuer_hash, name } => {
                output.push(13);
                output.extend_from_slice(&issuer_hash.0);
                write_bytes(output, name.as_bytes());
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
            tag @ (2 | 3 | 8 | 9 | 12) => {
                let mut token = Token::read_fields(reader, Access::Read)?;
                if tag >= 8 {
                    token.checks = read_names(reader, "check name")?;
                }
                if matches!(tag, 3 | 9) || (tag == 12 && read_flag(reader)?) {
                    token.access = Access::Write;
                }
                if tag == 12 {
                    token.limits = Limits::read_from(reader)?;
                    token.issuer_key = read_option(reader, |reader| reader.read_id("issuer key"))?;
                }
                Self::AddToken(token)
            }
            13 => Self::RevokeIssuedName {
                issuer_hash: reader.read_id("issuer hash")?,
                name: read_name(reader, "token name")?,
            },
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
