//! The rules for hub names and addresses.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv6Addr};

use rustls::pki_types::DnsName;
use serde::{Deserialize, Deserializer};
use weir_format::limits::{MAX_HUB_COUNT, MAX_HUB_NAME_BYTES};
use weir_sync::HubAddress;

use crate::certificates::HUB_IDENTITY_SUFFIX;
use crate::error::NodeError;

/// Splits `HOST:PORT` or `[IPV6]:PORT`. The returned host has no brackets.
pub(crate) fn parse_address(address: &str) -> Result<(&str, u16), NodeError> {
    let build_error =
        |reason| NodeError::InvalidArgument(format!("invalid address {address:?}: {reason}"));
    let (host, port) = address
        .rsplit_once(':')
        .ok_or_else(|| build_error("expected HOST:PORT"))?;
    let port = port.parse().ok().filter(|&port| port != 0);
    let port = port.ok_or_else(|| build_error("the port must be a number from 1 to 65535"))?;
    match host
        .strip_prefix('[')
        .and_then(|host| host.strip_suffix(']'))
    {
        Some(host) if host.parse::<Ipv6Addr>().is_ok() => Ok((host, port)),
        _ if host.contains(':') => Err(build_error(
            "expected HOST:PORT, or [ADDRESS]:PORT for IPv6",
        )),
        _ if host.to_ascii_lowercase().ends_with(HUB_IDENTITY_SUFFIX) => Err(build_error(
            "that domain is reserved for the names in hub certificates",
        )),
        _ if host.parse::<IpAddr>().is_ok() || DnsName::try_from(host).is_ok() => Ok((host, port)),
        _ => Err(build_error(
            "the host is neither an IP address nor a DNS name",
        )),
    }
}

/// Checks that the hubs have valid, distinct names and addresses.
pub fn validate_hubs(hubs: &[HubAddress]) -> Result<(), NodeError> {
    let fail = |reason| Err(NodeError::InvalidArgument(reason));
    if !(1..=MAX_HUB_COUNT).contains(&hubs.len()) {
        return fail(format!(
            "expected 1 to {MAX_HUB_COUNT} hubs, and found {}",
            hubs.len()
        ));
    }
    let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for HubAddress { name, address } in hubs {
        if !is_valid_hub_name(name) {
            return fail(format!(
                "invalid hub name {name:?}: expected 1 to {MAX_HUB_NAME_BYTES} lowercase letters, digits and \
                 inner hyphens"
            ));
        }
        if !addresses.insert(parse_address(address)?) {
            return fail(format!("two hubs have the address {address}"));
        }
        if !names.insert(name) {
            return fail(format!("two hubs have the name {name}"));
        }
    }
    Ok(())
}

/// Returns `members`, with the address from `known_hubs` wherever that lists the same name.
pub fn keep_known_addresses(
    members: Vec<HubAddress>,
    known_hubs: &[HubAddress],
) -> Vec<HubAddress> {
    let find_known = |member: HubAddress| {
        known_hubs
            .iter()
            .find(|hub| hub.name == member.name)
            .cloned()
            .unwrap_or(member)
    };
    members.into_iter().map(find_known).collect()
}

/// A hub's name is a DNS label, because it is part of the identity in its certificate.
fn is_valid_hub_name(name: &str) -> bool {
    (1..=MAX_HUB_NAME_BYTES).contains(&name.len())
        && name
            .bytes()
            .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
        && name.trim_matches('-') == name
}

/// Deserializes a list of hubs, refusing unknown keys.
pub(super) fn deserialize_hubs<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<HubAddress>, D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Hub {
        name: String,
        address: String,
    }
    let hubs = Vec::<Hub>::deserialize(deserializer)?;
    Ok(hubs
        .into_iter()
        .map(|Hub { name, address }| HubAddress { name, address })
        .collect())
}
