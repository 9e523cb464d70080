//! Every limit of weir. Input past a limit is refused with an error that names the limit.

/// The largest blob. A larger file is a chunk list.
pub const MAX_BLOB_BYTES: usize = 4 << 20;
/// The most chunks in one chunk list: about 1 TiB of file content.
pub const MAX_CHUNK_COUNT: usize = 1 << 20;
/// The largest encoded chunk list.
pub const MAX_CHUNK_LIST_BYTES: usize = MAX_CHUNK_COUNT * 32 + 16;
/// The largest encoded manifest: about 1.7 million entries with 40-byte paths.
pub const MAX_MANIFEST_BYTES: usize = 128 << 20;
/// The largest administration record.
pub const MAX_ADMIN_BYTES: usize = 64 << 10;
/// The largest ledger page.
pub const MAX_LEDGER_PAGE_BYTES: usize = 256 << 10;
/// The most pages of one ledger.
pub const MAX_LEDGER_PAGE_COUNT: usize = 1 << 48;
/// The largest annotation of a tag.
pub const MAX_TAG_ANNOTATION_BYTES: usize = 64 << 10;
/// The most encoded bytes of the tags in one request.
pub const MAX_TAG_REQUEST_BYTES: usize = 128 << 10;
/// The longest name of a check.
pub const MAX_CHECK_NAME_BYTES: usize = 64;
/// The longest message of a check result.
pub const MAX_CHECK_MESSAGE_BYTES: usize = 4096;
/// The longest URL of a check result.
pub const MAX_CHECK_URL_BYTES: usize = 2048;
/// The most check results on one manifest, including those that later ones have replaced.
pub const MAX_CHECK_RESULT_COUNT: usize = 1024;
/// The most checks that one token may set.
pub const MAX_TOKEN_CHECK_COUNT: usize = 64;
/// The most bytes of one token's globs of branches and paths, with one more for each.
pub const MAX_TOKEN_GLOB_BYTES: usize = 1536;
/// The longest secret of a token. It fits the first frame of a connection.
pub const MAX_SECRET_BYTES: usize = 3328;
/// The largest encoded policy of a branch. Every record of its tip repeats it.
pub const MAX_POLICY_BYTES: usize = 2048;
/// The longest path, as Linux's `PATH_MAX` less its terminator.
pub const MAX_PATH_BYTES: usize = 4095;
/// The longest path component, as Linux's `NAME_MAX`.
pub const MAX_PATH_COMPONENT_BYTES: usize = 255;
/// The most parents of one manifest.
pub const MAX_PARENT_COUNT: usize = 16_384;
/// The longest branch name.
pub const MAX_BRANCH_BYTES: usize = 255;
/// The longest author.
pub const MAX_AUTHOR_BYTES: usize = 1024;
/// The longest commit message.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The most extension headers of one manifest.
pub const MAX_EXTENSION_COUNT: usize = 256;
/// The longest extension header name.
pub const MAX_EXTENSION_NAME_BYTES: usize = 64;
/// The longest extension header value.
pub const MAX_EXTENSION_VALUE_BYTES: usize = 2 << 20;
/// The earliest manifest time, 0001-01-01T00:00:00Z, in microseconds since the Unix epoch.
pub const MIN_TIME_MICROSECONDS: i64 = -62_135_596_800_000_000;
/// The latest manifest time, 9999-01-01T00:00:00Z, in microseconds since the Unix epoch.
pub const MAX_TIME_MICROSECONDS: i64 = 253_370_764_800_000_000;
/// The longest baseline chain that a writer makes. Readers take any length.
pub const MAX_BASELINE_CHAIN_LENGTH: usize = 64;
/// The longest chain of blob deltas that a store reads through.
pub const MAX_DELTA_CHAIN_LENGTH: usize = 4;
/// The number of records in a page of a list, unless the request sets `limit`.
pub const DEFAULT_PAGE_SIZE: usize = 1000;
/// The most records in a page of a list. A hub refuses a larger `limit`.
pub const MAX_PAGE_SIZE: usize = 100_000;

