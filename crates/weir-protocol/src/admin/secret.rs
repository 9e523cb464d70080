//! The secrets that say what they allow: those of confined tokens and issuers, and the tokens that issuers sign.
//!
//! | Token | Secret | A hub trusts it because |
//! |---|---|---|
//! | Created | `weir_HEX.CLAIMS` | It stores the hash of the whole secret, with the same limits |
//! | Issued | `weir_v4.public.…`, a PASETO | It stores the issuer's public key |
//!
//! So a leaf knows its limits without a hub. journal/design/confined-tokens.md has the options.

use std::sync::{Mutex, PoisonError};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use pasetors::keys::{AsymmetricPublicKey, AsymmetricSecretKey};
use pasetors::token::{Public, UntrustedToken};
use pasetors::version4::{PublicToken, V4};
use serde::{Deserialize, Serialize};
use weir_format::limits::{MAX_NAME_BYTES, MAX_SECRET_BYTES};
use weir_format::{FormatError, Id};

use crate::{Access, AdminKey, ErrorCode, Limits, SyncError, Token, hash_token};

const SECRET_PREFIX: &str = "weir_";
/// Separates the issuer's name from the rest of an issued token's.
pub const ISSUER_SEPARATOR: char = '/';
/// Binds a signature to this use of the key.
const IMPLICIT_ASSERTION: Option<&[u8]> = Some(b"weir token 1");

/// The hashes of recently verified pairs of a key and a token, each in the slot that its first bytes select. An HTTP
/// request checks its token at every step, and the hub checks that of a connection twice.
static VERIFIED_HASHES: [Mutex<Id>; 8192] = [const { Mutex::new(Id([0; 32])) }; _];

/// What a secret says of itself. A hub refuses an unknown field, which may be a restriction.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Claims {
    name: String,
    access: Access,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expiry_time: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    checks: Vec<String>,
    #[serde(default, skip_serializing_if = "Limits::is_empty")]
    limits: Limits,
    /// In an issued token, the hash of its issuer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    issuer: Option<Id>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_issuer: bool,
}

impl Claims {
    fn encode(token: &Token, is_issuer: bool) -> Vec<u8> {
        let claims = Self {
            name: token.name.clone(),
            access: token.access,
            expiry_time: token.expiry_time,
            checks: token.checks.clone(),
            limits: token.limits.clone(),
            issuer: token.issuer_hash,
            is_issuer,
        };
        serde_json::to_vec(&claims).expect("claims serialize to JSON")
    }

    fn into_token(self, hash: Id) -> Token {
        Token {
            expiry_time: self.expiry_time,
            checks: self.checks,
            limits: self.limits,
            issuer_hash: self.issuer,
            ..Token::new(&self.name, hash, self.access)
        }
    }
}

