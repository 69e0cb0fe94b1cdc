# A fetch calls video "never published" that a later run saves

A model tester killed an encoder that had lost its uplink before its first record. A fetch said that its sequences "were never published", and the encoder's next run saved them.

A read quorum proves only that no registered show has them, so the message now says that. No reader can do better. It receives the same answers if those sequences
were never signed, and it must exit 0 then, also with a fifth of the relays absent. Only the publisher knows, so its exit code must say so.

Test: `crates/gust/tests/cli/storage.rs` checks the message.
