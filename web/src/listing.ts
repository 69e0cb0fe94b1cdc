// Lets a directory's page verify its entries with the player's verifier.

import * as wasm from "../generated/gust_wasm";
import { loadVerifier } from "./session";

export type { VerifiedListing } from "../generated/gust_wasm";

/**
 * Returns what the channel of the share link `link` has signed in a directory's `records`, and the
 * JPEG file in its signed `thumbnail`. Throws if either is not valid.
 */
export async function verifyListing(
  link: string,
  records: Uint8Array,
  thumbnail?: Uint8Array,
): Promise<wasm.VerifiedListing> {
  await loadVerifier();
  return wasm.verifyListing(link, records, thumbnail);
}
