//! A share link reads the same however it was pasted.

use gust_log::fixtures::derive_key;
use gust_wire::*;

fn create_link() -> ShareLink {
    let bootstrap = ["relay.example:4100", "wss://relay.example/a?b=c%20d&e"];
    ShareLink {
        channel: derive_key("identity", 0).public_key().into(),
        network: Network {
            authorities: [derive_key("authority", 0).public_key()].into(),
            bootstrap: bootstrap.map(|text| text.parse().unwrap()).into(),
            ..Network::default()
        },
    }
}

fn encode_text(text: &str) -> String {
    form_urlencoded::byte_serialize(text.as_bytes()).collect()
}

#[test]
fn quoted_encoded_and_player_links_equal_the_plain_one() {
    let mut link = create_link();
    let plain = link.to_string();
    assert_eq!(link.to_player_url(), None);
    link.network.player = Some(
        " https://example.org/play/# "
            .to_owned()
            .try_into()
            .unwrap(),
    );
    let url = link.to_player_url().unwrap();
    assert_eq!(url, format!("https://example.org/play/#{plain}"));
    let forms = [
        url.clone(),
        encode_text(&url),
        encode_text(&plain),
        format!(
            "HTTP://127.0.0.1:8080/?only-relay=x#{}",
            encode_text(&plain)
        ),
        plain.replace('&', "&amp;"),
    ];
    for form in forms.iter().chain([&plain]) {
        for (open, close) in [
            ("", ""),
            ("\"", "\"\r\n"),
            (" '", "' "),
            ("<", ">"),
            ("“", "”"),
        ] {
            let text = format!("{open}{form}{close}");
            assert_eq!(text.parse(), Ok(create_link()), "{text}");
        }
    }
}

#[test]
fn a_player_url_without_its_link_names_the_cause() {
    for text in ["https://example.org/play/", "https://example.org/#gust:"] {
        assert_eq!(text.parse::<ShareLink>(), Err(LinkError::MissingFragment));
    }
}

#[test]
fn relay_address_needs_a_host_and_a_port_that_can_be_dialled() {
    for (address, is_valid) in [
        ("Relay-1.example.org.:4100", true),
        ("192.0.2.1:4100", true),
        ("[2001:db8::10]:4100", true),
        ("2001:db8::10", false),
        ("2001:db8::10:4100", false),
        ("[2001:db8::10]", false),
        ("[relay.example.org]:4100", false),
        ("relay.example.org:0", false),
        ("relay.example.org/:4100", false),
        (":4100", false),
    ] {
        let result = address.parse::<gust_wire::Contact>();
        assert_eq!(result.is_ok(), is_valid, "{address}");
    }
}
