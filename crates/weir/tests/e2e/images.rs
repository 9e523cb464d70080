//! Sandboxes that all start from one image, which has a leaf in its read-only layer.

use std::fs;

use crate::support::{Agent, Cluster, CommandExt, build_command, get_string};
use crate::working_tree::environments::{MOUNT_NAMESPACE, run_script};

const COPY_COUNT: usize = 50;
const CONCURRENT_COPY_COUNT: usize = 10;

/// Runs `$TASK` without capabilities, in an overlay on the image. Every copy has the same host name and path.
const START_SANDBOX: &str = r#"mount -t tmpfs tmpfs ../../layers
    cd ../../layers
    mkdir upper work merged
    mount -t overlay -o userxattr,lowerdir=../image,upperdir=upper,workdir=work none merged
    cd merged/leaf
    trap '$WEIR daemon stop >&2' EXIT
    unshare --map-user=1000 --map-group=1000 sh -ec "$TASK""#;

/// Lands two commits, of which only the second is pushed explicitly, and prints the three results.
const RUN_TASK: &str = r#"if $USES_DAEMON; then $WEIR daemon start >&2; fi
    $WEIR pull >&2
    $WEIR checkout main --new-branch "$NAME" >&2
    test "$(cat file)" = newer
    test -z "$(git status --porcelain)"
    echo first >"$NAME"
    $WEIR commit -m First --json
    echo "$NAME" >"$NAME"
    $WEIR commit -m Second --push --json
    $WEIR land --json"#;

fn create_token(cluster: &Cluster, name: &str) -> String {
    let document = cluster
        .run_admin_command(&["token", "create", name])
        .expect_json();
    get_string(&document, "token")
}

#[test]
fn each_copy_of_an_image_pushes_and_lands_under_its_own_token() {
    let cluster = Cluster::start(3);
    let observer = cluster.clone_agent("observer", &[]);
    observer.write_file("file", "older");
    observer.commit_and_push("Start");

    let image = Agent::new(cluster.get_root().join("image/leaf"), "builder");
    let builder_token = create_token(&cluster, "builder");
    build_command(["clone", "--no-daemon", "--branch", "main", "--depth", "1"])
        .args([&cluster.get_client_config(), &image.directory])
        .env("WEIR_TOKEN", &builder_token)
        .run()
        .expect_success();
    // The outbox of every copy starts with this write, and continues at the same sequence number.
    image.write_file("prepared", "content");
    let prepared = (image.build_command(&["commit", "-m", "Prepare", "--push", "--json"]))
        .env("WEIR_TOKEN", &builder_token)
        .run()
        .expect_json();
    cluster
        .run_admin_command(&["token", "revoke", "builder"])
        .expect_success();
    observer.run_json(&["pull"]);
    observer.run_json(&["checkout", "main"]);
    observer.write_file("file", "newer");
    observer.commit_and_push("Move main past the image");
    fs::create_dir(cluster.get_root().join("layers")).unwrap();

    let run_copy = |index: usize, name: &str, token: &str| {
        let variables = [
            format!("TASK={RUN_TASK}"),
            format!("NAME={name}"),
            format!("WEIR_TOKEN={token}"),
            format!("USES_DAEMON={}", index.is_multiple_of(2)),
            "WEIR_AUTHOR=same-author".to_owned(),
        ];
        let wrapper = [
            &variables.each_ref().map(String::as_str)[..],
            &MOUNT_NAMESPACE,
        ];
        let output = run_script(&image, &wrapper.concat(), START_SANDBOX).expect_success();
        let documents = serde_json::Deserializer::from_str(&output).into_iter();
        Vec::from_iter(documents.map(|document| get_string(&document.unwrap(), "id")))
    };
    let names = Vec::from_iter((0..COPY_COUNT).map(|index| format!("copy-{index}")));
    let mut expected_pushers = vec![(get_string(&prepared, "id"), "builder")];
    for names in names.chunks(CONCURRENT_COPY_COUNT) {
        let tokens = Vec::from_iter(names.iter().map(|name| create_token(&cluster, name)));
        std::thread::scope(|scope| {
            let copies = (names.iter().zip(&tokens).enumerate())
                .map(|(index, (name, token))| scope.spawn(move || run_copy(index, name, token)));
            for (copy, name) in Vec::from_iter(copies).into_iter().zip(names) {
                let ids = copy.join().unwrap();
                assert_eq!(ids.len(), 3);
                expected_pushers.extend(ids.into_iter().map(|id| (id, name.as_str())));
            }
        });
    }

    observer.run_json(&["pull"]);
    observer.run_json(&["checkout", "main"]);
    for name in &names {
        assert_eq!(observer.read_file(name), format!("{name}\n"));
    }
    for (id, name) in expected_pushers {
        let log = observer.run_json(&["log", &id, "--limit", "1"]);
        assert_eq!(log["manifests"][0]["pushed_by"], name, "{id}");
    }
}
