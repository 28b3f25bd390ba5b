//! The HTTP request with which a connection to the relay begins.

use data_encoding::BASE64;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::{TUNNEL_PATH, VERSION};
use crate::nat::knock::KEY_REQUEST;

/// Several times the length of an honest caller's request.
const LEN_MAX: usize = 2048;
const HEADERS_MAX: usize = 32;
/// RFC 6455 has a server hash this with the client's key.
const ACCEPT_SUFFIX: &[u8] = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

pub(super) enum Request {
    /// Asks only whose relay this is.
    Key,
    /// Opens a WebSocket.
    Upgrade {
        wish: Wish,
        answer: String,
    },
    Other,
}

/// What a caller that opens a WebSocket has asked for.
pub(super) struct Wish {
    pub(super) host: String,
    /// It wants the relay's owner.
    pub(super) is_tunnel: bool,
}

impl Request {
    /// A client sends nothing more until it has the answer.
    pub(super) async fn read(stream: impl AsyncRead + Unpin) -> Option<Self> {
        let (mut request, mut limited) = (Vec::new(), stream.take(LEN_MAX as u64));
        while !request.ends_with(b"\r\n\r\n") {
            request.reserve(256);
            limited.read_buf(&mut request).await.ok().filter(|&len| len > 0)?;
        }
        Some(match request.starts_with(KEY_REQUEST.as_bytes()) {
            true => Self::Key,
            false => Self::upgrade(&request).unwrap_or(Self::Other),
        })
    }

    fn upgrade(bytes: &[u8]) -> Option<Self> {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut headers);
        request.parse(bytes).ok().filter(|status| status.is_complete())?;
        let header = |name: &str| {
            request.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name)).map(|it| it.value)
        };
        header("Upgrade").filter(|it| it.eq_ignore_ascii_case(b"websocket"))?;
        let keyed = [header("Sec-WebSocket-Key")?, ACCEPT_SUFFIX].concat();
        let accept = BASE64.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, &keyed).as_ref());
        let answer = format!(
            "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
             Sec-WebSocket-Accept: {accept}\r\nSec-WebSocket-Protocol: {}\r\n\r\n",
            VERSION.to_str()
        );
        let host = str::from_utf8(header("Host")?).ok()?.to_owned();
        let wish = Wish { host, is_tunnel: request.path?.starts_with(TUNNEL_PATH) };
        Some(Self::Upgrade { wish, answer })
    }
}
