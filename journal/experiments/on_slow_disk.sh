#!/bin/bash
# on_slow_disk.sh IOPS MIB_PER_SECOND COMMAND...
# Runs the command, as root, with TMPDIR on one capped disk that all of its nodes share.
set -eu
image=$(mktemp)
truncate --size 40G "$image"
device=$(losetup --find --show "$image")
cap() {
  for way in read write; do
    echo "$(stat -c %Hr:%Lr "$device") $1" > /sys/fs/cgroup/blkio/blkio.throttle.${way}_iops_device
    echo "$(stat -c %Hr:%Lr "$device") $(($2 << 20))" > /sys/fs/cgroup/blkio/blkio.throttle.${way}_bps_device
  done
}
trap 'cap 0 0; losetup --detach "$device"; rm -r "$image" "$image.d"' EXIT
mkdir "$image.d"
mkfs.ext4 -qF -m0 -Elazy_itable_init=0,lazy_journal_init=0 "$device"
cap "$1" "$2"
TMPDIR=$image.d unshare --mount bash -c 'mount "$0" "$TMPDIR" && exec "$@"' "$device" "${@:3}"
