//! Standard streams that a launcher has set not to block.

use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

const POLL: Duration = Duration::from_millis(10);

/// Waits all the same. The flag is left alone, since whoever shares the stream shares it too.
pub(crate) struct Blocking<T>(pub(crate) T);

impl<T: Read> Read for Blocking<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        when_ready(|| self.0.read(buffer))
    }
}

impl<T: Write> Write for Blocking<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        when_ready(|| self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        when_ready(|| self.0.flush())
    }
}

fn when_ready<T>(mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match call() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(POLL),
            result => return result,
        }
    }
}
