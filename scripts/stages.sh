# shellcheck shell=bash
# Runs commands as concurrent stages. Sourced by .ci/run and the scripts that it calls.
# Each stage's log is printed whole when the stage ends, and kept in target/stages.
# The outermost script that sources this file prints the summary of all stages.

if [[ -z ${STAGE_DIRECTORY:-} ]]; then
  export STAGE_DIRECTORY=$PWD/target/stages STAGE_ORIGIN_SECONDS=$EPOCHSECONDS STAGE_OWNER_PID=$$
  rm -rf "$STAGE_DIRECTORY"
  mkdir -p "$STAGE_DIRECTORY"
fi

# The background jobs that `finish_stages` waits for.
stage_pids=()

# Like `run_stage`, but in the background.
start_stage() {
  run_stage "$@" &
  stage_pids+=($!)
}

# Usage: run_stage NAME COMMAND...
# Returns the exit code of COMMAND, which is a program and not a shell function.
run_stage() {
  local name=$1 stem=$STAGE_DIRECTORY/$1 exit_code=0
  local TIMEFORMAT="$((EPOCHSECONDS - STAGE_ORIGIN_SECONDS)) %0R %0U %0S"
  shift
  echo "=== $name: started"
  # Bash makes background jobs ignore SIGINT and SIGQUIT, and the tests would inherit that.
  { time env --default-signal=INT,QUIT "$@" </dev/null >"$stem.log" 2>&1; } \
    2>"$stem.time" || exit_code=$?
  # If a signal ends the command, Bash's message about it precedes the times.
  echo "$name $exit_code $(tail -n 1 "$stem.time") $(count_tests "$stem.log")" >>"$STAGE_DIRECTORY/results"
  {
    flock 9
    echo "=== $name: exit code $exit_code"
    cat "$stem.log"
  } 9>"$STAGE_DIRECTORY/output.lock"
  return "$exit_code"
}

# Prints the numbers of passed and failed tests from the closing lines of the test runners in a log.
count_tests() {
  awk '
    function get_count(label) { return match($0, "[0-9]+ " label) ? substr($0, RSTART, RLENGTH) + 0 : 0 }
    /^ +Summary \[|^test result: .*filtered out|^[0-9]+ passed, [0-9]+ failed$/ {
      if ($1 == "Summary") passed = failed = 0  # The output of a failed test has its own result line.
      if (!has_summary) { passed += get_count("passed"); failed += get_count("failed") + get_count("timed out") }
      if ($1 == "Summary") has_summary = 1
    }
    /^ℹ pass [0-9]+$/ { passed += $3 }
    /^ℹ (fail|cancelled) [0-9]+$/ { failed += $3 }
    /^(test_.*) \.\.\. ok$/ { passed++ }
    /^(test_.*) \.\.\. (FAIL|ERROR)$/ { failed++ }
    END { print passed + 0, failed + 0 }
  ' "$1"
}

# Waits for `stage_pids`, and exits 1 if one of those jobs or any stage failed.
finish_stages() {
  local pid exit_code=0
  for pid in "${stage_pids[@]}"; do wait "$pid" || exit_code=1; done
  if [[ $STAGE_OWNER_PID == "$$" ]]; then
    print_failures
    print_summary || exit_code=1
  fi
  exit "$exit_code"
}

# Repeats the end of each failed stage's log without its passed tests, for readers who see only the last lines.
print_failures() {
  local name
  awk '$2 || $8 { print $1 }' "$STAGE_DIRECTORY/results" | while read -r name; do
    echo "=== $name: failed"
    sed -E '/^(passed|expected failure): |^ *(PASS|✔) /d' "$STAGE_DIRECTORY/$name.log" | tail -n 70 | cut -c -300
  done
}

# A stage that fails without a failed test, such as a linter, counts as one failure.
print_summary() {
  sort -k3,3n "$STAGE_DIRECTORY/results" | awk -v total_seconds=$((EPOCHSECONDS - STAGE_ORIGIN_SECONDS)) '
    BEGIN { format = "%-20s %-7s %8s %8s %8s %7s %7s\n"
            printf "\n" format, "stage", "result", "start_s", "wall_s", "cpu_s", "passed", "failed" }
    { if ($2 && !$8) $8 = 1
      passed += $7; failed += $8
      printf format, $1, $8 ? "FAILED" : "ok", $3, $4, $5 + $6, $7, $8 }
    END { printf "total: %d s\n%d passed, %d failed\n", total_seconds, passed, failed; exit failed > 0 }
  '
}
