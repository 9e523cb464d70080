//! Direct access to the hubs of a [`Cluster`]: generated check-ins, wire pushes and HTTP queries.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::JoinHandle;
use std::time::Duration;

use rand::{RngCore, SeedableRng};
use weir_format::{
    Artifact, Entry, FileState, Id, Kind, Lane, Manifest, ManifestHeader, Mode, Record,
};
use weir_lib::HubClient;
use weir_lib::{ApiResult, HubStatus, PageRequest, Queries};
use weir_node::{ClientConfig, NodeError, WireClient};
use weir_sync::NodeState;

use super::{Agent, Cluster, CommandExt, TEST_TIMEOUT, build_command, wait_until};

/// Returns `length` incompressible bytes that depend only on `seed`.
pub fn generate_bytes(seed: &str, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::rngs::StdRng::from_seed(Id::compute(Kind::Blob, seed.as_bytes()).0)
        .fill_bytes(&mut bytes);
    bytes
}

/// Runs `future` on a runtime of its own, and panics after [`TEST_TIMEOUT`].
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    runtime
        .block_on(async { tokio::time::timeout(TEST_TIMEOUT, future).await })
        .expect("it finishes in time")
}

/// Applies `damage` to every copy of `content` in the files of `directory`.
pub fn damage_stored_blob(directory: &Path, content: &[u8], damage: fn(&mut [u8])) {
    let mut damaged_count = 0;
    for path in fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.is_file())
    {
        let mut bytes = fs::read(&path).unwrap();
        while let Some(offset) = bytes
            .windows(content.len())
            .position(|window| window == content)
        {
            damage(&mut bytes[offset..offset + content.len()]);
            fs::write(&path, &bytes).unwrap();
            damaged_count += 1;
        }
    }
    assert!(damaged_count > 0, "the blob is not stored in {directory:?}");
}

/// A manifest on `main` without parents, and its files.
#[derive(Clone)]
pub struct CheckIn {
    pub id: Id,
    /// Paths and content, in order.
    pub files: Vec<(String, Vec<u8>)>,
    /// The blobs in the order of `files`, then the manifest.
    pub records: Vec<Record>,
}

impl CheckIn {
    /// Generates `file_count` files of 1 KiB that depend only on `seed`.
    pub fn generate(seed: &str, file_count: usize) -> Self {
        let generate_file = |index| {
            (
                format!("file-{index:05}"),
                generate_bytes(&format!("{seed}/{index}"), 1024),
            )
        };
        let files: Vec<_> = (0..file_count).map(generate_file).collect();
        let mut records: Vec<_> = files
            .iter()
            .map(|(_, content)| Record::from_content(Kind::Blob, content.clone()).unwrap())
            .collect();
        let entries = files.iter().zip(&records).map(|((path, _), record)| Entry {
            path: path.as_bytes(),
            file: Some(FileState {
                mode: Mode::File,
                content: record.reference(),
            }),
        });
        let header = ManifestHeader {
            branch: "main".into(),
            message: seed.into(),
            ..Default::default()
        };
        let manifest = Manifest::build(&header, entries).unwrap();
        records.push(Record::from_artifact(&Artifact::Manifest(manifest.clone())));
        Self {
            id: manifest.id(),
            files,
            records,
        }
    }

    /// Reads the whole tree from `hub`. A refusal is returned; a wrong answer panics.
    #[track_caller]
    pub fn check_served_by(&self, hub: &HubClient) -> ApiResult<()> {
        let page = PageRequest {
            limit: Some(self.files.len() + 1),
            cursor: None,
        };
        let files = hub.list_files(self.id, &page)?.files;
        assert!(
            files
                .iter()
                .map(|file| &file.path)
                .eq(self.files.iter().map(|(path, _)| path)),
            "{files:?}"
        );
        for (path, expected) in &self.files {
            let mut content = Vec::new();
            hub.write_file(self.id, path.as_bytes(), &mut content)?;
            assert!(
                content == *expected,
                "{path} of {} has wrong content",
                self.id
            );
        }
        Ok(())
    }
}

/// Pushes `records` to the hub `name`, once.
pub async fn push_records(
    config: &ClientConfig,
    name: &str,
    records: &[Record],
    require_visible: bool,
) -> Result<[String; 2], NodeError> {
    let (mut client, _) =
        WireClient::connect(config, config.find_hub(name)?, "test", Lane::Small).await?;
    client.push(records, require_visible).await
}

