//! The demo's channels, and their publisher processes.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, ensure};
use gust_log::ChannelId;
use tokio::process::{Child, Command};

use super::video::TestPicture;
use crate::process::create_child_command;

/// What a channel shows.
pub struct Program {
    name: &'static str,
    title: &'static str,
    category: &'static str,
    /// An ffmpeg source.
    pub picture: &'static str,
}

/// The demo's viewer watches this one.
pub const MAIN_PROGRAM: Program = Program {
    name: "Test card",
    title: "720p with a beep each second",
    category: "Test patterns",
    picture: "testsrc2=s=1280x720:r=30",
};

/// They fill the front page, and are cheap to encode.
pub const OTHER_PROGRAMS: [Program; 3] = [
    Program {
        name: "Mandelbrot",
        title: "Zooming into the seahorse valley",
        category: "Mathematics",
        picture: "mandelbrot=s=480x270:r=15:maxiter=200:end_pts=900,trim=end_frame=300,loop=-1:300",
    },
    Program {
        name: "Game of Life",
        title: "A random soup settles down",
        category: "Mathematics",
        picture: "life=s=96x54:r=15:ratio=0.3:mold=12:life_color=#4ade9b:death_color=#1d4f6e:mold_color=#0a1a2a,\
            scale=480:270:flags=neighbor",
    },
    Program {
        name: "Colour bars",
        title: "SMPTE bars for calibrating a screen",
        category: "Test patterns",
        picture: "smptehdbars=s=480x270:r=15",
    },
];

/// A `gust publish` process, which is killed on drop.
pub struct DemoChannel {
    pub id: ChannelId,
    pub publisher: Child,
    log_path: PathBuf,
}

impl DemoChannel {
    /// Publishes `program` with a new identity in `directory`. Without `picture` it streams synthetic bytes.
    pub async fn spawn(
        directory: &Path,
        program: &Program,
        picture: Option<&TestPicture>,
    ) -> anyhow::Result<Self> {
        let identity = format!("{}.key", program.name);
        let mut command = create_gust_command(directory)?;
        let output = (command
            .args(["key", "generate", "--output", &identity])
            .output())
        .await?;
        ensure!(
            output.status.success(),
            "cannot generate a key: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        let mut command = create_gust_command(directory)?;
        command
            .args([
                "publish",
                "--network",
                "network.toml",
                "--identity",
                &identity,
            ])
            .args(["--state-directory", "state", "--listed", "--language", "en"])
            .args(["--name", program.name, "--title", program.title])
            .args(["--category", program.category]);
        match picture {
            Some(picture) => picture.configure_publisher(&mut command)?,
            None => drop(command.arg("--synthetic")),
        }
        let log_path = directory.join(format!("{}.log", program.name));
        command.stdout(Stdio::null());
        command.stderr(std::fs::File::create(&log_path)?);
        Ok(Self {
            id: String::from_utf8(output.stdout)?.parse()?,
            publisher: command.spawn().context("cannot start the publisher")?,
            log_path,
        })
    }

    pub fn read_log(&self) -> std::io::Result<String> {
        Ok(std::fs::read_to_string(&self.log_path)?.trim().into())
    }
}

fn create_gust_command(directory: &Path) -> anyhow::Result<Command> {
    let mut command = create_child_command(std::env::current_exe()?);
    // The user's GUST_* defaults must not apply to the demo's network and keys. Thumbnails need ffmpeg.
    command.current_dir(directory).env_clear();
    command.envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    Ok(command)
}
