# shellcheck shell=bash disable=SC2154
# Installs, starts and stops the stores of scripts/compare, which sets data_directory and base_port.
# Every store has three replicas, and acknowledges a commit when two have called fsync.
# A start function appends to server_pids and sets primary_port.

# Outside the checkout, because PostgreSQL may run as a user that cannot enter it.
install_directory=${SEALSTORE_PEERS_DIRECTORY:-/var/tmp/sealstore-peers-$EUID}
mkdir -p "$install_directory"
[[ -O $install_directory && ! -L $install_directory ]] ||
  exit_with_error "directory=$install_directory is a link or belongs to another user."

# Puts the program $1 on PATH, from the conda-forge package $2, or else names the Debian package $3.
install_server() {
  local program=$1 prefix=$install_directory/$1
  if [[ ! -x $prefix/bin/$program ]] && command -v micromamba >/dev/null; then
    echo "compare: installing $2 in $prefix" >&2
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$2" >&2
  fi
  PATH=$prefix/bin:$PATH:$(printf '%s:' /usr/lib/postgresql/*/bin)/usr/bin
  command -v "$program" >/dev/null || exit_with_error "$program not found on PATH." \
    "Install micromamba, or the server ('apt-get install $3')."
}

# conda-forge has etcd 3.4, so a later version on PATH takes precedence.
install_etcd() {
  [[ $(etcd --version 2>&1) =~ Version:\ 3\.[5-9] ]] || install_server etcd etcd etcd-server
}

# Runs the command $2... until it succeeds. $1 describes the condition.
wait_until() {
  local deadline=$((SECONDS + 60))
  until "${@:2}" >/dev/null 2>&1; do
    if ((SECONDS > deadline)); then
      tail -n 5 "$data_directory"/*.log >&2
      exit_with_error "timeout of 60 s while waiting for $1."
    fi
    sleep 0.2
  done
}

# Runs the command $2... in the background, as replica $1.
start_server() {
  "${@:2}" >"$data_directory/$1.log" 2>&1 </dev/null &
  server_pids+=($!)
}

# The data is discarded, so no store gets time for a final checkpoint. SIGQUIT also ends the child
# processes of PostgreSQL.
stop_servers() {
  ((${#server_pids[@]} > 0)) || return 0
  kill "-$stop_signal" "${server_pids[@]}" 2>/dev/null || true
  wait "${server_pids[@]}" 2>/dev/null || true
  server_pids=()
}

has_valkey_replicas() {
  [[ $(valkey-cli -p "$primary_port" info replication | grep -c state=online) == 2 ]]
}

start_valkey() {
  local index role_options=(--io-threads 4)
  primary_port=$base_port stop_signal=KILL
  for index in 0 1 2; do
    mkdir "$data_directory/$index"
    start_server $index valkey-server --bind 127.0.0.1 --port $((base_port + index)) \
      --dir "$data_directory/$index" --save '' --appendonly yes --appendfsync always \
      --auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0 --latency-tracking no \
      --client-output-buffer-limit replica 0 0 0 "${role_options[@]}"
    role_options=(--replicaof 127.0.0.1 "$primary_port")
  done
  wait_until "two Valkey replicas" has_valkey_replicas
}

has_postgres_standbys() {
  [[ $(psql "${postgres_address[@]}" -Atc \
    "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'") == 2 ]]
}

start_postgres() {
  local index as_user=(env "--chdir=$data_directory")
  primary_port=$base_port stop_signal=QUIT
  postgres_address=(--host 127.0.0.1 --port "$primary_port" --username postgres)
  # PostgreSQL refuses to run as root.
  if ((EUID == 0)); then
    chown nobody "$data_directory"
    as_user+=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
  fi
  "${as_user[@]}" initdb --pgdata "$data_directory/0" --username postgres --auth trust \
    --locale C --wal-segsize 64 --no-sync >"$data_directory/initdb.log"
  cat "$root_directory/config/postgresql.conf" >>"$data_directory/0/postgresql.conf"
  for index in 0 1 2; do
    ((index == 0)) || "${as_user[@]}" pg_basebackup "${postgres_address[@]}" --no-sync \
      --pgdata "$data_directory/$index" --write-recovery-conf --checkpoint fast
    start_server $index "${as_user[@]}" postgres -D "$data_directory/$index" \
      -p $((base_port + index))
    wait_until "the PostgreSQL primary" pg_isready "${postgres_address[@]}"
  done
  wait_until "two PostgreSQL standbys" has_postgres_standbys
}

find_etcd_leader() {
  for primary_port in $(seq "$base_port" $((base_port + 2))); do
    [[ $(curl --silent --noproxy '*' "http://127.0.0.1:$primary_port/metrics") == \
      *"etcd_server_is_leader 1"* ]] && return
  done
  return 1
}

# etcd 3.4 copies its write buffer for every read, and the batch limit keeps that buffer small.
start_etcd() {
  local index members=
  stop_signal=KILL
  for index in 0 1 2; do
    members+=${members:+,}member-$index=http://127.0.0.1:$((base_port + 3 + index))
  done
  for index in 0 1 2; do
    local client_url=http://127.0.0.1:$((base_port + index))
    local peer_url=http://127.0.0.1:$((base_port + 3 + index))
    start_server $index env GOGC=400 etcd --name member-$index --initial-cluster "$members" \
      --data-dir "$data_directory/$index" --logger zap --log-level error \
      --listen-client-urls "$client_url" --advertise-client-urls "$client_url" \
      --listen-peer-urls "$peer_url" --initial-advertise-peer-urls "$peer_url" \
      --max-txn-ops 2048 --quota-backend-bytes $((16 << 30)) --election-timeout 5000 \
      --heartbeat-interval 500 --backend-batch-limit 200
  done
  wait_until "an etcd leader" find_etcd_leader
}
