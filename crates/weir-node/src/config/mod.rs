//! The configuration files of clients, hubs and administrators. docs/reference/deployment.md lists their keys.
//!
//! Each file is self-contained, so deploying a node means copying one file.

mod address;
mod file;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_sync::{HubAddress, Scope, Token};

pub(crate) use address::parse_address;
pub use address::{keep_known_addresses, validate_hubs};
pub use file::{remove_configured_token, update_configured_hubs};

use crate::certificates::{CertifiedKey, parse_hub_name};
use crate::error::{IoContext, NodeError};
use crate::files::get_parent_directory;
use crate::tls::{build_root_store, build_server_config, parse_pem};
use address::deserialize_hubs;
use file::{deserialize_pem, load_toml, save_toml};

/// What a leaf or an HTTP client needs to reach a cluster: `client.toml`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The repository id, which keeps clusters apart.
    pub repository: String,
    /// The secret of a token. It may be absent from the file if `WEIR_TOKEN` supplies it.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub token: String,
    /// The key that verifies membership and token records.
    #[serde(with = "hex")]
    pub admin_public_key: [u8; 32],
    /// The cluster's certificate authority, as PEM text.
    #[serde(deserialize_with = "deserialize_pem")]
    pub ca_certificate: String,
    /// The hub to use while it is healthy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub preferred_hub: Option<String>,
    /// The directory of a leaf on this machine whose feed to follow instead of a hub's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<PathBuf>,
    /// The growth of a scoped leaf's store after which its daemon replaces it. That bounds the disk. It is off by default,
    /// since it drops manifests (P3); set it on a leaf that lives for days (journal/design/reclone.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reclone_after: Option<ByteSize>,
    /// The default scope of a clone.
    #[serde(default, skip_serializing_if = "ScopeConfig::is_full")]
    pub scope: ScopeConfig,
    /// The hubs to try first. Later membership changes arrive from the cluster.
    #[serde(deserialize_with = "deserialize_hubs")]
    pub hubs: Vec<HubAddress>,
}

/// The part of the repository that a leaf holds. The default is all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScopeConfig {
    /// Glob patterns of the branches to hold. Empty means all.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub branches: Vec<String>,
    /// The number of manifests to hold from each head.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub depth: Option<u32>,
    /// A manifest to hold, whatever its branch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rev: Option<Id>,
}

impl ScopeConfig {
    /// Whether the scope is the whole repository.
    pub fn is_full(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the scope of a leaf, or `None` for a full replica.
    pub fn to_scope(&self) -> Option<Scope> {
        (!self.is_full()).then(|| Scope {
            branches: self.branches.clone(),
            depth: self.depth,
            revisions: self.rev.into_iter().collect(),
        })
    }
}

impl ClientConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        let directory = get_absolute_parent(path)?;
        load_toml(path, |config: &mut Self| {
            config.token = config.token.trim().to_owned();
            config.relay = config.relay.take().map(|relay| directory.join(relay));
            validate_hubs(&config.hubs)?;
            build_root_store(&config.ca_certificate).map(drop)
        })
    }

    /// Writes the file at `path` with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), NodeError> {
        save_toml(
            path,
            "The configuration of a weir client. The token is a secret.",
            self,
        )
    }

    /// Returns the hub called `name`.
    pub fn find_hub(&self, name: &str) -> Result<&HubAddress, NodeError> {
        self.hubs
            .iter()
            .find(|hub| hub.name == name)
            .ok_or_else(|| NodeError::UnknownHub {
                name: name.to_owned(),
                known_names: self.hubs.iter().map(|hub| hub.name.clone()).collect(),
            })
    }
}

