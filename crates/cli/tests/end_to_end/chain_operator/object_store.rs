//! A network whose history moves to a real SeaweedFS, which stops, alters an object and loses all.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use buttonwood_client::{ErrorCode, GetClaimProof, RetryPolicy};
use buttonwood_deployment::object_store::{S3Location, S3Store, open_object_store};
use buttonwood_deployment::{LoopbackPorts, ObjectStoreSpec, PortRange};
use buttonwood_protocol::{ChainId, GroupId, OperationReceipt, list_replicas};
use buttonwood_replication::get_replica_status;
use buttonwood_runtime::ObjectStore;
use tempfile::TempDir;

use super::{Payments, get_replica};
use crate::formats::list_files_recursively;
use crate::harness::{Network, TIMEOUT, wait_until};

const START_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/start-object-store");
const GROUPS: [&str; 4] = ["aggregator", "archiver", "chain-0", "chain-1"];
const ADMINISTRATOR_SECRET: &str = "administrator-secret";
/// One role, with the permissions that the documents give a chain.
const IAM_CONFIG: &str = r#"{
  "sts": {"tokenDuration": "1h", "maxSessionLength": "12h", "issuer": "test",
    "signingKey": "dGVzdC1zaWduaW5nLWtleS0zMi1jaGFyYWN0ZXJzLWxvbmc="},
  "policy": {"defaultEffect": "Deny"},
  "policies": [{"name": "chain-0", "document": {"Version": "2012-10-17", "Statement": [{"Effect": "Allow",
    "Action": ["s3:GetObject", "s3:PutObject"], "Resource": ["arn:aws:s3:::history/network/chain-0/*"]}]}}],
  "roles": [{"roleName": "chain-0", "roleArn": "arn:aws:iam::role/chain-0", "attachedPolicies": ["chain-0"],
    "trustPolicy": {"Version": "2012-10-17",
      "Statement": [{"Effect": "Allow", "Principal": "*", "Action": ["sts:AssumeRole"]}]}}]
}"#;

pub(super) struct SeaweedFs {
    process: Option<Child>,
    /// The first is that of S3, and the third that of the filer.
    addresses: Vec<String>,
    directory: TempDir,
    _ports: LoopbackPorts,
}

