# A pinned rewind exits 0 without a newer show

A model tester rewound with `--only-relay` at a relay that a partition had kept from the second of two shows. It exited 0 with half of the saved bytes.

The end of a rewind rested on that relay's word. It now exits 4 there, as `gust shows --only-relay` does. A rewind that has caught up with a live show still exits 0.
Forwarding the registrars' answers would not help, since they are unsigned. The cost is exit code 4 for every pinned rewind of an ended show.

Test: `pinned_rewind_exits_4_at_the_end_of_the_newest_show_that_its_relay_knows`.
