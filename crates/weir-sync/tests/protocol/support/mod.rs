//! A cluster in virtual time, and the artifacts that tests push through it.

mod network;

use std::sync::Arc;
use std::time::Duration;

use rand::{RngCore, SeedableRng};
use weir_format::{
    Artifact, Entry, FileState, Id, Kind, Lane, Manifest, ManifestHeader, Mode, Record, Reference,
    encode_records,
};
use weir_store::{Store, StoreOptions, StoreWriter};
use weir_sync::{
    Access, AdminKey, ConnectionId, Hello, Hub, HubAddress, HubOptions, Input, Leaf, LeafOptions,
    Message, NodeState, Request, Response, Status, SyncError, Token, Tuning, hash_token,
};

pub(crate) use self::network::Network;

pub(crate) const REPOSITORY: &str = "repository";
pub(crate) const WRITE_TOKEN: &str = "write secret";
pub(crate) const READ_TOKEN: &str = "read secret";
/// The socket of every raw client.
const CLIENT_CONNECTION: ConnectionId = ConnectionId::Outbound(1);

pub(crate) fn seconds(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}

pub(crate) fn get_admin_key() -> AdminKey {
    AdminKey::from_seed(&[7; 32])
}

fn sign_bootstrap(min_epoch: u64) -> Record {
    let change = weir_sync::AdminChange::RebuildGroup { min_epoch };
    get_admin_key().sign_change(&change).unwrap()
}

/// Returns a position file with nothing but the command that starts the cluster, which then adds no batch to a test's
/// counts.
fn encode_first_position() -> bytes::Bytes {
    // An empty vector, the log position, the end of the peers, an empty repository id, and the last commit.
    let mut body = vec![0; 6];
    let artifact = sign_bootstrap(1).decode(&[]).unwrap();
    weir_format::codec::write_bytes(&mut body, artifact.content());
    let header = Hub::encode_position_header(0);
    [&header, &body, &blake3::hash(&body).as_bytes()[..]]
        .concat()
        .into()
}

/// Returns an incompressible blob of `length` bytes.
pub(crate) fn make_blob(seed: u64, length: usize) -> Record {
    let mut content = vec![0; length];
    rand_chacha::ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut content);
    Record::from_content(Kind::Blob, content).unwrap()
}

/// Returns a blob that is a delta on `base`, which must be from [`make_blob`].
pub(crate) fn make_delta(base: &Record, suffix: &str) -> Record {
    let artifact = Artifact::parse(
        Kind::Blob,
        [&base.payload, suffix.as_bytes()].concat().into(),
    )
    .unwrap();
    let record = Record::from_artifact_with_base(&artifact, base.id, &base.payload);
    assert_eq!(record.base(), Some(base.id));
    record
}

/// Returns a manifest that has one file for each of `files`.
pub(crate) fn make_manifest(
    branch: &str,
    parents: &[Id],
    baseline: Option<Id>,
    files: &[Reference],
) -> Record {
    let header = ManifestHeader {
        parents: parents.to_vec(),
        baseline,
        branch: branch.to_owned(),
        ..Default::default()
    };
    let paths: Vec<String> = files
        .iter()
        .map(|file| format!("{:.16}", file.id))
        .collect();
    let entries = paths.iter().zip(files).map(|(path, &content)| Entry {
        path: path.as_bytes(),
        file: Some(FileState {
            mode: Mode::File,
            content,
        }),
    });
    Record::from_artifact(&Artifact::Manifest(
        Manifest::build(&header, entries).unwrap(),
    ))
}

pub(crate) fn make_address(name: &str) -> HubAddress {
    HubAddress {
        name: name.to_owned(),
        address: format!("{name}:1"),
    }
}

/// Hubs named `hub-a`, `hub-b` and so on, with any number of leaves and raw clients.
pub(crate) struct Cluster {
    pub network: Network,
    pub hubs: Vec<HubAddress>,
    pub tuning: Tuning,
    /// The options of the stores that are opened from now on.
    pub store_options: StoreOptions,
}

