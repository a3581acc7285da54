# shellcheck shell=bash
# The common part of the checks that run a cluster on ext4 on a loop device. They need root, take
# the arguments [BASE_PORT [LAUNCHER [MOUNT_OPTIONS]]] and define run_check. See docs/fault-testing.md.
root_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
base_port=${1:-7400}
sealstore=${2:-$root_directory/bin/sealstore}
# With data=journal, ext4 accepts O_DIRECT and uses the page cache anyway.
read -ra mount_variants <<<"${3:-data=ordered data=journal}"

# Runs run_check with each variant of the mount options, in a work directory of its own.
run_for_each_mount() {
  for mount_options in "${mount_variants[@]}"; do
    work_directory=$(mktemp -d)
    mount_directory=$work_directory/mount
    image=$work_directory/backing/image
    cluster_directory=$mount_directory/cluster
    config=$cluster_directory/cluster.toml
    mkdir "$mount_directory" "${image%/*}"
    trap remove_work_directory EXIT
    run_check
    trap - EXIT
    remove_work_directory
    echo "Passed with mount_options=$mount_options."
  done
}

remove_work_directory() {
  stop_cluster || true
  umount --lazy --quiet "$mount_directory" "$work_directory/backing" || true
  rm -r "$work_directory"
}

# $1 is the size of the image.
create_file_system() {
  truncate --size "$1" "$image"
  mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0,nodiscard "$image"
  mount_image
}

mount_image() {
  mount -o "loop,$mount_options" "$image" "$mount_directory"
}

# $1 is the tolerance.
start_cluster() {
  "$sealstore" local start --dir "$cluster_directory" --base-port "$base_port" --tolerance "$1" >/dev/null
}

stop_cluster() {
  "$sealstore" local stop --dir "$cluster_directory" >/dev/null
}

# Continues on a copy of the device, which has nothing from the page cache, with no node running.
cut_power() {
  local copy node_pid node_pids
  copy=$(mktemp --tmpdir="$work_directory")
  # A copy of a live image could hold a rename without the file's contents. So EXT4_IOC_SHUTDOWN
  # with EXT4_GOING_FLAGS_NOLOGFLUSH first ends all writes, and flushes neither data nor journal.
  python3 -c 'import fcntl, os, struct, sys
fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' "$mount_directory"
  cp "$image" "$copy"
  # The pid files are unreadable now, but only this cluster's nodes name its file.
  while mapfile -t node_pids < <(pgrep --full -- "server --config $config") && ((${#node_pids[@]})); do
    kill -KILL "${node_pids[@]}" 2>/dev/null || true
    for node_pid in "${node_pids[@]}"; do
      # The ports are free once every thread but the first has exited.
      while (($(ps -o nlwp= -p "$node_pid" || echo 0) > 1)); do sleep 0.05; done
    done
  done
  umount --lazy "$mount_directory"
  image=$copy
  mount_image
}

# Prints the device's block number of block $2 of the file $1. The file system must be frozen,
# because debugfs reads the image and ignores the journal.
find_device_block() {
  debugfs -R "bmap ${1#"$mount_directory"} $2" "$image" 2>/dev/null
}

# Prints the position of the text $2 in the file $1.
find_position() {
  grep -abo "$2" "$1" | cut -d: -f1
}

# Prints the log file of the node $1 that holds the text $2.
find_log_file() {
  grep -l "$2" "$cluster_directory/data/$1"/*.log
}

# Sets byte $2 of the file $1 to the character $3 on the device, below the page cache.
write_device_byte() {
  local device_block
  fsfreeze --freeze "$mount_directory"
  device_block=$(find_device_block "$1" $(($2 / 4096)))
  printf %s "$3" | dd of="$image" bs=1 seek=$((device_block * 4096 + $2 % 4096)) conv=notrunc status=none
  fsfreeze --unfreeze "$mount_directory"
}

# Fails unless the key $1 has the value $2.
assert_value() {
  [[ $("$sealstore" get --config "$config" records "$1") == *"$2"* ]] || fail_check "key=$1 is lost"
}

fail_check() {
  echo "FAILED with mount_options=$mount_options: $1" >&2
  exit 1
}
