//! Gust's messages, framing and sans-IO node interface.
