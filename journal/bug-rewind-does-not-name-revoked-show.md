# A rewind does not name the revoked show after its last one

A model tester revoked the newest show's key and rewound. The viewer played the earlier show and exited 0, with no sign of the later one.

A hole became a gap only if something playable followed it. Before a rewind ends, it now declares the revoked broadcasts after its position as a `revoked` gap.
The model test's oracle took that gap for the place of the signed end, and now looks before it. Test: `rewind_names_a_revoked_show_that_nothing_follows`.