impl SeaweedFs {
    pub fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap())
    }

    fn start_in(directory: TempDir) -> Self {
        let mut ports = LoopbackPorts::new(PortRange::Temporary);
        let addresses = (0..8).map(|_| ports.allocate_address().unwrap()).collect();
        let mut server = Self { process: None, addresses, directory, _ports: ports };
        server.start_process();
        server
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn start_process(&mut self) {
        let (table_path, log_path) = (self.get_path("object-store.toml"), self.get_path("log"));
        _ = fs::remove_file(&table_path);
        let ports = self.addresses.iter().map(|address| address.rsplit_once(':').unwrap().1);
        let mut command = Command::new(START_SCRIPT);
        command.arg(self.directory.path()).args(["2", "127.0.0.1"]).args(ports);
        command.env("ADMINISTRATOR_SECRET", ADMINISTRATOR_SECRET);
        let process =
            self.process.insert(command.stderr(File::create(&log_path).unwrap()).spawn().unwrap());
        wait_until("SeaweedFS accepts requests", || {
            assert_eq!(
                process.try_wait().unwrap(),
                None,
                "{}",
                fs::read_to_string(&log_path).unwrap()
            );
            table_path.exists()
        });
    }

    pub fn kill_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = process.kill();
            _ = process.wait();
        }
    }

    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.addresses[0])
    }

    /// Writes each group's credential to `directory/GROUP.toml`, and its objects to `directory/GROUP`.
    pub async fn save_contents(&self, directory: &Path) {
        for group in GROUPS {
            let store = self.connect_to_prefix(group, "network".to_owned());
            for (name, length) in store.list_objects(group).await.unwrap() {
                let path = directory.join(&name);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, store.read_range(&name, 0..length).await.unwrap()).unwrap();
            }
            let file = format!("{group}.toml");
            fs::copy(self.get_path("credentials").join(&file), directory.join(file)).unwrap();
        }
    }

    /// Starts a new server with what [`Self::save_contents`] wrote.
    pub async fn start_with_contents(directory: &Path) -> Self {
        let server_directory = tempfile::tempdir().unwrap();
        let credentials = server_directory.path().join("credentials");
        fs::create_dir(&credentials).unwrap();
        for file in GROUPS.map(|group| format!("{group}.toml")) {
            fs::copy(directory.join(&file), credentials.join(file)).unwrap();
        }
        let server = Self::start_in(server_directory);
        for group in GROUPS {
            let store = server.connect_to_prefix(group, "network".to_owned());
            for path in list_files_recursively(&directory.join(group)) {
                let name = path.strip_prefix(directory).unwrap().to_str().unwrap();
                store.create_object(name, fs::read(&path).unwrap().into()).await.unwrap();
            }
        }
        server
    }

    fn connect(&self, credential_group: &str, prefix_group: &str) -> S3Store {
        self.connect_to_prefix(credential_group, format!("network/{prefix_group}"))
    }

    fn connect_to_prefix(&self, credential_group: &str, prefix: String) -> S3Store {
        self.connect_to_endpoint(self.get_endpoint(), credential_group, prefix)
    }

    /// `endpoint` forwards to this server.
    pub fn connect_to_endpoint(
        &self,
        endpoint: String,
        credential_group: &str,
        prefix: String,
    ) -> S3Store {
        let location = S3Location {
            endpoint,
            region: "us-east-1".to_owned(),
            bucket: "history".to_owned(),
            prefix,
        };
        let path = self.get_path(&format!("credentials/{credential_group}.toml"));
        open_object_store(location, &path).unwrap()
    }

    /// Returns the response to the administrator's request to the API of `service`, with its headers.
    fn call_as_administrator(&self, service: &str, path: &str, options: &[&str]) -> String {
        let mut command = Command::new("curl");
        command.args(["--silent", "--include", "--noproxy", "*", "--aws-sigv4"]);
        command.arg(format!("aws:amz:us-east-1:{service}")).arg("--user");
        command.arg(format!("administrator:{ADMINISTRATOR_SECRET}")).args(options);
        if service == "s3" {
            command.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        }
        let output = command.arg(format!("http://{}/{path}", self.addresses[0])).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    }

    /// Retains each later object for a day, in the mode that not even the administrator can override.
    pub fn enable_object_lock(&self) {
        let versioning =
            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        let lock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
                    <DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule>\
                    </ObjectLockConfiguration>";
        for (path, body) in [("history?versioning=", versioning), ("history?object-lock=", lock)] {
            let options =
                ["--request", "PUT", "--header", "content-type: text/xml", "--data", body];
            let response = self.call_as_administrator("s3", path, &options);
            assert!(response.starts_with("HTTP/1.1 200"), "{response}");
        }
    }

    /// Returns the lines of a credential file for a new session of chain 0's role. The last has its token.
    fn assume_role(&self) -> [String; 3] {
        let form = "Action=AssumeRole&Version=2011-06-15&RoleSessionName=test&DurationSeconds=900\
                    &RoleArn=arn%3Aaws%3Aiam%3A%3Arole%2Fchain-0";
        let response = self.call_as_administrator("sts", "", &["--data", form]);
        let fields = [
            ("access_key_id", "AccessKeyId"),
            ("secret_access_key", "SecretAccessKey"),
            ("session_token", "SessionToken"),
        ];
        fields.map(|(key, tag)| {
            let (_, rest) = response.split_once(&format!("<{tag}>")).expect(&response);
            format!("{key} = {:?}\n", rest.split_once('<').unwrap().0)
        })
    }

    /// Replaces an object of chain 0, as the store's administrator can.
    fn overwrite_object(&self, name: &str, source: &Path) {
        let url = format!("http://{}/buckets/history/network/chain-0/{name}", self.addresses[2]);
        let mut command = Command::new("curl");
        command
            .args(["--silent", "--fail", "--noproxy", "*", "--upload-file"])
            .arg(source)
            .arg(url);
        assert!(command.output().unwrap().status.success());
    }
}