/// Fails unless `name` may be that of a created token.
pub fn validate_token_name(name: &str) -> Result<(), FormatError> {
    let is_reserved = |character: char| {
        character.is_control() || character.is_whitespace() || character == ISSUER_SEPARATOR
    };
    if (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(is_reserved) {
        return Ok(());
    }
    let reason = format!("expected 1 to {MAX_NAME_BYTES} bytes, without spaces or slashes");
    Err(FormatError::malformed("token name", reason))
}

/// As [`validate_token_name`], for the part of an issued token's name after its issuer's. A revocation cannot tell
/// whether such a token exists, so it would take a glob for a name.
pub fn validate_issued_name(name: &str) -> Result<(), FormatError> {
    if name.contains(['*', '?']) {
        let reason = "it has `*` or `?`, and globs are not supported; to end all of an issuer's tokens, revoke the issuer";
        return Err(FormatError::malformed("token name", reason));
    }
    validate_token_name(name)
}

/// Returns the hash under which the tokens that the issuer `issuer_hash` has named `name` are revoked.
pub fn hash_issued_name(issuer_hash: Id, name: &str) -> Id {
    let input = [&issuer_hash.0, name.as_bytes()].concat();
    Id(blake3::derive_key("weir issued token", &input))
}

/// Returns the seed and the public key with which the issuer whose secret is `secret` signs.
fn derive_issuer_key(secret: &str) -> [[u8; 32]; 2] {
    let seed = blake3::derive_key("weir issuer key", secret.as_bytes());
    [seed, AdminKey::from_seed(&seed).get_public_key()]
}

fn check_secret_size(secret: &str) -> Result<(), FormatError> {
    FormatError::check_limit("token size", secret.len() as u64, MAX_SECRET_BYTES).map(drop)
}

impl Token {
    /// Appends what the token allows to `secret`, if a leaf needs that, and sets the token's hash and issuer key.
    pub fn bind_secret(&mut self, secret: &mut String, is_issuer: bool) -> Result<(), FormatError> {
        if is_issuer || !self.limits.is_empty() {
            secret.push('.');
            URL_SAFE_NO_PAD.encode_string(Claims::encode(self, is_issuer), secret);
        }
        self.hash = hash_token(secret);
        self.issuer_key = is_issuer.then(|| Id(derive_issuer_key(secret)[1]));
        check_secret_size(secret)
    }

    /// Returns what `secret` claims to allow, if it says. Only a hub can tell whether that is true.
    pub fn read_claims(secret: &str) -> Option<Self> {
        if is_issued_secret(secret) {
            return IssuedToken::parse(secret).ok().map(|issued| issued.token);
        }
        let claims = read_created_claims(secret)?;
        Some(claims.into_token(hash_token(secret)))
    }

    /// Describes something that this issued token allows and `issuer` does not, if there is any.
    fn find_excess(&self, issuer: &Self) -> Option<String> {
        let own_name = (self.name.strip_prefix(&issuer.name))
            .and_then(|name| name.strip_prefix(ISSUER_SEPARATOR));
        if self.name.len() > MAX_NAME_BYTES
            || own_name.is_none_or(|name| validate_issued_name(name).is_err())
        {
            return Some(format!(
                "a name that is not {}/NAME, or has over {MAX_NAME_BYTES} bytes",
                issuer.name
            ));
        }
        if self
            .expiry_time
            .is_none_or(|time| time > issuer.expiry_time.unwrap_or(u64::MAX))
        {
            return Some("a longer life".to_owned());
        }
        if self.access > issuer.access {
            return Some("write access".to_owned());
        }
        match self
            .checks
            .iter()
            .find(|name| !issuer.checks.contains(name))
        {
            Some(name) => Some(format!("the check {name:?}")),
            None => self.limits.find_excess(&issuer.limits),
        }
    }

    fn check_within_issuer(&self, issuer: &Self, code: ErrorCode) -> Result<(), SyncError> {
        self.find_excess(issuer).map_or(Ok(()), |excess| {
            let message = format!(
                "the token {:?} exceeds its issuer: it has {excess}",
                self.name
            );
            Err(SyncError::new(code, message))
        })
    }
}

fn read_created_claims(secret: &str) -> Option<Claims> {
    let (_, text) = secret.split_once('.')?;
    serde_json::from_slice(&URL_SAFE_NO_PAD.decode(text).ok()?).ok()
}

pub(super) fn is_issued_secret(secret: &str) -> bool {
    (secret.strip_prefix(SECRET_PREFIX)).is_some_and(|text| text.starts_with(PublicToken::HEADER))
}

/// A token that signs others.
pub struct Issuer {
    token: Token,
    key: AsymmetricSecretKey<V4>,
}

impl Issuer {
    /// Returns `None` unless `secret` is that of an issuer.
    pub fn from_secret(secret: &str) -> Option<Self> {
        let claims = read_created_claims(secret).filter(|claims| claims.is_issuer)?;
        let key = AsymmetricSecretKey::from(derive_issuer_key(secret).as_flattened());
        Some(Self {
            token: claims.into_token(hash_token(secret)),
            key: key.expect("the public key is that of the seed"),
        })
    }

    /// The issuer's own name and limits.
    pub fn token(&self) -> &Token {
        &self.token
    }

    /// Returns the token `ISSUER/name` with the issuer's access and limits, and no checks.
    pub fn build_token(&self, name: &str, expiry_time: u64) -> Token {
        let name = format!("{}{ISSUER_SEPARATOR}{name}", self.token.name);
        Token {
            expiry_time: Some(expiry_time),
            limits: self.token.limits.clone(),
            issuer_hash: Some(self.token.hash),
            ..Token::new(
                &name,
                hash_issued_name(self.token.hash, &name),
                self.token.access,
            )
        }
    }

    /// Returns the secret of `token`, unless that allows more than the issuer does.
    pub fn issue_token(&self, token: &Token) -> Result<String, SyncError> {
        token.check_within_issuer(&self.token, ErrorCode::PermissionDenied)?;
        let secret = self.sign_token(token);
        check_secret_size(&secret)?;
        Ok(secret)
    }

    /// Signs `token` whatever it allows, as any holder of the issuer's secret can.
    pub fn sign_token(&self, token: &Token) -> String {
        let text = PublicToken::sign(
            &self.key,
            &Claims::encode(token, false),
            None,
            IMPLICIT_ASSERTION,
        );
        format!("{SECRET_PREFIX}{}", text.expect("the claims are not empty"))
    }
}

/// An issued token whose signature has not been verified.
pub(super) struct IssuedToken<'a> {
    secret: &'a str,
    message: UntrustedToken<Public, V4>,
    pub token: Token,
    pub issuer_hash: Id,
}

