//! `gust key generate` and `delegate`, and bad key files and options.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Output;

use tempfile::TempDir;

use crate::harness::{assert_failure, assert_success, create_command_in};

fn run_gust(directory: &TempDir, command_line: &str) -> Output {
    let arguments: Vec<_> = command_line.split(' ').collect();
    create_command_in(directory.path(), &arguments)
        .output()
        .unwrap()
}

fn create_keys() -> TempDir {
    let directory = TempDir::new().unwrap();
    let channel = assert_success(run_gust(&directory, "key generate --output identity.key"));
    channel.parse::<gust_log::ChannelId>().unwrap();
    assert_success(run_gust(
        &directory,
        "key delegate --identity identity.key --valid-for 24h --output session.key",
    ));
    directory
}

#[test]
fn key_files_are_private_and_an_identity_is_never_overwritten() {
    let directory = create_keys();
    for name in ["identity.key", "session.key"] {
        assert_eq!(
            fs::metadata(directory.path().join(name))
                .unwrap()
                .permissions()
                .mode()
                & 0o777,
            0o600
        );
    }
    let read_identity = || fs::read(directory.path().join("identity.key")).unwrap();
    let expected = read_identity();
    assert_failure(
        run_gust(&directory, "key generate --output identity.key"),
        1,
        "exists",
    );
    assert_failure(
        run_gust(
            &directory,
            "key delegate --identity identity.key --output identity.key",
        ),
        1,
        "exists",
    );
    assert_eq!(read_identity(), expected);
    assert_success(run_gust(
        &directory,
        "key delegate --identity identity.key --output session.key",
    ));
}

#[test]
fn no_output_option_overwrites_a_key() {
    let directory = TempDir::new().unwrap();
    let channel = assert_success(run_gust(&directory, "key generate --output identity.key"));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    assert_success(run_gust(
        &directory,
        &format!("network init --bootstrap {address}"),
    ));
    let read_identity = || fs::read(directory.path().join("identity.key")).unwrap();
    let expected = read_identity();
    for prefix in [
        format!("status {channel} --proof-output"),
        format!("watch {channel} --output"),
        format!("watch {channel} --events"),
        format!("fetch {channel} --from 1 --to 2 --output"),
        "publish --identity identity.key --synthetic --events".into(),
    ] {
        let output = run_gust(
            &directory,
            &format!("{prefix} identity.key --network network.toml"),
        );
        assert_failure(output, 1, "holds a private key");
        assert_eq!(read_identity(), expected);
    }
}

#[test]
fn a_key_file_saved_on_windows_is_read() {
    let directory = create_keys();
    let path = directory.path().join("identity.key");
    fs::write(
        &path,
        format!(
            "\u{feff}{}",
            fs::read_to_string(&path).unwrap().replace('\n', "  \r\n")
        ),
    )
    .unwrap();
    // Only a key of the same channel may replace the session key file.
    assert_success(run_gust(
        &directory,
        "key delegate --identity identity.key --output session.key",
    ));
}

#[test]
fn a_damaged_key_file_is_named_and_its_secret_is_not_printed() {
    let directory = create_keys();
    for (name, option) in [
        ("identity.key", "--identity"),
        ("session.key", "--session-key"),
    ] {
        let text = fs::read_to_string(directory.path().join(name)).unwrap();
        let secret = &text.split_once("secret_key = \"").unwrap().1[..64];
        let cases = [
            (text.replace(secret, &"7".repeat(64)), "does not match"),
            (text.replace(secret, &secret[..63]), "64 hexadecimal digits"),
            (text[..text.find(secret).unwrap() + 40].to_owned(), "line"),
            (
                text.replacen("version = 1", "version = 2", 1),
                "version is 2",
            ),
            (format!("comment = 1\n{text}"), "comment"),
            (String::new(), "missing field"),
        ];
        for (content, expected) in cases {
            fs::write(directory.path().join("damaged.key"), content).unwrap();
            let output = run_gust(
                &directory,
                &format!("publish --synthetic {option} damaged.key"),
            );
            let stderr = String::from_utf8_lossy(&output.stderr);
            assert!(
                stderr.contains("damaged.key")
                    && stderr.lines().count() == 1
                    && !stderr.contains(&secret[..16]),
                "{stderr}"
            );
            assert_failure(output, 1, expected);
        }
    }
}

#[test]
fn a_wrong_file_or_option_gets_its_own_message() {
    let directory = create_keys();
    let text = fs::read_to_string(directory.path().join("session.key")).unwrap();
    fs::write(
        directory.path().join("edited.key"),
        text.replace("serial = ", "serial = 9"),
    )
    .unwrap();
    let cases = [
        (
            "publish --synthetic --identity session.key",
            1,
            "it is a \"gust-session-key\" file",
        ),
        (
            "publish --synthetic --session-key identity.key",
            1,
            "it is a \"gust-identity-key\" file",
        ),
        (
            "publish --synthetic --session-key edited.key",
            1,
            "the signature does not verify",
        ),
        (
            "publish --synthetic --identity absent.key",
            1,
            "absent.key: No such file",
        ),
        (
            "publish --synthetic --identity identity.key --session-key session.key",
            2,
            "not both",
        ),
        ("publish --synthetic", 2, "--network FILE"),
        ("key delegate --output other.key", 2, "--identity FILE"),
        ("publish --identity identity.key", 2, "--synthetic"),
        ("publish --synthetic --bitrate 2MB", 2, "bits per second"),
        (
            "publish --synthetic --bitrate 100M",
            2,
            "between 1k and 48M",
        ),
        (
            "publish --synthetic --part-duration 2s",
            2,
            "between 10ms and 1s",
        ),
        (
            "key delegate --identity identity.key --valid-for 25h --output long.key",
            2,
            "between 1s and 24h",
        ),
    ];
    for (command_line, exit_code, expected) in cases {
        assert_failure(run_gust(&directory, command_line), exit_code, expected);
    }
}
