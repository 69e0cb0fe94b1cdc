//! Answers an SDP offer. Gust decodes nothing, so it accepts more than str0m would negotiate.

use std::iter::Skip;
use std::net::IpAddr;
use std::str::Split;

use str0m::Rtc;
use str0m::change::SdpOffer;

/// An offer has one section for audio and one for video (RFC 9725 section 4.4.2).
const MAX_SECTION_COUNT: usize = 8;
const PROFILE_PARAMETER: &str = "profile-level-id=";
/// Constrained Baseline, which str0m knows in both packetization modes.
const KNOWN_PROFILE: &str = "42e01f";

/// Why an offer cannot be answered.
#[derive(Debug, thiserror::Error)]
pub(super) enum OfferError {
    #[error("the WHIP request is not a valid SDP offer: {}", .0.escape_debug())]
    Invalid(String),
    #[error("the WHIP offer has no {0}; set the encoder to H.264 and Opus")]
    Unsupported(&'static str),
    #[error(
        "Firefox sends nothing to a loopback address; restart gust publish with --whip 0.0.0.0:{0}"
    )]
    LoopbackAddress(u16),
}

/// Returns whether `offer` is from a Firefox that would send nothing to a loopback address. Its setting
/// `media.peerconnection.ice.loopback` changes that, and adds a candidate.
pub(super) fn ignores_loopback(offer: &str) -> bool {
    let is_loopback_candidate = |line: &str| {
        let address = line
            .strip_prefix("a=candidate:")
            .and_then(|fields| fields.split(' ').nth(4));
        address.is_some_and(|address| address.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()))
    };
    offer.lines().any(|line| line.starts_with("o=mozilla"))
        && !offer.lines().any(is_loopback_candidate)
}

/// Returns a session from `create_session` that has accepted every track of `offer`, and its answer.
pub(super) fn negotiate_session(
    offer: &str,
    create_session: impl Fn() -> Rtc,
) -> Result<(Rtc, String), OfferError> {
    let offer = join_lines(offer.lines().filter_map(normalize_line));
    if list_sections(&offer).count() > MAX_SECTION_COUNT {
        return Err(OfferError::Invalid(format!(
            "over {MAX_SECTION_COUNT} media sections"
        )));
    }
    accept_offer(&offer, create_session()).or_else(|_| {
        // str0m knows only some profiles and levels of H.264. The answer repeats those of the offer.
        let known = offer.lines().map(|line| set_profile(line, KNOWN_PROFILE));
        let (rtc, answer) = accept_offer(&join_lines(known), create_session())?;
        let restore_profile = |line: &str| {
            let (attribute, _) = line.split_once(' ')?;
            let mut offered = (offer.lines()).filter_map(|line| line.split_once(' '));
            let profile =
                offered.find_map(|(name, value)| find_profile(value).filter(|_| name == attribute));
            Some(set_profile(line, profile?))
        };
        let lines = (answer.lines()).map(|line| restore_profile(line).unwrap_or(line.into()));
        Ok((rtc, join_lines(lines)))
    })
}

fn accept_offer(offer: &str, mut rtc: Rtc) -> Result<(Rtc, String), OfferError> {
    let describe_error = |error: &dyn std::error::Error| {
        OfferError::Invalid(error.to_string().chars().take(200).collect())
    };
    let parsed_offer = SdpOffer::from_sdp_string(offer).map_err(|error| describe_error(&error))?;
    let answer = (rtc.sdp_api().accept_offer(parsed_offer))
        .map_err(|error| describe_error(&error))?
        .to_sdp_string();
    // Half of a stream would be no answer to the streamer's intent.
    let (mut answered_sections, mut track_count) = (list_sections(&answer), 0);
    for section in list_sections(offer) {
        let is_accepted = answered_sections
            .next()
            .is_some_and(|answered| !has_port_zero(answered) && has_line(answered, "a=recvonly"));
        let name = match section.split(' ').next() {
            Some("video") => "H.264 video",
            Some("audio") => "Opus audio",
            _ => continue,
        };
        if !is_accepted && is_sending(section) {
            return Err(OfferError::Unsupported(name));
        }
        track_count += usize::from(is_accepted);
    }
    match track_count {
        0 => Err(OfferError::Unsupported("track to send")),
        _ => Ok((rtc, answer)),
    }
}

/// Returns `line` as str0m must get it, or `None` if Gust does not use it.
fn normalize_line(line: &str) -> Option<String> {
    let line = line.trim_end();
    Some(match line.split_once('=')? {
        // str0m takes no title or key, and only one bandwidth.
        ("b" | "i" | "k", _) => return None,
        ("s", "") => "s=-".into(),
        // The answer mirrors the offer's direction, and must be `recvonly` (RFC 9725 section 4.2).
        ("a", "sendrecv") => "a=sendonly".into(),
        ("a", value) if value.to_ascii_lowercase().ends_with(" opus/48000") => format!("{line}/2"),
        _ => line.into(),
    })
}

