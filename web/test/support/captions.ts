const FLV_HEADER_SIZE = 13;
const TAG_HEADER_SIZE = 11;
/** The codec, the packet type and the composition offset. */
const VIDEO_HEADER_SIZE = 5;
/** CEA-608 codes: start a pop-on caption, clear it, move to the last row, and show it. */
const [START_CODES, SHOW_CODE] = ["\x14\x20\x14\x2e\x14\x70", "\x14\x2f"];

/** Returns the FLV file `clip` with a caption at each keyframe. The text must have 2 to 32 characters. */
export function addCaptions(clip: Buffer, getText: (seconds: number) => string): Buffer {
  const pieces = [clip.subarray(0, FLV_HEADER_SIZE)];
  for (let offset = FLV_HEADER_SIZE; offset < clip.length;) {
    const bodySize = clip.readUIntBE(offset + 1, 3);
    const tag = clip.subarray(offset, (offset += TAG_HEADER_SIZE + bodySize + 4));
    const isKeyframe = tag[0] === 9 && tag.readUInt16BE(TAG_HEADER_SIZE) === 0x1701;
    const unit = isKeyframe ? encodeUnit(getText(tag.readUIntBE(4, 3) / 1000)) : Buffer.of();
    const split = TAG_HEADER_SIZE + VIDEO_HEADER_SIZE;
    const result = Buffer.concat([tag.subarray(0, split), unit, tag.subarray(split)]);
    result.writeUIntBE(bodySize + unit.length, 1, 3);
    result.writeUInt32BE(result.length - 4, result.length - 4);
    pieces.push(result);
  }
  return Buffer.concat(pieces);
}

/** Returns an H.264 SEI unit with its length. */
function encodeUnit(text: string): Buffer {
  const bytes = Buffer.from(
    START_CODES + text.padEnd(text.length + (text.length % 2)) + SHOW_CODE,
  ).map((byte) => (byte.toString(2).replaceAll("0", "").length % 2 ? byte : byte | 0x80));
  const triples = [...bytes].flatMap((byte, index) => (index % 2 ? [byte] : [0xfc, byte]));
  const header = [0xb5, 0, 0x31, ...Buffer.from("GA94"), 3, 0x40 | (bytes.length / 2), 0xff];
  const payload = [...header, ...triples, 0xff];
  return Buffer.of(0, 0, 0, payload.length + 4, 6, 4, payload.length, ...payload, 0x80);
}
