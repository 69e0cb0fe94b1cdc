"""Audit of encoded video: from each ingest protocol to files, pipes, HLS and a browser."""
