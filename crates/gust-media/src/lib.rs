//! RTMP ingest, fragmented MP4 and HLS for Gust.
