# Two relays with one key reported no problem

- **Found by:** A model tester, part `operator`.
- **Symptom:** After a move that left the old host running, both were `ready` and `gust relay doctor` exited 0.
- **Cause:** Each replaces the other's roster entry every second, as a relay does once after it loses its disk.
- **Fix:** Two replacements of another address within 10 s are the problem `duplicate_key`. Neither process stops, since
  neither can tell which is wanted.
- **Cost:** None.
- **Test:** `membership::a_relay_reports_a_second_process_with_its_key`.