impl Cluster {
    pub(crate) fn start(hub_count: u8) -> Self {
        Self::start_with(hub_count, Tuning::default())
    }

    pub(crate) fn start_with(hub_count: u8, tuning: Tuning) -> Self {
        let names: Vec<String> = (b'a'..b'a' + hub_count)
            .map(|letter| format!("hub-{}", letter as char))
            .collect();
        let hubs = names.iter().map(|name| make_address(name)).collect();
        let mut cluster = Self {
            network: Network::default(),
            hubs,
            tuning,
            store_options: StoreOptions {
                max_prewritten_bytes: 64 << 10,
                ..StoreOptions::for_leaf()
            },
        };
        for name in &names {
            cluster.network.add_node(name).recorded_position = Some(encode_first_position());
            cluster.start_hub(name);
        }
        names
            .iter()
            .for_each(|name| cluster.wait_for_state(name, NodeState::Serving));
        cluster
    }

    /// Does as `weir cluster bootstrap`, and returns once two hubs have stored the command.
    pub(crate) fn bootstrap_group(&mut self, min_epoch: u64) {
        let hub = self.hubs[0].name.clone();
        self.push_to_hub(&hub, &[sign_bootstrap(min_epoch)])
            .unwrap();
    }

    fn open_store(&mut self, name: &str) -> (StoreWriter, weir_store::RecoveryReport) {
        let options = self.store_options.clone();
        StoreWriter::open(Arc::new(self.network.add_node(name).disk.clone()), options).unwrap()
    }

    pub(crate) fn start_hub(&mut self, name: &str) {
        let (writer, report) = self.open_store(name);
        let tokens = [
            ("writer", WRITE_TOKEN, Access::Write),
            ("reader", READ_TOKEN, Access::Read),
        ]
        .map(|(name, secret, access)| Token::new(name, hash_token(secret), access));
        let options = HubOptions {
            repository: REPOSITORY.to_owned(),
            name: name.to_owned(),
            hubs: self.hubs.clone(),
            tokens: tokens.to_vec(),
            admin_public_key: get_admin_key().get_public_key(),
            recorded_position: self.network.get_node(name).recorded_position.clone(),
            seed: self.network.allocate_number(),
            unix_time: 0,
            tuning: self.tuning.clone(),
        };
        // The tip log shares the store's disk, so that each fault hits both.
        let disk = Arc::new(self.network.get_node(name).disk.clone());
        let hub = Hub::new(self.network.now, options, writer, &report, disk).unwrap();
        self.network.get_node(name).machine = Some(Box::new(hub));
    }

    /// Starts a leaf with options that `configure` has changed, and does not wait for it to connect.
    pub(crate) fn start_leaf_with(
        &mut self,
        name: &str,
        hub: &str,
        configure: impl FnOnce(&mut LeafOptions),
    ) {
        let leaf = self.open_leaf(name, hub, configure);
        self.network.get_node(name).machine = Some(Box::new(leaf));
    }

    /// Returns the state machine of [`Self::start_leaf_with`], without starting it.
    pub(crate) fn open_leaf(
        &mut self,
        name: &str,
        hub: &str,
        configure: impl FnOnce(&mut LeafOptions),
    ) -> Leaf {
        let mut options = LeafOptions {
            repository: REPOSITORY.to_owned(),
            name: name.to_owned(),
            token: WRITE_TOKEN.to_owned(),
            hubs: self.hubs.clone(),
            preferred_hub: Some(hub.to_owned()),
            use_relay: false,
            scope: None,
            seed: self.network.allocate_number(),
            unix_time: 0,
            tuning: self.tuning.clone(),
        };
        configure(&mut options);
        Leaf::new(self.network.now, options, self.open_store(name).0).unwrap()
    }

    pub(crate) fn start_leaf(&mut self, name: &str, hub: &str) {
        self.start_leaf_with(name, hub, |_| {});
        self.wait_for_state(name, NodeState::Serving);
    }

    /// Gives a stopped node an empty disk, as on a new machine.
    pub(crate) fn replace_machine(&mut self, name: &str) {
        self.network.kill(name);
        self.network.nodes.remove(name);
        self.network.add_node(name);
    }

