// Builds the certificates of a relay's WebTransport key, exactly as gust-relay's `certificate.rs` does.

const PERIOD_MS = 7 * 86_400_000;
const MARGIN_MS = 3 * 86_400_000;
const BASE32_ALPHABET = "abcdefghijklmnopqrstuvwxyz234567";
/** The curve P-256 is y² = x³ - 3x + B modulo P. */
const P = 0xffffffff00000001000000000000000000000000ffffffffffffffffffffffffn;
const B = 0x5ac635d8aa3a93e7b3ebbd55769886bc651d06b0cc53b0f63bce3c3e27d2604bn;
const SIGNATURE_ALGORITHM = "300a06082a8648ce3d040302";
const NAME = "300f310d300b06035504030c0467757374";
const KEY_PREFIX = "3059301306072a8648ce3d020106082a8648ce3d03010703420004";
const EXTENSIONS = "a3133011300f0603551d1104083006820467757374";
const SIGNATURE = "0309003006020101020101";

/** Returns the SHA-256 of each certificate of the base32 `key` that may be valid at `unixMs`. */
export function computeCertificateHashes(key: string, unixMs: number): Promise<ArrayBuffer[]> {
  const appendDigit = (value: bigint, digit: string) =>
    (value << 5n) + BigInt(BASE32_ALPHABET.indexOf(digit));
  const x = [...key].reduce(appendDigit, 0n) >> 4n;
  const point = formatHex(x, 32) + formatHex(computeEvenY(x), 32);
  const periods = [-MARGIN_MS, MARGIN_MS].map((offset) =>
    Math.floor((unixMs + offset) / PERIOD_MS),
  );
  const hashCertificate = (period: number) =>
    crypto.subtle.digest("SHA-256", buildCertificate(point, period));
  return Promise.all([...new Set(periods)].map(hashCertificate));
}

/** P is 3 modulo 4, so the power (P + 1) / 4 is a square root. */
function computeEvenY(x: bigint): bigint {
  let [y, square] = [1n, (x * x * x - 3n * x + B) % P];
  for (let exponent = (P + 1n) / 4n; exponent > 0n; exponent >>= 1n) {
    if (exponent & 1n) y = (y * square) % P;
    square = (square * square) % P;
  }
  return y & 1n ? P - y : y;
}

function buildCertificate(point: string, period: number): Uint8Array<ArrayBuffer> {
  const hex = [
    `3081f23081d8a003020102020f01${point.slice(0, 24)}${formatHex(period, 2)}`,
    SIGNATURE_ALGORITHM,
    NAME,
    "3022",
    encodeTime(period * PERIOD_MS - MARGIN_MS),
    encodeTime((period + 1) * PERIOD_MS + MARGIN_MS),
    NAME,
    KEY_PREFIX + point,
    EXTENSIONS,
    SIGNATURE_ALGORITHM,
    SIGNATURE,
  ].join("");
  return Uint8Array.from(hex.match(/../g)!, (byte) => parseInt(byte, 16));
}

/** Returns a DER GeneralizedTime in hexadecimal, where the digit D is 3D. */
function encodeTime(unixMs: number): string {
  const digits = new Date(unixMs).toISOString().replace(/\D/g, "").slice(0, 14);
  return `180f${digits.replace(/./g, "3$&")}5a`;
}

function formatHex(value: bigint | number, byteCount: number): string {
  return value.toString(16).padStart(2 * byteCount, "0");
}