/// Whether a push that failed with `error` may succeed later.
pub fn is_retryable(error: &NodeError) -> bool {
    !matches!(error, NodeError::Refused(refusal) if !refusal.code.is_retryable())
}

impl Cluster {
    /// Loads `client.toml`.
    pub fn load_client_config(&self) -> ClientConfig {
        ClientConfig::load(&self.get_client_config()).unwrap()
    }

    /// Returns the names in `client.toml`.
    pub fn list_hub_names(&self) -> Vec<String> {
        self.load_client_config()
            .hubs
            .into_iter()
            .map(|hub| hub.name)
            .collect()
    }

    /// Returns the path of the configuration of the hub `name`.
    pub fn get_hub_config(&self, name: &str) -> PathBuf {
        self.get_directory().join(format!("{name}.toml"))
    }

    /// Connects to the HTTP API of the hub `name`.
    pub fn connect_http(&self, name: &str) -> ApiResult<HubClient> {
        HubClient::connect(&self.load_client_config(), name, TEST_TIMEOUT)
    }

    /// Polls the hub `name`, which may still be starting, until `condition` holds. Returns that status.
    #[track_caller]
    pub fn wait_for_status(
        &self,
        name: &str,
        description: &str,
        condition: impl Fn(&HubStatus) -> bool,
    ) -> HubStatus {
        let mut status = None;
        wait_until(&format!("{name} {description}"), || {
            status = self
                .connect_http(name)
                .and_then(|hub| hub.get_status())
                .ok();
            status.as_ref().is_some_and(&condition)
        });
        status.unwrap()
    }

    /// Polls the hub `name` until it is in `state`.
    #[track_caller]
    pub fn wait_for_state(&self, name: &str, state: NodeState) -> HubStatus {
        self.wait_for_status(name, &format!("is {state:?}"), |status| {
            status.node.state == state
        })
    }

    /// Pushes `records` to the hub `name` until they are acknowledged, and returns by which hubs.
    #[track_caller]
    pub fn push(&self, name: &str, records: &[Record], require_visible: bool) -> [String; 2] {
        let (config, mut hubs) = (self.load_client_config(), None);
        wait_until("the push is acknowledged", || {
            let result = block_on(push_records(&config, name, records, require_visible));
            hubs = result
                .inspect_err(|error| assert!(is_retryable(error), "{error}"))
                .ok();
            hubs.is_some()
        });
        hubs.unwrap()
    }

    /// Generates a check-in of two files and pushes it to the hub `name`.
    #[track_caller]
    pub fn push_check_in(&self, name: &str, seed: &str) -> CheckIn {
        let check_in = CheckIn::generate(seed, 2);
        self.push(name, &check_in.records, true);
        check_in
    }

    /// Waits until the hubs `names` serve equal visible sets without a backlog, then reads `check_ins` from each.
    #[track_caller]
    pub fn assert_converged(&self, names: &[impl AsRef<str>], check_ins: &[CheckIn]) {
        wait_until("the hubs agree", || {
            let statuses: Vec<_> = names
                .iter()
                .map(|name| self.wait_for_state(name.as_ref(), NodeState::Serving))
                .collect();
            statuses.iter().all(|status| {
                status.summary == statuses[0].summary && status.node.backlog_batch_count == 0
            })
        });
        for name in names {
            let hub = self.connect_http(name.as_ref()).unwrap();
            check_ins
                .iter()
                .for_each(|check_in| check_in.check_served_by(&hub).unwrap());
        }
    }

    /// Clones a leaf into the directory `name` with `config` instead of `client.toml`.
    #[track_caller]
    pub fn clone_with_config(&self, name: &str, config: &ClientConfig) -> Agent {
        let config_path = self.get_root().join(format!("{name}.toml"));
        config.save(&config_path).unwrap();
        let agent = Agent::new(self.get_root().join(name), name);
        build_command(["clone"])
            .arg(config_path)
            .arg(&agent.directory)
            .run()
            .expect_success();
        agent
    }