    pub(crate) fn restart_with_empty_disk(&mut self, hub: &str) {
        self.replace_machine(hub);
        self.start_hub(hub);
    }

    /// Blocks both directions between `name` and each of `others`.
    pub(crate) fn partition(&mut self, name: &str, others: &[&str]) {
        for other in others {
            self.network.blocked.extend([
                (name.to_owned(), other.to_string()),
                (other.to_string(), name.to_owned()),
            ]);
        }
    }

    /// Unblocks both directions between two nodes.
    pub(crate) fn heal_link(&mut self, [first, second]: [&str; 2]) {
        for (sender, receiver) in [(first, second), (second, first)] {
            self.network
                .blocked
                .remove(&(sender.to_owned(), receiver.to_owned()));
        }
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let deadline = self.network.now + duration;
        while self.network.now < deadline {
            self.network.step(deadline);
        }
    }

    /// Runs until `predicate` is true, and returns how long that took in virtual time.
    #[track_caller]
    pub(crate) fn wait_until(&mut self, mut predicate: impl FnMut(&mut Self) -> bool) -> Duration {
        let start_time = self.network.now;
        while !predicate(self) {
            assert!(
                self.network.now < start_time + seconds(60.0),
                "the condition did not hold within 60 seconds"
            );
            self.network.step(self.network.now + seconds(0.005));
        }
        self.network.now - start_time
    }

    #[track_caller]
    pub(crate) fn wait_for_state(&mut self, name: &str, state: NodeState) {
        self.wait_until(|cluster| cluster.get_status(name).state == state);
    }

    /// Runs until the first step at which `hub` answers queries.
    #[track_caller]
    pub(crate) fn wait_until_recovered(&mut self, hub: &str) {
        self.wait_until(|cluster| cluster.get_status(hub).state != NodeState::Recovering);
    }

    #[track_caller]
    pub(crate) fn wait_until_visible(&mut self, name: &str, id: Id) -> Duration {
        self.wait_until(|cluster| cluster.is_visible(name, id))
    }

    fn get_machine(&self, name: &str) -> &dyn weir_sync::StateMachine {
        self.network.nodes[name]
            .machine
            .as_deref()
            .expect("the node is running")
    }

    pub(crate) fn get_status(&self, name: &str) -> Status {
        self.get_machine(name).get_status(self.network.now)
    }

    pub(crate) fn get_store(&self, name: &str) -> Store {
        self.get_machine(name).store().clone()
    }

    pub(crate) fn get_attempt_count(&self, name: &str, id: Id) -> u32 {
        self.get_machine(name)
            .shared()
            .get_attempts(Reference::manifest(id))
            .attempt_count
    }

    pub(crate) fn is_visible(&self, name: &str, id: Id) -> bool {
        self.get_store(name).is_visible(id).unwrap()
    }

    /// Returns the bytes that were sent between the nodes whose names start with `sender` and `receiver`.
    pub(crate) fn count_traffic(&self, sender: &str, receiver: &str) -> usize {
        let traffic = self.network.traffic.iter();
        traffic
            .filter(|((from, to), _)| from.starts_with(sender) && to.starts_with(receiver))
            .map(|(_, bytes)| bytes)
            .sum()
    }

    pub(crate) fn begin_request(&mut self, name: &str, request: Request) -> u64 {
        let request_id = self.network.allocate_number();
        self.network.give_input(
            name,
            Input::Request {
                request_id,
                request,
            },
        );
        request_id
    }

    pub(crate) fn has_reply(&self, name: &str, request_id: u64) -> bool {
        self.network.nodes[name].replies.contains_key(&request_id)
    }

    #[track_caller]
    pub(crate) fn wait_for_reply(
        &mut self,
        name: &str,
        request_id: u64,
    ) -> Result<Response, SyncError> {
        self.wait_until(|cluster| cluster.has_reply(name, request_id));
        self.network.nodes[name].replies[&request_id].clone()
    }

    #[track_caller]
    pub(crate) fn request(&mut self, name: &str, request: Request) -> Result<Response, SyncError> {
        let request_id = self.begin_request(name, request);
        self.wait_for_reply(name, request_id)
    }

