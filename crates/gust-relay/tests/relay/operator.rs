//! A complete relay as an operator runs it. Needs `nginx`, `pebble` and `promtool` on the path.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use gust_log::fixtures;
use gust_net::files::{RelayKeyFile, TomlFile};
use gust_relay::{
    RelayConfig, RelayEnvironment, RunningRelay, Verdict, diagnose_relay, initialize_relay,
};
use gust_store::{FileSystem, OsFileSystem, WritableFile};
use gust_wire::{Admission, Message, Network, SessionMessage, decode_frame, encode_frame};
use rustls::crypto::aws_lc_rs::{self, ALL_CIPHER_SUITES};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, SupportedCipherSuite};
use rustls_acme::AccountCache;
use tempfile::TempDir;
use tungstenite::WebSocket;

use crate::probe::TIMEOUT;

type TlsStream = StreamOwned<ClientConnection, TcpStream>;

/// A certified relay's directory.
struct Installation {
    config: RelayConfig,
    directory: TempDir,
}

impl Installation {
    fn create(index: u64, bootstrap: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let authority = fixtures::derive_key("authority", 0);
        let (secret_key, advertisement) =
            fixtures::create_relay(&authority, index, "<script>", 100);
        RelayKeyFile { secret_key }
            .create_file(&directory.path().join("relay.key"))
            .unwrap();
        let loopback = "127.0.0.1:0".parse().unwrap();
        let mut config = RelayConfig {
            listen: loopback,
            admin_listen: loopback,
            ..RelayConfig::default()
        };
        config.browser.listen = Some(reserve_address());
        let config_path = directory.path().join("relay.toml");
        assert_eq!(
            initialize_relay(&config_path, &config).unwrap(),
            advertisement.id()
        );
        let config = RelayConfig::load(&config_path).unwrap();
        advertisement
            .certificate
            .write_file(&config.certificate)
            .unwrap();
        let bootstrap = bootstrap
            .iter()
            .map(|address| address.parse().unwrap())
            .collect();
        let network = Network {
            authorities: [authority.public_key()].into(),
            admission: Admission::Open,
            bootstrap,
            ..Network::default()
        };
        network.write_file(&config.network).unwrap();
        Self { config, directory }
    }

    fn write_file(&self, name: &str, content: &str) -> PathBuf {
        let path = self.directory.path().join(name);
        fs::write(&path, content).unwrap();
        path
    }

    /// Writes a new self-signed `chain.pem` and `key.pem` for `localhost`.
    fn issue_certificate(&self) -> CertificateDer<'static> {
        let issued = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        self.write_file("chain.pem", &issued.cert.pem());
        self.write_file("key.pem", &issued.signing_key.serialize_pem());
        issued.cert.into()
    }

    fn enable_certificate_files(&mut self) {
        self.config.browser.url = Some("wss://localhost".into());
        self.config.browser.certificate_chain = Some(self.directory.path().join("chain.pem"));
        self.config.browser.private_key = Some(self.directory.path().join("key.pem"));
    }

    fn spawn_program(&self, command: &mut Command) -> Program {
        let child = command
            .current_dir(&self.directory)
            .stdout(Stdio::null())
            .spawn();
        Program(
            child.unwrap_or_else(|error| panic!("{command:?}: {error}; scripts/test installs it")),
        )
    }
}

#[tokio::test]
async fn data_directory_with_shows_of_another_network_is_refused() {
    let installation = Installation::create(0, &[]);
    let config = &installation.config;
    let own_network = Network::read_file(&config.network).unwrap().id();
    let key = gust_log::SessionKey::from_identity(&fixtures::derive_key("identity", 0));
    // The second start has records of both networks.
    for (sequence, network) in [(1, gust_log::NetworkId([7; 32])), (2, own_network)] {
        let state = gust_log::BroadcastState::Open;
        let record = key.sign_record(fixtures::create_broadcast_record(
            &key, network, sequence, 0, state,
        ));
        let record = gust_log::VerifiedBroadcastRecord::from_own_storage(record);
        let write = gust_swarm::broadcasts::BroadcastWrite {
            records: [(gust_wire::RecordId::from_record(&record), Some(record))].into(),
            readings: None,
        };
        let mut environment = RelayEnvironment::open(config).unwrap();
        environment.broadcast_store.apply_write(&write).unwrap();
        match RunningRelay::start_with(config, environment, |relay| relay) {
            Ok(relay) if network == own_network => relay.close().await.unwrap(),
            Ok(_) => panic!("the relay has started with the records of another network"),
            Err(error) => assert!(
                network != own_network && error.to_string().contains("another network"),
                "{error}"
            ),
        }
    }
}