/// The largest frame body: one manifest of the largest size, with room for other records.
pub const MAX_FRAME_BYTES: usize = MAX_MANIFEST_BYTES + (16 << 20);
/// The largest first frame of a connection, which is read before the sender is authenticated.
pub const MAX_HELLO_BYTES: usize = 4096;
/// The longest name of a hub, leaf, token or repository, and the longest address.
pub const MAX_NAME_BYTES: usize = 255;
/// The longest error message on the wire. A longer one is truncated.
pub const MAX_ERROR_BYTES: usize = 2048;
/// The most references in one list of a wire message.
pub const MAX_MESSAGE_REFERENCE_COUNT: usize = 1 << 20;
/// The most unacknowledged pushes on one client connection.
pub const MAX_PENDING_PUSH_COUNT: usize = 16_384;
/// The fewest hubs in a cluster: an acknowledgement needs two copies.
pub const MIN_HUB_COUNT: usize = 2;
/// The most hubs in a cluster, which is a full mesh.
pub const MAX_HUB_COUNT: usize = 64;
/// The longest hub name, which is a DNS label.
pub const MAX_HUB_NAME_BYTES: usize = 63;
/// The largest configuration file.
pub const MAX_CONFIG_FILE_BYTES: usize = 1 << 20;
/// The most client connections of one hub or relay, if its descriptor limit allows. Hubs' connections are exempt.
pub const MAX_CLIENT_CONNECTION_COUNT: usize = 16_384;
/// The most concurrent TLS handshakes of one hub. One more aborts the oldest.
pub const MAX_HANDSHAKE_COUNT: usize = 4096;
/// The longest TLS handshake.
pub const MAX_HANDSHAKE_SECONDS: u64 = 10;
/// The memory for large frames that clients are sending to one node. A further frame waits.
pub const MAX_CLIENT_FRAME_MEMORY_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// The most unsent bytes on one connection. A peer that does not read is then disconnected.
pub const MAX_SEND_QUEUE_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// A page of a list ends at the record that takes it to about this size, whatever its `limit`.
pub const MAX_PAGE_BYTES: usize = 16 << 20;
/// The shortest id prefix that names a manifest.
pub const MIN_ID_PREFIX_LENGTH: usize = 4;
/// The largest JSON request body: about a million manifest entries.
pub const MAX_JSON_BODY_BYTES: usize = 128 << 20;
/// The most objects and arrays in a JSON request body. Each takes far more memory than its text.
pub const MAX_JSON_CONTAINER_COUNT: usize = 1_400_000;
/// The memory of one hub for request bodies, beside one more body. Further uploads wait, then are refused as retryable.
pub const MAX_BUFFERED_BODY_BYTES: usize = 1 << 30;
/// The largest `wait_seconds` of an HTTP request.
pub const MAX_WAIT_SECONDS: u64 = 600;
/// The largest file that is merged line by line. A larger one that both sides changed is a binary conflict.
pub const MAX_TEXT_MERGE_BYTES: usize = 64 << 20;
/// The most lines of a file that is compared line by line, which takes about 100 bytes for each. One with more is binary.
pub const MAX_TEXT_LINE_COUNT: usize = 1 << 21;
/// The most pairs of a deleted and an added file that one side of a merge compares for renames. Past it, only files
/// with equal content or equal names are paired.
pub const MAX_RENAME_PAIR_COUNT: usize = 1 << 20;
/// The most bytes that the manifests, chunk lists and admin artifacts of one batch decode to.
pub const MAX_DECODED_BATCH_BYTES: usize = 1 << 30;
/// The largest batch body or note that a store appends.
pub const MAX_LOG_ENTRY_BYTES: usize = 512 << 20;
/// The most threads that verify the records of one connection.
pub const MAX_VERIFICATION_THREAD_COUNT: usize = 8;
/// The most threads that merge the files of one merge.
pub const MAX_MERGE_THREAD_COUNT: usize = 8;
/// The most threads that one working tree operation uses.
pub const MAX_WORKING_TREE_THREAD_COUNT: usize = 16;
/// The largest `.gitignore` or `.weirignore` file.
pub const MAX_IGNORE_FILE_BYTES: usize = 16 << 20;
/// The largest frame between the command line and its daemon. It exceeds Linux's limit on a command line.
pub const MAX_COMMAND_FRAME_BYTES: usize = 8 << 20;
/// The connections of one sandboxed tree to its daemon. Each takes a thread; a further one gets a retryable error.
pub const MAX_SANDBOX_CONNECTION_COUNT: usize = 32;
/// The memory that the daemon uses for what the running commands of one sandboxed tree read from its `.git`.
pub const MAX_SANDBOX_GIT_MEMORY_BYTES: u64 = 1 << 30;
/// The most content that `cat --json` or `diff --json` puts in its document. Without `--json` they stream.
pub const MAX_JSON_CONTENT_BYTES: usize = 64 << 20;
/// The largest file whose content `diff` prints. For a larger one it says only that the sides differ.
pub const MAX_PATCH_FILE_BYTES: usize = 64 << 20;
/// The most references in one fetch by id.
pub const MAX_FETCH_REFERENCE_COUNT: usize = 1024;
/// The most unanswered fetches by id on one connection.
pub const MAX_PENDING_FETCH_COUNT: usize = 16;
/// The most deferred artifacts that one token may have pushed to one hub. Past it, its manifests are refused.
pub const MAX_DEFERRED_COUNT_PER_TOKEN: usize = 4_000_000;
/// The longest command line in a git fast-import stream: two of the longest paths with every byte escaped.
pub const MAX_GIT_STREAM_LINE_BYTES: usize = 64 << 10;
/// The most branch patterns in the scope of one leaf.
pub const MAX_BRANCH_PATTERN_COUNT: usize = 1024;
