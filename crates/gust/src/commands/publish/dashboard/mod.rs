//! `gust publish --dashboard`: a local page that shows the state of the show, and controls it.

mod actions;
pub mod warnings;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST, ORIGIN, REFERRER_POLICY,
};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::{map_request, map_response};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::{Instant, timeout_at};

pub use self::actions::CommandOptions;
use super::listeners::EncoderSettings;
use crate::commands::watch::web::ASSETS;
use crate::listener::{bind_listener, spawn_router};

macro_rules! embed_file {
    ($name:literal) => {
        include_bytes!(concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/", $name))
    };
}

const PAGE_ASSETS: [(&str, &str, &[u8]); 3] = [
    ("", "text/html", embed_file!("dashboard/dashboard.html")),
    (
        "dashboard.css",
        "text/css",
        embed_file!("dashboard/dashboard.css"),
    ),
    (
        "dashboard.js",
        "text/javascript",
        embed_file!("generated/dashboard.js"),
    ),
];

/// A page that has not polled for this long is closed, so the exit does not wait for it.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// What the publishing loop shares with the page's server.
pub struct Dashboard {
    encoders: Vec<EncoderSettings>,
    options: CommandOptions,
    status: watch::Sender<Value>,
    end_request: Notify,
    /// Orders changes of the profile, since each reads its predecessor.
    profile_lock: Arc<Mutex<()>>,
    polled_at: watch::Sender<Option<Instant>>,
    outcome: OnceLock<Value>,
    acknowledgement: Notify,
}

impl Dashboard {
    /// Serves the page on `address` until the process exits, and prints its URL.
    pub async fn spawn(
        address: &str,
        encoders: Vec<EncoderSettings>,
        options: CommandOptions,
    ) -> anyhow::Result<Arc<Self>> {
        let dashboard = Arc::new(Self {
            encoders,
            options,
            status: watch::Sender::new(Value::Null),
            end_request: Notify::new(),
            profile_lock: Arc::default(),
            polled_at: watch::Sender::new(None),
            outcome: OnceLock::new(),
            acknowledgement: Notify::new(),
        });
        // Other users of this machine, and any web page, can scan its ports.
        let secret_path = format!("/{:016x}{:016x}/", getrandom::u64()?, getrandom::u64()?);
        let mut router = Router::new()
            .route(&format!("{secret_path}state"), get(get_state))
            .route(&format!("{secret_path}action"), post(actions::run_action));
        for (name, content_type, content) in ASSETS.into_iter().chain(PAGE_ASSETS) {
            let response = ([(CONTENT_TYPE, content_type)], content);
            router = router.route(&format!("{secret_path}{name}"), get(response));
        }
        let router = (router.with_state(dashboard.clone()))
            .layer(map_request(require_same_origin))
            .layer(map_request(gust_relay::require_local_host))
            .layer(map_response(add_headers));
        let url = spawn_router(bind_listener("--dashboard", address).await?, router)?;
        eprintln!("Dashboard: {url}{secret_path}\n  Whoever has this address controls the show.");
        Ok(dashboard)
    }

    pub fn set_status(&self, status: Value) {
        self.status.send_replace(status);
    }

    /// Returns once the page has asked to end the show. Cancel-safe.
    pub async fn wait_for_end_request(&self) {
        self.end_request.notified().await
    }

    /// Reports the `result` with which the process will exit, and waits until an open page has shown it.
    pub async fn report_outcome(&self, result: &anyhow::Result<()>, unsaved_segment_count: usize) {
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        let outcome = json!({"error": error, "unsaved_segment_count": unsaved_segment_count});
        self.outcome.get_or_init(|| outcome);
        let polled_at = *self.polled_at.borrow();
        if let Some(instant) = polled_at {
            let _ = timeout_at(instant + PAGE_TIMEOUT, self.acknowledgement.notified()).await;
        }
    }
}

async fn get_state(State(dashboard): State<Arc<Dashboard>>) -> Json<Value> {
    dashboard.polled_at.send_replace(Some(Instant::now()));
    Json(json!({
        "status": *dashboard.status.borrow(),
        "outcome": dashboard.outcome.get(),
        "encoders": dashboard.encoders,
        "can_revoke": dashboard.options.has_identity,
        "warnings": warnings::list_warnings(),
    }))
}

/// A browser names the origin of every POST, and of every script's request to another origin.
async fn require_same_origin(request: Request) -> Result<Request, (StatusCode, &'static str)> {
    let headers = request.headers();
    let is_allowed = match headers.get(ORIGIN).map(HeaderValue::as_bytes) {
        None => request.method() == Method::GET,
        Some(origin) => (headers.get(HOST))
            .is_some_and(|host| origin.strip_prefix(b"http://") == Some(host.as_bytes())),
    };
    let message = "the Origin header must be the dashboard's own";
    is_allowed
        .then_some(request)
        .ok_or((StatusCode::FORBIDDEN, message))
}

/// No other origin may learn the secret path, or frame the buttons.
async fn add_headers(mut response: Response) -> Response {
    for (name, value) in [
        (CACHE_CONTROL, "no-store"),
        (REFERRER_POLICY, "same-origin"),
        (CONTENT_SECURITY_POLICY, "frame-ancestors 'none'"),
    ] {
        (response.headers_mut()).insert(name, HeaderValue::from_static(value));
    }
    response
}
