# Nothing showed that the committed player came from its sources

- **Found by:** a model's review of the design. CI compares recorded hashes, which whoever commits `web/dist` also writes.
- **Attempt:** the unchanged `scripts/build-web` gave identical files in two clones with different paths and Cargo homes.
- **What could still differ:** the script used any installed Rust that had the wasm target. The binary also held the name of the
  registry's directory, which differs for a mirror, and the paths of the standard library differ if `rust-src` is installed.
- **Fix:** Rust is pinned to 1.96.0, and both paths are remapped. The lock files already pinned wasm-bindgen and esbuild.
- **Check:** all of `web/dist` and `web/generated` were identical in a second clone with a space in its path, another Cargo home, a second
  Rust installation with `rust-src`, and another time zone. Not compared: a mirror, Rust from rustup, and other kinds of host.
- **Why not in CI:** it needs a second toolchain, and a build of 30 to 95 s after that of wasm-bindgen. [Users can repeat it](../docs/viewers.md#checking-the-build).
