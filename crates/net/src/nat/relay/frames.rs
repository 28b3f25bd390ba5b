//! The little of RFC 6455 that iroh's client uses: binary messages of one frame each.
//!
//! Anything else ends the connection. Pings would have us queue answers, and fragments would have
//! us hold a message whose length we do not know.

use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, copy_buf, sink};

/// The first byte of a binary message's only frame.
const WHOLE_BINARY: u8 = 0x82;
const MASKED: u8 = 0x80;
/// Stands for the length, if that follows in two bytes.
const LONG: u8 = 126;

/// What comes before a client's payload.
pub(super) struct Header {
    pub(super) len: usize,
    mask: [u8; 4],
}

impl Header {
    pub(super) async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Option<Self> {
        let [kind, len] = stream.read_u16().await.ok()?.to_be_bytes();
        let len = match len.checked_sub(MASKED).filter(|_| kind == WHOLE_BINARY)? {
            len @ ..LONG => len.into(),
            LONG => stream.read_u16().await.ok()?.into(),
            _ => return None,
        };
        Some(Self { len, mask: stream.read_u32().await.ok()?.to_be_bytes() })
    }

    pub(super) async fn payload(self, stream: &mut (impl AsyncRead + Unpin)) -> Option<Vec<u8>> {
        let mut payload = vec![0; self.len];
        stream.read_exact(&mut payload).await.ok()?;
        for word in payload.chunks_mut(self.mask.len()) {
            word.iter_mut().zip(self.mask).for_each(|(byte, mask)| *byte ^= mask);
        }
        Some(payload)
    }

    /// Reads past the payload, and keeps none of it.
    pub(super) async fn skip(self, stream: &mut (impl AsyncBufRead + Unpin)) -> Option<()> {
        copy_buf(&mut stream.take(self.len as u64), &mut sink()).await.ok().map(drop)
    }
}

/// A server's frame. `None` if the payload is longer than any that we read.
pub(super) fn encode(payload: &[u8]) -> Option<Vec<u8>> {
    let len = u16::try_from(payload.len()).ok()?;
    Some(match u8::try_from(len) {
        Ok(len @ ..LONG) => [&[WHOLE_BINARY, len], payload].concat(),
        _ => [&[WHOLE_BINARY, LONG], &len.to_be_bytes(), payload].concat(),
    })
}
