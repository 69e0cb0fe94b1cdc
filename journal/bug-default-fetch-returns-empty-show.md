# A default fetch saved a show without media over a good recording

**Found by** a model tester. While a restarted publisher waited for its encoder, `gust fetch` saved 0 bytes with exit 0 (3 of 3 runs).

**Cause.** A waiting publisher signs empty segments, and the fetch settled on a show at its first valid segment.

**Fix.** The fetcher holds a show's items back until a segment has media, and otherwise drops them and tries the previous show. If no show has media, it
exits 1 and leaves the output unchanged. The first attempt also refused a named range without payload. The model test rejected that in 2 of 300 seeds,
since a range can be a saved, empty segment.

**Cost.** The headers of an empty show are downloaded and held in memory first. A flag in the record would spare that, but older publishers would not set it.

**Test.** `fetch::empty_shows::default_fetch_saves_the_whole_newest_show_that_has_media` in gust-viewer.
