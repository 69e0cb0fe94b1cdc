//! Sans-IO state machines that publish a Gust channel.
