//! Sans-IO state machines that watch and fetch a Gust channel.
