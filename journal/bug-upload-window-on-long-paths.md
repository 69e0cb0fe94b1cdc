# The publisher's window could not grow on a long path

- **Found** by tracing `scenarios/known-issues/long-round-trips.toml`. One channel was 7 s behind before any fault.
- **Cause:** the window was what a home had acknowledged in 400 ms, or a base that slow start had lowered to 64 KB. On a path of 700 ms it never grew, and carried less than the stream.
- **Fix:** it counts two round trips if those are longer.
- **Test:** `the_window_grows_on_a_path_of_700_ms`. The scenario's time not live fell from 2.06 to 0.21% (simulated, seeds 1 to 3, with the other changes of [silent-sources.md](silent-sources.md)).
