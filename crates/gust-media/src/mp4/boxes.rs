//! Container boxes. `mp4-atom` handles only the leaves: its container types would link every box
//! type into the browser player.

use bytes::BufMut;
use mp4_atom::{Atom, DecodeMaybe, FourCC, Header};

use super::Mp4Error;

pub(crate) const BOX_HEADER_SIZE: usize = 8;

/// The body of a box, or a whole file.
#[derive(Clone, Copy)]
pub(crate) struct BoxBody<'a>(pub &'a [u8]);

impl BoxBody<'_> {
    pub fn skip_bytes(self, length: usize) -> Self {
        Self(self.0.get(length..).unwrap_or_default())
    }

    /// Consumes the next child, unless it is incomplete.
    pub fn next_child(&mut self) -> Option<(FourCC, Self)> {
        let mut rest = self.0;
        let header = Header::decode_maybe(&mut rest).ok()??;
        let child = Self(rest.split_off(..header.size?)?);
        self.0 = rest;
        Some((header.kind, child))
    }

    pub fn list_children(mut self, kind: impl Into<FourCC>) -> impl Iterator<Item = Self> {
        let expected = kind.into();
        std::iter::from_fn(move || self.next_child())
            .filter_map(move |(kind, child)| (kind == expected).then_some(child))
    }

    pub fn find_child(self, kind: impl Into<FourCC>) -> Result<Self, Mp4Error> {
        let kind = kind.into();
        let mut children = self.list_children(kind);
        children.next().ok_or(Mp4Error::MissingBox(kind))
    }

    /// Appends this body to `output`, with `body` in place of that of the descendant at `path`.
    pub fn write_replaced(mut self, output: &mut Vec<u8>, path: &[&[u8; 4]], body: &[u8]) {
        let [first, rest @ ..] = path else {
            return output.put_slice(body);
        };
        while let Some((kind, child)) = self.next_child() {
            write_box(output, &kind.into(), |output| {
                match kind == (*first).into() {
                    true => child.write_replaced(output, rest, body),
                    false => output.put_slice(child.0),
                }
            });
        }
    }

    pub fn decode_child<T: Atom>(self) -> Result<T, Mp4Error> {
        Ok(T::decode_body(&mut self.find_child(T::KIND)?.0)?)
    }
}

/// Appends a box of under 4 GiB whose body `write_body` appends.
pub(crate) fn write_box(
    output: &mut Vec<u8>,
    kind: &[u8; 4],
    write_body: impl FnOnce(&mut Vec<u8>),
) {
    let start = output.len();
    output.put_u32(0);
    output.put_slice(kind);
    write_body(output);
    let size = (output.len() - start) as u32;
    output[start..start + 4].copy_from_slice(&size.to_be_bytes());
}

/// Appends a box that consists of 32-bit `fields`. In a full box the first is its version and flags.
pub(crate) fn write_fields(
    output: &mut Vec<u8>,
    kind: &[u8; 4],
    fields: impl IntoIterator<Item = u32>,
) {
    write_box(output, kind, |output| {
        fields.into_iter().for_each(|field| output.put_u32(field));
    });
}
