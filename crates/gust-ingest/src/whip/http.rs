//! The HTTP side of WHIP (RFC 9725 section 4).

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;

use super::offer::OfferError;
use super::session::Session;
use super::sessions::Sessions;
use crate::accept::accept_connections;
use crate::datagram::lock_server;
use crate::event::ConnectionError;
use crate::source::{Admission, is_stream_key};

/// The path of the endpoint. That of a session adds a slash and its ID.
pub const WHIP_PATH: &str = "/whip";
const SDP_MEDIA_TYPE: &str = "application/sdp";
/// Of the headers, and of the body. A browser's offer has about 7 kB.
const MAX_REQUEST_SIZE: usize = 64 << 10;
/// Any page may call the endpoint: it needs the bearer token, which a browser never adds by itself.
const COMMON_HEADERS: [(&str, &str); 6] = [
    ("access-control-allow-origin", "*"),
    ("access-control-allow-methods", "POST, DELETE, PATCH"),
    (
        "access-control-allow-headers",
        "authorization, content-type, if-match",
    ),
    ("access-control-allow-private-network", "true"),
    ("access-control-expose-headers", "location"),
    ("accept-post", SDP_MEDIA_TYPE),
];

type Response = hyper::Response<Full<Bytes>>;

/// Serves one request on each connection, until the server stops.
pub(super) async fn serve_http(
    listener: TcpListener,
    bound_address: SocketAddr,
    sessions: Arc<Mutex<Sessions>>,
    admission: Admission,
) {
    accept_connections(listener, &admission, |socket, client_address| {
        let (sessions, admission) = (sessions.clone(), admission.clone());
        async move {
            let Ok(local_address) = socket.local_addr() else {
                return;
            };
            let media_address =
                SocketAddr::new(local_address.ip().to_canonical(), bound_address.port());
            let endpoint = Endpoint {
                sessions,
                admission,
                client_address,
                media_address,
                bound_address,
            };
            let service = service_fn(|request| endpoint.handle_request(request));
            let mut builder = http1::Builder::new();
            builder.keep_alive(false).max_buf_size(MAX_REQUEST_SIZE);
            // hyper has answered a malformed request.
            let _ = builder
                .serve_connection(TokioIo::new(socket), service)
                .await;
        }
    })
    .await;
}

/// The endpoint as one connection sees it.
struct Endpoint {
    sessions: Arc<Mutex<Sessions>>,
    admission: Admission,
    client_address: SocketAddr,
    /// The UDP port at the address that this client has reached, also if the listener is bound to a wildcard.
    media_address: SocketAddr,
    /// That of the UDP socket.
    bound_address: SocketAddr,
}

impl Endpoint {
    async fn handle_request(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        let (head, body) = request.into_parts();
        // Closing with an unread body would reset the connection before a refusal is read.
        let mut response = match Limited::new(body, MAX_REQUEST_SIZE).collect().await {
            Ok(body) => self.route_request(&head, &body.to_bytes()),
            Err(_) => self.refuse_request(
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("the WHIP request is incomplete, or exceeds {MAX_REQUEST_SIZE} bytes"),
            ),
        };
        for (name, value) in COMMON_HEADERS {
            add_header(&mut response, HeaderName::from_static(name), value);
        }
        Ok(response)
    }

    fn route_request(&self, head: &Parts, body: &[u8]) -> Response {
        let session_id = match head
            .uri
            .path()
            .trim_end_matches('/')
            .strip_prefix(WHIP_PATH)
        {
            Some("") => None,
            Some(rest) if rest.starts_with('/') => Some(&rest[1..]),
            _ => {
                return create_response(
                    StatusCode::NOT_FOUND,
                    format!("the WHIP endpoint is {WHIP_PATH}"),
                );
            }
        };
        match (&head.method, session_id) {
            (&Method::OPTIONS, _) => create_response(StatusCode::OK, String::new()),
            (&Method::GET | &Method::HEAD, _) => {
                create_response(StatusCode::NO_CONTENT, String::new())
            }
            _ if !self.has_stream_key(&head.headers) => {
                let mut response = self.refuse_request(
                    StatusCode::UNAUTHORIZED,
                    "wrong stream key in the WHIP bearer token".into(),
                );
                add_header(&mut response, header::WWW_AUTHENTICATE, "Bearer");
                response
            }
            (&Method::POST, None) => self.create_session(&head.headers, body),
            // A client may close DTLS first, so the session need not exist.
            (&Method::DELETE, Some(id)) => {
                lock_server(&self.sessions).delete_session(id, Instant::now());
                create_response(StatusCode::OK, "deleted".into())
            }
            // This includes PATCH. An ICE lite server learns the client's candidates from its checks.
            _ => {
                let mut response = create_response(StatusCode::METHOD_NOT_ALLOWED, String::new());
                add_header(
                    &mut response,
                    header::ALLOW,
                    session_id.map_or("POST", |_| "DELETE"),
                );
                response
            }
        }
    }