    /// Clones a leaf that knows only the hub `hub_name`. With `--hub` it would fail over after a slow flush.
    #[track_caller]
    pub fn clone_pinned_agent(&self, name: &str, hub_name: &str) -> Agent {
        let mut config = self.load_client_config();
        config.hubs.retain(|hub| hub.name == hub_name);
        self.clone_with_config(name, &config)
    }

    /// Starts the hub `name` alone, without waiting until it serves. Its log is part of the test's output.
    pub fn spawn_hub(&self, name: &str) -> ChildProcess {
        let mut command = build_command(["hub", "--config"]);
        command.arg(self.get_hub_config(name));
        let mut child = command
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stderr.take().unwrap()).lines();
        let name = name.to_owned();
        std::thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                eprintln!("{name}: {line}");
            }
        });
        ChildProcess(child)
    }

    /// Starts a second process of the hub `name`, whose configuration has the string values `changes`.
    pub fn spawn_hub_variant(&self, name: &str, changes: &[(&str, &str)]) -> ChildProcess {
        let mut config: toml::Table = std::fs::read_to_string(self.get_hub_config(name))
            .unwrap()
            .parse()
            .unwrap();
        config.extend(
            changes
                .iter()
                .map(|&(key, value)| (key.to_owned(), value.into())),
        );
        let variant_name = format!("{name}-variant");
        std::fs::write(self.get_hub_config(&variant_name), config.to_string()).unwrap();
        self.spawn_hub(&variant_name)
    }
}

/// A process that is killed when dropped.
pub struct ChildProcess(pub Child);

impl ChildProcess {
    /// Starts `command` without output.
    pub fn spawn(command: &mut Command) -> Self {
        Self(
            command
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A bounded stream of pushes to each hub of `client.toml` in turn, as the file changes.
pub struct BackgroundLoad {
    is_stopped: Arc<AtomicBool>,
    acknowledged_count: Arc<AtomicUsize>,
    thread: Option<JoinHandle<Vec<CheckIn>>>,
}

impl BackgroundLoad {
    const MAX_PUSH_COUNT: usize = 20_000;
    const PUSH_INTERVAL: Duration = Duration::from_millis(5);
    const PUSH_TIMEOUT: Duration = Duration::from_secs(2);

    /// Starts pushing, and returns after the first acknowledgements.
    pub fn start(cluster: &Cluster) -> Self {
        let mut load = Self {
            is_stopped: Arc::default(),
            acknowledged_count: Arc::default(),
            thread: None,
        };
        let (is_stopped, acknowledged_count) =
            (load.is_stopped.clone(), load.acknowledged_count.clone());
        let config_path = cluster.get_client_config();
        let try_push = move |index: usize| {
            std::thread::sleep(Self::PUSH_INTERVAL);
            let (config, check_in) = (
                ClientConfig::load(&config_path).unwrap(),
                CheckIn::generate(&format!("load-{index}"), 1),
            );
            let push = push_records(
                &config,
                &config.hubs[index % config.hubs.len()].name,
                &check_in.records,
                true,
            );
            let hubs = block_on(async { tokio::time::timeout(Self::PUSH_TIMEOUT, push).await })
                .ok()?
                .ok()?;
            assert_ne!(hubs[0], hubs[1]);
            acknowledged_count.fetch_add(1, SeqCst);
            Some(check_in)
        };
        let indexes = (0..Self::MAX_PUSH_COUNT).take_while(move |_| !is_stopped.load(SeqCst));
        load.thread = Some(std::thread::spawn(move || {
            indexes.filter_map(try_push).collect()
        }));
        load.wait_for_progress();
        load
    }

    /// Returns after ten more acknowledgements.
    #[track_caller]
    pub fn wait_for_progress(&self) {
        let expected_count = self.acknowledged_count.load(SeqCst) + 10;
        wait_until("more pushes are acknowledged", || {
            self.acknowledged_count.load(SeqCst) >= expected_count
        });
    }

    /// Stops pushing, and returns the check-ins that were acknowledged.
    pub fn finish(mut self) -> Vec<CheckIn> {
        self.is_stopped.store(true, SeqCst);
        self.thread.take().unwrap().join().unwrap()
    }
}

impl Drop for BackgroundLoad {
    fn drop(&mut self) {
        self.is_stopped.store(true, SeqCst);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
