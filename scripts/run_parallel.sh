# Defines `run_parallel`, for independent steps that mostly wait or leave cores idle.

# Usage: run_parallel FUNCTION...
# Runs the functions at once, and fails if one fails. The first one's output appears as it is written,
# and each other's once it and those before it have ended.
run_parallel() {
  local name directory failed_names=()
  local -A pids
  directory=$(mktemp --directory)
  for name; do
    (
      [[ $name == "$1" ]] || exec &>"$directory/$name"
      SECONDS=0
      trap 'echo "$name ended after $SECONDS s"' EXIT
      "$name"
    ) &
    pids[$name]=$!
  done
  for name; do
    wait "${pids[$name]}" || failed_names+=("$name")
    [[ $name == "$1" ]] || cat "$directory/$name"
  done
  rm -r "$directory"
  ((${#failed_names[@]} == 0)) || { echo "failed: ${failed_names[*]}" >&2 && return 1; }
}
