//! The path and query of a request to the API of a directory without channels. No request is a server error.
#![no_main]
#![allow(dead_code, reason = "the target uses part of each included module")]

#[path = "../../crates/gust/src/commands/directory/api.rs"]
mod api;
#[path = "../../crates/gust/src/commands/directory/index.rs"]
mod index;
#[path = "../../crates/gust/src/commands/directory/site.rs"]
mod site;
#[path = "../../crates/gust/src/commands/directory/thumbnails.rs"]
mod thumbnails;

/// Replaces the one function of the command line that `site` calls.
mod commands {
    pub mod list {
        pub fn describe_channel(_: &gust_net::client::LiveChannel) -> serde_json::Value {
            unreachable!("the index is empty")
        }
    }
}

use std::sync::{Arc, LazyLock};

use axum::Router;
use axum::body::Body;
use axum::http::Request;
use gust_fuzz::FIXTURE;
use tokio::runtime::{Builder, Runtime};
use tower_service::Service;

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static ROUTER: LazyLock<Router> = LazyLock::new(|| {
    api::create_router().with_state(Arc::new(site::Site::new(FIXTURE.network.clone(), None)))
});

gust_fuzz::define_target!(create_seeds(), check_input);

fn check_input(input: &[u8]) -> bool {
    let Ok(request) = Request::get(input).body(Body::empty()) else {
        return false;
    };
    let Ok(response) = RUNTIME.block_on(ROUTER.clone().call(request));
    assert!(!response.status().is_server_error());
    response.status().is_success()
}

fn create_seeds() -> [String; 4] {
    let channel = FIXTURE.channel;
    [
        format!("/api/channels?search=a+%C3%A9&category=b&language=en&limit=9&after=7.{channel}"),
        format!("/api/channels/{channel}"),
        format!("/api/channels/{channel}/thumbnail"),
        "/api/events".into(),
    ]
}