struct Program(Child);

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Binds a port without listening until the process exits, so that no other test is given it.
fn reserve_address() -> SocketAddr {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    socket.set_reuseaddr(true).unwrap();
    Box::leak(Box::new(socket)).local_addr().unwrap()
}

#[track_caller]
fn retry_until_some<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT);
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn connect_tls(
    address: SocketAddr,
    root: &CertificateDer<'static>,
    suites: &[SupportedCipherSuite],
) -> Option<TlsStream> {
    connect_tls_to_host("localhost", address, root, suites)
}

fn connect_tls_to_host(
    host: &'static str,
    address: SocketAddr,
    root: &CertificateDer<'static>,
    suites: &[SupportedCipherSuite],
) -> Option<TlsStream> {
    let mut roots = RootCertStore::empty();
    roots.add(root.clone()).unwrap();
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites = suites.to_vec();
    let builder =
        ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let config = builder
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut connection = ClientConnection::new(Arc::new(config), host.try_into().unwrap()).unwrap();
    let mut stream = TcpStream::connect(address).ok()?;
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    connection.complete_io(&mut stream).ok()?;
    Some(StreamOwned::new(connection, stream))
}

/// Upgrades `stream` and reads the relay's welcome.
fn open_websocket(stream: TlsStream) -> WebSocket<TlsStream> {
    let mut browser = tungstenite::client("ws://localhost/", stream).unwrap().0;
    assert!(matches!(
        read_message(&mut browser),
        Message::Session(SessionMessage::Welcome(_))
    ));
    browser
}

fn connect_browser(address: SocketAddr, root: &CertificateDer<'static>) -> WebSocket<TlsStream> {
    open_websocket(retry_until_some(|| {
        connect_tls(address, root, ALL_CIPHER_SUITES)
    }))
}

fn read_message(browser: &mut WebSocket<TlsStream>) -> Message {
    decode_frame(&browser.read().unwrap().into_data())
        .unwrap()
        .unwrap()
        .0
}

fn assert_ping_is_answered(browser: &mut WebSocket<TlsStream>) {
    browser
        .send(encode_frame(&SessionMessage::Ping.into()).into())
        .unwrap();
    assert!(matches!(
        read_message(browser),
        Message::Session(SessionMessage::Pong { .. })
    ));
}