/// Everything that one hub needs. Relative paths start at the file's directory.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubConfig {
    /// This hub's name, which its certificate must contain.
    pub name: String,
    /// The repository id, which keeps clusters apart.
    pub repository: String,
    /// The local address for the wire protocol and HTTPS.
    pub listen: SocketAddr,
    /// The directory of the store.
    pub data_directory: PathBuf,
    /// Where the hub records its durable position, to notice a restored or rolled-back data directory (I9).
    /// It must be outside `data_directory`.
    pub position_file: PathBuf,
    /// 0.5.0 wrote this key, which has no effect.
    #[serde(default, skip_serializing, rename = "creation_time")]
    pub(crate) _creation_time: serde::de::IgnoredAny,
    /// The key that verifies membership and token records.
    #[serde(with = "hex")]
    pub admin_public_key: [u8; 32],
    /// The cluster's certificate authority, as PEM text.
    #[serde(deserialize_with = "deserialize_pem")]
    pub ca_certificate: String,
    /// This hub's certificate, as PEM text.
    #[serde(deserialize_with = "deserialize_pem")]
    pub certificate: String,
    /// This hub's private key, as PEM text.
    #[serde(deserialize_with = "deserialize_pem")]
    pub private_key: String,
    /// The members when the file was written, with this hub. Later changes arrive from the cluster.
    #[serde(deserialize_with = "deserialize_hubs")]
    pub hubs: Vec<HubAddress>,
    /// The hashes of the cluster's first tokens. Later changes arrive from the cluster.
    pub tokens: Vec<Token>,
}

impl HubConfig {
    /// Reads and validates the file at `path`, and makes its paths absolute.
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        let directory = get_absolute_parent(path)?;
        load_toml(path, |config: &mut Self| {
            config.data_directory = directory.join(&config.data_directory);
            config.position_file = directory.join(&config.position_file);
            config.validate()
        })
    }

    /// Writes the file at `path` with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), NodeError> {
        save_toml(
            path,
            "The configuration of a weir hub. The private key is a secret.",
            self,
        )
    }

    /// Returns the certificate and key that prove this hub's identity.
    pub fn get_certified_key(&self) -> CertifiedKey {
        CertifiedKey {
            certificate: self.certificate.clone(),
            private_key: self.private_key.clone(),
        }
    }

    pub(crate) fn validate(&self) -> Result<(), NodeError> {
        let fail = |reason| Err(NodeError::InvalidArgument(reason));
        validate_hubs(&self.hubs)?;
        build_server_config(&self.ca_certificate, &self.get_certified_key())?;
        let certified_name = parse_hub_name(&parse_pem::<CertificateDer>(
            "certificate",
            &self.certificate,
        )?);
        if certified_name.as_ref() != Some(&self.name) {
            let certified_name = certified_name.as_deref().unwrap_or("no hub");
            return fail(format!(
                "`name` is {:?}, but `certificate` identifies {certified_name}",
                self.name
            ));
        }
        if !self.hubs.iter().any(|hub| hub.name == self.name) {
            return fail(format!("`hubs` does not list this hub, {}", self.name));
        }
        // A directory that does not exist yet is compared as text.
        let resolve = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let position_directory = self.position_file.parent().map(resolve);
        if self.position_file.starts_with(&self.data_directory)
            || position_directory
                .is_some_and(|path| path.starts_with(resolve(&self.data_directory)))
        {
            return fail(format!(
                "`position_file` {} is inside the data directory {}, where it could not reveal a rollback",
                self.position_file.display(),
                self.data_directory.display()
            ));
        }
        Ok(())
    }
}

/// The keys that issue hub certificates and sign membership and token records: `admin.toml`. No hub needs it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    /// The seed of the key that signs membership and token records.
    #[serde(with = "hex")]
    pub admin_private_key: [u8; 32],
    /// The certificate authority's private key, as PEM text.
    #[serde(deserialize_with = "deserialize_pem")]
    pub ca_private_key: String,
    /// Further DNS names or IP addresses for every hub's certificate, such as a load balancer's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub certificate_names: Vec<String>,
    /// The tokens that every hub's configuration starts with.
    pub tokens: Vec<Token>,
    /// How administration commands reach the cluster. Its token is not that of `client.toml`, so that
    /// one can be revoked.
    pub client: ClientConfig,
}

impl AdminConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        load_toml(path, |config: &mut Self| validate_hubs(&config.client.hubs))
    }

    /// Writes the file at `path` with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), NodeError> {
        save_toml(
            path,
            "The root keys of a weir cluster. Keep this file secret, and keep a copy.",
            self,
        )
    }
}

fn get_absolute_parent(path: &Path) -> Result<PathBuf, NodeError> {
    std::path::absolute(get_parent_directory(path))
        .with_operation(|| format!("resolve {}", path.display()))
}