    /// Starts a push from a hub's own process, as the HTTP API does.
    pub(crate) fn begin_hub_push(&mut self, hub: &str, records: &[Record]) -> u64 {
        let records = self.get_store(hub).verify_records(records).unwrap();
        self.begin_request(
            hub,
            Request::Push {
                records,
                require_visible: false,
                sender: "writer".to_owned(),
            },
        )
    }

    #[track_caller]
    pub(crate) fn push_to_hub(
        &mut self,
        hub: &str,
        records: &[Record],
    ) -> Result<Response, SyncError> {
        let request_id = self.begin_hub_push(hub, records);
        self.wait_for_reply(hub, request_id)
    }

    pub(crate) fn write(&mut self, leaf: &str, records: &[Record]) {
        let records = self.get_store(leaf).verify_records(records).unwrap();
        assert_eq!(
            self.request(leaf, Request::Write { records }),
            Ok(Response::Done)
        );
    }

    /// Writes a manifest with one new blob, and returns its id.
    pub(crate) fn commit(&mut self, leaf: &str, branch: &str, parents: &[Id]) -> Id {
        let blob = make_blob(self.network.allocate_number(), 200);
        let manifest = make_manifest(branch, parents, None, &[blob.reference()]);
        self.write(leaf, &[blob, manifest.clone()]);
        manifest.id
    }

    /// Returns the hubs that acknowledged the leaf's outbox.
    #[track_caller]
    pub(crate) fn push(&mut self, leaf: &str) -> Vec<String> {
        match self.request(leaf, Request::WaitUntilAcknowledged) {
            Ok(Response::Acknowledged { hubs }) => hubs,
            result => panic!("the push ended with {result:?}"),
        }
    }

    /// Connects a raw client, and returns the hub's answer to `hello`.
    pub(crate) fn connect_client_with(&mut self, name: &str, hub: &str, hello: Hello) -> Message {
        self.network.add_node(name).inbox.clear();
        self.network.kill(name);
        self.run_for(seconds(0.01));
        self.network
            .connect((name.to_owned(), CLIENT_CONNECTION), hub, None);
        self.send(name, &Message::Hello(hello));
        self.receive(name, Some)
    }

    pub(crate) fn connect_client(&mut self, name: &str, hub: &str, token: &str) -> Message {
        self.connect_client_with(name, hub, make_hello(name, Some(token)))
    }

    pub(crate) fn send_bytes(&mut self, client: &str, frames: bytes::Bytes) {
        self.network
            .send(&(client.to_owned(), CLIENT_CONNECTION), frames);
    }

    pub(crate) fn send(&mut self, client: &str, message: &Message) {
        self.send_bytes(client, message.encode());
    }

    /// Returns the first result of `select` on a raw client's messages. It discards the messages before that one.
    #[track_caller]
    pub(crate) fn receive<T>(&mut self, client: &str, select: impl Fn(Message) -> Option<T>) -> T {
        let mut selected = None;
        self.wait_until(|cluster| {
            let inbox = &mut cluster.network.get_node(client).inbox;
            while selected.is_none() && !inbox.is_empty() {
                selected = select(inbox.remove(0));
            }
            selected.is_some()
        });
        selected.unwrap()
    }

    /// Pushes from a raw client, and returns the hub's answer.
    #[track_caller]
    pub(crate) fn push_from_client(
        &mut self,
        client: &str,
        records: &[Record],
        require_visible: bool,
    ) -> Result<[String; 2], SyncError> {
        self.send(
            client,
            &Message::Push {
                request_id: 1,
                require_visible,
                records: encode_records(records),
            },
        );
        self.receive(client, |message| match message {
            Message::Acknowledged { hubs, .. } => Some(Ok(hubs)),
            Message::Rejected { error, .. } | Message::Refused(error) => Some(Err(error)),
            _ => None,
        })
    }
}

pub(crate) fn make_hello(name: &str, token: Option<&str>) -> Hello {
    Hello::new(REPOSITORY, name, Lane::Small, token)
}
