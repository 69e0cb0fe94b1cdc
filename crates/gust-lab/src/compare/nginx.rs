//! nginx as an HLS edge. The workload favours it: files never change, requests are minimal and
//! arrive in one burst per part, and no playlist request blocks.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use anyhow::ensure;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, MissedTickBehavior};

use super::Load;
use super::harness::{Harness, Progress, Sample, capture_output};
use super::tls::{CERTIFICATE_FILE, Endpoint, KEY_FILE};

/// Returns the versions of nginx and its TLS library.
pub(super) fn describe_version(program: &Path) -> anyhow::Result<String> {
    let output = capture_output(program, "-V")?;
    let lines = output
        .lines()
        .filter(|line| line.starts_with("nginx version") || line.starts_with("built with"));
    Ok(lines.collect::<Vec<_>>().join(", "))
}

pub(super) async fn measure_load(
    harness: &Harness,
    program: &Path,
    load: Load,
) -> anyhow::Result<Sample> {
    let endpoint = Endpoint::create(harness)?;
    let entry = "#EXT-X-PART:DURATION=0.2,URI=\"media.m4s\"\n";
    std::fs::write(
        harness.resolve_path("live.m3u8"),
        format!("#EXTM3U\n{}", entry.repeat(10)),
    )?;
    std::fs::write(harness.resolve_path("media.m4s"), load.generate_part())?;
    std::fs::write(
        harness.resolve_path("nginx.conf"),
        render_config(&endpoint, load),
    )?;
    let arguments = ["-e", "stderr", "-c", "nginx.conf", "-p"];
    harness.spawn_server(
        Command::new(program)
            .args(arguments)
            .arg(harness.resolve_path(".")),
    )?;
    endpoint.wait_for_listener(harness).await?;
    let origin = Instant::now();
    harness
        .measure_viewers(load, |_, progress| {
            run_viewer(endpoint.clone(), load, origin, progress)
        })
        .await
}

fn render_config(endpoint: &Endpoint, load: Load) -> String {
    let (address, connection_limit) = (endpoint.address, 2 * load.viewer_count + 64);
    let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|name| format!("{name}_temp_path {name};"))
        .concat();
    // As root, nginx looks up its default group, which may not exist.
    let user = if rustix::process::geteuid().is_root() {
        "user root;"
    } else {
        ""
    };
    format!(
        "{user} daemon off; master_process off; pid nginx.pid; error_log stderr;
         events {{ worker_connections {connection_limit}; multi_accept on; }}
         http {{
             {temporary_paths}
             access_log off; etag off; server_tokens off; sendfile on; output_buffers 1 256k;
             open_file_cache max=16; keepalive_requests 1000000;
             server {{
                 listen {address} ssl backlog=4096; root .;
                 ssl_protocols TLSv1.3; ssl_buffer_size 64k;
                 ssl_certificate {CERTIFICATE_FILE}; ssl_certificate_key {KEY_FILE};
             }}
         }}"
    )
}

async fn run_viewer(
    endpoint: Endpoint,
    load: Load,
    origin: Instant,
    progress: Arc<Progress>,
) -> anyhow::Result<()> {
    let mut stream = endpoint.connect_stream().await?;
    progress.record_join();
    let mut interval = tokio::time::interval_at(origin, load.part_interval());
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        interval.tick().await;
        fetch_file(&mut stream, "live.m3u8").await?;
        progress.record_payload(fetch_file(&mut stream, "media.m4s").await?);
    }
}

/// Requests `name`, discards the body and returns its length.
async fn fetch_file(
    stream: &mut (impl AsyncBufRead + AsyncWrite + Unpin),
    name: &str,
) -> anyhow::Result<usize> {
    stream
        .write_all(format!("GET /{name} HTTP/1.1\r\nHost: edge\r\n\r\n").as_bytes())
        .await?;
    let mut head = String::new();
    while stream.read_line(&mut head).await? > "\r\n".len() {}
    ensure!(head.starts_with("HTTP/1.1 200"), "nginx answered {head:?}");
    let length = head
        .lines()
        .find_map(|line| line.strip_prefix("Content-Length: "))
        .unwrap_or_default()
        .parse()?;
    Ok(tokio::io::copy_buf(&mut stream.take(length), &mut tokio::io::sink()).await? as usize)
}
