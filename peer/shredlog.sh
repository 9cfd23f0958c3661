# Shredlog as `local start` makes it: three log nodes and four keepers, with default settings.

CLIENTS_ENCRYPT=false
LIVE_BATCHING=(-Dproducers=4 -Dlinger=2 -Dbatch=131072)
SHREDLOG=$PWD/../shredlog

shredlog() { "$SHREDLOG" "$@" >&2; }

start_servers() {
  export SHREDLOG_PROFILE=$WORK/cluster/profile.yaml BROKERS=127.0.0.1:$PORT
  shredlog local start "$WORK/cluster" --port "$PORT"
  SERVER_PIDS=$(awk 1 "$WORK"/cluster/*/pid | paste -sd' ')
  export SERVER_PIDS
}

stop_servers() { shredlog local stop "$WORK/cluster" || true; }

# Every write was synced when it was acknowledged, so only deletions can be outstanding.
settle() { sleep 2; }

create_plaintext() { shredlog stream create "$1" --partitions 48 --plaintext; }
create_encrypted() { shredlog stream create "$1" --partitions 48 --policy policy.yaml; }
migrated() { echo "$1"; }

# The first two steps read no history, so they are left out of the time.
first_steps() { shredlog migrate run "$1" --policy policy.yaml --yes --until writers; }
last_steps() { client -XX:+UseSerialGC -- time "$1" "$SHREDLOG" migrate run "$2" --policy policy.yaml --yes; }

migrate_alone() {
  first_steps "$1"
  last_steps migration "$1"
}

prepare_second_migration() {
  shredlog stream delete history --yes
  seed history-again
  first_steps history-again
}

migrate_beside_load() { last_steps migration-beside-load history-again; }

delete_everything() {
  shredlog stream delete history-again --yes
  shredlog stream delete live --yes
}
