//! Rejects the handshakes that ask for a mode which `srt-protocol` cannot parse, or would ignore.

/// The packet header, and the fields of a handshake before its extensions.
const HANDSHAKE_SIZE: usize = 64;
/// The indexes of 32-bit words.
const DESTINATION_INDEX: usize = 3;
const FLAGS_INDEX: usize = 5;
const TYPE_INDEX: usize = 9;
const SOCKET_ID_INDEX: usize = 10;
/// A rejection has this type plus its reason.
const REJECTION_BASE: u32 = 1000;
/// The type of each such extension, libsrt's `SRT_REJECT_REASON` for it, and the cause for the streamer.
const UNSUPPORTED_EXTENSIONS: [(u16, u32, &str); 3] = [
    (
        6,
        13,
        "SRT's file mode is not supported; remove transtype=file",
    ),
    (
        7,
        14,
        "SRT's forward error correction (FEC) is not supported; remove packetfilter, since lost packets are sent again",
    ),
    (
        8,
        15,
        "SRT's connection bonding is not supported; use one connection",
    ),
];

pub(super) struct Rejection {
    pub socket_id: u32,
    pub reply: Vec<u8>,
    pub cause: &'static str,
}

/// Returns the rejection of `datagram`, if it is such a handshake.
pub(super) fn check_extensions(datagram: &[u8]) -> Option<Rejection> {
    let (handshake, mut extensions) = datagram.split_at_checked(HANDSHAKE_SIZE)?;
    handshake.strip_prefix(&[0x80, 0])?;
    let &(_, reason, cause) = loop {
        let &[type_high, type_low, high, low] = extensions.first_chunk()?;
        let extension_type = u16::from_be_bytes([type_high, type_low]);
        if let Some(entry) = (UNSUPPORTED_EXTENSIONS.iter()).find(|it| it.0 == extension_type) {
            break entry;
        }
        extensions = extensions.get(4 + 4 * usize::from(u16::from_be_bytes([high, low]))..)?;
    };
    let mut words = handshake.as_chunks::<4>().0.to_vec();
    words[DESTINATION_INDEX] = words[SOCKET_ID_INDEX];
    words[FLAGS_INDEX] = [0; 4];
    words[TYPE_INDEX] = (REJECTION_BASE + reason).to_be_bytes();
    Some(Rejection {
        socket_id: u32::from_be_bytes(words[SOCKET_ID_INDEX]),
        reply: words.concat(),
        cause,
    })
}
