//! Completes the binding requests of ffmpeg 8.0, which lack the PRIORITY attribute that str0m requires.

use subtle::ConstantTimeEq;

const HEADER_SIZE: usize = 20;
const BINDING_REQUEST: [u8; 2] = [0, 1];
const MESSAGE_INTEGRITY_HEADER: [u8; 4] = [0, 8, 0, 20];
const MESSAGE_INTEGRITY_SIZE: usize = 24;
/// The whole attribute, with the priority of a peer-reflexive candidate (RFC 8445 section 5.1.2.1).
const PRIORITY_ATTRIBUTE: [u8; 8] = [0, 0x24, 0, 4, 110, 0xff, 0xff, 0xff];

/// Returns `request` with a priority, if it is a binding request that is authenticated with `password`.
pub(super) fn add_priority(request: &[u8], password: &str) -> Option<Vec<u8>> {
    let (mut offset, _) = (HEADER_SIZE, request.strip_prefix(&BINDING_REQUEST)?);
    loop {
        match *request.get(offset..)?.first_chunk()? {
            MESSAGE_INTEGRITY_HEADER => break,
            [.., high, low] => {
                offset += 4 + usize::from(u16::from_be_bytes([high, low])).next_multiple_of(4);
            }
        }
    }
    let (message, actual) = (
        &request[..offset],
        request.get(..offset + MESSAGE_INTEGRITY_SIZE)?,
    );
    bool::from(
        append_integrity(message.to_vec(), password)
            .get(offset..)?
            .ct_eq(&actual[offset..]),
    )
    .then(|| append_integrity([message, &PRIORITY_ATTRIBUTE].concat(), password))
}

/// RFC 8489 section 14.5.
fn append_integrity(mut message: Vec<u8>, password: &str) -> Vec<u8> {
    let length = (message.len() + MESSAGE_INTEGRITY_SIZE - HEADER_SIZE) as u16;
    message[2..4].copy_from_slice(&length.to_be_bytes());
    let provider = str0m::crypto::from_feature_flags().sha1_hmac_provider;
    let digest = provider.sha1_hmac(password.as_bytes(), &[&message]);
    [&message[..], &MESSAGE_INTEGRITY_HEADER, &digest].concat()
}

#[cfg(test)]
mod tests {
    use str0m::ice::StunMessage;

    use super::*;

    #[test]
    fn only_an_authentic_request_gets_a_priority() {
        let header = b"\0\x01\0\0\x21\x12\xa4\x42transaction!";
        let message = [&header[..], b"\0\x06\0\x03a:b\0", b"\0\x25\0\0"].concat();
        let request = append_integrity(message, "password");
        assert!(StunMessage::parse(&request).is_err());
        assert_eq!(add_priority(&request, "another"), None);
        assert!(
            (0..request.len()).all(|size| add_priority(&request[..size], "password").is_none())
        );
        let completed = add_priority(&request, "password").unwrap();
        let provider = str0m::crypto::from_feature_flags().sha1_hmac_provider;
        let parsed = StunMessage::parse(&completed).unwrap();
        assert!(parsed.verify(b"password", |key, parts| provider.sha1_hmac(key, parts)));
    }
}