impl<'a> IssuedToken<'a> {
    pub(super) fn parse(secret: &'a str) -> Result<Self, SyncError> {
        let parse = || {
            check_secret_size(secret).ok()?;
            let message = UntrustedToken::try_from(secret.strip_prefix(SECRET_PREFIX)?).ok()?;
            let claims: Claims = serde_json::from_slice(message.untrusted_payload()).ok()?;
            let issuer_hash = claims.issuer.filter(|_| !claims.is_issuer)?;
            claims.limits.validate().ok()?;
            let hash = hash_issued_name(issuer_hash, &claims.name);
            Some(Self {
                secret,
                message,
                token: claims.into_token(hash),
                issuer_hash,
            })
        };
        parse().ok_or_else(|| SyncError::new(ErrorCode::Unauthenticated, "the token is malformed"))
    }

    /// Returns the token if `issuer` has signed it, and allows all that it does.
    pub(super) fn verify(self, issuer: &Token) -> Result<Token, SyncError> {
        if !issuer
            .issuer_key
            .is_some_and(|key| self.is_signed_with(key))
        {
            let message = format!("the token is not signed by the issuer {:?}", issuer.name);
            return Err(SyncError::new(ErrorCode::Unauthenticated, message));
        }
        self.token
            .check_within_issuer(issuer, ErrorCode::Unauthenticated)?;
        Ok(self.token)
    }

    pub(super) fn is_signed_with(&self, key: Id) -> bool {
        let hash = Id(blake3::keyed_hash(&key.0, self.secret.as_bytes()).into());
        let index = usize::from(u16::from_le_bytes([hash.0[0], hash.0[1]])) % VERIFIED_HASHES.len();
        let lock_slot = || {
            VERIFIED_HASHES[index]
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
        };
        if *lock_slot() == hash {
            return true;
        }
        let is_signed = AsymmetricPublicKey::from(&key.0)
            .and_then(|key| PublicToken::verify(&key, &self.message, None, IMPLICIT_ASSERTION))
            .is_ok();
        if is_signed {
            *lock_slot() = hash;
        }
        is_signed
    }
}
