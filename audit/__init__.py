"""Black-box fault audit of the `gust` command. See docs/audit.md."""
