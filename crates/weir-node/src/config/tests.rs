use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use super::*;
use crate::provision::{generate_cluster, generate_hub_config};

fn build_hub(name: &str, address: &str) -> HubAddress {
    HubAddress {
        name: name.to_owned(),
        address: address.to_owned(),
    }
}

fn generate_configs() -> (AdminConfig, ClientConfig) {
    generate_cluster(vec![
        build_hub("a", "127.0.0.1:1"),
        build_hub("b", "[::1]:2"),
    ])
    .unwrap()
}

fn get_error<T>(result: Result<T, NodeError>) -> String {
    result.err().expect("the input is refused").to_string()
}

#[test]
fn client_config_loads_in_every_common_text_encoding() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.toml");
    let (_, expected) = generate_configs();
    expected.save(&path).unwrap();
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    let text = fs::read_to_string(&path).unwrap();
    let with_mark = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let variants = [
        text.replace('\n', "\n    ").into_bytes(),
        text.replace(&expected.token, &format!(" {} ", expected.token))
            .into_bytes(),
        text.trim_end().as_bytes().to_vec(),
        with_mark
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect(),
        with_mark
            .encode_utf16()
            .flat_map(u16::to_be_bytes)
            .collect(),
        with_mark.into_bytes(),
    ];
    for (index, variant) in variants.iter().enumerate() {
        fs::write(&path, variant).unwrap();
        assert!(
            ClientConfig::load(&path).unwrap() == expected,
            "variant {index}"
        );
    }
}

#[test]
fn invalid_client_config_is_refused_by_cause_without_quoting_the_token() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.toml");
    let (_, config) = generate_configs();
    config.save(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    for (edited, expected) in [
        (
            text.replace("token =", "tokn ="),
            "line 3: unknown field `tokn`",
        ),
        (format!("{text}relay = \"x\"\n"), "unknown field `relay`"),
        (format!("{text}[scope]\ndept = 1\n"), "unknown field `dept`"),
        (
            text.replace(&format!("{}\"", config.token), &config.token),
            "line 3",
        ),
        (
            text.replace("BEGIN CERTIFICATE", "BEGIN"),
            "`ca_certificate` is not valid PEM",
        ),
        (
            text.replace("127.0.0.1:1", "https://host:1"),
            "expected HOST:PORT",
        ),
        (String::new(), "missing field `repository`"),
    ] {
        fs::write(&path, edited).unwrap();
        let message = get_error(ClientConfig::load(&path));
        assert!(
            message.contains(expected) && !message.contains(&config.token),
            "{message}"
        );
    }
}

#[test]
fn inconsistent_hub_config_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("a.toml");
    let (admin, _) = generate_configs();
    let config = generate_hub_config(&admin, "a").unwrap();
    config.save(&path).unwrap();
    assert_eq!(
        HubConfig::load(&path).unwrap().data_directory,
        directory.path().join("a.data")
    );
    let other_key = generate_hub_config(&admin, "b").unwrap().private_key;
    fs::create_dir(path.with_file_name("disk")).unwrap();
    std::os::unix::fs::symlink("disk", path.with_file_name("link")).unwrap();
    for (edited, expected) in [
        (
            HubConfig {
                name: "b".into(),
                ..config.clone()
            },
            "`certificate` identifies a",
        ),
        (
            HubConfig {
                private_key: other_key,
                ..config.clone()
            },
            "not usable for TLS",
        ),
        (
            HubConfig {
                position_file: "a.data/position".into(),
                ..config.clone()
            },
            "inside the data directory",
        ),
        (
            HubConfig {
                data_directory: "link".into(),
                position_file: "disk/position".into(),
                ..config.clone()
            },
            "inside the data directory",
        ),
    ] {
        edited.save(&path).unwrap();
        let message = get_error(HubConfig::load(&path));
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn updating_the_hubs_keeps_comments_and_edited_addresses() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.toml");
    generate_configs().1.save(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(
        &path,
        text.replace("127.0.0.1:1", "gateway:1")
            .replace("token =", "# Ours.\ntoken ="),
    )
    .unwrap();
    update_configured_hubs(
        &path,
        &[build_hub("a", "127.0.0.1:1"), build_hub("c", "host:3")],
    )
    .unwrap();
    assert_eq!(
        ClientConfig::load(&path).unwrap().hubs,
        [build_hub("a", "gateway:1"), build_hub("c", "host:3")]
    );
    assert!(
        fs::read_to_string(&path)
            .unwrap()
            .contains("# Ours.\ntoken =")
    );
}

#[test]
fn updating_the_hubs_keeps_the_owner_and_the_mode() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ci.toml");
    generate_configs().1.save(&path).unwrap();
    if rustix::process::geteuid().is_root() {
        chown(&path, Some(65534), Some(65534)).unwrap();
    }
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    let read_access = || {
        let metadata = path.metadata().unwrap();
        (metadata.uid(), metadata.gid(), metadata.mode())
    };
    let expected_access = read_access();
    update_configured_hubs(&path, &[build_hub("a", "host:1"), build_hub("c", "host:3")]).unwrap();
    assert_eq!(read_access(), expected_access);
}

#[test]
fn invalid_hub_lists_are_refused() {
    for (name, address, expected) in [
        ("a", "host:2", "two hubs have the name"),
        ("b", "host:1", "two hubs have the address"),
        ("B", "host:2", "invalid hub name"),
        ("../b", "host:2", "invalid hub name"),
        ("b", "host", "expected HOST:PORT"),
        ("b", "host:0", "from 1 to 65535"),
        ("b", "::1:2", "for IPv6"),
        ("b", "a.hub.weir.internal:2", "reserved"),
    ] {
        let message = get_error(validate_hubs(&[
            build_hub("a", "host:1"),
            build_hub(name, address),
        ]));
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn key_that_is_appended_to_a_hub_configuration_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("a.toml");
    let (admin, _) = generate_configs();
    generate_hub_config(&admin, "a")
        .unwrap()
        .save(&path)
        .unwrap();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text + "data_directory = \"other\"\n").unwrap();
    let error = HubConfig::load(&path).err().unwrap().to_string();
    assert!(error.contains("unknown field `data_directory`"), "{error}");
}
