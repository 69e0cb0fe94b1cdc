//! Only the dashboard's own page can use it. `web/test/dashboard.test.ts` covers its buttons.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::harness::*;
use crate::video::wait_for_setting;

#[test]
fn the_dashboard_needs_its_secret_path_a_local_host_and_its_own_origin() {
    let cluster = Cluster::start(3, 3);
    let delegate = "key delegate --identity identity.key --output session.key";
    assert_success(cluster.run(&Vec::from_iter(delegate.split(' '))));
    let arguments =
        "publish --session-key session.key --rtmp 127.0.0.1:0 --stream-key secret --dashboard";
    let mut publisher = cluster.spawn_client("publisher", &Vec::from_iter(arguments.split(' ')));
    let url = wait_for_setting(&publisher, "Dashboard:");
    let (address, path) = url
        .strip_prefix("http://")
        .unwrap()
        .split_once('/')
        .unwrap();
    let send_request = |line: &str, headers: &str, action: &str| {
        let body = format!("{{\"action\":\"{action}\"}}");
        let request = format!(
            "{line} HTTP/1.0\r\n{headers}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), Vec::new());
        stream.write_all(request.as_bytes()).unwrap();
        // A refusal may leave the body unread, which resets the connection after the response.
        let _ = stream.read_to_end(&mut response);
        String::from_utf8(response).unwrap()
    };
    let (get, post) = (format!("GET /{path}state"), format!("POST /{path}action"));
    let own = format!("Host: {address}\r\nOrigin: http://{address}");
    let foreign = format!("Host: {address}\r\nOrigin: http://site.test");
    for (line, headers, status) in [
        ("GET /", &own[..], "404"),
        ("GET /state", &own, "404"),
        ("POST /action", &own, "404"),
        (&get, &foreign, "403"),
        (&post, &foreign, "403"),
        (&post, &format!("Host: {address}"), "403"),
        (&post, "Host: site.test\r\nOrigin: http://site.test", "403"),
    ] {
        let response = send_request(line, headers, "end");
        assert_eq!(&response[9..12], status, "{line} {headers}");
        assert!(!response.contains("secret"));
    }
    assert!(send_request(&post, &own, "revoke").ends_with("only the identity key can revoke"));

    let server = wait_for_setting(&publisher, "Server:");
    let whip_url = wait_for_setting(&publisher, "Server:       http://");
    let mut encoder = TcpStream::connect(whip_url.trim_end_matches("/whip")).unwrap();
    encoder.write_all(b"POST /whip HTTP/1.0\r\n\r\n").unwrap();
    wait_until("the warning and the broadcast", TIMEOUT, || {
        let state = send_request(&get, &own, "");
        ["wrong stream key", "\"phase\":\"live\"", &server]
            .iter()
            .all(|it| state.contains(it))
    });
    assert_eq!(&send_request(&post, &own, "end")[9..12], "200");
    assert_eq!(publisher.wait_for_exit(), Some(0));
}

#[test]
fn the_dashboard_revokes_after_its_program_file_was_deleted() {
    let cluster = Cluster::start(3, 3);
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = directory.path().join("gust");
    std::fs::hard_link(env!("CARGO_BIN_EXE_gust"), &program).unwrap();
    let arguments =
        "publish --identity identity.key --network network.toml --synthetic --dashboard";
    let original = create_command_in(&cluster.path(""), &Vec::from_iter(arguments.split(' ')));
    let mut command = std::process::Command::new(&program);
    command
        .args(original.get_args())
        .current_dir(cluster.path(""));
    command.envs(
        original
            .get_envs()
            .map(|(name, value)| (name, value.unwrap())),
    );
    let publisher = Process::spawn_command(command, &cluster.path(""), "publisher");
    let url = wait_for_setting(&publisher, "Dashboard:");
    std::fs::remove_file(program).unwrap();
    let (address, path) = url["http://".len()..].split_once('/').unwrap();
    let request = format!(
        "POST /{path}action HTTP/1.0\r\nHost: {address}\r\nOrigin: http://{address}\r\n\
         Content-Type: application/json\r\nContent-Length: 19\r\n\r\n{{\"action\":\"revoke\"}}"
    );
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert_eq!(&response[9..12], "200", "{response}");
}

#[test]
fn retiring_a_channel_on_a_terminal_needs_a_confirmation() {
    use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
    let cluster = Cluster::start(3, 3);
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    for (answer, exit_code, expected) in
        [("y\n", 1, "is not retired"), (" Retire\n", 0, "is retired")]
    {
        let controller = openpt(flags).unwrap();
        unlockpt(&controller).unwrap();
        let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
        rustix::io::write(&controller, answer.as_bytes()).unwrap();
        let mut command =
            create_command_in(&cluster.path(""), &[REVOKE, &["--retire-channel"]].concat());
        assert_failure(
            command.stdin(terminal).output().unwrap(),
            exit_code,
            expected,
        );
    }
}
