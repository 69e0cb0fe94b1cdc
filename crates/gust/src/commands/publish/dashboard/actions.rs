//! The dashboard's buttons. Each runs the `gust` command of its name, so that the video never waits for it.

use std::ffi::OsString;
use std::process::Stdio;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;

use super::Dashboard;

/// The options of `gust publish` that other commands need too.
pub struct CommandOptions {
    /// The network and the key.
    pub arguments: Vec<OsString>,
    pub state_directory: OsString,
    pub has_identity: bool,
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// A missing text stays as it is.
    Profile {
        name: Option<String>,
        title: Option<String>,
    },
    Raid {
        target: String,
        #[serde(default)]
        force: bool,
    },
    Revoke,
    End,
    /// The page has shown the outcome, so the process may exit.
    Acknowledge,
}

/// Answers with the command's error, if it fails.
pub async fn run_action(
    State(dashboard): State<Arc<Dashboard>>,
    Json(action): Json<Action>,
) -> Result<(), (StatusCode, String)> {
    let to_error = |message| (StatusCode::UNPROCESSABLE_ENTITY, message);
    // Neither a closed page nor the end of the show may stop a revocation halfway.
    let mut command = tokio::process::Command::new(crate::process::OWN_PROGRAM);
    let options = &dashboard.options;
    let mut profile_guard = None;
    match action {
        Action::Profile { name, title } => {
            profile_guard = Some(dashboard.profile_lock.clone().lock_owned().await);
            (command.arg("profile").args(&options.arguments))
                .args(name.map(|name| format!("--name={name}")))
                .args(title.map(|title| format!("--title={title}")))
        }
        Action::Raid { target, force } => (command.arg("raid").args(&options.arguments))
            .args(force.then_some("--force"))
            .args(["--", target.trim()]),
        Action::Revoke if !options.has_identity => {
            return Err(to_error("only the identity key can revoke".into()));
        }
        Action::Revoke => (command.args(["key", "revoke"]).args(&options.arguments))
            .args(["--state-directory".as_ref(), &*options.state_directory]),
        Action::End => {
            dashboard.end_request.notify_one();
            return Ok(());
        }
        Action::Acknowledge => {
            dashboard.acknowledgement.notify_one();
            return Ok(());
        }
    };
    let task = tokio::spawn(async move {
        let _guard = profile_guard;
        command.stdin(Stdio::null()).output().await
    });
    let output = (task.await.map_err(std::io::Error::from).flatten())
        .map_err(|error| to_error(format!("cannot run the command: {error}")))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    let error = stderr.lines().find_map(|line| line.strip_prefix("error: "));
    match output.status.success() {
        true => Ok(()),
        false => Err(to_error(error.unwrap_or(stderr.trim()).into())),
    }
}