fn join_lines(lines: impl Iterator<Item = String>) -> String {
    lines.map(|line| line + "\r\n").collect()
}

/// Yields the media sections of `sdp`, each from its media type on.
fn list_sections(sdp: &str) -> Skip<Split<'_, &str>> {
    sdp.split("\nm=").skip(1)
}

fn has_line(section: &str, expected: &str) -> bool {
    section.lines().any(|line| line.trim_end() == expected)
}

fn has_port_zero(section: &str) -> bool {
    section.split(' ').nth(1) == Some("0")
}

/// Port 0 disables an offered section, unless it is `bundle-only` (RFC 9143 section 6).
fn is_sending(section: &str) -> bool {
    (!has_port_zero(section) || has_line(section, "a=bundle-only"))
        && !has_line(section, "a=recvonly")
        && !has_line(section, "a=inactive")
}

fn find_profile(parameters: &str) -> Option<&str> {
    let (_, rest) = parameters.split_once(PROFILE_PARAMETER)?;
    rest.split(';').next()
}

fn set_profile(line: &str, profile: &str) -> String {
    match find_profile(line) {
        Some(old) => line.replacen(
            &format!("{PROFILE_PARAMETER}{old}"),
            &format!("{PROFILE_PARAMETER}{profile}"),
            1,
        ),
        None => line.into(),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::super::session::{Session, create_config};
    use super::*;

    const OPUS: &str = "UDP/TLS/RTP/SAVPF 109\na=rtpmap:109 opus/48000/2";
    const H264: &str = "UDP/TLS/RTP/SAVPF 96\na=rtpmap:96 H264/90000";

    fn answer_sections(sections: [&str; 2]) -> Result<String, String> {
        let mut offer =
            "v=0\no=- 1 2 IN IP4 127.0.0.1\ns=-\nt=0 0\na=group:BUNDLE 0 1\n".to_owned();
        for (index, section) in sections.iter().enumerate() {
            offer += &format!(
                "m={section}\na=ice-ufrag:abcdefgh\na=ice-pwd:{}\na=fingerprint:sha-256 {}\n\
                 a=setup:actpass\na=mid:{index}\na=sendonly\na=rtcp-mux\n",
                "p".repeat(32),
                ["AB"; 32].join(":")
            );
        }
        negotiate_session(&offer, || create_config().build(Instant::now()))
            .map(|(_, answer)| answer)
            .map_err(|error| error.to_string())
    }

    #[test]
    fn firefox_is_refused_only_if_it_cannot_reach_any_address() {
        let is_refused = |origin: &str, candidate_ip: &str, local_ip: &str| {
            let offer = format!(
                "v=0\r\no={origin} 1 0 IN IP4 0.0.0.0\r\na=candidate:0 1 UDP 1 {candidate_ip} 5000 typ host\r\n"
            );
            let address = (local_ip.parse::<IpAddr>().unwrap(), 8889).into();
            let result = Session::accept_offer(&offer, address, &[address], Default::default());
            matches!(result, Err(OfferError::LoopbackAddress(8889)))
        };
        let firefox = "mozilla...THIS_IS_SDPARTA-99.0";
        assert!(is_refused(firefox, "192.0.2.2", "127.0.0.1"));
        assert!(!is_refused(firefox, "127.0.0.1", "127.0.0.1"));
        assert!(!is_refused(firefox, "192.0.2.2", "192.0.2.1"));
        assert!(!is_refused("-", "192.0.2.2", "127.0.0.1"));
    }

    #[test]
    fn a_bundle_only_section_is_carried_or_refused() {
        let (audio, video) = (format!("audio 9 {OPUS}"), format!("video 9 {H264}"));
        let answer = answer_sections([&audio, &format!("video 0 {H264}\na=bundle-only")]);
        assert_eq!(answer.unwrap().matches("a=recvonly").count(), 2);
        let vp8 = "video 0 UDP/TLS/RTP/SAVPF 120\na=bundle-only\na=rtpmap:120 VP8/90000";
        let pcm = "audio 0 UDP/TLS/RTP/SAVPF 0\na=bundle-only\na=rtpmap:0 PCMU/8000";
        for (first, second, expected) in [(&audio, vp8, "no H.264"), (&video, pcm, "no Opus")] {
            let message = answer_sections([first, second]).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn every_profile_and_level_is_accepted_and_repeated() {
        let audio = "audio 9 UDP/TLS/RTP/SAVPF 97\nb=AS:64\nb=TIAS:64000\na=rtpmap:97 OPUS/48000";
        for profile in ["640c1f", "6e001f", "7a001f", "f4001f", "64003c", "24200d"] {
            let parameter = format!("profile-level-id={profile}");
            let video = format!("video 9 {H264}\na=fmtp:96 {parameter};packetization-mode=1");
            let answer = answer_sections([audio, &video]).unwrap();
            assert!(answer.contains(&parameter), "{answer}");
        }
    }
}
