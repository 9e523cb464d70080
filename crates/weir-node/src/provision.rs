//! Generating the keys and configurations of a cluster.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use weir_format::limits::MIN_HUB_COUNT;
pub use weir_protocol::ADMIN_TOKEN_NAME;
use weir_sync::{Access, AdminKey, HubAddress, Token, hash_token};

use crate::certificates::{CertifiedKey, generate_authority, issue_hub_certificate};
use crate::config::{
    AdminConfig, ClientConfig, HubConfig, ScopeConfig, parse_address, validate_hubs,
};
use crate::error::NodeError;

/// The name of the token in the first `client.toml`.
const DEFAULT_TOKEN_NAME: &str = "default";

/// Generates a token and returns it with its secret, which has 256 random bits.
pub fn generate_token(name: &str, access: Access, expiry_time: Option<u64>) -> (Token, String) {
    let secret = format!("weir_{}", hex::encode(rand::random::<[u8; 32]>()));
    (
        Token {
            expiry_time,
            ..Token::new(name, hash_token(&secret), access)
        },
        secret,
    )
}

/// Generates the root keys of a new cluster of `hubs`, and a client configuration with a write token.
pub fn generate_cluster(hubs: Vec<HubAddress>) -> Result<(AdminConfig, ClientConfig), NodeError> {
    if hubs.len() < MIN_HUB_COUNT {
        return Err(NodeError::InvalidArgument(format!(
            "a cluster needs at least {MIN_HUB_COUNT} hubs, because a push is acknowledged only when two hold it"
        )));
    }
    validate_hubs(&hubs)?;
    let repository = hex::encode(rand::random::<[u8; 16]>());
    let authority = generate_authority(&repository)?;
    let admin_private_key = rand::random();
    let (admin_token, admin_secret) = generate_token(ADMIN_TOKEN_NAME, Access::Write, None);
    let (default_token, default_secret) = generate_token(DEFAULT_TOKEN_NAME, Access::Write, None);
    let client = ClientConfig {
        repository,
        token: default_secret,
        admin_public_key: AdminKey::from_seed(&admin_private_key).get_public_key(),
        ca_certificate: authority.certificate,
        preferred_hub: None,
        relay: None,
        reclone_after: None,
        scope: ScopeConfig::default(),
        hubs,
    };
    let admin = AdminConfig {
        admin_private_key,
        ca_private_key: authority.private_key,
        certificate_names: Vec::new(),
        tokens: vec![admin_token, default_token],
        client: ClientConfig {
            token: admin_secret,
            ..client.clone()
        },
    };
    Ok((admin, client))
}

/// Generates a key and a configuration for the hub `name`, which `admin.client.hubs` must list.
pub fn generate_hub_config(admin: &AdminConfig, name: &str) -> Result<HubConfig, NodeError> {
    let client = &admin.client;
    let hub = client.find_hub(name)?;
    let authority = CertifiedKey {
        certificate: client.ca_certificate.clone(),
        private_key: admin.ca_private_key.clone(),
    };
    let CertifiedKey {
        certificate,
        private_key,
    } = issue_hub_certificate(&authority, hub, &admin.certificate_names)?;
    Ok(HubConfig {
        name: name.to_owned(),
        repository: client.repository.clone(),
        listen: choose_listen_address(&hub.address)?,
        data_directory: format!("{name}.data").into(),
        position_file: format!("{name}.position").into(),
        _creation_time: serde::de::IgnoredAny,
        admin_public_key: client.admin_public_key,
        ca_certificate: authority.certificate,
        certificate,
        private_key,
        hubs: client.hubs.clone(),
        tokens: admin.tokens.clone(),
    })
}

/// A loopback hub listens on loopback only. Any other listens on every interface, because its public
/// address may belong to a NAT gateway.
fn choose_listen_address(address: &str) -> Result<SocketAddr, NodeError> {
    let (host, port) = parse_address(address)?;
    let interface = match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        _ if host.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(interface, port))
}
