//! Reports how far the verification of a file has come.

use std::io::{self, Cursor, Read, Seek, SeekFrom};

use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "{ handleRead(byteCount: number): void }")]
    pub type ReadListener;

    #[wasm_bindgen(method, js_name = handleRead)]
    fn handle_read(this: &ReadListener, byte_count: usize);
}

/// Reads a file in memory, and tells `listener` the length of each read.
pub struct ObservedReader<'a> {
    cursor: Cursor<&'a [u8]>,
    listener: &'a ReadListener,
}

impl<'a> ObservedReader<'a> {
    pub fn new(file: &'a [u8], listener: &'a ReadListener) -> Self {
        let cursor = Cursor::new(file);
        Self { cursor, listener }
    }
}

impl Read for ObservedReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.cursor.read(buffer)?;
        self.listener.handle_read(byte_count);
        Ok(byte_count)
    }
}

impl Seek for ObservedReader<'_> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.cursor.seek(position)
    }
}