    fn has_stream_key(&self, headers: &HeaderMap) -> bool {
        let (scheme, token) = get_header(headers, header::AUTHORIZATION)
            .split_once(' ')
            .unwrap_or_default();
        scheme.eq_ignore_ascii_case("bearer")
            && is_stream_key(token.trim().as_bytes(), &self.admission.stream_key)
    }

    fn create_session(&self, headers: &HeaderMap, body: &[u8]) -> Response {
        let media_type = get_header(headers, header::CONTENT_TYPE)
            .split(';')
            .next()
            .unwrap_or_default();
        if !media_type.trim().eq_ignore_ascii_case(SDP_MEDIA_TYPE) {
            return self.refuse_request(
                StatusCode::UNSUPPORTED_MEDIA_TYPE,
                format!("the Content-Type of a WHIP offer must be {SDP_MEDIA_TYPE}"),
            );
        }
        // Behind a forwarded port, only the client knows the address that reaches this machine.
        let forwarded_address = parse_host_address(get_header(headers, header::HOST))
            .map(|ip| SocketAddr::new(ip, self.media_address.port()));
        let mut addresses =
            Vec::from_iter([self.media_address].into_iter().chain(forwarded_address));
        // Firefox sends nothing to a loopback address.
        if self.media_address.ip().is_loopback() && self.bound_address.ip().is_unspecified() {
            let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
            let mut usable = interfaces
                .iter()
                .filter(|it| it.is_oper_up() && !it.is_loopback() && !it.is_link_local());
            let interface = usable.find(|it| it.ip().is_ipv4() == self.media_address.is_ipv4());
            addresses
                .extend(interface.map(|it| SocketAddr::new(it.ip(), self.media_address.port())));
        }
        let waker = lock_server(&self.sessions).get_waker();
        match Session::accept_offer(
            &String::from_utf8_lossy(body),
            self.client_address,
            &addresses,
            waker,
        ) {
            Ok((session, answer)) => {
                let mut response = create_response(StatusCode::CREATED, answer);
                add_header(&mut response, header::CONTENT_TYPE, SDP_MEDIA_TYPE);
                add_header(
                    &mut response,
                    header::LOCATION,
                    &format!("{WHIP_PATH}/{}", session.id),
                );
                lock_server(&self.sessions).add_session(session);
                response
            }
            Err(error @ OfferError::Invalid(_)) => {
                self.refuse_request(StatusCode::BAD_REQUEST, error.to_string())
            }
            Err(error) => self.refuse_request(StatusCode::UNPROCESSABLE_ENTITY, error.to_string()),
        }
    }

    /// Tells both the client and the streamer.
    fn refuse_request(&self, status: StatusCode, message: String) -> Response {
        (self.admission).report_refusal(
            self.client_address,
            ConnectionError::from_protocol(message.clone()),
        );
        create_response(status, message)
    }
}

fn create_response(status: StatusCode, body: String) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    add_header(
        &mut response,
        header::CONTENT_TYPE,
        "text/plain; charset=utf-8",
    );
    response
}

fn add_header(response: &mut Response, name: HeaderName, value: &str) {
    if let Ok(value) = HeaderValue::from_str(value) {
        response.headers_mut().insert(name, value);
    }
}

fn get_header(headers: &HeaderMap, name: HeaderName) -> &str {
    headers
        .get(name)
        .and_then(|value| value.to_str().ok())
        .unwrap_or_default()
}

fn parse_host_address(host: &str) -> Option<IpAddr> {
    host.parse::<Authority>()
        .ok()?
        .host()
        .trim_matches(['[', ']'])
        .parse()
        .ok()
}
