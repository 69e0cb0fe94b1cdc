# A signal hides that a file could not hold the media

A model tester changed the codec during a recording, and stopped the viewer with SIGTERM. It exited 0, where a signed end exits 1.

`Output::close` discarded the writer's errors, and skipped the writer's last step if a write took over 1 s. For a regular file it now waits for the write, and reports every error
except the lack of a keyframe. A second signal ends that wait. Test: `shutdown_fails_if_the_file_could_not_hold_all_media`.