impl Drop for SeaweedFs {
    fn drop(&mut self) {
        self.kill_process();
    }
}

#[tokio::test]
async fn objects_are_create_only_and_a_credential_covers_one_prefix() {
    let server = SeaweedFs::start();
    let (own, foreign) =
        (server.connect("chain-0", "chain-0"), server.connect("chain-1", "chain-0"));
    for contents in ["original", "replaced"] {
        own.create_object("name", contents.into()).await.unwrap();
    }
    assert_eq!(own.read_range("name", 1..5).await.unwrap(), "rigi");
    assert_eq!(own.read_range("name", 1..9).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert_eq!(own.read_range("name", 8..9).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert_eq!(own.read_range("other", 0..1).await.unwrap_err().kind(), ErrorKind::NotFound);
    let read_error = foreign.read_range("name", 0..1).await.unwrap_err();
    for error in [read_error, foreign.create_object("other", "a".into()).await.unwrap_err()] {
        assert!(error.to_string().contains("403"), "{error}");
    }
}

#[tokio::test]
async fn a_bucket_with_object_lock_keeps_objects_create_only_and_lets_the_archiver_expire_them() {
    let server = SeaweedFs::start();
    server.enable_object_lock();
    let store = server.connect("archiver", "archiver");
    for (name, contents) in [("log/1", "original"), ("log/1", "replaced"), ("log/2", "next")] {
        store.create_object(name, contents.into()).await.unwrap();
    }
    assert_eq!(store.read_range("log/1", 1..5).await.unwrap(), "rigi");
    let path = "history/network/archiver/log/1";
    let response = server.call_as_administrator("s3", path, &["--head"]);
    assert!(response.contains("X-Amz-Object-Lock-Mode: COMPLIANCE"), "{response}");

    store.delete_object("log/1").await.unwrap();
    assert_eq!(store.read_range("log/1", 0..1).await.unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(store.list_objects("log").await.unwrap(), [("log/2".to_owned(), 4)].into());
}

#[tokio::test]
async fn a_temporary_credential_works_and_is_renewed_without_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("iam.json"), IAM_CONFIG).unwrap();
    let server = SeaweedFs::start_in(directory);
    let (path, [first, second]) =
        (server.get_path("credentials/chain-0.toml"), [(); 2].map(|()| server.assume_role()));
    fs::write(&path, first.concat()).unwrap();
    let store = server.connect("chain-0", "chain-0");
    store.create_object("name", "original".into()).await.unwrap();

    // The shortest session lasts 15 minutes, so one without its token stands in for an expired one.
    fs::write(&path, first[..2].concat()).unwrap();
    let error = store.read_range("name", 1..5).await.unwrap_err();
    assert!(error.to_string().contains("403"), "{error}");
    fs::write(&path, second.concat()).unwrap();
    assert_eq!(store.read_range("name", 1..5).await.unwrap(), "rigi");
}

pub(super) async fn start_network(server: &SeaweedFs) -> Network {
    let network = Network::start_with_spec(|spec| {
        spec.object_store =
            Some(ObjectStoreSpec::read(&server.get_path("object-store.toml"), 2).unwrap());
        spec.settings.chain.seal_delay_ms = 1;
        for settings in
            [&mut spec.settings.chain.replication, &mut spec.settings.aggregator.replication]
        {
            (settings.offload_delay_ms, settings.min_segment_bytes) = (500, 16 << 10);
            (settings.flush_interval_bytes, settings.min_flush_interval_ms) = (64 << 10, 0);
        }
    });
    network.await
}

impl Network {
    /// Returns the bytes in the manifest of `group`, as its first replica knows them.
    pub(super) async fn read_cold_bytes(&self, group: GroupId) -> u64 {
        let (operator, replica) =
            (self.cluster.get_operator(), list_replicas(group).next().unwrap());
        get_replica_status(operator.get_endpoint(), replica)
            .await
            .map_or(0, |it| it.cold.totals.byte_count)
    }

    /// Returns an export of the first epochs of chain 0.
    fn export_first_epochs(&self, name: &str) -> Vec<u8> {
        self.run(&format!("export --chain 0 --to-height 20 --output-file {name}")).expect_json();
        fs::read(self.directory.path().join(name)).unwrap()
    }

    /// Asks once for the claim proof of `receipt`, until the call fails with `cause`.
    async fn wait_for_proof_failure(&self, receipt: &OperationReceipt, cause: &str) {
        let position = receipt.get_exits()[0].position;
        let request = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
        let (client, started_at) =
            (self.client.with_retry_policy(RetryPolicy::none()), std::time::Instant::now());
        loop {
            match client.get_claim_proof(ChainId(0), request.clone()).await {
                Err(error) if error.message.contains(cause) => {
                    return assert_eq!(error.code, ErrorCode::Unavailable);
                }
                Err(error) => assert!(error.is_retriable(), "{error}"),
                Ok(_) => {}
            }
            assert!(started_at.elapsed() < TIMEOUT, "no call has failed with {cause:?}");
            // Longer than the sequencer's caches keep what is read.
            tokio::time::sleep(std::time::Duration::from_secs(7)).await;
        }
    }

    fn has_store_problem(&self) -> bool {
        self.run("status --chain 0").stdout.contains("store_fails")
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_history_survives_an_outage_an_altered_object_and_the_loss_of_everything() {
    let mut server = SeaweedFs::start();
    let (network, chain) = (start_network(&server).await, GroupId::Chain(ChainId(0)));
    let receipt = network.withdraw_manually(7).await;
    let payments = Payments::start(&network);
    let get_height =
        || network.run("certificate --chain 0").expect_json()["height"].as_u64().unwrap();
    wait_until("chain 0 has 20 epochs", || get_height() >= 20);
    let expected_export = network.export_first_epochs("local");
    wait_until("every replica has freed the start of its archive", || {
        (0..3).all(|index| {
            let directory =
                network.cluster.get_deployment().get_data_directory(get_replica(0, index));
            let archive = fs::metadata(directory.join("state/generation-0/archive-00000000"));
            archive.is_ok_and(|archive| archive.blocks() * 512 + (32 << 10) < archive.len())
        })
    });
    assert!(network.export_first_epochs("cold") == expected_export);

    server.kill_process();
    let height = get_height();
    network.wait_for_proof_failure(&receipt, "the object store is unavailable").await;
    wait_until("status shows the outage", || network.has_store_problem());
    wait_until("transfers settle without the store", || get_height() > height + 20);
    let cold_bytes = network.read_cold_bytes(chain).await;
    server.start_process();
    wait_until("the problem has ended", || !network.has_store_problem());
    while network.read_cold_bytes(chain).await <= cold_bytes {
        assert!(get_height() < height + 10_000, "no further segment has moved");
    }
    network.run("deploy backup --deployment . --output-directory base").expect_json();
    network.run_on_node("backup --output-file chain.backup", get_replica(0, 0)).expect_json();
    let paid = payments.stop().await;

    let backup = "deploy backup --deployment . --base-directory base --output-directory backup";
    network.run(backup).expect_json();
    let objects = network.directory.path().join("backup/objects/chain-0");
    let paths = fs::read_dir(&objects).unwrap().map(|entry| entry.unwrap().path());
    // The genesis may be an object of its own.
    let path = paths.filter(|path| path.metadata().unwrap().len() > 4096).min().unwrap();
    let (name, original) = (path.file_name().unwrap().to_str().unwrap(), fs::read(&path).unwrap());
    let get_copy = |directory: &str| network.directory.path().join(directory).join(name);
    assert_eq!(
        get_copy("base/objects/chain-0").metadata().unwrap().ino(),
        path.metadata().unwrap().ino()
    );
    assert!(fs::read(get_copy("objects/chain-0")).unwrap() == original);
    fs::write(&path, Vec::from_iter(original.iter().map(|byte| byte ^ 1))).unwrap();
    let report = network.run("deploy verify-backup backup").expect_error(
        6,
        "BACKUP_INVALID",
        "1 of the chains",
    );
    assert!(report.to_string().contains(&format!("{name} is damaged")), "{report}");
    // A later backup neither links nor keeps a damaged file.
    fs::copy(&path, get_copy("objects/chain-0")).unwrap();
    network.run_on_node("backup --output-file later.backup", get_replica(0, 0)).expect_json();
    let backup = "deploy backup --deployment . --base-directory backup --output-directory later";
    network.run(backup).expect_json();
    for directory in ["objects/chain-0", "later/objects/chain-0"] {
        assert!(fs::read(get_copy(directory)).unwrap() == original, "{directory}");
    }
    server.overwrite_object(name, &path);
    network
        .wait_for_proof_failure(&receipt, &format!("{name} in the object store does not have"))
        .await;
    fs::write(&path, original).unwrap();
    network.run("deploy verify-backup backup").expect_json();

    let groups = [GroupId::Aggregator, chain, GroupId::Chain(ChainId(1))];
    network.lose_disks(groups.into_iter().flat_map(list_replicas));
    server.kill_process();
    fs::remove_dir_all(server.get_path("data")).unwrap();
    let restore = "host restore --bundle . --data-directory nodes backup";
    network.run(restore).expect_error(4, "NOT_READY", "object store");
    server.start_process();
    network.run(restore).expect_json();
    groups
        .into_iter()
        .flat_map(list_replicas)
        .for_each(|node| network.cluster.start_node(node).unwrap());
    network.accept_loss();
    let position = receipt.get_exits()[0].position;
    let request = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
    let proof = network.client.get_claim_proof(ChainId(0), request).await.unwrap();
    network.client.claim(&proof.bundle).await.unwrap();
    network.check_balances(paid + 7, paid + 7).await;
    network.check_supply();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_refuses_a_surviving_replica_whose_objects_are_lost() {
    let mut server = SeaweedFs::start();
    let (network, chain) = (start_network(&server).await, GroupId::Chain(ChainId(0)));
    let receipt = network.withdraw_manually(7).await;
    network.run("deploy backup --deployment . --output-directory backup").expect_json();
    let (payments, started_at) = (Payments::start(&network), std::time::Instant::now());
    // More than the backup's history, so one object at least is from after it.
    while network.read_cold_bytes(chain).await < 64 << 10 {
        assert!(started_at.elapsed() < 5 * TIMEOUT, "no segment has moved");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    payments.stop().await;

    let (nodes, survivor) = (network.cluster.get_deployment().list_nodes(), get_replica(0, 0));
    network.cluster.kill_nodes(&nodes).unwrap();
    network.lose_disks(
        nodes.iter().copied().filter(|node| node.get_group().is_some() && *node != survivor),
    );
    let restore = "host restore --bundle . --data-directory nodes backup";
    assert_eq!(network.run(restore).expect_json()["restored_count"], 8);
    server.kill_process();
    fs::remove_dir_all(server.get_path("data")).unwrap();
    server.start_process();
    network.run(restore).expect_error(2, "DATA_EXISTS", "an object that the store lacks");

    network.lose_disks([survivor]);
    assert_eq!(network.run(restore).expect_json()["restored_count"], 1);
    nodes.into_iter().for_each(|node| network.cluster.start_node(node).unwrap());
    network.accept_loss();
    network.client.claim_output(&receipt, 0).await.unwrap();
    network.check_balances(7, 7).await;
}
