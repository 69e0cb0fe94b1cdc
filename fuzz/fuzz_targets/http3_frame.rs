//! The HTTP/3 frames, QPACK headers, capsules and datagrams of a WebTransport client. `wtransport` parses them, for
//! anyone who reaches a relay's UDP port.
#![no_main]

use std::borrow::Cow;

use wtransport_proto::capsule::Capsule;
use wtransport_proto::capsule::capsules::CloseWebTransportSession;
use wtransport_proto::datagram::Datagram;
use wtransport_proto::frame::{Frame, FrameKind};
use wtransport_proto::headers::Headers;
use wtransport_proto::session::SessionRequest;
use wtransport_proto::settings::Settings;
use wtransport_proto::stream_header::StreamHeader;

gust_fuzz::define_target!(create_seeds(), check_input);

fn check_input(mut input: &[u8]) -> bool {
    let _ = Datagram::read(input);
    let _ = StreamHeader::read(&mut { input });
    let Ok(Some(frame)) = Frame::read(&mut input) else {
        return false;
    };
    match frame.kind() {
        FrameKind::Settings => Settings::with_frame(&frame).is_ok(),
        FrameKind::Headers => Headers::with_frame(&frame).is_ok_and(|headers| {
            SessionRequest::try_from(headers).is_ok_and(|request| !request.path().is_empty())
        }),
        FrameKind::Data => Capsule::with_frame(&frame)
            .is_some_and(|capsule| CloseWebTransportSession::with_capsule(&capsule).is_ok()),
        _ => false,
    }
}

fn create_seeds() -> [Vec<u8>; 3] {
    let settings = Settings::builder().enable_webtransport().build();
    let request = SessionRequest::new("https://relay.example/gust.4").unwrap();
    [
        settings.generate_frame(),
        request.headers().generate_frame(),
        Frame::new_data(Cow::Borrowed(b"\x68\x43\x06\0\0\0\0ok")),
    ]
    .map(|frame| {
        let mut bytes = Vec::new();
        frame.write(&mut bytes).unwrap();
        bytes
    })
}
