//! The reference ceiling: one thread that writes each part to every rustls connection.

use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use tokio::io::AsyncBufReadExt;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, ServerConnection, StreamOwned, version};

use super::harness::{Harness, Progress, Sample};
use super::tls::{CERTIFICATE_FILE, Endpoint, KEY_FILE, build_provider};
use super::{Load, STREAM_BYTES_PER_SECOND};

pub(super) async fn measure_load(harness: &Harness, load: Load) -> anyhow::Result<Sample> {
    let endpoint = Endpoint::create(harness)?;
    let arguments = [
        "write-loop".into(),
        endpoint.address.to_string(),
        load.part_ms.to_string(),
    ];
    harness.spawn_server(
        Command::new(std::env::current_exe()?)
            .args(arguments)
            .arg(harness.resolve_path(".")),
    )?;
    endpoint.wait_for_listener(harness).await?;
    harness
        .measure_viewers(load, |_, progress| run_viewer(endpoint.clone(), progress))
        .await
}

async fn run_viewer(endpoint: Endpoint, progress: Arc<Progress>) -> anyhow::Result<()> {
    let mut stream = endpoint.connect_stream().await?;
    progress.record_join();
    while let length @ 1.. = stream.fill_buf().await?.len() {
        stream.consume(length);
        progress.record_payload(length);
    }
    anyhow::bail!("the write loop closed a connection")
}

/// Serves parts of `part_ms` at `address` until killed, with the certificate in `directory`.
pub fn serve_write_loop(address: SocketAddr, part_ms: u32, directory: &Path) -> anyhow::Result<()> {
    let certificate = CertificateDer::from_pem_file(directory.join(CERTIFICATE_FILE))?;
    let config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(
            vec![certificate],
            PrivateKeyDer::from_pem_file(directory.join(KEY_FILE))?,
        )?;
    let (config, listener) = (Arc::new(config), TcpListener::bind(address)?);
    let (sender, accepted) = mpsc::channel();
    std::thread::spawn(move || {
        listener
            .incoming()
            .flat_map(|stream| accept_viewer(stream?, &config))
            .all(|viewer| sender.send(viewer).is_ok())
    });

    let load = Load {
        viewer_count: 0,
        part_ms,
        bytes_per_second: STREAM_BYTES_PER_SECOND,
    };
    let (part, mut viewers, mut next_part_at) = (load.generate_part(), Vec::new(), Instant::now());
    loop {
        next_part_at += load.part_interval();
        std::thread::sleep(next_part_at.saturating_duration_since(Instant::now()));
        viewers.extend(accepted.try_iter());
        viewers.retain_mut(|viewer| {
            viewer
                .write_all(&part)
                .and_then(|()| viewer.flush())
                .is_ok()
        });
    }
}

fn accept_viewer(
    mut stream: TcpStream,
    config: &Arc<ServerConfig>,
) -> io::Result<StreamOwned<ServerConnection, TcpStream>> {
    stream.set_nodelay(true)?;
    let mut connection = ServerConnection::new(Arc::clone(config)).map_err(io::Error::other)?;
    // Without a buffer limit, rustls sends a whole part in one system call.
    connection.set_buffer_limit(None);
    connection.complete_io(&mut stream)?;
    Ok(StreamOwned::new(connection, stream))
}
