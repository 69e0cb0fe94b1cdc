//! The head of an HTTP request to a WHIP endpoint, a zero byte, and its body.
#![no_main]

use gust_fuzz::ingest::run_server;
use gust_ingest::Listener;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};

gust_fuzz::define_target!([create_seed()], check_input);

fn check_input(input: &[u8]) -> bool {
    let mut fields = input.splitn(2, |&byte| byte == 0);
    let [head, body] = [(); 2].map(|()| fields.next().unwrap_or_default());
    let request = [
        head,
        format!("Content-Length: {}\r\n\r\n", body.len()).as_bytes(),
        body,
    ]
    .concat();
    let bind = async || {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (
            Listener::Whip(listener, UdpSocket::bind("127.0.0.1:0").await.unwrap()),
            address,
        )
    };
    let (is_created, _) = run_server(bind, async |address| {
        let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
        // A reset leaves no port in TIME_WAIT.
        socket.set_zero_linger().unwrap();
        let _ = socket.write_all(&request).await;
        let _ = tokio::time::timeout(
            std::time::Duration::from_millis(200),
            socket.read_exact(&mut response),
        )
        .await;
        &response == b"HTTP/1.1 201"
    });
    is_created
}

fn create_seed() -> String {
    let transport = format!(
        "c=IN IP4 0.0.0.0\na=ice-ufrag:user\na=ice-pwd:0123456789012345678901\na=fingerprint:sha-256 {}\n\
         a=setup:actpass\na=sendonly\na=rtcp-mux\n",
        ["AB"; 32].join(":")
    );
    format!(
        "POST /whip HTTP/1.1\nHost: [::1]:80\nAuthorization: Bearer key\nContent-Type: application/sdp\n\0\
         v=0\no=- 1 2 IN IP4 127.0.0.1\ns=-\nt=0 0\na=group:BUNDLE 0 1\n\
         m=audio 9 UDP/TLS/RTP/SAVPF 111\n{transport}a=mid:0\na=rtpmap:111 opus/48000/2\na=ssrc:1 cname:a\n\
         m=video 9 UDP/TLS/RTP/SAVPF 106 107\n{transport}a=mid:1\na=rtpmap:106 H264/90000\na=rtcp-fb:106 nack pli\n\
         a=fmtp:106 packetization-mode=1;profile-level-id=42e01f\na=rtpmap:107 rtx/90000\na=fmtp:107 apt=106\n\
         a=ssrc-group:FID 2 3\na=ssrc:2 cname:a\na=ssrc:3 cname:a\n"
    )
    .replace('\n', "\r\n")
}
