# Installing from a clean clone

**Problem.** Development uses warm build directories, which hide a missing file or package.

**Method.** One run of each command in a fresh clone of `5ad3638`, on a shared 32-core Debian 12 machine
with the crates already downloaded.

| Command | Result |
|---|---|
| `cargo run --release -- demo` | Exit 0 after 2 min 11 s (20 CPU-minutes): 102 parts verified, no gap |
| `cargo install --locked --git file://... gust` | Installs 0.5.0 in 1 min 54 s |
| `scripts/build-deb` | 10.4 MB, with the player, manual pages and a copyright file |
| `dpkg -i`, then the steps of `docs/operators.md` | The relay runs as the user `gust` and is ready. A purge keeps its key and data |

The machine has no running systemd, so the unit's command was started directly, without its sandbox.
