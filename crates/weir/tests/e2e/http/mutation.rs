//! Seeded mutations of valid JSON bodies. Each gets a documented response, and none is a fault of the hub.

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use serde_json::{Value, json};

use super::{Api, build_manifest, hash_blob};
use crate::support::{Cluster, get_string};

const MUTANT_COUNT: u64 = 300;

fn choose<'a, T>(random: &mut ChaCha8Rng, items: &'a [T]) -> &'a T {
    &items[random.next_u32() as usize % items.len()]
}

/// Returns the JSON pointer of `value`, which is `pointer`, and of everything in it.
fn list_pointers(value: &Value, pointer: &str) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Array(items) => (0..)
            .map(|index: usize| index.to_string())
            .zip(items)
            .collect(),
        Value::Object(fields) => fields.keys().cloned().zip(fields.values()).collect(),
        _ => Vec::new(),
    };
    let descendants = children
        .iter()
        .flat_map(|(key, child)| list_pointers(child, &format!("{pointer}/{key}")));
    descendants.chain([pointer.to_owned()]).collect()
}

/// Replaces, removes, repeats or extends one value, and in one mutant of eight then changes a byte.
fn mutate_body(random: &mut ChaCha8Rng, body: &Value, replacements: &[Value]) -> Vec<u8> {
    let mut body = body.clone();
    let pointers = list_pointers(&body, "");
    let replacement = choose(random, replacements).clone();
    let value = body
        .pointer_mut(choose(random, &pointers).as_str())
        .unwrap();
    match (random.next_u32() % 3, value) {
        (0, Value::Array(items)) => items.extend(items.clone()),
        (0 | 1, Value::Object(fields)) => {
            fields.retain(|_, _| !random.next_u32().is_multiple_of(4))
        }
        (0, Value::String(text)) => text.push_str(replacement.as_str().unwrap_or("/")),
        (_, value) => *value = replacement,
    }
    let mut bytes = body.to_string().into_bytes();
    if random.next_u32().is_multiple_of(8) {
        let index = random.next_u32() as usize % bytes.len();
        bytes[index] = random.next_u32() as u8;
    }
    bytes
}

#[test]
fn mutated_bodies_are_accepted_or_refused_and_leave_readable_manifests() {
    let cluster = Cluster::start(2);
    let token = cluster
        .run_admin_command(&["token", "create", "runner", "--check", "build"])
        .expect_json();
    let api = Api::connect(&cluster, "hub-1");
    let check_api = api.with_authorization(&format!("Bearer {}", get_string(&token, "token")));
    let entries = json!([{"path": "a", "mode": "file", "text": "a"}]);
    let root = api.push_manifest(&build_manifest(&[], "Root", entries));
    let entries = json!([
        {"path": "b/c", "mode": "executable", "base64": "AAE="},
        {"path": "d", "mode": "symlink", "id": hash_blob("a")},
    ]);
    let mut manifest = build_manifest(&[&root], "Task", entries);
    manifest["branch"] = "task".into();
    manifest["closed"] = false.into();
    let task = api.push_manifest(&manifest);
    let push = json!({"blobs": [{"text": "b"}, {"base64": "AAE="}], "manifests": [manifest]});
    let check_target = format!("/v1/manifests/{task}/checks/build");
    let requests = [
        (&api, "POST", "/v1/manifests", manifest),
        (&api, "POST", "/v1/push", push),
        (
            &api,
            "POST",
            "/v1/landings",
            json!({"source": task, "branch": "main", "message": "Land"}),
        ),
        (&api, "POST", "/v1/tags", json!({"name": "v1", "id": root})),
        (&check_api, "PUT", &check_target, json!({"state": "passed"})),
    ];
    let replacements = json!([
        null,
        true,
        0,
        -1,
        u64::MAX,
        1e300,
        [],
        {},
        [[]],
        [root, task],
        root,
        task,
        hash_blob("a"),
        "",
        " ",
        "\0",
        "\n",
        "%",
        "%ff",
        "\\",
        "é\u{202e}\u{10ffff}",
        ".",
        "..",
        "/",
        "a/b",
        ".git",
        ".weir",
        "HEAD",
        "main",
        "symlink",
        "failed",
        "x".repeat(256),
        "x/".repeat(2100),
        "0000-01-01T00:00:00Z",
        "9999-12-31T23:59:60.999999999-23:59",
        "2027-02-30T00:00:00Z",
    ]);

    for (api, method, target, body) in requests {
        api.send(method, target, body.to_string().as_bytes())
            .expect_json();
        let mut accepted_count = 0;
        for seed in 0..MUTANT_COUNT {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let mutant = mutate_body(random, &body, replacements.as_array().unwrap());
            println!(
                "{target}, seed {seed}: {:.400}",
                String::from_utf8_lossy(&mutant)
            );
            let reply = api.send(method, target, &mutant);
            assert!(reply.status < 500, "{}", reply.parse_json());
            accepted_count += u64::from(reply.status < 300);
        }
        assert!((1..MUTANT_COUNT).contains(&accepted_count), "{target}");
    }
    for manifest in api
        .list_records("/v1/timeline?limit=100", "manifests")
        .as_array()
        .unwrap()
    {
        let target = format!("/v1/manifests/{}", get_string(manifest, "id"));
        api.get(&target).expect_json();
        api.get(&format!("{target}/files")).expect_json();
    }
}