/// Returns the status code and the body.
fn request_path(mut stream: impl Read + Write, path: &str) -> (u16, String) {
    stream
        .write_all(format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").as_bytes())
        .unwrap();
    let response = std::io::read_to_string(stream).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (
        head.split(' ').nth(1).unwrap().parse().unwrap(),
        body.into(),
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn admin_server_reports_health_readiness_and_valid_metrics() {
    let installation = Installation::create(0, &[]);
    let relay = RunningRelay::start(&installation.config).unwrap();
    let request = |path| {
        request_path(
            TcpStream::connect(relay.addresses().admin_address).unwrap(),
            path,
        )
    };
    let (_, page) = request("/");
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script>"));

    let (_, metrics) = request("/metrics");
    assert!(metrics.contains("\ngust_roster_relays 1\n"));
    let input = fs::File::open(installation.write_file("metrics.txt", &metrics)).unwrap();
    let mut promtool = installation.spawn_program(
        Command::new("promtool")
            .args(["check", "metrics"])
            .stdin(input),
    );
    assert!(promtool.0.wait().unwrap().success());

    relay.drain_peers().await;
    assert_eq!((request("/healthz").0, request("/readyz").0), (200, 503));
}

#[tokio::test(flavor = "multi_thread")]
async fn admin_server_closes_idle_connections() {
    let installation = Installation::create(0, &[]);
    let relay = RunningRelay::start(&installation.config).unwrap();
    let requests = [
        "",
        "GET / HT",
        "GET /healthz HTTP/1.1\r\nHost: relay\r\n\r\n",
    ];
    let streams = requests.map(|request| {
        let mut stream = TcpStream::connect(relay.addresses().admin_address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        stream
    });
    for stream in streams {
        std::io::read_to_string(stream).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_certificate_is_served_without_dropping_a_viewer() {
    let mut installation = Installation::create(0, &[]);
    installation.enable_certificate_files();
    let first_root = installation.issue_certificate();
    let _relay = RunningRelay::start(&installation.config).unwrap();
    let address = installation.config.browser.listen.unwrap();
    let mut viewer = connect_browser(address, &first_root);
    let second_root = installation.issue_certificate();
    retry_until_some(|| {
        assert_ping_is_answered(&mut viewer);
        connect_tls(address, &second_root, ALL_CIPHER_SUITES)
    });
    assert_ping_is_answered(&mut viewer);
}

#[tokio::test(flavor = "multi_thread")]
async fn record_layer_follows_key_updates_of_rustls_with_every_cipher_suite() {
    let mut installation = Installation::create(0, &[]);
    installation.enable_certificate_files();
    let root = installation.issue_certificate();
    let _relay = RunningRelay::start(&installation.config).unwrap();
    for &suite in ALL_CIPHER_SUITES
        .iter()
        .filter(|suite| suite.tls13().is_some())
    {
        let stream = connect_tls(installation.config.browser.listen.unwrap(), &root, &[suite]);
        let mut viewer = open_websocket(stream.unwrap());
        for _ in 0..3 {
            viewer.get_mut().conn.refresh_traffic_keys().unwrap();
            assert_ping_is_answered(&mut viewer);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn acme_certificate_is_obtained_and_survives_a_restart() {
    check_acme_certificate("localhost", false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn acme_certificate_is_obtained_for_an_ip_address() {
    check_acme_certificate("127.0.0.1", false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_acme_account_key_is_replaced() {
    check_acme_certificate("localhost", true).await;
}

async fn check_acme_certificate(host: &'static str, has_empty_account_key: bool) {
    let mut installation = Installation::create(0, &[]);
    let pebble_root = installation.issue_certificate();
    let address = installation.config.browser.listen.unwrap();
    let (acme_address, management_address) = (reserve_address(), reserve_address());
    let pebble_config = serde_json::json!({ "pebble": {
        "listenAddress": acme_address, "managementListenAddress": management_address,
        "certificate": "chain.pem", "privateKey": "key.pem",
        "tlsPort": address.port(), "httpPort": address.port(),
    }});
    installation.write_file("pebble.json", &pebble_config.to_string());
    let environment = [("PEBBLE_VA_NOSLEEP", "1"), ("PEBBLE_WFE_NONCEREJECT", "0")];
    let pebble = installation.spawn_program(
        Command::new("pebble")
            .args(["-config", "pebble.json"])
            .envs(environment),
    );
    let management =
        retry_until_some(|| connect_tls(management_address, &pebble_root, ALL_CIPHER_SUITES));
    let issuer_root =
        CertificateDer::from_pem_slice(request_path(management, "/roots/0").1.as_bytes()).unwrap();

    let browser = &mut installation.config.browser;
    browser.acme_domain = Some(host.into());
    browser.acme_directory = Some(format!("https://localhost:{}/dir", acme_address.port()));
    browser.acme_root_certificate = Some(installation.directory.path().join("chain.pem"));
    let cache_directory = installation.config.data_directory.join("acme");
    if has_empty_account_key {
        rustls_acme::caches::DirCache::new(&cache_directory)
            .store_account(&[], browser.acme_directory.as_ref().unwrap(), b"")
            .await
            .unwrap();
    }
    let relay = RunningRelay::start(&installation.config).unwrap();
    assert_eq!(
        relay.addresses().browser_url,
        Some(format!("wss://{host}").into())
    );
    let connect_to_host = || {
        open_websocket(retry_until_some(|| {
            connect_tls_to_host(host, address, &issuer_root, ALL_CIPHER_SUITES)
        }))
    };
    assert_ping_is_answered(&mut connect_to_host());
    let is_written = |entry: &fs::DirEntry| entry.metadata().unwrap().len() > 0;
    retry_until_some(|| {
        fs::read_dir(&cache_directory)
            .unwrap()
            .flatten()
            .filter(is_written)
            .nth(1)
    });

    drop(pebble);
    relay.close().await.unwrap();
    let _relay = RunningRelay::start(&installation.config).unwrap();
    assert_ping_is_answered(&mut connect_to_host());
}

#[tokio::test(flavor = "multi_thread")]
async fn browser_reaches_the_relay_through_the_documented_nginx_location() {
    let installation = Installation::create(0, &[]);
    let root = installation.issue_certificate();
    let _relay = RunningRelay::start(&installation.config).unwrap();
    let manual = include_str!("../../../../docs/operators.md");
    let location = manual
        .split("```")
        .find_map(|block| block.strip_prefix("nginx"))
        .unwrap();
    let location = location.replace(
        "127.0.0.1:4102",
        &installation.config.browser.listen.unwrap().to_string(),
    );
    let proxy_address = reserve_address();
    let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|name| format!("{name}_temp_path {name};"))
        .concat();
    let nginx_config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
         http {{ access_log off; {temporary_paths} server {{
             listen {proxy_address} ssl; ssl_protocols TLSv1.3;
             ssl_certificate chain.pem; ssl_certificate_key key.pem; {location} }} }}"
    );
    installation.write_file("nginx.conf", &nginx_config);
    let _nginx = installation.spawn_program(Command::new("nginx").args([
        "-e",
        "stderr",
        "-p",
        ".",
        "-c",
        "nginx.conf",
    ]));
    assert_ping_is_answered(&mut connect_browser(proxy_address, &root));
}

#[tokio::test]
async fn start_up_errors_name_their_cause() {
    let (running, other) = (Installation::create(0, &[]), Installation::create(1, &[]));
    let relay = RunningRelay::start(&running.config).unwrap();
    let base = || other.config.clone();
    for (config, expected) in [
        (
            RelayConfig {
                listen: relay.addresses().address.parse().unwrap(),
                ..base()
            },
            "cannot bind listen",
        ),
        (
            RelayConfig {
                public_address: Some(":0".into()),
                ..base()
            },
            "expected the form",
        ),
        (
            RelayConfig {
                public_address: Some("localhost".into()),
                ..base()
            },
            "expected the form",
        ),
        (
            RelayConfig {
                public_address: Some("0.0.0.0:4100".into()),
                ..base()
            },
            "a wildcard",
        ),
        (
            RelayConfig {
                public_address: Some("[::]:4100".into()),
                ..base()
            },
            "a wildcard",
        ),
        (
            RelayConfig {
                certificate: running.config.certificate.clone(),
                ..base()
            },
            "belongs to relay",
        ),
        (
            RelayConfig {
                certificate: other.directory.path().join("absent"),
                ..base()
            },
            "does not exist",
        ),
        (
            RelayConfig {
                data_directory: running.config.data_directory.clone(),
                ..base()
            },
            "another relay",
        ),
    ] {
        let error = RunningRelay::start(&config).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let error =
        RelayConfig::load(&other.write_file("relay.toml", "\u{feff}[limits]\r\ndisk_gb = 1 \r\n"));
    assert!(
        error
            .unwrap_err()
            .to_string()
            .contains("unknown field `disk_gb`")
    );
}

#[tokio::test]
async fn doctor_passes_a_working_relay_and_fails_a_wrong_address() {
    let bootstrap_installation = Installation::create(0, &[]);
    let bootstrap = RunningRelay::start(&bootstrap_installation.config).unwrap();
    let mut installation = Installation::create(1, &[&bootstrap.addresses().address]);
    let config = &mut installation.config;
    let relay = RunningRelay::start(config).unwrap();
    config.listen = relay.addresses().address.parse().unwrap();
    let list_subjects = async |config: &RelayConfig, verdict| -> Vec<_> {
        let findings = diagnose_relay(config).await.unwrap().into_iter();
        findings
            .filter(|finding| finding.verdict == verdict)
            .map(|finding| finding.subject)
            .collect()
    };
    let expected = [
        "certificate",
        "reachability",
        "bootstrap",
        "clock",
        "browser URL",
    ];
    assert_eq!(list_subjects(config, Verdict::Passed).await[..5], expected);

    config.public_address = Some(bootstrap.addresses().address.to_string());
    config.browser.url = Some(format!("ws://{}", relay.addresses().admin_address));
    assert_eq!(
        list_subjects(config, Verdict::Failed).await,
        ["reachability", "browser URL"]
    );
}

fn has_problem(relay: &RunningRelay, label: &str) -> bool {
    let stream = TcpStream::connect(relay.addresses().admin_address).unwrap();
    request_path(stream, "/readyz").1.contains(label)
}

/// Forwards TCP and no UDP from the returned address to `target`, as a router may.
fn forward_tcp_port(target: SocketAddr) -> SocketAddr {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(64).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut server = tokio::net::TcpStream::connect(target).await?;
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn webtransport_is_advertised_only_while_udp_arrives() {
    let first = Installation::create(0, &[]);
    let bootstrap = RunningRelay::start(&first.config).unwrap();
    // Each has its own loopback address, on which no other test takes its UDP port.
    let [blocked, open] = [1, 2].map(|index| {
        let mut installation = Installation::create(index, &[&bootstrap.addresses().address]);
        let config = &mut installation.config;
        config.listen = ([127, 0, 77, index as u8], reserve_address().port()).into();
        (config.admin_listen, config.browser.listen) = (reserve_address(), None);
        config.public_address = (index == 1).then(|| forward_tcp_port(config.listen).to_string());
        (RunningRelay::start(config).unwrap(), installation)
    });
    let check_browsers = async |config| {
        let mut findings = diagnose_relay(config).await.unwrap().into_iter();
        findings
            .find(|finding| finding.subject == "browsers")
            .unwrap()
    };
    let start = Instant::now();
    loop {
        let finding = check_browsers(&open.1.config).await;
        assert_eq!(finding.verdict, Verdict::Passed, "{finding:?}");
        assert!(
            finding
                .detail
                .contains("Firefox, over UDP at wt://127.0.77.2:"),
            "{finding:?}"
        );
        if check_browsers(&blocked.1.config).await.verdict == Verdict::Warning {
            break;
        }
        assert!(start.elapsed() < TIMEOUT);
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    let is_advertised = async |relay: &RunningRelay| {
        let handle = relay.server().handle();
        let key = handle.query_node(|host, _| host.relay().advertisement().webtransport_key());
        key.await.unwrap().is_some()
    };
    assert!(!is_advertised(&blocked.0).await && is_advertised(&open.0).await);

    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.send_to(&[0], blocked.1.config.listen).unwrap();
    retry_until_some(|| (!has_problem(&blocked.0, "udp_unreachable")).then_some(()));
    assert!(is_advertised(&blocked.0).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_browser_certificate_is_a_problem_until_it_is_replaced() {
    let mut installation = Installation::create(0, &[]);
    installation.enable_certificate_files();
    let (key, mut parameters) = (
        rcgen::KeyPair::generate().unwrap(),
        rcgen::CertificateParams::default(),
    );
    parameters.not_after = rcgen::date_time_ymd(2020, 1, 1);
    installation.write_file("chain.pem", &parameters.self_signed(&key).unwrap().pem());
    installation.write_file("key.pem", &key.serialize_pem());
    let relay = RunningRelay::start(&installation.config).unwrap();
    assert!(has_problem(&relay, "browser_certificate_expiring"));
    installation.issue_certificate();
    retry_until_some(|| (!has_problem(&relay, "browser_certificate_expiring")).then_some(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_at_its_connection_limit_is_at_capacity() {
    let mut installation = Installation::create(0, &[]);
    installation.config.limits.connections = 2.try_into().unwrap();
    let relay = RunningRelay::start(&installation.config).unwrap();
    assert!(!has_problem(&relay, "at_capacity"));
    let _browsers = [(); 2].map(|()| {
        let stream = TcpStream::connect(installation.config.browser.listen.unwrap()).unwrap();
        tungstenite::client("ws://localhost/", stream).unwrap()
    });
    assert!(has_problem(&relay, "at_capacity"));
}

#[test]
fn package_is_configured_again_after_its_data_directory_was_deleted() {
    let root = TempDir::new().unwrap();
    let mut script = include_str!("../../../../packaging/debian/postinst")
        .replace("adduser", "true")
        .replace("-o gust -g gust", "");
    for directory in [" /etc", " /var", " /run"] {
        script = script.replace(
            directory,
            &format!(" {}{}", root.path().display(), directory.trim()),
        );
    }
    for _ in 0..2 {
        let status = Command::new("sh")
            .args(["-c", &script, "postinst", "configure"])
            .status();
        assert!(status.unwrap().success() && root.path().join("etc/gust/data").is_dir());
        fs::remove_dir(root.path().join("var/lib/gust")).unwrap();
    }
}

#[derive(Debug)]
struct FullFileSystem;

impl FileSystem for FullFileSystem {
    fn create_file(&self, path: &Path) -> std::io::Result<Box<dyn WritableFile>> {
        OsFileSystem.create_file(path)
    }

    fn remove_file(&self, path: &Path) -> std::io::Result<()> {
        OsFileSystem.remove_file(path)
    }

    fn sync_path(&self, path: &Path) -> std::io::Result<()> {
        OsFileSystem.sync_path(path)
    }

    fn measure_free_bytes(&self, _: &Path) -> u64 {
        0
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_file_system_is_reported_before_the_first_save() {
    let installation = Installation::create(0, &[]);
    let mut environment = RelayEnvironment::open(&installation.config).unwrap();
    environment.store_options.file_system = Arc::new(FullFileSystem);
    let relay = RunningRelay::start_with(&installation.config, environment, |relay| relay).unwrap();
    let stream = TcpStream::connect(relay.addresses().admin_address).unwrap();
    assert!(request_path(stream, "/readyz").1.contains("storage_full"));
}
